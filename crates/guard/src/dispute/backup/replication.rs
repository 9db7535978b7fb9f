//! Stores a new channel on peers before anything relies on it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{bail, ensure};
use futures::StreamExt as _;
use futures::stream::{self, FuturesUnordered};
use tovana_protocol::{Address, Role};
use tovana_transport::run_blocking;

use super::owner::{HELD_COPY_COUNT, Record, rank_holders, sign_backup};
use super::pages::needs_full_backup;
use crate::Guard;
use crate::dispute::messages::{CALL_TIMEOUT, SETUP_TIMEOUT};
use crate::dispute::records::{AcceptedChannel, HeldChannel};
use crate::dispute::roles::list_other_members;

/// An acceptance takes megabytes, so a further holder gets it only if the first is slow.
const FALLBACK_DELAY: Duration = Duration::from_secs(2);

/// Returns once a correct member has a copy: without one, a claimant that loses its disk can neither
/// defend itself in the channel nor sign the Rejects that watchers require for it.
pub async fn replicate_accepted(guard: &Guard, accepted: &AcceptedChannel) -> anyhow::Result<()> {
    let id = accepted.channel.id;
    if guard.channels.backups.is_replicated(&id) {
        return Ok(());
    }
    let backup = Arc::new(sign_backup(guard, id, &Record::Accepted(accepted.clone().into())));
    let seated = list_other_members(guard, |it| it.has_seat());
    let operator_count = seated.iter().filter(|member| member.role == Role::Operator).count();
    let required_count = (operator_count / 3 + 1).min(seated.len());
    // The calls outlast this function, so that every member gets its copy.
    let mut calls: FuturesUnordered<_> = (seated.into_iter())
        .map(|member| {
            let (guard, backup) = (guard.clone(), backup.clone());
            tokio::spawn(
                async move { guard.peers.call(&member.address, &*backup, CALL_TIMEOUT).await },
            )
        })
        .collect();
    let mut copy_count = 0;
    while copy_count < required_count
        && let Some(result) = calls.next().await
    {
        copy_count += usize::from(result?.is_ok());
    }
    ensure!(
        copy_count == required_count,
        "{copy_count} members stored the backup of channel {id}; it needs {required_count}"
    );
    guard.channels.backups.unreplicated_ids.write().remove(&id);
    Ok(())
}

/// Returns once a peer has a copy, because this node signs vaults as soon as it holds the channel.
pub async fn replicate_held(guard: &Guard, held: Arc<HeldChannel>) -> anyhow::Result<()> {
    let (id, holders) = (held.channel.id, rank_holders(guard, &held));
    if !needs_full_backup(guard, &held) || holders.is_empty() {
        return Ok(());
    }
    let backup = run_blocking(guard, move |guard| {
        let record = |acceptance| Record::Held(held.as_ref().clone().into(), acceptance);
        Ok(guard.channels.find_acceptance(&id)?.map(|it| sign_backup(guard, id, &record(it))))
    });
    // A channel without its acceptance is dropped.
    let Some(backup) = &backup.await? else { return Ok(()) };
    let send = |(index, holder): (usize, Address)| async move {
        tokio::time::sleep(FALLBACK_DELAY * index.min(HELD_COPY_COUNT) as u32).await;
        guard.peers.call(&holder, backup, SETUP_TIMEOUT).await.is_ok()
    };
    let mut calls =
        stream::iter(holders.into_iter().enumerate()).map(send).buffer_unordered(HELD_COPY_COUNT);
    while let Some(is_stored) = calls.next().await {
        if is_stored {
            return Ok(());
        }
    }
    bail!("no member stored the backup of channel {id}")
}
