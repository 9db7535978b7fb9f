use super::*;

const TIMEOUT: Duration = Duration::from_millis(200);

/// Operator 0 of seven, among which the leaders take turns in order.
struct Fixture {
    pacemaker: Pacemaker,
    now: Instant,
}

impl Fixture {
    fn new() -> Self {
        let now = Instant::now();
        Self { pacemaker: Pacemaker::new((0..7).collect(), 0, 2 * TIMEOUT, now), now }
    }

    fn enter_term(&mut self, term: u64) {
        self.pacemaker.enter_term(term, self.now);
    }

    fn fail_term(&mut self, term: u64) {
        self.enter_term(term);
        self.pacemaker.record_operations(term, 1, self.now);
        self.now += TIMEOUT * self.pacemaker.get_slowdown();
        self.pacemaker.record_nullification(term, self.now);
    }

    fn certify_blocks(&mut self, term: u64, interval: Duration, operation_count: usize) {
        self.enter_term(term);
        for _ in 0..SAMPLE_COUNT {
            self.now += interval;
            self.pacemaker.record_operations(term, operation_count, self.now);
        }
    }

    /// Runs a term with one block, which is final `delay` after its notarization.
    fn finalize_block(&mut self, term: u64, delay: Duration) {
        self.enter_term(term);
        self.pacemaker.record_notarization(term, term, true, self.now);
        self.now += delay;
        self.pacemaker.record_finalization(term, term, self.now);
    }

    fn list_suspects(&self) -> Vec<usize> {
        self.pacemaker.list_suspects().list_members().collect()
    }

    fn report_suspects(&mut self, reporters: Range<usize>, suspects: &[usize]) {
        for reporter in reporters {
            self.pacemaker.record_report(
                reporter,
                Report { suspects: suspects.iter().copied().collect(), is_lagging: false },
                self.now,
            );
        }
    }

    fn check_after(&self, delay: Duration) -> Deadline {
        self.pacemaker.check_deadline(self.now + delay)
    }
}

#[test]
fn deadlines_follow_the_median_interval() {
    for (interval, timeout) in [(TIMEOUT / 10, TIMEOUT), (TIMEOUT, 3 * TIMEOUT)] {
        let mut fixture = Fixture::new();
        fixture.certify_blocks(1, interval, 1);
        fixture.enter_term(2);
        assert_eq!(fixture.check_after(timeout / 2), Deadline { term: 2, ..Deadline::default() });
        let deadline = fixture.check_after(timeout);
        assert_eq!(deadline.unproposed_range.unwrap().end, fixture.now - timeout * 3 / 4);
        assert_eq!(deadline.waiting_limit, None);
        assert_eq!(fixture.check_after(2 * timeout).waiting_limit, Some(fixture.now));
    }
}

#[test]
fn only_a_busy_leader_may_leave_operations_out() {
    for (operation_count, is_excused) in [(1, false), (BUSY_BLOCK_OPERATIONS, true)] {
        let mut fixture = Fixture::new();
        fixture.certify_blocks(1, TIMEOUT / 10, operation_count);
        assert_eq!(fixture.check_after(Duration::ZERO).unproposed_range.is_none(), is_excused);
    }
}

#[test]
fn a_term_is_over_only_when_more_than_a_third_object() {
    let mut fixture = Fixture::new();
    fixture.enter_term(7);
    fixture.pacemaker.record_own_objection(8);
    assert_eq!(fixture.pacemaker.list_own_objections(), [8]);
    fixture.pacemaker.record_objection(8, 2);
    fixture.enter_term(8);
    for (operator, is_over) in [(2, false), (0, false), (3, true)] {
        fixture.pacemaker.record_objection(8, operator);
        assert_eq!(fixture.pacemaker.is_term_over(), is_over);
    }
    fixture.enter_term(9);
    assert!(!fixture.pacemaker.is_term_over());
}

#[test]
fn a_penalty_doubles_with_each_failure_until_it_is_forgotten() {
    let (mut fixture, mut term) = (Fixture::new(), 1);
    for (pause_turns, expected_turns) in [(0, 4), (0, 8), (1, 16), (31, 32), (0, 32), (32, 4)] {
        term += 7 * pause_turns;
        fixture.fail_term(term);
        let first_term = term;
        while fixture.list_suspects() == [1] {
            term += 7;
            fixture.enter_term(term);
        }
        assert_eq!((term - first_term) / 7, expected_turns);
    }
}

