//! Many single payments of one engine at once.

use std::time::Duration;

use futures::future::{join, join_all};
use tokio::time::{Instant, sleep, timeout};
use tovana_protocol::Era;
use tovana_wallet::{Kind, MemoryStore, Outcome, Request};

use crate::fixture::{BALANCE, Fixture, assert_paid};
use crate::process::TestEngine;
use crate::users::build_terms;
use crate::world::World;
use crate::{read_variable, run_in_world};

const PAYMENT_COUNT: u32 = 100;
const DEFAULT_SEED_COUNT: u64 = 3;
/// In simulated time. Two engines with faults need about 5 s.
const MAX_DURATION: Duration = Duration::from_secs(60);

fn build_payout(index: u32, amount: u64) -> Request {
    let rows = vec![build_terms(Kind::Transfer, index, amount)];
    Request { key: Some(index.to_string()), ..Request::new(Kind::Transfer, rows) }
}

fn count_signatures(fixture: &Fixture) -> u32 {
    fixture.world.lock().seen_actions.len() as u32
}

#[test]
fn payment_that_others_in_flight_leave_unfunded_takes_no_nonce() {
    Fixture::run(Era::NEWEST, async |fixture| {
        let engine = fixture.start_engine(&fixture.store);
        // Each large payment fits the balance by itself.
        let get_amount = |index| if index % 10 == 0 { BALANCE * 6 / 10 } else { 5 };
        let pay = |index| engine.pay(build_payout(index, get_amount(index)), &|_| {});
        let reports = join_all((0..PAYMENT_COUNT).map(pay)).await;
        let paid_count: usize = reports.iter().flatten().map(|report| report.paid_count).sum();
        assert_eq!((paid_count, count_signatures(fixture)), (91, 91));
    });
}

#[test]
fn refusal_by_the_ledger_makes_only_one_other_payment_sign_again() {
    Fixture::run(Era::NEWEST, async |fixture| {
        let engine = fixture.start_engine(&fixture.store);
        let mut plans = vec![engine.prepare(build_payout(0, 5)).await.unwrap()];
        assert_paid(&fixture.pay_elsewhere(build_payout(0, 5)).await.unwrap(), 1);
        for index in 1..=PAYMENT_COUNT {
            plans.push(engine.prepare(build_payout(index, 5)).await.unwrap());
        }
        let reports = join_all(plans.into_iter().map(|plan| engine.execute(plan, &|_| {}))).await;
        assert!(reports.into_iter().all(|it| matches!(it.unwrap().outcome, Outcome::Paid)));
        // The others are the first payment on both devices, and the one that fills its nonce.
        assert_eq!(count_signatures(fixture), PAYMENT_COUNT + 3);
    });
}

#[test]
fn two_engines_with_faults_pay_each_of_the_same_keys_once() {
    async fn pay_all(engine: &TestEngine) {
        let pay = async |index: u32| {
            sleep(Duration::from_millis(7) * index).await;
            let is_paid = async || {
                let report = engine.pay(build_payout(index, 5), &|_| {}).await;
                report.is_ok_and(|report| matches!(report.outcome, Outcome::Paid))
            };
            while !is_paid().await {}
        };
        join_all((0..PAYMENT_COUNT).map(pay)).await;
    }
    let seed_count = read_variable("TOVANA_SCHEDULES").unwrap_or(DEFAULT_SEED_COUNT);
    let first_seed = read_variable("TOVANA_SEED").unwrap_or(0);
    let seeds = first_seed..first_seed + seed_count;
    for (seed, fault_rate) in seeds.flat_map(|seed| [0.0, 0.02, 0.05, 0.2].map(|it| (seed, it))) {
        let world = World::start(seed, Era::NEWEST, BALANCE);
        let fixture = Fixture { world, store: MemoryStore::default() };
        run_in_world(&fixture.world, async {
            fixture.world.lock().fault_rate = fault_rate;
            let stores = [MemoryStore::default(), MemoryStore::default()];
            let [first, second] = stores.each_ref().map(|store| fixture.start_engine(store));
            let payments = join(pay_all(&first), pay_all(&second));
            let result = timeout(MAX_DURATION, payments).await;
            assert!(result.is_ok(), "seed {seed} with fault_rate {fault_rate} does not end");
            fixture.world.lock().replay_all_actions();
            for index in 0..PAYMENT_COUNT {
                assert_eq!(fixture.count_executions(&build_payout(index, 5).rows[0]), 1);
            }
        });
    }
}

#[test]
fn busy_engine_lets_another_process_pay_from_its_store() {
    Fixture::run(Era::NEWEST, async |fixture| {
        let (engine, start) = (&fixture.start_engine(&fixture.store), Instant::now());
        // Their submissions overlap for 4 s.
        let pay = async |index: u32| {
            sleep(Duration::from_millis(8) * index).await;
            assert_paid(&engine.pay(build_payout(index, 5), &|_| {}).await.unwrap(), 1);
        };
        let pay_other = async {
            sleep(Duration::from_millis(500)).await;
            assert_paid(&fixture.pay(build_payout(500, 5)).await.unwrap(), 1);
            assert!(start.elapsed() < Duration::from_secs(3), "{:?}", start.elapsed());
        };
        join(join_all((0..500).map(pay)), pay_other).await;
    });
}
