//! The wallet under floods of outputs, with too many coins, and with too few.

use bitcoin::Amount;
use tovana_broadcaster::machine::{Action, Event, Reply};
use tovana_broadcaster::testing::chain::build_open_output;
use tovana_broadcaster::testing::node::MIN_RESERVE;
use tovana_broadcaster::{Broadcast, Class};

use crate::world::{CAPITAL, World};

#[test]
fn million_dust_outputs_delay_no_move_and_cost_no_fee() {
    let mut world = World::new(16, 1_000);
    for index in 0..120 {
        world.chain.pay_outputs(world.node.build_coins(8_400, index % 2), 2_000);
    }
    world.run_blocks(1);
    assert!(world.chain.get_tip().block.block.total_size() > 40_000_000);
    for restarts in [false, true] {
        let connector = world.submit_move();
        if restarts {
            world.node.restart();
        }
        world.run_blocks(1);
        assert!(world.is_spent(&connector));
    }
    assert_eq!(world.node.sum_fees(&world.chain, |class| class != Class::Move), 0);
}

#[test]
fn reported_liquidity_can_be_paid_at_once_and_grows_as_coins_merge() {
    let mut world = World::new(2_000, 1_000);
    let mut paid = 0;
    for _ in 0..2 {
        let liquidity = world.node.machine.get_status().liquidity.to_sat();
        let payout = world.build_payout(liquidity);
        let id = world.node.submit_post(payout);
        world.run_blocks(1);
        assert!(world.node.is_confirmed(id), "a Payout of {liquidity} is unconfirmed");
        paid += liquidity;
        world.run_blocks(8);
    }
    assert!(paid > CAPITAL - 2 * MIN_RESERVE, "two Payouts took only {paid}");
}

#[test]
fn wallet_of_one_coin_keeps_up_with_128_payouts_in_each_full_block() {
    let (mut world, mut ids) = (World::new(1, 1_000), Vec::new());
    let backlogs = [(); 16].map(|()| {
        for _ in 0..128 {
            let payout = world.build_payout(CAPITAL / 4_096);
            ids.push(world.node.submit_post(payout));
        }
        world.run_blocks(1);
        ids.iter().filter(|id| !world.node.is_confirmed(**id)).count()
    });
    // The coins double in each block, until 270 Payouts confirm in one.
    assert_eq!(backlogs[14..], [0; 2], "backlogs is {backlogs:?}");
}

#[test]
fn move_takes_the_only_coin_from_a_payout_that_then_confirms_once() {
    let mut world = World::new(1, 1_000);
    let payout = world.build_payout(CAPITAL / 2);
    let id = world.node.submit_post(payout);
    world.run_node();
    let connector = world.submit_move();
    world.run_blocks(1);
    assert!(world.is_spent(&connector) && !world.node.is_confirmed(id));
    world.run_blocks(1);
    assert!(world.node.is_confirmed(id));
}

#[test]
fn transaction_that_spends_the_only_coin_pays_its_fee_from_its_change() {
    let mut world = World::new(1, 1_000);
    let funded = world.node.machine.fund_outputs(vec![build_open_output(CAPITAL / 2)]).unwrap();
    let coin = funded.transaction.input[0].previous_output;
    let broadcast = Broadcast::new(Class::Routine, funded.transaction);
    world.node.submit_broadcasts(vec![broadcast.with_anchor(funded.change_vout, world.node.key)]);
    world.run_blocks(1);
    assert!(world.is_spent(&coin));
}

#[test]
fn first_round_after_a_restart_funds_a_move_from_old_coins() {
    let mut world = World::new(16, 0);
    world.run_blocks(130);
    world.submit_move();
    world.node.restart();
    let events = world.node.events.drain(..).chain([Event::Tip(world.chain.get_tip())]);
    let actions = world.node.machine.process_events(events, &world.chain);
    let has_fee_child = |action: &Action| matches!(action, Action::Send(package) if package.transactions.len() == 2);
    assert!(actions.iter().any(has_fee_child));
}

#[test]
fn wallet_without_an_index_finds_its_coins_before_the_next_block() {
    let mut world = World::new(16, 0);
    world.run_blocks(100);
    world.traffic_rate = 1_000;
    world.run_blocks(1);
    let connector = world.submit_move();
    world.node.coin_index = Default::default();
    world.node.restart();
    world.run_blocks(1);
    assert!(world.is_spent(&connector));
}

#[test]
fn balance_counts_only_the_change_of_a_funded_transaction() {
    let mut world = World::new(1, 0);
    let funded = world.node.machine.fund_outputs(vec![build_open_output(CAPITAL / 4)]).unwrap();
    assert_eq!(world.node.machine.get_status().balance.to_sat(), CAPITAL / 4 * 3);
    world.node.submit_broadcasts(vec![Broadcast::new(Class::Routine, funded.transaction)]);
    world.run_node();
    assert_eq!(world.node.machine.get_status().balance.to_sat(), CAPITAL / 4 * 3);
}

#[test]
fn cancelled_post_in_the_mempool_delays_no_later_one() {
    for coin_count in [1, 16] {
        let mut world = World::new(coin_count, 1_000);
        let (cancelled, later) = (world.build_payout(1_000), world.build_payout(1_000));
        let id = world.node.submit_post(cancelled);
        let events = std::mem::take(&mut world.node.events);
        let actions = world.node.machine.process_events(events, &world.chain);
        // A node that is behind sends the post after the block that it reads next.
        world.add_traffic();
        world.chain.mine_block();
        for action in actions {
            if let Action::Send(mut package) = action {
                world.chain.submit_transaction(package.transactions.remove(0));
                world.node.events.push(Event::Reply(package.id, Reply::Admitted));
            }
        }
        world.node.events.push(Event::Cancel(id));
        let id = world.node.submit_post(later);
        world.run_blocks(1);
        assert!(world.node.is_confirmed(id), "coin_count is {coin_count}");
    }
}

#[test]
fn post_that_a_restart_forgot_delays_a_move_by_at_most_one_block() {
    for (coin_count, post_fee) in [(1, 1), (1, CAPITAL / 200), (16, 1), (16, CAPITAL / 200)] {
        let mut world = World::new(coin_count, 1_000);
        let payout = world.build_payout(1_000_000).with_min_fee(Amount::from_sat(post_fee));
        world.node.submit_post(payout);
        world.run_node();
        world.node.restart();
        let connector = world.submit_move();
        world.run_blocks(2);
        assert!(world.is_spent(&connector), "coin_count={coin_count}, post_fee={post_fee}");
        assert!(world.node.sum_fees(&world.chain, |class| class == Class::Move) < 20_000);
    }
}
