//! The operators as one party, which changes its conduct from time to time.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;
use rand::seq::IndexedRandom;
use tovana_ledger::schedule::{self, Availability, CheckpointRecord, Quorum};
use tovana_ledger::testkit::Actor;
use tovana_ledger::{Ledger, Queries};
use tovana_protocol::base::Tag;
use tovana_protocol::{
    BaseHeight, Committee, Digest, Era, Header, SecretKey, Segment, encode, merkle,
};
use tovana_settlement::Settlement;
use tovana_simulation::Coverage;

use crate::world::World;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Conduct {
    Honest,
    Stopped,
    /// Orders operations, and posts no checkpoint.
    Silent,
    /// Posts checkpoints, and only part of the data that is demanded.
    Withholding,
    /// Certifies operations and imports that fail.
    Forging,
}

/// The last resumption that a ledger has gone through, and the number of segments in it.
pub type LedgerVersion = (Option<BaseHeight>, u64);

pub struct Operators {
    conduct: Conduct,
    change_height: BaseHeight,
    checkpoint_probability: f64,
    answered_indexes: BTreeSet<u64>,
    /// Whether headers overstate their imports. Settlement then imports ahead of the replicas.
    pub has_false_headers: bool,
    pub roots: BTreeMap<LedgerVersion, Digest>,
    /// The segments that got a receipt, with the height that the ledger had imported.
    pub receipts: BTreeMap<u64, BaseHeight>,
    /// A planted bug.
    pub skips_rollback: bool,
}

impl Operators {
    pub fn new(world: &mut World) -> Self {
        Self {
            conduct: Conduct::Honest,
            change_height: BaseHeight(60),
            checkpoint_probability: *[0.1, 0.3, 0.8].choose(&mut world.random).unwrap(),
            answered_indexes: BTreeSet::new(),
            has_false_headers: world.random.random_bool(0.1),
            roots: BTreeMap::new(),
            receipts: BTreeMap::new(),
            skips_rollback: false,
        }
    }

    pub fn act(&mut self, world: &mut World, coverage: &Coverage) {
        use Conduct::*;
        if world.get_height() >= self.change_height {
            let conducts = [Honest, Honest, Honest, Stopped, Silent, Withholding, Forging];
            self.conduct = *conducts.choose(&mut world.random).unwrap();
            self.change_height = world.get_height().add_blocks(world.random.random_range(10..110));
        }
        if world.has_takeovers {
            follow_takeover(world);
        }
        if self.conduct == Stopped {
            return;
        }
        if world.has_takeovers {
            propose_takeover(world);
        }
        // After an outage, the quorum can order operations before it has imported the backlog.
        for _ in 0..world.random.random_range(0..12) {
            if world.network.get_height() < world.get_height() {
                self.import_block(world, coverage);
            }
        }
        self.order_operations(world);
        if self.conduct != Silent && world.random.random_bool(self.checkpoint_probability) {
            self.post_checkpoint(world);
        }
        let pending = schedule::list_pending_checkpoints(&world.get_settlement().records);
        for checkpoint in pending.collect::<Vec<_>>() {
            if matches!(checkpoint.availability, Availability::Demanded { .. })
                && self.answered_indexes.insert(checkpoint.index)
            {
                self.post_data(world, &checkpoint);
                if world.get_settlement().get_tip_config().rules.get_era() >= Era::Three {
                    (0..2).for_each(|_| post_prefix(world, &checkpoint));
                }
            }
        }
    }

    fn import_block(&mut self, world: &mut World, coverage: &Coverage) {
        let height = world.network.get_height().next();
        world.network.execute_segment(Segment::Import(height)).unwrap();
        let progress = schedule::get_progress(&world.network.state);
        if progress.resumed_at != Some(height) || self.skips_rollback {
            return self.record_root(world, world.network.quorum.header.segment_count);
        }
        world.network.state = world.settlements[height.0 as usize].ledger.clone();
        for index in progress.segment_count..world.network.quorum.header.segment_count {
            let has_failed = execute_logged(world, index);
            let is_lost = has_failed && self.receipts.contains_key(&index);
            coverage.record_case_if(is_lost, "operation that fails after a rollback");
            self.roots.insert((Some(height), index + 1), world.network.state.compute_root());
        }
    }

    fn order_operations(&mut self, world: &mut World) {
        let network = &world.network;
        let (parameters, header) = (world.get_parameters(), &network.quorum.header);
        let is_allowed =
            schedule::check_receipts_allowed(&network.state, parameters, header).is_ok();
        if !is_allowed && self.conduct != Conduct::Forging {
            return;
        }
        for operation in std::mem::take(&mut world.side_mempool) {
            let index = world.network.quorum.header.segment_count;
            if world.network.execute_operation(&operation).is_ok() {
                self.receipts.extend(is_allowed.then_some((index, world.network.get_height())));
            } else if self.conduct == Conduct::Forging {
                let stale_height = world.random.random_range(0..=world.network.get_height().0);
                let forged = [
                    Segment::Operations(vec![encode(&operation)]),
                    Segment::Import(BaseHeight(stale_height)),
                ];
                world
                    .network
                    .quorum
                    .append_segment(forged.choose(&mut world.random).unwrap().clone());
                execute_logged(world, index);
            }
            self.record_root(world, world.network.quorum.header.segment_count);
        }
    }

