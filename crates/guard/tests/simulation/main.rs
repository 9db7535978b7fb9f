//! One honest watcher against operators who all collude, on the real base ledger, settlement and
//! guest, and on disks that fail. `journal/design-tests.md` lists what is real and what is modelled.

mod adversary;
mod checker;
mod network;
mod outages;
mod staged_claims;
mod watcher;

use rand::{RngExt, SeedableRng};
use tovana_protocol::Era;
use tovana_simulation::{Coverage, Random, choose_version, run_schedules};

use crate::adversary::Adversary;
use crate::checker::Checker;
use crate::network::Network;
use crate::watcher::Watcher;

/// Returns the hash of the last block.
fn run_schedule(mut random: Random, coverage: &Coverage) -> bitcoin::BlockHash {
    // Scripts are verified on the schedule's own thread, since waking a pool for each costs more.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    pool.install(|| {
        let era = choose_version(&Era::ALL, &mut random);
        coverage.record_case_if(era == Era::One, "era 1");
        let mut network = Network::new(era, random.random_range(1..=2));
        // Only a watcher that has stopped signing vaults reaches this height.
        let max_height = 3 * network.genesis.parameters.claim_timeout;
        let (mut watcher, mut checker) = (Watcher::new(&mut random), Checker::default());
        let mut adversary = Adversary::new(&network, random, coverage);
        while !adversary.has_finished() || !checker.is_resolved(&network, adversary.get_targets()) {
            let height = network.chain.get_height().0;
            let store_status =
                watcher.process.as_ref().map(|it| it.stores.store.check_redundancy());
            assert!(
                height < max_height,
                "no end by height {height}; the store has {store_status:?}"
            );
            adversary.play_turn(&mut network, &mut watcher);
            checker.check_blocks(&network, adversary.get_targets(), coverage);
        }
        let has_value = watcher.process.as_ref().is_some_and(|it| it.has_sent_valued_reject);
        coverage.record_case_if(has_value, "Reject with the amount of a funded vault");
        checker.check_end(&network, &watcher, &adversary);
        network.chain.get_tip().block.hash
    })
}

#[test]
fn no_vault_or_game_is_lost_and_fees_stay_bounded() {
    let cases = [
        "era 1",
        "Forfeit",
        "Dismiss",
        "Disprove",
        "flood of Claims",
        "staged chain",
        "Reject with the amount of a funded vault",
        "fork of the head",
        "withdrawn bid",
        "bought block",
        "standby pin",
        "sacrificed Claim",
        "reorg",
        "crash",
        "crash during setup",
        "restored backup",
        "corrupt file",
    ];
    run_schedules(10..=48, &cases, |random, coverage| _ = run_schedule(random, coverage));
}

#[test]
fn one_seed_gives_one_chain() {
    let run_seed = || run_schedule(Random::seed_from_u64(1), &Coverage::default());
    assert_eq!(run_seed(), run_seed());
}
