//! Receipt latency across three regions while operators fail, in virtual time.
//!
//! Messages take the regions' delays, and computation takes under a millisecond for each job. A
//! receipt counts once the node that took the transfer has its custody. In a run without a watcher,
//! it counts once that node has committed it.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use axum::routing::post;
use bytes::Bytes;
use commonware_runtime::deterministic::Context;
use commonware_runtime::{Clock, Runner as _};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use tokio::sync::mpsc;
use tovana_api::route::SUBMIT_BATCH_PATH;
use tovana_ledger::testkit::Actor;
use tovana_protocol::{
    Action, Address, Amount, Digest, Header, Operation, Parameters, SignedAction, encode, merkle,
};
use tovana_simulation::Random;

use super::host::Host;
use super::{Fixture, build_runner, enable_logging};
use crate::consensus::exclusions::count_tolerated_faults;
use crate::consensus::session::TERM_LENGTH;
use crate::runtime::simulated::World;
use crate::runtime::{self, Instant};
use crate::sync::build_sync_router;
use crate::{Block, Interceptor, Replica, get_unix_time_ms};

const EPOCH_LENGTH: u32 = 20;
const REGION_COUNT: u16 = 3;
/// One way. Region 0 is the central one.
const LATENCIES_MS: [[u64; 3]; 3] = [[1, 40, 70], [40, 1, 100], [70, 100, 1]];
const MAX_JITTER: Duration = Duration::from_millis(2);
const MAX_SYNC_DURATION: Duration = Duration::from_millis(3);
/// The mean for each host. It keeps a transfer waiting at every node.
const TRANSFER_INTERVAL: Duration = Duration::from_millis(50);
/// The latency of a transfer that has no receipt.
const NO_RECEIPT: Duration = Duration::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    /// Its process exits, which closes its connections.
    Crash,
    /// Its links drop every packet, so its connections stay open.
    Unreachable,
    /// It sends each proposal late by this many milliseconds.
    Slow(u64),
    /// Each job of its execution thread takes this many milliseconds on average.
    Busy(u64),
    /// It proposes no operations.
    Censor,
    /// It proposes false state roots.
    Invalid,
}

struct FaultyLeader {
    fault: Fault,
    is_active: Arc<AtomicBool>,
}

#[derive(Clone, Default)]
struct Sample {
    host: u16,
    start: Duration,
    latency: Duration,
    leader: Option<Address>,
    /// The parts of `latency` until the block's timestamp, and until its commit.
    proposal_delay: Duration,
    commit_delay: Duration,
    view: u64,
}

struct Regions<'a> {
    context: Context,
    world: Arc<World>,
    fixture: &'a Fixture,
    random: Random,
    hosts: Vec<Host>,
    watcher: Option<Host>,
    faults: Vec<(u16, Fault)>,
    are_faults_active: Arc<AtomicBool>,
    /// Each host takes the transfers of its own user.
    nonces: Vec<Option<u64>>,
    samples: Arc<Mutex<Vec<Sample>>>,
    start: SystemTime,
}

impl Interceptor for FaultyLeader {
    fn admits(&self, _: &Operation) -> bool {
        self.fault != Fault::Censor || !self.is_active.load(Ordering::Relaxed)
    }

    fn edit_proposal(
        &self,
        block: Block,
        _: &merkle::Accumulator,
    ) -> BoxFuture<'static, Option<Block>> {
        let fault = self.is_active.load(Ordering::Relaxed).then_some(self.fault);
        Box::pin(async move {
            match fault {
                Some(Fault::Slow(delay_ms)) => {
                    runtime::sleep(Duration::from_millis(delay_ms)).await
                }
                Some(Fault::Invalid) => {
                    let header = Header { parent_state_root: Digest::ZERO, ..block.header.clone() };
                    return block.replace_header(header);
                }
                _ => {}
            }
            Some(block)
        })
    }
}

impl<'a> Regions<'a> {
    /// Returns once every host votes. Those with `faults` are correct until [`Self::start_faults`].
    async fn start(context: Context, fixture: &'a Fixture, faults: Vec<(u16, Fault)>) -> Self {
        Self::start_with_watcher(context, fixture, faults, None).await
    }

