//! Chains of Paddings: how their claimant sends them, and how their Rejects share slots and fees.

use bitcoin::{OutPoint, Sequence};
use tovana_broadcaster::machine::{Action, Event};
use tovana_broadcaster::testing::chain::{build_open_output, build_transaction};
use tovana_broadcaster::{Broadcast, Class, Weights};
use tovana_protocol::graph::padding::PADDING_COUNT;
use tovana_protocol::{BaseHeight, Parameters};

use crate::world::{CAPITAL, World};

const TRAFFIC_RATE: u64 = 1_000;
const COMPLETE_LENGTH: u8 = 1 + PADDING_COUNT;
const TIMEOUT_BLOCKS: u16 = 10;

/// Submits a Claim with no anchor, its Paddings and its Repay. Returns the vault.
fn submit_repayment(world: &mut World) -> OutPoint {
    let claim = build_transaction([world.chain.take_connector()], vec![build_open_output(0)]);
    let (claim_txid, vault) = (claim.compute_txid(), world.chain.take_connector());
    let mut broadcasts = vec![Broadcast::new(Class::Routine, claim)];
    let mut link = OutPoint::new(claim_txid, 1);
    for _ in 0..PADDING_COUNT {
        let padding = build_transaction([link], vec![build_open_output(0)]);
        link.txid = padding.compute_txid();
        broadcasts.push(Broadcast::new(Class::Routine, padding).with_open_anchor(0));
    }
    let mut repay = build_transaction([vault, OutPoint::new(claim_txid, 0), link], Vec::new());
    repay.input[2].sequence = Sequence::from_height(TIMEOUT_BLOCKS);
    broadcasts.push(Broadcast::new(Class::Exit, repay).with_open_anchor(0));
    world.node.submit_broadcasts(broadcasts);
    vault
}

#[test]
fn claims_with_no_anchor_are_repaid_in_full_blocks_for_12_slots_each() {
    let mut world = World::new(64, TRAFFIC_RATE);
    let vaults: Vec<_> = (0..300).map(|_| submit_repayment(&mut world)).collect();
    world.run_blocks(u32::from(TIMEOUT_BLOCKS) + 21);
    assert!(vaults.iter().all(|vault| world.is_spent(vault)));
    let fee = world.node.sum_fees(&world.chain, |_| true) / vaults.len() as u64;
    assert!(fee < 12 * TRAFFIC_RATE, "a repayment costs {fee}");
}

#[test]
fn repay_does_not_raise_the_class_of_its_claim() {
    let mut world = World::new(16, TRAFFIC_RATE);
    submit_repayment(&mut world);
    let events = std::mem::take(&mut world.node.events);
    let actions = world.node.machine.process_events(events, &world.chain);
    let classes = actions.into_iter().filter_map(|action| match action {
        Action::Send(package) => Some(package.class),
        _ => None,
    });
    assert_eq!(Vec::from_iter(classes), [Class::Routine]);
}

#[test]
fn rejects_go_by_deadline_and_then_weight_and_a_repeated_one_moves_forward() {
    let mut world = World::new(16, TRAFFIC_RATE);
    let (connectors, mut rejects): (Vec<_>, Vec<_>) =
        (0..1_000).map(|_| world.build_broadcast(Class::Reject, 0)).unzip();
    for (index, reject) in rejects.iter_mut().enumerate() {
        reject.deadline = Some(BaseHeight(u32::MAX));
        reject.weight = if index < 700 { 1 } else { 7 };
    }
    let completed = rejects[699].clone().with_deadline(world.compute_deadline(4_320));
    let extended = rejects[698].clone().with_weight(COMPLETE_LENGTH);
    world.node.submit_broadcasts(rejects);
    world.node.submit_broadcasts(vec![completed, extended]);
    world.run_blocks(1);
    let are_spent = [0, 697, 698, 699, 700].map(|index| world.is_spent(&connectors[index]));
    assert_eq!(are_spent, [false, false, true, true, true]);
}

