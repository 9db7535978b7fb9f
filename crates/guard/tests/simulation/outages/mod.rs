//! The watcher's rules for custody, prefixes and the seal, on the real schedule with the default
//! parameters. The side chain is a list of certified headers, and a block holds any number of posts.

mod watcher;
mod world;

use rand::{RngExt, SeedableRng};
use tovana_protocol::BaseHeight;
use tovana_simulation::{Coverage, Random, expect_failure, run_schedules};

use self::watcher::{Omission, Watcher};
use self::world::{Attack, World};

const MAX_HEIGHT: u32 = 30_000;
const CRASH_HEIGHT: BaseHeight = BaseHeight(3_000);
/// The seal that follows a void or an absence at the last moment takes this long to confirm.
const SEAL_DELAY_BLOCKS: u32 = 7;

/// Every node crashes with receipts that no checkpoint has. The watcher returns, and may crash
/// again or be outbid for days.
fn run_total_outage(mut random: Random, coverage: &Coverage, omission: Option<Omission>) {
    let mut world = World::new(random.random_bool(0.5).then_some(Attack::WithholdLast));
    let (mut watcher, timeout) = (Watcher::new(omission), world.parameters.inclusion_timeout);
    let crash_height = random.random_range(timeout..timeout + 200);
    let exit_height = BaseHeight(crash_height + random.random_range(0..timeout));
    let first_return = crash_height + random.random_range(1..2 * timeout);
    let second_crash = first_return + random.random_range(0..2 * timeout);
    let last_return = second_crash + random.random_range(0..timeout) * random.random_range(0..2);
    // The operators hold a last block that the watcher lacks, and return within a day of it or never.
    let operator_return =
        random.random_bool(0.5).then(|| first_return + random.random_range(0..1_400));
    let outbidding_end = first_return + 2 * timeout * u32::from(random.random_ratio(1, 4));
    let has_lapsed = first_return > crash_height + world.parameters.cosigner_lease;

    while world.is_exit_waiting(exit_height) {
        let height = world.get_height().0;
        assert!(height < MAX_HEIGHT, "the exit of height {exit_height} never executes");
        if height <= crash_height && (height.is_multiple_of(50) || height + 2 > crash_height) {
            world.certify_block(None);
        }
        let is_down = (crash_height..first_return).contains(&height)
            || (second_crash..last_return).contains(&height);
        let held_count = world.log.len() - usize::from(height >= crash_height);
        watcher.run_block(&mut world, (!is_down).then_some(held_count), height < crash_height);
        if (crash_height..outbidding_end).contains(&height) {
            world.drop_log_posts();
        }
        if operator_return.is_some_and(|first| height >= first) {
            world.run_operators();
        }
        world.mine_block(height + 1 == exit_height.0, height >= crash_height);
    }
    let settled_count = world.count_settled_segments();
    assert!(settled_count >= watcher.custody_count, "forced progress overtakes the custody");
    if has_lapsed && operator_return.is_some() {
        assert!(settled_count >= world.count_segments(), "forced progress overtakes a receipt");
        coverage.record_case("operators return");
    }
    coverage.record_case_if(world.has_prefix_post, "prefix");
    coverage.record_case_if(world.get_height() > exit_height.add_blocks(timeout), "late seal");
}

fn run_faulty_quorum(mut random: Random, coverage: &Coverage, omission: Option<Omission>) {
    let attacks = [Attack::Withhold, Attack::Withhold, Attack::Fork, Attack::Overstate];
    let attack = attacks[random.random_range(0..attacks.len())];
    run_attack(random, coverage, omission, attack);
}

/// The quorum censors an exit and keeps certifying blocks. The watcher is away once.
fn run_attack(mut random: Random, coverage: &Coverage, omission: Option<Omission>, attack: Attack) {
    let (mut world, mut watcher) = (World::new(Some(attack)), Watcher::new(omission));
    let (timeout, absence_blocks) =
        (world.parameters.inclusion_timeout, world.parameters.challenge_window);
    // The watcher has been up for `timeout` blocks when the seal is due.
    let first_height = world.parameters.get_seal_margin();
    let exit_height = BaseHeight(random.random_range(first_height..timeout));
    // An absence costs the most if it starts just after the last custody.
    let departure_ages = if random.random() { 800..1_260 } else { 0..timeout };
    let departure = exit_height.0 + random.random_range(departure_ages);
    let absence = departure..departure + absence_blocks;
    // The attack costs the most if it starts at the watcher's return.
    let attack_height =
        if random.random() { absence.end } else { exit_height.0 + random.random_range(0..timeout) };
    let has_faulty_watcher = random.random_ratio(1, 4);

    while world.is_exit_waiting(exit_height) {
        let height = world.get_height().0;
        assert!(
            height < exit_height.0 + timeout + SEAL_DELAY_BLOCKS,
            "the exit of height {exit_height} is late after {attack:?}"
        );
        if height.is_multiple_of(97) || height + 1 == departure {
            world.certify_block(Some(BaseHeight(exit_height.0 - 1)));
        }
        let held_count = (!absence.contains(&height)).then_some(world.log.len());
        watcher.run_block(&mut world, held_count, true);
        if has_faulty_watcher && height == exit_height.0 {
            world.post_seal(exit_height);
        }
        world.mine_block(height + 1 == exit_height.0, height >= attack_height);
    }
    let has_settled = world.count_settled_segments() >= watcher.custody_count;
    let has_true_headers = matches!(attack, Attack::Withhold | Attack::ServeGuardOnly);
    assert!(has_settled || !has_true_headers, "forced progress overtakes the custody");
    coverage.record_case_if(!has_settled && !has_faulty_watcher, "proof of a fault");
    coverage.record_case_if(world.has_prefix_post, "prefix");
}

