use std::ops::Range;

use tokio::sync::mpsc;
use tovana_protocol::{
    Action, Address, FormatVersion, Operation, OperationId, Signature, SignedAction, encode,
};

use super::admission::{Candidate, Readiness};
use super::selection::build_segment;
use super::*;

fn build_pending(sender: u8, nonce: u64, arrival: Instant) -> Pending {
    build_variant(sender, nonce, 0, arrival)
}

pub(super) fn build_variant(sender: u8, nonce: u64, variant: u8, arrival: Instant) -> Pending {
    let encoded = encode(&Operation::from(SignedAction {
        version: FormatVersion::V1,
        network_prefix: [0; 4],
        sender: Address([sender; 32]),
        nonce,
        action: Action::Leave,
        signature: Signature([variant; 64]),
    }));
    Pending::decode(OperationId::from_encoded(&encoded), encoded, arrival).unwrap()
}

/// The account's own nonce is its lowest in the mempool, or 0. Returns the number of refusals.
fn submit(mempool: &Mempool, sender: u8, nonces: Range<u64>, arrival: Instant) -> usize {
    let account_nonce = list_slots(mempool, &[])
        .iter()
        .filter(|slot| slot.0 == sender)
        .map(|slot| slot.1)
        .min()
        .unwrap_or(0)
        .min(nonces.start);
    let build_candidate = |nonce| Candidate {
        pending: build_pending(sender, nonce, arrival),
        waiter: Waiter { index: 0, outcomes: mpsc::unbounded_channel().0 },
        readiness: if nonce == account_nonce {
            Readiness::Executable
        } else {
            Readiness::Ahead { account_nonce }
        },
    };
    mempool.insert_owned(nonces.map(build_candidate).collect())
}

fn list_slots(mempool: &Mempool, ancestor_views: &[u64]) -> Vec<(u8, u64)> {
    let candidates = mempool.list_candidates(ancestor_views).operations;
    candidates.iter().map(|each| each.get_slot()).map(|(key, nonce)| (key.0[0], nonce)).collect()
}

#[test]
fn a_later_sender_overtakes_a_burst_and_nonces_stay_in_order() {
    let (mempool, start) = (Mempool::new(10_000), Instant::now());
    submit(&mempool, 1, 500..1_000, start);
    submit(&mempool, 1, 0..500, start + Duration::from_millis(1));
    submit(&mempool, 2, 0..1, start + Duration::from_millis(2));
    let mut slots = list_slots(&mempool, &[]);
    assert_eq!(slots.remove(64), (2, 0));
    assert!(slots.into_iter().eq((0..1_000).map(|nonce| (1, nonce))));
}

#[test]
fn a_proposed_operation_is_a_candidate_only_on_another_branch() {
    let mempool = Mempool::new(10_000);
    submit(&mempool, 1, 0..3, Instant::now());
    let mut proposed = mempool.list_candidates(&[]).operations;
    proposed[2] = Arc::new(build_pending(9, 0, Instant::now()));
    let segment = build_segment(&proposed);
    assert_eq!(mempool.mark_proposed(7, &segment), [true, true, false]);
    assert_eq!(list_slots(&mempool, &[7, 6]), [(1, 2)]);
    assert_eq!(list_slots(&mempool, &[6]), [(1, 0), (1, 1), (1, 2)]);

    mempool.remove_executed(0, [segment].iter());
    assert_eq!((list_slots(&mempool, &[]), mempool.count_operations()), (vec![(1, 2)], 1));
}

#[test]
fn a_sender_that_fills_the_mempool_leaves_room_for_others_and_no_nonce_gap() {
    let (mempool, now) = (Mempool::new(850), Instant::now());
    assert_eq!(submit(&mempool, 1, 0..2_000, now), 1_200);
    assert_eq!(submit(&mempool, 2, 0..40, now), 0);
    assert_eq!(submit(&mempool, 1, 0..800, now), 0, "a repeated operation needs no room");
    mempool.remove_executed(
        0,
        [build_segment(&mempool.list_candidates(&[]).operations[..200])].iter(),
    );
    assert_eq!(submit(&mempool, 1, 801..810, now), 9);
    assert_eq!(submit(&mempool, 1, 800..810, now), 0);
}

