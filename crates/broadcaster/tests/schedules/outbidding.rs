//! What it costs to keep Rejects out of every block until their deadline, and what that gains.
//!
//! The watcher has only its bid reserve. The figures are in journal/padded-claims.md.

use bitcoin::OutPoint;
use tovana_broadcaster::machine::{Event, compute_bid_reserve};
use tovana_broadcaster::{Class, Weights};
use tovana_protocol::graph::padding::PADDING_COUNT;
use tovana_protocol::{BaseHeight, Parameters};

use crate::world::World;

const MAX_VAULT_AMOUNT: u64 = 10_000_000_000;
const MIN_VAULT_AMOUNT: u64 = 10_000;
const COMPLETE_LENGTH: u8 = 1 + PADDING_COUNT;
/// The complete Claims that fit in the 3,240 blocks before the watcher's first Reject.
const FLOOD_CLAIM_COUNT: u64 = 121_500;
/// Rejects of the flood that are in the queue. The others are forecast, which weighs the same.
const QUEUED_COUNT: u64 = 1_000;
/// The bids double in each block, and have reached their ceilings after this many.
const RAISING_BLOCKS: u32 = 36;

/// The false Claims on vaults of one amount.
#[derive(Clone, Copy)]
struct Claims {
    count: u64,
    amount: u64,
    chain_length: u8,
    /// A Reject with a private tree node and unshared fee children takes 4 slots.
    is_scattered: bool,
}

const SMALL_CLAIMS: Claims = Claims {
    count: FLOOD_CLAIM_COUNT,
    amount: MIN_VAULT_AMOUNT,
    chain_length: COMPLETE_LENGTH,
    is_scattered: true,
};
const LARGE_CLAIM: Claims =
    Claims { count: 1, amount: MAX_VAULT_AMOUNT, is_scattered: false, ..SMALL_CLAIMS };

/// Returns the blocks from the watcher's first Reject to the first Repay, in eras 2 and 3.
fn compute_margins() -> [u64; 2] {
    let parameters = Parameters::default().extend_for_era_2();
    let first_height = 3 * parameters.challenge_window + parameters.game_timeout;
    [parameters.claim_timeout, parameters.get_padded_claim_timeout()]
        .map(|timeout| u64::from(timeout - first_height))
}

/// Queues the Rejects of `groups` with ascending deadlines. Returns the first connector of each group.
fn start_attack(coin_count: usize, groups: &[Claims]) -> (World, Vec<OutPoint>) {
    let mut world = World::with_capital(compute_bid_reserve(MAX_VAULT_AMOUNT), coin_count, 0);
    let (mut forecast, mut first_connectors) = (Weights::default(), Vec::new());
    for (&Claims { count, amount, chain_length, is_scattered }, delay_blocks) in
        groups.iter().zip(0..)
    {
        let (value, queued_count) = (amount.next_power_of_two(), count.min(QUEUED_COUNT));
        let deadline = BaseHeight(1_080 + delay_blocks);
        let (connectors, rejects): (Vec<_>, Vec<_>) =
            (0..queued_count).map(|_| world.build_broadcast(Class::Reject, 0)).unzip();
        let rejects = rejects.into_iter().map(|reject| {
            reject.with_deadline(deadline).with_weight(chain_length).with_value(value)
        });
        world.node.submit_broadcasts(rejects.collect());
        first_connectors.push(connectors[0]);
        let slot_count =
            if is_scattered { 4 * count } else { 9 * count / 8 } - 9 * queued_count / 8;
        forecast += (0..slot_count).map(|_| Weights::new(chain_length, value)).sum();
    }
    world.node.events.push(Event::Forecast(forecast));
    (world, first_connectors)
}

/// Returns what one block costs an attacker that has bought every earlier one.
fn measure_block_price(coin_count: usize, groups: &[Claims]) -> u64 {
    let (mut world, connectors) = start_attack(coin_count, groups);
    world.outbid_node(RAISING_BLOCKS);
    let price = world.outbid_node(1);
    assert!(!connectors.iter().any(|connector| world.is_spent(connector)));
    price
}

#[test]
fn flood_on_small_vaults_does_not_make_a_large_one_cheap_to_outbid() {
    let [_, margin_blocks] = compute_margins();
    for coin_count in [1, 16] {
        let cost = margin_blocks * measure_block_price(coin_count, &[SMALL_CLAIMS, LARGE_CLAIM]);
        println!("with {coin_count} coins, outbidding costs {cost}");
        assert!(cost > 10_000 * MAX_VAULT_AMOUNT, "with {coin_count} coins, it costs only {cost}");
    }
}

/// The attacker buys a block only if no bid in it is much above the small vaults' ceiling.
#[test]
fn outbidding_the_rejects_of_small_vaults_does_not_delay_that_of_a_large_one() {
    const MAX_ATTACK_RATE: u64 = 100_000;
    for coin_count in [1, 16] {
        let (mut world, connectors) = start_attack(coin_count, &[SMALL_CLAIMS, LARGE_CLAIM]);
        for _ in 0..RAISING_BLOCKS {
            world.run_node();
            let rate = world.get_highest_rate();
            if rate < MAX_ATTACK_RATE {
                world.chain.bid_for_block(rate + 1);
            }
            world.chain.mine_block();
        }
        assert!(world.is_spent(&connectors[1]), "{coin_count} coins");
    }
}

#[test]
fn reject_of_a_small_vault_keeps_half_of_an_equal_share() {
    let measure_ceiling = |groups: &[Claims]| {
        let (mut world, _) = start_attack(64, groups);
        world.outbid_node(RAISING_BLOCKS);
        world.run_node();
        let bands = world.chain.ledger.get_fee_market().bands;
        bands.iter().map(|band| band.fee_rate).filter(|rate| *rate > 100).min().unwrap()
    };
    let equal_share = measure_ceiling(&[SMALL_CLAIMS]);
    let share = measure_ceiling(&[SMALL_CLAIMS, LARGE_CLAIM]);
    assert!(share >= equal_share * 49 / 100, "{share} of {equal_share}");
}

#[test]
#[should_panic(expected = "era 3 is cheaper to outbid")]
fn outbidding_an_equal_number_of_claims_costs_no_less_than_in_era_2() {
    let measure_price = |chain_length| {
        measure_block_price(64, &[Claims { count: 100, chain_length, ..LARGE_CLAIM }])
    };
    let [era_2_blocks, era_3_blocks] = compute_margins();
    let costs = [era_2_blocks * measure_price(1), era_3_blocks * measure_price(COMPLETE_LENGTH)];
    assert!(costs[1] >= costs[0], "era 3 is cheaper to outbid: {costs:?}");
}

/// Each Reject must confirm, so no policy can bid more than the coins divided by their number.
#[test]
#[should_panic(expected = "outbidding is profitable")]
fn outbidding_a_flood_costs_more_than_its_vaults_hold() {
    let [_, margin_blocks] = compute_margins();
    let gains = [
        Claims { count: 100, ..LARGE_CLAIM },
        Claims { count: 800, ..LARGE_CLAIM },
        Claims { amount: 1_000_000, ..SMALL_CLAIMS },
    ]
    .map(|claims| {
        let cost = margin_blocks * measure_block_price(64, &[claims]);
        println!("{} vaults of {} cost {cost}", claims.count, claims.amount);
        (claims.count * claims.amount).saturating_sub(cost + Parameters::default().operator_stake.0)
    });
    assert_eq!(gains[0], 0, "the reserve does not cover 100 full vaults");
    assert_eq!(gains, [0; 3], "outbidding is profitable");
}
