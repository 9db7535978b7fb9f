//! Payment links and payment requests.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use rand::RngExt as _;
use tokio::time::sleep;
use tovana_client::ClientError;
use tovana_keys::{BaseKey, Keys};
use tovana_protocol::{Address, Amount, BaseHeight, Era};
use tovana_wallet::{
    Engine, Error, Failure, Kind, Link, LinkRequest, LinkState, MemoryStore, Outcome,
    PaymentRequest, Report, Store as _, Transport as _,
};

use crate::fixture::{BALANCE, Fixture, assert_paid, build_request};
use crate::process::{Process, TestEngine};
use crate::run_in_world;
use crate::world::{Mode, World};

const AMOUNT: Amount = Amount(5_000);
/// A keyed transfer to a new account, and a transfer from there to another.
const FEE: u64 = 210 + 110;
const RACE_COUNT: u64 = 200;

async fn fund_link(engine: &TestEngine, key: Option<&str>) -> Result<Report, Error> {
    let request = LinkRequest { amount: AMOUNT, key: key.map(str::to_owned), allows_equal: false };
    engine.execute(engine.prepare_link(request).await?, &|_| {}).await
}

impl Fixture {
    pub async fn create_link(&self, key: Option<&str>) -> Link {
        let engine = self.start_engine(&self.store);
        let report = fund_link(&engine, key).await.unwrap();
        engine.acknowledge(&report.record.id).await.unwrap();
        engine.get_link(&report.record).unwrap()
    }

    /// Index 0 is the sender. Each other is a wallet without an account.
    pub fn start_holder(&self, index: u8, step_count: usize) -> (TestEngine, Address) {
        let keys =
            if index == 0 { self.world.lock().keys.clone() } else { Keys::from_seed([index; 32]) };
        let engine = Process::start(&self.world, &MemoryStore::default(), step_count);
        let (process, address) = (engine.get_transport().switch_account(&keys), keys.get_address());
        (Engine::new(process.clone(), process, keys), address)
    }

    fn get_balance_of(&self, address: Address) -> u64 {
        tovana_ledger::Queries::get_account(&self.world.lock().network.state, &address).balance.0
    }
}

#[test]
fn exactly_one_of_racing_collections_and_cancellations_wins() {
    let mut winners = BTreeSet::new();
    for seed in 0..RACE_COUNT {
        let fixture = &Fixture {
            world: World::start(seed, Era::NEWEST, BALANCE),
            store: MemoryStore::default(),
        };
        run_in_world(&fixture.world, async {
            let link = &fixture.create_link(None).await;
            let spend_link = async |index: u8, step_count| {
                let (engine, _) = fixture.start_holder(index, step_count);
                let delay_ms = fixture.world.lock().rng.random_range(0..100);
                sleep(Duration::from_millis(delay_ms)).await;
                let spend = async {
                    if index == 0 {
                        engine.cancel_link(link).await
                    } else {
                        engine.collect_link(link).await
                    }
                };
                Some((index, engine.get_store().run(spend).await?.ok()?))
            };
            // Each holder has two devices, and half of the calls may be killed.
            fixture.world.lock().fault_rate = [0.0, 0.05, 0.3][seed as usize % 3];
            let calls = [0, 1, 2, 0, 1, 2].map(|index| {
                let rng = &mut fixture.world.lock().rng;
                spend_link(
                    index,
                    if rng.random_bool(0.5) { rng.random_range(0..6) } else { usize::MAX },
                )
            });
            let mut reports = join_all(calls).await;
            fixture.world.lock().fault_rate = 0.0;
            let last_reports = join_all([0, 1, 2].map(|index| spend_link(index, usize::MAX))).await;
            assert!(
                last_reports
                    .iter()
                    .all(|it| !matches!(it.as_ref().unwrap().1.outcome, Outcome::Open(_)))
            );
            reports.extend(last_reports);
            let seen_actions = fixture.world.lock().seen_actions.clone();
            seen_actions.iter().for_each(|signed| drop(fixture.world.lock().log_action(signed)));

            let balances =
                [0, 1, 2].map(|index| fixture.get_balance_of(fixture.start_holder(index, 0).1));
            let spent = BALANCE - AMOUNT.0 - FEE;
            let outcomes =
                [[spent + AMOUNT.0 + 100, 0, 0], [spent, AMOUNT.0, 0], [spent, 0, AMOUNT.0]];
            let winner =
                outcomes.iter().position(|it| *it == balances).expect("one holder is paid");
            let mut first_report_count = 0;
            for (index, report) in reports.into_iter().flatten() {
                match report.outcome {
                    Outcome::Paid => assert_eq!(usize::from(index), winner, "seed {seed}"),
                    Outcome::Failed(failure) => {
                        assert_ne!(usize::from(index), winner, "seed {seed}");
                        assert_eq!(failure == Failure::Cancelled, winner == 0, "seed {seed}");
                    }
                    Outcome::Open(_) => {}
                }
                first_report_count += usize::from(!report.is_repeat);
            }
            assert!(first_report_count <= 1, "seed {seed}");
            winners.insert(winner);
        });
    }
    assert_eq!(winners.len(), 3);
}

