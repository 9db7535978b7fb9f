//! One scripted case for each rule that the search relies on.

use bitcoin::OutPoint;
use tovana_broadcaster::testing::chain::{build_spend, build_transaction};

use super::market::TRAFFIC_RATE;
use super::*;

fn start_cheater(capital: u64, claimant_count: usize) -> Cheater {
    let network = Network { claimant_count, vault_count: 300, is_covered: true };
    Cheater::new(start_watcher(capital, 64), Random::seed_from_u64(0), network)
}

#[test]
fn shaped_packages_keep_no_class_out_of_more_than_60_blocks() {
    for package_count in [1, 2] {
        let mut world = start_watcher(3 * VAULT_AMOUNT, 16);
        world.mine_with_bids(Bids::ShapedPackages(package_count));
        let (connectors, broadcasts): (Vec<_>, _) = [Class::Reject, Class::Exit, Class::Routine]
            .map(|class| world.build_broadcast(class, 4_320))
            .into_iter()
            .unzip();
        world.node.submit_broadcasts(broadcasts);
        for _ in 0..60 {
            world.mine_with_bids(Bids::ShapedPackages(package_count));
        }
        let are_spent = Vec::from_iter(connectors.iter().map(|it| world.is_spent(it)));
        assert_eq!(are_spent, [true; 3], "package_count is {package_count}");
        assert!(world.node.sum_fees(&world.chain, |_| true) < 12 * TRAFFIC_RATE);
    }
}

/// A package of 8 Rejects and their 8 tree nodes takes 17 slots. With 9 left, no block looks full.
#[test]
fn package_is_outbid_by_a_block_that_has_too_few_free_slots_for_it() {
    let mut world = start_watcher(3 * VAULT_AMOUNT, 16);
    let (mut connectors, mut broadcasts) = (Vec::new(), Vec::new());
    for _ in 0..8 {
        let node =
            build_transaction([world.chain.take_connector()], Vec::from([build_open_output(0)]));
        connectors.push(world.chain.take_connector());
        let inputs = [*connectors.last().unwrap(), OutPoint::new(node.compute_txid(), 0)];
        let reject = build_transaction(inputs, vec![build_open_output(0)]);
        let reject = Broadcast::new(Class::Reject, reject).with_open_anchor(0);
        broadcasts.extend([Broadcast::new(Class::Reject, node), reject]);
    }
    world.node.submit_broadcasts(broadcasts);
    for _ in 0..16 {
        world.run_node();
        for coin in world.chain.take_coins(291) {
            world.chain.submit_transaction(build_spend(&[coin], &[], TRAFFIC_RATE));
        }
        world.chain.mine_block();
    }
    assert!(connectors.iter().all(|connector| world.is_spent(connector)));
}

/// An ordinary market must be followed even for a small vault, and a cheater can imitate one.
#[test]
#[should_panic(expected = "no exit can be paid")]
fn rounds_of_claims_on_small_vaults_leave_the_coins_for_an_exit() {
    let mut cheater = start_cheater(3 * VAULT_AMOUNT + FEE_RESERVE, 1);
    cheater.repeat_round(Bait::Claims(10_000), 240, 1_080, Some(4));
    let (coins, cost) = (cheater.get_watcher_coins(), cheater.cost);
    assert!(coins > 2 * VAULT_AMOUNT, "no exit can be paid in full from {coins}, for {cost}");
}

#[test]
fn rounds_of_claims_on_small_vaults_leave_half_of_the_coins() {
    for capital in [VAULT_AMOUNT, 8 * VAULT_AMOUNT] {
        let mut cheater = start_cheater(capital, 1);
        cheater.repeat_round(Bait::Claims(10_000), 240, 1_080, Some(4));
        let coins = cheater.get_watcher_coins();
        assert!((capital / 100 * 45..capital / 4 * 3).contains(&coins), "{coins} of {capital}");
    }
}

