//! The seals of era 3.

use super::*;

const OPERATOR_SEED: u8 = 0;
const OPERATOR_SEAL_AGE: u32 = 43_200;

impl Fixture {
    fn find_unsealed_height(&self) -> Option<BaseHeight> {
        find_unsealed_height(&self.store, &self.genesis.parameters)
    }
}

#[test]
fn seal_needs_a_watcher_and_a_new_past_height() {
    let mut fixture = Fixture::from_era(Era::NEWEST);
    assert_eq!(
        fixture.post_seal(WATCHER_SEED, 10),
        Err(ScheduleError::NotSealable(BaseHeight(10)))
    );
    let is_unauthorized = |result| matches!(result, Err(ScheduleError::UnauthorizedSeal { .. }));
    assert!(is_unauthorized(fixture.post_seal(9, 5)));
    let network_id = fixture.genesis.compute_network_id();
    let seal = Seal::sign(&network_id, &derive_key(WATCHER_SEED), BaseHeight(5));
    let altered = Seal { sealed_height: BaseHeight(6), ..seal };
    assert!(is_unauthorized(fixture.observe(Tag::Seal(altered))));

    fixture.post_seal(WATCHER_SEED, 9).unwrap();
    assert_eq!(fixture.observe(Tag::Seal(seal)), Err(ScheduleError::NotSealable(BaseHeight(5))));
    assert_eq!(get_sealed_height(&fixture.store), BaseHeight(9));
}

#[test]
fn operator_seals_only_a_height_that_is_30_days_old() {
    let mut fixture = Fixture::from_era(Era::NEWEST);
    fixture.ledger_committee = Some(fixture.genesis.get_committee());
    fixture.advance_to(10 + OPERATOR_SEAL_AGE);
    for (seed, sealed_height) in [(OPERATOR_SEED, 11), (9, 10)] {
        let result = fixture.post_seal(seed, sealed_height);
        assert!(matches!(result, Err(ScheduleError::UnauthorizedSeal { .. })));
    }
    fixture.post_seal(OPERATOR_SEED, 10).unwrap();
}

#[test]
fn forced_progress_starts_once_the_deadline_has_passed_and_is_sealed() {
    for (seal_height, since) in [(11, 10 + TIMEOUT), (3 * TIMEOUT, 3 * TIMEOUT + 1)] {
        let mut fixture = Fixture::from_era(Era::NEWEST);
        fixture.observe(Tag::Operations(Vec::new())).unwrap();
        fixture.post_seal(WATCHER_SEED, 9).unwrap();
        assert_eq!(fixture.advance_to(seal_height).mode, Mode::Normal);
        assert_eq!(fixture.find_unsealed_height(), Some(BaseHeight(10)));
        fixture.post_seal(WATCHER_SEED, 10).unwrap();
        assert_eq!(fixture.find_unsealed_height(), None);
        assert_eq!(fixture.advance_to(since).mode, Mode::Forced { since: BaseHeight(since) });
    }
}

/// A faulty watcher can seal at any time, so receipts cannot rely on the absence of a seal.
#[test]
fn receipts_stop_before_an_unsealed_deadline() {
    let mut fixture = Fixture::from_era(Era::NEWEST);
    fixture.observe(Tag::Operations(Vec::new())).unwrap();
    fixture.advance_to(2 * TIMEOUT);
    let deadline = BaseHeight(10 + TIMEOUT);
    assert_eq!(fixture.check_receipts(), Err(Suspension::ForcedProgressNear { deadline }));
}

/// The seal of an operation that the log then imported must not serve a later outage.
#[test]
fn idle_deadline_needs_its_own_seal() {
    let mut fixture = Fixture::from_era(Era::NEWEST);
    fixture.observe(Tag::Operations(Vec::new())).unwrap();
    fixture.advance_to(100);
    fixture.post_seal(WATCHER_SEED, 99).unwrap();
    fixture.quorum.header.base_height = BaseHeight(10);
    fixture.post_checkpoint(1).unwrap();
    fixture.advance_to(5 * TIMEOUT);
    assert_eq!(fixture.find_unsealed_height(), Some(BaseHeight(10 + 3 * TIMEOUT)));
    fixture.post_seal(WATCHER_SEED, 9 + 3 * TIMEOUT).unwrap();
    assert_eq!(fixture.advance_to(5 * TIMEOUT + 1).mode, Mode::Normal);
    fixture.post_seal(WATCHER_SEED, 10 + 3 * TIMEOUT).unwrap();
    assert!(matches!(fixture.advance_to(5 * TIMEOUT + 2).mode, Mode::Forced { .. }));
}

#[test]
fn forced_progress_continues_without_seals_and_needs_a_new_one_after_a_resumption() {
    let mut fixture = Fixture::from_era(Era::NEWEST);
    fixture.post_sealed_operation();
    fixture.advance_to(20 + TIMEOUT);
    fixture.observe(Tag::Operations(Vec::new())).unwrap();
    assert_eq!(fixture.advance_to(2 * TIMEOUT).forced_height.0, 2 * TIMEOUT - 1);
    fixture.quorum.header.base_height = BaseHeight(10 + TIMEOUT);
    fixture.post_checkpoint(1).unwrap();
    fixture.advance_to(2 * TIMEOUT + 1);
    fixture.observe(Tag::Operations(Vec::new())).unwrap();
    assert_eq!(fixture.advance_to(4 * TIMEOUT).mode, Mode::Normal);
    assert_eq!(fixture.find_unsealed_height(), Some(BaseHeight(2 * TIMEOUT + 1)));
}
