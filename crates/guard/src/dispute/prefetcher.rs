//! Collects Reject signatures for each channel that this node holds.
//!
//! A Reject depends on the vault's index and not on the vault, so a claimant can sign it ahead of
//! time. That covers the vaults that are older than the channel, and the channels that take no
//! part in presigning. Only the [pages of live vaults](super::live_pages) are fetched and kept.

use std::time::Duration;

use tovana_chain::ToBitcoin as _;
use tovana_dispute::FinalizedChain as _;
use tovana_protocol::base::OutPoint;
use tovana_protocol::graph::FanOutTree;
use tovana_protocol::{Signature, VaultIndex};
use tovana_storage::{RecordTable, Store};
use tovana_transport::run_blocking;

use super::backup::needs_full_backup;
use super::calls::request_rejects;
use super::chain_view::ChainView;
use super::live_pages::{LivePages, is_page_needed, list_needed_pages};
use super::messages::RejectPage;
use super::records::{ChannelKind, HeldChannel};
use super::roles::{ChallengerRole, find_role, get_next_vault_index};
use super::tasks::{TaskSet, retry_with_backoff};
use crate::{Guard, NodeKind, Service};

/// By reject root.
pub const PAGES: RecordTable<(OutPoint, RejectPage), Vec<Signature>> =
    RecordTable::new("reject-pages");
/// By reject root: the signature that came with a borrowed channel.
pub const SINGLES: RecordTable<(OutPoint, VaultIndex), Signature> =
    RecordTable::new("reject-singles");

/// Signatures reach this far past the newest vault.
const LOOKAHEAD_INDEXES: u32 = 128;
/// A fork can register any index, and each takes 64 bytes for every channel.
const MAX_UNSETTLED_INDEXES: u32 = 65_536;
/// An operator fetches one page in this time over all its channels, so that the signatures between
/// operators never compete with a burst of deposits.
const OPERATOR_PAGE_INTERVAL: Duration = Duration::from_millis(250);

pub fn build_service() -> Service {
    Service::from_task("reject-prefetcher", maintain_pages)
}

pub fn get_last_page(guard: &Guard) -> RejectPage {
    let [settled, head] = guard.list_ledgers().map(|ledger| ledger.next_vault_index);
    compute_last_page(settled, head)
}

fn compute_last_page(settled: VaultIndex, head: VaultIndex) -> RejectPage {
    let next_index = head.0.clamp(settled.0, settled.0.saturating_add(MAX_UNSETTLED_INDEXES));
    RejectPage::from_index(VaultIndex(next_index.saturating_add(LOOKAHEAD_INDEXES)))
}

pub fn get_prefetched_signature(
    store: &Store,
    reject_tree: &FanOutTree,
    index: VaultIndex,
) -> anyhow::Result<Option<Signature>> {
    match store.get(PAGES, &(reject_tree.root, RejectPage::from_index(index)))? {
        Some(page) => Ok(page.get((index.0 % RejectPage::LENGTH) as usize).copied()),
        None => Ok(store.get(SINGLES, &(reject_tree.root, index))?),
    }
}

/// Rules out most absent signatures, at a small part of the cost of [`get_prefetched_signature`].
pub fn may_be_prefetched(store: &Store, reject_tree: &FanOutTree, index: VaultIndex) -> bool {
    store.may_contain(PAGES, &(reject_tree.root, RejectPage::from_index(index)))
        || store.may_contain(SINGLES, &(reject_tree.root, index))
}

/// Whether the channel's prefetched signatures cover every live vault.
pub fn is_prefetched(guard: &Guard, held: &HeldChannel) -> bool {
    list_missing_pages(guard, held, get_next_vault_index(guard)).is_empty()
}

fn list_missing_pages(guard: &Guard, held: &HeldChannel, end: VaultIndex) -> Vec<RejectPage> {
    let stored = guard.channels.list_pages(held.channel.reject_root);
    let mut pages = list_needed_pages(guard, end);
    pages.retain(|page| !stored.contains(page));
    pages
}