    fn record_root(&mut self, world: &World, segment_count: u64) {
        let state = &world.network.state;
        let version = (schedule::get_progress(state).resumed_at, segment_count);
        self.roots.entry(version).or_insert_with(|| state.compute_root());
    }

    fn post_checkpoint(&self, world: &mut World) {
        let admitted = schedule::get_admitted_position(&world.get_settlement().records);
        let is_lying = self.has_false_headers && self.conduct == Conduct::Forging;
        let error_blocks = if is_lying { world.random.random_range(0..20) } else { 0 };
        let network = &mut world.network;
        network.quorum.header.base_height =
            network.state.get_imported_height().add_blocks(error_blocks);
        network.adopt_rules();
        let checkpoint = network.quorum.sign_checkpoint(admitted.log.get_leaf_count());
        world.broadcast_tag(&Tag::Checkpoint(checkpoint.into()));
    }

    /// Posts runs that overlap and confirm in any order, some of them around the deadline.
    fn post_data(&self, world: &mut World, checkpoint: &CheckpointRecord) {
        let segments = world.network.quorum.segments[..checkpoint.segment_count as usize].to_vec();
        let log: merkle::Tree = segments.iter().map(Segment::compute_digest).collect();
        let mut range = checkpoint.get_segment_range();
        while !range.is_empty() {
            let end = range.end.min(range.start + world.random.random_range(1..200));
            let start = range.start.saturating_sub(world.random.random_range(0..3));
            let start = start.max(checkpoint.get_segment_range().start);
            range.start = end;
            if self.conduct == Conduct::Withholding && world.random.random() {
                continue;
            }
            let mut run =
                (start..end).map(|index| (index, segments[index as usize].clone())).peekable();
            let post = schedule::pack_post(checkpoint.index, &log, &mut run).unwrap();
            let transaction = world.network.build_tagged(Vec::new(), &Tag::PostedSegments(post));
            if world.random.random_bool(0.3) {
                let deadline = checkpoint.get_posting_deadline(world.get_parameters());
                let height = world.choose_height_near(deadline);
                world.broadcast_at(height, transaction);
            } else {
                world.broadcast_transaction(transaction);
            }
        }
    }
}

/// Names a shorter header, or one as long. Its posts may confirm before it, or around the deadline.
fn post_prefix(world: &mut World, checkpoint: &CheckpointRecord) {
    let segment_count = world.random.random_range(checkpoint.get_segment_range()) + 1;
    let prefix = world.network.quorum.clone().truncate_log(segment_count);
    for tag in prefix.build_prefix_tags(checkpoint) {
        let transaction = world.network.build_tagged(Vec::new(), &tag);
        let height = match tag {
            Tag::Prefix(_) => world.get_height().add_blocks(2),
            _ if world.random.random() => world.get_height().add_blocks(3),
            _ => checkpoint.get_posting_deadline(world.get_parameters()),
        };
        let height = world.choose_height_near(height);
        world.broadcast_at(height, transaction);
    }
}

fn list_committee_keys(world: &World, committee: &Committee) -> Vec<SecretKey> {
    let derive_key = |address| {
        let record = world.get_settlement().ledger.get_member(address).unwrap();
        Actor::from_member(&record.member).derive_key()
    };
    committee.get_operators().iter().map(derive_key).collect()
}

/// Broadcasts the takeover that is due, if any, with the votes of its whole committee.
fn propose_takeover(world: &mut World) {
    let Settlement { records, ledger, .. } = world.get_settlement();
    let Some(mut takeover) = schedule::draft_takeover(records, ledger) else { return };
    let message = takeover.build_vote_message(&world.network.config.network_id);
    let keys = list_committee_keys(world, &takeover.committee);
    takeover.certified_header.certificate.votes =
        (0..).zip(keys.iter().map(|key| key.sign_message(&message))).collect();
    world.broadcast_tag(&Tag::Takeover(takeover.into()));
}

/// If the last block admitted a takeover, its committee continues from the settled log and ledger.
fn follow_takeover(world: &mut World) {
    let last = schedule::list_takeovers(&world.get_settlement().records).next_back();
    let Some(record) = last.filter(|record| record.height == world.get_height()) else { return };
    let header = record.takeover.certified_header.header;
    let keys = list_committee_keys(world, &record.takeover.committee);
    let mut quorum = Quorum::new(&world.network.genesis, keys);
    for segment in &world.network.quorum.segments[..header.segment_count as usize] {
        quorum.append_segment(segment.clone());
    }
    quorum.header = Header { epoch: header.epoch + 1, view: 0, parent_view: 0, ..header };
    (world.network.quorum, world.network.state) = (quorum, world.get_settlement().ledger.clone());
}

/// Executes a segment of the log as a follower does. Returns whether any part of it failed.
fn execute_logged(world: &mut World, index: u64) -> bool {
    let network = &mut world.network;
    network.adopt_rules();
    let mut ledger = Ledger::new(&network.config, &mut network.state, &mut network.chain);
    let failures = ledger.execute_segment(index, &network.quorum.segments[index as usize]);
    network.adopt_rules();
    !failures.is_empty()
}
