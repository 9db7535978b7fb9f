//! The audit against the real schedule. The test network's state is both the replica's and settlement's.

use tovana_ledger::Queries;
use tovana_ledger::schedule::Quorum;
use tovana_ledger::testkit::{Actor, TestNetwork};
use tovana_protocol::base::Tag;
use tovana_protocol::merkle::Accumulator;
use tovana_protocol::{Action, Amount, Era, Parameters};

use super::*;
use crate::fronting::samples::{Sample, count_withdrawals};

impl OwnLog for Vec<Segment> {
    fn has_prefix(&self, log: LogId) -> Result<bool, StoreError> {
        let mut prefix = Accumulator::default();
        self.iter()
            .take(log.segment_count as usize)
            .for_each(|it| prefix.append(it.compute_digest()));
        Ok((prefix.get_leaf_count(), prefix.compute_root()) == (log.segment_count, log.root))
    }

    fn read_segment(&self, index: u64) -> Result<Option<Segment>, StoreError> {
        Ok(self.get(index as usize).cloned())
    }
}

struct World {
    network: TestNetwork,
    audit: Audit,
    samples: Mutex<Samples>,
    lineage: Lineage,
    /// The root of the settled ledger. It matches no sample unless a test sets it.
    settled_root: Digest,
}

impl World {
    fn start(era: Era) -> Self {
        let parameters = Parameters { availability_window: 60, ..Parameters::default() };
        let mut network = TestNetwork::from_era(era, parameters, 4, 1);
        network.fund_genesis();
        let (samples, lineage) = Default::default();
        Self { network, audit: Audit::new(None), samples, lineage, settled_root: Digest::ZERO }
    }

    fn record_sample(&mut self) {
        let (state, header) = (&self.network.state, &self.network.quorum.header);
        let sample = Sample {
            segment_count: header.segment_count,
            tree_root: state.compute_root(),
            withdrawal_count: count_withdrawals(state),
            tip: state.get_imported_height(),
        };
        self.samples.lock().push_sample(self.lineage, header.log_root, sample);
    }

    fn execute_withdrawal(&mut self) {
        let withdrawal = self.network.build_withdrawal(Actor::User(0), Amount(9)).0;
        self.network.execute_action(Actor::User(0), Action::Withdraw(withdrawal.into())).unwrap();
        self.record_sample();
    }

    /// Executes a withdrawal, and mines a checkpoint of it whose quorum has called `edit`.
    fn checkpoint_withdrawal(&mut self, edit: impl FnOnce(&mut schedule::Quorum)) {
        self.execute_withdrawal();
        let (mut quorum, state) = (self.network.quorum.clone(), &self.network.state);
        edit(&mut quorum);
        let start = schedule::get_admitted_position(state).log.get_leaf_count();
        self.network.mine_tag(&Tag::Checkpoint(quorum.sign_checkpoint(start).into()));
        let admitted = schedule::get_admitted_position(&self.network.state);
        assert_eq!(admitted.log.compute_root(), quorum.header.log_root);
    }

    fn settle_checkpoints(&mut self) {
        self.network.mine_blocks(self.network.config.parameters.availability_window + 1);
        assert_eq!(schedule::list_pending_checkpoints(&self.network.state).count(), 0);
    }

    /// Returns the number of covered withdrawals.
    fn run_audit(&mut self) -> (u64, Option<Suspension>) {
        let TestNetwork { state, genesis, quorum, .. } = &self.network;
        let summary = SettlementSummary::from_stores(state, state, genesis);
        let summary = SettlementSummary { ledger_root: self.settled_root, ..summary };
        let (coverage, suspension) =
            self.audit.process_summary(&summary, &self.samples, &quorum.segments).unwrap();
        (coverage.map_or(0, |coverage| coverage.withdrawal_count), suspension)
    }
}

#[test]
fn withdrawal_is_covered_only_by_a_checkpoint_that_has_it() {
    for era in Era::ALL {
        let mut world = World::start(era);
        world.execute_withdrawal();
        assert_eq!(world.run_audit(), (0, None));
        world.checkpoint_withdrawal(|_| {});
        world.execute_withdrawal();
        assert_eq!(world.run_audit(), (2, None));
    }
}

#[test]
fn checkpoint_that_one_node_could_not_post_covers_nothing() {
    let count_timely = |excess_bytes| {
        let mut world = World::start(Era::NEWEST);
        world.checkpoint_withdrawal(|_| {});
        let limit = world.network.config.parameters.get_max_solo_posted_bytes();
        let end_weight = schedule::get_admitted_position(&world.network.state).weight + limit;
        world.checkpoint_withdrawal(|Quorum { header, .. }| {
            header.byte_count += end_weight + excess_bytes - schedule::weigh_log(header);
        });
        let TestNetwork { state, genesis, .. } = &world.network;
        SettlementSummary::from_stores(state, state, genesis).timely_count
    };
    assert_eq!([0, 1].map(count_timely), [2, 1]);
}

/// No watcher attests, so each checkpoint stays pending for `availability_window`.
#[test]
fn peak_load_is_covered_while_a_watcher_lags_12_hours() {
    const KEYED_PAYMENT_BYTES: u64 = 230;
    let count_uncovered = |payments_per_second: u64| {
        let mut network = TestNetwork::from_era(Era::NEWEST, Parameters::default(), 4, 1);
        for _ in 0..72 {
            network.mine_blocks(9);
            network.quorum.header.byte_count += 600 * payments_per_second * KEYED_PAYMENT_BYTES;
            network.post_checkpoint();
        }
        let summary =
            SettlementSummary::from_stores(&network.state, &network.state, &network.genesis);
        assert_eq!(summary.checkpoints.len(), 72);
        summary.checkpoints.len() - summary.timely_count
    };
    assert_eq!(count_uncovered(3_000), 0);
    assert!(count_uncovered(4_000) > 0);
}

