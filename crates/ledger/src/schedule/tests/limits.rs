//! Each limit holds at its bound, and refuses the next value.

use tovana_protocol::base::PostedSegments;
use tovana_protocol::{MAX_OPERATION_BYTES, MAX_SEGMENT_OPERATIONS, SegmentError, merkle};

use super::*;

/// Demands a checkpoint of `segments`, and answers with one post of all of them.
fn post_segments(segments: Vec<Segment>) -> Result<(), ScheduleError> {
    let mut fixture = Fixture::new();
    segments.iter().for_each(|segment| fixture.quorum.append_segment(segment.clone()));
    fixture.post_checkpoint(0).unwrap();
    fixture.demand(WATCHER_SEED, 0).unwrap();
    let proof = merkle::RangeProof::default();
    let post = PostedSegments { checkpoint_index: 0, first_segment_index: 0, segments, proof };
    fixture.observe(Tag::PostedSegments(post))
}

fn build_segment(operation_count: usize, operation_bytes: usize) -> Segment {
    Segment::Operations(vec![vec![0; operation_bytes]; operation_count])
}

#[test]
fn post_is_limited_in_segments_and_operations() {
    for segments in [
        vec![build_segment(1, 0); MAX_POST_SEGMENTS],
        vec![
            build_segment(MAX_SEGMENT_OPERATIONS, 0);
            MAX_POST_OPERATIONS / MAX_SEGMENT_OPERATIONS
        ],
    ] {
        assert_eq!(post_segments(segments.clone()), Ok(()));
        let result = post_segments([segments, vec![build_segment(1, 0)]].concat());
        assert!(matches!(result, Err(ScheduleError::OversizedPost { .. })));
    }
    assert_eq!(
        post_segments(vec![build_segment(0, 0)]),
        Err(SegmentError::OperationCount(0).into())
    );
}

#[test]
fn packing_stops_at_a_gap_and_at_each_limit() {
    let count_packed = |segment: Segment, stride| {
        let log = merkle::Tree::from_iter([segment.compute_digest(); 40]);
        let mut segments = (0..40).step_by(stride).map(|index| (index, segment.clone())).peekable();
        pack_post(0, &log, &mut segments).unwrap().segments.len()
    };
    assert_eq!(count_packed(build_segment(1, 0), 2), 1);
    assert_eq!(count_packed(build_segment(1, MAX_OPERATION_BYTES), 1), 23);
    assert_eq!(count_packed(build_segment(MAX_SEGMENT_OPERATIONS, 0), 1), 32);
}

#[test]
fn segments_of_an_earlier_checkpoint_answer_no_demand() {
    let mut fixture = Fixture::new();
    fixture.post_checkpoint(1).unwrap();
    fixture.advance_to(11);
    fixture.post_checkpoint(2).unwrap();
    fixture.demand(WATCHER_SEED, 1).unwrap();
    let post = Tag::PostedSegments(fixture.quorum.build_posts(1, 0..3).remove(0));
    assert_eq!(fixture.observe(post), Err(ScheduleError::WrongSegments(0)));
}

#[test]
fn forged_or_late_demand_has_no_effect() {
    let mut fixture = Fixture::new();
    fixture.post_checkpoint(1).unwrap();
    fixture.demand(WATCHER_SEED, 0).unwrap();
    fixture.advance_to(11);
    fixture.post_checkpoint(1).unwrap();
    let watcher = derive_key(WATCHER_SEED).get_address();
    let signed = WatcherDemand::sign(&fixture.genesis.compute_network_id(), &derive_key(0), 1, 1);
    let forged = Tag::WatcherDemand(WatcherDemand { watcher, ..signed });
    assert_eq!(fixture.observe(forged), Err(ScheduleError::NotAWatcher(watcher)));
    fixture.advance_to(11 + WINDOW);
    fixture.demand(WATCHER_SEED, 1).unwrap();
    assert_eq!(get_checkpoint(&fixture.store, 1).unwrap().availability, Availability::NotDemanded);
}

#[test]
fn checkpoint_must_add_both_a_segment_and_weight() {
    let mut fixture = Fixture::new();
    fixture.quorum.header.byte_count = 1_000;
    fixture.post_checkpoint(1).unwrap();
    let weight = weigh_log(&fixture.quorum.header);
    fixture.advance_to(11);
    fixture.quorum.header.byte_count += 1;
    assert_eq!(fixture.post_checkpoint(0), Err(ScheduleError::NotAnExtension { segment_count: 1 }));
    fixture.quorum.append_segment(build_segment(1, 0));
    fixture.quorum.header.byte_count -= weigh_log(&fixture.quorum.header) - weight;
    assert_eq!(fixture.post_checkpoint(0), Err(ScheduleError::NotAnExtension { segment_count: 2 }));
}

