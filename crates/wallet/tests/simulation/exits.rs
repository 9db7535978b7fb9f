//! Withdrawals that have executed from their posts, and so are not in the log.

use tovana_protocol::{BaseHeight, Era};
use tovana_wallet::{Kind, MemoryStore, State, Store as _};

use crate::fixture::{Fixture, assert_paid, build_request};
use crate::world::Mode;

#[test]
fn rows_that_were_paid_as_exits_are_paid_on_another_device_with_their_own_nonces() {
    Fixture::run(Era::NEWEST, async |fixture| {
        fixture.world.lock().mode = Mode::Outage { since: BaseHeight(0) };
        let paid = fixture.pay(build_request(Kind::Exit, Some("may"), 3)).await.unwrap();
        assert_paid(&paid, 3);
        fixture.world.lock().take_over();
        let engine = fixture.start_engine(&MemoryStore::default());
        for report in [engine.lookup("may").await, engine.cancel("may", &|_| {}).await] {
            let report = report.unwrap();
            assert_paid(&report, 0);
            assert!(
                report.record.rows.iter().all(|row| paid.record.rows.contains(row)),
                "{report:?}"
            );
        }
    });
}

#[test]
fn receipt_for_the_logged_copy_of_an_exit_does_not_give_the_row_its_nonce() {
    for is_lookup in [false, true] {
        Fixture::run(Era::NEWEST, async |fixture| {
            fixture.interrupt(build_request(Kind::Withdrawal, Some("may"), 1)).await;
            fixture.log_first_action();
            let mut record = fixture.store.load_record("may").await.unwrap().unwrap();
            let attempt = record.rows[0].state.get_attempt().cloned().map(Box::new);
            record.rows[0].state = State::Executed { nonce: 7, attempt };
            fixture.store.save_record(&record).await.unwrap();
            fixture.world.lock().replay_all_actions();
            let report = match is_lookup {
                true => fixture.start_engine(&fixture.store).lookup("may").await.unwrap(),
                false => fixture.resume(&fixture.store, "may").await,
            };
            assert!(
                matches!(report.record.rows[0].state, State::Paid(proof) if proof.nonce == Some(0)),
                "{report:?}"
            );
        });
    }
}
