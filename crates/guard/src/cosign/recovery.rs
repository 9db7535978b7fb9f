//! Recovers from peers what an old or empty disk has lost. A stale disk looks like a current one,
//! so this runs at every start.
//!
//! 1. Before it signs, the node finds the highest index reservation, and never signs below it.
//! 2. It then fetches the graph of every live vault that it signed and does not have.
//!
//! Peers are not trusted for either: a reservation has its allocator's signature, and a graph has
//! this node's own. But they can withhold both. So a watcher also checks its disk against the
//! ledger's vaults, and signs nothing while it lacks the graph of one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::anyhow;
use axum::Router;
use backon::{BackoffBuilder as _, ExponentialBuilder};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt as _, StreamExt};
use rand::seq::SliceRandom;
use tokio::time::sleep;
use tovana_bridge::presign::{BatchGraph, Config, MAX_MESSAGE_BYTES, Record, Reservation, Signer};
use tovana_chain::ToBitcoin as _;
use tovana_dispute::FinalizedChain as _;
use tovana_ledger::Queries;
use tovana_protocol::{Address, BaseHeight, Era, Vault, VaultIndex};
use tovana_state::Tree;
use tovana_transport::run_blocking;

use super::build_config;
use super::environment::get_roster;
use super::workers::run_job;
use crate::completeness::DataKind;
use crate::dispute::{ChainView, build_blocking_route};
use crate::health::Duty;
use crate::peer::PeerRequest;
use crate::registry::is_disk_stale;
use crate::{Guard, NodeKind};

const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(200);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
const MAX_SCAN_INTERVAL: Duration = Duration::from_secs(20);
/// Hides the round trips. Each fetch holds one batch in memory.
const CONCURRENT_FETCHES: usize = 4;
const RETRY_BACKOFF: ExponentialBuilder = ExponentialBuilder::new()
    .with_min_delay(MIN_RETRY_DELAY)
    .with_max_delay(MAX_RETRY_DELAY)
    .without_max_times();

#[derive(BorshSerialize, BorshDeserialize)]
pub struct GetHighestReservation;

