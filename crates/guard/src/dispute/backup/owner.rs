//! Exchanges backups with each peer: fetches those that this disk lacks, and sends those that
//! the peer lacks. So an empty disk, a stale disk and a new channel are all the same case.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::FutureExt as _;
use futures::future::join_all;
use tokio::task::{AbortHandle, JoinSet};
use tovana_dispute::setup::{Acceptance, ChannelId};
use tovana_protocol::base::OutPoint;
use tovana_protocol::{Address, Digest, Domain, FormatVersion, Role, Signature, decode, encode};
use tovana_storage::StoreError;

use super::games::has_game_ended;
use super::pages::{
    MAX_PAGES_PER_OWNER, build_page_id, fetch_pages, needs_full_backup, parse_page,
};
use super::restoration::restore_copies;
use super::{Backup, DeleteBackup, FetchBackup, ListBackups};
use crate::dispute::live_pages::is_page_needed;
use crate::dispute::messages::{CALL_TIMEOUT, RejectPage, SETUP_TIMEOUT};
use crate::dispute::prefetcher::PAGES;
use crate::dispute::records::{AcceptedChannel, HeldChannel};
use crate::dispute::roles::{has_claimed_falsely, is_claimant, is_watcher, list_signers};
use crate::dispute::tasks::{retry_with_backoff, run_with_soft_timeout};
use crate::{Guard, NodeKind};
use tovana_transport::run_blocking;

pub const HELD_COPY_COUNT: usize = 3;
/// The longest that one peer can delay the opener, and the exchanges with other peers, at a start.
const RECOVERY_TIMEOUT: Duration = CALL_TIMEOUT;
/// Restores the copies that a peer has lost while it runs.
const REPAIR_INTERVAL: Duration = Duration::from_secs(300);
const LOSS_POLL_INTERVAL: Duration = Duration::from_secs(10);
/// Collects a burst of new channels into one exchange.
const BATCH_DELAY: Duration = Duration::from_secs(1);

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Record {
    Accepted(Box<AcceptedChannel>),
    Held(Box<HeldChannel>, Acceptance),
    /// Enough to spend the channel's root, and not to play.
    HeldWithoutAcceptance(Box<HeldChannel>),
    /// With the channel's reject root.
    Page(OutPoint, RejectPage, Vec<Signature>),
}

pub async fn synchronize_backups(guard: Guard) -> anyhow::Result<()> {
    let signers = list_signers(&guard);
    let fetches = join_all(signers.iter().map(|peer| fetch_backups(&guard, peer.address)));
    // A channel that a slower peer restores after the timeout is only redundant.
    let recovery =
        run_with_soft_timeout(fetches, RECOVERY_TIMEOUT, || guard.channels.mark_recovered());
    tokio::try_join!(recovery.map(Ok), follow_peers(&guard), restore_copies(&guard).map(Ok))
        .map(drop)
}

async fn follow_peers(guard: &Guard) -> anyhow::Result<()> {
    guard.channels.wait_until_recovered().await;
    let mut tasks = PeerTasks::default();
    let mut heights = guard.base.subscribe();
    let address = guard.keys.get_address();
    loop {
        if is_watcher(guard, &address) || is_claimant(guard, &address) {
            let peers = list_signers(guard).iter().map(|signer| signer.address).collect();
            tasks.set_peers(&peers, |peer| follow_changes(guard.clone(), peer));
        }
        tokio::time::sleep(BATCH_DELAY).await;
        heights.changed().await?;
    }
}

/// One task for each current peer. A member that has left may never answer again.
#[derive(Default)]
struct PeerTasks {
    tasks: JoinSet<()>,
    handles: HashMap<Address, AbortHandle>,
}

impl PeerTasks {
    fn set_peers<F>(&mut self, peers: &HashSet<Address>, run: impl Fn(Address) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        while self.tasks.try_join_next().is_some() {}
        let is_obsolete =
            |peer: &Address, task: &mut AbortHandle| !peers.contains(peer) || task.is_finished();
        self.handles.extract_if(is_obsolete).for_each(|(_, task)| task.abort());
        for &peer in peers {
            self.handles.entry(peer).or_insert_with(|| self.tasks.spawn(run(peer)));
        }
    }
}

async fn follow_changes(guard: Guard, peer: Address) {
    let mut changes = guard.channels.subscribe();
    loop {
        changes.mark_unchanged();
        retry_with_backoff("channel backup", || exchange_backups(&guard, peer)).await;
        tokio::select! {
            _ = tokio::time::timeout(REPAIR_INTERVAL, changes.changed()) => {}
            () = wait_for_lost_record(&guard) => {}
        }
        tokio::time::sleep(BATCH_DELAY).await;
    }
}

