//! Seeded schedules of transfers in each era, with the steps that `wallet_schedules` lacks: plain
//! sends, corrected amounts, `cancel` and backups. `TOVANA_FIRST_SEED` selects other seeds.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::process::{Command, Output};

use futures::future::join_all;
use rand::seq::{IndexedRandom as _, SliceRandom as _};
use rand::{RngExt as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use serde_json::Value;

use crate::support::Fixture;
use crate::wallet_link::Interruption::{self, AfterDelivery, BeforeDelivery};
use crate::wallet_repeats::{Case, start_devnet};
use crate::wallet_schedules::{describe_output, run_command};
use crate::wallet_user::User;

const SCHEDULE_COUNT: u8 = 12;
const STEP_COUNT: usize = 40;
/// Each correction adds 1, so two payments exceed every version of a row.
const FIRST_AMOUNT: u64 = 1_000;
const INTERRUPTIONS: [Option<Interruption>; 4] =
    [None, Some(BeforeDelivery), Some(BeforeDelivery), Some(AfterDelivery)];

/// The payroll that the user currently edits and repeats. Its first payee is its name.
#[derive(Default)]
struct OpenPayroll {
    payees: Vec<u8>,
    device_indexes: BTreeSet<usize>,
}

struct Schedule<'a> {
    case: Case<'a>,
    rng: ChaCha8Rng,
    /// The newest amount of each payee, who is to be paid once.
    amounts: Vec<u64>,
    payroll: OpenPayroll,
    /// The balance that a command has reported for a payee. It is 0 after a failure or a cancellation.
    reported: BTreeMap<u8, u64>,
    log: Vec<String>,
}

impl Schedule<'_> {
    async fn run_steps(&mut self) {
        let store_directory = self.case.first.find_store_directory();
        let backup_directory = self.case.first.directory.join("backup");
        for _ in 0..STEP_COUNT {
            let device_index = usize::from(self.rng.random_bool(0.3));
            match self.rng.random_range(0..12) {
                0 | 1 => self.send_transfer(device_index).await,
                2 | 3 => drop(self.run_step(device_index, &["resume"], None).await),
                4 => self.cancel_payroll(device_index).await,
                5 => self.payroll = OpenPayroll::default(),
                6 | 7 if backup_directory.exists() => {
                    self.log.push("restore the backup".to_owned());
                    replace_directory(&backup_directory, &store_directory);
                    self.run_step(0, &["resume"], None).await;
                }
                // Era 1 has no payrolls.
                _ if self.case.devnet.network.genesis.era_2.is_none() => {
                    self.send_transfer(device_index).await
                }
                _ => self.send_payroll(device_index).await,
            }
            if self.rng.random_bool(0.25) && store_directory.exists() {
                self.log.push("create a backup".to_owned());
                replace_directory(&store_directory, &backup_directory);
            }
        }
        for device_index in 0..2 {
            self.run_step(device_index, &["resume"], None).await;
        }
    }

    fn add_payee(&mut self) -> u8 {
        self.amounts.push(FIRST_AMOUNT);
        u8::try_from(self.amounts.len() - 1).unwrap()
    }

    fn get_device(&self, index: usize) -> &User {
        [&self.case.first, &self.case.second][index]
    }

    async fn send_transfer(&mut self, device_index: usize) {
        let payee = self.add_payee();
        let recipient = self.case.derive_recipient(payee).to_string();
        let arguments = ["send", &recipient, &FIRST_AMOUNT.to_string()];
        let (interruption, is_repeated) =
            (*INTERRUPTIONS.choose(&mut self.rng).unwrap(), self.rng.random_bool(0.3));
        match self.run_step(device_index, &arguments, interruption).await {
            None if is_repeated => drop(self.run_step(device_index, &arguments, None).await),
            None if self.rng.random_bool(0.3) => self.cancel_transfer(device_index).await,
            Some(output)
                if !output.status.success()
                    && !describe_output(&output).contains(r#""state":"open""#) =>
            {
                self.record_report(payee, 0)
            }
            _ => {}
        }
    }

    async fn cancel_transfer(&mut self, device_index: usize) {
        let id = self.get_device(device_index).list_unfinished_ids().await.pop().unwrap();
        self.cancel_payment(device_index, &id, true).await;
    }

    async fn cancel_payment(&mut self, device_index: usize, id: &str, has_only_version: bool) {
        let output = self.run_step(device_index, &["cancel", id], None).await.unwrap();
        for row in list_rows(&output).iter().filter(|row| has_only_version && row["id"].is_null()) {
            self.record_report(self.find_payee(row), 0);
        }
    }

    async fn send_payroll(&mut self, device_index: usize) {
        if self.payroll.payees.is_empty() || self.rng.random_bool(0.5) {
            let payee = self.add_payee();
            self.payroll.payees.push(payee);
        }
        let mut payees = self.payroll.payees.clone();
        let name = format!("--name={}", payees[0]);
        payees.shuffle(&mut self.rng);
        if self.rng.random_bool(0.2) {
            self.amounts[usize::from(payees[0])] += 1;
        }
        let rows = Vec::from_iter(payees.iter().map(|&it| (it, self.amounts[usize::from(it)])));
        let arguments = ["send", &self.case.write_rows("recipient", &rows), &name];
        let interruption = *INTERRUPTIONS.choose(&mut self.rng).unwrap();
        self.payroll.device_indexes.insert(device_index);
        let output = self.run_step(device_index, &arguments, interruption).await;
        if output.is_some_and(|output| output.status.success()) {
            let is_listed =
                rows.iter().all(|(payee, amount)| self.reported.get(payee) == Some(amount));
            assert!(is_listed, "the result omits a row of {rows:?}:\n{}", self.log.join("\n"));
        }
    }

    async fn cancel_payroll(&mut self, device_index: usize) {
        let OpenPayroll { payees, device_indexes } = std::mem::take(&mut self.payroll);
        let Some(name) = payees.first().map(u8::to_string) else { return };
        // The other device's version may have paid a payee another amount.
        self.cancel_payment(device_index, &name, device_indexes == BTreeSet::from([device_index]))
            .await;
    }

    /// Returns `None` if the command was killed.
    async fn run_step(
        &mut self,
        device_index: usize,
        arguments: &[&str],
        interruption: Option<Interruption>,
    ) -> Option<Output> {
        let device = self.get_device(device_index);
        let output = match interruption {
            Some(interruption) => device.interrupt_command(arguments, interruption).await,
            None => Some(run_command(device, arguments).await),
        };
        let outcome = output.as_ref().map_or(format!("{interruption:?}"), describe_output);
        let payees = &self.payroll.payees;
        self.log.push(format!("device {device_index}, {payees:?}, {arguments:?}: {outcome}"));
        for row in output.iter().flat_map(list_rows).filter(|row| !row["id"].is_null()) {
            self.record_report(self.find_payee(&row), row["amount"].as_u64().unwrap());
        }
        self.check_balances().await;
        output
    }

    fn find_payee(&self, row: &Value) -> u8 {
        let is_match =
            |&payee: &u8| row["recipient"] == self.case.derive_recipient(payee).to_string();
        (0..=u8::MAX).find(is_match).unwrap()
    }

    fn record_report(&mut self, payee: u8, amount: u64) {
        let expected = *self.reported.entry(payee).or_insert(amount);
        assert_eq!(amount, expected, "reports of payee {payee} differ:\n{}", self.log.join("\n"));
    }

    async fn check_balances(&self) {
        let balances = self.case.list_balances(self.amounts.len() as u8).await;
        for ((payee, balance), &max_amount) in (0..).zip(balances).zip(&self.amounts) {
            let is_expected = (balance == 0 || (FIRST_AMOUNT..=max_amount).contains(&balance))
                && self.reported.get(&payee).is_none_or(|&amount| amount == balance);
            assert!(is_expected, "payee {payee} has {balance}:\n{}", self.log.join("\n"));
        }
    }
}

