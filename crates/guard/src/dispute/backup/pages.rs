//! Backups of a watcher's Reject signatures. For a vault that is older than the channel, no graph
//! has the signature, and a guilty claimant would not give it again.

use std::collections::{HashMap, HashSet};

use tovana_dispute::setup::ChannelId;
use tovana_protocol::Address;

use super::DeleteBackup;
use super::owner::{fetch_backup, rank_holders};
use crate::dispute::live_pages::{is_page_needed, list_needed_pages};
use crate::dispute::messages::{CALL_TIMEOUT, RejectPage};
use crate::dispute::prefetcher::is_prefetched;
use crate::dispute::records::HeldChannel;
use crate::dispute::roles::get_next_vault_index;
use crate::{Guard, NodeKind};

/// 256 MiB. Pages have their own limit, so that they never displace a channel.
pub const MAX_PAGES_PER_OWNER: usize = 16_384;
const PAGE_MARKER: &[u8; 12] = b"reject-page/";

/// Returns the identifier of a page's backup: the first half of `channel_id`, a marker and `page`.
pub fn build_page_id(mut channel_id: ChannelId, page: RejectPage) -> ChannelId {
    channel_id.0.0[16..28].copy_from_slice(PAGE_MARKER);
    channel_id.0.0[28..].copy_from_slice(&page.0.to_be_bytes());
    channel_id
}

/// Returns `None` for the identifier of a channel.
pub fn parse_page(id: &ChannelId) -> Option<RejectPage> {
    let suffix = id.0.0[16..].strip_prefix(PAGE_MARKER)?;
    Some(RejectPage(u32::from_be_bytes(suffix.try_into().ok()?)))
}

/// Whether peers should hold the channel's acceptance and its pages.
pub fn needs_full_backup(guard: &Guard, held: &HeldChannel) -> bool {
    guard.kind == NodeKind::Watcher && held.is_irreplaceable()
}

/// Whether the channel has a Reject signature for every live vault, and would after a lost disk.
pub fn covers_all_vaults(guard: &Guard, held: &HeldChannel) -> bool {
    let has_peer_copies = || {
        let pages = list_needed_pages(guard, get_next_vault_index(guard));
        let stored_ids = guard.channels.backups.stored_page_ids.read();
        pages.into_iter().all(|page| {
            let id = build_page_id(held.channel.id, page);
            stored_ids.values().any(|ids| ids.contains(&id))
        })
    };
    is_prefetched(guard, held)
        && (!needs_full_backup(guard, held)
            || has_peer_copies()
            || rank_holders(guard, held).is_empty())
}

/// Restores the pages among `ids` that this disk lacks, and deletes those that no vault needs.
pub async fn fetch_pages(
    guard: &Guard,
    peer: Address,
    ids: &HashSet<ChannelId>,
) -> anyhow::Result<()> {
    let get_prefix = |id| build_page_id(id, RejectPage(0));
    let retired: HashSet<_> =
        guard.channels.list_retired_ids().into_iter().map(get_prefix).collect();
    let held = guard.channels.list_held().into_iter();
    let stored_pages: HashMap<_, _> = held
        .map(|it| (get_prefix(it.channel.id), guard.channels.list_pages(it.channel.reject_root)))
        .collect();
    let mut pages: Vec<_> = ids.iter().filter_map(|id| Some((parse_page(id)?, *id))).collect();
    pages.sort_unstable();
    let page_ids = pages.iter().map(|(_, id)| *id).collect();
    guard.channels.backups.stored_page_ids.write().insert(peer, page_ids);
    for (page, id) in pages {
        if retired.contains(&get_prefix(id)) || !is_page_needed(guard, page) {
            guard.peers.call(&peer, &DeleteBackup(id), CALL_TIMEOUT).await?;
        } else if stored_pages.get(&get_prefix(id)).is_some_and(|pages| !pages.contains(&page)) {
            fetch_backup(guard, peer, id).await?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tovana_protocol::Digest;

    use super::*;

    #[test]
    fn page_identifier_names_its_channel_and_its_page() {
        let ids = [1, 2].map(|byte| ChannelId(Digest([byte; 32])));
        let page_ids = ids.map(|id| build_page_id(id, RejectPage(70_000)));
        assert_ne!(page_ids[0], page_ids[1]);
        assert_eq!(
            [ids[0], page_ids[0]].each_ref().map(parse_page),
            [None, Some(RejectPage(70_000))]
        );
    }
}
