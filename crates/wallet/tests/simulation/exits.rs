//! Withdrawals that have executed from their posts, and so are not in the log.

use tokio::time::sleep;
use tovana_protocol::{BaseHeight, Era};
use tovana_wallet::{Kind, MemoryStore, Request, State, Store as _};

use crate::fixture::{BALANCE, Fixture, assert_paid, build_request};
use crate::process::BLOCK_INTERVAL;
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

#[test]
fn another_device_finishes_the_exit_of_a_whole_balance_that_has_several_parts() {
    Fixture::run(Era::NEWEST, async |fixture| {
        fixture.world.lock().genesis.parameters.max_vault_amount.0 = BALANCE * 2 / 3;
        fixture.world.lock().add_funds(1);
        let request =
            Request { is_whole_balance: true, ..build_request(Kind::Exit, Some("all"), 1) };
        fixture.interrupt(request.clone()).await;
        let signed = fixture.world.lock().seen_actions[0].clone();
        fixture.world.lock().mode = Mode::Outage { since: BaseHeight(0) };
        fixture.world.lock().post_action(&signed);
        sleep(BLOCK_INTERVAL * 20).await;
        assert_paid(&fixture.pay_elsewhere(request).await.unwrap(), 1);
        assert_eq!(fixture.get_balance(), 0);
    });
}
