//! Withdrawals that an earlier release has signed under a user's key.

use borsh::BorshSerialize;
use tovana_client::IdempotencyKey;
use tovana_protocol::{Digest, Domain, Era, PaymentIdentity};
use tovana_wallet::{Kind, MemoryStore, Outcome, Payee, Record, Request, Store as _};

use crate::fixture::{Fixture, assert_paid, build_request};

const IMPORTED_ID: &str = "legacy-0123456789abcdef";

#[derive(Clone, Copy, Debug)]
enum Release {
    /// `2ed60bf`.
    KeysByDestination,
    /// `2ed60bf`, for a withdrawal that is no file.
    SingleKey,
    /// `c4f46e39`, for the second version of a file.
    LocksByVersion,
}

fn build_file(row_count: u32) -> Request {
    Request {
        is_file: true,
        allows_equal: true,
        ..build_request(Kind::Withdrawal, Some("may"), row_count)
    }
}

fn derive_child(path: impl BorshSerialize) -> Digest {
    let key = IdempotencyKey::from_text("may").unwrap().0;
    Digest::hash_value(Domain::IdempotencyKey, &(1_u8, key, path))
}

/// Gives the fixture's store the unfinished rows of `request`, as the import of `release` does.
async fn import_file(fixture: &Fixture, release: Release, request: &Request) {
    let plan =
        fixture.start_engine(&MemoryStore::default()).prepare(request.clone()).await.unwrap();
    let mut record =
        Record { id: IMPORTED_ID.to_owned(), is_reported: false, ..plan.get_record().clone() };
    for row in &mut record.rows {
        let (Payee::Base(destination), Some(PaymentIdentity::Locked { key, owner, .. })) =
            (row.terms.payee, row.identity)
        else {
            unreachable!();
        };
        row.identity = Some(match release {
            Release::KeysByDestination => {
                PaymentIdentity::from_key(derive_child((destination, 0_u32)))
            }
            Release::SingleKey => {
                PaymentIdentity::from_key(IdempotencyKey::from_text("may").unwrap().0)
            }
            Release::LocksByVersion => {
                PaymentIdentity::Locked { key, lock: derive_child(("version", 1_u64)), owner }
            }
        });
    }
    fixture.store.save_record(&record).await.unwrap();
}

#[track_caller]
fn assert_executions(fixture: &Fixture, request: &Request, expected: usize) {
    fixture.world.lock().replay_all_actions();
    for terms in &request.rows {
        assert_eq!(
            fixture.count_executions(terms),
            expected,
            "a row has another number of executions"
        );
    }
}

#[test]
fn file_of_an_earlier_release_is_paid_once_in_any_order() {
    for (row_count, is_resumed_first) in [(1, true), (3, true), (3, false)] {
        Fixture::run(Era::Two, async |fixture| {
            let mut request = build_file(row_count);
            import_file(fixture, Release::KeysByDestination, &request).await;
            request.rows.reverse();
            if is_resumed_first {
                assert_paid(&fixture.resume(&fixture.store, IMPORTED_ID).await, row_count as usize);
                assert_paid(&fixture.pay_elsewhere(request.clone()).await.unwrap(), 0);
            }
            assert!(matches!(fixture.pay(request.clone()).await.unwrap().outcome, Outcome::Paid));
            assert_paid(&fixture.resume(&fixture.store, IMPORTED_ID).await, 0);
            assert_executions(fixture, &request, 1);
        });
    }
}

#[test]
fn single_withdrawal_is_paid_for_both_releases_whichever_makes_it() {
    for is_earlier_first in [true, false] {
        Fixture::run(Era::Two, async |fixture| {
            let request = build_request(Kind::Withdrawal, Some("may"), 1);
            import_file(fixture, Release::SingleKey, &request).await;
            if is_earlier_first {
                assert_paid(&fixture.resume(&fixture.store, IMPORTED_ID).await, 1);
            }
            assert_paid(
                &fixture.pay_elsewhere(request.clone()).await.unwrap(),
                usize::from(!is_earlier_first),
            );
            assert_paid(&fixture.resume(&fixture.store, IMPORTED_ID).await, 0);
            assert_executions(fixture, &request, 1);
        });
    }
}

#[test]
fn cancellation_ends_the_imported_rows_of_its_key_for_every_backup() {
    for release in [Release::KeysByDestination, Release::LocksByVersion] {
        Fixture::run(Era::Two, async |fixture| {
            let request = build_file(3);
            import_file(fixture, release, &request).await;
            let backup = fixture.store.create_backup();
            assert!(matches!(fixture.cancel(&fixture.store, "june").await, Outcome::Failed(_)));
            let report = fixture.start_engine(&fixture.store).lookup("may").await.unwrap();
            assert!(matches!(report.outcome, Outcome::Open(_)) && report.record.rows.len() == 3);
            assert!(matches!(fixture.cancel(&fixture.store, "may").await, Outcome::Failed(_)));
            for store in [&fixture.store, &backup] {
                let outcome = fixture.resume(store, IMPORTED_ID).await.outcome;
                assert!(matches!(outcome, Outcome::Failed(_)), "{release:?}: {outcome:?}");
            }
            assert_executions(fixture, &request, 0);
        });
    }
}

#[test]
fn cancellation_lists_the_rows_that_an_earlier_release_has_paid() {
    Fixture::run(Era::Two, async |fixture| {
        import_file(fixture, Release::KeysByDestination, &build_file(3)).await;
        assert_paid(&fixture.resume(&fixture.store, IMPORTED_ID).await, 3);
        let report =
            fixture.start_engine(&MemoryStore::default()).cancel("may", &|_| {}).await.unwrap();
        assert!(
            matches!(report.outcome, Outcome::Open(_)) && report.record.rows.len() == 3,
            "{report:?}"
        );
    });
}

/// The rows took no lock, and only their destinations give their keys.
#[test]
#[should_panic(expected = "a row has another number of executions")]
fn cancellation_on_another_device_ends_the_rows_of_an_earlier_release() {
    Fixture::run(Era::Two, async |fixture| {
        let request = build_file(3);
        import_file(fixture, Release::KeysByDestination, &request).await;
        assert!(matches!(fixture.cancel(&MemoryStore::default(), "may").await, Outcome::Failed(_)));
        drop(fixture.resume(&fixture.store, IMPORTED_ID).await);
        assert_executions(fixture, &request, 0);
    });
}
