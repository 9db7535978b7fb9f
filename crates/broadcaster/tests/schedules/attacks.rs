//! Scripted attacks on slots and fees, each at the size at which it matters.

use bitcoin::Amount;
use tovana_broadcaster::machine::{Event, compute_bid_reserve};
use tovana_broadcaster::testing::chain::{Chain, build_open_output};
use tovana_broadcaster::testing::node::{MIN_RESERVE, Node};
use tovana_broadcaster::{Bidding, Class, Post};

use crate::world::{CAPITAL, MOVE_TIMEOUT_BLOCKS, World};

const MAX_VAULT_AMOUNT: u64 = 10_000_000_000;
const TRAFFIC_RATE: u64 = 1_000;
const REJECT_WINDOW_BLOCKS: u32 = 960;

fn build_data_post() -> Post {
    Post::from_outputs(Class::Routine, vec![build_open_output(0)])
}

fn sum_fees(world: &World) -> u64 {
    world.node.sum_fees(&world.chain, |_| true)
}

#[test]
fn backlog_of_overdue_rejects_delays_no_other_class() {
    let mut world = World::new(16, TRAFFIC_RATE);
    world.submit_rejects(21_000, 1);
    world.run_blocks(3);
    let (connector, payout) = (world.submit_move(), world.build_payout(1_000_000));
    let posts = [payout, build_data_post()].map(|post| world.node.submit_post(post));
    world.run_blocks(1);
    assert!(world.is_spent(&connector));
    assert_eq!(posts.map(|id| world.node.is_confirmed(id)), [true; 2]);
}

#[test]
fn flood_confirms_in_deadline_order_within_the_slot_budget() {
    let mut world = World::new(16, TRAFFIC_RATE);
    let (connectors, broadcasts): (Vec<_>, _) =
        (0..1_000).map(|index| world.build_broadcast(Class::Reject, 9_000 - index)).unzip();
    world.node.submit_broadcasts(broadcasts);
    for _ in 0..8 {
        world.traffic_rate += 20;
        let connector = world.submit_move();
        world.run_blocks(1);
        assert!(world.is_spent(&connector), "a move's first bid lost to a rising market");
    }
    let heights = connectors.iter().map(|connector| world.chain.get_spend_height(connector));
    let heights: Vec<_> =
        heights.map(|height| height.expect("every Reject is confirmed")).collect();
    assert!(heights[0] > heights[999]);
    let is_reject = |txid: &_| world.node.sent.get(txid) == Some(&Class::Reject);
    let slot_count = world.chain.list_transactions().filter(|(txid, _)| is_reject(txid)).count();
    assert!(slot_count <= 1_150, "the flood took {slot_count} slots");
}

#[test]
fn withdrawn_bids_raise_no_fee() {
    let [quiet_fees, attacked_fees] = [None, Some(CAPITAL / 280)].map(|bluff_rate| {
        let mut world = World::new(64, TRAFFIC_RATE);
        let connectors = world.submit_rejects(600, 30);
        for _ in 0..4 {
            world.add_traffic();
            let bluff = bluff_rate.map(|rate| (world.chain.bid_for_block(rate), rate));
            world.run_node();
            bluff.into_iter().for_each(|(coins, rate)| world.chain.withdraw_bids(&coins, rate));
            world.chain.mine_block();
        }
        assert!(connectors.iter().all(|connector| world.is_spent(connector)));
        sum_fees(&world)
    });
    assert_eq!(attacked_fees, quiet_fees);
}

#[test]
fn one_expensive_block_does_not_set_the_price_of_a_flood() {
    let mut world = World::new(64, TRAFFIC_RATE);
    world.chain.bid_for_block(10_000_000);
    world.chain.mine_block();
    let connectors = world.submit_rejects(1_000, REJECT_WINDOW_BLOCKS);
    world.run_blocks(6);
    assert!(connectors.iter().all(|connector| world.is_spent(connector)));
    assert!(sum_fees(&world) < 3_000 * TRAFFIC_RATE, "the flood cost {}", sum_fees(&world));
}

#[test]
fn reject_never_outbids_a_spend_of_its_connector_and_returns_if_that_is_withdrawn() {
    let mut world = World::new(16, TRAFFIC_RATE);
    let connectors = world.submit_rejects(2, 10);
    let conflict_rate = CAPITAL / 5;
    world.chain.spend_connectors(&connectors[..1], conflict_rate);
    let coins = world.chain.spend_connectors(&connectors[1..], conflict_rate);
    world.run_node();
    world.chain.withdraw_bids(&coins, conflict_rate);
    world.run_blocks(2);

    let spenders =
        connectors.iter().map(|connector| world.chain.ledger.get_spender(connector).unwrap());
    let are_rejects: Vec<_> = spenders.map(|txid| world.node.sent.contains_key(&txid)).collect();
    assert_eq!(are_rejects, [false, true]);
    assert!(sum_fees(&world) < 10 * TRAFFIC_RATE, "one Reject cost {}", sum_fees(&world));
}

