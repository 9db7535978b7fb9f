//! Seeded schedules of commands, kills, repeats, edited files, `resume` and restores on two devices.
//!
//! The seed fixes the steps. The assertions hold for every outcome of the races between them.
//! `TOVANA_FIRST_SEED` selects other seeds.

use std::collections::BTreeSet;
use std::process::Output;

use futures::future::join_all;
use rand::seq::SliceRandom as _;
use rand::{RngExt as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use tovana_keys::ToBitcoin as _;
use tovana_protocol::Connector;
use tovana_wallet::Row;

use crate::support::Fixture;
use crate::wallet_link::Interruption;
use crate::wallet_repeats::{Case, start_devnet};
use crate::wallet_user::{TIMEOUT, User};

/// A file is repeated and edited until so many newer ones exist.
const OPEN_FILE_COUNT: usize = 2;

/// The payments that the user intends with one file or keyed command. Each payee is in only one.
struct Intent {
    payees: Vec<u8>,
    is_file: bool,
    key_option: String,
}

struct Schedule<'a> {
    case: Case<'a>,
    command: &'static str,
    rng: ChaCha8Rng,
    intents: Vec<Intent>,
    payee_count: u8,
    /// The payees of commands that succeeded.
    reported: BTreeSet<u8>,
    /// The payees of commands that did not say that nothing was sent.
    attempted: BTreeSet<u8>,
    /// Each withdrawal that a device has stored. A node may have received it, and post it later.
    signatures: Vec<Row>,
    /// Those that were unfinished when their device was lost.
    lost_signatures: Vec<Row>,
    log: Vec<String>,
}

impl Schedule<'_> {
    async fn run_steps(mut self, step_count: usize) -> Self {
        self.add_intent();
        for step in 0..step_count {
            match self.rng.random_range(0..12) {
                0 | 1 => self.add_intent(),
                2 => {
                    self.log.push("restore the second device".to_owned());
                    self.lost_signatures.extend(self.case.second.list_stored_withdrawals().await);
                    self.case.second = self.case.restore_wallet(&format!("step-{step}")).await;
                }
                3 | 4 => {
                    let is_first = self.rng.random();
                    self.resume_device(is_first).await;
                }
                _ => self.run_file().await,
            }
        }
        self.resume_device(true).await;
        self.resume_device(false).await;
        self.check_payments().await;
        self.check_signatures().await;
        self
    }

    /// A withdrawal that its device has ended must not execute, and no other may pay a row again.
    async fn check_signatures(&self) {
        let mut unfinished = self.lost_signatures.clone();
        for is_first in [true, false] {
            unfinished.extend(self.get_device(is_first).list_stored_withdrawals().await);
        }
        let is_ended =
            |row: &&Row| unfinished.iter().all(|it| get_connector(it) != get_connector(row));
        for row in self.signatures.iter().filter(is_ended) {
            let connector = get_connector(row).outpoint.to_bitcoin();
            let is_paid = self.case.devnet.base.get_spend(connector).await.unwrap().is_some();
            let is_paid_late = !is_paid && self.case.submit_attempt(row).await;
            assert!(!is_paid_late, "{row:?} is paid after its end:\n{}", self.log.join("\n"));
        }
        for row in &unfinished {
            self.case.submit_attempt(row).await;
        }
        self.check_payments().await;
    }

    /// Returns the index of the payee's address, and its amount. A file's withdrawals share two
    /// destinations, which get equal amounts, and a new row sorts before the older ones.
    fn get_row(&self, payee: u8) -> (u8, u64) {
        let index = self.intents.iter().position(|it| it.payees.contains(&payee)).unwrap();
        match self.command {
            "send" => (payee, 2_000 - u64::from(payee / 2)),
            _ => (2 * index as u8 + payee % 2, 2_000 - u64::from(payee / 2)),
        }
    }

    fn build_arguments(&self, index: usize, payees: &[u8], is_forced: bool) -> Vec<String> {
        let rows = Vec::from_iter(payees.iter().map(|&payee| self.get_row(payee)));
        let (case, address, amount) = (&self.case, rows[0].0, rows[0].1.to_string());
        let command = self.command.to_owned();
        match (self.intents[index].is_file, self.command) {
            (true, "send") => vec![command, case.write_rows("recipient", &rows)],
            (true, _) => vec![command, case.write_rows("destination", &rows)],
            (false, "send") => vec![command, case.derive_recipient(address).to_string(), amount],
            (false, _) => {
                let command = if is_forced { "exit".to_owned() } else { command };
                vec![command, amount, format!("--to={}", case.derive_destination(address))]
            }
        }
    }

    fn add_intent(&mut self) {
        let key_option = format!("--idempotency-key={}", self.intents.len());
        let is_file = self.rng.random_bool(0.75);
        let payees = (0..=u8::from(is_file)).map(|_| self.add_payee()).collect();
        self.intents.push(Intent { payees, is_file, key_option });
    }

    fn add_payee(&mut self) -> u8 {
        self.payee_count += 1;
        self.payee_count - 1
    }

    fn get_device(&self, is_first: bool) -> &User {
        if is_first { &self.case.first } else { &self.case.second }
    }

    async fn resume_device(&mut self, is_first: bool) {
        let output = run_command(self.get_device(is_first), &["resume"]).await;
        self.log.push(format!("first={is_first} resume: {}", describe_output(&output)));
    }

    /// Edits a file, and runs it on one device, or on both at once.
    async fn run_file(&mut self) {
        let count = self.intents.len();
        let index = self.rng.random_range(count.saturating_sub(OPEN_FILE_COUNT)..count);
        if self.intents[index].is_file && self.rng.random_bool(0.3) {
            let payee = self.add_payee();
            self.intents[index].payees.push(payee);
        }
        let Intent { payees, key_option, .. } = &self.intents[index];
        let (mut payees, options) = (payees.clone(), vec![key_option.clone()]);
        let [arguments, other_arguments] = [(); 2].map(|()| {
            payees.shuffle(&mut self.rng);
            let is_forced = self.rng.random_bool(0.3);
            [self.build_arguments(index, &payees, is_forced), options.clone()].concat()
        });
        let [arguments, other_arguments] =
            [&arguments, &other_arguments].map(|it| Vec::from_iter(it.iter().map(String::as_str)));
        let (is_first, mode) = (self.rng.random(), self.rng.random_range(0..5));
        let (device, other) = (self.get_device(is_first), self.get_device(!is_first));
        let outputs = match mode {
            0 => vec![device.interrupt_command(&arguments, Interruption::BeforeDelivery).await],
            1 => vec![device.interrupt_command(&arguments, Interruption::AfterDelivery).await],
            2 => {
                let runs = [run_command(device, &arguments), run_command(other, &other_arguments)];
                join_all(runs).await.into_iter().map(Some).collect()
            }
            _ => vec![Some(run_command(device, &arguments).await)],
        };
        for pending in device.list_stored_withdrawals().await {
            if !self.signatures.contains(&pending) {
                self.signatures.push(pending);
            }
        }
        for output in outputs {
            let outcome = output.as_ref().map_or("killed".to_owned(), describe_output);
            self.log
                .push(format!("first={is_first} mode={mode} {payees:?} {options:?}: {outcome}"));
            if !outcome.contains("nothing was sent") {
                self.attempted.extend(&payees);
            }
            if output.is_some_and(|output| output.status.success()) {
                self.reported.extend(&payees);
            }
        }
        // A later command must not make good what this one has reported.
        if self.command == "send" {
            self.check_payments().await;
        }
    }

    async fn check_payments(&self) {
        let balances = self.case.list_balances(self.payee_count).await;
        for (payee, mut total) in (0..).zip(balances) {
            let (address, amount) = self.get_row(payee);
            if self.command == "withdraw" {
                let payments = self.case.list_base_payments(address).await;
                let rows = Vec::from_iter((0..self.payee_count).map(|it| self.get_row(it)));
                let is_expected = payments.iter().all(|it| rows.contains(&(address, *it)));
                assert!(
                    is_expected,
                    "destination {address} has {payments:?}:\n{}",
                    self.log.join("\n")
                );
                total = payments.into_iter().filter(|it| *it == amount).sum();
            }
            let min_total = if self.reported.contains(&payee) { amount } else { 0 };
            let max_total = if self.attempted.contains(&payee) { amount } else { 0 };
            let log = self.log.join("\n");
            assert!((min_total..=max_total).contains(&total), "payee {payee} has {total}:\n{log}");
        }
    }
}