impl PeerRequest for GetHighestReservation {
    const NAME: &str = "highest-reservation";
    type Response = Option<Reservation>;
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct GetGraph(pub VaultIndex);

impl PeerRequest for GetGraph {
    const NAME: &str = "vault-graph";
    const MAX_BYTES: usize = MAX_MESSAGE_BYTES;
    type Response = Option<BatchGraph>;
}

/// These answer from the disk alone, so a cluster that restarts all at once does not deadlock.
pub(super) fn build_routes(guard: &Guard) -> Router {
    let get_reservation =
        |guard: &Guard, _, GetHighestReservation| Ok(guard.graphs.get_highest_reservation());
    let get_graph = |guard: &Guard, _, GetGraph(index)| {
        Ok(guard.graphs.get_graph(index)?.map(Arc::unwrap_or_clone))
    };
    build_blocking_route(guard, get_reservation).merge(build_blocking_route(guard, get_graph))
}

async fn read_highest_reservation(guard: &Guard) -> anyhow::Result<Option<Reservation>> {
    run_blocking(guard, |guard| Ok(guard.graphs.get_highest_reservation())).await
}

async fn write_reservation(guard: &Guard, reservation: Reservation) -> anyhow::Result<()> {
    run_blocking(guard, move |guard| Ok(guard.graphs.recover_reservation(&reservation)?)).await
}

pub(super) async fn start_signer(guard: Guard) -> anyhow::Result<()> {
    guard.base.wait_until_synced().await;
    // An earlier attempt may have failed without the mirror, which may have a higher index.
    run_blocking(&guard, |guard| Ok(guard.graphs.reload()?)).await?;
    match guard.kind {
        NodeKind::Operator => guard.side_chain.wait_until_synced().await,
        NodeKind::Watcher => check_watcher_disk(&guard).await?,
    }
    let highest = recover_highest_reservation(&guard).await?;
    let signer = Signer::new(build_config(&guard), guard.keys.clone(), highest);
    guard.cosigner.signer.set(signer).map_err(|_| anyhow!("the signer started twice"))
}

/// A watcher with a current disk signs however far it lags, or its absence would stop deposits.
/// From one with an empty or stale disk, the operators may hide what it signed.
/// It first executes settlement, which they cannot falsify, and skips every registered index.
async fn check_watcher_disk(guard: &Guard) -> anyhow::Result<()> {
    if read_highest_reservation(guard).await?.is_some() && !is_disk_stale(guard).await {
        guard.side_chain.wait_for_head().await;
        return recover_graphs(guard).await;
    }
    tracing::info!("the disk is empty or stale, so signing waits until settlement has caught up");
    guard.settlement.wait_for_height(guard.base.get_finalized_height()).await;
    guard.side_chain.wait_until_synced().await;
    recover_graphs(guard).await?;
    let next_indexes = guard.list_ledgers().map(|ledger| ledger.next_vault_index.0);
    if let Some(last_index) = next_indexes.into_iter().max().and_then(|next| next.checked_sub(1)) {
        let (key, address) = (&guard.keys.identity, guard.keys.get_address());
        let floor = Reservation::sign(&guard.network_id, key, address, VaultIndex(last_index), 1);
        write_reservation(guard, floor).await?;
    }
    Ok(())
}

/// Needs no quorum, so a watcher recovers from another with all operators gone. It never ends,
/// because a vault may be registered, or seen by this replica, long after it was signed.
pub(super) async fn scan_for_missing_graphs(guard: Guard) -> anyhow::Result<()> {
    let mut intervals = RETRY_BACKOFF.with_max_delay(MAX_SCAN_INTERVAL).build();
    let mut restores = guard.store.subscribe_to_restores();
    restores.mark_changed();
    let (mut catch_up, mut has_caught_up) = (wait_for_current_ledgers(&guard).boxed(), false);
    loop {
        tokio::select! {
            biased;
            () = &mut catch_up, if !has_caught_up => has_caught_up = true,
            _ = restores.changed() => {
                sleep(MIN_RETRY_DELAY).await;
                run_blocking(&guard, |guard| Ok(guard.graphs.reload()?)).await?;
            }
            () = sleep(intervals.next().unwrap_or(MAX_SCAN_INTERVAL)) => {}
        }
        // Every signer deletes the graph of a spent vault, which only a current base chain shows.
        guard.base.wait_until_synced().await;
        recover_graphs(&guard).await?;
        run_blocking(&guard, |guard| Ok(guard.graphs.repair_reservation()?)).await?;
        if has_caught_up {
            guard.completeness.mark_complete(DataKind::Graphs);
        }
    }
}

/// An earlier scan does not see every vault that this node has signed.
async fn wait_for_current_ledgers(guard: &Guard) {
    guard.base.wait_until_synced().await;
    guard.side_chain.wait_until_synced().await;
    guard.settlement.wait_for_height(guard.base.get_finalized_height()).await;
}

/// A quorum of operators signed each certified batch, so any other quorum has a correct operator
/// in common with it. An operator counts itself, and makes up for its own disk with a watcher's.
async fn recover_highest_reservation(guard: &Guard) -> anyhow::Result<Option<Reservation>> {
    let (config, own_address) = (build_config(guard), guard.keys.get_address());
    let mut highest = read_highest_reservation(guard).await?;
    let mut answered = BTreeSet::from([own_address]);
    let mut delays = RETRY_BACKOFF.build();
    loop {
        let mut calls: FuturesUnordered<_> = (guard.peers.list_addresses().into_iter())
            .filter(|peer| !answered.contains(peer))
            .map(async |peer| {
                (peer, guard.peers.call(&peer, &GetHighestReservation, CALL_TIMEOUT).await)
            })
            .collect();
        while !has_enough_answers(guard, &answered)
            && let Some((peer, result)) = calls.next().await
        {
            let Ok(reservation) = result else { continue };
            answered.insert(peer);
            if let Some(reservation) =
                reservation.filter(|found| found.is_authentic(&config, guard))
            {
                reservation.replace_if_higher(&mut highest);
            }
        }
        if has_enough_answers(guard, &answered) {
            break;
        }
        sleep(delays.next().unwrap_or(MAX_RETRY_DELAY)).await;
    }
    if let Some(highest) = &highest {
        write_reservation(guard, highest.clone()).await?;
    }
    Ok(highest)
}

fn has_enough_answers(guard: &Guard, answered: &BTreeSet<Address>) -> bool {
    get_roster(guard).is_some_and(|roster| {
        let operators = roster.operators.iter().filter(|member| answered.contains(&member.address));
        let has_watcher = guard.kind == NodeKind::Watcher
            || roster.watchers.iter().any(|member| answered.contains(&member.address));
        has_watcher && operators.count() >= roster.quorum
    })
}

async fn recover_graphs(guard: &Guard) -> anyhow::Result<()> {
    let [unsettled, settled] = run_blocking(guard, |guard| {
        let (head_vaults, view) = (guard.side_chain.get_head_vaults(), guard.settlement.get_view());
        let unsettled = head_vaults.list_signed_vaults(guard.keys.get_address()).cloned();
        let head_height = guard.side_chain.get_head().imported_height;
        let settled = list_signed_vaults(guard, &view.ledger);
        Ok([
            select_missing_vaults(guard, unsettled, head_height)?,
            select_missing_vaults(guard, settled, view.ledger.get_imported_height())?,
        ])
    })
    .await?;
    let report_missing = || {
        let missing = settled.union(&unsettled).filter(|index| !guard.graphs.has_graph(**index));
        let count = missing.count();
        guard.cosigner.missing_graph_count.store(count, Ordering::Relaxed);
        count
    };
    // Peers that stall can make the fetches take arbitrarily long.
    report_missing();
    let indexes = Vec::from_iter(settled.iter().copied().chain(guard.graphs.list_lost_batches()));
    fetch_graphs(guard, &indexes, false).await?;
    // A quorum can invent any number of these, which must not delay the next scan.
    let mut indexes = Vec::from_iter(unsettled.difference(&settled).copied());
    indexes.shuffle(&mut rand::rng());
    fetch_graphs(guard, &indexes, true).await?;
    let result = match report_missing() {
        0 => Ok(()),
        count => Err(format!(
            "no peer has the graphs of {count} vaults that this node signed; restore mirror_dir, \
             or bring back a signer that has them"
        )),
    };
    guard.health.report(Duty::Cosigning, result);
    Ok(())
}

/// Each concurrent fetch takes one run of `indexes`, so that few of them ask for the same batch.
async fn fetch_graphs(
    guard: &Guard,
    indexes: &[VaultIndex],
    stops_at_failure: bool,
) -> anyhow::Result<()> {
    let mut fetches = Vec::new();
    for run in indexes.chunks(indexes.len().div_ceil(CONCURRENT_FETCHES).max(1)) {
        let mut peers = guard.peers.list_addresses();
        peers.shuffle(&mut rand::rng());
        fetches.push(async move {
            for index in run {
                if !fetch_graph(guard, &mut peers, *index).await? && stops_at_failure {
                    break;
                }
            }
            anyhow::Ok(())
        });
    }
    try_join_all(fetches).await.map(drop)
}

/// Returns the indexes of those of `vaults` that need a graph, and have none. They are live in a ledger
/// that has imported `imported_height`, which may be long before their graphs were pruned.
fn select_missing_vaults(
    guard: &Guard,
    vaults: impl Iterator<Item = Vault>,
    imported_height: BaseHeight,
) -> anyhow::Result<BTreeSet<VaultIndex>> {
    let (chain, mut indexes) = (ChainView::new(guard), BTreeSet::new());
    let may_be_pruned = chain.height.count_blocks_since(imported_height)
        > guard.genesis.parameters.certificate_lifetime;
    for Vault { index, outpoint, .. } in vaults.filter(|it| !guard.graphs.has_graph(it.index)) {
        // Only the graph shows whether an unfunded deposit has been conflicted since.
        let is_funded = || guard.base.get_confirmation(&outpoint.txid.to_bitcoin());
        if chain.find_spender(outpoint)?.is_none() && (!may_be_pruned || is_funded()?.is_some()) {
            indexes.insert(index);
        }
    }
    Ok(indexes)
}

fn list_signed_vaults(guard: &Guard, state: &Tree) -> impl Iterator<Item = Vault> {
    let mut is_signer_by_set = BTreeMap::new();
    (state.list_registered_vaults().chain(state.list_free_vaults()))
        .chain(state.list_assigned_vaults())
        .filter(move |record| {
            *is_signer_by_set.entry(record.signer_set).or_insert_with(|| {
                state.get_signers(&record.signer_set).contains(&guard.keys.get_address())
            })
        })
        .map(|record| record.vault)
}

/// Moves a peer that fails to the back of `peers`, so that it costs one timeout, not one a batch.
pub(crate) async fn fetch_graph(
    guard: &Guard,
    peers: &mut [Address],
    index: VaultIndex,
) -> anyhow::Result<bool> {
    if guard.graphs.has_graph(index) {
        return Ok(true);
    }
    for _ in 0..peers.len() {
        if let Ok(Some(graph)) = guard.peers.call(&peers[0], &GetGraph(index), CALL_TIMEOUT).await
            && graph.get_indexes().contains(&index.0)
            && store_if_valid(guard, graph).await?
        {
            return Ok(true);
        }
        peers.rotate_left(1);
    }
    Ok(false)
}

async fn store_if_valid(guard: &Guard, graph: BatchGraph) -> anyhow::Result<bool> {
    let job = move |guard: &Guard| {
        // Each era has its own Repays. An unfunded vault outlives an upgrade, and the vault of a
        // sweep precedes it.
        let original = Config::from_genesis(&guard.genesis.to_original());
        let upgraded = Era::ALL.into_iter().skip(1).rev().map(|era| original.to_upgraded(era));
        let mut configs = upgraded.chain([original.clone()]);
        let is_valid = configs.any(|it| graph.verify_for_signer(&it, &guard.keys.get_address()));
        if is_valid {
            guard.graphs.restore_record(&Record::Graph(Box::new(graph)))?;
        }
        Ok(is_valid)
    };
    run_job(guard, job).await?
}
