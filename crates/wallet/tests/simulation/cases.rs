//! Single histories, each of which once paid twice or gave a wrong answer.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use tovana_client::ClientError;
use tovana_protocol::{Amount, BaseHeight, Era, Salt};
use tovana_wallet::legacy::{TransferEntry, import_transfers};
use tovana_wallet::{
    Error, Event, Failure, Kind, MemoryStore, Outcome, Payee, Record, Request, ResumeOptions,
    State, Store as _, Terms,
};

use crate::fixture::{BALANCE, Fixture, assert_paid, build_request};
use crate::process::{BLOCK_INTERVAL, Process};
use crate::users::{Command, Session, User, build_terms};
use crate::world::Mode;

#[test]
fn each_command_pays_once_if_it_is_killed_at_any_write_or_request() {
    let keyless =
        [Kind::Transfer, Kind::Withdrawal, Kind::Exit].map(|it| build_request(it, None, 1));
    let files = [Kind::Transfer, Kind::Withdrawal].map(|it| build_request(it, Some("may"), 3));
    let cases = keyless.iter().flat_map(|it| [(Era::One, it), (Era::NEWEST, it)]);
    for (era, request) in cases.chain(files.iter().map(|it| (Era::NEWEST, it))) {
        let mut is_killed = true;
        for step_count in 0.. {
            Fixture::run(era, async |Fixture { world, store }| {
                let user = &User::new(0);
                let index = user.lock().add_intent(request.clone(), 0);
                let engine = &Process::start(world, store, step_count);
                let session = Session { world, user, engine, device_index: 0 };
                is_killed = engine
                    .get_store()
                    .run(session.run_command(index, Command::Pay))
                    .await
                    .is_none();
                let backup = store.create_backup();
                for (store, device_index) in [(store, 0), (&backup, 1)] {
                    let engine = &Process::start(world, store, usize::MAX);
                    let session = Session { world, user, engine, device_index };
                    if user.lock().intents[index].id.is_none() {
                        session.run_command(index, Command::Pay).await;
                    }
                    session.resume_all().await;
                    if era != Era::One {
                        session.run_command(index, Command::Pay).await;
                    }
                }
                world.lock().replay_all_actions();
                user.lock().check_promises(&world.lock());
                for terms in &request.rows {
                    assert_eq!(
                        world.lock().count_payments(terms),
                        1,
                        "{era}, step {step_count}: {request:?}"
                    );
                }
            });
            if !is_killed {
                break;
            }
        }
    }
}

#[test]
fn equal_send_after_a_timeout_names_the_earlier_payment() {
    Fixture::run(Era::NEWEST, async |fixture| {
        let request = build_request(Kind::Transfer, None, 1);
        let id = fixture.interrupt(request.clone()).await;
        fixture.log_first_action();
        let error = fixture.pay(request.clone()).await.unwrap_err();
        assert!(matches!(&error, Error::Unreported { id: named } if *named == id), "{error}");

        assert_paid(
            &fixture.pay(Request { allows_equal: true, ..request.clone() }).await.unwrap(),
            1,
        );
        assert_paid(&fixture.resume(&fixture.store, &id).await, 0);
        assert_eq!(fixture.count_executions(&request.rows[0]), 2);
    });
}

#[test]
fn backup_reports_a_finished_payment_as_a_repeat() {
    for (era, kind) in
        [(Era::One, Kind::Transfer), (Era::NEWEST, Kind::Transfer), (Era::NEWEST, Kind::Withdrawal)]
    {
        Fixture::run(era, async |fixture| {
            let request = build_request(kind, None, 1);
            let id = fixture.interrupt(request.clone()).await;
            let backup = fixture.store.create_backup();
            // The first nonce goes to another payment, so the original signs with the second.
            let other = Request::new(Kind::Transfer, vec![build_terms(Kind::Transfer, 9, 1)]);
            assert_paid(&fixture.pay(other).await.unwrap(), 1);
            assert!(matches!(fixture.resume(&fixture.store, &id).await.outcome, Outcome::Paid));

            let equal = fixture.start_engine(&backup).pay(request.clone(), &|_| {}).await;
            assert!(matches!(equal, Err(Error::Unreported { .. })));
            assert_paid(&fixture.resume(&backup, &id).await, 0);
            assert_eq!(fixture.count_executions(&request.rows[0]), 1);
        });
    }
}