#[test]
fn one_conflict_for_each_shared_fee_child_leaves_over_100_rejects_a_block() {
    let mut world = World::new(16, TRAFFIC_RATE);
    let connectors = world.submit_rejects(2_000, REJECT_WINDOW_BLOCKS);
    let mut spent_counts = Vec::new();
    for _ in 0..12 {
        world.add_traffic();
        world.run_node();
        world.invalidate_shared_children(&connectors);
        world.chain.mine_block();
        spent_counts.push(connectors.iter().filter(|connector| world.is_spent(connector)).count());
    }
    println!("{spent_counts:?}, for {} in fees", sum_fees(&world));
    assert!(spent_counts[11] - spent_counts[3] > 8 * 100, "{spent_counts:?}");
    assert!(sum_fees(&world) < 2_000 * 20 * TRAFFIC_RATE, "they cost {}", sum_fees(&world));
}

#[test]
fn keeping_a_move_out_until_its_deadline_costs_more_than_a_hundred_vaults() {
    let mut world = World::new(16, 0);
    let (connector, mut rates) = (world.submit_move(), Vec::new());
    // A move that waits for a final Assert has 23 blocks.
    for _ in 0..23 {
        world.run_node();
        let rate = world.chain.ledger.get_fee_market().bands[0].fee_rate;
        world.chain.bid_for_block(rate + 1);
        world.chain.mine_block();
        rates.push(rate);
    }
    assert!(!world.is_spent(&connector));
    assert!(rates.windows(2).all(|pair| pair[1] >= (2 * pair[0]).min(CAPITAL / 4)), "{rates:?}");
    assert!(300 * rates.iter().sum::<u64>() > 100 * 10_000_000_000);
}

#[test]
fn bid_stops_at_its_cap_and_stays_offered() {
    let mut world = World::new(16, 1_000_000);
    let fee_cap = Amount::from_sat(100_000);
    let (connector, broadcast) = world.build_broadcast(Class::Move, MOVE_TIMEOUT_BLOCKS);
    world.node.submit_broadcasts(vec![broadcast.with_fee_cap(fee_cap)]);
    let id = world.node.submit_post(build_data_post().with_fee_cap(fee_cap));
    world.run_blocks(8);
    assert!(!world.is_spent(&connector) && !world.node.is_confirmed(id));

    world.node.events.push(Event::RaiseFeeCap(id, fee_cap * 20));
    world.run_blocks(2);
    assert!(world.node.is_confirmed(id));
    world.traffic_rate = 0;
    world.run_blocks(2);
    assert!(world.is_spent(&connector));
    assert!(world.node.sum_fees(&world.chain, |class| class == Class::Move) <= fee_cap.to_sat());
}

#[test]
fn minimum_fee_is_paid_in_an_empty_block() {
    let mut world = World::new(16, 0);
    world.node.submit_post(build_data_post().with_min_fee(Amount::from_sat(777)));
    world.run_blocks(1);
    assert_eq!(sum_fees(&world), 777);
}

#[test]
fn rejects_that_the_market_prices_out_yield_their_slots() {
    let mut world = World::new(16, TRAFFIC_RATE);
    let fee_cap = Amount::from_sat(TRAFFIC_RATE);
    let cheap = (0..1_000)
        .map(|_| world.build_broadcast(Class::Reject, 5).1.with_fee_cap(fee_cap))
        .collect();
    world.node.submit_broadcasts(cheap);
    world.run_blocks(2);
    let connectors = world.submit_rejects(1, REJECT_WINDOW_BLOCKS);
    let payout = world.build_payout(1_000_000);
    let id = world.node.submit_post(payout);
    world.run_blocks(2);
    assert!(world.is_spent(&connectors[0]) && world.node.is_confirmed(id));
}

#[test]
fn exits_and_routine_posts_leave_the_reserve_at_any_fee_rate() {
    let mut world = World::new(16, 0);
    let liquidity = world.node.machine.get_status().liquidity.to_sat();
    let [affordable, excessive] = [liquidity, MIN_RESERVE / 2].map(|amount| {
        let payout = world.build_payout(amount);
        world.node.submit_post(payout)
    });
    for exponent in 0..24 {
        world.traffic_rate = 1 << (exponent / 2 * 2);
        for _ in 0..20 {
            let payout = world.build_payout(1);
            world.node.submit_post(payout);
            world.node.submit_post(build_data_post());
        }
        world.run_blocks(1);
    }
    world.traffic_rate = 0;
    world.run_blocks(10);
    assert!(world.node.is_confirmed(affordable) && !world.node.is_confirmed(excessive));
    assert!(sum_fees(&world) > MIN_RESERVE / 100);
    assert!(CAPITAL - liquidity - sum_fees(&world) >= MIN_RESERVE);
}

