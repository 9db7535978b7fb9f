//! A seeded search for schedules in which a cheater gains more than it pays, or delays an exit.
//!
//! The fee machine and the base ledger are real. The watcher starts with the capital of
//! docs/treasury.md, and the transactions have the terms that the guard gives them.

mod cases;
mod cheater;
mod market;

use bitcoin::Amount;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tovana_broadcaster::machine::compute_bid_reserve;
use tovana_broadcaster::testing::chain::build_open_output;
use tovana_broadcaster::testing::node::MIN_RESERVE;
use tovana_broadcaster::{Bidding, Broadcast, Class, DisputeExposure, Post, Reserves};
use tovana_simulation::{Coverage, Random, run_schedules};

use self::cheater::{BAITS, Bait, Cheater};
use self::market::Bids;
use crate::world::World;

pub const VAULT_AMOUNT: u64 = 10_000_000_000;
const FEE_RESERVE: u64 = MIN_RESERVE + MIN_RESERVE / 4;
const STRANGER_BOND: u64 = 20_000_000;
/// An exit has 2,880 blocks, of which it waits 2,640 for forced progress. Demanded data has 240 too.
const EXIT_BLOCKS: u32 = 240;

#[derive(Clone, Copy, Debug)]
pub struct Network {
    /// The operators, who all cheat.
    claimant_count: usize,
    /// The full vaults. Smaller ones are unlimited, and do not count toward the watcher's capital.
    vault_count: usize,
    /// Whether the watcher has the coins that its duty asks for.
    is_covered: bool,
}

impl Network {
    fn sum_vaults(self) -> u64 {
        self.vault_count as u64 * VAULT_AMOUNT
    }

    /// Returns what the watcher holds once exits have taken all that they may.
    fn compute_dispute_coins(self) -> u64 {
        let exposure = DisputeExposure {
            vault_total: self.sum_vaults(),
            claimant_count: self.claimant_count as u64,
            claim_count: (self.claimant_count * self.vault_count) as u64,
            margin_blocks: 1_080,
        };
        let capital = exposure.compute_capital().filter(|_| self.is_covered).unwrap_or(0);
        capital.max(compute_bid_reserve(VAULT_AMOUNT)) + FEE_RESERVE
    }
}

pub fn start_watcher(capital: u64, coin_count: usize) -> World {
    let mut world = World::with_capital(capital, coin_count, 0);
    world.node.reserves = Reserves::for_watcher(VAULT_AMOUNT);
    world.mine_with_bids(Bids::None);
    world
}

/// It has the bond of a borrowed channel, and a quarter of that for fees.
pub fn start_stranger() -> World {
    let mut world = World::with_capital(STRANGER_BOND + STRANGER_BOND / 4, 1, 0);
    let bond = world.node.machine.fund_outputs(vec![build_open_output(STRANGER_BOND)]).unwrap();
    let broadcast = Broadcast::new(Class::Move, bond.transaction);
    world.node.submit_broadcasts(vec![broadcast.with_anchor(bond.change_vout, world.node.key)]);
    world.run_blocks(2);
    world
}

/// Returns whether `posts` confirm in ordinary full blocks, to which the cheater adds its packages.
fn confirm_posts(world: &mut World, posts: Vec<Post>, package_count: usize) -> bool {
    world.mine_with_bids(Bids::ShapedPackages(package_count));
    let ids: Vec<_> = posts.into_iter().map(|post| world.node.submit_post(post)).collect();
    (0..EXIT_BLOCKS / 2).any(|_| {
        world.mine_with_bids(Bids::ShapedPackages(package_count));
        world.run_node();
        ids.iter().all(|id| world.node.is_confirmed(*id))
    })
}

/// The cheater demands the custody log, which must be posted before the exit can be paid.
fn check_exit(cheater: &mut Cheater, schedule: &str) {
    const POST_COUNT: u64 = 20;
    let (package_count, world) = (cheater.random.random_range(0..=2), &mut cheater.world);
    let fee = Amount::from_sat(Reserves::for_watcher(VAULT_AMOUNT).posts / 4 / POST_COUNT);
    let post = Post::from_outputs(Class::Exit, vec![build_open_output(0)])
        .with_bidding(Bidding::Escalating)
        .with_fee_cap(fee)
        .with_reserved_fee(fee);
    let posts = vec![post; POST_COUNT as usize];
    assert!(confirm_posts(world, posts, package_count), "demanded data is late: {schedule}");
    // With less, the watcher's duty asks for coins.
    if world.node.machine.get_status().liquidity.to_sat() > VAULT_AMOUNT + 500_000 {
        let payouts = vec![world.build_payout(500_000)];
        assert!(confirm_posts(world, payouts, package_count), "an exit is late: {schedule}");
    }
}

