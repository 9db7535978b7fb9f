//! One honest watcher against operators who all collude, on the real base ledger, settlement and
//! guest, and on disks that fail. `journal/design-tests.md` lists what is real and what is modelled.

mod adversary;
mod checker;
mod network;
mod watcher;

use rand::{RngExt, SeedableRng};
use tovana_simulation::{Coverage, Random, run_schedules};

use crate::adversary::Adversary;
use crate::checker::Checker;
use crate::network::Network;
use crate::watcher::Watcher;

/// Three times `claim_timeout`. Only a watcher that has stopped signing vaults reaches it.
const MAX_HEIGHT: u32 = 9_720;

/// Returns the hash of the last block.
fn run_schedule(mut random: Random, coverage: &Coverage) -> bitcoin::BlockHash {
    // Scripts are verified on the schedule's own thread, since waking a pool for each costs more.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    pool.install(|| {
        let mut network = Network::new(random.random_range(1..=2));
        let (mut watcher, mut checker) = (Watcher::new(&mut random), Checker::default());
        let mut adversary = Adversary::new(&network, random, coverage);
        while !adversary.has_finished() || !checker.is_resolved(&network, adversary.get_targets()) {
            let height = network.chain.get_height().0;
            let store_status =
                watcher.process.as_ref().map(|it| it.stores.store.check_redundancy());
            assert!(
                height < MAX_HEIGHT,
                "no end by height {height}; the store has {store_status:?}"
            );
            adversary.play_turn(&mut network, &mut watcher);
            checker.check_blocks(&network, adversary.get_targets(), coverage);
        }
        checker.check_end(&network, &watcher, &adversary);
        network.chain.get_tip().block.hash
    })
}

#[test]
fn no_vault_or_game_is_lost_and_fees_stay_bounded() {
    let cases = [
        "Forfeit",
        "Dismiss",
        "Disprove",
        "flood of Claims",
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