/// Returns the mean fee of the posts of 40 nodes that each keep `quota` posts unconfirmed.
fn measure_posting_fee(post: &Post, quota: usize, block_count: u32) -> u64 {
    let mut nodes: Vec<_> = (0..40).map(Node::new).collect();
    let mut chain =
        Chain::new(nodes.iter().flat_map(|node| node.build_coins(16, CAPITAL / 16)).collect());
    for _ in 0..block_count {
        chain.bid_for_block(TRAFFIC_RATE);
        chain.mine_block();
        for node in &mut nodes {
            node.run_rounds(&mut chain);
            let unconfirmed_count = node.posts.keys().filter(|id| !node.is_confirmed(**id)).count();
            for _ in unconfirmed_count..quota {
                node.submit_post(post.clone().with_deadline(chain.get_height().add_blocks(60)));
            }
            node.run_rounds(&mut chain);
        }
    }
    let count_confirmed =
        |node: &Node| node.posts.keys().filter(|id| node.is_confirmed(**id)).count();
    let post_count = nodes.iter().map(count_confirmed).sum::<usize>() as u64;
    assert!(post_count >= 240 * u64::from(block_count - 1), "only {post_count} posts confirmed");
    let mean_fee =
        nodes.iter().map(|node| node.sum_fees(&chain, |_| true)).sum::<u64>() / post_count;
    println!("quota {quota}: {post_count} posts paid {mean_fee} each");
    mean_fee
}

#[test]
fn nodes_that_share_a_slot_quota_never_outbid_each_other() {
    assert!(measure_posting_fee(&build_data_post(), 6, 30) <= TRAFFIC_RATE * 5 / 4);
}

#[test]
fn nodes_that_offer_two_blocks_of_posts_still_pay_the_outside_rate() {
    assert!(measure_posting_fee(&build_data_post(), 15, 30) <= TRAFFIC_RATE * 5 / 4);
}

fn build_exit_post(bidding: Bidding) -> Post {
    Post::from_outputs(Class::Exit, vec![build_open_output(0)]).with_bidding(bidding)
}

#[test]
fn escalating_posts_of_many_nodes_pay_the_outside_rate_but_expedited_ones_would_not() {
    let [escalating_fee, expedited_fee] = [Bidding::Escalating, Bidding::Expedited]
        .map(|bidding| measure_posting_fee(&build_exit_post(bidding), 6, 15));
    assert!(escalating_fee <= TRAFFIC_RATE * 5 / 4 && expedited_fee > 100 * TRAFFIC_RATE);
}

#[test]
fn keeping_an_escalating_post_out_of_60_blocks_costs_more_than_a_hundred_vaults() {
    let mut world = World::new(16, 0);
    let fee_cap = Amount::from_sat(MIN_RESERVE);
    world.node.submit_post(build_exit_post(Bidding::Escalating).with_fee_cap(fee_cap));
    let cost = world.outbid_node(60);
    assert!(cost > 100 * MAX_VAULT_AMOUNT, "outbidding the post costs only {cost}");
}

#[test]
fn expedited_post_confirms_in_the_next_block_despite_a_backlog_and_a_rising_market() {
    let mut world = World::new(16, TRAFFIC_RATE);
    world.submit_rejects(21_000, 1);
    for _ in 0..1_000 {
        let overdue = build_exit_post(Bidding::ByClass).with_deadline(world.chain.get_height());
        world.node.submit_post(overdue);
    }
    world.run_blocks(3);
    let post = build_exit_post(Bidding::Expedited).with_deadline(world.compute_deadline(10));
    let id = world.node.submit_post(post);
    world.traffic_rate = 2 * TRAFFIC_RATE;
    world.run_blocks(1);
    assert!(world.node.is_confirmed(id));
}

/// Exits take all liquidity but the bid reserve of a watcher with `capital`.
fn check_outbidding_cost_after_exits(capital: u64) {
    let mut world = World::with_capital(capital, 16, 0);
    let liquidity = world.node.machine.get_status().liquidity.to_sat();
    let payout = world.build_payout(liquidity - compute_bid_reserve(MAX_VAULT_AMOUNT));
    world.node.submit_post(payout);
    world.run_blocks(2);
    world.submit_move();
    let cost = world.outbid_node(23);
    assert!(cost > 100 * MAX_VAULT_AMOUNT, "outbidding the move costs only {cost}");
}

#[test]
fn keeping_a_move_out_after_exits_costs_more_than_a_hundred_vaults() {
    check_outbidding_cost_after_exits(CAPITAL);
}

#[test]
fn keeping_a_move_out_costs_more_than_a_hundred_vaults_with_the_minimum_capital() {
    check_outbidding_cost_after_exits(2 * MAX_VAULT_AMOUNT);
}

/// A lease renewal that does not confirm is cancelled and posted again in this way.
#[test]
fn series_of_cancelled_moves_bids_about_half_of_the_coins() {
    let mut world = World::new(1, 10 * CAPITAL);
    for _ in 0..8 {
        let id =
            world.node.submit_post(Post::from_outputs(Class::Move, vec![build_open_output(0)]));
        world.run_blocks(3);
        world.node.events.push(Event::Cancel(id));
    }
    world.run_node();
    let bands = world.chain.ledger.get_fee_market().bands;
    let own_rate = bands.iter().map(|band| band.fee_rate).filter(|rate| *rate <= CAPITAL).max();
    assert!(
        (CAPITAL / 2..CAPITAL / 2 + 100).contains(&own_rate.unwrap()),
        "the bid is {own_rate:?}"
    );
}