fn play_schedule(mut random: Random, coverage: &Coverage) {
    if random.random_bool(0.05) {
        coverage.record_case("stranger");
        let network = Network { claimant_count: 1, vault_count: 1, is_covered: true };
        let gain = Cheater::new(start_stranger(), random, network).outbid_rejects();
        return assert_eq!(gain, 0, "the cheater takes the vault from a stranger");
    }
    let network = Network {
        claimant_count: *[1, 1, 4, 40].choose(&mut random).unwrap(),
        vault_count: *[1, 16, 16, 40, 100, 300].choose(&mut random).unwrap(),
        is_covered: true,
    };
    let exit_total = *[0, VAULT_AMOUNT + 1_000_000, 2 * VAULT_AMOUNT].choose(&mut random).unwrap();
    let capital = network.compute_dispute_coins() + 2 * VAULT_AMOUNT;
    let mut world = start_watcher(capital, *[1, 16, 64].choose(&mut random).unwrap());
    let payout = world.build_payout(exit_total);
    assert!(confirm_posts(&mut world, vec![payout], 0));

    let baits: Vec<_> =
        (0..random.random_range(0..=3)).map(|_| *BAITS.choose(&mut random).unwrap()).collect();
    let mut cheater = Cheater::new(world, random, network);
    let (initial_coins, stakes) = (cheater.get_watcher_coins(), cheater.cost);
    for bait in &baits {
        let floor = cheater.get_watcher_coins().min(VAULT_AMOUNT) / 4 * 3;
        cheater.drain_watcher(*bait);
        let coins = cheater.get_watcher_coins();
        let is_repay = matches!(bait, Bait::Repays(_));
        assert!(!is_repay || coins >= floor, "the fees of Repays leave {coins}: {baits:?}");
        if cheater.random.random_bool(0.1) {
            coverage.record_case("restart");
            cheater.world.node.restart();
        }
    }
    cheater.world.run_node();
    let (coins, drain_cost) = (cheater.get_watcher_coins(), cheater.cost - stakes);
    coverage.record_case_if(coins < initial_coins / 4 * 3, "drained watcher");
    let schedule = format!(
        "{network:?}, exits of {exit_total}, and {baits:?} for {drain_cost} leave {coins} of \
         {initial_coins}"
    );
    let (target, gain) = match cheater.random.random_range(0..4) {
        0 => return check_exit(&mut cheater, &schedule),
        1 => ("moves", cheater.outbid_moves()),
        _ => ("Rejects", cheater.outbid_rejects()),
    };
    coverage.record_case_if(target == "moves" && network.claimant_count == 40, "40 games");
    let cost = cheater.cost;
    assert!(gain <= cost, "outbidding {target} gains {gain} for {cost}: {schedule}");
}

#[test]
fn no_schedule_gains_the_cheater_more_than_it_costs_or_delays_an_exit() {
    let cases = ["stranger", "restart", "drained watcher", "40 games"];
    run_schedules(60..=120, &cases, |random, coverage| {
        // Scripts are verified on the schedule's own thread.
        let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
        pool.install(|| play_schedule(random, coverage));
    });
}

/// Returns what taking every vault costs, if the watcher has only its bid reserve.
fn measure_price(vault_count: usize, margin_blocks: u32) -> u64 {
    let network = Network { claimant_count: 1, vault_count, is_covered: false };
    let world = start_watcher(network.compute_dispute_coins(), 64);
    let mut cheater = Cheater::new(world, Random::seed_from_u64(0), network);
    assert_eq!(cheater.take_vaults(margin_blocks, 0, 0.0), network.sum_vaults());
    println!("{vault_count} vaults with a margin of {margin_blocks} cost {}", cheater.cost);
    cheater.cost
}

#[test]
fn bid_reserve_of_a_connected_watcher_covers_800_full_vaults() {
    assert!(measure_price(800, 2_500) > 800 * VAULT_AMOUNT);
}

/// Each Claim needs its own Reject, so the price of a slot falls as the gain rises.
#[test]
#[should_panic(expected = "outbidding is profitable")]
fn bid_reserve_covers_800_full_vaults_after_two_absences() {
    let cost = measure_price(800, 1_080);
    assert!(cost > 800 * VAULT_AMOUNT, "outbidding is profitable at a cost of {cost}");
}

#[test]
#[should_panic(expected = "outbidding is profitable")]
fn bid_reserve_covers_40_simultaneous_games_for_100_full_vaults() {
    let network = Network { claimant_count: 40, vault_count: 100, is_covered: false };
    let world = start_watcher(network.compute_dispute_coins(), 64);
    let mut cheater = Cheater::new(world, Random::seed_from_u64(0), network);
    let (gain, cost) = (cheater.outbid_moves(), cheater.cost);
    assert!(gain <= cost, "outbidding is profitable at a cost of {cost}");
}
