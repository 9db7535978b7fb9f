//! Forced progress that needs a watcher's seal, with forks, two watchers, fees and the upgrade.
//!
//! The model omits forced progress itself, and a checkpoint executes within one height.

mod design;
mod network;
mod policy;
mod schedule;

use design::{
    BUILT, CONDITIONAL, CUTOFF_AGE, Design, Faults, INCLUSION_TIMEOUT, MAX_RECEIPT_AGE, Quorum,
    Trigger,
};
use network::{CUSTODY_FINALITY, EXIT_BOUND, Network, RECEIPT_FINALITY};
use tovana_models::{assert_properties_hold, find_counterexample};

/// The operators crash or vanish, beside a faulty watcher and an honest one that stays up.
const LOST_QUORUM: Faults = Faults {
    quorum: Quorum::Crashing,
    honest_watcher_count: 1,
    has_watcher_crashes: false,
    has_faulty_watcher: true,
    max_outbid_blocks: 1,
    max_absent_blocks: 0,
    posting_capacity: u8::MAX,
    has_early_settlement: false,
    has_takeover: false,
    exit_count: 1,
    max_log_length: 2,
    starts_in_era_2: false,
};
/// Every node crashes and restarts at any time, and no watcher is faulty.
const OUTAGE: Faults =
    Faults { has_watcher_crashes: true, has_faulty_watcher: false, ..LOST_QUORUM };
const TWO_WATCHERS: Faults = Faults { honest_watcher_count: 2, max_log_length: 1, ..OUTAGE };
const RETURNING_QUORUM: Faults = Faults { quorum: Quorum::Returning, ..OUTAGE };
const FORK: Faults = Faults { quorum: Quorum::Faulty, has_faulty_watcher: false, ..LOST_QUORUM };
const UPGRADE: Faults = Faults { starts_in_era_2: true, max_log_length: 1, ..FORK };
const SLOW_WATCHER: Faults = Faults { posting_capacity: 1, ..LOST_QUORUM };
const ABSENT_WATCHER: Faults = Faults { max_absent_blocks: 1, max_log_length: 1, ..FORK };
/// A faulty watcher seals during an outage, so the honest one's custody log can fail to settle.
const TAKEOVER: Faults =
    Faults { has_takeover: true, has_faulty_watcher: true, max_log_length: 1, ..OUTAGE };
/// For faults under which the watchers crash, and no receipt without their custody is promised.
const NO_RETURN_DELAY: Design = Design { return_delay: 0, ..BUILT };

/// Crashes also stand for any number of outbid blocks, and custody needs no `return_delay`.
#[test]
fn no_outage_reorders_a_block_in_the_custody_of_the_watchers() {
    let two_exits = Faults { exit_count: 2, ..OUTAGE };
    for faults in [OUTAGE, two_exits, TWO_WATCHERS, Faults { starts_in_era_2: true, ..OUTAGE }] {
        assert_properties_hold(Network { design: NO_RETURN_DELAY, faults });
    }
}

#[test]
fn every_receipt_settles_if_the_operators_return_in_time() {
    for faults in [RETURNING_QUORUM, Faults { has_faulty_watcher: true, ..RETURNING_QUORUM }] {
        assert_properties_hold(Network { design: BUILT, faults });
    }
}

#[test]
fn every_receipt_settles_whichever_of_two_watchers_returns_first() {
    let faults = Faults { quorum: Quorum::Returning, max_outbid_blocks: 0, ..TWO_WATCHERS };
    assert_properties_hold(Network { design: BUILT, faults });
}

#[test]
fn one_honest_watcher_forces_each_exit_in_time_after_the_operators_vanish() {
    for faults in [LOST_QUORUM, Faults { exit_count: 2, ..LOST_QUORUM }] {
        assert_properties_hold(Network { design: BUILT, faults });
    }
}

#[test]
fn fork_delays_no_exit_and_displaces_no_earlier_receipt() {
    for faults in [FORK, Faults { has_faulty_watcher: true, max_log_length: 1, ..FORK }, UPGRADE] {
        assert_properties_hold(Network { design: BUILT, faults });
    }
}