/// Lists the single transfers and the payroll rows in a command's results.
fn list_rows(output: &Output) -> Vec<Value> {
    let results = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    let get_rows = |result: Value| result["rows"].as_array().cloned().unwrap_or(vec![result]);
    let rows = results.map(Result::unwrap).flat_map(get_rows);
    rows.filter(|row| row["recipient"].is_string()).collect()
}

fn replace_directory(source: &Path, target: &Path) {
    if target.exists() {
        std::fs::remove_dir_all(target).unwrap();
    }
    assert!(Command::new("cp").arg("-a").args([source, target]).status().unwrap().success());
}

async fn run_schedules(fixture: Fixture) {
    let devnet = start_devnet(&fixture).await;
    let first_seed: u64 = std::env::var("TOVANA_FIRST_SEED").map_or(0, |it| it.parse().unwrap());
    let run_schedule = async |index: u8| {
        let seed = first_seed + u64::from(index);
        let (case, rng) = (Case::create(&devnet, index).await, ChaCha8Rng::seed_from_u64(seed));
        let ((amounts, payroll, reported), log) =
            (Default::default(), vec![format!("seed {seed}")]);
        let mut schedule = Schedule { case, rng, amounts, payroll, reported, log };
        schedule.run_steps().await;
        schedule.reported.into_values()
    };
    let reports = join_all((0..SCHEDULE_COUNT).map(run_schedule)).await.into_iter().flatten();
    let (failed, paid): (Vec<_>, Vec<_>) = reports.partition(|amount| *amount == 0);
    // A wallet that refused everything would pay nothing twice.
    assert!(paid.len() >= 3 * usize::from(SCHEDULE_COUNT) && !failed.is_empty(), "{paid:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn transfer_schedules_pay_exactly_what_they_report() {
    run_schedules(Fixture::acquire().await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn transfer_schedules_pay_exactly_what_they_report_in_era_1() {
    run_schedules(Fixture::acquire_era_1().await).await;
}
