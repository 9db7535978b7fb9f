//! The state that the guard's services share.

use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context as _, anyhow};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;
use tovana_api::Network;
use tovana_broadcaster::Broadcaster;
use tovana_chain::{BaseClient, Follower, Keys, ToBitcoin};
use tovana_protocol::{Address, Amount, BaseHeight, Genesis, NetworkId};
use tovana_storage::{Database, Store, Table};
use tovana_transport::Metrics;
use tovana_transport::peer::Peers;

use crate::completeness::Completeness;
use crate::cosign::{Cosigner, GraphStore};
use crate::disk_space::{DiskSpace, check_reserve_size};
use crate::dispute::Channels;
use crate::dispute::backup::import_backups;
use crate::health::Health;
use crate::payout::FrontingOffers;
use crate::repayment::SignerPresence;
use crate::settlement::joining::Joining;
use crate::settlement::{GenesisLoader, SettlementHandle};
use crate::side_chain::{LedgerSummary, SegmentSource, SideChain};
use crate::store::{check_separate, open_peer_store, open_store};

use crate::upgrade::{Upgrader, apply_stored_era, check_upgraded_parameters};

const DATABASE_FILE_NAME: &str = "node.redb";
/// The network and the node to which a data directory belongs.
const OWNER: Table<(), (NetworkId, Address)> = Table::new("owner");

/// Which duties the process performs. Its seat and stake are facts of the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeKind {
    Operator,
    Watcher,
}

pub struct Config {
    pub kind: NodeKind,
    pub network: Network,
    pub keys: Keys,
    pub data_directory: PathBuf,
    pub mirror_directory: Option<PathBuf>,
    pub archive: tovana_archive::Config,
    /// A node with an empty disk starts from a snapshot if that skips more base blocks than this.
    pub max_replay_blocks: u32,
    /// The space on the volume of `data_directory` that only the guard may use.
    pub disk_reserve_bytes: u64,
    /// An operator pays a withdrawal before a final checkpoint has it only if at most this much then
    /// awaits settlement. That saves the user 6 blocks, but a quorum's fork can take the amount, so
    /// the default is 0. Raise it only by what the operator can afford to lose. See
    /// `journal/bug-fork-takes-fronted-coins.md`.
    pub instant_fronting_limit: Amount,
    /// The most that an operator locks in Claims to drain the vaults of unavailable signers. `None`
    /// selects a default that suits its capital.
    pub drain_limit: Option<Amount>,
}

impl Config {
    /// Writes nothing, and opens no store.
    pub fn validate(&self) -> anyhow::Result<()> {
        self.network.genesis.validate()?;
        check_reserve_size(self.disk_reserve_bytes)?;
        self.archive.validate()?;
        anyhow::ensure!(
            self.kind == NodeKind::Operator || self.instant_fronting_limit == Amount::ZERO,
            "instant_fronting_limit is {}, but a watcher fronts no withdrawal; remove the option",
            self.instant_fronting_limit
        );
        anyhow::ensure!(
            self.kind == NodeKind::Operator || self.drain_limit.is_none(),
            "drain_limit is set, but a watcher drains no vault; remove the option"
        );
        let database = Database::open_copy(&self.data_directory.join(DATABASE_FILE_NAME));
        if let Some(database) = &database {
            check_owner(self, self.network.genesis.compute_network_id(), database)?;
        }
        check_stored_program(&self.network.genesis, database)?;
        check_upgraded_parameters(&self.network.genesis)?;
        self.mirror_directory.iter().try_for_each(|path| check_separate(path, &self.data_directory))
    }
}

/// Checks that this binary has the program of the last era that `genesis` or the node's
/// `data_directory` records. It writes nothing, so the previous release can still open a refused one.
pub fn check_program(genesis: &Genesis, data_directory: &Path) -> anyhow::Result<()> {
    check_stored_program(genesis, Database::open_copy(&data_directory.join(DATABASE_FILE_NAME)))
}

fn check_stored_program(genesis: &Genesis, database: Option<Database>) -> anyhow::Result<()> {
    let mut genesis = genesis.clone();
    if let Some(database) = database {
        apply_stored_era(&mut genesis, &database)?;
    }
    Ok(tovana_prover::find_network_program(&genesis).map(drop)?)
}

#[derive(Clone)]
pub struct Guard(Arc<Shared>);

pub struct Shared {
    pub kind: NodeKind,
    pub network: Network,
    pub genesis: Arc<Genesis>,
    pub network_id: NetworkId,
    pub keys: Keys,
    pub data_directory: PathBuf,
    pub disk_space: DiskSpace,
    /// For tables whose loss costs only time: a corrupt file is replaced with an empty one.
    pub database: Database,
    /// For what a signature relies on, or a move needs.
    pub(crate) store: Store,
    /// The copies that this node holds for others.
    pub(crate) peer_store: Store,
    pub base: Follower,
    /// Spends the coins of `keys.payout`. Nothing else may.
    pub broadcaster: Broadcaster,
    pub channels: Channels,
    pub graphs: GraphStore,
    pub(crate) cosigner: Cosigner,
    pub(crate) upgrader: Upgrader,
    pub(crate) joining: Joining,
    pub(crate) signer_presence: Mutex<SignerPresence>,
    pub peers: Peers,
    pub metrics: Metrics,
    pub health: Health,
    pub(crate) completeness: Completeness,
    /// Held while a membership change runs, from its first check until its action is final.
    pub membership_lock: Arc<tokio::sync::Mutex<()>>,
    pub fronting_offers: FrontingOffers,
    /// The height and the total of each Payout of this node that the settled ledger lacks.
    pub(crate) unsettled_payouts: Mutex<Vec<(BaseHeight, Amount)>>,
    /// The last height and the total of those that are for withdrawals which had not settled.
    pub(crate) fronted_total: Mutex<Option<(BaseHeight, Amount)>>,
    pub(crate) instant_fronting_limit: Amount,
    pub(crate) drain_limit: Option<Amount>,
    pub(crate) side_chain: Arc<dyn SideChain>,
    pub(crate) segments: Arc<dyn SegmentSource>,
    pub settlement: SettlementHandle,
}