#[test]
fn watcher_that_posts_slowly_or_is_away_delays_no_exit() {
    for faults in [SLOW_WATCHER, ABSENT_WATCHER] {
        assert_properties_hold(Network { design: BUILT, faults });
    }
}

#[test]
fn custody_log_that_a_takeover_dropped_delays_no_exit() {
    assert_properties_hold(Network { design: NO_RETURN_DELAY, faults: TAKEOVER });
}

#[test]
fn early_settlement_past_an_unsealed_deadline_keeps_every_property() {
    let faults = Faults { has_early_settlement: true, max_log_length: 1, ..OUTAGE };
    assert_properties_hold(Network { design: NO_RETURN_DELAY, faults });
    let faults = Faults { has_early_settlement: true, max_log_length: 1, ..FORK };
    assert_properties_hold(Network { design: BUILT, faults });
}

#[test]
fn each_weaker_design_has_a_counterexample() {
    for (design, faults, property) in [
        (Design { trigger: Trigger::Timeout, ..BUILT }, OUTAGE, CUSTODY_FINALITY),
        (Design { waits_for_custody_log: false, ..BUILT }, OUTAGE, CUSTODY_FINALITY),
        (Design { seal_age: 1, ..BUILT }, OUTAGE, CUSTODY_FINALITY),
        (Design { accepts_operator_seal: true, ..BUILT }, OUTAGE, CUSTODY_FINALITY),
        (Design { return_delay: CUTOFF_AGE, ..BUILT }, RETURNING_QUORUM, RECEIPT_FINALITY),
        (Design { has_prefix_rule: false, ..BUILT }, FORK, EXIT_BOUND),
        (Design { seals_after_conflict: false, ..BUILT }, FORK, EXIT_BOUND),
        (Design { signs_beside_unknown_header: true, ..BUILT }, ABSENT_WATCHER, EXIT_BOUND),
        (Design { keeps_timeout_of_era_2: false, ..BUILT }, UPGRADE, EXIT_BOUND),
        (Design { limits_custody_to_capacity: false, ..BUILT }, SLOW_WATCHER, EXIT_BOUND),
        (Design { names_prefix_of_held_log: false, ..BUILT }, SLOW_WATCHER, EXIT_BOUND),
        (Design { max_custody_age: MAX_RECEIPT_AGE, ..BUILT }, ABSENT_WATCHER, EXIT_BOUND),
        (Design { seal_age: INCLUSION_TIMEOUT - 2, ..BUILT }, ABSENT_WATCHER, EXIT_BOUND),
        (Design { resets_custody_at_takeover: false, ..NO_RETURN_DELAY }, TAKEOVER, EXIT_BOUND),
    ] {
        find_counterexample(Network { design, faults }, property);
    }
}

#[test]
fn conditional_seal_holds_only_with_each_of_its_repairs() {
    assert_properties_hold(Network { design: CONDITIONAL, faults: FORK });
    for (design, faults, property) in [
        (Design { seals_after_conflict: false, ..CONDITIONAL }, FORK, EXIT_BOUND),
        (Design { accepts_older_seal: true, ..CONDITIONAL }, FORK, EXIT_BOUND),
        (Design { signs_beside_unknown_header: true, ..CONDITIONAL }, FORK, EXIT_BOUND),
        (Design { accepts_operator_seal: true, ..CONDITIONAL }, OUTAGE, CUSTODY_FINALITY),
        (Design { keeps_timeout_of_era_2: false, ..CONDITIONAL }, UPGRADE, EXIT_BOUND),
    ] {
        find_counterexample(Network { design, faults }, property);
    }
}

/// A timeout needs no transaction, so this is a cost of the seal.
#[test]
fn outbidding_the_watcher_for_longer_than_its_slack_delays_an_exit() {
    let faults = Faults { max_outbid_blocks: 2, ..FORK };
    find_counterexample(Network { design: BUILT, faults }, EXIT_BOUND);
}
