//! `tovana bench`: open-loop load against a devnet's accounts, with every receipt verified.

use std::collections::BTreeSet;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context as _, ensure};
use humantime::parse_duration;
use tovana_client::{Client, Devnet, Network};
use tovana_harness::audit::{Coverage, audit_devnet};
use tovana_harness::check::{check_directory, mark_unaudited};
use tovana_harness::history::HistoryWriter;
use tovana_harness::load::{
    AmountLimits, BridgeWorkload, HotAccount, Load, LoadOptions, Request, Workload, read_trace,
};
use tovana_node::genesis::NETWORK_FILE_NAME;
use tovana_protocol::Amount;

use crate::output::print_result;
use crate::process::wait_for_shutdown;

#[derive(clap::Args)]
pub struct Arguments {
    /// The network.toml that `tovana devnet` wrote.
    #[arg(long, env = "TOVANA_NETWORK", value_name = "FILE")]
    network: PathBuf,
    /// Where to write history.jsonl and report.json.
    #[arg(long = "output-dir", value_name = "DIR")]
    output_directory: PathBuf,
    /// Transfers a second.
    #[arg(long, value_name = "N", requires = "duration", required_unless_present = "trace")]
    rate: Option<u64>,
    /// How long to offer the rate, such as 60s or 5m.
    #[arg(long, value_name = "D", value_parser = parse_duration, requires = "rate")]
    duration: Option<Duration>,
    /// The number of deposits, at random times within --duration.
    #[arg(long = "deposits", value_name = "N", default_value_t = 0, conflicts_with = "trace")]
    deposit_count: usize,
    /// The number of withdrawals, at random times within --duration.
    #[arg(long = "withdrawals", value_name = "N", default_value_t = 0, conflicts_with = "trace")]
    withdrawal_count: usize,
    /// Replay a CSV with the columns offset_ms, operation, sender, recipient and amount.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["rate", "duration", "zipf_exponent", "hot_account", "seed"])]
    trace: Option<PathBuf>,
    /// The skew of senders and recipients. 0 is uniform.
    #[arg(long, value_name = "S", default_value_t = 1.0)]
    zipf_exponent: f64,
    /// Make account 0 this side of half of all transfers.
    #[arg(long, value_name = "SIDE")]
    hot_account: Option<HotAccount>,
    /// Seeds the choice of accounts and amounts.
    #[arg(long, value_name = "N", default_value_t = 0)]
    seed: u64,
    /// A transfer with no receipt this long after its scheduled time is a timeout.
    #[arg(long, value_name = "D", value_parser = parse_duration, default_value = "10s")]
    timeout: Duration,
    /// The same for a deposit's credit and a withdrawal's final payment.
    #[arg(long, value_name = "D", value_parser = parse_duration, default_value = "1h")]
    bridge_timeout: Duration,
    /// How long a due transfer may wait for others to share its request.
    #[arg(long, value_name = "D", value_parser = parse_duration, default_value = "5ms")]
    batch_interval: Duration,
    /// Retry a transfer for which a node has no room, as wallets do, instead of recording a refusal.
    #[arg(long)]
    retry_overloaded: bool,
    /// Send each transfer under a new idempotency key, for which the ledger stores a record.
    #[arg(long = "keyed")]
    is_keyed: bool,
    /// The number of processes that share the load. Give all of them the same other options.
    #[arg(long, value_name = "N", default_value = "1")]
    instance_count: NonZeroU64,
    /// This process sends for the senders whose index is this, modulo --instance-count.
    #[arg(long, value_name = "N", default_value_t = 0)]
    instance_index: u64,
    /// Start at this UTC time, such as 2027-01-07T12:00:00, so that instances overlap.
    #[arg(long, value_name = "TIME", value_parser = crate::time_argument::parse_time)]
    start_time: Option<SystemTime>,
    /// Afterwards, find each acknowledged operation in the log of the newest state root, and check
    /// deposits, withdrawals and claims against the base chain.
    #[arg(long)]
    audit: bool,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (index, count) = (arguments.instance_index, arguments.instance_count);
    ensure!(
        index < count.get(),
        "--instance-index is {index}; expected less than --instance-count {count}"
    );
    ensure!(!arguments.batch_interval.is_zero(), "--batch-interval is 0; expected at least 1ms");
    let network = Network::load(&arguments.network)?;
    let devnet = network.devnet.context("the network file has no [devnet] section")?;
    let history = HistoryWriter::create(&arguments.output_directory)?;
    network.save(&arguments.output_directory.join(NETWORK_FILE_NAME))?;
    let client = Client::new(network)?;
    ensure!(
        !arguments.is_keyed || client.has_payment_identities(),
        "--keyed needs a network of era 2 or later"
    );
    client.prefer_nearby_operators().await;
    let mut load = match &arguments.trace {
        Some(path) => {
            let requests =
                read_trace(path, devnet.account_count, AmountLimits::from_client(&client))?;
            arguments.start_load(&client, &history, requests.into_iter()).await?
        }
        None => {
            let (transfers, fees) =
                (arguments.build_workload(&devnet), client.get_rules().get_fees());
            let record_fee = if arguments.is_keyed { fees.record_fee } else { Amount::ZERO };
            transfers.check_fees(fees.transfer_fee.saturating_add(record_fee))?;
            let requests = BridgeWorkload::new(
                &transfers,
                arguments.deposit_count,
                arguments.withdrawal_count,
            )
            .merge_requests(transfers.generate_requests()?)?;
            arguments.start_load(&client, &history, requests).await?
        }
    };
    tokio::select! {
        result = load.wait() => result?,
        () = wait_for_shutdown() => {
            eprintln!("Waiting for the requests in flight. Interrupt again to abandon them.");
            tokio::select! {
                result = load.stop() => result?,
                () = wait_for_shutdown() => {}
            }
        }
    }
    if arguments.audit {
        let directory = &arguments.output_directory;
        audit_devnet(&client, directory, &history, Coverage::Partial, BTreeSet::new()).await?;
    } else {
        mark_unaudited(&arguments.output_directory)?;
    }
    let report = check_directory(&arguments.output_directory)?;
    report.save(&arguments.output_directory)?;
    print_result(&report)?;
    ensure!(report.violations.is_empty(), "the history breaks a promise");
    Ok(())
}

impl Arguments {
    fn build_workload(&self, devnet: &Devnet) -> Workload {
        Workload {
            zipf_exponent: self.zipf_exponent,
            hot_account: self.hot_account,
            seed: self.seed,
            ..Workload::new(
                devnet,
                self.rate.unwrap_or_default(),
                self.duration.unwrap_or_default(),
            )
        }
    }

    async fn start_load(
        &self,
        client: &Client,
        history: &HistoryWriter,
        requests: impl Iterator<Item = Request> + Clone + Send + 'static,
    ) -> anyhow::Result<Load> {
        let (index, count) = (self.instance_index, self.instance_count);
        let requests = requests.filter(move |request| request.sender % count == index);
        let options = LoadOptions {
            transfer_timeout: self.timeout,
            bridge_timeout: self.bridge_timeout,
            batch_interval: self.batch_interval,
            retries_overloaded: self.retry_overloaded,
            is_keyed: self.is_keyed,
            start_time: self.start_time,
        };
        eprintln!("Deriving keys and reading nonces.");
        let load = Load::start(client, history, requests, options).await?;
        eprintln!("Offering load.");
        Ok(load)
    }
}
