//! Four whole replicas under the consensus library's deterministic runtime.
//!
//! One operator is faulty, and may run twice under one key. A schedule cuts links, steps clocks and
//! cuts the power of any hosts, while a client sends transfers.

mod checks;
mod host;
mod regions;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, UNIX_EPOCH};

use commonware_runtime::deterministic::{Config, Context, Runner};
use commonware_runtime::{Clock, Runner as _};
use futures::future::join_all;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use tokio::sync::watch;
use tovana_base::{BaseConfig, BaseNode};
use tovana_chain::{BaseClient, Follower};
use tovana_ledger::Queries;
use tovana_ledger::testkit::{Actor, TestNetwork, USER_COUNT};
use tovana_protocol::base::OutputKey;
use tovana_protocol::{Action, Amount, Era, Parameters, Receipt, SignedAction};
use tovana_simulation::{Coverage, Random, run_schedules};

use self::host::{FaultyOperator, Host};
use crate::runtime::simulated::World;
use crate::{Replica, Tuning};

const OPERATOR_COUNT: u16 = 4;
/// The hosts below it are honest.
const FAULTY_HOST: u16 = 3;
/// Only host 0 reaches it, and that host reaches no other copy of the faulty operator.
const TWIN_HOST: u16 = 4;
const FAULT_COUNT: usize = 8;
const STEP_DURATION: Duration = Duration::from_millis(50);
const MAX_FAULT_STEPS: u32 = 40;
const MAX_RESUMPTION_STEPS: u32 = 2_400;

/// The base chain stands still unless a test mines, so all schedules share one follower.
struct Fixture {
    ledger: TestNetwork,
    base: Follower,
    node: BaseNode,
    _directory: tempfile::TempDir,
    runtime: tokio::runtime::Runtime,
}

struct Schedule<'a> {
    context: Context,
    world: Arc<World>,
    fixture: &'a Fixture,
    coverage: &'a Coverage,
    random: Random,
    hosts: Vec<Host>,
    holds_faulty_verdicts: watch::Sender<bool>,
    receipts: Arc<Mutex<Vec<Receipt>>>,
}

impl Fixture {
    fn start(operator_count: u16) -> Self {
        Self::start_with(operator_count, Parameters::default())
    }

    fn start_with(operator_count: u16, parameters: Parameters) -> Self {
        let mut ledger = TestNetwork::from_era(Era::NEWEST, parameters, operator_count.into(), 1);
        ledger.fund_genesis();
        for user in USER_COUNT..operator_count.into() {
            ledger.deposit(Actor::User(user), Amount(100_000_000));
        }
        let directory = tempfile::tempdir().unwrap();
        let (runtime, config) =
            (tokio::runtime::Runtime::new().unwrap(), BaseConfig::for_test(Vec::new()));
        let (node, base) = runtime.block_on(async {
            let hash = config.genesis.block_hash();
            let key = OutputKey(config.finality_key.get_public_key().serialize());
            let (node, height) =
                (BaseNode::start(config).await.unwrap(), ledger.get_height().add_blocks(3));
            let depth = ledger.genesis.parameters.get_finality_depth();
            node.get_admin().mine_blocks(height.0 + depth).await.unwrap();
            let client = BaseClient::new(&node.get_url());
            let base = Follower::start_with(client, hash, key, directory.path()).await.unwrap();
            base.wait_for_finalized_block(height).await.unwrap();
            base.wait_until_synced().await;
            (node, base)
        });
        Self { ledger, base, node, _directory: directory, runtime }
    }

    /// Returns once the follower has them, so they take no virtual time.
    fn mine_base_blocks(&self, count: u32) {
        self.runtime.block_on(async {
            let height = self.base.get_finalized_height().add_blocks(count);
            self.node.get_admin().mine_blocks(count).await.unwrap();
            self.base.wait_for_finalized_block(height).await.unwrap();
        });
    }