#[test]
fn offline_operators_and_long_penalties_come_first_among_the_suspects() {
    let mut fixture = Fixture::new();
    [1, 8, 9, 10].into_iter().for_each(|term| fixture.fail_term(term));
    assert_eq!(fixture.list_suspects(), [1, 3]);
    (1..6).for_each(|operator| fixture.pacemaker.record_heartbeat(operator, &[], fixture.now));
    fixture.pacemaker.detect_offline_operators(fixture.now);
    assert_eq!(fixture.list_suspects(), [1, 6]);
}

#[test]
fn a_leader_changes_an_exclusion_with_a_quorum_and_a_voter_accepts_over_a_third() {
    let none = Exclusions::default();
    let excluded = none.build_child(1, [6].into_iter().collect(), 7);
    let restored = excluded.build_child(1, OperatorSet::default(), 7);
    for (parent, child, suspects) in [(&none, &excluded, &[6][..]), (&excluded, &restored, &[])] {
        for reporter_count in 0..7 {
            let mut fixture = Fixture::new();
            fixture.report_suspects(0..reporter_count, suspects);
            let Fixture { pacemaker, now } = fixture;
            let expected = if reporter_count >= 5 { child } else { parent };
            assert_eq!(pacemaker.propose_exclusions(parent, 1), *expected);
            assert_eq!(pacemaker.supports_exclusions(parent, child, now), reporter_count >= 3);
        }
    }
}

#[test]
fn a_withdrawn_report_supports_a_change_only_briefly() {
    let (mut fixture, none) = (Fixture::new(), Exclusions::default());
    fixture.report_suspects(0..5, &[6]);
    let excluded = fixture.pacemaker.propose_exclusions(&none, 1);
    fixture.report_suspects(0..5, &[]);
    assert_eq!(fixture.pacemaker.propose_exclusions(&none, 1), none);
    let supports = |age| fixture.pacemaker.supports_exclusions(&none, &excluded, fixture.now + age);
    assert_eq!([SUPPORT_LIFETIME, 2 * SUPPORT_LIFETIME].map(supports), [true, false]);
}

#[test]
fn a_leader_without_heartbeats_is_skipped_unless_half_have_none() {
    for (online_operators, expected_terms) in [(1..4, vec![4, 5, 6]), (1..3, vec![])] {
        let Fixture { mut pacemaker, now } = Fixture::new();
        let now = now + 2 * HEARTBEAT_TIMEOUT;
        online_operators.for_each(|operator| pacemaker.record_heartbeat(operator, &[], now));
        pacemaker.detect_offline_operators(now);
        assert_eq!(pacemaker.list_own_objections(), expected_terms);
    }
}

#[test]
fn a_heartbeat_withdraws_objections_only_to_future_terms() {
    let Fixture { mut pacemaker, now } = Fixture::new();
    pacemaker.enter_term(1, now);
    (1..4).for_each(|operator| pacemaker.record_heartbeat(operator, &[1, 2], now));
    pacemaker.record_heartbeat(1, &[], now);
    assert!(pacemaker.is_term_over());
    pacemaker.enter_term(2, now);
    assert!(!pacemaker.is_term_over());
}

#[test]
fn a_failure_without_load_penalizes_nobody() {
    let mut fixture = Fixture::new();
    fixture.certify_blocks(1, TIMEOUT, 1);
    fixture.enter_term(2);
    fixture.pacemaker.record_nullification(2, fixture.now + LOAD_MEMORY);
    assert!(fixture.list_suspects().is_empty());
}

#[test]
fn a_leader_relies_only_on_a_predecessor_that_has_not_failed_it() {
    for (failed_terms, expected) in
        [(5..6, [true, true]), (6..7, [false, true]), (7..8, [true, true]), (6..8, [false, false])]
    {
        let mut fixture = Fixture::new();
        failed_terms.for_each(|term| fixture.fail_term(term));
        assert_eq!([14, 15].map(|term| fixture.pacemaker.trusts_predecessor(term)), expected);
    }
}

#[test]
fn a_closed_connection_skips_a_leader_until_its_next_heartbeat() {
    let Fixture { mut pacemaker, now } = Fixture::new();
    // Operator 6 has never connected, so it keeps the whole timeout.
    for (connected, expected_terms) in [(1..6, vec![]), (1..5, vec![5]), (1..6, vec![5])] {
        pacemaker.record_connections(connected.collect());
        pacemaker.detect_offline_operators(now);
        assert_eq!(pacemaker.list_own_objections(), expected_terms);
    }
    pacemaker.record_heartbeat(5, &[], now);
    pacemaker.detect_offline_operators(now);
    assert!(!pacemaker.should_skip(5));
}

