//! Builds the blocks that consensus would: executed, with true state roots and a quorum's votes.

use anyhow::Context as _;
use borsh::BorshSerialize;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;
use rayon::prelude::*;
use tokio::sync::mpsc;
use tovana_client::Network;
use tovana_harness::devnet::{DevnetConfig, NodeId};
use tovana_ledger::{Config, Host, Ledger};
use tovana_protocol::base::{Transaction, TransactionPosition};
use tovana_protocol::merkle::Accumulator;
use tovana_protocol::{
    Action, Amount, BaseHeight, CertifiedHeader, FinalityCertificate, Header, NetworkId, Operation,
    SecretKey, Segment, SignedAction, StateCommitment, encode,
};
use tovana_replica::Replica;
use tovana_state::{Overlay, Tree};

/// 3,000 transfers a second, at the default `block_interval_ms`.
const TRANSFERS_PER_BLOCK: usize = 90;
const BLOCK_INTERVAL_MS: u64 = 30;

/// Has the encoding in which replicas exchange blocks.
#[derive(BorshSerialize)]
pub struct Commit {
    pub certified: CertifiedHeader,
    parent_state: StateCommitment,
    segments: Vec<Segment>,
}

pub struct Producer {
    workload: Workload,
    chain: Chain,
}

struct Workload {
    network_id: NetworkId,
    /// Each account's key and next nonce.
    accounts: Vec<(SecretKey, u64)>,
    ranks: Zipf<f64>,
    random: ChaCha8Rng,
}

struct Chain {
    config: Config,
    /// The first operators of the committee, in its order.
    quorum: Vec<SecretKey>,
    head: Header,
    state: Tree,
    log: Accumulator,
}

/// Serves blocks with no imports and only valid signatures.
struct TransferHost;

impl Producer {
    pub fn new(network: &Network, replica: &Replica) -> anyhow::Result<Self> {
        let devnet = network.devnet.as_ref().context("the network is no devnet")?;
        let build_account = |index| (devnet.derive_account_key(index), 0);
        let workload = Workload {
            network_id: network.genesis.compute_network_id(),
            accounts: (0..devnet.account_count).into_par_iter().map(build_account).collect(),
            ranks: Zipf::new(devnet.account_count as f64, 1.0)?,
            random: ChaCha8Rng::seed_from_u64(devnet.seed),
        };

        let view = replica.get_view();
        let keys = DevnetConfig { seed: devnet.seed, ..DevnetConfig::new("", "") };
        let mut quorum: Vec<_> = (0..view.committee.get_operators().len())
            .map(|index| keys.derive_keys(NodeId::Operator(index)).identity)
            .collect();
        quorum.sort_by_key(SecretKey::get_address);
        quorum.truncate(view.committee.get_quorum());
        let mut log = Accumulator::default();
        for index in 0..view.header.segment_count {
            let segment = replica.get_segment(index)?.context("the log has a gap")?;
            log.append(segment.compute_digest());
        }
        // The follower may have a few more empty blocks.
        let mut head = view.header.clone();
        head.height.0 += 100;
        let config = Config::from_genesis(&network.genesis);
        Ok(Self { workload, chain: Chain { config, quorum, head, state: view.state.clone(), log } })
    }

    /// Sends groups of `block_count` blocks. Signs the next group while it executes one.
    pub fn run(self, transfer_count: usize, block_count: usize, output: mpsc::Sender<Vec<Commit>>) {
        let Self { mut workload, mut chain } = self;
        let mut segments = workload.build_segments(block_count);
        for _ in 0..transfer_count.div_ceil(block_count * TRANSFERS_PER_BLOCK) {
            let commits;
            (commits, segments) = rayon::join(
                || chain.append_blocks(segments),
                || workload.build_segments(block_count),
            );
            output.blocking_send(commits).ok();
        }
    }
}

impl Workload {
    fn build_segments(&mut self, segment_count: usize) -> Vec<Segment> {
        let draw_transfer = |_| {
            let [sender, recipient] = [(); 2].map(|()| self.random.sample(self.ranks) as usize - 1);
            self.accounts[sender].1 += 1;
            (sender, self.accounts[sender].1 - 1, recipient)
        };
        let transfers: Vec<_> =
            (0..segment_count * TRANSFERS_PER_BLOCK).map(draw_transfer).collect();
        let sign_transfer = |&(sender, nonce, recipient): &(usize, u64, usize)| {
            let recipient = self.accounts[recipient].0.get_address();
            let action = Action::Transfer { recipient, amount: Amount(1) };
            let key = &self.accounts[sender].0;
            encode(&Operation::from(SignedAction::sign(&self.network_id, key, nonce, action)))
        };
        let blocks = transfers.par_chunks(TRANSFERS_PER_BLOCK);
        blocks.map(|block| Segment::Operations(block.iter().map(sign_transfer).collect())).collect()
    }
}

impl Chain {
    /// Makes one block of each segment.
    fn append_blocks(&mut self, segments: Vec<Segment>) -> Vec<Commit> {
        let mut commits: Vec<_> = segments.into_iter().map(|it| self.append_block(it)).collect();
        let (network_id, quorum) = (&self.config.network_id, &self.quorum);
        commits.par_iter_mut().for_each(|commit| {
            let CertifiedHeader { header, certificate } = &mut commit.certified;
            let vote = certificate.build_vote_message(network_id, &header.compute_digest());
            certificate.votes =
                (0..).zip(quorum.iter().map(|key| key.sign_message(&vote))).collect();
        });
        commits
    }

    /// Returns the block without its votes.
    fn append_block(&mut self, segment: Segment) -> Commit {
        let parent = self.head.clone();
        let parent_state = StateCommitment {
            tree_root: self.state.compute_root(),
            log_root: parent.log_root,
            segment_count: parent.segment_count,
        };
        let mut overlay = Overlay::new(std::mem::take(&mut self.state));
        let failures = Ledger::new(&self.config, &mut overlay, &mut TransferHost)
            .execute_segment(parent.segment_count, &segment);
        assert_eq!(failures, [], "the devnet must be unused, with a larger --starting-balance");
        self.state = overlay.into_tree();
        self.log.append(segment.compute_digest());
        self.head = Header {
            height: parent.height.next(),
            parent: parent.compute_digest(),
            view: parent.view + 1,
            parent_view: parent.view,
            timestamp_ms: parent.timestamp_ms + BLOCK_INTERVAL_MS,
            segment_count: parent.segment_count + 1,
            byte_count: parent.byte_count + segment.count_bytes() as u64,
            log_root: self.log.compute_root(),
            parent_state_root: parent_state.compute_root(),
            ..parent
        };
        let Header { epoch, view, parent_view, .. } = self.head;
        let certificate = FinalityCertificate { epoch, view, parent_view, votes: Vec::new() };
        let certified = CertifiedHeader { header: self.head.clone(), certificate };
        Commit { certified, parent_state, segments: vec![segment] }
    }
}

impl Host for TransferHost {
    fn count_transactions(&mut self, _: BaseHeight) -> u32 {
        0
    }

    fn read_transaction(&mut self, _: TransactionPosition) -> Option<Transaction> {
        None
    }

    fn verify_action(&mut self, _: &NetworkId, _: &SignedAction) -> bool {
        true
    }
}