#[test]
fn no_operation_that_follows_a_refusal_or_exceeds_the_room_reaches_verification() {
    let (mempool, now) = (Mempool::new(850), Instant::now());
    let screen = |slots: Vec<(u8, u64)>| {
        let build = |(sender, nonce)| {
            let waiter = Waiter { index: 0, outcomes: mpsc::unbounded_channel().0 };
            (build_pending(sender, nonce, now), waiter)
        };
        let mut operations = slots.into_iter().map(build).collect();
        mempool.screen_owned(&mut operations, |_| 5);
        let slots = operations.into_iter().map(|(pending, _)| pending.get_slot());
        Vec::from_iter(slots.map(|(sender, nonce)| (sender.0[0], nonce)))
    };
    assert_eq!(screen(vec![(1, 7)]), [(1, 7)], "an idle node takes nonces in any order");

    let burst = (5..2_000).map(|nonce| (1, nonce));
    let others = [(2, 7), (2, 8), (3, 4), (3, 5), (3, 6), (3, 8)];
    let passed = screen(burst.chain(others).collect());
    assert_eq!(passed[799..], [(1, 804), (3, 4), (3, 5), (3, 6)]);
}

/// Submits one operation of an account with the nonce 0, while the congestion limit is 2,048.
/// Returns whether it is admitted.
fn submit_in_congestion(mempool: &Mempool, sender: u8, nonce: u64) -> bool {
    let (now, mut sample) = (Instant::now(), CommitSample::default());
    sample.add_operation(0, Some(Duration::from_secs(2)));
    // The times are in the future, so that the congestion lasts on a slow machine.
    let start_congestion = || {
        let mut congestion = Congestion::new(mempool.max_owned_weight);
        let times = [3_600, 3_601].map(|seconds| now + Duration::from_secs(seconds));
        times.iter().for_each(|time| congestion.record_commit(&sample, *time));
        congestion.record_refusal(times[1]);
        *mempool.congestion.lock() = congestion;
    };
    let waiter = Waiter { index: 0, outcomes: mpsc::unbounded_channel().0 };
    let mut operations = vec![(build_pending(sender, nonce, now), waiter)];
    start_congestion();
    mempool.screen_owned(&mut operations, |_| 0);
    let Some((pending, waiter)) = operations.pop() else { return false };
    let readiness =
        if nonce == 0 { Readiness::Executable } else { Readiness::Ahead { account_nonce: 0 } };
    start_congestion();
    mempool.insert_owned(vec![Candidate { pending, waiter, readiness }]) == 0
}

#[test]
fn a_congested_node_admits_a_pipeline_in_any_order_from_a_bounded_reserve() {
    let (mempool, now) = (Mempool::new(65_536), Instant::now());
    submit(&mempool, 1, 0..3_000, now);
    let count_admitted = |sender, nonces: Range<u64>| {
        nonces.rev().filter(|nonce| submit_in_congestion(&mempool, sender, *nonce)).count()
    };
    assert_eq!(count_admitted(1, 3_000..3_100), 0, "the busiest sender has used the reserve");
    assert_eq!(count_admitted(2, 0..30), 30, "retries were refused");
    assert_eq!(count_admitted(3, 1..8), 0, "a short pipeline has used the reserve");
    assert_eq!(count_admitted(4, 1..2_000), 511);
    (5..30).for_each(|sender| _ = count_admitted(sender, 1..512));
    mempool.limit_gapped(Instant::now(), |_| 0);
    let weights = mempool.stripes.sum_weights();
    assert_eq!((weights.reserved, weights.get_backlog()), (1_024, 3_001));
    assert_eq!(count_admitted(99, 0..1), 1, "the reserve has displaced a first operation");

    let segment = build_segment(&mempool.list_candidates(&[]).operations);
    mempool.remove_executed(0, [segment].iter());
    assert_eq!(mempool.stripes.sum_weights().reserved, 0);
}

