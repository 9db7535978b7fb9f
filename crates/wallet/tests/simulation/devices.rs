//! What a device learns of a payment that it does not hold, and commands that overlap.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use tovana_keys::Keys;
use tovana_protocol::{Address, BaseHeight, Era, NetworkId, Signature, SignedAction};
use tovana_wallet::{
    Engine, Error, Failure, Kind, MemoryStore, Outcome, Report, Signer, Store as _,
};

use crate::fixture::{BALANCE, Fixture, assert_paid, build_request};
use crate::process::{BLOCK_INTERVAL, Process};
use crate::run_in_world;
use crate::world::{Mode, World};

/// More than 256, so that an unmarked signature with a first byte of zero would occur.
const PAYMENT_COUNT: usize = 1_000;

/// Signs each row once, as a threshold signer and the released wallets do.
struct UnmarkedSigner(Keys);

impl Signer for UnmarkedSigner {
    fn get_address(&self) -> Address {
        self.0.get_address()
    }

    fn is_local(&self) -> bool {
        false
    }

    async fn sign_action(
        &self,
        network_id: &NetworkId,
        unsigned: &SignedAction,
        entropy: [u8; 32],
    ) -> Result<Signature, Error> {
        Signer::sign_action(&self.0, network_id, unsigned, entropy).await
    }

    fn derive_secret(&self, purpose: &str, context: &[u8]) -> [u8; 32] {
        self.0.derive_secret(purpose, context)
    }
}

#[track_caller]
fn assert_cancelled(result: Result<Report, Error>) {
    let outcome = result.map(|report| report.outcome);
    assert!(matches!(outcome, Ok(Outcome::Failed(Failure::Cancelled))), "{outcome:?}");
}

#[test]
fn partly_paid_payroll_is_open_on_another_device() {
    for paid_count in 1..3 {
        Fixture::run(Era::NEWEST, async |fixture| {
            fixture.interrupt(build_request(Kind::Transfer, Some("may"), 3)).await;
            let actions = fixture.world.lock().seen_actions.clone();
            actions[..paid_count]
                .iter()
                .for_each(|it| fixture.world.lock().log_action(it).unwrap());
            let engine = fixture.start_engine(&MemoryStore::default());
            for report in [engine.lookup("may").await, engine.cancel("may", &|_| {}).await] {
                let Report { record, outcome, .. } = report.unwrap();
                assert!(matches!(outcome, Outcome::Open(Error::Unlisted)), "{outcome:?}");
                assert_eq!(record.rows.len(), paid_count);
            }
        });
    }
}

#[test]
fn every_single_transfer_is_paid_on_another_device() {
    Fixture::run(Era::NEWEST, async |fixture| {
        let engine = fixture.start_engine(&MemoryStore::default());
        for key in (0..PAYMENT_COUNT).map(|index| index.to_string()) {
            let mut request = build_request(Kind::Transfer, Some(&key), 1);
            request.rows[0].amount.0 = 1;
            assert_paid(&fixture.pay(request).await.unwrap(), 1);
            assert_paid(&engine.lookup(&key).await.unwrap(), 0);
        }
    });
}

#[test]
fn finished_payroll_with_an_added_row_is_refused_on_another_device() {
    for is_interrupted in [false, true] {
        Fixture::run(Era::NEWEST, async |fixture| {
            let request = build_request(Kind::Transfer, Some("may"), 2);
            if is_interrupted {
                fixture.interrupt(request.clone()).await;
                fixture.log_first_action();
            }
            assert!(matches!(fixture.pay_elsewhere(request).await.unwrap().outcome, Outcome::Paid));
            let (balance, longer) =
                (fixture.get_balance(), build_request(Kind::Transfer, Some("may"), 3));
            assert!(matches!(fixture.pay_elsewhere(longer).await, Err(Error::KeyReused { .. })));
            assert_eq!(fixture.get_balance(), balance);
        });
    }
}

#[test]
#[should_panic(expected = "the added row is paid")]
fn unfinished_payroll_with_an_added_row_is_refused_on_another_device() {
    Fixture::run(Era::NEWEST, async |fixture| {
        fixture.interrupt(build_request(Kind::Transfer, Some("may"), 2)).await;
        fixture.log_first_action();
        let result = fixture.pay_elsewhere(build_request(Kind::Transfer, Some("may"), 3)).await;
        assert!(result.is_err(), "the added row is paid");
    });
}

/// Pays one row of a payroll as a signer without marks, and returns that signer's engine.
async fn begin_unmarked_payroll(fixture: &Fixture) -> Engine<Process, Process, UnmarkedSigner> {
    let start_engine = || {
        let process = fixture.start_engine(&MemoryStore::default()).get_store().clone();
        Engine::new(process.clone(), process, UnmarkedSigner(fixture.world.lock().keys.clone()))
    };
    fixture.interrupt_engine(start_engine(), build_request(Kind::Transfer, Some("may"), 2)).await;
    fixture.log_first_action();
    start_engine()
}

#[test]
fn threshold_account_shows_no_payroll_with_one_paid_row_as_paid() {
    Fixture::run(Era::NEWEST, async |fixture| {
        let engine = begin_unmarked_payroll(fixture).await;
        for report in [engine.lookup("may").await, engine.cancel("may", &|_| {}).await] {
            let outcome = report.unwrap().outcome;
            assert!(matches!(outcome, Outcome::Open(Error::Unlisted)), "{outcome:?}");
        }
    });
}