#[test]
fn expired_withdrawal_stays_open_and_no_backup_renews_it() {
    Fixture::run(Era::NEWEST, async |fixture| {
        let request = build_request(Kind::Withdrawal, None, 1);
        let id = fixture.interrupt(request.clone()).await;
        let backup = fixture.store.create_backup();
        sleep(BLOCK_INTERVAL * 70).await;
        for store in [&fixture.store, &backup] {
            let outcome = fixture.resume(store, &id).await.outcome;
            assert!(matches!(outcome, Outcome::Open(Error::Expired { .. })), "{outcome:?}");
        }
        assert_eq!(fixture.count_executions(&request.rows[0]), 0);

        assert_paid(
            &fixture.pay(Request { key: Some(id.clone()), ..request.clone() }).await.unwrap(),
            1,
        );
        // The backup lacks the second attempt, and follows the one that the ledger has recorded.
        assert_paid(&fixture.resume(&backup, &id).await, 0);
        assert_eq!(fixture.count_executions(&request.rows[0]), 1);
    });
}

#[test]
fn refused_payment_is_open_until_its_cancellation_which_charges_once() {
    let requests = [
        (Kind::Transfer, None, 1, 10),
        (Kind::Transfer, Some("may"), 3, 110),
        (Kind::Withdrawal, None, 1, 110),
        (Kind::Withdrawal, Some("may"), 3, 110),
    ];
    for (kind, key, row_count, fee) in requests {
        Fixture::run(Era::NEWEST, async |fixture| {
            let request = build_request(kind, key, row_count);
            let id = fixture.interrupt(request.clone()).await;
            let backups = [(); 2].map(|()| fixture.store.create_backup());
            let drain = build_terms(Kind::Transfer, 9, BALANCE - 1_000);
            assert_paid(&fixture.pay(Request::new(Kind::Transfer, vec![drain])).await.unwrap(), 1);
            let (balance, outcome) =
                (fixture.get_balance(), fixture.resume(&fixture.store, &id).await.outcome);
            assert!(
                matches!(
                    outcome,
                    Outcome::Open(Error::Client(ClientError::InsufficientBalance { .. }))
                ),
                "{outcome:?}"
            );

            for store in [&fixture.store, &backups[0], &MemoryStore::default()] {
                let outcome = fixture.cancel(store, &id).await;
                assert!(matches!(outcome, Outcome::Failed(Failure::Cancelled)), "{outcome:?}");
            }
            assert_eq!(balance - fixture.get_balance(), fee);
            fixture.world.lock().replay_all_actions();
            let outcome = fixture.resume(&backups[1], &id).await.outcome;
            assert!(matches!(outcome, Outcome::Failed(Failure::Cancelled)), "{outcome:?}");
            assert!(request.rows.iter().all(|terms| fixture.count_executions(terms) == 0));
        });
    }
}

#[test]
fn cancellation_of_a_partly_paid_file_keeps_its_paid_row() {
    for kind in [Kind::Transfer, Kind::Withdrawal] {
        Fixture::run(Era::NEWEST, async |fixture| {
            let request = build_request(kind, Some("may"), 3);
            fixture.interrupt(request.clone()).await;
            fixture.log_first_action();
            drop(fixture.cancel(&MemoryStore::default(), "may").await);
            fixture.world.lock().replay_all_actions();

            let rows = fixture.resume(&fixture.store, "may").await.record.rows;
            assert!(matches!(rows[0].state, State::Paid(_)), "{:?}", rows[0]);
            assert!(rows[1..].iter().all(|row| row.state == State::Failed(Failure::Cancelled)));
            assert_eq!(
                Vec::from_iter(request.rows.iter().map(|it| fixture.count_executions(it))),
                [1, 0, 0]
            );
        });
    }
}

#[test]
fn corrected_file_is_refused_and_a_sorted_one_is_a_repeat() {
    for kind in [Kind::Transfer, Kind::Withdrawal] {
        Fixture::run(Era::NEWEST, async |fixture| {
            let mut request = build_request(kind, Some("may"), 3);
            assert_paid(&fixture.pay(request.clone()).await.unwrap(), 3);
            request.rows.reverse();
            let repeat = fixture.pay_elsewhere(request.clone()).await.unwrap();
            assert_paid(&repeat, 0);
            assert!(repeat.record.rows.iter().map(|row| &row.terms).eq(&request.rows));

            request.rows[1].amount = Amount(5_001);
            let balance = fixture.get_balance();
            assert!(matches!(fixture.pay(request.clone()).await, Err(Error::KeyReused { .. })));
            assert!(matches!(fixture.pay_elsewhere(request).await, Err(Error::KeyReused { .. })));
            assert_eq!(fixture.get_balance(), balance);
        });
    }
}

#[test]
fn any_device_looks_a_payment_up_by_its_identifier() {
    for (kind, key, row_count) in [
        (Kind::Transfer, None, 1),
        (Kind::Transfer, Some("may"), 3),
        (Kind::Exit, None, 1),
        (Kind::Withdrawal, Some("may"), 3),
    ] {
        Fixture::run(Era::NEWEST, async |fixture| {
            let engine = fixture.start_engine(&MemoryStore::default());
            let id = fixture.interrupt(build_request(kind, key, row_count)).await;
            assert!(matches!(
                engine.lookup(&id).await.unwrap().outcome,
                Outcome::Open(Error::Unexecuted)
            ));
            let paid = fixture.resume(&fixture.store, &id).await;
            let found = engine.lookup(&id).await.unwrap();
            assert_eq!(found.record.rows, paid.record.rows);
            assert_paid(&found, 0);
        });
    }
}

