//! The seals of era 3.

use super::*;

const OPERATOR_SEED: u8 = 0;
const OPERATOR_SEAL_AGE: u32 = 43_200;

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