#[test]
fn only_the_proposals_of_a_leader_that_went_offline_delay_the_vote_to_nullify() {
    for (connected, is_delayed) in [(1..7, false), (2..7, true)] {
        let Fixture { mut pacemaker, now } = Fixture::new();
        pacemaker.enter_term(1, now);
        pacemaker.record_connections((1..7).collect());
        pacemaker.record_connections(connected.collect());
        pacemaker.detect_offline_operators(now);
        (2..5).for_each(|operator| pacemaker.record_objection(1, operator));
        assert_eq!(pacemaker.should_nullify(|| true, now), !is_delayed);
        assert!(pacemaker.should_nullify(|| false, now));
        assert!(pacemaker.should_nullify(|| true, now + TIMEOUT));
    }
}

#[test]
fn a_silent_leader_is_skipped_sooner_after_a_failed_term() {
    for has_failed in [false, true] {
        let mut fixture = Fixture::new();
        let now = fixture.now + (SHORT_HEARTBEAT_TIMEOUT + HEARTBEAT_TIMEOUT) / 2;
        if has_failed {
            fixture.fail_term(1);
        }
        fixture.enter_term(2);
        (3..7).for_each(|operator| fixture.pacemaker.record_heartbeat(operator, &[], now));
        fixture.pacemaker.detect_offline_operators(now);
        assert_eq!(fixture.pacemaker.should_skip(2), has_failed);
    }
}

#[test]
fn a_distant_quorum_lengthens_the_block_interval_although_finality_follows_at_once() {
    let mut fixture = Fixture::new();
    (1..4).for_each(|term| fixture.finalize_block(term, Duration::from_millis(10)));
    for (round_trip_ms, expected_ms) in [(2, 10), (40, 40), (200, 60)] {
        fixture.pacemaker.set_quorum_round_trip(Duration::from_millis(round_trip_ms));
        assert_eq!(fixture.pacemaker.get_block_interval().as_millis(), expected_ms);
    }
}

#[test]
fn a_first_block_halves_the_wait_for_the_certification_of_its_parent() {
    let mut fixture = Fixture::new();
    (1..4).for_each(|term| fixture.finalize_block(term, TIMEOUT));
    for (age_ms, expected_ms) in [(80, 60), (200, 100), (10_000, 120)] {
        fixture.pacemaker.set_certification_age(Duration::from_millis(age_ms));
        assert_eq!(fixture.pacemaker.get_handoff_interval().as_millis(), expected_ms);
    }
}

#[test]
fn two_failing_neighbours_leave_the_slowdown_at_1() {
    let mut fixture = Fixture::new();
    for term in 1..7 * 40 {
        match term % 7 {
            1 | 2 => fixture.fail_term(term),
            _ => fixture.enter_term(term),
        }
        assert_eq!(fixture.pacemaker.get_slowdown(), 1, "in term {term}");
    }
}

#[test]
fn slowdown_doubles_every_6_failures_with_40_operators() {
    let now = Instant::now();
    let mut fixture =
        Fixture { pacemaker: Pacemaker::new((0..40).collect(), 0, 2 * TIMEOUT, now), now };
    for term in 1..=12 {
        fixture.fail_term(term);
        assert_eq!(fixture.pacemaker.get_slowdown(), 1 << (term / 6), "in term {term}");
    }
}

#[test]
fn timeouts_grow_while_every_term_fails_and_shrink_afterwards() {
    let mut fixture = Fixture::new();
    for term in 1..100 {
        fixture.fail_term(term);
        assert!(fixture.list_suspects().len() <= 2);
    }
    assert_eq!(fixture.pacemaker.get_slowdown(), MAX_SLOWDOWN);
    // A block every 3 s needs timeouts of more than 4 times 400 ms.
    for (terms, interval, slowdown) in [(100..120, 15 * TIMEOUT, 8), (120..140, TIMEOUT, 1)] {
        for term in terms {
            fixture.enter_term(term);
            for _ in 0..8 {
                fixture.now += interval;
                fixture.pacemaker.record_finalization(0, term, fixture.now);
            }
        }
        assert_eq!(fixture.pacemaker.get_slowdown(), slowdown);
    }
}