    async fn start_with_watcher(
        context: Context,
        fixture: &'a Fixture,
        faults: Vec<(u16, Fault)>,
        watcher_region: Option<usize>,
    ) -> Self {
        let count = fixture.ledger.genesis.get_committee().get_operators().len() as u16;
        let (world, are_faults_active) = (World::start(&context), Arc::default());
        world.links.lock().max_jitter = MAX_JITTER;
        let regions = Vec::from_iter((0..).zip((0..count).map(get_region).chain(watcher_region)));
        for &(sender, sender_region) in &regions {
            for &(recipient, recipient_region) in &regions {
                let latency = Duration::from_millis(LATENCIES_MS[sender_region][recipient_region]);
                world.links.lock().latencies.insert((sender, recipient), latency);
            }
        }
        let mut hosts =
            Vec::from_iter(regions.iter().map(|it| Host::new(it.0, count, MAX_SYNC_DURATION)));
        for &(host, fault) in &faults {
            let leader = FaultyLeader { fault, is_active: Arc::clone(&are_faults_active) };
            hosts[usize::from(host)].interceptor = Some(Arc::new(leader));
        }
        for host in &mut hosts {
            host.has_watcher = watcher_region.is_some();
            host.start_replica(&context, &world, fixture).await;
        }
        let watcher = watcher_region.and_then(|_| hosts.pop());
        while !hosts.iter().all(|host| host.running.as_ref().unwrap().replica.is_voting()) {
            context.sleep(TRANSFER_INTERVAL).await;
        }
        Self {
            random: Random::seed_from_u64(draw_seed(&context)),
            start: context.current(),
            nonces: vec![Some(0); hosts.len()],
            samples: Arc::default(),
            context,
            world,
            fixture,
            hosts,
            watcher,
            faults,
            are_faults_active,
        }
    }

    /// Faulty hosts take no transfers from now on, unless all are busy.
    async fn start_faults(&mut self) {
        self.are_faults_active.store(true, Ordering::Relaxed);
        for &(host, fault) in &self.faults {
            if let Fault::Busy(delay_ms) = fault {
                self.hosts[usize::from(host)].delay_execution(Duration::from_millis(delay_ms));
                if self.faults.len() == self.hosts.len() {
                    continue;
                }
            }
            self.nonces[usize::from(host)] = None;
            self.samples.lock().iter_mut().filter(|it| it.host == host).for_each(|sample| {
                sample.start = Duration::MAX;
            });
            match fault {
                Fault::Crash => self.hosts[usize::from(host)].lose_power(&self.context).await,
                Fault::Unreachable => self.cut_links(|it| it == host),
                _ => {}
            }
        }
    }

    async fn start_watcher_fault(&mut self, fault: Fault) {
        let watcher = self.watcher.as_mut().unwrap();
        match fault {
            Fault::Crash => watcher.lose_power(&self.context).await,
            Fault::Busy(delay_ms) => watcher.delay_execution(Duration::from_millis(delay_ms)),
            _ => panic!("{fault:?} is a fault of a leader"),
        }
    }

    async fn end_faults(&mut self) {
        self.are_faults_active.store(false, Ordering::Relaxed);
        for host in self.hosts.iter_mut().filter(|host| host.running.is_none()) {
            host.start_replica(&self.context, &self.world, self.fixture).await;
        }
    }

    /// Separates the hosts that satisfy `is_inside` from the others.
    fn cut_links(&self, is_inside: impl Fn(u16) -> bool) {
        let links = &mut *self.world.links.lock();
        let is_cut = |(one, other): &&(u16, u16)| is_inside(*one) != is_inside(*other);
        links.cut_streams.extend(links.latencies.keys().filter(is_cut));
        links.cut_requests = links.cut_streams.clone();
    }

    fn restore_links(&self) {
        let mut links = self.world.links.lock();
        (links.cut_streams, links.cut_requests) = Default::default();
    }

    /// Cuts off the central region for `seconds`. Returns the time from its return until the
    /// transfers that began during the partition have their receipts.
    async fn run_partition(&mut self, seconds: u64) -> Duration {
        self.cut_links(|host| get_region(host) == 0);
        let period = self.run_load(seconds).await;
        self.restore_links();
        self.run_load(8).await;
        let samples = self.samples.lock();
        // A node refuses transfers while its head is old, so only the first second's are waiting.
        let first_second = period.start..period.start + Duration::from_secs(1);
        let waiting = samples.iter().filter(|sample| first_second.contains(&sample.start));
        waiting.map(|it| it.start.saturating_add(it.latency)).max().unwrap() - period.end
    }

