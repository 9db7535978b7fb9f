//! The real fee machine against the real mempool policy. No transaction is assumed to confirm.

mod adversary;
mod attacks;
mod catch_up;
mod checker;
mod coins;
mod outbidding;
mod padded_claims;
mod reject_capacity;
mod repayment;
mod reports;
mod search;
mod world;

use std::panic::{AssertUnwindSafe, catch_unwind};

use rand::seq::IndexedRandom;
use tovana_broadcaster::testing::node::Bug;
use tovana_simulation::{Coverage, Random, expect_failure, run_schedules};

use crate::adversary::Adversary;
use crate::checker::Checker;
use crate::world::World;

const ATTACK_BLOCKS: u32 = 40;

/// Scripts are verified on the schedule's own thread, since waking a pool for each costs more.
fn run_schedule(random: Random, coverage: &Coverage, bug: Option<Bug>) -> World {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    pool.install(|| play_schedule(random, coverage, bug))
}

fn play_schedule(mut random: Random, coverage: &Coverage, bug: Option<Bug>) -> World {
    let coin_count = *[1, 16, 16, 1_200].choose(&mut random).unwrap();
    let mut world = World::new(coin_count, *[0, 100, 1_000].choose(&mut random).unwrap());
    world.node.bug = bug;
    let (mut adversary, mut checker) = (Adversary::new(random, coverage), Checker::default());
    (0..ATTACK_BLOCKS).for_each(|_| adversary.play_block(&mut world, &mut checker));
    world.node.is_upload_failing = false;
    while !checker.is_resolved(&world) {
        world.run_blocks(1);
        checker.check_block(&world, false);
    }
    world.run_blocks(6);
    checker.check_end(&world);
    world
}

/// Requires a schedule that fails the check whose message contains `symptom`.
fn expect_symptom(bug: Bug, symptom: &str) {
    expect_failure(60, |random, coverage| {
        let result = catch_unwind(AssertUnwindSafe(|| run_schedule(random, coverage, Some(bug))));
        let message = result.err().and_then(|panic| panic.downcast::<String>().ok());
        assert!(!message.is_some_and(|message| message.contains(symptom)));
    });
}

#[test]
fn deadlines_are_met_at_a_bounded_cost() {
    let cases = [
        "late flood",
        "dust",
        "withdrawn bid",
        "bought block",
        "pin",
        "sacrificed Claim",
        "reorg",
        "crash",
        "failed upload",
    ];
    run_schedules(12..=32, &cases, |random, coverage| drop(run_schedule(random, coverage, None)));
}

#[test]
fn one_seed_gives_one_chain() {
    let run_seed = || run_schedule(rand::SeedableRng::seed_from_u64(1), &Coverage::default(), None);
    assert_eq!(run_seed().chain.get_tip().block.hash, run_seed().chain.get_tip().block.hash);
}

#[test]
fn queue_shared_with_rejects_delays_a_move() {
    expect_symptom(Bug::SharedQueue, "a move missed block");
}

#[test]
fn estimate_from_the_mempool_drains_the_node() {
    expect_symptom(Bug::MempoolEstimate, "in fees");
}

#[test]
fn outbidding_conflicts_drains_the_node() {
    expect_symptom(Bug::OutbidsConflicts, "in fees");
}
