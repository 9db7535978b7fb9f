//! Builds the genesis of both ledgers from public keys alone, and reads its files.

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context as _, ensure};
use bitcoin::consensus::encode::{deserialize_hex, serialize_hex};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tovana_api::{HostPort, Network, NodeEntry};
use tovana_chain::{Keys, ToBitcoin, ToProtocol};
use tovana_ledger::{get_account_key, write_checked_genesis_state};
use tovana_protocol::base::{OutPoint, OutputKey, TxOut, Txid};
use tovana_protocol::{
    Address, Allocation, Amount, Digest, Domain, EraParameters, FormatVersion, Genesis, Member,
    MusigKey, Parameters, Role, decode,
};
pub use tovana_prover::{build_era_parameters, build_next_era_parameters};
use tovana_replica::GenesisLoader;
use tovana_state::{Overlay, Tree};
use tovana_storage::{ExistingFile, FileAccess, write_output_file};

pub const NETWORK_FILE_NAME: &str = "network.toml";
pub const BALANCES_FILE_NAME: &str = "balances.bin";
pub const BASE_GENESIS_FILE_NAME: &str = "base-genesis.hex";

/// Several coins let a node fund independent transactions from its first block.
const COINS_PER_NODE: u64 = 16;

/// What a party publishes to be listed in a genesis.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Candidate {
    pub version: FormatVersion,
    pub role: Role,
    pub address: Address,
    pub musig_key: MusigKey,
    pub claim_key: OutputKey,
    pub payout_key: OutputKey,
    pub api_url: String,
    pub p2p_address: Option<HostPort>,
}

pub struct Participant {
    pub candidate: Candidate,
    /// Its coins in base block 0.
    pub capital: Amount,
    /// An unseated participant gets its coins and claim root, and may join later.
    pub is_seated: bool,
}

pub struct GenesisPlan {
    pub base_url: String,
    pub base_finality_key: OutputKey,
    pub parameters: Parameters,
    /// If set, `parameters` are raised to the minimums of era 2.
    pub era_2: Option<EraParameters>,
    pub participants: Vec<Participant>,
    pub balances: Vec<(Address, Amount)>,
    /// The last outputs of base block 0.
    pub extra_outputs: Vec<bitcoin::TxOut>,
}

pub struct GenesisFiles {
    pub network: Network,
    base_block: bitcoin::Block,
    balances: Vec<(Address, Amount)>,
}

impl Candidate {
    pub fn new(keys: &Keys, role: Role, api_url: String, p2p_address: Option<HostPort>) -> Self {
        // The claim root is an output of base block 0, which does not exist yet.
        let unknown_root = OutPoint { txid: Txid([0; 32]), vout: 0 };
        let Member { address, musig_key, claim_key, payout_key, .. } =
            keys.build_member(role, unknown_root);
        let version = FormatVersion::V1;
        Self { version, role, address, musig_key, claim_key, payout_key, api_url, p2p_address }
    }

    fn build_member(&self, claim_root: OutPoint) -> Member {
        let Self { role, address, musig_key, claim_key, payout_key, .. } = *self;
        Member { address, role, musig_key, claim_key, payout_key, claim_root }
    }

    pub fn build_entry(&self) -> NodeEntry {
        let Self { role, address, api_url, p2p_address, .. } = self.clone();
        NodeEntry { address, role, api_url, p2p_address }
    }
}

impl GenesisPlan {
    /// Deterministic, so that every party can assemble the genesis itself and compare.
    pub fn assemble(self) -> anyhow::Result<GenesisFiles> {
        let base_block = tovana_base::build_genesis_block(self.build_base_outputs()?);
        let txid = base_block.txdata[0].compute_txid().to_protocol();
        let seated = || self.participants.iter().zip(0..).filter(|(party, _)| party.is_seated);
        let genesis = Genesis {
            version: FormatVersion::V1,
            base_genesis_hash: base_block.block_hash().to_protocol(),
            base_finality_key: self.base_finality_key,
            parameters: match self.era_2 {
                Some(_) => self.parameters.extend_for_era_2(),
                None => self.parameters,
            },
            allocation: Allocation::from_balances(&self.balances)?,
            members: seated()
                .map(|(party, vout)| party.candidate.build_member(OutPoint { txid, vout }))
                .collect(),
            era_2: self.era_2,
            upgrade: None,
        };
        genesis.validate()?;
        let network = Network {
            version: FormatVersion::V1,
            base_url: self.base_url,
            base_admin_url: None,
            currency: None,
            devnet: None,
            nodes: seated().map(|(party, _)| party.candidate.build_entry()).collect(),
            genesis,
        };
        Ok(GenesisFiles { network, base_block, balances: self.balances })
    }