#[test]
fn operations_behind_nonce_gaps_leave_room_for_executable_ones() {
    let (mempool, now) = (Mempool::new(1_000), Instant::now());
    let submit_descending = |sender, count| {
        let build_candidate = |nonce| Candidate {
            pending: build_pending(sender, nonce, now),
            waiter: Waiter { index: 0, outcomes: mpsc::unbounded_channel().0 },
            readiness: Readiness::Ahead { account_nonce: 0 },
        };
        mempool.insert_owned((1..=count).rev().map(build_candidate).collect())
    };
    submit_descending(1, 1_000);
    assert_eq!(submit_descending(2, 5), 0, "one sender has filled the pool behind gaps");
    (3..99).for_each(|sender| _ = submit_descending(sender, 100));
    assert_eq!(mempool.count_operations(), 250);
    assert_eq!(submit(&mempool, 100, 0..500, now), 0);
}

#[test]
fn a_gap_that_opens_later_counts_toward_the_same_limit() {
    let (mempool, now) = (Mempool::new(1_000), Instant::now());
    assert_eq!(submit(&mempool, 1, 0..900, now), 0);
    mempool.limit_gapped(now, |_| 0);
    assert_eq!(mempool.count_operations(), 900);
    let first_slot = (Address([1; 32]), 0);
    mempool.stripes.lock_stripe(first_slot).remove(first_slot);
    mempool.limit_gapped(now, |_| 0);
    assert!(list_slots(&mempool, &[]).into_iter().eq((1..=250).map(|nonce| (1, nonce))));
    mempool.limit_gapped(now, |_| 1);
    assert_eq!(mempool.stripes.sum_weights().gapped, 0);
}

#[test]
fn a_leader_tries_few_of_the_operations_that_one_peer_forwards_behind_gaps() {
    let (mempool, now) = (Mempool::new(1_000), Instant::now());
    let forward = |nonces: Range<u64>| {
        for sender in 0..=u8::MAX {
            let build = |nonce| (Address([9; 32]), Arc::new(build_pending(sender, nonce, now)));
            mempool.insert_forwarded(nonces.clone().map(build).collect(), |_| 0);
        }
    };
    // The first sender of each stripe uses up the peer's reserved room.
    forward(1..101);
    assert!(list_slots(&mempool, &[]).len() <= 100 * stripes::STRIPE_COUNT);
    forward(0..1);
    assert_eq!(list_slots(&mempool, &[]).len(), 256 * 101);
}

#[test]
fn an_operation_that_failed_in_a_block_is_no_candidate_until_its_gap_closes() {
    let (mempool, now) = (Mempool::new(1_000), Instant::now());
    let forward = |sender, nonce| {
        let pending = Arc::new(build_pending(sender, nonce, now));
        mempool.insert_forwarded(vec![(Address([9; 32]), Arc::clone(&pending))], |_| 0);
        pending
    };
    let gap = LedgerError::NonceGap { nonce: 1, expected: 0 };
    mempool.record_failure(&forward(1, 1), &gap);
    mempool.record_failure(&forward(2, 1), &gap);
    mempool.record_failure(&forward(3, 0), &LedgerError::ZeroAmount);
    forward(1, 2);
    assert_eq!((list_slots(&mempool, &[]), mempool.count_operations()), (vec![], 3));

    forward(1, 0);
    mempool.remove_executed(0, [build_segment(&[Arc::new(build_pending(2, 0, now))])].iter());
    assert_eq!(list_slots(&mempool, &[]), [(2, 1), (1, 0), (1, 1), (1, 2)]);
}

/// The owners of the forwarded operation object to a leader that leaves it out.
#[test]
fn a_failing_operation_keeps_no_forwarded_one_from_the_leader() {
    let (mempool, now) = (Mempool::new(1_000), Instant::now());
    submit(&mempool, 1, 0..1, now);
    let failing = build_pending(1, 0, now).operation;
    let mut forwarded = vec![(Address([9; 32]), build_variant(1, 0, 1, now))];
    mempool.screen_forwarded(&mut forwarded, |operation| *operation == failing);
    assert!(!forwarded.is_empty(), "the leader dropped an executable operation");
}