#[test]
fn quote_is_the_debit_and_fails_as_the_payment_does() {
    for (kind, key, row_count) in [
        (Kind::Transfer, None, 1),
        (Kind::Transfer, Some("may"), 3),
        (Kind::Exit, None, 1),
        (Kind::Withdrawal, Some("may"), 3),
    ] {
        Fixture::run(Era::NEWEST, async |fixture| {
            let (engine, mut request) =
                (fixture.start_engine(&fixture.store), build_request(kind, key, row_count));
            let spare = BALANCE - engine.prepare(request.clone()).await.unwrap().quote.total.0;
            request.rows[0].amount.0 += spare + 1;
            let error = engine.prepare(request.clone()).await.unwrap_err();
            assert!(
                matches!(error, Error::Client(ClientError::InsufficientBalance { .. })),
                "{error}"
            );
            assert_eq!(
                fixture.pay(request.clone()).await.unwrap_err().to_string(),
                error.to_string()
            );
            assert_eq!(fixture.store.list_records(None, 1).await.unwrap(), []);

            request.rows[0].amount.0 -= 1;
            assert_paid(&fixture.pay(request).await.unwrap(), row_count as usize);
            assert_eq!(fixture.get_balance(), 0);
        });
    }
}

#[test]
fn whole_balance_leaves_nothing_and_its_repeat_pays_nothing() {
    for kind in [Kind::Transfer, Kind::Withdrawal, Kind::Exit] {
        Fixture::run(Era::NEWEST, async |fixture| {
            let request =
                Request { is_whole_balance: true, ..build_request(kind, Some("close"), 1) };
            assert_paid(&fixture.pay(request.clone()).await.unwrap(), 1);
            assert_eq!(fixture.get_balance(), 0);
            fixture.world.lock().add_funds(50_000);
            assert_paid(&fixture.pay_elsewhere(request).await.unwrap(), 0);
            assert_eq!(fixture.get_balance(), 50_000);
        });
    }
}

#[test]
fn transfer_fails_only_once_other_operations_have_used_its_16_nonces() {
    for (other_count, expected_count) in [(15, 1), (16, 0)] {
        Fixture::run(Era::NEWEST, async |fixture| {
            let request = Request::new(Kind::Transfer, vec![build_terms(Kind::Transfer, 99, 5)]);
            let id = fixture.interrupt(request.clone()).await;
            drop(
                fixture
                    .pay_elsewhere(build_request(Kind::Transfer, Some("may"), other_count))
                    .await,
            );
            let outcome = fixture.resume(&fixture.store, &id).await.outcome;
            assert_eq!(
                matches!(outcome, Outcome::Failed(Failure::Superseded)),
                expected_count == 0
            );
            assert_eq!(fixture.count_executions(&request.rows[0]), expected_count);
        });
    }
}

#[test]
fn concurrent_payments_pipeline_their_nonces_past_a_refused_one() {
    Fixture::run(Era::NEWEST, async |fixture| {
        let (engine, start) = (fixture.start_engine(&fixture.store), Instant::now());
        // Each of the first two fits the balance by itself, so the ledger refuses one of them.
        let pay_row = |index| {
            let terms =
                build_terms(Kind::Transfer, index, if index < 2 { BALANCE * 6 / 10 } else { 5 });
            engine.pay(
                Request {
                    key: Some(index.to_string()),
                    ..Request::new(Kind::Transfer, vec![terms])
                },
                &|_| {},
            )
        };
        let reports = join_all((0..200).map(pay_row)).await;
        let paid_count: usize = reports.iter().flatten().map(|report| report.paid_count).sum();
        assert_eq!((paid_count, fixture.world.lock().get_account().nonce), (199, 199));
        // One after another, their requests alone would take 16 s of the simulated time.
        assert!(start.elapsed() < Duration::from_secs(4), "{:?}", start.elapsed());
    });
}

#[test]
fn consecutive_withdrawals_are_signed_at_once_with_spare_connectors() {
    Fixture::run(Era::NEWEST, async |fixture| {
        let engine = fixture.start_engine(&fixture.store);
        engine.request_spares(1).await;
        sleep(BLOCK_INTERVAL * 7).await;
        for key in ["first", "second"] {
            let (request, start) = (build_request(Kind::Withdrawal, Some(key), 1), Instant::now());
            let check_event = |event| {
                assert!(!matches!(event, Event::Signed { .. }) || start.elapsed() < BLOCK_INTERVAL)
            };
            assert_paid(&engine.pay(request, &check_event).await.unwrap(), 1);
            // A real Payout takes these blocks longer.
            sleep(BLOCK_INTERVAL * 6).await;
        }
    });
}

