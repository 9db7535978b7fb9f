//! Recovers from peers the sweeps that a lost disk held. One may be needed long after its commit,
//! because a certified deposit can confirm at any time.
//!
//! Peers are not trusted: a sweep must create a vault whose graph this node signed, and each of its
//! signatures must be valid.

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use anyhow::Context as _;
use axum::Router;
use borsh::{BorshDeserialize, BorshSerialize};
use futures::StreamExt as _;
use tovana_bridge::presign::BatchGraph;
use tovana_dispute::FinalizedChain as _;
use tovana_keys::{ToBitcoin, ToProtocol};
use tovana_ledger::{Queries, VaultStatus};
use tovana_protocol::base::{OutPoint, Tag, Transaction, TxOut};
use tovana_protocol::{Address, Vault, VaultIndex};
use tovana_storage::RecordTable;
use tovana_transport::run_blocking;
use tovana_upgrade::SignedSweep;

use super::DECISIONS;
use super::calls::MAX_PLAN_BYTES;
use crate::Guard;
use crate::cosign::build_config;
use crate::cosign::recovery::fetch_graph;
use crate::dispute::{ChainView, build_blocking_route};
use crate::peer::PeerRequest;

/// By connector.
const RECOVERED: RecordTable<OutPoint, SweepRecord> = RecordTable::new("recovered-sweeps");
const CALL_TIMEOUT: Duration = Duration::from_secs(30);
const CONCURRENT_CALLS: usize = 3;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct SweepRecord {
    sweep: SignedSweep,
    /// The old vault if the chain lacks it, since the signatures cover its key and amount.
    unfunded_vault: Option<Vault>,
}

/// Asks for each sweep, of any era, whose connector is final and unspent.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ListSweeps;

impl PeerRequest for ListSweeps {
    const NAME: &str = "upgrade-list-sweeps";
    const MAX_BYTES: usize = MAX_PLAN_BYTES;
    type Response = Vec<SweepRecord>;
}

pub(super) fn build_route(guard: &Guard) -> Router {
    build_blocking_route(guard, |guard, _, ListSweeps| list_open_sweeps(guard))
}

pub(super) fn list_recovered_sweeps(guard: &Guard) -> anyhow::Result<Vec<SignedSweep>> {
    Ok(guard.store.list(RECOVERED)?.into_iter().map(|(_, record)| record.sweep).collect())
}

/// Counts the unspent connectors of the era's commit for which this node, as a signer, has no sweep.
pub(super) fn count_missing_sweeps(guard: &Guard) -> anyhow::Result<usize> {
    let Some(start) = guard.genesis.get_era_start() else { return Ok(0) };
    if let Ok(Some(_)) = guard.store.get(DECISIONS, &start.commit_txid) {
        return Ok(0);
    }
    let (chain, txid) = (ChainView::new(guard), start.commit_txid);
    let transaction = chain.get_transaction(txid)?.to_protocol();
    let is_signer = matches!(Tag::from_transaction(&transaction), Some(Tag::Commit(commit))
        if commit.signatures.iter().any(|(signer, _)| *signer == guard.keys.get_address()));
    let recovered: HashSet<_> = guard.store.list(RECOVERED)?.into_iter().map(|row| row.0).collect();
    let mut count = 0;
    for connector in (1..transaction.outputs.len() as u32 - 1).map(|vout| OutPoint { txid, vout }) {
        let is_missing = is_signer && !recovered.contains(&connector);
        count += usize::from(is_missing && chain.find_spender(connector)?.is_none());
    }
    Ok(count)
}

/// Asks every peer, because one may lack the sweeps of an earlier era. Calls `report_progress` after
/// each answer that had a new sweep.
pub(super) async fn fetch_sweeps(
    guard: &Guard,
    report_progress: impl Fn() -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut peers = guard.peers.list_addresses();
    let call =
        |peer: Address| async move { guard.peers.call(&peer, &ListSweeps, CALL_TIMEOUT).await };
    let mut answers =
        futures::stream::iter(peers.clone()).map(call).buffer_unordered(CONCURRENT_CALLS);
    while let Some(answer) = answers.next().await {
        let mut has_progress = false;
        for record in answer.unwrap_or_default() {
            match restore_sweep(guard, &mut peers, record).await {
                Ok(is_new) => has_progress |= is_new,
                Err(error) => {
                    tracing::warn!("cannot recover a sweep: {error:#}");
                    break;
                }
            }
        }
        if has_progress {
            report_progress()?;
        }
    }
    Ok(())
}

