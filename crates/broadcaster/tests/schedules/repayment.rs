//! A payer that has paid out all of its liquidity must still afford the fees that bring it back.

use bitcoin::{OutPoint, Sequence};
use tovana_broadcaster::testing::chain::{build_open_output, build_transaction};
use tovana_broadcaster::{Broadcast, Class};

use crate::world::World;

const CLAIM_TIMEOUT_BLOCKS: u16 = 12;

/// The liquidity leaves in as many Payouts as one round of the payer has.
fn pay_all_liquidity(traffic_rate: u64) -> World {
    let mut world = World::new(128, traffic_rate);
    let amount = world.node.machine.get_status().liquidity.to_sat() / 64;
    let mut ids = Vec::new();
    for _ in 0..64 {
        let payout = world.build_payout(amount);
        ids.push(world.node.submit_post(payout));
    }
    world.run_blocks(6);
    let count = ids.iter().filter(|id| world.node.is_confirmed(**id)).count();
    assert_eq!(count, 64, "Payouts are unconfirmed at traffic_rate {traffic_rate}");
    world
}

/// Returns the outputs that the Claim and the Repay spend.
fn submit_claim(world: &mut World) -> [OutPoint; 2] {
    let leaf = world.chain.take_connector();
    let claim = build_transaction([leaf], vec![build_open_output(0); 2]);
    let connector = OutPoint::new(claim.compute_txid(), 1);
    let mut repay = build_transaction([connector], vec![build_open_output(0)]);
    repay.input[0].sequence = Sequence::from_height(CLAIM_TIMEOUT_BLOCKS);
    let broadcasts = [Broadcast::new(Class::Routine, claim), Broadcast::new(Class::Exit, repay)];
    world.node.submit_broadcasts(broadcasts.map(|it| it.with_open_anchor(0)).into());
    [leaf, connector]
}

#[test]
fn payer_without_liquidity_confirms_its_oldest_claims_and_their_repays() {
    for traffic_rate in [1_000, 50_000, 1_000_000] {
        let mut world = pay_all_liquidity(traffic_rate);
        let claims: Vec<_> = (0..600).map(|_| submit_claim(&mut world)).collect();
        world.run_blocks(u32::from(CLAIM_TIMEOUT_BLOCKS) + 2);
        let [claim_count, repay_count] =
            [0, 1].map(|index| claims.iter().filter(|it| world.is_spent(&it[index])).count());
        println!("traffic_rate {traffic_rate}: {claim_count} Claims and {repay_count} Repays");
        assert!(world.is_spent(&claims[0][1]), "no Repay at traffic_rate {traffic_rate}");
    }
}
