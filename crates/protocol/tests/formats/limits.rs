//! Amounts and segments at their bounds.

use tovana_protocol::{
    Amount, MAX_OPERATION_BYTES, MAX_SEGMENT_OPERATIONS, Segment, SegmentError, encode,
};

#[test]
fn amounts_never_wrap() {
    let [one, two, three, max] = [1, 2, 3, u64::MAX].map(Amount);
    assert_eq!([two.checked_add(one), max.checked_add(one)], [Some(three), None]);
    assert_eq!([three.checked_sub(one), one.checked_sub(two)], [Some(two), None]);
    assert_eq!([one.checked_mul(3), max.checked_mul(2)], [Some(three), None]);
    assert_eq!([[one, two], [max, one]].map(Amount::checked_sum), [Some(three), None]);
    assert_eq!([two.saturating_add(one), max.saturating_add(one)], [three, max]);
    assert_eq!([three.saturating_sub(one), one.saturating_sub(two)], [two, Amount::ZERO]);
}

#[test]
fn segment_may_reach_each_limit() {
    let find_error = |lengths: &[usize]| {
        let segment = Segment::Operations(lengths.iter().map(|length| vec![0; *length]).collect());
        assert_eq!(segment.count_bytes(), encode(&segment).len());
        segment.check_limits().err()
    };
    assert_eq!(find_error(&[]), Some(SegmentError::OperationCount(0)));
    for excess in [0, 1] {
        let expect_error = |error| (excess > 0).then_some(error);
        let count = MAX_SEGMENT_OPERATIONS + excess;
        assert_eq!(find_error(&vec![0; count]), expect_error(SegmentError::OperationCount(count)));
        let length = MAX_OPERATION_BYTES + excess;
        assert_eq!(find_error(&[length]), expect_error(SegmentError::OperationSize(length)));
        // With its prefix each operation takes 1 KiB. The first leaves room for the segment's prefix.
        let mut lengths = [1_020; 128];
        lengths[0] = 1_015 + excess;
        assert_eq!(find_error(&lengths), expect_error(SegmentError::SegmentSize(131_072 + excess)));
    }
}