#[test]
fn attacker_that_outbids_only_low_bids_takes_few_blocks_from_a_backlog() {
    const MAX_ATTACK_RATE: u64 = 128;
    for deadline in [BaseHeight(4_320), BaseHeight(u32::MAX)] {
        let mut world = World::new(16, 0);
        let rejects =
            (0..16_000).map(|_| world.build_broadcast(Class::Reject, 0).1.with_deadline(deadline));
        let rejects = rejects.collect();
        world.node.submit_broadcasts(rejects);
        world.node.events.push(Event::Forecast(Weights::from_count(150_000)));
        let mut bought_count = 0;
        for _ in 0..60 {
            world.run_node();
            let rate = world.chain.ledger.get_fee_market().bands[0].fee_rate;
            if rate < MAX_ATTACK_RATE {
                world.chain.bid_for_block(rate + 1);
                bought_count += 1;
            }
            world.chain.mine_block();
        }
        assert!(bought_count <= 12, "the attacker bought {bought_count} of 60 blocks");
        let fees = world.node.sum_fees(&world.chain, |_| true);
        assert!(fees <= 60 * 270 * 2 * MAX_ATTACK_RATE, "the Rejects cost {fees}");
    }
}

/// The attacker's bids are older, and so win every tie with a first bid at the market rate.
#[test]
fn outbid_rejects_raise_the_bids_of_those_that_displace_them() {
    let (mut world, mut connectors) = (World::new(128, 1_024), Vec::new());
    world.node.events.push(Event::Forecast(Weights::from_count(150_000)));
    for timeout_blocks in [20, 18, 16, 14] {
        let (added, rejects): (Vec<_>, _) =
            (0..240).map(|_| world.build_broadcast(Class::Reject, timeout_blocks)).unzip();
        world.node.submit_broadcasts(rejects);
        world.add_traffic();
        world.run_node();
        world.chain.mine_block();
        connectors.extend(added);
    }
    assert!(connectors.iter().filter(|it| world.is_spent(it)).count() >= 3 * 230);
}

/// Returns what buying every block costs, from the watcher's first Reject to the end of `timeout`.
///
/// Every slot since the first Claim has held a Claim or a Padding, whose Reject is pending. A bid
/// never falls, so the attacker lets a few Rejects confirm, and the next ones have lower ceilings.
fn estimate_outbidding_cost(timeout: u32, weight: u8) -> u64 {
    const SAMPLE_COUNT: u32 = 8;
    let Parameters { challenge_window, game_timeout, .. } = Parameters::default();
    let first_height = 3 * challenge_window + game_timeout;
    let step_blocks = (timeout - first_height) / SAMPLE_COUNT;
    let measure_ceiling = |height: u32| {
        let mut world = World::new(16, 0);
        let reject = world.build_broadcast(Class::Reject, timeout).1.with_weight(weight);
        world.node.submit_broadcasts(vec![reject]);
        world
            .node
            .events
            .push(Event::Forecast(Weights::from_count(u64::from(height) * 300 * 9 / 8)));
        world.traffic_rate = CAPITAL;
        world.run_blocks(2);
        world.chain.ledger.get_fee_market().bands[0].fee_rate
    };
    let heights =
        (0..SAMPLE_COUNT).map(|index| first_height + index * step_blocks + step_blocks / 2);
    heights.map(measure_ceiling).sum::<u64>() * 300 * u64::from(step_blocks)
}

#[test]
fn outbidding_a_complete_claim_costs_more_than_in_era_2_if_claims_fill_every_slot() {
    let parameters = Parameters::default().extend_for_era_2();
    let era_2_cost = estimate_outbidding_cost(parameters.claim_timeout, 1);
    let era_3_cost =
        estimate_outbidding_cost(parameters.get_padded_claim_timeout(), COMPLETE_LENGTH);
    println!("era 2: {era_2_cost}; era 3: {era_3_cost}");
    assert!(era_3_cost > era_2_cost);
}