/// Returns whether the sweep is new. Also recovers the graphs of the new vaults, which no ledger lists
/// before the sweep confirms.
async fn restore_sweep(
    guard: &Guard,
    peers: &mut [Address],
    record: SweepRecord,
) -> anyhow::Result<bool> {
    let transaction = record.sweep.to_transaction()?.to_protocol();
    let Some(Tag::Sweep { first_index, .. }) = Tag::from_transaction(&transaction) else {
        anyhow::bail!("the transaction has no Sweep tag");
    };
    let (txid, unfunded_vault) = (transaction.compute_txid(), record.unfunded_vault.clone());
    let connector = get_connector(&transaction)?;
    let record = run_blocking(guard, move |guard| {
        if let Ok(Some(_)) = guard.store.get(RECOVERED, &connector) {
            return Ok(None);
        }
        let read_spent = |(input_index, outpoint)| match &record.unfunded_vault {
            Some(vault) if input_index == 1 => Ok(TxOut::to_key(vault.key, vault.amount)),
            _ => find_output(guard, outpoint)?.with_context(|| format!("no output {outpoint}")),
        };
        let outpoints = transaction.inputs.iter().map(|input| input.previous_output);
        let spent = outpoints.enumerate().map(read_spent).collect::<anyhow::Result<Vec<_>>>()?;
        anyhow::ensure!(record.sweep.verify_signatures(&spent), "sweep {txid} is not signed");
        Ok(Some(record))
    });
    let Some(record) = record.await? else { return Ok(false) };
    // Without the graph, this node did not sign the new vaults, as in an era before its seat.
    if !fetch_graph(guard, peers, first_index).await? {
        return Ok(false);
    }
    if let Some(vault) = unfunded_vault {
        fetch_graph(guard, peers, vault.index).await?;
    }
    run_blocking(guard, move |guard| {
        let graph = guard.graphs.get_graph(first_index)?.context("its graph is lost")?;
        let is_certified = list_vaults(guard, &graph).iter().any(|it| it.outpoint.txid == txid);
        anyhow::ensure!(is_certified, "this node did not certify sweep {txid}");
        guard.store.insert_best_effort(RECOVERED, &connector, &record)?;
        Ok(true)
    })
    .await
}

fn list_open_sweeps(guard: &Guard) -> anyhow::Result<Vec<SweepRecord>> {
    let (chain, mut records) =
        (ChainView::new(guard), BTreeMap::from_iter(guard.store.list(RECOVERED)?));
    let mut uncredited_vaults = None;
    for sweep in guard.store.list(DECISIONS)?.into_iter().flat_map(|(_, decision)| decision.sweeps)
    {
        let (connector, old) =
            (get_connector(&sweep.to_transaction()?.to_protocol())?, sweep.first_old_vault);
        if find_output(guard, connector)?.is_none() || chain.find_spender(connector)?.is_some() {
            continue;
        }
        let mut unfunded_vault = None;
        if find_output(guard, old)?.is_none() {
            let vaults = match &mut uncredited_vaults {
                Some(vaults) => vaults,
                empty => empty.insert(list_uncredited_vaults(guard)?),
            };
            // Without its vault, the asker would refuse the sweep and every later one of the answer.
            // It still counts the sweep as missing, and the store reports a lost graph.
            let Some(vault) = vaults.get(&old) else { continue };
            unfunded_vault = Some(vault.clone());
        }
        records.insert(connector, SweepRecord { sweep, unfunded_vault });
    }
    records.retain(|connector, _| !matches!(chain.find_spender(*connector), Ok(Some(_))));
    Ok(records.into_values().collect())
}

fn list_uncredited_vaults(guard: &Guard) -> anyhow::Result<BTreeMap<OutPoint, Vault>> {
    let ledger = &guard.settlement.get_view().ledger;
    let is_credited = |index| {
        ledger.get_vault(VaultIndex(index)).is_some_and(|it| it.status != VaultStatus::Registered)
    };
    let mut batches = guard.graphs.list_batches(VaultIndex(0));
    batches.retain(|indexes| !indexes.clone().all(is_credited));
    let mut vaults = BTreeMap::new();
    for indexes in batches {
        if let Some(graph) = guard.graphs.get_graph(VaultIndex(indexes.start))? {
            vaults.extend(list_vaults(guard, &graph).into_iter().map(|it| (it.outpoint, it)));
        }
    }
    Ok(vaults)
}

fn list_vaults(guard: &Guard, graph: &BatchGraph) -> Vec<Vault> {
    graph.proposal.build_vaults(&build_config(guard)).unwrap_or_default()
}

fn get_connector(sweep: &Transaction) -> anyhow::Result<OutPoint> {
    Ok(sweep.inputs.first().context("the sweep has no input")?.previous_output)
}

fn find_output(guard: &Guard, outpoint: OutPoint) -> anyhow::Result<Option<TxOut>> {
    let transaction = guard.base.get_transaction(&outpoint.txid.to_bitcoin())?;
    Ok(transaction.and_then(|it| Some(it.output.get(outpoint.vout as usize)?.to_protocol())))
}
