//! Separate payouts from one account through `tovana gateway`, open loop, beside plain transfers of
//! other accounts. `cargo bench -p tovana-cli --bench gateway -- --help`

use std::collections::HashSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use clap::Parser;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use tovana_client::{Client, Network, StatementFilter, Wallet};
use tovana_harness::devnet::{Devnet, DevnetConfig, Gateway, WebhookReceiver};
use tovana_harness::wait::wait_until;
use tovana_protocol::{Action, Address, Amount};

const STARTING_BALANCE: Amount = Amount(1_000_000_000);
const RECIPIENT_COUNT: u64 = 10_000;
const PLAIN_RATE: u32 = 50;
const TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Parser)]
struct Arguments {
    /// Payouts a second.
    #[arg(long, default_value_t = 2_000)]
    rate: u32,
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// One payout in this many is above the balance, and must be refused.
    #[arg(long, default_value_t = 100)]
    refusal_period: u32,
    /// A running devnet, whose accounts 0 and 1 nothing else uses. Account 0 needs 220 for each
    /// payout. By default the benchmark starts a devnet.
    #[arg(long, value_name = "FILE")]
    network: Option<PathBuf>,
    #[arg(long, default_value_t = 4, conflicts_with = "network")]
    operators: usize,
    /// Another build of `tovana` to measure.
    #[arg(long, default_value = env!("CARGO_BIN_EXE_tovana"))]
    executable: PathBuf,
    /// Cargo passes this.
    #[arg(long, hide = true)]
    bench: bool,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let (arguments, directory) = (Arguments::parse(), tempfile::tempdir()?);
    let (network_file, _devnet) = match arguments.network.clone() {
        Some(path) => (path, None),
        None => {
            let devnet = Devnet::start(DevnetConfig {
                operator_count: arguments.operators,
                account_count: 2,
                starting_balance: STARTING_BALANCE,
                block_interval: Some(Duration::from_secs(2)),
                ..DevnetConfig::new(directory.path(), &arguments.executable)
            })
            .await?;
            (devnet.config.get_network_file(), Some(devnet))
        }
    };
    let (network, receiver) = (Network::load(&network_file)?, WebhookReceiver::start().await?);
    let accounts = network.devnet.context("the network is no devnet")?;
    let (executable, path) =
        (arguments.executable.canonicalize()?, directory.path().join("gateway"));
    let gateway = Arc::new(Gateway::create(&executable, &network_file, 0, path, &receiver).await?);
    let is_ready =
        async || Ok(gateway.send_request("", Method::GET, "/ready", &Value::Null).await?.0 == 200);
    wait_until("the gateway is ready", TIMEOUT, is_ready).await?;

    let (client, run_id) = (Client::new(network.clone())?, rand::random::<u64>());
    client.prefer_nearby_operators().await;
    let recipients: Vec<_> =
        (2..2 + RECIPIENT_COUNT).map(|it| accounts.derive_account_key(it).get_address()).collect();
    let mut wallet = Wallet::new(client.clone(), accounts.derive_account_keys(1));
    let first_nonce = wallet.get_next_nonce().await?;
    let send_plain = |index: u32| {
        let action = Action::Transfer { recipient: recipients[0], amount: Amount(1) };
        let (signed, client) =
            (wallet.sign_action(first_nonce + u64::from(index), action), client.clone());
        let mut submission = client.start_submission(
            vec![tovana_protocol::encode(&tovana_protocol::Operation::from(signed))],
            0,
        );
        async move {
            let resolutions = submission.receive_within_timeout().await?;
            ensure!(resolutions.is_some_and(|it| it[0].1.is_ok()), "a plain transfer was refused");
            Ok(true)
        }
    };
    let send_payout = |index: u32| {
        let is_refused = (index + 1).is_multiple_of(arguments.refusal_period);
        let (id, recipient) =
            (format!("{run_id}-{index}"), recipients[index as usize % recipients.len()]);
        pay_out(gateway.clone(), id, recipient, is_refused)
    };
    let start_seconds = read_cpu_seconds(&gateway);
    let (plain, payouts) = tokio::try_join!(
        run_open_loop(PLAIN_RATE, arguments.duration, send_plain),
        run_open_loop(arguments.rate, arguments.duration, send_payout)
    )?;
    let (payout_count, end) = (payouts.len(), Instant::now());
    print_latencies("plain transfers", plain);
    print_latencies("paid payouts", payouts);
    let has_events = async || Ok(receiver.count_events() >= payout_count);
    wait_until("each payout has reached the webhook", TIMEOUT, has_events).await?;
    println!("the last webhook came {:.1?} after the last answer", end.elapsed());
    if let Some((start, end)) = start_seconds.zip(read_cpu_seconds(&gateway)) {
        println!("gateway CPU time: {:.0} µs a payout", (end - start) * 1e6 / payout_count as f64);
    }
    check_statement(&client, accounts.derive_account_key(0).get_address(), run_id, payout_count)
        .await
}

