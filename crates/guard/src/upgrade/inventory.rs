//! What an upgrade reads from the node's settlement, base chain and graphs.

use anyhow::Context as _;
use tovana_dispute::FinalizedChain as _;
use tovana_ledger::{Queries, VaultStatus};
use tovana_protocol::VaultIndex;
use tovana_upgrade::{Inventory, View};

use crate::Guard;
use crate::dispute::{ChainView, get_unsigned_reject_index};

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
        let is_credited = |index| {
            view.ledger
                .get_vault(VaultIndex(index))
                .is_some_and(|it| it.status != VaultStatus::Registered)
        };
        let mut proposals = Vec::new();
        for mut indexes in guard.graphs.list_batches(guard.genesis.get_first_vault_index()) {
            let index = VaultIndex(indexes.start);
            if !indexes.all(is_credited) {
                let graph = guard.graphs.get_graph(index)?;
                let graph = graph.with_context(|| format!("the graph of vault {index} is lost"))?;
                proposals.push(graph.proposal.clone());
            }
        }
        Ok(Inventory::collect(view, &proposals, guard.find_unused_index())?)
    })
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