async fn wait_for_lost_record(guard: &Guard) {
    loop {
        tokio::time::sleep(LOSS_POLL_INTERVAL).await;
        if let Err(StoreError::Lost(_)) = guard.store.check_primary() {
            return;
        }
    }
}

pub async fn exchange_backups(guard: &Guard, peer: Address) -> anyhow::Result<()> {
    let _lock = guard.channels.backups.exchange_locks.lock(peer).await?;
    let stored_ids = fetch_backups(guard, peer).await?;
    for id in stored_ids.iter().filter(|id| is_finished_game(guard, &peer, id)) {
        guard.peers.call(&peer, &DeleteBackup(*id), CALL_TIMEOUT).await?;
    }
    for id in list_assigned_ids(guard, &peer).into_iter().filter(|id| !stored_ids.contains(id)) {
        let backup = run_blocking(guard, move |guard| build_backup(guard, peer, id)).await?;
        guard.peers.call(&peer, &backup, SETUP_TIMEOUT).await?;
        guard.channels.backups.record_transfer(peer);
    }
    send_pages(guard, peer, &stored_ids).await
}

/// Whether `peer` has the backup `id` only for a game of this operator that has ended.
fn is_finished_game(guard: &Guard, peer: &Address, id: &ChannelId) -> bool {
    guard.kind == NodeKind::Operator
        && (guard.channels.get_held(id))
            .is_some_and(|held| held.claimant != *peer && has_game_ended(guard, &held))
}

/// Sends the lowest pages first, since those are the ones that no graph covers.
async fn send_pages(
    guard: &Guard,
    peer: Address,
    stored_ids: &HashSet<ChannelId>,
) -> anyhow::Result<()> {
    let mut pages = Vec::new();
    for held in list_assigned_held(guard, &peer).iter().filter(|it| needs_full_backup(guard, it)) {
        let reject_root = held.channel.reject_root;
        let stored_pages = guard.channels.list_pages(reject_root);
        for page in stored_pages.into_iter().filter(|page| is_page_needed(guard, *page)) {
            let id = build_page_id(held.channel.id, page);
            pages.extend((!stored_ids.contains(&id)).then_some((page, id, reject_root)));
        }
    }
    pages.sort_unstable();
    pages.truncate(
        MAX_PAGES_PER_OWNER.saturating_sub(stored_ids.iter().filter_map(parse_page).count()),
    );
    for (page, id, reject_root) in pages {
        let backup = run_blocking(guard, move |guard| {
            let signatures = guard.store.get(PAGES, &(reject_root, page))?;
            Ok(signatures.map(|it| sign_backup(guard, id, &Record::Page(reject_root, page, it))))
        });
        if let Some(backup) = backup.await? {
            guard.peers.call(&peer, &backup, CALL_TIMEOUT).await?;
            guard.channels.backups.stored_page_ids.write().entry(peer).or_default().insert(id);
            guard.channels.backups.record_transfer(peer);
        }
    }
    Ok(())
}

/// Returns the identifiers of all the backups that `peer` has.
async fn fetch_backups(guard: &Guard, peer: Address) -> anyhow::Result<HashSet<ChannelId>> {
    let ids = guard.peers.call(&peer, &ListBackups, CALL_TIMEOUT).await?;
    let ids = HashSet::from_iter(ids);
    let is_page = |id: &ChannelId| guard.kind == NodeKind::Watcher && parse_page(id).is_some();
    let (retired_ids, channel_ids): (Vec<_>, Vec<_>) =
        ids.iter().filter(|id| !is_page(id)).partition(|id| guard.channels.is_retired(id));
    for id in channel_ids.into_iter().filter(|id| !guard.channels.is_intact(id)) {
        fetch_backup(guard, peer, id).await?;
    }
    fetch_pages(guard, peer, &ids).await?;
    // After their pages: a restart finds those only through the channel.
    for id in retired_ids {
        // A peer of version 0.1.0 does not know this request.
        guard.peers.call(&peer, &DeleteBackup(id), CALL_TIMEOUT).await.ok();
    }
    Ok(ids)
}

pub async fn fetch_backup(guard: &Guard, peer: Address, id: ChannelId) -> anyhow::Result<()> {
    let backup = guard.peers.call(&peer, &FetchBackup(id), SETUP_TIMEOUT).await?;
    ensure!(backup.id == id, "peer {peer} sent backup {}; expected {id}", backup.id);
    run_blocking(guard, move |guard| restore_backup(guard, &backup)).await?;
    // An operator's small record leaves its channel damaged, so each exchange fetches it again.
    if parse_page(&id).is_some() || guard.channels.is_intact(&id) {
        guard.channels.backups.record_transfer(peer);
    }
    Ok(())
}