/// Each round sets the median just below what one full vault justifies.
#[test]
fn rounds_of_claims_on_full_vaults_leave_the_coins_for_later_ones() {
    for margin_blocks in [4_320, u32::MAX] {
        let mut cheater = start_cheater(VAULT_AMOUNT, 4);
        for _ in 0..10 {
            cheater.submit_rejects(240, VAULT_AMOUNT, margin_blocks);
            cheater.world.mine_with_bids(Bids::Spike(VAULT_AMOUNT / 4_096, 4 * TRAFFIC_RATE));
            (0..2).for_each(|_| _ = cheater.world.mine_with_bids(Bids::None));
        }
        cheater.world.run_node();
        let coins = cheater.get_watcher_coins();
        assert!(coins > VAULT_AMOUNT / 10 * 9, "{coins} are left with a margin of {margin_blocks}");
    }
}

/// A parent that is not known yet stands for a backlog, which costs the cheater no fee either.
#[test]
fn waiting_in_blocks_that_outbid_nothing_raises_no_reject() {
    let mut world = start_watcher(VAULT_AMOUNT, 64);
    let outputs = vec![build_open_output(0); 240];
    let parent = build_transaction([world.chain.take_connector()], outputs);
    let (txid, deadline) = (parent.compute_txid(), world.compute_deadline(4_320));
    let rejects = (0..240).map(|vout| {
        let reject = build_transaction([OutPoint { txid, vout }], vec![build_open_output(0)]);
        (Broadcast::new(Class::Reject, reject).with_open_anchor(0).with_deadline(deadline))
            .with_value(VAULT_AMOUNT)
    });
    world.node.submit_broadcasts(rejects.collect());
    world.run_blocks(300);
    world.chain.submit_transaction(parent);
    world.chain.mine_block();
    world.mine_with_bids(Bids::Spike(VAULT_AMOUNT / 4_096, 4 * TRAFFIC_RATE));
    world.mine_with_bids(Bids::None);
    let fees = world.node.sum_fees(&world.chain, |_| true);
    assert!((1..VAULT_AMOUNT / 200).contains(&fees), "the Rejects cost {fees}");
}

#[test]
fn games_against_the_watchers_own_claims_leave_half_of_its_coins() {
    let mut cheater = start_cheater(VAULT_AMOUNT, 1);
    cheater.repeat_round(Bait::Defences, 240, 0, Some(64));
    let coins = cheater.get_watcher_coins();
    assert!((VAULT_AMOUNT / 2..VAULT_AMOUNT / 10 * 9).contains(&coins), "{coins}");
}

#[test]
fn fees_of_repays_with_no_cap_leave_both_reserves() {
    let mut cheater = start_cheater(VAULT_AMOUNT, 1);
    cheater.repeat_round(Bait::Repays(None), 240, 1_080, None);
    let (coins, reserves) = (cheater.get_watcher_coins(), Reserves::for_watcher(VAULT_AMOUNT));
    let floor = reserves.disputes + reserves.posts;
    assert!((floor - floor / 1_000..VAULT_AMOUNT - 100_000_000).contains(&coins), "{coins}");
}

#[test]
fn raising_the_moves_of_40_games_costs_several_times_what_the_watcher_pays() {
    for spike_divisor in [None, Some(4), Some(64)] {
        let mut cheater = start_cheater(VAULT_AMOUNT, 40);
        let stakes = cheater.cost;
        cheater.repeat_round(Bait::Moves, 40, 0, spike_divisor);
        let (cost, loss) = (cheater.cost - stakes, VAULT_AMOUNT - cheater.get_watcher_coins());
        assert!(cost > 6 * loss && loss > 10_000_000, "{cost} burns {loss}: {spike_divisor:?}");
    }
}

#[test]
fn moves_confirm_in_the_next_block_of_a_steady_and_expensive_market() {
    for game_count in [1, 40] {
        let mut world = World::with_capital(VAULT_AMOUNT, 64, 2_000_000);
        world.run_blocks(8);
        let connectors: Vec<_> = (0..game_count).map(|_| world.submit_move()).collect();
        world.run_blocks(1);
        assert!(connectors.iter().all(|it| world.is_spent(it)), "game_count is {game_count}");
    }
}

#[test]
fn stranger_bids_for_its_reject_with_what_its_bond_has_left() {
    let mut world = start_stranger();
    world.mine_with_bids(Bids::None);
    let connectors = world.submit_rejects(1, 1_080);
    (0..2).for_each(|_| _ = world.mine_with_bids(Bids::None));
    assert!(world.is_spent(&connectors[0]));
}