#[test]
fn link_is_funded_once_if_its_command_is_killed_at_any_step() {
    for key in [None, Some("gift")] {
        let mut is_killed = true;
        for step_count in 0.. {
            Fixture::run(Era::NEWEST, async |fixture| {
                let engine = Process::start(&fixture.world, &fixture.store, step_count);
                is_killed = engine.get_store().run(fund_link(&engine, key)).await.is_none();
                let engine = fixture.start_engine(&fixture.store);
                let report = match fund_link(&engine, key).await {
                    Err(Error::Unreported { id }) => fixture.resume(&fixture.store, &id).await,
                    result => result.unwrap(),
                };
                fixture.world.lock().replay_all_actions();
                let [status] = engine.list_links().await.unwrap().try_into().unwrap();
                assert_eq!(Some(status.link), engine.get_link(&report.record), "step {step_count}");
            });
            if !is_killed {
                break;
            }
        }
    }
}

#[test]
fn quote_of_a_link_is_its_debit() {
    Fixture::run(Era::NEWEST, async |fixture| {
        let request = LinkRequest { amount: AMOUNT, ..LinkRequest::default() };
        let quote = fixture.start_engine(&fixture.store).prepare_link(request).await.unwrap().quote;
        fixture.create_link(None).await;
        assert_eq!((quote.amount, quote.fee.0), (AMOUNT, FEE));
        assert_eq!(quote.total.0, BALANCE - fixture.get_balance());
    });
}

#[test]
fn restored_wallet_finds_its_links_and_their_states() {
    Fixture::run(Era::NEWEST, async |fixture| {
        let mut links = Vec::new();
        for key in [None, Some("gift"), None] {
            links.push(fixture.create_link(key).await);
            let mut request = build_request(Kind::Transfer, None, 2);
            request.key = Some(format!("payroll {}", links.len()));
            request.rows[0].reference = "payment link of 5000".to_owned();
            assert_paid(&fixture.pay(request).await.unwrap(), 2);
            assert_paid(
                &fixture.pay_elsewhere(build_request(Kind::Exit, None, 1)).await.unwrap(),
                1,
            );
        }
        let ((restored, _), (relative, address)) =
            (fixture.start_holder(0, usize::MAX), fixture.start_holder(1, usize::MAX));
        assert!(matches!(relative.cancel_link(&links[0]).await, Err(Error::InvalidRequest(_))));
        assert!(matches!(relative.collect_link(&links[0]).await.unwrap().outcome, Outcome::Paid));
        assert!(matches!(restored.cancel_link(&links[2]).await.unwrap().outcome, Outcome::Paid));

        let found = restored.list_links().await.unwrap();
        assert!(found.iter().map(|it| &it.link).eq(links.iter().rev()));
        let collected = LinkState::Collected { recipient: Some(address) };
        assert!(found.iter().map(|it| it.state).eq([
            LinkState::Cancelled,
            LinkState::Open,
            collected
        ]));
        assert_eq!(restored.get_store().list_records(None, 1).await.unwrap(), []);
    });
}

#[test]
fn link_of_another_ledger_is_unfunded_and_era_1_creates_none() {
    let mut link = None;
    Fixture::run(Era::NEWEST, async |fixture| link = Some(fixture.create_link(None).await));
    Fixture::run(Era::NEWEST, async |fixture| {
        let result = fixture.start_holder(1, usize::MAX).0.collect_link(&link.unwrap()).await;
        assert!(matches!(result, Err(Error::LinkUnfunded { .. })), "{result:?}");
        assert_eq!(fixture.world.lock().seen_actions, []);
    });
    Fixture::run(Era::One, async |fixture| {
        let result = fund_link(&fixture.start_engine(&fixture.store), None).await;
        assert!(matches!(result, Err(Error::Client(ClientError::RequiresEra2(_)))), "{result:?}");
    });
}

#[test]
fn link_is_withdrawn_once_without_the_operators() {
    Fixture::run(Era::NEWEST, async |fixture| {
        let (link, destination) =
            (fixture.create_link(None).await, BaseKey::from_secret(&[1; 32]).get_output_key());
        fixture.world.lock().mode = Mode::Outage { since: BaseHeight(0) };
        let (relative, _) = fixture.start_holder(1, usize::MAX);
        for paid_count in [1, 0] {
            assert_paid(
                &relative.exit_link(&link, destination, &|_| {}).await.unwrap(),
                paid_count,
            );
        }
        assert_eq!(fixture.world.lock().payouts.len(), 1);
        assert_eq!(fixture.get_balance_of(link.get_address()), 0);
        let state = relative.read_link(&link).await.unwrap().state;
        assert_eq!(state, LinkState::Collected { recipient: None });
    });
}

#[test]
fn request_is_paid_once_by_concurrent_devices() {
    Fixture::run(Era::NEWEST, async |fixture| {
        let network_id = fixture.world.lock().network.config.network_id;
        let (_, payee) = fixture.start_holder(1, 0);
        for request_count in 1..=2 {
            let request = PaymentRequest::generate(&network_id, payee, Some(AMOUNT), String::new());
            let request = request.unwrap().build_request(&network_id, None).unwrap();
            let reports = join_all([(); 3].map(|()| fixture.pay_elsewhere(request.clone()))).await;
            assert_eq!(reports.into_iter().map(|it| it.unwrap().paid_count).sum::<usize>(), 1);
            assert_eq!(fixture.get_balance_of(payee), request_count * AMOUNT.0);
        }
    });
}