#[test]
fn withdrawal_is_paid_without_the_operators() {
    for era in [Era::One, Era::NEWEST] {
        for mode in [Mode::Censoring, Mode::Outage { since: BaseHeight(0) }] {
            Fixture::run(era, async |fixture| {
                fixture.world.lock().mode = mode;
                let pay = fixture.pay(build_request(Kind::Withdrawal, None, 1));
                assert_paid(&timeout(BLOCK_INTERVAL * 40, pay).await.unwrap().unwrap(), 1);
            });
        }
    }
}

#[test]
fn invalid_row_of_a_batch_is_named_by_its_index() {
    Fixture::run(Era::NEWEST, async |fixture| {
        let mut request = build_request(Kind::Transfer, Some("may"), 3);
        request.rows[1].amount.0 = 0;
        let error = fixture.pay(request).await.unwrap_err();
        assert!(
            error.to_string().starts_with("the row at index 1 is invalid: amount 0"),
            "{error}"
        );
        assert_eq!(error.get_code(), Some(tovana_client::api::ErrorCode::InvalidAmount));
    });
}

#[test]
fn era_1_refuses_keys_and_files() {
    Fixture::run(Era::One, async |fixture| {
        for (kind, row_count) in [(Kind::Transfer, 1), (Kind::Transfer, 2), (Kind::Withdrawal, 1)] {
            let error = fixture.pay(build_request(kind, Some("may"), row_count)).await.unwrap_err();
            assert!(matches!(error, Error::Client(ClientError::RequiresEra2(_))), "{error}");
        }
        let request =
            Request { allows_local_key: true, ..build_request(Kind::Transfer, Some("may"), 1) };
        assert_paid(&fixture.pay(request.clone()).await.unwrap(), 1);
        assert_paid(&fixture.pay(request).await.unwrap(), 0);
    });
}

/// Returns a payroll that a released wallet has stored with the nonces 0 to 2.
fn import_payroll(has_salts: bool) -> (Record, Vec<Terms>) {
    let rows = build_request(Kind::Transfer, None, 3).rows;
    let build_entry = |(terms, nonce): (&Terms, u8)| {
        let Payee::Account(recipient) = terms.payee else { unreachable!() };
        let (nonce, salt) = (Some(nonce.into()), has_salts.then_some(Salt([nonce; 16])));
        TransferEntry { nonce, salt, ..TransferEntry::new(recipient, terms.amount) }
    };
    let entries = rows.iter().zip(0..).map(build_entry).collect();
    (import_transfers("legacy-payroll".to_owned(), entries, None, None), rows)
}

#[test]
fn imported_payroll_that_lost_a_nonce_pays_once_after_a_kill_at_any_step() {
    for (era, has_salts) in [(Era::One, false), (Era::NEWEST, false), (Era::NEWEST, true)] {
        let mut is_killed = true;
        for step_count in 0.. {
            Fixture::run(era, async |fixture| {
                let (record, rows) = import_payroll(has_salts);
                fixture.store.save_record(&record).await.unwrap();
                let backup = fixture.store.create_backup();
                let other = Request::new(Kind::Transfer, vec![build_terms(Kind::Transfer, 9, 1)]);
                assert_paid(&fixture.pay_elsewhere(other).await.unwrap(), 1);
                let engine = Process::start(&fixture.world, &fixture.store, step_count);
                let resume = engine.resume(&record.id, ResumeOptions::default(), &|_| {});
                is_killed = engine.get_store().run(resume).await.is_none();

                let report = fixture.resume(&fixture.store, &record.id).await;
                assert!(matches!(report.outcome, Outcome::Paid), "step {step_count}: {report:?}");
                assert!(fixture.resume(&backup, &record.id).await.record.is_finished());
                fixture.world.lock().replay_all_actions();
                assert!(rows.iter().all(|terms| fixture.count_executions(terms) == 1));
            });
            if !is_killed {
                break;
            }
        }
    }
}

#[test]
fn unaffordable_imported_payroll_pays_nobody() {
    Fixture::run(Era::One, async |fixture| {
        let (record, rows) = import_payroll(false);
        let drain =
            Request::new(Kind::Transfer, vec![build_terms(Kind::Transfer, 9, BALANCE - 14_999)]);
        assert_paid(&fixture.pay(drain).await.unwrap(), 1);
        fixture.store.save_record(&record).await.unwrap();
        assert!(matches!(
            fixture.resume(&fixture.store, &record.id).await.outcome,
            Outcome::Open(_)
        ));
        assert!(rows.iter().all(|terms| fixture.count_executions(terms) == 0));
    });
}
