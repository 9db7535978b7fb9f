//! The audit of a devnet that this process did not start, and whose base clock keeps running.

use std::path::Path;

use anyhow::Context as _;
use tovana_chain::BaseClient;
use tovana_client::Client;

use super::{Auditor, ChainRecorder};
use crate::check::Evidence;
use crate::history::HistoryWriter;

/// How much of a devnet's life a history covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Coverage {
    /// Other operations may have changed its accounts, so balances are not read.
    Partial,
    /// It holds every operation of its accounts since genesis.
    Complete,
}

/// Adds the final state and the base chain to the record in `output_directory`.
pub async fn audit_devnet(
    client: &Client,
    output_directory: &Path,
    history: &HistoryWriter,
    coverage: Coverage,
) -> anyhow::Result<()> {
    let network = client.get_network();
    let evidence = Evidence::load_history(output_directory)?;
    let auditor = Auditor::connect(client, client.get_nodes()).await?;
    if coverage == Coverage::Complete {
        let devnet = network.devnet.context("the network file has no [devnet] section")?;
        let accounts = auditor.audit_accounts(&evidence, |_| devnet.starting_balance).await?;
        history.append_records(&accounts)?;
    }
    history.append_records(&[auditor.audit_ledger(&evidence).await?])?;
    // The chain is read last, so that it holds every block that the audited state has imported.
    let base = BaseClient::new(&network.base_url);
    ChainRecorder::create(output_directory)?
        .record_blocks(&base, base.get_tip_height().await?)
        .await
}
