//! Era 2 with no operator left. The watcher sees only what forced progress has imported, so these
//! delays include `inclusion_timeout` and the metered import of the backlog.

use std::collections::BTreeMap;
use std::time::Instant;

use tovana_ledger::schedule::get_progress;
use tovana_ledger::{Event, Queries};
use tovana_protocol::{Amount, BaseHeight, Era};

use super::{EXIT_AMOUNT, PAYER, PayerState, World};
use crate::payout::proofs::ProofPlanner;

/// What one node relays.
const EXITS_PER_BLOCK: usize = 1_536;
/// The driver runs at least 8, but a block has room for the Payouts of 4.
const PAYER_ROUNDS_PER_BLOCK: usize = 2;
const EXIT_LIMIT_BLOCKS: u32 = 2_880;
const USER_COUNT: usize = 2_000_000;

/// Heights count from the first post.
#[derive(Debug, Default)]
struct Phase {
    count: usize,
    first_height: u32,
    last_height: u32,
}

impl Phase {
    fn record_block(&mut self, height: u32, count: usize) {
        if count > 0 {
            self.first_height = if self.count == 0 { height } else { self.first_height };
            (self.count, self.last_height) = (self.count + count, height);
        }
    }

    /// Returns when it would end at the same rate, if every user left.
    fn extrapolate_end_height(&self) -> u32 {
        let block_count = (self.last_height - self.first_height + 1) as usize;
        self.first_height + (USER_COUNT * block_count).div_ceil(self.count) as u32
    }
}

/// Runs until all exits are paid or all are past their deadlines. Returns the proofs and payments.
fn run_exits(exit_count: usize, capital: Amount) -> [Phase; 2] {
    let mut world = World::start(Era::NEWEST, 1);
    let (parameters, start) = (world.network.config.parameters.clone(), world.network.get_height());
    let lifetime_blocks = 2 * parameters.inclusion_timeout;
    let mut planner = ProofPlanner::new(PAYER.get_address(), parameters.clone());
    let mut payer = PayerState::new(Era::NEWEST, capital);
    let ([mut proofs, mut payments], mut posted_count) = (<[Phase; 2]>::default(), 0);
    let mut ledgers = BTreeMap::from([(start, world.network.state.clone())]);
    for height in 1..=lifetime_blocks + (exit_count / EXITS_PER_BLOCK) as u32 + 2 {
        let finalized_height =
            BaseHeight(start.0 + height.saturating_sub(parameters.confirmations));
        let imported_height = get_progress(&ledgers[&finalized_height]).forced_height.max(start);
        ledgers = ledgers.split_off(&imported_height);

        let new_count = EXITS_PER_BLOCK.min(exit_count - posted_count);
        let mut block = world.build_exits(posted_count..posted_count + new_count, lifetime_blocks);
        posted_count += new_count;
        for _ in 0..PAYER_ROUNDS_PER_BLOCK {
            let (payouts, paid_count) = world.build_payouts(&mut payer, &ledgers[&imported_height]);
            payments.record_block(height, paid_count);
            block.extend(payouts);
        }
        let (posts, proof_count) =
            world.build_proof_posts(&mut planner, &ledgers[&imported_height]);
        proofs.record_block(height, proof_count);
        block.extend(posts);

        ledgers.insert(world.network.mine_block(block).height, world.network.state.clone());
        let is_refund = |event: &Event| matches!(event, Event::WithdrawalRefunded { .. });
        assert!(!world.network.take_events().iter().any(is_refund), "refund at height {height}");
        if payments.count == exit_count {
            break;
        }
    }
    assert_eq!(world.network.state.list_pending_withdrawals().count(), exit_count - payments.count);
    [proofs, payments]
}

/// Checks that a run with no capital needs no proof. Returns the payments of one with enough.
fn check_exits(exit_count: usize) -> Phase {
    let capital = Amount(exit_count as u64 * EXIT_AMOUNT);
    let ([proofs, _], [_, payments]) =
        rayon::join(|| run_exits(exit_count, Amount::ZERO), || run_exits(exit_count, capital));
    assert_eq!([proofs.count, payments.count], [0, exit_count]);
    assert!(payments.last_height <= EXIT_LIMIT_BLOCKS, "{payments:?}");
    payments
}

#[test]
fn exits_are_paid_within_two_days_or_wait_for_capital_without_a_refund() {
    check_exits(1_600);
}

#[test]
#[ignore = "a benchmark, which takes minutes"]
fn measure_the_payment_rate_of_100_000_exits() {
    let start = Instant::now();
    let payments = check_exits(100_000);
    let payment_height = payments.extrapolate_end_height();
    println!("in {:?}: payments {payments:?}", start.elapsed());
    println!("{USER_COUNT} exits: paid by {payment_height}");
    assert!(payment_height <= EXIT_LIMIT_BLOCKS);
}