#[test]
fn a_slow_disk_lengthens_the_deadlines_before_any_term_fails() {
    let mut fixture = Fixture::new();
    fixture.enter_term(1);
    for (sync_ms, is_late) in [(1_000, false), (2_000, false), (5, true)] {
        fixture.pacemaker.set_sync_duration(Duration::from_millis(sync_ms));
        assert_eq!(fixture.check_after(Duration::from_secs(5)).waiting_limit.is_some(), is_late);
    }
    assert_eq!(fixture.pacemaker.get_slowdown(), 1);
}

#[test]
fn a_backlog_lengthens_the_deadlines_up_to_a_limit() {
    let mut fixture = Fixture::new();
    fixture.enter_term(1);
    for (own_operation_count, slowdown) in [(585, 1), (586, 2), (100_000, 4), (0, 1)] {
        fixture.pacemaker.set_backlog(own_operation_count);
        let is_late = |delay| fixture.check_after(delay).unproposed_range.is_some();
        assert!(!is_late(TIMEOUT * slowdown - TIMEOUT / 10) && is_late(TIMEOUT * slowdown));
    }
}

#[test]
fn a_leader_that_pads_its_own_blocks_is_excused_only_briefly() {
    let mut fixture = Fixture::new();
    fixture.certify_blocks(1, TIMEOUT / 10, 1);
    fixture.enter_term(2);
    for is_excused in [true, true, true, false] {
        fixture.now += TIMEOUT;
        fixture.pacemaker.record_operations(2, FULL_BLOCK_OPERATIONS, fixture.now);
        assert_eq!(fixture.check_after(Duration::ZERO).unproposed_range.is_none(), is_excused);
    }
}

#[test]
fn timeouts_and_the_block_interval_follow_the_voters_of_most_recent_terms() {
    let (mut fixture, mut terms) = (Fixture::new(), 1..);
    let mut previous = (1, 0);
    for (delay_ms, expected) in [(20, (1, 20)), (200, (1, 60)), (800, (3, 200)), (20, (1, 20))] {
        let results = [(); 3].map(|()| {
            fixture.finalize_block(terms.next().unwrap(), Duration::from_millis(delay_ms));
            (fixture.pacemaker.get_slowdown(), fixture.pacemaker.get_block_interval().as_millis())
        });
        assert_eq!(results, [previous, previous, expected]);
        previous = expected;
    }
}

#[test]
fn a_leader_is_not_late_while_the_voters_work_on_earlier_blocks() {
    let mut fixture = Fixture::new();
    fixture.enter_term(1);
    fixture.pacemaker.record_notarization(8, 1, true, fixture.now);
    assert_eq!(fixture.check_after(3 * TIMEOUT).waiting_limit, None);
    fixture.enter_term(2);
    fixture.now += 3 * TIMEOUT;
    assert_eq!(fixture.check_after(Duration::ZERO), Deadline { term: 2, ..Deadline::default() });

    fixture.pacemaker.record_finalization(8, 1, fixture.now);
    assert_eq!(fixture.check_after(TIMEOUT).waiting_limit, None);
    assert_eq!(fixture.check_after(2 * TIMEOUT).waiting_limit, Some(fixture.now));
}

#[test]
fn a_block_that_takes_far_longer_than_the_others_penalizes_its_leader() {
    for (usual_delay, expected) in [(TIMEOUT / 2, vec![4]), (3 * TIMEOUT, vec![])] {
        let mut fixture = Fixture::new();
        (1..4).for_each(|term| fixture.finalize_block(term, usual_delay));
        fixture.finalize_block(4, 6 * TIMEOUT);
        assert_eq!(fixture.list_suspects(), expected);
    }
}

#[test]
fn a_node_reports_its_lag_and_is_skipped_unless_half_are_unready() {
    let mut fixture = Fixture::new();
    fixture.finalize_block(1, TIMEOUT);
    for is_lagging in [false, false, false, true] {
        fixture.pacemaker.record_head(0, fixture.now);
        assert_eq!(fixture.pacemaker.build_report(fixture.now).is_lagging, is_lagging);
        fixture.now += TIMEOUT;
    }
    assert!(!fixture.pacemaker.build_report(fixture.now + LAG_MEMORY).is_lagging);

    let report = Report { is_lagging: true, ..Report::default() };
    for (operator, is_skipped) in [(2, true), (3, true), (4, true), (5, false)] {
        fixture.pacemaker.record_report(operator, report, fixture.now);
        assert_eq!(fixture.pacemaker.should_skip(2), is_skipped);
    }
}
