//! Seeded schedules of clients, peers and blocks that compete for the same nonces.

use std::collections::{BTreeMap, HashSet};

use rand::RngExt;
use rand::seq::IndexedRandom;
use tokio::sync::mpsc;
use tovana_protocol::{Address, Operation, OperationId};
use tovana_simulation::{Coverage, Random, run_schedules};

use super::admission::{Candidate, Readiness};
use super::selection::build_segment;
use super::tests::build_variant;
use super::*;

const MAX_OWNED_WEIGHT: usize = 12;
const STEP_COUNT: usize = 200;

struct Simulation {
    mempool: Mempool,
    /// In the future, so that no operation is late and the real clock decides nothing.
    now: Instant,
    sender: mpsc::UnboundedSender<Outcome>,
    outcomes: mpsc::UnboundedReceiver<Outcome>,
    /// The submissions that have no outcome yet, by their index.
    open_submissions: BTreeMap<u32, OperationId>,
    submission_count: u32,
    /// The operations of each finalized segment.
    log: Vec<Vec<OperationId>>,
    random: Random,
}

impl Simulation {
    fn new(random: Random) -> Self {
        let (sender, outcomes) = mpsc::unbounded_channel();
        Self {
            mempool: Mempool::new(MAX_OWNED_WEIGHT),
            now: Instant::now() + Duration::from_secs(3_600),
            sender,
            outcomes,
            open_submissions: BTreeMap::new(),
            submission_count: 0,
            log: Vec::new(),
            random,
        }
    }

    /// Two different operations exist for each nonce.
    fn generate_operation(&mut self) -> Pending {
        self.now += Duration::from_millis(self.random.random_range(0..20));
        let [sender, nonce, variant] = [3, 8, 2].map(|count| self.random.random_range(0..count));
        build_variant(sender, nonce.into(), variant, self.now)
    }

    fn submit_operation(&mut self) {
        let (pending, index) = (self.generate_operation(), self.submission_count);
        self.submission_count += 1;
        self.open_submissions.insert(index, pending.id);
        let mut operations = vec![(pending, Waiter { index, outcomes: self.sender.clone() })];
        self.mempool.screen_owned(&mut operations, |_| u64::MAX);
        let to_candidate =
            |(pending, waiter)| Candidate { pending, waiter, readiness: Readiness::Executable };
        self.mempool.insert_owned(operations.into_iter().map(to_candidate).collect());
    }

    fn forward_operation(&mut self) {
        let peer = Address([self.random.random_range(0..2); 32]);
        let mut operations = vec![(peer, self.generate_operation())];
        self.mempool.screen_forwarded(&mut operations, |_| false);
        let operations = operations.into_iter().map(|(peer, pending)| (peer, Arc::new(pending)));
        self.mempool.insert_forwarded(operations.collect(), |_| 0);
    }

    /// Another leader's block may hold operations that this node has never seen.
    fn generate_block(&mut self) -> Vec<Arc<Pending>> {
        let candidates = self.mempool.list_candidates(&[]).operations;
        let mut block: Vec<_> = candidates.sample(&mut self.random, 2).cloned().collect();
        block.push(Arc::new(self.generate_operation()));
        block
    }

    /// A mark skips the check of a signature, so only the very same bytes may get one.
    fn propose_block(&mut self, view: u64) {
        let block = self.generate_block();
        let known_ids = list_ids(&self.mempool.list_candidates(&[]).operations);
        let expected: Vec<_> =
            block.iter().map(|pending| known_ids.contains(&pending.id)).collect();
        assert_eq!(self.mempool.mark_proposed(view, &build_segment(&block)), expected);
        let remaining_ids = list_ids(&self.mempool.list_candidates(&[view]).operations);
        assert_eq!(remaining_ids, &known_ids - &list_ids(&block));
    }

    fn finalize_block(&mut self, block: &[Arc<Pending>]) {
        self.mempool.remove_executed(self.log.len() as u64, [build_segment(block)].iter());
        self.log.push(block.iter().map(|pending| pending.id).collect());
    }

    /// Each client gets one outcome, and a position only where its own operation executed.
    fn check_outcomes(&mut self, coverage: &Coverage) {
        while let Ok((index, result)) = self.outcomes.try_recv() {
            let id = self.open_submissions.remove(&index).expect("a submission has two outcomes");
            coverage.record_case(match result {
                Ok(position) => {
                    let segment = &self.log[position.get_segment_index() as usize];
                    assert_eq!(segment[position.get_operation_index()], id);
                    "executed"
                }
                Err(SubmitError::Overloaded) => "overloaded",
                Err(SubmitError::NoncePending { .. }) => "nonce pending",
                Err(_) => "nonce taken",
            });
        }
    }

    fn check_contents(&self) {
        let (owned, candidates) =
            (self.mempool.list_owned(), self.mempool.list_candidates(&[]).operations);
        assert_eq!(list_ids(&owned), self.open_submissions.values().copied().collect());
        assert!(owned.len() <= 2 * MAX_OWNED_WEIGHT);
        assert_eq!(self.mempool.count_operations(), candidates.len());
        let mut last_nonces = BTreeMap::new();
        for pending in &candidates {
            let Operation::Signed(action) = &pending.operation else { unreachable!() };
            assert!(last_nonces.insert(action.sender, action.nonce) < Some(action.nonce));
        }
    }
}

fn list_ids(operations: &[Arc<Pending>]) -> HashSet<OperationId> {
    operations.iter().map(|pending| pending.id).collect()
}

#[test]
fn every_submission_gets_exactly_one_true_outcome() {
    let cases = ["executed", "overloaded", "nonce pending", "nonce taken"];
    run_schedules(500..=4_000, &cases, |random, coverage| {
        let mut simulation = Simulation::new(random);
        for view in 0..STEP_COUNT as u64 {
            match simulation.random.random_range(0..10) {
                0..6 => simulation.submit_operation(),
                6..8 => simulation.forward_operation(),
                8 => simulation.propose_block(view),
                _ => {
                    let block = simulation.generate_block();
                    simulation.finalize_block(&block);
                }
            }
            simulation.check_outcomes(coverage);
            simulation.check_contents();
        }
        simulation.finalize_block(&simulation.mempool.list_candidates(&[]).operations);
        simulation.check_outcomes(coverage);
        assert!(simulation.open_submissions.is_empty());
        assert_eq!(simulation.mempool.count_operations(), 0);
    });
}