/// Returns whether the payout was paid. An answer of `open` is followed until it is.
async fn pay_out(
    gateway: Arc<Gateway>,
    id: String,
    recipient: Address,
    is_refused: bool,
) -> anyhow::Result<bool> {
    let amount = if is_refused { u64::MAX / 2 } else { 1 };
    let (path, body) = (
        format!("/v1/payments/{id}"),
        json!({ "recipient": recipient, "amount": amount, "reference": id }),
    );
    loop {
        let (status, answer) =
            gateway.send_request(Gateway::SPENDING_TOKEN, Method::PUT, &path, &body).await?;
        match (status, answer["state"].as_str()) {
            (422, _) if is_refused => return Ok(false),
            (200, Some("paid")) if !is_refused => return Ok(true),
            (200, Some("open")) => {}
            _ => anyhow::bail!("payout {id} got status {status}: {answer}"),
        }
    }
}

/// Returns the time from its scheduled start of each request that returns true.
async fn run_open_loop<Request: Future<Output = anyhow::Result<bool>> + Send + 'static>(
    rate: u32,
    duration: Duration,
    send_request: impl Fn(u32) -> Request,
) -> anyhow::Result<Vec<Duration>> {
    let (start, mut tasks) = (Instant::now(), JoinSet::new());
    for index in 0..(duration * rate).as_secs() as u32 {
        let scheduled = start + Duration::from_secs(index.into()) / rate;
        sleep_until(scheduled).await;
        let request = send_request(index);
        tasks.spawn(async move { anyhow::Ok(request.await?.then(|| scheduled.elapsed())) });
    }
    tasks.join_all().await.into_iter().filter_map(Result::transpose).collect()
}

fn print_latencies(name: &str, mut latencies: Vec<Duration>) {
    latencies.sort_unstable();
    let [p50, p99, max] = [50, 99, 100].map(|percent| {
        latencies
            .get(latencies.len().saturating_sub(1) * percent / 100)
            .map_or(0, Duration::as_millis)
    });
    println!("{} {name}: p50 {p50} ms, p99 {p99} ms, max {max} ms", latencies.len());
}

/// Fails unless the ledger has each paid payout of this run once, and no other.
async fn check_statement(
    client: &Client,
    account: Address,
    run_id: u64,
    expected_count: usize,
) -> anyhow::Result<()> {
    let filter = StatementFilter { account: Some(account), ..StatementFilter::default() };
    let (mut statement, mut references) = (client.open_statement(filter).await?, HashSet::new());
    while let Some(entries) = statement.read_page().await? {
        for reference in entries.into_iter().map(|entry| entry.cause.reference) {
            if reference.starts_with(&format!("{run_id}-")) {
                ensure!(references.insert(reference), "a payout was paid twice");
            }
        }
    }
    let count = references.len();
    ensure!(count == expected_count, "the ledger has {count} payouts; expected {expected_count}");
    Ok(())
}

/// Returns `None` on a system other than Linux, whose `/proc` counts hundredths of a second.
fn read_cpu_seconds(gateway: &Gateway) -> Option<f64> {
    let stat = std::fs::read_to_string(format!("/proc/{}/stat", gateway.get_process_id()?)).ok()?;
    let ticks = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2).map(str::parse::<f64>);
    Some(ticks.sum::<Result<f64, _>>().ok()? / 100.0)
}