    /// The last operator leaves the committee. Returns the period around that.
    async fn run_committee_change(&mut self) -> Range<Duration> {
        let leaver = self.hosts.len() - 1;
        let (replica, key) =
            (self.get_replica(1).clone(), self.hosts[leaver].get_actor().derive_key());
        let leave = SignedAction::sign(&replica.chain.network_id, &key, 0, Action::Leave);
        let process = &self.hosts[1].running.as_ref().unwrap().process;
        process.spawn(async move { replica.execute(leave.into()).await.unwrap() });
        self.nonces[leaver] = None;
        let (start, epoch) = (self.run_load(2).await.start, self.get_replica(1).get_view().epoch);
        self.fixture.mine_base_blocks(EPOCH_LENGTH);
        let end = self.run_load(3).await.end;
        assert_eq!(self.get_replica(1).get_view().epoch, epoch + 1);
        start + Duration::from_secs(1)..end
    }

    fn get_elapsed(&self) -> Duration {
        self.context.current().duration_since(self.start).unwrap()
    }

    /// Sends transfers, open loop, for `seconds`. Returns that period.
    async fn run_load(&mut self, seconds: u64) -> Range<Duration> {
        let period = self.get_elapsed()..self.get_elapsed() + Duration::from_secs(seconds);
        while self.get_elapsed() < period.end {
            self.send_random_transfer().await;
        }
        period
    }

    /// Returns when the next one is due.
    async fn send_random_transfer(&mut self) {
        let host = self.random.random_range(0..self.hosts.len());
        self.send_transfer(host);
        let max_pause = 2 * TRANSFER_INTERVAL / self.hosts.len() as u32;
        self.context.sleep(max_pause.mul_f64(self.random.random())).await;
    }

    fn send_transfer(&mut self, host: usize) -> Option<()> {
        let (start, nonce) = (self.get_elapsed(), self.nonces[host].as_mut()?);
        let running = self.hosts[host].running.as_ref()?;
        let (replica, samples) = (running.replica.clone(), Arc::clone(&self.samples));
        let transfer = sign_transfer(&replica, host as u32, *nonce);
        *nonce += 1;
        let index = samples.lock().len();
        let sample = Sample { host: host as u16, start, latency: NO_RECEIPT, ..Sample::default() };
        samples.lock().push(sample);
        let has_watcher = self.watcher.is_some();
        running.process.spawn(async move {
            replica.prepare_custody(None);
            let (start, start_ms) = (Instant::now(), get_unix_time_ms());
            let receipt = loop {
                match replica.execute(transfer.clone().into()).await {
                    Ok(receipt) => break receipt,
                    Err(_) => runtime::sleep(4 * TRANSFER_INTERVAL).await,
                }
            };
            let commit_delay = start.elapsed();
            while has_watcher && replica.wait_for_custody(&receipt).await.is_err() {}
            let (sample, header) = (&mut samples.lock()[index], &receipt.certified_header.header);
            (sample.latency, sample.commit_delay) = (start.elapsed(), commit_delay);
            (sample.leader, sample.view) = (Some(header.leader), header.view);
            sample.proposal_delay =
                Duration::from_millis(header.timestamp_ms.saturating_sub(start_ms));
        });
        Some(())
    }

    /// Returns a percentile of the transfers that began in `period`, in the slowest region.
    fn get_latency(&self, period: &Range<Duration>, percent: usize) -> Duration {
        let samples = self.samples.lock();
        let get_percentile = |region| {
            let is_selected =
                |it: &&Sample| get_region(it.host) == region && period.contains(&it.start);
            let mut latencies =
                Vec::from_iter(samples.iter().filter(is_selected).map(|it| it.latency));
            latencies.sort_unstable();
            latencies.get(latencies.len().checked_sub(1)? * percent / 100).copied()
        };
        (0..REGION_COUNT.into()).filter_map(get_percentile).max().unwrap()
    }