#[test]
fn unsettled_data_may_reach_each_limit() {
    let mut fixture = Fixture::new();
    let limit = fixture.genesis.parameters.get_max_unsettled_bytes();
    fixture.quorum.header.byte_count = limit / 8 * 7;
    assert_eq!(fixture.check_receipts(), Ok(()));
    fixture.quorum.append_segment(build_segment(1, 0));
    fixture.quorum.header.byte_count += limit - weigh_log(&fixture.quorum.header);
    assert_eq!(fixture.post_checkpoint(0), Ok(()));
}

#[test]
fn at_most_4096_checkpoints_are_pending() {
    let mut fixture = Fixture::new();
    let mut schedule = Schedule::load(&fixture.store);
    (schedule.checkpoints.start, schedule.checkpoints.end) = (10, 10 + 4_095);
    schedule.save(&mut fixture.store);
    fixture.post_checkpoint(1).unwrap();
    fixture.advance_to(11);
    assert_eq!(fixture.post_checkpoint(1), Err(ScheduleError::TooManyCheckpoints(4_096)));
}

#[test]
fn receipts_stop_when_the_latest_settlement_reaches_the_inclusion_deadline() {
    let mut fixture = Fixture::new();
    fixture.observe(Tag::Operations(Vec::new())).unwrap();
    let height = 10 + TIMEOUT - (WINDOW / 4 + WINDOW + DELAY);
    fixture.advance_to(height - 1);
    assert_eq!(fixture.check_receipts(), Ok(()));
    fixture.advance_to(height);
    let deadline = BaseHeight(10 + TIMEOUT);
    assert_eq!(fixture.check_receipts(), Err(Suspension::ForcedProgressNear { deadline }));
}

#[test]
fn block_with_several_posted_operations_is_queued_once() {
    let mut fixture = Fixture::new();
    (0..2).for_each(|_| fixture.observe(Tag::Operations(Vec::new())).unwrap());
    assert_eq!(Schedule::load(&fixture.store).posted_heights.to_range(), 0..1);
}

#[test]
fn resumption_waits_for_the_backlog_of_forced_imports() {
    let mut fixture = Fixture::new();
    let progress = fixture.advance_to(4 * TIMEOUT);
    let has_settled = |height| progress.has_settled(Origin::ForcedImport(BaseHeight(height)));
    assert_eq!([64, 65].map(has_settled), [true, false]);

    let until = fixture.advance_to(4 * TIMEOUT + 1).height;
    fixture.quorum.append_segment(Segment::Import(progress.height));
    fixture.post_checkpoint(0).unwrap();
    assert_eq!(fixture.advance_to(until.0 + 100).mode, Mode::Resuming { until });
    assert_eq!(fixture.advance_to(until.0 + 200).mode, Mode::Normal);
}

#[test]
fn later_checkpoint_is_priced_and_posted_by_its_own_segments() {
    let mut fixture = Fixture::new();
    fixture.post_checkpoint(3).unwrap();
    // Each segment has 13 bytes, and takes 1/1,024 of a post.
    let weight = 3 * (13 + 380);
    fixture.advance_to(11);
    fixture.post_checkpoint(3).unwrap();
    fixture.demand(WATCHER_SEED, 1).unwrap();
    fixture.observe(Tag::PostedSegments(fixture.quorum.build_posts(1, 3..6).remove(0))).unwrap();
    let checkpoint = get_checkpoint(&fixture.store, 1).unwrap();
    assert_eq!(
        (checkpoint.get_data_weight(), checkpoint.availability),
        (weight, Availability::Posted)
    );
    let posted_indexes = (0..8).filter(|index| is_segment_posted(&fixture.store, 1, *index));
    assert_eq!(Vec::from_iter(posted_indexes), [3, 4, 5]);
}

#[test]
fn checkpoint_that_fills_one_height_does_not_carry_over() {
    let mut fixture = Fixture::new();
    fixture.post_checkpoint(MAX_SEGMENTS_PER_HEIGHT as u32).unwrap();
    fixture.advance_to(10 + WINDOW);
    assert_eq!(list_pending_checkpoints(&fixture.store).count(), 0);
}

#[test]
fn posted_operation_keeps_its_deadline_when_an_earlier_one_is_covered() {
    let mut fixture = Fixture::new();
    for height in [10, 11] {
        fixture.advance_to(height);
        fixture.observe(Tag::Operations(Vec::new())).unwrap();
    }
    fixture.quorum.append_segment(Segment::Import(BaseHeight(10)));
    fixture.post_checkpoint(0).unwrap();
    let since = BaseHeight(11 + TIMEOUT);
    assert_eq!(fixture.advance_to(since.0).mode, Mode::Forced { since });
}
