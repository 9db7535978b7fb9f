//! Seeded schedules of commands, kills, repeats, edited files, `resume` and restores on two devices.
//!
//! The seed fixes the steps. The assertions hold for every outcome of the races between them.

use std::collections::BTreeSet;
use std::process::Output;

use futures::future::join_all;
use rand::seq::{IndexedRandom as _, SliceRandom as _};
use rand::{RngExt as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;

use crate::support::Fixture;
use crate::wallet_link::Interruption;
use crate::wallet_repeats::{Case, start_devnet};
use crate::wallet_user::{TIMEOUT, User};

const AMOUNT: u64 = 2_000;
/// A file is repeated and edited until so many newer ones exist.
const OPEN_FILE_COUNT: usize = 2;

/// The payments that the user intends with one file. Each payee is in one file only.
struct Intent {
    payees: Vec<u8>,
    /// The options with which the user may run it, all of which mean the same payments.
    option_lists: Vec<Vec<String>>,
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
    log: Vec<String>,
}

impl Schedule<'_> {
    async fn run_steps(mut self, step_count: usize) -> Self {
        self.add_intent().await;
        for step in 0..step_count {
            match self.rng.random_range(0..12) {
                0 | 1 => self.add_intent().await,
                2 => {
                    self.log.push("restore the second device".to_owned());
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
        self
    }

    async fn add_intent(&mut self) {
        self.case.wait_for_nodes().await;
        let nonce = self.case.first.run_wallet(&["balance"]).await["nonce"].take();
        let from_nonce = format!("--from-nonce={nonce}");
        let key = format!("--idempotency-key={}", self.intents.len());
        let option_lists = match (self.rng.random(), self.command) {
            (true, "send") => vec![vec![key.clone()], vec![key, from_nonce]],
            (true, _) => vec![vec![key]],
            (false, _) => vec![vec![], vec![from_nonce]],
        };
        let payees = vec![self.add_payee(), self.add_payee()];
        self.intents.push(Intent { payees, option_lists });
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
        if self.rng.random_bool(0.3) {
            let payee = self.add_payee();
            self.intents[index].payees.push(payee);
        }
        let Intent { payees, option_lists } = &self.intents[index];
        let (mut payees, options) = (payees.clone(), option_lists.choose(&mut self.rng).unwrap());
        let column = if self.command == "send" { "recipient" } else { "destination" };
        let [arguments, other_arguments] = [(); 2].map(|()| {
            payees.shuffle(&mut self.rng);
            let rows = Vec::from_iter(payees.iter().map(|&payee| (payee, AMOUNT)));
            [&[self.command.to_owned(), self.case.write_rows(column, &rows)], &options[..]].concat()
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
        for output in outputs {
            let outcome = output.as_ref().map_or("killed".to_owned(), describe_output);
            self.log
                .push(format!("first={is_first} mode={mode} {payees:?} {options:?}: {outcome}"));
            let is_refused =
                ["nothing was sent", "already paid"].iter().any(|it| outcome.contains(it));
            if !is_refused || outcome.contains("is unfinished:") {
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
        let mut amounts = self.case.list_balances(self.payee_count).await;
        for (payee, amount) in (0..).zip(&mut amounts) {
            if self.command == "withdraw" {
                *amount = self.case.list_base_payments(payee).await.iter().sum();
            }
            let min_amount = if self.reported.contains(&payee) { AMOUNT } else { 0 };
            let max_amount = if self.attempted.contains(&payee) { AMOUNT } else { 0 };
            let log = self.log.join("\n");
            assert!(
                (min_amount..=max_amount).contains(amount),
                "payee {payee} has {amount}:\n{log}"
            );
        }
    }
}

async fn run_command(device: &User, arguments: &[&str]) -> Output {
    let output = device.build_command(arguments).output();
    tokio::time::timeout(TIMEOUT, output).await.unwrap().unwrap()
}

fn describe_output(output: &Output) -> String {
    let errors = String::from_utf8_lossy(&output.stderr);
    let last_error = errors.lines().last().filter(|_| !output.status.success());
    last_error.unwrap_or("succeeded").to_owned()
}

#[tokio::test(flavor = "multi_thread")]
async fn every_schedule_pays_what_it_reports_and_no_row_twice() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let run_schedule = async |seed: u8| {
        let (command, step_count) = if seed < 6 { ("send", 30) } else { ("withdraw", 10) };
        let (case, rng) =
            (Case::create(&devnet, seed).await, ChaCha8Rng::seed_from_u64(seed.into()));
        let (intents, payee_count, reported, attempted, log) = Default::default();
        let schedule =
            Schedule { case, command, rng, intents, payee_count, reported, attempted, log };
        schedule.run_steps(step_count).await.reported.len()
    };
    let reported_counts = join_all((0..12).map(run_schedule)).await;
    // A wallet that refused everything would pay nothing twice.
    for counts in reported_counts.chunks(6) {
        assert!(counts.iter().sum::<usize>() >= 12, "{reported_counts:?}");
    }
}