    /// Describes the slowest 1% of the transfers that began in `period`.
    fn describe_tail(&self, period: &Range<Duration>) -> String {
        let mut tail = self.samples.lock().clone();
        tail.retain(|sample| period.contains(&sample.start) && sample.latency != NO_RECEIPT);
        tail.sort_by_key(|sample| Reverse(sample.latency));
        tail.truncate(tail.len().div_ceil(100));
        let get_mean_ms = |read: fn(&Sample) -> Duration| {
            tail.iter().map(read).sum::<Duration>().as_millis() / tail.len() as u128
        };
        let first_count = tail.iter().filter(|it| it.view % TERM_LENGTH.get() == 1).count();
        format!(
            "proposed after {}, committed after {}, released after {} ms; {}% in a term's first block",
            get_mean_ms(|it| it.proposal_delay),
            get_mean_ms(|it| it.commit_delay),
            get_mean_ms(|it| it.latency),
            100 * first_count / tail.len(),
        )
    }

    /// Lists the hosts whose blocks gave receipts to the transfers that began in `period`.
    fn list_leaders(&self, period: &Range<Duration>) -> Vec<u16> {
        let samples = self.samples.lock();
        let has_led = |host: &u16| {
            let leader = Some(Actor::Operator((*host).into()).get_address());
            samples.iter().any(|sample| sample.leader == leader && period.contains(&sample.start))
        };
        (0..self.hosts.len() as u16).filter(has_led).collect()
    }

    /// Returns the host that owns the term of `view`. The load must have run for a whole turn.
    fn find_owner(&self, view: u64) -> u16 {
        let get_position = |view: u64| view.div_ceil(TERM_LENGTH.get()) % self.hosts.len() as u64;
        let samples = self.samples.lock();
        let sample =
            samples.iter().rfind(|it| it.view > 0 && get_position(it.view) == get_position(view));
        let is_leader =
            |host: &Host| Some(host.get_actor().get_address()) == sample.unwrap().leader;
        self.hosts.iter().position(is_leader).unwrap() as u16
    }

    fn get_replica(&self, host: u16) -> &Replica {
        &self.hosts[usize::from(host)].running.as_ref().unwrap().replica
    }

    /// Host 1 is correct in every run.
    fn count_skipped_terms(&self) -> u64 {
        self.get_replica(1).chain.metrics.skipped_terms.get()
    }
}

fn start_fixture(operator_count: u16) -> Fixture {
    Fixture::start_with(
        operator_count,
        Parameters { epoch_length: EPOCH_LENGTH, ..Parameters::default() },
    )
}

fn sign_transfer(replica: &Replica, user_index: u32, nonce: u64) -> SignedAction {
    let action = Action::Transfer { recipient: Actor::User(0).get_address(), amount: Amount(1) };
    let key = Actor::User(user_index).derive_key();
    SignedAction::sign(&replica.chain.network_id, &key, nonce, action)
}

fn draw_seed(context: &Context) -> u64 {
    commonware_runtime::Supervisor::child(context, "seed").random()
}

fn get_region(host: u16) -> usize {
    (host % REGION_COUNT).into()
}

fn read_variable<T: std::str::FromStr>(name: &str, default: T) -> T {
    std::env::var(name).map_or(default, |text| text.parse().ok().expect(name))
}

/// Returns the faults of the scenario `name`. Most affect as many hosts as consensus tolerates.
fn list_faults(name: &str, operator_count: u16) -> Vec<(u16, Fault)> {
    let count = count_tolerated_faults(operator_count.into());
    let spread = |faults: &[Fault], count| {
        Vec::from_iter((2..).zip(faults.iter().copied().cycle()).take(count))
    };
    match name {
        "none" => Vec::new(),
        "crash" => spread(&[Fault::Crash], count),
        "unreachable" => spread(&[Fault::Unreachable], count),
        "region" => (0..).step_by(3).map(|host| (host, Fault::Crash)).take(count).collect(),
        "slow" => spread(&[Fault::Slow(150)], count),
        "lying" => spread(&[Fault::Slow(700), Fault::Censor, Fault::Invalid, Fault::Censor], count),
        "busy" => spread(&[Fault::Busy(80)], count),
        "crash-and-busy" => spread(&[Fault::Crash, Fault::Busy(120)], 2 * count),
        "overload" => (0..operator_count).map(|host| (host, Fault::Busy(250))).collect(),
        _ => panic!("TOVANA_FAULT is {name:?}, which names no scenario"),
    }
}

