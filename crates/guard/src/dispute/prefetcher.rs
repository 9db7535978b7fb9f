//! Collects Reject signatures for each channel that this node holds.
//!
//! A Reject depends on the vault's index and not on the vault, so a claimant can sign it ahead of
//! time. That covers the vaults that are older than the channel, and the channels that take no
//! part in presigning. Pages are stored in order, so the first missing one is the next to fetch.

use anyhow::Context as _;
use tovana_ledger::Queries;
use tovana_protocol::base::OutPoint;
use tovana_protocol::graph::FanOutTree;
use tovana_protocol::{Signature, VaultIndex};
use tovana_storage::Table;

use super::calls::request_rejects;
use super::chain_view::ChainView;
use super::messages::RejectPage;
use super::records::HeldChannel;
use super::tasks::{TaskSet, retry_with_backoff};
use crate::mirror::MirrorTable;
use crate::{Guard, Service};
use tovana_transport::run_blocking;

/// By reject root.
const PAGES: Table<(OutPoint, RejectPage), Vec<Signature>> = Table::new("dispute_reject_pages");
/// By reject root: the number of stored pages.
const PAGE_COUNTS: Table<OutPoint, u32> = Table::new("dispute_reject_page_counts");
/// By reject root: the signature that came with a borrowed channel.
const SINGLES: Table<(OutPoint, VaultIndex), Signature> = Table::new("dispute_reject_singles");
const MIRRORED_PAGES: MirrorTable<(OutPoint, RejectPage), Vec<Signature>> =
    MirrorTable::new("reject-pages");

/// Signatures reach this far past the newest vault.
const LOOKAHEAD_INDEXES: u32 = 128;

pub fn build_service() -> Service {
    Service::from_task("reject-prefetcher", watch_channels)
}

pub fn get_next_vault_index(guard: &Guard) -> VaultIndex {
    let registered = guard.side_chain.get_head().ledger.get_next_vault_index();
    registered.max(guard.graphs.get_next_vault_index())
}

pub fn get_last_page(guard: &Guard) -> RejectPage {
    let next_index = get_next_vault_index(guard);
    RejectPage::from_index(VaultIndex(next_index.0.saturating_add(LOOKAHEAD_INDEXES)))
}

pub fn get_prefetched_signature(
    guard: &Guard,
    reject_tree: &FanOutTree,
    index: VaultIndex,
) -> anyhow::Result<Option<Signature>> {
    match guard.database.get(PAGES, &(reject_tree.root, RejectPage::from_index(index)))? {
        Some(page) => Ok(page.get((index.0 % RejectPage::LENGTH) as usize).copied()),
        None => Ok(guard.database.get(SINGLES, &(reject_tree.root, index))?),
    }
}

pub fn store_single_signature(
    guard: &Guard,
    reject_tree: &FanOutTree,
    index: VaultIndex,
    signature: &Signature,
) -> anyhow::Result<()> {
    Ok(guard.database.put(SINGLES, &(reject_tree.root, index), signature)?)
}

/// Whether the channel's prefetched signatures cover every vault that this node knows.
pub fn is_prefetched(guard: &Guard, held: &HeldChannel) -> anyhow::Result<bool> {
    let index_count = u64::from(count_pages(guard, held)?) * u64::from(RejectPage::LENGTH);
    Ok(index_count >= u64::from(get_next_vault_index(guard).0))
}

async fn watch_channels(guard: Guard) -> anyhow::Result<()> {
    run_blocking(&guard, synchronize_mirror).await?;
    let mut tasks = TaskSet::new();
    let mut changes = guard.channels.subscribe();
    loop {
        for held in guard.channels.list_held().into_iter().filter(|held| !held.is_borrowed()) {
            let guard = guard.clone();
            tasks.start(held.channel.id, async move {
                retry_with_backoff("prefetching", || prefetch_pages(&guard, &held)).await;
                Ok(())
            });
        }
        changes.changed().await?;
    }
}

/// Runs until the channel is used.
async fn prefetch_pages(guard: &Guard, held: &HeldChannel) -> anyhow::Result<()> {
    let trees = (held.channel.offer.terms.get_claim_tree(), held.channel.get_reject_tree());
    let reject_root = held.channel.reject_root;
    let mut heights = guard.base.subscribe();
    for page in (count_pages(guard, held)?..).map(RejectPage) {
        while page > get_last_page(guard) {
            heights.changed().await?;
        }
        if !ChainView::new(guard).is_live(&held.channel)? {
            break;
        }
        let signatures = request_rejects(guard, held.claimant, trees, page).await?;
        run_blocking(guard, move |guard| {
            guard.mirror.put(&MIRRORED_PAGES, &(reject_root, page), &signatures)?;
            store_page(guard, &(reject_root, page), signatures)
        })
        .await?;
    }
    Ok(())
}

fn synchronize_mirror(guard: &Guard) -> anyhow::Result<()> {
    let page_counts = guard.database.list(PAGE_COUNTS)?.into_iter();
    guard.mirror.synchronize(
        &MIRRORED_PAGES,
        page_counts.flat_map(|(root, count)| (0..count).map(move |page| (root, RejectPage(page)))),
        |key| guard.database.get(PAGES, key)?.context("a counted page is not stored"),
        |key, signatures| store_page(guard, key, signatures),
    )
}

/// A page after a gap is stored but not counted, so that the gap is fetched again.
fn store_page(
    guard: &Guard,
    key @ (reject_root, page): &(OutPoint, RejectPage),
    signatures: Vec<Signature>,
) -> anyhow::Result<()> {
    Ok(guard.database.write(|batch| {
        if batch.get(PAGE_COUNTS, reject_root)?.unwrap_or(0) == page.0 {
            batch.put(PAGE_COUNTS, reject_root, &(page.0 + 1))?;
        }
        batch.put(PAGES, key, &signatures)
    })?)
}

fn count_pages(guard: &Guard, held: &HeldChannel) -> anyhow::Result<u32> {
    Ok(guard.database.get(PAGE_COUNTS, &held.channel.reject_root)?.unwrap_or(0))
}