async fn maintain_pages(guard: Guard) -> anyhow::Result<()> {
    // Until the first pass, the pages that an earlier run has deleted count as missing.
    run_blocking(&guard, prune_pages).await?;
    let prune_periodically = async {
        loop {
            guard.wait_for_pruning_interval().await;
            if let Err(error) = run_blocking(&guard, prune_pages).await {
                tracing::warn!("cannot prune Reject signatures: {error:#}");
            }
        }
    };
    tokio::select! {
        result = watch_channels(&guard) => result,
        never = prune_periodically => never,
    }
}

/// Only reading the ledger can fail. A page that is not deleted waits for the next pass.
fn prune_pages(guard: &Guard) -> anyhow::Result<()> {
    let live_pages = LivePages::from_ledger(&guard.settlement.get_view().ledger, |vault| {
        let confirmation = guard.base.get_confirmation(&vault.outpoint.txid.to_bitcoin())?;
        Ok(confirmation.map(|it| it.position.height))
    })?;
    *guard.channels.live_pages.write() = live_pages;
    // A standing watcher has no graphs that would show a certified vault whose registration is late.
    let role = find_role(guard, &guard.keys.get_address());
    if (guard.kind != NodeKind::Watcher || role == Some(ChallengerRole::CosigningWatcher))
        && let Err(error) = guard.channels.retain_pages(|page| is_page_needed(guard, page))
    {
        tracing::warn!("cannot delete Reject signatures: {error:#}");
    }
    Ok(())
}

async fn watch_channels(guard: &Guard) -> anyhow::Result<()> {
    let mut tasks = TaskSet::new();
    let mut changes = guard.channels.subscribe();
    loop {
        tasks.reap_tasks("prefetching");
        for held in guard.channels.list_held().into_iter().filter(|held| !held.is_borrowed()) {
            let guard = guard.clone();
            tasks.start(held.channel.id, async move {
                retry_with_backoff("prefetching", || prefetch_pages(&guard, &held)).await;
                guard.channels.spare_refusals.remove_channel(held.channel.get_root());
                Ok(())
            });
        }
        changes.changed().await?;
    }
}

/// Runs until the channel's root is spent.
async fn prefetch_pages(guard: &Guard, held: &HeldChannel) -> anyhow::Result<()> {
    let channel = &held.channel;
    let trees @ (claim_tree, _) = (channel.get_claim_tree(), channel.get_reject_tree());
    let reject_root = channel.reject_root;
    let (mut heights, mut missing_pages) = (guard.base.subscribe(), Vec::new().into_iter());
    while ChainView::new(guard).find_spender(channel.get_root())?.is_none() {
        // A channel of the next era is not live between a cancelled upgrade and the next consent.
        if !ChainView::new(guard).is_live(channel)? {
            guard.channels.spare_refusals.remove_channel(channel.get_root());
            heights.changed().await?;
            continue;
        }
        if missing_pages.len() == 0 {
            let end = VaultIndex(get_last_page(guard).get_indexes().end);
            missing_pages = list_missing_pages(guard, held, end).into_iter();
        }
        let Some(page) = missing_pages.find(|page| is_page_needed(guard, *page)) else {
            heights.changed().await?;
            continue;
        };
        let answer = request_rejects(guard, held.claimant, trees, page).await;
        if channel.kind == ChannelKind::Spare {
            let refusals = &guard.channels.spare_refusals;
            refusals.record_call(guard, claim_tree, channel.get_root(), answer.is_err());
        }
        run_blocking(guard, move |guard| guard.channels.insert_page(reject_root, page, &answer?))
            .await?;
        if needs_full_backup(guard, held) {
            guard.channels.notify_change();
        }
        if guard.kind == NodeKind::Operator {
            let channel_count = guard.channels.list_held().len() as u32;
            tokio::time::sleep(OPERATOR_PAGE_INTERVAL * channel_count).await;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn head_adds_a_bounded_number_of_pages() {
        let get_page = |head| compute_last_page(VaultIndex(512), VaultIndex(head)).0;
        assert_eq!([0, 1_024, u32::MAX].map(get_page), [2, 4, 258]);
    }
}