/// Two operators of 7 fail, which leaves exactly a quorum.
fn check_exclusion_and_return(faults: [Fault; 2]) {
    enable_logging();
    let fixture = start_fixture(7);
    build_runner(read_variable("TOVANA_SEED", 1)).start(async |context| {
        let mut regions = Regions::start(context, &fixture, (2..).zip(faults).collect()).await;
        regions.run_load(1).await;
        regions.start_faults().await;
        regions.run_load(7).await;
        let skipped_count = regions.count_skipped_terms();
        let period = regions.run_load(5).await;
        assert_eq!(regions.count_skipped_terms(), skipped_count);

        regions.end_faults().await;
        regions.run_load(14).await;
        assert_eq!(regions.list_leaders(&period), [0, 1, 4, 5, 6]);
        assert!(regions.get_latency(&period, 99) < Duration::from_millis(650));
        let period = regions.run_load(5).await;
        assert_eq!(regions.list_leaders(&period), [0, 1, 2, 3, 4, 5, 6]);
    });
}

#[test]
fn crashed_leaders_leave_the_schedule_and_return_after_a_restart() {
    check_exclusion_and_return([Fault::Crash; 2]);
}

#[test]
fn slow_and_lying_leaders_leave_the_schedule_and_return_after_their_penalty() {
    check_exclusion_and_return([Fault::Slow(700), Fault::Invalid]);
}

/// Returns the slowest receipt around `fault` of the current leader and the next one.
fn measure_consecutive_failures(fault: Fault) -> Duration {
    enable_logging();
    let fixture = start_fixture(7);
    build_runner(read_variable("TOVANA_SEED", 1)).start(async |context| {
        let mut regions = Regions::start(context, &fixture, Vec::new()).await;
        regions.run_load(4).await;
        let start = regions.run_load(1).await.start;
        // The leader is two or three views ahead of the head, so it is in the middle of its term.
        while regions.get_replica(0).get_view().header.view % TERM_LENGTH.get() != 2 {
            regions.send_random_transfer().await;
        }
        let view = regions.get_replica(0).get_view().header.view;
        let hosts = [view, view + TERM_LENGTH.get()].map(|view| regions.find_owner(view));
        regions.faults = hosts.map(|host| (host, fault)).into();
        regions.start_faults().await;
        let end = regions.run_load(1).await.end;
        regions.run_load(2).await;
        let latency = regions.get_latency(&(start..end), 100);
        println!("the slowest receipt takes {latency:?} with {fault:?}");
        latency
    })
}

#[test]
fn two_crashed_leaders_in_a_row_delay_no_receipt_beyond_900_ms() {
    assert!(measure_consecutive_failures(Fault::Crash) < Duration::from_millis(900));
}

#[test]
fn two_unreachable_leaders_in_a_row_delay_no_receipt_beyond_1_100_ms() {
    assert!(measure_consecutive_failures(Fault::Unreachable) < Duration::from_millis(1_100));
}

#[test]
fn receipts_resume_within_3_s_after_a_region_returns() {
    enable_logging();
    let fixture = start_fixture(read_variable("TOVANA_OPERATORS", 7));
    build_runner(read_variable("TOVANA_SEED", 1)).start(async |context| {
        let mut regions = Regions::start(context, &fixture, Vec::new()).await;
        regions.run_load(1).await;
        let delay = regions.run_partition(read_variable("TOVANA_SECONDS", 12)).await;
        println!("receipts resume after {delay:?}");
        assert!(delay < Duration::from_secs(3));
    });
}

/// One operator is dead, and the new epoch starts without exclusions.
#[test]
fn no_receipt_takes_a_second_during_a_change_of_committee() {
    enable_logging();
    let fixture = start_fixture(read_variable("TOVANA_OPERATORS", 8));
    build_runner(read_variable("TOVANA_SEED", 1)).start(async |context| {
        let mut regions = Regions::start(context, &fixture, vec![(2, Fault::Crash)]).await;
        regions.start_faults().await;
        regions.run_load(2).await;
        let period = regions.run_committee_change().await;
        regions.run_load(2).await;
        let latency = regions.get_latency(&period, 100);
        println!("the slowest receipt takes {latency:?}");
        assert!(latency < Duration::from_secs(1));
    });
}

