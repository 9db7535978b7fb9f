//! Drafts and seals against the real schedule.

use std::ops::Range;

use tovana_guard::settlement::sealing::SealDelay;
use tovana_ledger::schedule::Quorum;
use tovana_ledger::testkit::{Actor, TestNetwork};
use tovana_protocol::base::{OutputKey, Seal};
use tovana_protocol::{CertifiedHeader, Committee, Digest, Era, Segment};
use tovana_replica::{CertifiedLog, StoreError};

use super::draft::prove_checkpoint;
use super::seal::check_seat;
use super::*;

/// The quorum after each side block of one epoch. Each block adds one segment.
struct TestLog(Vec<Quorum>);

impl TestLog {
    fn get_header(&self, segment_count: u64) -> Option<CertifiedHeader> {
        Some(self.0.get(segment_count.checked_sub(1)? as usize)?.certify_header(1, 0))
    }
}

impl CertifiedLog for TestLog {
    fn follows_log(&self, log_root: Digest, count: u64) -> Result<bool, StoreError> {
        Ok(count == 0 || self.get_header(count).is_some_and(|it| it.header.log_root == log_root))
    }

    fn get_head(&self) -> Result<Option<CertifiedHeader>, StoreError> {
        self.find_last_header(u64::MAX)
    }

    fn get_covering_header(&self, index: u64) -> Result<Option<CertifiedHeader>, StoreError> {
        Ok(self.get_header(index + 1))
    }

    fn find_last_header(&self, max_count: u64) -> Result<Option<CertifiedHeader>, StoreError> {
        Ok(self.get_header(max_count.min(self.0.len() as u64)))
    }

    fn get_epoch_end(&self, _: u64) -> Result<Option<CertifiedHeader>, StoreError> {
        Ok(None)
    }

    fn get_committee(&self, _: u64) -> Result<Option<Committee>, StoreError> {
        Ok(Some(self.0[0].sign_checkpoint(0).committee))
    }

    fn read_digests(&self, range: Range<u64>) -> Result<Vec<Digest>, StoreError> {
        let segments = &self.0[self.0.len() - 1].segments;
        Ok(range.map(|index| segments[index as usize].compute_digest()).collect())
    }
}

/// Returns a network whose schedule is at `height`, and has seen no transaction.
fn start_idle_network(height: BaseHeight) -> TestNetwork {
    let mut network = TestNetwork::from_era(Era::NEWEST, Parameters::default(), 4, 1);
    for height in (network.get_height().next().0..=height.0).map(BaseHeight) {
        schedule::begin_block(&mut network.state, &network.genesis.parameters, height);
    }
    network
}

/// Every other header states the height 0, and the rest a height that ends a part of the backlog.
/// A quorum thus chooses the number of parts of any log but the one in custody.
#[test]
fn false_low_heights_do_not_divide_the_log_in_custody() {
    const SEGMENT_COUNT: u64 = 20;
    let count_checkpoints = |custody_count| {
        let mut tip = BaseHeight(5_000);
        let TestNetwork { mut state, mut quorum, genesis, config, .. } = start_idle_network(tip);
        let (ledger, parameters) = (state.clone(), &genesis.parameters);
        let log = TestLog(Vec::from_iter((0..SEGMENT_COUNT).map(|index| {
            quorum.append_segment(Segment::Operations(vec![vec![0]]));
            quorum.header.base_height = BaseHeight((index % 2) as u32 * 720);
            quorum.clone()
        })));
        while let start = schedule::get_admitted_position(&state)
            && let start_count = start.log.get_leaf_count()
            && let Some(first) = log.get_covering_header(start_count).unwrap()
        {
            let (oldest_height, end_count) = (first.header.base_height, SEGMENT_COUNT);
            let backlog = Backlog { start_count, end_count, oldest_height, withdrawals: None };
            let limit = select_limit((&state, parameters), backlog, tip, custody_count);
            let (poster_key, rules) = (OutputKey([1; 32]), config.rules);
            let request = ProveCheckpoint { start, limit, poster_key, rules };
            let tag = Tag::Checkpoint(prove_checkpoint(&log, request).unwrap().unwrap().into());
            tip = tip.next();
            schedule::begin_block(&mut state, parameters, tip);
            admit_checkpoint(&mut state, &ledger, tip, &tag).unwrap();
        }
        schedule::list_pending_checkpoints(&state).count()
    };
    assert_eq!([0, SEGMENT_COUNT].map(count_checkpoints), [3, 1]);
}

/// Nothing has settled, so the ledger has elected no committee yet.
#[test]
fn node_expects_to_seal_exactly_if_settlement_accepts_its_seal() {
    let height = BaseHeight(Parameters::default().get_operator_seal_age() + 10);
    let TestNetwork { state, config, .. } = start_idle_network(height);
    assert_eq!(state.get_elected_committee(schedule::get_progress(&state).forced_height), None);
    for (actor, expected) in [
        (Actor::Operator(0), Ok(())),
        (Actor::Watcher(0), Ok(())),
        (Actor::User(0), Err(SealDelay::NotAWatcher)),
    ] {
        let tag = Tag::Seal(Seal::sign(&config.network_id, &actor.derive_key(), BaseHeight(1)));
        assert_eq!(check_seat(&state, &state, &actor.get_address()), expected);
        let result = admit_checkpoint(&mut state.clone(), &state, height, &tag);
        assert_eq!(result.is_ok(), expected.is_ok(), "the seal of {actor:?} gives {result:?}");
    }
}
