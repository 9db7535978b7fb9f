//! What an upgrade reads from the node's settlement, base chain and graphs.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::bail;
use futures::{StreamExt as _, stream};
use tokio::task::block_in_place;
use tovana_bridge::presign::Proposal;
use tovana_dispute::FinalizedChain as _;
use tovana_ledger::{Queries, VaultStatus};
use tovana_protocol::{Address, DepositPurpose, VaultIndex};
use tovana_upgrade::{Inventory, View};

use super::calls::GetConflictProofs;
use crate::Guard;
use crate::dispute::{ChainView, get_unsigned_reject_index};

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds the memory that responses take.
const MAX_CONCURRENT_CALLS: usize = 8;

/// An output that cannot be looked up counts as unspent, which adds a sweep or delays an outcome.
pub(super) fn read_view<T>(guard: &Guard, read: impl FnOnce(View) -> T) -> T {
    let (settled, chain) = (guard.settlement.get_view(), ChainView::new(guard));
    let find_spender = |outpoint| Some(chain.find_spender(outpoint).ok()??.txid);
    read(View { ledger: &settled.ledger, records: &settled.records, find_spender: &find_spender })
}

/// Like [`read_view`], but omits the spends that settlement has not executed.
pub(super) fn read_settled_view<T>(guard: &Guard, read: impl FnOnce(View) -> T) -> T {
    let (settled, chain) = (guard.settlement.get_view(), ChainView::new(guard));
    let find_spender = |outpoint| {
        let spend = chain.find_spender(outpoint).ok()??;
        (spend.height <= settled.height).then_some(spend.txid)
    };
    read(View { ledger: &settled.ledger, records: &settled.records, find_spender: &find_spender })
}

pub(super) fn collect_inventory(guard: &Guard) -> anyhow::Result<Inventory> {
    read_view(guard, |view| {
        let mut proposals =
            list_open_proposals(guard, view, guard.genesis.get_first_vault_index())?;
        // An unconfirmed sweep may depend on a conflicted deposit of any earlier era.
        if proposals.iter().any(Proposal::has_sweep) {
            proposals = list_open_proposals(guard, view, VaultIndex(0))?;
        }
        Ok(Inventory::collect(view, &proposals, guard.find_unused_index())?)
    })
}

/// Asks `members` about the uncredited vaults whose deposits this node may not have certified.
/// Without a proof of its conflict, each needs a sweep, and so every one of its signers.
pub(super) async fn fetch_conflict_proofs(
    guard: &Guard,
    inventory: &mut Inventory,
    members: Vec<Address>,
) {
    let txids: BTreeSet<_> = block_in_place(|| {
        let ledger = &guard.settlement.get_view().ledger;
        (inventory.isolated_vaults.values().filter(|old| !old.is_credited(ledger)))
            .map(|old| &old.vault)
            .filter(|it| it.purpose == DepositPurpose::Sweep || !guard.graphs.has_graph(it.index))
            .map(|vault| vault.outpoint.txid)
            .collect()
    });
    if txids.is_empty() {
        return;
    }
    let request = &GetConflictProofs { txids };
    let mut responses = stream::iter(members)
        .map(|member| async move { guard.peers.call(&member, request, CALL_TIMEOUT).await })
        .buffer_unordered(MAX_CONCURRENT_CALLS);
    while let Some(response) = responses.next().await {
        let proofs = response.unwrap_or_default();
        block_in_place(|| read_view(guard, |view| inventory.insert_conflict_proofs(view, &proofs)));
    }
}

/// Lists the certified batches from `start` on that have an uncredited vault.
fn list_open_proposals(
    guard: &Guard,
    view: View,
    start: VaultIndex,
) -> anyhow::Result<Vec<Proposal>> {
    let is_credited = |index| {
        view.ledger
            .get_vault(VaultIndex(index))
            .is_some_and(|it| it.status != VaultStatus::Registered)
    };
    let mut proposals = Vec::new();
    for mut indexes in guard.graphs.list_batches(start) {
        let index = VaultIndex(indexes.start);
        if !indexes.all(is_credited) {
            match guard.graphs.get_graph(index)? {
                Some(graph) => proposals.push(graph.proposal.clone()),
                None if index < guard.genesis.get_first_vault_index() => {}
                None => bail!("the graph of vault {index} is lost"),
            }
        }
    }
    Ok(proposals)
}

impl Guard {
    /// Returns the index from which this node has signed no vault and no Reject. Blocks.
    pub(crate) fn find_unused_index(&self) -> VaultIndex {
        // A cosigning watcher has reserved or signed every vault that any fork can register.
        let reserved = self.graphs.get_highest_reservation().map_or(0, |it| it.get_indexes().end);
        let settled = self.settlement.get_view().ledger.get_next_vault_index();
        get_unsigned_reject_index(settled.max(VaultIndex(reserved)))
    }
}