    fn run_schedule(&self, mut random: Random, coverage: &Coverage) -> Vec<Receipt> {
        build_runner(random.random()).start(async |context| {
            let (world, receipts) = (World::start(&context), Arc::default());
            world.links.lock().max_jitter = Duration::from_millis(random.random_range(1..40));
            let (holds_faulty_verdicts, holds_verdicts) = watch::channel(false);
            let faulty_operator = Arc::new(FaultyOperator { holds_verdicts });
            let last_host = random.random_range(FAULTY_HOST..=TWIN_HOST);
            let build_host = |index| {
                let max_sync_duration = Duration::from_millis(random.random_range(1..40));
                let mut host = Host::new(index, OPERATOR_COUNT, max_sync_duration);
                host.tuning =
                    Tuning { idle_interval_ms: 100, min_coded_block_bytes: 500, ..host.tuning };
                host.interceptor = (index >= FAULTY_HOST).then(|| faulty_operator.clone() as _);
                host
            };
            let hosts = (0..=last_host).map(build_host).collect();
            Schedule {
                context,
                world,
                fixture: self,
                coverage,
                random,
                hosts,
                holds_faulty_verdicts,
                receipts,
            }
            .run()
            .await
        })
    }
}

fn build_runner(seed: u64) -> Runner {
    let config = (Config::new().with_seed(seed))
        .with_cycle(Duration::from_micros(20))
        .with_start_time(UNIX_EPOCH + Duration::from_secs(1_800_000_000));
    Runner::new(config)
}

fn enable_logging() {
    if let Ok(filter) = tracing_subscriber::EnvFilter::try_from_default_env() {
        tracing_subscriber::fmt().with_env_filter(filter).without_time().try_init().ok();
    }
}

