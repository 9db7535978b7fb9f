//! The whole balance under a name, whose amount each device computes at another time.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use rand::{RngExt as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use tokio::time::{sleep, timeout};
use tovana_protocol::Era;
use tovana_wallet::{Kind, MemoryStore, Outcome, Payee, Request, ResumeOptions};

use crate::fixture::{BALANCE, build_request};
use crate::process::{BLOCK_INTERVAL, Process};
use crate::world::World;
use crate::{run_in_world, run_schedules};

const SCHEDULE_COUNT: u64 = 150;
const COMMAND_COUNT: usize = 5;

fn run_schedule(seed: u64) -> BTreeMap<String, usize> {
    let (world, mut rng) =
        (&World::start(seed, Era::NEWEST, BALANCE), ChaCha8Rng::seed_from_u64(!seed));
    let kind = [Kind::Transfer, Kind::Withdrawal, Kind::Exit][seed as usize % 3];
    let request = &Request { is_whole_balance: true, ..build_request(kind, Some("sweep"), 1) };
    let devices = [(); 3].map(|()| MemoryStore::default());
    world.lock().fault_rate = [0.0, 0.3][seed as usize % 2];
    let commands = Vec::from_iter((0..COMMAND_COUNT).map(|_| {
        let [delay, lifetime] = [3_000, [300, 30_000][rng.random_range(..2_usize)]]
            .map(|max_ms: u64| Duration::from_millis(rng.random_range(..max_ms)));
        let store = &devices[rng.random_range(..devices.len())];
        async move {
            sleep(delay).await;
            world.lock().add_funds(5_000);
            let engine = Process::start(world, store, usize::MAX);
            timeout(lifetime, engine.pay(request.clone(), &|_| {})).await.ok()?.ok()
        }
    }));
    run_in_world(world, async {
        let mut reports = Vec::from_iter(join_all(commands).await.into_iter().flatten());
        world.lock().fault_rate = 0.0;
        world.lock().replay_all_actions();
        sleep(BLOCK_INTERVAL * 10).await;
        for store in &devices {
            let engine = Process::start(world, store, usize::MAX);
            let repeat = engine.pay(request.clone(), &|_| {}).await.unwrap();
            let resumed = engine.resume("sweep", ResumeOptions::default(), &|_| {}).await.unwrap();
            for report in [repeat, resumed, engine.lookup("sweep").await.unwrap()] {
                assert!(
                    matches!(report.outcome, Outcome::Paid),
                    "a paid name is {:?}",
                    report.outcome
                );
                reports.push(report);
            }
        }
        let world = world.lock();
        let paid_amount = match request.rows[0].payee {
            Payee::Account(address) => {
                tovana_ledger::Queries::get_account(&world.network.state, &address).balance.0
            }
            Payee::Base(_) => world.withdrawals.values().map(|it| it.amount.0).sum(),
        };
        for report in reports.iter().filter(|it| !matches!(it.outcome, Outcome::Open(_))) {
            assert!(matches!(report.outcome, Outcome::Paid), "a paid name is {:?}", report.outcome);
            assert_eq!(
                report.record.rows[0].terms.amount.0, paid_amount,
                "the reported amount is not the paid one"
            );
        }
        BTreeMap::from([(kind.to_string(), reports.len())])
    })
}

#[test]
fn whole_balance_is_paid_once_and_reported_as_paid_on_every_device() {
    run_schedules(SCHEDULE_COUNT, run_schedule);
}

#[test]
fn whole_balance_has_failed_if_its_name_has_paid_another_payee() {
    for kind in [Kind::Transfer, Kind::Withdrawal] {
        crate::fixture::Fixture::run(Era::NEWEST, async |fixture| {
            fixture
                .interrupt(Request {
                    is_whole_balance: true,
                    ..build_request(kind, Some("sweep"), 1)
                })
                .await;
            let mut other = build_request(kind, Some("sweep"), 2);
            other.rows.remove(0);
            crate::fixture::assert_paid(&fixture.pay_elsewhere(other).await.unwrap(), 1);
            let outcome = fixture.resume(&fixture.store, "sweep").await.outcome;
            assert!(matches!(outcome, Outcome::Failed(_)), "{outcome:?}");
        });
    }
}
