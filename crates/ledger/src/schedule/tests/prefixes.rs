//! The prefix rule of era 3.

use tovana_protocol::base::PrefixSegments;

use super::*;
use crate::cost::MAX_HEIGHT_COST;

const VOID_HEIGHT: u32 = 10 + WINDOW + DELAY + 1;

impl Fixture {
    /// Returns era 3 at height 11 with a demanded checkpoint of height 10, and the quorum as it was
    /// at each of `segment_counts`. The checkpoint has one segment more than the last of them.
    fn with_withheld_checkpoint<const N: usize>(segment_counts: [u64; N]) -> (Self, [Quorum; N]) {
        let mut fixture = Self::from_era(Era::NEWEST);
        let prefixes = segment_counts.map(|count| {
            for index in fixture.quorum.header.segment_count..count {
                fixture
                    .quorum
                    .append_segment(Segment::Operations(vec![index.to_le_bytes().into()]));
            }
            fixture.quorum.clone()
        });
        fixture.post_checkpoint(1).unwrap();
        fixture.advance_to(11);
        fixture.demand(WATCHER_SEED, 0).unwrap();
        (fixture, prefixes)
    }

    fn build_prefix_tags(&self, prefix: &Quorum) -> Vec<Tag> {
        prefix.build_prefix_tags(&list_pending_checkpoints(&self.store).next().unwrap())
    }

    fn post_prefix(&mut self, prefix: &Quorum) -> Result<(), ScheduleError> {
        self.build_prefix_tags(prefix).into_iter().try_for_each(|tag| self.observe(tag))
    }
}

/// A faulty operator holds the only copy of the last block, and checkpoints it after each void.
#[test]
fn withheld_block_keeps_no_earlier_segment_from_settling() {
    let mut fixture = Fixture::from_era(Era::NEWEST);
    let [available, withheld] = [1, 2].map(|byte| {
        fixture.quorum.append_segment(Segment::Operations(vec![vec![byte]]));
        fixture.quorum.clone()
    });
    for void_count in 0..3 {
        let height = 10 + void_count * (WINDOW + DELAY + 1);
        let is_first = void_count == 0;
        let result = fixture.observe(Tag::Checkpoint(available.sign_checkpoint(0).into()));
        assert_eq!(result.is_ok(), is_first);
        fixture.observe(Tag::Checkpoint(withheld.sign_checkpoint(0).into())).unwrap();
        fixture.advance_to(height + 1);
        let index = list_pending_checkpoints(&fixture.store).next().unwrap().index;
        fixture.demand(WATCHER_SEED, index).unwrap();
        assert_eq!(fixture.post_prefix(&available).is_ok(), is_first);
        assert_eq!(fixture.advance_to(height + WINDOW + DELAY + 1).segment_count, 1);
    }
}

#[test]
fn longest_fully_posted_prefix_settles_at_the_void() {
    let (mut fixture, [short, long, partial]) =
        Fixture::with_withheld_checkpoint([2, 1_500, 1_600]);
    fixture.post_checkpoint(1).unwrap();
    let [long_tags, partial_tags] = [&long, &partial].map(|it| fixture.build_prefix_tags(it));
    for tag in [0, 2, 2].map(|index| &long_tags[index]).into_iter().chain(&partial_tags[..2]) {
        fixture.observe(tag.clone()).unwrap();
    }
    let header_digest = long.header.compute_digest();
    let is_posted = |index| is_prefix_segment_posted(&fixture.store, 0, &header_digest, index);
    assert_eq!([1_023, 1_024].map(is_posted), [false, true]);
    let availability = get_prefix(&fixture.store, 0, &header_digest).unwrap().availability;
    assert_eq!(availability, Availability::Demanded { missing_count: 1_024 });
    assert_eq!(get_longest_posted_prefix(&fixture.store, 0), None);

    assert_eq!(fixture.advance_to(VOID_HEIGHT - 1).segment_count, 0);
    fixture.observe(long_tags[1].clone()).unwrap();
    fixture.post_prefix(&short).unwrap();
    assert_eq!(get_longest_posted_prefix(&fixture.store, 0).unwrap().segment_count, 1_500);
    assert_eq!(fixture.advance_to(VOID_HEIGHT).segment_count, 1_500);
    assert_eq!(get_admitted_position(&fixture.store).log.compute_root(), long.header.log_root);
    assert_eq!(list_pending_checkpoints(&fixture.store).count(), 0);
    assert_eq!(fixture.observe(partial_tags[2].clone()), Err(ScheduleError::NotDemanded(0)));

    fixture.post_checkpoint(0).unwrap();
    assert_eq!(fixture.advance_to(VOID_HEIGHT + WINDOW).segment_count, 1_602);
}

#[test]
fn posted_checkpoint_settles_whole_despite_a_posted_prefix() {
    let (mut fixture, [short, long]) = Fixture::with_withheld_checkpoint([1, 2]);
    fixture.post_prefix(&short).unwrap();
    fixture.observe(Tag::PostedSegments(fixture.quorum.build_posts(0, 0..3).remove(0))).unwrap();
    assert_eq!(fixture.post_prefix(&long), Err(ScheduleError::NotDemanded(0)));
    assert_eq!(fixture.advance_to(10 + WINDOW).segment_count, 3);
}

