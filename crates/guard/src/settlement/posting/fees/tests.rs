//! The bids for demanded data, on the real fee machine.

use tovana_broadcaster::testing::chain::Chain;
use tovana_broadcaster::testing::node::{MIN_RESERVE, Node};

use super::*;

const VAULT: u64 = 10_000_000_000;
const MEGABYTE: u64 = 1_000_000;

/// Returns the lowest bid of `post_count` posts that a node with `coins` cannot get into a block.
fn measure_lowest_bid(coins: u64, reserves: Reserves, fees: PostFees, post_count: u64) -> u64 {
    let mut node = Node::new(0);
    // It has paid out the rest of its capital.
    let allocation = [node.build_coins(32, coins.div_ceil(32)), node.build_coins(1, 2 * VAULT)];
    let mut chain = Chain::new(allocation.concat());
    node.submit_post(Post::from_outputs(Class::Exit, Node::new(1).build_coins(1, 2 * VAULT)));
    node.run_rounds(&mut chain);
    chain.mine_block();
    node.reserves = reserves;
    for _ in 0..post_count.min(20) {
        node.submit_post(fees.build_post(&Tag::Operations(Vec::new())));
    }
    for _ in 0..3 {
        node.run_rounds(&mut chain);
        chain.bid_for_block(VAULT);
        chain.mine_block();
    }
    node.run_rounds(&mut chain);
    chain.ledger.get_fee_market().bands.iter().map(|band| band.fee_rate).min().unwrap()
}

#[test]
fn watcher_bids_for_its_custody_log_after_exits_and_fees_have_taken_all_other_coins() {
    let (parameters, reserves) = (Parameters::default(), Reserves::for_watcher(VAULT));
    let cap = compute_watcher_fee_cap(&parameters, Amount(VAULT));
    for (weight, min_bid) in [(1, 100_000_000), (6_000 * MEGABYTE, 20_000)] {
        let post_count = count_posts([weight]);
        let reserved = compute_custody_fee(&parameters, post_count);
        let fees = PostFees { class: Class::Exit, cap, reserved };
        let bid =
            measure_lowest_bid(reserves.disputes + reserves.posts, reserves, fees, post_count);
        assert!(bid >= min_bid, "the bid is {bid} for {weight} bytes");
        assert!(RESERVED_LOG_COUNT * post_count * bid <= reserves.posts);
    }
}

#[test]
fn outbidding_an_operators_posts_costs_more_than_13_operators_have_fronted() {
    let parameters = Parameters::default();
    // The weights of the pending checkpoints, and the blocks that are spare (journal/sealing-nodes.md).
    let loads = [
        (vec![1_000; 3], 220),
        (vec![41 * MEGABYTE; 27], 103),
        (vec![100 * MEGABYTE; 60], 81),
        (vec![450 * MEGABYTE; 72], 44),
    ];
    for (weights, spare_blocks) in loads {
        let risk = PostingRisk::new(&parameters, 40, &weights);
        for capital in [VAULT, 8 * VAULT] {
            let fronted = risk.compute_max_fronted(&parameters, Amount(capital));
            let (reserved, reserve) = (risk.compute_fee(fronted), risk.compute_reserve(fronted));
            assert!(fronted.0 + reserve.0 <= capital + risk.post_count);
            assert!(reserve.0 <= VAULT + risk.post_count);
            // Other fees have taken every coin that they may, and all but 20 posts have paid.
            let post_count = count_posts(weights.iter().copied());
            let coins = MIN_RESERVE + reserve.0 - post_count.saturating_sub(20) * reserved.0;
            let fees = PostFees { class: Class::Exit, cap: Amount::ZERO, reserved };
            let reserves = Reserves { disputes: 0, posts: reserve.0 };
            let price = spare_blocks * 300 * measure_lowest_bid(coins, reserves, fees, post_count);
            println!("{post_count} posts, capital {capital}: fronts {fronted}, price {price}");
            assert!(price >= 13 * fronted.0, "{price} takes 13 times {fronted}");
        }
    }
}
