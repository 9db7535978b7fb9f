//! Presigning on operator processes and one watcher: from a wallet's request to its verified
//! certificates. `cargo bench -p tovana-cli --bench deposits -- --help`

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context as _;
use clap::Parser;
use futures::{StreamExt, TryStreamExt, stream};
use tovana_base::AdminClient;
use tovana_chain::{Keys, ToProtocol};
use tovana_client::api::{DepositRequest, DepositTerms, route};
use tovana_client::{Client, Network};
use tovana_harness::devnet::{Devnet, DevnetConfig, NodeId};
use tovana_harness::history::HistoryWriter;
use tovana_harness::load::Users;
use tovana_protocol::{Amount, DepositPurpose, Role};

const SINGLE_SAMPLE_COUNT: usize = 20;
const DROPOUT_SAMPLE_COUNT: usize = 5;
/// On 32 cores this gives each of 40 coordinators a full batch. A fixed count would keep requests
/// queued past their timeout on a smaller machine.
const MAX_OPEN_REQUESTS_PER_CORE: usize = 80;
/// A long burst prints its time after each this many deposits, which shows whether it slows down.
const PROGRESS_INTERVAL: usize = 5_000;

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
    executable: PathBuf,
    /// The network file of a running devnet, which may span machines. Skips the dropout samples.
    #[arg(long, conflicts_with_all = ["operators", "executable"])]
    network: Option<PathBuf>,
    /// Measures deposits of era 1, which spend no permits.
    #[arg(long = "era-1", conflicts_with = "network")]
    is_era_1: bool,
    /// Cargo passes this.
    #[arg(long, hide = true)]
    bench: bool,
}

struct Bench {
    client: Client,
    users: Users,
    base_admin: AdminClient,
    depositor: Keys,
    operator_count: usize,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let Arguments {
        operators: operator_count, deposit_counts, executable, network, is_era_1, ..
    } = Arguments::parse();
    let directory = tempfile::tempdir()?;
    if let Some(network_file) = network {
        let bench = Bench::connect(Network::load(&network_file)?, directory.path())?;
        return bench.measure_without_dropouts(&deposit_counts).await;
    }
    let config = DevnetConfig::new(directory.path().join("devnet"), executable);
    let era_2 = config.era_2.filter(|_| !is_era_1);
    let devnet = Devnet::start(DevnetConfig { operator_count, era_2, ..config }).await?;
    let bench = Bench::connect(devnet.network.clone(), directory.path())?;
    bench.measure_without_dropouts(&deposit_counts).await?;
    if operator_count > 2 * DROPOUT_SAMPLE_COUNT {
        bench.measure_dropouts(&devnet).await?;
    }
    Ok(())
}

impl Bench {
    fn connect(network: Network, history_directory: &Path) -> anyhow::Result<Self> {
        let accounts = network.devnet.context("the network file has no [devnet] section")?;
        let admin_url = network.base_admin_url.as_deref();
        let admin_url = admin_url.context("the network file has no base_admin_url")?;
        let base_admin = AdminClient::new(admin_url);
        let operator_count = network.list_nodes(Role::Operator).count();
        let client = Client::new(network)?;
        let users = Users::new(&client, &HistoryWriter::create(history_directory)?)?;
        let depositor = accounts.derive_account_keys(0);
        Ok(Self { client, users, base_admin, depositor, operator_count })
    }

    async fn measure_without_dropouts(&self, deposit_counts: &[usize]) -> anyhow::Result<()> {
        self.measure_latency("one deposit", 0..SINGLE_SAMPLE_COUNT).await?;
        for &deposit_count in deposit_counts {
            self.measure_throughput(deposit_count).await?;
        }
        Ok(())
    }

    /// Each sample has another coordinator, which does not know of the dropout yet.
    async fn measure_dropouts(&self, devnet: &Devnet) -> anyhow::Result<()> {
        let dropout = NodeId::Operator(self.operator_count - 1);
        devnet.pause_node(dropout)?;
        self.measure_latency("one deposit, a signer stalled", 0..DROPOUT_SAMPLE_COUNT).await?;
        devnet.kill_nodes(&[dropout]);
        let coordinators = DROPOUT_SAMPLE_COUNT..2 * DROPOUT_SAMPLE_COUNT;
        self.measure_latency("one deposit, a signer killed", coordinators).await
    }

    async fn measure_latency(&self, label: &str, coordinators: Range<usize>) -> anyhow::Result<()> {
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
        let mut responses = stream::iter(requests.into_iter().enumerate())
            .map(|(index, request)| self.certify_deposit(index, request))
            .buffer_unordered(MAX_OPEN_REQUESTS_PER_CORE * core_count);
        let (mut certified_count, mut total_signer_count) = (0, 0);
        while let Some(signer_count) = responses.try_next().await? {
            certified_count += 1;
            total_signer_count += signer_count;
            if certified_count % PROGRESS_INTERVAL == 0 && certified_count < deposit_count {
                println!("  {certified_count} of {deposit_count}: {:.1?}", start.elapsed());
            }
        }
        let elapsed = start.elapsed();
        let mean_signer_count = total_signer_count as f64 / deposit_count as f64;
        let each = elapsed / deposit_count as u32;
        println!(
            "{deposit_count} deposits: {elapsed:.1?}, {each:.1?} each, {mean_signer_count:.1} signers"
        );
        Ok(())
    }

    /// Each request spends its own confirmed coin.
    async fn build_requests(&self, count: usize) -> anyhow::Result<Vec<DepositRequest>> {
        let minimum = self.client.get_network().genesis.get_min_vault_amount();
        let deposits: Vec<_> =
            (1..=count as u64).map(|serial| (0, Amount(minimum.0 + serial))).collect();
        let coins = self.users.fund_deposits(&deposits).await?;
        self.base_admin.mine_blocks(1).await?;
        tokio::time::sleep(Duration::from_secs(1)).await;
        let keys = &self.depositor;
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
        let node = &self.client.get_nodes()[coordinator % self.operator_count];
        let response = node.call(&route::REQUEST_DEPOSIT, &[], &request).await?;
        let client = self.client.clone();
        tokio::spawn(async move {
            response.verify(client.get_network_id(), client.get_parameters(), &request.terms)?;
            Ok(response.signers.len())
        })
        .await?
    }
}
