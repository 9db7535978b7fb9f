//! Wallet processes on several devices that pay from one account while they and the nodes are killed.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::path::PathBuf;
use std::process::{Output, Stdio};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::ensure;
use futures::future::try_join_all;
use parking_lot::Mutex;
use rand::{RngExt as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use serde_json::Value;
use tokio::process::{Child, Command};
use tovana_client::{Client, StatementFilter};
use tovana_protocol::{Address, OperationId};

use crate::devnet::Devnet;

const DEVICE_COUNT: usize = 4;
const PROCESS_COUNT: usize = 8;
const KILL_PROBABILITY: f64 = 0.2;
const NODE_KILL_INTERVAL: Duration = Duration::from_secs(5);
const PAYMENT_TIMEOUT: Duration = Duration::from_secs(300);

/// A wallet directory of a devnet account.
pub struct Device {
    executable: PathBuf,
    directory: PathBuf,
}

#[derive(Clone, Copy, Debug)]
pub struct Contention {
    /// The recipient is the next account. Neither may have been used.
    pub account_index: u64,
    pub payment_count: usize,
    /// Whether a failed command is repeated with its idempotency key, or followed by `resume`.
    pub uses_keys: bool,
    pub seed: u64,
}

#[derive(Debug, Default)]
pub struct ContentionReport {
    /// The transfers that any command reported. The recipient has received exactly these.
    pub ids: BTreeSet<OperationId>,
    pub process_kill_count: usize,
    pub node_kill_count: usize,
    /// The last message of each command that failed by itself.
    pub errors: Vec<String>,
    /// The transfers that a `send` with no key reported as new.
    new_ids: BTreeSet<OperationId>,
}

struct Run {
    options: Contention,
    recipient: Address,
    next_index: AtomicUsize,
    report: Mutex<ContentionReport>,
}

impl Device {
    pub async fn create(
        devnet: &Devnet,
        account_index: u64,
        device_index: usize,
    ) -> anyhow::Result<Self> {
        let directory =
            devnet.config.directory.join(format!("wallet-{account_index}-{device_index}"));
        let device = Self { executable: devnet.config.executable.clone(), directory };
        let network = format!("--network={}", devnet.config.get_network_file().display());
        let account = format!("--devnet-account={account_index}");
        device.run_wallet(&["new", &network, &account, "--no-passphrase"]).await?;
        Ok(device)
    }

    pub fn start_wallet(&self, arguments: &[&str]) -> std::io::Result<Child> {
        let mut command = Command::new(&self.executable);
        command.args(["wallet", "--json", "--wallet"]).arg(&self.directory).args(arguments);
        command.env_remove("TOVANA_NETWORK").stdin(Stdio::null()).kill_on_drop(true);
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()
    }

    /// Returns the command's results.
    pub async fn run_wallet(&self, arguments: &[&str]) -> anyhow::Result<Vec<Value>> {
        let output = self.start_wallet(arguments)?.wait_with_output().await?;
        ensure!(
            output.status.success(),
            "wallet {arguments:?} failed: {}",
            get_last_message(&output)
        );
        parse_results(&output)
    }
}

impl Contention {
    /// Pays equal amounts, and fails unless the recipient gets exactly what was reported.
    pub async fn run(self, devnet: &Devnet) -> anyhow::Result<ContentionReport> {
        let devices = try_join_all(
            (0..DEVICE_COUNT).map(|it| Device::create(devnet, self.account_index, it)),
        )
        .await?;
        let recipient =
            devnet.config.get_accounts().derive_account_key(self.account_index + 1).get_address();
        let run = Run { options: self, recipient, next_index: 0.into(), report: Mutex::default() };
        let mut rng = ChaCha8Rng::seed_from_u64(self.seed);
        let workers = devices.iter().cycle().take(PROCESS_COUNT);
        let workers =
            try_join_all(workers.map(|it| run.make_payments(it, ChaCha8Rng::from_rng(&mut rng))));
        tokio::select! {
            result = workers => drop(result?),
            Err(error) = run.restart_nodes(devnet, rng) => return Err(error),
        }
        for device in &devices {
            run.record_results(device.run_wallet(&["resume"]).await?)?;
        }
        let (report, received) =
            (run.report.into_inner(), list_received_ids(devnet, recipient).await?);
        let (reported_count, received_count) = (report.ids.len(), received.len());
        ensure!(
            report.ids == received,
            "{reported_count} transfers were reported, and {received_count} received"
        );
        ensure!(
            !self.uses_keys || received_count == self.payment_count,
            "{} idempotency keys made {received_count} transfers",
            self.payment_count
        );
        Ok(report)
    }
}

impl Run {
    async fn make_payments(&self, device: &Device, mut rng: ChaCha8Rng) -> anyhow::Result<()> {
        let Contention { payment_count, uses_keys, .. } = self.options;
        let (recipient, mut duration) = (self.recipient.to_string(), Duration::from_millis(200));
        while let index = self.next_index.fetch_add(1, Ordering::Relaxed)
            && index < payment_count
        {
            let (key, start) = (format!("--idempotency-key={index}"), Instant::now());
            let mut arguments = vec!["send", &recipient, "100"];
            arguments.extend(uses_keys.then_some(key.as_str()));
            loop {
                let kill_delay =
                    rng.random_bool(KILL_PROBABILITY).then(|| duration.mul_f64(rng.random()));
                let attempt_start = Instant::now();
                if self.run_command(device, &arguments, kill_delay).await? {
                    duration = attempt_start.elapsed();
                    break;
                }
                ensure!(
                    start.elapsed() < PAYMENT_TIMEOUT,
                    "payment {index} timed out; last error: {:?}",
                    self.report.lock().errors.last()
                );
                if !uses_keys {
                    self.run_command(device, &["resume"], None).await?;
                }
            }
        }
        Ok(())
    }

    /// Returns whether the command succeeded.
    async fn run_command(
        &self,
        device: &Device,
        arguments: &[&str],
        kill_delay: Option<Duration>,
    ) -> anyhow::Result<bool> {
        let mut child = device.start_wallet(arguments)?;
        if tokio::time::timeout(kill_delay.unwrap_or(PAYMENT_TIMEOUT), child.wait()).await.is_err()
        {
            child.start_kill()?;
        }
        let output = child.wait_with_output().await?;
        match output.status.code() {
            None => self.report.lock().process_kill_count += 1,
            Some(0) => {}
            Some(_) => self.report.lock().errors.push(get_last_message(&output)),
        }
        self.record_results(parse_results(&output)?).map(|()| output.status.success())
    }

    fn record_results(&self, results: Vec<Value>) -> anyhow::Result<()> {
        let mut report = self.report.lock();
        for result in results {
            let Some(id) = serde_json::from_value(result["id"].clone())? else { continue };
            let is_new = !self.options.uses_keys && result["is_repeat"] != true;
            ensure!(!is_new || report.new_ids.insert(id), "two payments share the receipt of {id}");
            report.ids.insert(id);
        }
        Ok(())
    }

    async fn restart_nodes(
        &self,
        devnet: &Devnet,
        mut rng: ChaCha8Rng,
    ) -> anyhow::Result<Infallible> {
        let nodes = devnet.config.list_members();
        loop {
            devnet.restart_nodes(&[nodes[rng.random_range(0..nodes.len())]])?;
            self.report.lock().node_kill_count += 1;
            tokio::time::sleep(NODE_KILL_INTERVAL).await;
        }
    }
}

async fn list_received_ids(
    devnet: &Devnet,
    recipient: Address,
) -> anyhow::Result<BTreeSet<OperationId>> {
    let filter = StatementFilter { account: Some(recipient), ..StatementFilter::default() };
    let mut statement = Client::new(devnet.network.clone())?.open_statement(filter).await?;
    let mut ids = BTreeSet::new();
    while let Some(entries) = statement.read_page().await? {
        ids.extend(entries.iter().filter_map(|entry| entry.cause.operation_id));
    }
    Ok(ids)
}

fn parse_results(output: &Output) -> anyhow::Result<Vec<Value>> {
    Ok(serde_json::Deserializer::from_slice(&output.stdout)
        .into_iter()
        .collect::<Result<_, _>>()?)
}

fn get_last_message(output: &Output) -> String {
    String::from_utf8_lossy(&output.stderr).lines().last().unwrap_or_default().to_owned()
}