impl Guard {
    /// Recovers from disk, and needs no answer from `side_chain` or `segments`.
    pub async fn open(
        mut config: Config,
        side_chain: Arc<dyn SideChain>,
        segments: Arc<dyn SegmentSource>,
        load_genesis_ledger: GenesisLoader,
    ) -> anyhow::Result<Self> {
        config.validate()?;
        let network_id = config.network.genesis.compute_network_id();
        std::fs::create_dir_all(&config.data_directory).with_context(|| {
            format!("cannot create data directory {}", config.data_directory.display())
        })?;
        let disk_space = block_in_place(|| DiskSpace::open(&config))?;
        let database = open_database(&config, network_id)?;
        apply_stored_era(&mut config.network.genesis, &database)?;
        let Config { network, keys, data_directory, .. } = &config;
        tovana_prover::find_network_program(&network.genesis)?;
        let owner = (network_id, keys.get_address());
        let store = open_store(&config, owner)?;

        let peers = Peers::new(network_id, keys.identity.clone());
        for node in &network.nodes {
            peers.insert(node.address, &node.api_url, node.p2p_address.clone());
        }
        let client = BaseClient::with_key(&network.base_url, network.genesis.base_finality_key);
        let base = Follower::start(client, &network.genesis, data_directory).await?;
        let min_reserve = config.network.genesis.parameters.challenge_reward.to_bitcoin();
        let broadcaster = Broadcaster::start(
            base.clone(),
            config.keys.payout,
            min_reserve,
            &config.data_directory,
        )?;
        let settlement = block_in_place(|| {
            SettlementHandle::open(&config, load_genesis_ledger, &base, &store, &peers)
        })?;
        let peer_store = open_peer_store(&config)?;
        import_backups(&peer_store, &config.data_directory, &network_id)?;
        let upgrader = Upgrader::open(&config, &database, &store)?;
        let joining = Joining::new(config.max_replay_blocks);
        let Config {
            kind, network, keys, data_directory, instant_fronting_limit, drain_limit, ..
        } = config;
        Ok(Self(Arc::new(Shared {
            kind,
            genesis: Arc::new(network.genesis.clone()),
            network_id,
            network,
            keys,
            channels: Channels::open(&database, &data_directory, &store)?,
            graphs: GraphStore::open(&data_directory, &store)?,
            data_directory,
            disk_space,
            database,
            store,
            peer_store,
            cosigner: Cosigner::new()?,
            upgrader,
            joining,
            signer_presence: Mutex::default(),
            base,
            broadcaster,
            peers,
            metrics: Metrics::new("service_restarts"),
            health: Health::default(),
            completeness: Completeness::default(),
            membership_lock: Arc::default(),
            side_chain,
            segments,
            settlement,
            fronting_offers: FrontingOffers::default(),
            unsettled_payouts: Mutex::default(),
            fronted_total: Mutex::default(),
            instant_fronting_limit,
            drain_limit,
        })))
    }

    /// Whether a mirror is known to hold every record.
    pub fn is_mirrored(&self) -> bool {
        self.store.has_mirror() && self.store.check_mirror().is_ok()
    }

    /// Completes when a store has failed, or the node's snapshot has proved false. A node that
    /// carried on would look healthy while it missed Claims and moves.
    pub async fn wait_for_failure(&self) -> anyhow::Error {
        tokio::select! {
            error = self.base.wait_for_failure() => anyhow!("{error}"),
            error = self.database.wait_for_failure() => anyhow!("node store: {error}"),
            error = self.settlement.wait_for_failure() => anyhow!("{error}"),
            error = self.joining.wait_for_failure() => anyhow!("{error}"),
        }
    }

    /// Summarizes the settled ledger, then the head. The head is normally the newer, but a
    /// colluding quorum can feed the replica a fork.
    pub fn list_ledgers(&self) -> [Arc<LedgerSummary>; 2] {
        [self.settlement.get_view().get_summary(), self.side_chain.get_head()]
    }
}

impl Deref for Guard {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.0
    }
}

impl AsRef<Peers> for Guard {
    fn as_ref(&self) -> &Peers {
        &self.peers
    }
}

fn open_database(config: &Config, network_id: NetworkId) -> anyhow::Result<Database> {
    let database = Database::open_or_reset(&config.data_directory.join(DATABASE_FILE_NAME))?;
    check_owner(config, network_id, &database)?;
    if database.get(OWNER, &())?.is_none() {
        database.put(OWNER, &(), &(network_id, config.keys.get_address()))?;
    }
    Ok(database)
}

/// Refuses a data directory of another node or network, whose votes and labels are not ours.
fn check_owner(config: &Config, network_id: NetworkId, database: &Database) -> anyhow::Result<()> {
    let Some((stored_id, stored_address)) = database.get(OWNER, &())? else { return Ok(()) };
    let (directory, address) = (config.data_directory.display(), config.keys.get_address());
    anyhow::ensure!(
        (stored_id, stored_address) == (network_id, address),
        "data directory {directory} belongs to node {stored_address} of network {stored_id}, not \
         node {address} of network {network_id}"
    );
    Ok(())
}
