//! Golden digests of the released eras. Nodes execute those logs again, and their games run frozen
//! images, so no state and no event of such a history may ever change.
//!
//! The expected digests come from the released rules. Only a change to a generator may replace
//! them, in a commit that changes no rule.

use rand::SeedableRng;
use tovana_ledger::schedule;
use tovana_protocol::{Digest, Domain, Era, Parameters};
use tovana_settlement::testing::trace_height;
use tovana_simulation::{Coverage, Random};

use crate::conservation::{create_search_world, run_search};
use crate::quorum::Operators;
use crate::world::World;
use crate::{create_world, run_schedule};

const SEED_COUNT: u64 = 8;

/// Hashes the state after every settlement step, and the replicas' final state and events.
fn hash_history(World { network, settlements, .. }: &World) -> String {
    let replicated = (network.state.compute_root(), &network.chain.events);
    let mut digest = Digest::hash_value(Domain::StateRoot, &replicated);
    let mut settlement = settlements[0].clone();
    for _ in 1..settlements.len() {
        trace_height(&mut settlement, network, 1, |state| {
            let roots = [&state.ledger, &state.records].map(|tree| tree.compute_root());
            digest = Digest::hash_value(Domain::StateRoot, &(digest, roots, state.cursor));
        });
    }
    format!("{digest}\n")
}

/// Compares the history of each seed with its line of `expected`, and returns the histories.
fn check_histories(expected: &str, generate_history: impl Fn(Random) -> World) -> Vec<World> {
    let worlds: Vec<_> = (0..SEED_COUNT).map(Random::seed_from_u64).map(generate_history).collect();
    let actual: String = worlds.iter().map(hash_history).collect();
    assert!(actual == expected, "a frozen era has changed; the digests are now:\n{actual}");
    worlds
}

#[test]
fn era_1_histories_keep_their_digests() {
    check_histories(include_str!("era_1_digests.hex"), |random| {
        run_search(create_search_world(Era::One, random), &Coverage::default())
    });
}

fn check_outages(era: Era, expected: &str) {
    let worlds = check_histories(expected, |random| {
        run_search(create_search_world(era, random), &Coverage::default())
    });
    let has_resumed = |world: &&World| {
        schedule::get_progress(&world.get_settlement().records).resumed_at.is_some()
    };
    assert!(worlds.iter().filter(has_resumed).count() >= 4, "too few outages have ended");
}

fn check_takeovers(era: Era, expected: &str) {
    let worlds = check_histories(expected, |random| {
        let mut world = create_search_world(era, random);
        world.has_takeovers = true;
        run_search(world, &Coverage::default())
    });
    let has_resumed_after_takeover = |world: &&World| {
        let records = &world.get_settlement().records;
        let resumed_at = schedule::get_progress(records).resumed_at;
        schedule::list_takeovers(records).any(|takeover| Some(takeover.height) < resumed_at)
    };
    let count = worlds.iter().filter(has_resumed_after_takeover).count();
    assert!(count >= 4, "a committee has resumed after its takeover in only {count} histories");
}

fn check_early_settlement(era: Era, expected: &str) {
    check_histories(expected, |random| {
        let mut world = World::with_window(era, Parameters::default(), 40, random);
        let operators = Operators::new(&mut world);
        run_schedule(world, operators, &Coverage::default())
    });
}

/// The histories start in the era before `era`.
fn check_commits(era: Era, expected: &str) {
    let worlds = check_histories(expected, |random| {
        let mut world = World::new(era.get_previous().unwrap(), Parameters::default(), random);
        let operators = Operators::new(&mut world);
        world.commit_target = Some(era);
        run_schedule(world, operators, &Coverage::default())
    });
    let has_renewed = |world: &World| {
        let start = schedule::get_era_start(&world.get_settlement().records);
        start.is_some_and(|start| start.program_height < start.height)
    };
    assert!(worlds.iter().any(has_renewed), "no history has renewed {era}");
}

#[test]
fn era_2_histories_with_outages_keep_their_digests() {
    check_outages(Era::Two, include_str!("era_2_digests.hex"));
}

#[test]
fn era_2_histories_with_takeovers_keep_their_digests() {
    check_takeovers(Era::Two, include_str!("era_2_takeover_digests.hex"));
}

#[test]
fn era_2_histories_with_early_settlement_keep_their_digests() {
    check_early_settlement(Era::Two, include_str!("era_2_early_settlement_digests.hex"));
}

#[test]
fn histories_with_commits_to_era_2_keep_their_digests() {
    check_commits(Era::Two, include_str!("era_2_commit_digests.hex"));
}

#[test]
fn era_3_histories_with_outages_keep_their_digests() {
    check_outages(Era::Three, include_str!("era_3_digests.hex"));
}

#[test]
fn era_3_histories_with_takeovers_keep_their_digests() {
    check_takeovers(Era::Three, include_str!("era_3_takeover_digests.hex"));
}

#[test]
fn era_3_histories_with_early_settlement_keep_their_digests() {
    check_early_settlement(Era::Three, include_str!("era_3_early_settlement_digests.hex"));
}

#[test]
fn histories_with_commits_to_era_3_keep_their_digests() {
    check_commits(Era::Three, include_str!("era_3_commit_digests.hex"));
}

/// These have seals, prefixes, and checkpoints that take several heights to execute.
#[test]
fn era_3_histories_with_faulty_quorums_keep_their_digests() {
    check_histories(include_str!("era_3_faulty_quorum_digests.hex"), |random| {
        let (world, operators) = create_world(Era::Three, random);
        run_schedule(world, operators, &Coverage::default())
    });
}