#[test]
fn prefix_needs_a_demand_and_an_admissible_shorter_header() {
    let (mut fixture, [prefix]) = Fixture::with_withheld_checkpoint([2]);
    let result = fixture.post_prefix(&fixture.quorum.clone());
    assert_eq!(result, Err(ScheduleError::NotANewPrefix { index: 0, segment_count: 3 }));

    let mut importing = prefix.clone();
    importing.header.base_height = BaseHeight(11);
    assert_eq!(fixture.post_prefix(&importing), Err(ScheduleError::FutureImport(BaseHeight(11))));
    let mut oversized = prefix.clone();
    oversized.header.byte_count = fixture.genesis.parameters.get_max_unsettled_bytes();
    let result = fixture.post_prefix(&oversized);
    assert!(matches!(result, Err(ScheduleError::TooMuchUnsettledData { .. })));
    let mut strangers = prefix.clone();
    strangers.replace_keys((10..14).map(derive_key).collect());
    assert!(matches!(fixture.post_prefix(&strangers), Err(ScheduleError::WrongCommittee { .. })));
    fixture.ledger_committee = Some((10..14).map(|it| derive_key(it).get_address()).collect());
    assert!(matches!(fixture.post_prefix(&prefix), Err(ScheduleError::UnseatedCommittee(_))));
    fixture.ledger_committee = None;

    let tags = fixture.build_prefix_tags(&prefix);
    let Tag::Prefix(mut uncertified) = tags[0].clone() else { unreachable!() };
    uncertified.checkpoint.certified_header.certificate.votes.truncate(2);
    let result = fixture.observe(Tag::Prefix(uncertified));
    assert!(matches!(result, Err(ScheduleError::Certificate(_))));
    fixture.post_checkpoint(1).unwrap();
    let undemanded = get_checkpoint(&fixture.store, 1).unwrap();
    let result = fixture.observe(fixture.quorum.build_prefix_tags(&undemanded).remove(0));
    assert_eq!(result, Err(ScheduleError::NotDemanded(1)));

    let header_digest = prefix.header.compute_digest();
    assert_eq!(fixture.observe(tags[1].clone()), Err(ScheduleError::UnknownPrefix(header_digest)));
    fixture.observe(tags[0].clone()).unwrap();
    let post = fixture.quorum.build_posts(0, 0..3).remove(0);
    let result = fixture.observe(Tag::PrefixSegments(PrefixSegments { header_digest, post }));
    assert_eq!(result, Err(ScheduleError::WrongSegments(0)));
    fixture.observe(tags[1].clone()).unwrap();
    // Naming it again would reset its count of missing segments.
    let result = fixture.observe(tags[0].clone());
    assert_eq!(result, Err(ScheduleError::NotANewPrefix { index: 0, segment_count: 2 }));
    assert_eq!(fixture.advance_to(VOID_HEIGHT).segment_count, 2);
}

#[test]
fn prefix_of_a_fork_cannot_be_posted() {
    let mut fixture = Fixture::from_era(Era::NEWEST);
    let mut fork = fixture.quorum.clone();
    (1..=3).for_each(|height| fork.append_segment(Segment::Import(BaseHeight(height))));
    fixture.post_checkpoint(2).unwrap();
    fixture.advance_to(11);
    fixture.post_checkpoint(2).unwrap();
    fixture.advance_to(12);
    fixture.demand(WATCHER_SEED, 1).unwrap();
    fixture.advance_to(10 + WINDOW);
    assert_eq!(fixture.post_prefix(&fork), Err(ScheduleError::WrongSegments(2)));
    assert_eq!(fixture.advance_to(VOID_HEIGHT + 1).segment_count, 2);
}

/// The checkpoint declares fewer bytes and imports than its prefix does.
#[test]
fn prefix_is_metered_by_its_own_header_under_a_new_index() {
    let (mut fixture, [mut prefix]) = Fixture::with_withheld_checkpoint([1]);
    prefix.header.byte_count = count_bytes_of_cost(Era::NEWEST, 2 * MAX_HEIGHT_COST);
    prefix.header.base_height = BaseHeight(9);
    fixture.post_prefix(&prefix).unwrap();
    assert_eq!(fixture.advance_to(VOID_HEIGHT + 1).segment_count, 0);
    let pending = list_pending_checkpoints(&fixture.store).map(|it| (it.index, it.log_root));
    assert!(pending.eq([(1, prefix.header.log_root)]));
    fixture.demand(WATCHER_SEED, 1).unwrap();
    let progress = fixture.advance_to(VOID_HEIGHT + 2);
    assert_eq!((progress.segment_count, progress.covered_height), (1, BaseHeight(9)));
}

/// In each round, a stranger names and posts 20 prefixes of a checkpoint that then becomes void.
#[test]
fn prefixes_of_void_checkpoints_leave_a_bounded_number_of_records() {
    let count_added_records = |prefix_count: u64| {
        let mut fixture = Fixture::from_era(Era::NEWEST);
        let mut record_counts = Vec::new();
        for round in 0..5 {
            let height = 10 + round * (WINDOW + DELAY + 1);
            (0..200).for_each(|_| fixture.quorum.append_segment(Segment::Operations(vec![vec![]])));
            let mut prefix = fixture.quorum.clone();
            fixture.post_checkpoint(1).unwrap();
            fixture.advance_to(height + 1);
            let index = list_pending_checkpoints(&fixture.store).next().unwrap().index;
            fixture.demand(WATCHER_SEED, index).unwrap();
            for view in 0..prefix_count {
                prefix.header.view = view;
                fixture.post_prefix(&prefix).unwrap();
            }
            let progress = fixture.advance_to(height + WINDOW + DELAY + 1);
            assert_eq!(progress.segment_count, prefix.header.segment_count);
            record_counts.push(fixture.store.len());
        }
        record_counts[4] - record_counts[0]
    };
    // Segments 0 to 199 and 804 to 1,003 both span two words of a bitmap.
    assert_eq!(count_added_records(20), count_added_records(1));
}