impl Schedule<'_> {
    async fn run(mut self) -> Vec<Receipt> {
        self.end_faults().await;
        self.wait_for_receipts().await;
        for _ in 0..FAULT_COUNT {
            self.inject_fault().await;
            self.run_some_steps().await;
        }
        self.end_faults().await;
        self.wait_for_receipts().await;

        // The faulty operator completes certificates that no engine gets, while an honest one lags.
        // It never votes again, so the chain then needs every honest operator.
        let host = self.random.random_range(0..FAULTY_HOST);
        self.isolate_host(host, false);
        self.hold_faulty_verdicts(true);
        self.context.sleep(Duration::from_millis(self.random.random_range(0..600))).await;
        self.mute_faulty_hosts();
        self.hold_faulty_verdicts(false);
        self.run_some_steps().await;
        self.end_faults().await;
        self.mute_faulty_hosts();
        self.wait_for_receipts().await;
        self.step_clock();
        self.run_some_steps().await;
        self.end_faults().await;
        self.mute_faulty_hosts();
        self.wait_for_receipts().await;
        self.check_receipts();
        std::mem::take(&mut self.receipts.lock())
    }

    async fn inject_fault(&mut self) {
        let host = self.random.random_range(0..=FAULTY_HOST);
        match self.random.random_range(0..10) {
            0 => self.isolate_host(host, false),
            1 => self.isolate_host(host, true),
            2 => self.mute_faulty_hosts(),
            3 => self.step_clock(),
            4 => self.hosts[usize::from(host)].lose_power(&self.context).await,
            5 => {
                join_all(self.hosts.iter_mut().map(|host| host.lose_power(&self.context))).await;
                self.coverage.record_case("every host loses power");
                self.end_faults().await;
            }
            _ => self.end_faults().await,
        }
    }

    /// Only one clock is ever wrong, because a quorum with fast clocks can certify any timestamp.
    fn step_clock(&mut self) {
        let offset_ms = [-3_600_000, -3_000, 3_000, 3_600_000][self.random.random_range(0..4)];
        if let Some(running) = &self.hosts[1].running {
            running.process.clock_offset_ms.store(offset_ms, Ordering::Relaxed);
            self.coverage.record_case("a clock steps");
        }
    }

    fn isolate_host(&self, host: u16, cuts_requests: bool) {
        let pairs = (0..=TWIN_HOST).flat_map(|other| [(host, other), (other, host)]);
        let mut links = self.world.links.lock();
        links.cut_streams.extend(pairs.clone());
        links.cut_requests.extend(pairs.filter(|_| cuts_requests));
    }

    /// They still receive votes, and serve their blocks over HTTP.
    fn mute_faulty_hosts(&self) {
        let pairs = (0..FAULTY_HOST).flat_map(|other| [(FAULTY_HOST, other), (TWIN_HOST, other)]);
        self.world.links.lock().cut_streams.extend(pairs);
    }

    fn hold_faulty_verdicts(&self, is_held: bool) {
        self.holds_faulty_verdicts.send_replace(is_held);
    }

    fn restore_links(&self) {
        let mut links = self.world.links.lock();
        (links.cut_streams, links.cut_requests) = Default::default();
        if self.hosts.len() > TWIN_HOST.into() {
            self.coverage.record_case("an operator runs twice");
            links.redirections.insert((0, FAULTY_HOST), TWIN_HOST);
            links.cut_streams.extend([(FAULTY_HOST, 0), (TWIN_HOST, 1), (TWIN_HOST, 2)]);
        }
    }

    async fn end_faults(&mut self) {
        self.restore_links();
        for host in &mut self.hosts {
            match &host.running {
                Some(running) => running.process.clock_offset_ms.store(0, Ordering::Relaxed),
                None => host.start_replica(&self.context, &self.world, self.fixture).await,
            }
        }
    }

    async fn run_some_steps(&mut self) {
        for _ in 0..self.random.random_range(1..MAX_FAULT_STEPS) {
            self.run_step().await;
        }
    }

    /// Each host gets another transfer for one nonce, so that a fork would show.
    async fn run_step(&mut self) {
        let index = self.random.random_range(0..FAULTY_HOST);
        if let Some(running) = &self.hosts[usize::from(index)].running {
            let (replica, receipts) = (running.replica.clone(), Arc::clone(&self.receipts));
            let (recipient, amount) = (Actor::User(1).get_address(), Amount(1 + u64::from(index)));
            let (key, action) =
                (Actor::User(0).derive_key(), Action::Transfer { recipient, amount });
            let transfer =
                SignedAction::sign(&replica.chain.network_id, &key, get_nonce(&replica), action);
            running.process.spawn(async move {
                let result = replica.execute(transfer.into()).await;
                receipts.lock().extend(result);
            });
        }
        self.context.sleep(STEP_DURATION).await;
        self.check_honest_hosts();
    }

    /// Returns once every honest replica has executed transfers that were signed after this call.
    async fn wait_for_receipts(&mut self) {
        let expected_nonce = self.list_honest_replicas().map(get_nonce).max().unwrap() + 3;
        for _ in 0..MAX_RESUMPTION_STEPS {
            self.run_step().await;
            if self.list_honest_replicas().all(|replica| get_nonce(replica) >= expected_nonce) {
                return;
            }
        }
        let views: Vec<_> =
            self.list_honest_replicas().map(|it| it.get_view().header.view).collect();
        panic!("the chain does not resume from views {views:?}");
    }

    fn list_honest_replicas(&self) -> impl Iterator<Item = &Replica> {
        let hosts = self.hosts.iter().take(FAULTY_HOST.into());
        hosts.filter_map(|host| Some(&host.running.as_ref()?.replica))
    }
}

fn get_nonce(replica: &Replica) -> u64 {
    replica.get_view().state.get_account(&Actor::User(0).get_address()).nonce
}

#[test]
fn votes_are_durable_receipts_survive_and_the_chain_resumes() {
    enable_logging();
    let fixture = Fixture::start(OPERATOR_COUNT);
    let cases = ["every host loses power", "a clock steps", "an operator runs twice"];
    run_schedules(8..=48, &cases, |random, coverage| drop(fixture.run_schedule(random, coverage)));
}

#[test]
fn one_seed_gives_the_same_receipts() {
    let (fixture, coverage) = (Fixture::start(OPERATOR_COUNT), Coverage::default());
    let [first, second] =
        [1; 2].map(|seed| fixture.run_schedule(Random::seed_from_u64(seed), &coverage));
    assert!(first == second, "the receipts, with their timestamps and votes, differ");
}