#[test]
fn a_slow_dead_or_distant_watcher_adds_at_most_250_ms() {
    enable_logging();
    let fixture = &start_fixture(7);
    let measure_latencies = |watcher_region, faults: Vec<Fault>| {
        build_runner(read_variable("TOVANA_SEED", 1)).start(async |context| {
            let mut regions =
                Regions::start_with_watcher(context, fixture, Vec::new(), Some(watcher_region))
                    .await;
            regions.run_load(3).await;
            let mut periods = vec![regions.run_load(4).await];
            for fault in faults {
                regions.run_load(1).await;
                regions.start_watcher_fault(fault).await;
                periods.push(regions.run_load(4).await);
            }
            regions.run_load(2).await;
            Vec::from_iter(periods.iter().map(|period| regions.get_latency(period, 99)))
        })
    };
    let mut latencies = measure_latencies(0, vec![Fault::Busy(80), Fault::Crash]);
    latencies.extend(measure_latencies(2, Vec::new()));
    println!("p99 with a central, slow, dead and distant watcher: {latencies:?}");
    assert_ne!(latencies[0], NO_RECEIPT);
    assert!(latencies.iter().all(|it| *it <= latencies[0] + Duration::from_millis(250)));
}

/// The watcher passes operations to each operator for one second, and these uploads take longer.
#[test]
fn a_watcher_completes_uploads_that_outlast_their_turn() {
    enable_logging();
    let fixture = start_fixture(4);
    build_runner(read_variable("TOVANA_SEED", 1)).start(async |context| {
        let regions = Regions::start_with_watcher(context, &fixture, Vec::new(), Some(0)).await;
        let (sender, mut uploads) = mpsc::unbounded_channel();
        let record_upload = move |body: Bytes| async move { sender.send(body).unwrap() };
        for running in regions.hosts.iter().flat_map(|host| &host.running) {
            let router = build_sync_router().route(SUBMIT_BATCH_PATH, post(record_upload.clone()));
            running.process.serve_router(router.with_state(running.replica.clone()));
        }
        regions.context.sleep(Duration::from_secs(2)).await;
        let slow_links = (0..4).map(|operator| ((4, operator), Duration::from_millis(1_300)));
        regions.world.links.lock().latencies.extend(slow_links);

        let watcher = regions.watcher.as_ref().and_then(|it| it.running.as_ref()).unwrap();
        let replica = watcher.replica.clone();
        let transfer = Operation::from(sign_transfer(&replica, 0, 0));
        let expected_body = encode(&vec![encode(&transfer)]);
        watcher.process.spawn(async move { replica.execute(transfer).await });
        regions.context.sleep(Duration::from_secs(3)).await;
        assert_eq!(uploads.try_recv(), Ok(expected_body.into()));
    });
}

#[test]
#[ignore = "a benchmark"]
fn print_latencies() {
    enable_logging();
    let (count, fault) =
        (read_variable("TOVANA_OPERATORS", 13), read_variable("TOVANA_FAULT", "crash".to_owned()));
    let (fixture, seconds) = (start_fixture(count), read_variable("TOVANA_SECONDS", 20));
    build_runner(read_variable("TOVANA_SEED", 1)).start(async |context| {
        let (faults, watcher_region) = (list_faults(&fault, count), read_variable("TOVANA_WATCHER_REGION", 0));
        let mut regions = Regions::start_with_watcher(context, &fixture, faults, Some(watcher_region)).await;
        let mut phases = Vec::new();
        let mut run_phase = async |regions: &mut Regions, name, seconds| {
            let skipped_count = regions.count_skipped_terms();
            let period = regions.run_load(seconds).await;
            phases.push((name, period, regions.count_skipped_terms() - skipped_count));
        };
        let healthy_seconds = regions.random.random_range(2..6);
        run_phase(&mut regions, "start", healthy_seconds).await;
        regions.start_faults().await;
        if let Ok(name) = std::env::var("TOVANA_WATCHER_FAULT") {
            regions.start_watcher_fault(list_faults(&name, count)[0].1).await;
        }
        run_phase(&mut regions, "failure", seconds).await;
        run_phase(&mut regions, "afterwards", seconds).await;
        regions.run_load(5).await;
        for (name, period, skipped_count) in phases {
            let [p50, p99, max] = [50, 99, 100].map(|it| regions.get_latency(&period, it).as_millis());
            let leader_count = regions.list_leaders(&period).len();
            println!("{name}: p50 {p50}, p99 {p99}, max {max} ms; {leader_count} leaders, {skipped_count} skipped terms");
            println!("  slowest 1%: {}", regions.describe_tail(&period));
        }
    });
}