#[test]
fn no_outage_reorders_a_receipt() {
    let cases = ["operators return", "prefix", "late seal"];
    run_schedules(16..=32, &cases, |random, coverage| run_total_outage(random, coverage, None));
}

#[test]
fn no_quorum_delays_an_exit() {
    let cases = ["proof of a fault", "prefix"];
    run_schedules(32..=48, &cases, |random, coverage| run_faulty_quorum(random, coverage, None));
}

/// The watcher stays up, and the operators crash at [`CRASH_HEIGHT`], when a user posts an exit.
/// Returns the world once that exit has executed.
fn run_operator_outage(lag_segments: usize, outage_blocks: u32, outbid_blocks: u32) -> World {
    let (mut world, mut watcher) = (World::new(None), Watcher::new(None));
    while world.is_exit_waiting(CRASH_HEIGHT) {
        let height = world.get_height();
        if height < CRASH_HEIGHT && (height.0.is_multiple_of(50) || height.next() == CRASH_HEIGHT) {
            world.certify_block(None);
        }
        let held_count = world.log.len().saturating_sub(lag_segments);
        watcher.run_block(&mut world, Some(held_count), height < CRASH_HEIGHT);
        if height >= CRASH_HEIGHT.add_blocks(outage_blocks) {
            world.run_operators();
        }
        if height >= CRASH_HEIGHT && height < CRASH_HEIGHT.add_blocks(outbid_blocks) {
            world.post_demand(0..=u64::MAX);
            world.drop_data_posts();
        }
        world.mine_block(height.next() == CRASH_HEIGHT, false);
    }
    world
}

fn assert_log_has_settled(world: &World) {
    let settled_count = world.count_settled_segments();
    assert!(settled_count == world.count_segments(), "forced progress overtakes a receipt");
}

#[test]
fn receipt_that_the_watcher_lacks_survives_an_outage_of_31_hours() {
    assert_log_has_settled(&run_operator_outage(1, 31 * 60, 0));
}

#[test]
fn receipt_that_the_watcher_holds_survives_the_loss_of_all_operators() {
    let world = run_operator_outage(0, MAX_HEIGHT, 0);
    assert_log_has_settled(&world);
    assert_eq!(world.get_height(), CRASH_HEIGHT.add_blocks(world.parameters.inclusion_timeout));
}

/// The watcher cannot tell this from the previous test, in which it must seal.
#[test]
#[should_panic(expected = "forced progress overtakes a receipt")]
fn receipt_that_the_watcher_lacks_survives_an_outage_of_three_days() {
    assert_log_has_settled(&run_operator_outage(1, 3 * 1_440, 0));
}

#[test]
fn outbid_data_posts_reorder_no_receipt() {
    assert_log_has_settled(&run_operator_outage(0, MAX_HEIGHT, 3 * 1_440));
}

#[test]
#[should_panic(expected = "the exit is late")]
fn outbid_data_posts_delay_no_exit() {
    let world = run_operator_outage(0, MAX_HEIGHT, 3 * 1_440);
    assert!(world.get_height() <= CRASH_HEIGHT.add_blocks(2 * 1_440), "the exit is late");
}

/// Checks that no schedule of `attack` delays an exit, and that one does without `rule`.
fn check_rule_defeats_attack(rule: Omission, attack: Attack) {
    run_schedules(8..=12, &[], |random, coverage| run_attack(random, coverage, None, attack));
    expect_failure(8, |random, coverage| run_attack(random, coverage, Some(rule), attack));
}

#[test]
fn checkpoint_that_only_the_guard_can_download_delays_no_exit() {
    check_rule_defeats_attack(Omission::PrefixOfStored, Attack::ServeGuardOnly);
}

#[test]
fn overstated_checkpoint_of_the_custody_log_delays_no_exit() {
    check_rule_defeats_attack(Omission::SizeAudit, Attack::OverstateCustody);
}

/// Each seed is the first that fails without its rule.
#[test]
fn each_rule_of_the_watcher_is_needed() {
    type Schedule = fn(Random, &Coverage, Option<Omission>);
    let cases: [(Omission, Schedule, u64); 5] = [
        (Omission::CustodyWait, run_total_outage, 10),
        (Omission::Uptime, run_total_outage, 4),
        (Omission::Prefix, run_total_outage, 18),
        (Omission::CustodyLimits, run_faulty_quorum, 12),
        (Omission::FaultProof, run_faulty_quorum, 14),
    ];
    for (omission, run_schedule, seed) in cases {
        println!("omitting {omission:?}");
        expect_failure(1, |_, coverage| {
            run_schedule(Random::seed_from_u64(seed), coverage, Some(omission));
        });
    }
}
