//! `tovana audit`.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context as _, ensure};
use tovana_chain::Keys;
use tovana_client::{Client, Network};
use tovana_harness::audit::{Coverage, audit_devnet};
use tovana_harness::check::check_directory;
use tovana_harness::devnet::NodeId;
use tovana_harness::history::{HISTORY_FILE_NAME, HistoryWriter};
use tovana_node::genesis::NETWORK_FILE_NAME;
use tovana_protocol::Address;

use crate::output::print_result;

#[derive(clap::Args)]
pub struct Arguments {
    /// The network.toml of the devnet, which must be running with no load.
    #[arg(long, env = "TOVANA_NETWORK", value_name = "FILE")]
    network: PathBuf,
    /// Receives the merged history.jsonl, base-blocks.hex and report.json.
    #[arg(long = "output-dir", value_name = "DIR")]
    output_directory: PathBuf,
    /// The histories lack some operations since genesis, so do not check balances. Request one
    /// state proof for each segment, not for each receipt.
    #[arg(long)]
    partial: bool,
    /// The nodes that the devnet made misbehave, such as operator-3. No promise applies to them, and
    /// nothing is read from them.
    #[arg(long, value_name = "NODE,...", value_delimiter = ',')]
    faulty: Vec<NodeId>,
    /// The output directories of `tovana bench`.
    #[arg(value_name = "DIR", required = true)]
    directories: Vec<PathBuf>,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let output_directory = &arguments.output_directory;
    ensure!(
        !output_directory.join(HISTORY_FILE_NAME).exists(),
        "--output-dir {} already holds a history; expected a new directory",
        output_directory.display()
    );
    let network = Network::load(&arguments.network)?;
    let faulty_members = find_addresses(&network, &arguments.faulty)?;
    // The checker takes the rules from the saved file, and a network file outlives an upgrade.
    let upgraded = Client::new(network.clone())?.find_upgraded_network().await;
    let network =
        upgraded.context("cannot tell whether the network has upgraded")?.unwrap_or(network);
    let history = HistoryWriter::create(output_directory)?;
    arguments.directories.iter().try_for_each(|directory| history.copy_requests(directory))?;
    network.save(&output_directory.join(NETWORK_FILE_NAME))?;
    let coverage = if arguments.partial { Coverage::Partial } else { Coverage::Complete };
    audit_devnet(&Client::new(network)?, output_directory, &history, coverage, faulty_members)
        .await?;
    let report = check_directory(output_directory)?;
    report.save(output_directory)?;
    print_result(&report)?;
    report.into_result().map(drop)
}

fn find_addresses(network: &Network, nodes: &[NodeId]) -> anyhow::Result<BTreeSet<Address>> {
    let find_address = |node: &NodeId| {
        let keys = network.devnet.map(|accounts| Keys::from_seed(node.derive_seed(&accounts)));
        let entry = keys.and_then(|keys| network.find_node(&keys.get_address()));
        Ok(entry.with_context(|| format!("--faulty {node} is no member of this devnet"))?.address)
    };
    nodes.iter().map(find_address).collect()
}