    /// Output `i` is the claim root of participant `i`. Their coins follow.
    fn build_base_outputs(&self) -> anyhow::Result<Vec<bitcoin::TxOut>> {
        let mut claim_roots = Vec::new();
        let mut coins = Vec::new();
        for Participant { candidate, capital, .. } in &self.participants {
            ensure!(
                candidate.role != Role::Operator || candidate.p2p_address.is_some(),
                "operator {} has no p2p_address",
                candidate.address
            );
            claim_roots.push(TxOut::to_key(candidate.claim_key, Amount::ZERO));
            coins.extend((0..COINS_PER_NODE).map(|index| {
                let remainder = u64::from(index < capital.0 % COINS_PER_NODE);
                TxOut::to_key(candidate.payout_key, Amount(capital.0 / COINS_PER_NODE + remainder))
            }));
        }
        let outputs = claim_roots.iter().chain(&coins).map(ToBitcoin::to_bitcoin);
        Ok(outputs.chain(self.extra_outputs.iter().cloned()).collect())
    }
}

impl GenesisFiles {
    /// Writes `network.toml` last, so that its presence means that the set is whole.
    pub fn write_to(&self, directory: &Path) -> anyhow::Result<()> {
        let network_path = directory.join(NETWORK_FILE_NAME);
        self.network.check_output_path(&network_path)?;
        let block = format!("{}\n", serialize_hex(&self.base_block)).into_bytes();
        let is_block = |file: ExistingFile| {
            io::read_to_string(file)
                .is_ok_and(|it| deserialize_hex::<bitcoin::Block>(it.trim()).is_ok())
        };
        let has_balances = |mut file: ExistingFile| {
            borsh::from_reader::<_, (FormatVersion, Vec<(Address, Amount)>)>(&mut file).is_ok()
        };
        let describe = |name| format!("cannot write {}", directory.join(name).display());
        std::fs::create_dir_all(directory).with_context(|| describe(BALANCES_FILE_NAME))?;
        let [balances_path, block_path] =
            [BALANCES_FILE_NAME, BASE_GENESIS_FILE_NAME].map(|name| directory.join(name));
        write_output_file(&balances_path, FileAccess::Public, has_balances, |file| {
            borsh::to_writer(file, &(FormatVersion::V1, &self.balances))
        })
        .with_context(|| describe(BALANCES_FILE_NAME))?;
        write_output_file(&block_path, FileAccess::Public, is_block, |file| file.write_all(&block))
            .with_context(|| describe(BASE_GENESIS_FILE_NAME))?;
        Ok(self.network.save(&network_path)?)
    }
}

/// Reads the balances that `allocation` commits to. A network with none needs no file.
pub fn read_balances(
    path: &Path,
    allocation: &Allocation,
) -> anyhow::Result<Vec<(Address, Amount)>> {
    let Some(bytes) = read_balances_file(path, allocation)? else { return Ok(Vec::new()) };
    let (FormatVersion::V1, balances): (_, Vec<(Address, Amount)>) =
        decode(&bytes).with_context(|| format!("cannot read balances file {}", path.display()))?;
    let total = Amount::checked_sum(balances.iter().map(|(_, balance)| *balance));
    ensure!(
        (balances.len() as u64, total) == (allocation.account_count, Some(allocation.total)),
        "balances file {} does not have the {} accounts and the total of {} that the genesis states",
        path.display(),
        allocation.account_count,
        allocation.total
    );
    Ok(balances)
}

/// Returns the version byte and the encoded balances, which it checks without decoding them.
pub(crate) fn read_balances_file(
    path: &Path,
    allocation: &Allocation,
) -> anyhow::Result<Option<Vec<u8>>> {
    if *allocation == Allocation::from_balances(&[])? {
        return Ok(None);
    }
    let bytes = std::fs::read(path)
        .with_context(|| format!("cannot read balances file {}", path.display()))?;
    let encoded = bytes.get(1..).unwrap_or_default();
    ensure!(
        Digest::hash_parts(Domain::Allocation, &[encoded]) == allocation.digest,
        "balances file {} belongs to another genesis",
        path.display()
    );
    Ok(Some(bytes))
}

pub fn build_genesis_loader(genesis: Arc<Genesis>, balances_file: PathBuf) -> GenesisLoader {
    Arc::new(move |_| {
        build_state(&genesis, &balances_file)
            .map_err(|error| io::Error::other(format!("{error:#}")))
    })
}

fn build_state(genesis: &Genesis, balances_file: &Path) -> anyhow::Result<Tree> {
    let balances = read_balances(balances_file, &genesis.allocation)?;
    // In the order of their keys, successive accounts fall in the same nodes of the tree.
    let attach_prefix = |(address, balance)| {
        (u64::from_be_bytes(get_account_key(&address).0.as_chunks().0[0]), address, balance)
    };
    let mut sorted: Vec<_> = balances.into_par_iter().map(attach_prefix).collect();
    sorted.par_sort_unstable_by_key(|(prefix, ..)| *prefix);
    let mut state = Overlay::new(Tree::default());
    let balances = sorted.into_iter().map(|(_, address, balance)| (address, balance));
    write_checked_genesis_state(&mut state, genesis, balances)?;
    Ok(state.into_tree())
}

/// Adds the scheme to `HOST:PORT`. Only loopback goes without TLS.
pub fn build_default_url(authority: impl ToString) -> String {
    let authority = authority.to_string();
    let is_loopback = authority.starts_with("localhost:")
        || authority.parse().is_ok_and(|address: SocketAddr| address.ip().is_loopback());
    format!("{}://{authority}", if is_loopback { "http" } else { "https" })
}
