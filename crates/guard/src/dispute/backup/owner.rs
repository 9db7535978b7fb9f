//! Exchanges backups with each peer: fetches those that this disk lacks, and sends those that
//! the peer lacks. So an empty disk, a stale disk and a new channel are all the same case.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use anyhow::{Context as _, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::FutureExt as _;
use futures::future::join_all;
use tokio::task::{AbortHandle, JoinSet};
use tovana_dispute::setup::{Acceptance, ChannelId};
use tovana_protocol::{Address, Digest, Domain, FormatVersion, Role, decode, encode};
use tovana_storage::StoreError;

use super::{Backup, DeleteBackup, FetchBackup, ListBackups};
use crate::dispute::messages::{CALL_TIMEOUT, SETUP_TIMEOUT};
use crate::dispute::records::{AcceptedChannel, HeldChannel};
use crate::dispute::roles::{is_claimant, is_watcher, list_signers};
use crate::dispute::tasks::{retry_with_backoff, run_with_soft_timeout};
use crate::{Guard, NodeKind};
use tovana_transport::run_blocking;

const HELD_COPY_COUNT: usize = 3;
/// The longest that one peer can delay the opener, and the exchanges with other peers, at a start.
const RECOVERY_TIMEOUT: Duration = CALL_TIMEOUT;
/// Restores the copies of a peer that has lost its disk.
const REPAIR_INTERVAL: Duration = Duration::from_secs(300);
const LOSS_POLL_INTERVAL: Duration = Duration::from_secs(10);
/// Collects a burst of new channels into one exchange.
const BATCH_DELAY: Duration = Duration::from_secs(1);

#[derive(BorshSerialize, BorshDeserialize)]
enum Record {
    Accepted(Box<AcceptedChannel>),
    Held(Box<HeldChannel>, Acceptance),
    /// Enough to spend the channel's root, and not to play.
    HeldWithoutAcceptance(Box<HeldChannel>),
}

pub async fn synchronize_backups(guard: Guard) -> anyhow::Result<()> {
    let signers = list_signers(&guard);
    let fetches = join_all(signers.iter().map(|peer| fetch_backups(&guard, peer.address)));
    // A channel that a slower peer restores after the timeout is only redundant.
    let recovery =
        run_with_soft_timeout(fetches, RECOVERY_TIMEOUT, || guard.channels.mark_recovered());
    tokio::try_join!(recovery.map(Ok), follow_peers(&guard)).map(drop)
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

async fn exchange_backups(guard: &Guard, peer: Address) -> anyhow::Result<()> {
    let stored_ids = fetch_backups(guard, peer).await?;
    for id in list_assigned_ids(guard, &peer).into_iter().filter(|id| !stored_ids.contains(id)) {
        let backup = run_blocking(guard, move |guard| build_backup(guard, id)).await?;
        guard.peers.call(&peer, &backup, SETUP_TIMEOUT).await?;
    }
    Ok(())
}

/// Returns the identifiers of all the backups that `peer` has.
async fn fetch_backups(guard: &Guard, peer: Address) -> anyhow::Result<HashSet<ChannelId>> {
    let ids = guard.peers.call(&peer, &ListBackups, CALL_TIMEOUT).await?;
    let ids = HashSet::from_iter(ids);
    for &id in &ids {
        if guard.channels.is_retired(&id) {
            // A peer of version 0.1.0 does not know this request.
            guard.peers.call(&peer, &DeleteBackup(id), CALL_TIMEOUT).await.ok();
        } else if !guard.channels.is_intact(&id) {
            let backup = guard.peers.call(&peer, &FetchBackup(id), SETUP_TIMEOUT).await?;
            ensure!(backup.id == id, "peer {peer} sent backup {}; expected {id}", backup.id);
            run_blocking(guard, move |guard| restore_backup(guard, &backup)).await?;
        }
    }
    Ok(ids)
}

/// Lists the channels of which `peer` should have a copy.
fn list_assigned_ids(guard: &Guard, peer: &Address) -> Vec<ChannelId> {
    let mut ids: Vec<_> =
        guard.channels.list_accepted().iter().map(|accepted| accepted.channel.id).collect();
    if guard.kind != NodeKind::Watcher {
        let held = guard.channels.list_held().into_iter();
        let against_peer = held.filter(|held| held.claimant == *peer && held.is_irreplaceable());
        ids.extend(against_peer.map(|held| held.channel.id));
        return ids;
    }
    let mut signers = list_signers(guard);
    for held in guard.channels.list_held() {
        // Other watchers come first, because operators may be the claimant's accomplices.
        signers.sort_by_cached_key(|signer| {
            let rank =
                Digest::hash_value(Domain::ChannelBackup, &(held.channel.id, signer.address));
            (signer.role == Role::Operator, rank)
        });
        let holders = signers.iter().filter(|signer| signer.address != held.claimant);
        if held.is_irreplaceable()
            && holders.take(HELD_COPY_COUNT).any(|holder| holder.address == *peer)
        {
            ids.push(held.channel.id);
        }
    }
    ids
}

fn build_backup(guard: &Guard, id: ChannelId) -> anyhow::Result<Backup> {
    let record = match guard.channels.get_accepted(&id) {
        Some(accepted) => Record::Accepted(accepted.as_ref().clone().into()),
        None => {
            let held = guard.channels.get_held(&id).with_context(|| format!("no channel {id}"))?;
            let held = held.as_ref().clone().into();
            match guard.kind {
                NodeKind::Watcher => Record::Held(held, guard.channels.read_acceptance(&id)?),
                NodeKind::Operator => Record::HeldWithoutAcceptance(held),
            }
        }
    };
    let record = encode(&(FormatVersion::V1, record));
    Ok(Backup::sign(&guard.network_id, &guard.keys.identity, id, record))
}

fn restore_backup(guard: &Guard, backup: &Backup) -> anyhow::Result<()> {
    let Backup { id, record, .. } = backup;
    let is_authentic = backup.verify_signature(&guard.network_id, &guard.keys.get_address());
    ensure!(is_authentic, "backup {id} is not signed by this node");
    tracing::info!(channel = %id, "recovered a channel from a peer");
    match decode(record)? {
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
    use std::sync::Arc;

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
