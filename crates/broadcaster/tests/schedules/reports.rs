//! What the status shows while a move is at risk.

use tovana_broadcaster::testing::node::MIN_RESERVE;
use tovana_broadcaster::{BroadcastFailure, Class};

use crate::world::{CAPITAL, World};

#[test]
fn failed_uploads_are_reported_within_the_block_and_raise_no_fee() {
    let mut world = World::new(16, 1_000);
    world.node.is_upload_failing = true;
    world.submit_move();
    (0..3).for_each(|_| world.run_node());
    let status = world.node.machine.get_status();
    assert!(matches!(status.failure, Some(BroadcastFailure::Send { attempt_count: 3, .. })));
    assert_eq!(status.min_deadline_margin_blocks, Some(28));
    world.run_blocks(20);
    assert_eq!(world.node.machine.get_status().min_deadline_margin_blocks, Some(8));

    world.node.is_upload_failing = false;
    world.run_blocks(1);
    let status = world.node.machine.get_status();
    assert_eq!((status.failure, status.min_deadline_margin_blocks), (None, None));
    assert!(world.node.sum_fees(&world.chain, |_| true) <= 5_000);
}

#[test]
fn unaffordable_move_is_reported_with_most_of_its_time_left() {
    let mut world = World::new(16, CAPITAL);
    world.submit_move();
    world.run_blocks(10);
    let status = world.node.machine.get_status();
    assert!(status.balance < status.required_fee_reserve);
    assert!(matches!(
        status.failure,
        Some(BroadcastFailure::Unconfirmed { class: Class::Move, margin_blocks: 18, .. })
    ));
}

#[test]
fn payout_sets_no_margin_and_an_idle_node_still_requires_a_reserve() {
    let mut world = World::new(16, 0);
    assert_eq!(world.node.machine.get_status().required_fee_reserve.to_sat(), MIN_RESERVE);
    let payout = world.build_payout(1_000);
    world.node.submit_post(payout);
    for block_count in [0, 7] {
        world.run_blocks(block_count);
        assert_eq!(world.node.machine.get_status().min_deadline_margin_blocks, None);
    }
}