#[test]
#[should_panic(expected = "the payroll is shown as paid")]
fn released_wallets_payroll_with_one_paid_row_is_open_on_another_device() {
    Fixture::run(Era::NEWEST, async |fixture| {
        begin_unmarked_payroll(fixture).await;
        let report = fixture.start_engine(&MemoryStore::default()).lookup("may").await.unwrap();
        assert!(matches!(report.outcome, Outcome::Open(_)), "the payroll is shown as paid");
    });
}

#[test]
fn repeat_of_a_cancelled_exit_has_failed_on_every_device() {
    for row_count in [1, 3] {
        Fixture::run(Era::NEWEST, async |fixture| {
            let request = build_request(Kind::Exit, Some("may"), row_count);
            fixture.interrupt(request.clone()).await;
            let backup = fixture.store.create_backup();
            assert_cancelled(
                fixture.start_engine(&MemoryStore::default()).cancel("may", &|_| {}).await,
            );
            let balance = fixture.get_balance();
            assert_cancelled(fixture.pay(request.clone()).await);
            assert_cancelled(fixture.pay_elsewhere(request).await);
            assert_cancelled(Ok(fixture.resume(&backup, "may").await));
            assert_eq!(fixture.get_balance(), balance);
        });
    }
}

#[test]
fn row_that_another_version_of_a_file_can_pay_has_not_failed() {
    Fixture::run(Era::NEWEST, async |fixture| {
        let request = build_request(Kind::Withdrawal, Some("may"), 3);
        fixture.interrupt(build_request(Kind::Withdrawal, Some("may"), 4)).await;
        let other = Fixture { world: fixture.world.clone(), store: MemoryStore::default() };
        other.interrupt(request.clone()).await;
        fixture.log_first_action();
        sleep(BLOCK_INTERVAL * 10).await;
        let engine = fixture.start_engine(&other.store);
        for _ in 0..2 {
            drop(other.resume(&other.store, "may").await);
            let outcome = engine.lookup("may").await.unwrap().outcome;
            assert!(matches!(outcome, Outcome::Open(_)), "{outcome:?}");
        }
        fixture.world.lock().replay_all_actions();
        assert!(request.rows.iter().all(|terms| fixture.count_executions(terms) == 1));
    });
}

#[test]
fn cancellation_during_forced_progress_stays_open_until_the_ledger_decides() {
    for is_posted in [false, true] {
        Fixture::run(Era::NEWEST, async |fixture| {
            let request = build_request(Kind::Exit, Some("may"), 1);
            fixture.interrupt(request.clone()).await;
            fixture.world.lock().mode = Mode::Outage { since: BaseHeight(0) };
            sleep(BLOCK_INTERVAL * 20).await;
            assert!(fixture.world.lock().has_forced_imports());
            let outcome = fixture.cancel(&fixture.store, "may").await;
            assert!(matches!(outcome, Outcome::Open(_)), "{outcome:?}");

            // A node posts the exit that it holds.
            if is_posted {
                let signed = fixture.world.lock().seen_actions[0].clone();
                fixture.world.lock().post_action(&signed);
                sleep(BLOCK_INTERVAL * 20).await;
            }
            fixture.world.lock().take_over();
            let outcome = fixture.resume(&fixture.store, "may").await.outcome;
            match is_posted {
                true => assert!(matches!(outcome, Outcome::Paid), "{outcome:?}"),
                false => {
                    assert!(matches!(outcome, Outcome::Failed(Failure::Cancelled)), "{outcome:?}")
                }
            }
            fixture.world.lock().replay_all_actions();
            assert_eq!(fixture.count_executions(&request.rows[0]), usize::from(is_posted));
        });
    }
}

/// The commands wait for each other's locks, and the first one is killed at each step in turn.
#[test]
fn queued_equal_commands_each_report_a_payment_of_their_own() {
    let kinds = [Kind::Transfer, Kind::Withdrawal];
    for (era, kind) in [Era::One, Era::NEWEST].into_iter().flat_map(|era| kinds.map(|it| (era, it)))
    {
        for step_count in 0..20 {
            let fixture = &Fixture {
                world: World::start(step_count as u64, era, BALANCE),
                store: MemoryStore::default(),
            };
            let request = &build_request(kind, None, 1);
            let run_command = async |(index, step_count): (u64, usize)| {
                sleep(Duration::from_millis(20 * index)).await;
                let engine = Process::start(&fixture.world, &fixture.store, step_count);
                let report =
                    engine.get_store().run(engine.pay(request.clone(), &|_| {})).await?.ok()?;
                assert_paid(&report, 1);
                fixture.start_engine(&fixture.store).acknowledge(&report.record.id).await.unwrap();
                Some(report.record.id)
            };
            run_in_world(&fixture.world, async {
                let commands = (0..).zip([step_count, usize::MAX, usize::MAX]).map(&run_command);
                let mut paid_ids = Vec::from_iter(join_all(commands).await.into_iter().flatten());
                for record in fixture.store.list_unfinished().await.unwrap() {
                    let outcome = fixture.resume(&fixture.store, &record.id).await.outcome;
                    paid_ids.extend(matches!(outcome, Outcome::Paid).then_some(record.id));
                }
                fixture.world.lock().replay_all_actions();
                let execution_count = fixture.count_executions(&request.rows[0]);
                assert!(
                    execution_count > 0 && execution_count == paid_ids.len(),
                    "{era}, {kind}, step {step_count}"
                );
            });
        }
    }
}