fn get_connector(row: &Row) -> &Connector {
    &row.state.get_attempt().unwrap().withdrawal.connector
}

pub async fn run_command(device: &User, arguments: &[&str]) -> Output {
    let output = device.build_command(arguments).output();
    tokio::time::timeout(TIMEOUT, output).await.unwrap().unwrap()
}

pub fn describe_output(output: &Output) -> String {
    let errors = String::from_utf8_lossy(&output.stderr);
    let last_error = errors.lines().last().filter(|_| !output.status.success());
    last_error.unwrap_or("succeeded").to_owned()
}

#[tokio::test(flavor = "multi_thread")]
async fn every_schedule_pays_what_it_reports_and_no_row_twice() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let first_seed: u64 = std::env::var("TOVANA_FIRST_SEED").map_or(0, |it| it.parse().unwrap());
    let run_schedule = async |index: u8| {
        let (command, step_count) = if index < 6 { ("send", 30) } else { ("withdraw", 14) };
        let seed = first_seed + u64::from(index);
        let (case, rng) = (Case::create(&devnet, index).await, ChaCha8Rng::seed_from_u64(seed));
        let (intents, payee_count, reported, attempted, signatures, lost_signatures) =
            Default::default();
        let log = vec![format!("seed {seed}")];
        let schedule = Schedule {
            case,
            command,
            rng,
            intents,
            payee_count,
            reported,
            attempted,
            signatures,
            lost_signatures,
            log,
        };
        schedule.run_steps(step_count).await.reported.len()
    };
    let reported_counts = join_all((0..12).map(run_schedule)).await;
    // A wallet that refused everything would pay nothing twice.
    for counts in reported_counts.chunks(6) {
        assert!(counts.iter().sum::<usize>() >= 12, "{reported_counts:?}");
    }
}
