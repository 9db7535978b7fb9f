//! Presigning on operator processes and one watcher: from a wallet's request to its verified
//! certificates. `cargo bench -p tovana-cli --bench deposits -- --help`

use std::time::{Duration, Instant};

use clap::Parser;
use futures::{StreamExt, TryStreamExt, stream};
use tovana_chain::ToProtocol;
use tovana_client::Client;
use tovana_client::api::{DepositRequest, DepositTerms, route};
use tovana_harness::devnet::{Devnet, DevnetConfig, NodeId};
use tovana_harness::history::HistoryWriter;
use tovana_harness::load::Users;
use tovana_protocol::{Amount, DepositPurpose};

const SINGLE_SAMPLE_COUNT: usize = 20;
const DROPOUT_SAMPLE_COUNT: usize = 5;
/// On 32 cores this gives each of 40 coordinators a full batch. A fixed count would keep requests
/// queued past their timeout on a smaller machine.
const MAX_OPEN_REQUESTS_PER_CORE: usize = 80;

#[derive(Parser)]
struct Arguments {
    /// At least 4. The dropout samples need 11, so that each has a new coordinator.
    #[arg(long, default_value_t = 40)]
    operators: usize,
    /// The sizes of the bursts.
    #[arg(default_value = "5000")]
    deposit_counts: Vec<usize>,
    /// Another build of `tovana` to measure.
    #[arg(long, default_value = env!("CARGO_BIN_EXE_tovana"))]
    executable: std::path::PathBuf,
    /// Cargo passes this.
    #[arg(long, hide = true)]
    bench: bool,
}

struct Bench {
    devnet: Devnet,
    client: Client,
    users: Users,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let Arguments { operators: operator_count, deposit_counts, executable, .. } =
        Arguments::parse();
    let directory = tempfile::tempdir()?;
    let config = DevnetConfig::new(directory.path().join("devnet"), executable);
    let devnet = Devnet::start(DevnetConfig { operator_count, ..config }).await?;
    let client = Client::new(devnet.network.clone())?;
    let users = Users::new(&client, &HistoryWriter::create(directory.path())?)?;
    let bench = Bench { devnet, client, users };

    bench.measure_latency("one deposit", 0..SINGLE_SAMPLE_COUNT).await?;
    for deposit_count in deposit_counts {
        bench.measure_throughput(deposit_count).await?;
    }
    if operator_count <= 2 * DROPOUT_SAMPLE_COUNT {
        return Ok(());
    }
    // Each sample has another coordinator, which does not know of the dropout yet.
    let dropout = NodeId::Operator(operator_count - 1);
    bench.devnet.pause_node(dropout)?;
    bench.measure_latency("one deposit, a signer stalled", 0..DROPOUT_SAMPLE_COUNT).await?;
    bench.devnet.kill_nodes(&[dropout]);
    let coordinators = DROPOUT_SAMPLE_COUNT..2 * DROPOUT_SAMPLE_COUNT;
    bench.measure_latency("one deposit, a signer killed", coordinators).await
}

impl Bench {
    async fn measure_latency(
        &self,
        label: &str,
        coordinators: std::ops::Range<usize>,
    ) -> anyhow::Result<()> {
        let mut latencies = Vec::new();
        for (request, coordinator) in
            self.build_requests(coordinators.len()).await?.into_iter().zip(coordinators)
        {
            let start = Instant::now();
            self.certify_deposit(coordinator, request).await?;
            latencies.push(start.elapsed());
        }
        latencies.sort_unstable();
        let (median, max) = (latencies[latencies.len() / 2], latencies[latencies.len() - 1]);
        println!("{label}: median {median:.3?}, max {max:.3?} ({} samples)", latencies.len());
        Ok(())
    }

    async fn measure_throughput(&self, deposit_count: usize) -> anyhow::Result<()> {
        let requests = self.build_requests(deposit_count).await?;
        let core_count = std::thread::available_parallelism()?.get();
        let start = Instant::now();
        let signer_counts: Vec<_> = stream::iter(requests.into_iter().enumerate())
            .map(|(index, request)| self.certify_deposit(index, request))
            .buffer_unordered(MAX_OPEN_REQUESTS_PER_CORE * core_count)
            .try_collect()
            .await?;
        let elapsed = start.elapsed();
        let mean_signer_count = signer_counts.iter().sum::<usize>() as f64 / deposit_count as f64;
        let each = elapsed / deposit_count as u32;
        println!(
            "{deposit_count} deposits: {elapsed:.1?}, {each:.1?} each, {mean_signer_count:.1} signers"
        );
        Ok(())
    }

    /// Each request spends its own confirmed coin.
    async fn build_requests(&self, count: usize) -> anyhow::Result<Vec<DepositRequest>> {
        let deposits: Vec<_> = (1..=count as u64).map(|serial| (0, Amount(serial))).collect();
        let coins = self.users.fund_deposits(&deposits).await?;
        self.devnet.base_admin.mine_blocks(1).await?;
        tokio::time::sleep(Duration::from_secs(1)).await;
        let keys = self.devnet.config.get_accounts().derive_account_keys(0);
        let requests = coins.iter().zip(deposits).map(|(coin, (_, amount))| {
            let terms = DepositTerms {
                inputs: vec![coin.outpoint.to_protocol()],
                amount,
                recipient: keys.get_address(),
                purpose: DepositPurpose::Balance,
                change_key: keys.payout.get_output_key(),
                change_amount: Amount::ZERO,
            };
            DepositRequest::sign(self.client.get_network_id(), terms, &keys.payout)
        });
        Ok(requests.collect())
    }

    /// Returns the number of signers.
    async fn certify_deposit(
        &self,
        coordinator: usize,
        request: DepositRequest,
    ) -> anyhow::Result<usize> {
        let node = &self.client.get_nodes()[coordinator % self.devnet.config.operator_count];
        let response = node.call(&route::REQUEST_DEPOSIT, &[], &request).await?;
        let client = self.client.clone();
        tokio::spawn(async move {
            response.verify(client.get_network_id(), client.get_parameters(), &request.terms)?;
            Ok(response.signers.len())
        })
        .await?
    }
}
