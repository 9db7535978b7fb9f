//! `tovana devnet`.

use std::net::{IpAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context as _;
use tovana_harness::devnet::{Devnet, DevnetConfig, Hosts, NodeId};
use tovana_harness::scenarios::build_short_parameters;
use tovana_protocol::{Amount, Parameters};

use crate::era_flags::EraFlags;
use crate::output::print_progress;
use crate::process::wait_for_shutdown;
use crate::web_wallet;

#[derive(clap::Args)]
pub struct Arguments {
    /// The number of operators, from 1 to 64.
    #[arg(long, value_name = "N", default_value_t = 4)]
    operators: usize,
    /// The number of cosigning watchers, from 1 to 16.
    #[arg(long, value_name = "N", default_value_t = 1)]
    watchers: usize,
    /// The number of funded accounts.
    #[arg(long, value_name = "N", default_value_t = 1_000)]
    accounts: u64,
    /// Each account's balance in minor units, backed by real vaults.
    #[arg(long, value_name = "N", default_value = "1000000")]
    starting_balance: Amount,
    /// The time between base blocks, such as 500ms or 60s.
    #[arg(long, value_name = "D", default_value = "1s", value_parser = humantime::parse_duration)]
    block_interval: Duration,
    /// Holds keys, data and logs. An existing devnet resumes from it in its own era, unless --era-2
    /// or --era-3 upgrades it.
    #[arg(long, value_name = "DIR", default_value = "devnet")]
    data_dir: PathBuf,
    /// The built web wallet, which the devnet serves on loopback [default: clients/web/dist in the
    /// source tree, if it exists]
    #[arg(long, value_name = "DIR")]
    web_wallet: Option<PathBuf>,
    /// Determines every key.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Shorten the protocol's waiting windows.
    #[arg(long)]
    short_windows: bool,
    #[command(flatten)]
    era: EraFlags,
    /// Make a node misbehave, as in operator-3=without:payer. May be repeated.
    #[arg(long, value_name = "NODE=NAME", value_parser = parse_misbehaviour)]
    misbehave: Vec<(NodeId, String)>,
    /// Spread over machines: the hosts of the base ledger, each operator and each watcher, in that
    /// order. Run the same command on every machine, each with its own --only.
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', value_parser = resolve_host, requires = "only")]
    hosts: Vec<IpAddr>,
    /// The nodes that this machine runs, such as base,operator-0.
    #[arg(long, value_name = "NODE,...", value_delimiter = ',', requires = "hosts")]
    only: Vec<NodeId>,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let bundle_directory = web_wallet::find_bundle(arguments.web_wallet.as_deref())?;
    let data_directory = arguments.data_dir.clone();
    let config = arguments.build_config()?;
    let network_file = config.get_network_file();
    let serve = async {
        let devnet = Devnet::start(config).await?;
        print_progress(format!("The devnet is ready: {}", network_file.display()));
        print_progress(format!("Explorer and API: {}", devnet.network.nodes[0].api_url));
        print_progress(match &bundle_directory {
            Some(bundle) => {
                let url =
                    web_wallet::start_server(bundle, &devnet.network, &data_directory).await?;
                format!("Web wallet: {url}")
            }
            None => "The web wallet is not built; see docs/web-wallet.md".to_owned(),
        });
        // Users kill nodes to see the rest carry on, so one exit does not stop the devnet.
        while !devnet.list_running_nodes().is_empty() {
            tracing::warn!("{:#}", devnet.wait_for_crash().await);
        }
        anyhow::bail!("every node has ended")
    };
    tokio::select! {
        result = serve => result,
        () = wait_for_shutdown() => Ok(()),
    }
}

impl Arguments {
    fn build_config(self) -> anyhow::Result<DevnetConfig> {
        let mut config = DevnetConfig {
            seed: self.seed,
            operator_count: self.operators,
            watcher_count: self.watchers,
            account_count: self.accounts,
            starting_balance: self.starting_balance,
            block_interval: Some(self.block_interval),
            parameters: if self.short_windows {
                build_short_parameters()
            } else {
                Parameters::default()
            },
            era_2: self.era.build_era_parameters(),
            upgrades_on_resume: self.era.get_selected_era().is_some(),
            misbehaviours: self.misbehave.into_iter().collect(),
            ..DevnetConfig::new(self.data_dir, std::env::current_exe()?)
        };
        if !self.hosts.is_empty() {
            let nodes = std::iter::once(NodeId::Base).chain(config.list_nodes());
            let (host_count, node_count) = (self.hosts.len(), config.list_nodes().len() + 1);
            anyhow::ensure!(
                host_count == node_count,
                "--hosts has {host_count} hosts; expected {node_count}: the base ledger's, and one \
                 for each operator and watcher"
            );
            config.hosts =
                Some(Hosts { addresses: nodes.zip(self.hosts).collect(), local_nodes: self.only });
        }
        Ok(config)
    }
}

fn parse_misbehaviour(text: &str) -> anyhow::Result<(NodeId, String)> {
    let (node, name) = text.split_once('=').context("expected NODE=NAME")?;
    Ok((node.parse()?, name.to_owned()))
}

fn resolve_host(host: &str) -> anyhow::Result<IpAddr> {
    Ok((host, 0).to_socket_addrs()?.next().context("the host has no address")?.ip())
}