#[test]
fn false_checkpoint_ends_the_coverage_even_if_a_true_one_follows() {
    type Edit = fn(&mut schedule::Quorum);
    let cases: [(Edit, _); 4] = [
        (|it| it.header.byte_count -= 1, Suspension::FalseCheckpoint(1)),
        (|it| it.header.byte_count += 1, Suspension::FalseCheckpoint(1)),
        (|it| it.header.base_height.0 -= 1, Suspension::FalseCheckpoint(1)),
        (|it| it.append_segment(Segment::Operations(vec![vec![0]])), Suspension::OtherLog(1)),
    ];
    for (edit, expected) in cases {
        let mut world = World::start(Era::NEWEST);
        world.checkpoint_withdrawal(|_| {});
        world.network.mine_blocks(2);
        world.checkpoint_withdrawal(edit);
        world.network.mine_blocks(2);
        world.checkpoint_withdrawal(|_| {});
        assert_eq!([world.run_audit(), world.run_audit()], [(1, Some(expected)); 2]);
    }
}

/// Empty operations take 9 times as many posts as their bytes suggest.
#[test]
fn segment_that_no_post_can_hold_or_that_wastes_posts_ends_the_coverage() {
    for operations in [vec![vec![0; 1 << 20]], vec![Vec::new(); 256]] {
        let mut world = World::start(Era::NEWEST);
        world.network.log_segment(Segment::Operations(operations));
        world.checkpoint_withdrawal(|_| {});
        assert_eq!(world.run_audit(), (0, Some(Suspension::FalseCheckpoint(0))));
    }
}

#[test]
fn cursor_outlives_a_restart_and_the_settlement_of_audited_checkpoints() {
    let mut world = World::start(Era::NEWEST);
    world.checkpoint_withdrawal(|_| {});
    world.run_audit();
    world.settle_checkpoints();
    (world.audit, world.samples) = (Audit::new(world.audit.cursor), Mutex::default());
    world.checkpoint_withdrawal(|_| {});
    assert_eq!(world.run_audit(), (2, None));
}

#[test]
fn unaudited_checkpoint_that_settled_suspends_fronting_until_the_states_are_equal() {
    let mut world = World::start(Era::NEWEST);
    world.checkpoint_withdrawal(|_| {});
    world.run_audit();
    world.checkpoint_withdrawal(|_| {});
    let end_count = schedule::get_admitted_position(&world.network.state).log.get_leaf_count();
    world.settle_checkpoints();
    world.checkpoint_withdrawal(|_| {});
    assert_eq!(world.run_audit(), (0, Some(Suspension::UnknownState)));
    world.settled_root = world.samples.lock().find_tree_root(end_count).unwrap();
    assert_eq!(world.run_audit(), (3, None));
}

#[test]
fn snapshot_from_a_peer_or_a_resumption_invalidates_the_cursor() {
    for lineage in [
        Lineage { peer_snapshot_end: 1, resumed_at: None },
        Lineage { peer_snapshot_end: 0, resumed_at: Some(BaseHeight(1)) },
    ] {
        let mut world = World::start(Era::NEWEST);
        world.checkpoint_withdrawal(|_| {});
        assert_eq!(world.run_audit(), (1, None));
        world.lineage = lineage;
        world.checkpoint_withdrawal(|_| {});
        assert_eq!(world.run_audit(), (0, Some(Suspension::UnknownState)));
    }
}

#[test]
fn rollback_of_an_audited_log_ends_the_coverage() {
    let mut world = World::start(Era::NEWEST);
    world.checkpoint_withdrawal(|_| {});
    assert_eq!(world.run_audit(), (1, None));
    world.network.quorum.segments.truncate(1);
    assert_eq!(world.run_audit(), (0, Some(Suspension::OtherLog(0))));
}

#[test]
fn demand_ends_the_coverage_only_once_its_window_is_over() {
    let mut world = World::start(Era::NEWEST);
    world.checkpoint_withdrawal(|_| {});
    let checkpoint = schedule::get_checkpoint(&world.network.state, 0).unwrap();
    let (config, key) = (world.network.config.clone(), Actor::Watcher(0).derive_key());
    let demand = tovana_protocol::base::WatcherDemand::sign(&config.network_id, &key, 0, 0);
    world.network.mine_tag(&Tag::WatcherDemand(demand));
    world.network.mine_until(BaseHeight(checkpoint.get_window_end(&config.parameters).0 - 1));
    assert_eq!(world.run_audit(), (1, None));
    world.network.mine_blocks(1);
    assert_eq!(world.run_audit(), (0, Some(Suspension::NotTimely)));
}

#[test]
fn checkpoint_that_forced_progress_may_overtake_covers_nothing() {
    let mut world = World::start(Era::NEWEST);
    world.network.mine_tag(&Tag::Operations(Vec::new()));
    world.network.mine_blocks(world.network.config.parameters.inclusion_timeout - 100);
    world.checkpoint_withdrawal(|_| {});
    assert_eq!(world.run_audit(), (0, Some(Suspension::NotTimely)));
}