/// Lists the channels of which `peer` should have a copy.
fn list_assigned_ids(guard: &Guard, peer: &Address) -> Vec<ChannelId> {
    let accepted_ids = guard.channels.list_accepted().into_iter().map(|it| it.channel.id);
    accepted_ids.chain(list_assigned_held(guard, peer).iter().map(|it| it.channel.id)).collect()
}

fn list_assigned_held(guard: &Guard, peer: &Address) -> Vec<Arc<HeldChannel>> {
    let mut channels = guard.channels.list_held();
    channels.retain(|held| match guard.kind {
        _ if !held.is_irreplaceable() => false,
        NodeKind::Operator => {
            held.claimant == *peer
                || guard.channels.backups.game_holders.is_assigned(held.channel.id, *peer)
        }
        NodeKind::Watcher => {
            rank_holders(guard, held).iter().take(HELD_COPY_COUNT).any(|holder| holder == peer)
        }
    });
    channels
}

/// Members of this node's own kind come first. Operators may be accomplices against a watcher, and a
/// watcher must not get the channels of all operators at the start of its own game.
pub fn rank_holders(guard: &Guard, held: &HeldChannel) -> Vec<Address> {
    let mut signers = list_signers(guard);
    signers.retain(|signer| signer.address != held.claimant);
    if guard.kind == NodeKind::Operator {
        signers.retain(|signer| !has_claimed_falsely(guard, signer));
    }
    signers.sort_by_cached_key(|signer| {
        let rank = Digest::hash_value(Domain::ChannelBackup, &(held.channel.id, signer.address));
        ((signer.role == Role::Operator) != (guard.kind == NodeKind::Operator), rank)
    });
    signers.iter().map(|signer| signer.address).collect()
}

fn build_backup(guard: &Guard, peer: Address, id: ChannelId) -> anyhow::Result<Backup> {
    let record = match guard.channels.get_accepted(&id) {
        Some(accepted) => Record::Accepted(accepted.as_ref().clone().into()),
        None => {
            let held = guard.channels.get_held(&id).with_context(|| format!("no channel {id}"))?;
            let held = Box::new(held.as_ref().clone());
            match guard.kind == NodeKind::Operator && held.claimant == peer {
                true => Record::HeldWithoutAcceptance(held),
                false => Record::Held(held, guard.channels.read_acceptance(&id)?),
            }
        }
    };
    Ok(sign_backup(guard, id, &record))
}

pub fn sign_backup(guard: &Guard, id: ChannelId, record: &Record) -> Backup {
    Backup::sign(&guard.network_id, &guard.keys.identity, id, encode(&(FormatVersion::V1, record)))
}

fn restore_backup(guard: &Guard, backup: &Backup) -> anyhow::Result<()> {
    let Backup { id, record, .. } = backup;
    let is_authentic = backup.verify_signature(&guard.network_id, &guard.keys.get_address());
    ensure!(is_authentic, "backup {id} is not signed by this node");
    let record = decode(record)?;
    if !matches!(record, (_, Record::Page(..))) {
        tracing::info!(channel = %id, "recovered a channel from a peer");
    }
    match record {
        (FormatVersion::V1, Record::Page(reject_root, page, signatures)) => {
            guard.channels.insert_page(reject_root, page, &signatures)
        }
        (FormatVersion::V1, Record::Accepted(accepted)) => {
            guard.channels.restore_accepted(*accepted)
        }
        (FormatVersion::V1, Record::Held(held, acceptance)) => {
            guard.channels.restore_held(*held, &acceptance)
        }
        (FormatVersion::V1, Record::HeldWithoutAcceptance(held)) => {
            guard.channels.restore_without_acceptance(*held)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_task_of_a_departed_peer_stops_and_that_of_a_returning_one_starts() {
        let (mut tasks, token) = (PeerTasks::default(), Arc::new(()));
        for peers in [&[1, 2][..], &[2], &[1, 2, 3], &[]] {
            tasks.set_peers(&peers.iter().map(|byte| Address([*byte; 32])).collect(), |_| {
                let token = token.clone();
                async move {
                    let _token = token;
                    std::future::pending().await
                }
            });
            tokio::task::yield_now().await;
            assert_eq!(Arc::strong_count(&token) - 1, peers.len());
        }
    }
}
