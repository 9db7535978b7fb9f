//! Forced progress that needs a watcher's seal, with forks, two watchers, fees and the upgrade.
//!
//! No era has the seal yet, so the configuration that must satisfy every property is `SELECTED`.
//! The model ends where forced progress starts, and a checkpoint executes within one height.

mod design;
mod network;
mod policy;
mod schedule;

use design::{CONDITIONAL, CUTOFF_AGE, Design, Faults, Quorum, SELECTED, Trigger};
use network::{CUSTODY_FINALITY, EXIT_BOUND, Network, RECEIPT_FINALITY};
use tovana_models::{assert_properties_hold, find_counterexample};

/// The operators crash or vanish, beside a faulty watcher and an honest one that stays up.
const LOST_QUORUM: Faults = Faults {
    quorum: Quorum::Crashing,
    honest_watcher_count: 1,
    has_watcher_crashes: false,
    has_faulty_watcher: true,
    max_outbid_blocks: 1,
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

/// Crashes also stand for any number of outbid blocks, and custody needs no `return_delay`.
#[test]
fn no_outage_reorders_a_block_in_the_custody_of_the_watchers() {
    let two_exits = Faults { exit_count: 2, ..OUTAGE };
    for faults in [OUTAGE, two_exits, TWO_WATCHERS, Faults { starts_in_era_2: true, ..OUTAGE }] {
        assert_properties_hold(Network { design: Design { return_delay: 0, ..SELECTED }, faults });
    }
}

#[test]
fn every_receipt_settles_if_the_operators_return_in_time() {
    for faults in [RETURNING_QUORUM, Faults { has_faulty_watcher: true, ..RETURNING_QUORUM }] {
        assert_properties_hold(Network { design: SELECTED, faults });
    }
}

#[test]
fn every_receipt_settles_whichever_of_two_watchers_returns_first() {
    let faults = Faults { quorum: Quorum::Returning, max_outbid_blocks: 0, ..TWO_WATCHERS };
    assert_properties_hold(Network { design: SELECTED, faults });
}

#[test]
fn one_honest_watcher_forces_each_exit_in_time_after_the_operators_vanish() {
    for faults in [LOST_QUORUM, Faults { exit_count: 2, ..LOST_QUORUM }] {
        assert_properties_hold(Network { design: SELECTED, faults });
    }
}

#[test]
fn fork_delays_no_exit_and_displaces_no_earlier_receipt() {
    for faults in [FORK, Faults { has_faulty_watcher: true, max_log_length: 1, ..FORK }, UPGRADE] {
        assert_properties_hold(Network { design: SELECTED, faults });
    }
}

#[test]
fn each_weaker_design_has_a_counterexample() {
    for (design, faults, property) in [
        (Design { trigger: Trigger::Timeout, ..SELECTED }, OUTAGE, CUSTODY_FINALITY),
        (Design { waits_for_custody_log: false, ..SELECTED }, OUTAGE, CUSTODY_FINALITY),
        (Design { seal_age: 1, ..SELECTED }, OUTAGE, CUSTODY_FINALITY),
        (Design { accepts_operator_seal: true, ..SELECTED }, OUTAGE, CUSTODY_FINALITY),
        (Design { return_delay: CUTOFF_AGE, ..SELECTED }, RETURNING_QUORUM, RECEIPT_FINALITY),
        (Design { has_prefix_rule: false, ..SELECTED }, FORK, EXIT_BOUND),
        (Design { seals_after_conflict: false, ..SELECTED }, FORK, EXIT_BOUND),
        (Design { signs_beside_unknown_header: true, ..SELECTED }, FORK, EXIT_BOUND),
        (Design { keeps_timeout_of_era_2: false, ..SELECTED }, UPGRADE, EXIT_BOUND),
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
    find_counterexample(Network { design: SELECTED, faults }, EXIT_BOUND);
}
