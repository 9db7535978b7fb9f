//! Completes every copy of a channel between this node and its peers, before the node is ready.
//!
//! An old or half restored disk looks like a current one, so this runs at every start. A peer that
//! does not answer is left out, and exchanges its copies at its own next start.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::ensure;
use axum::Router;
use futures::future::join_all;
use tokio::time::{Instant, sleep};
use tovana_protocol::Address;

use super::holder::get_quota_bytes;
use super::owner::exchange_backups;
use super::{ListBackups, ResendBackups};
use crate::completeness::DataKind;
use crate::dispute::messages::{CALL_TIMEOUT, SETUP_TIMEOUT};
use crate::dispute::roles::list_signers;
use crate::dispute::tasks::run_with_soft_timeout;
use crate::{Guard, peer};

/// The longest that a faulty peer can keep this node unready, by sending ever new backups. It is
/// enough for a watcher's whole quota at 5 Mbit/s. The exchanges continue after it.
const MAX_RESTORATION_DURATION: Duration = Duration::from_secs(1_800);
/// A peer is given up once its exchange has failed for this long with no transfer.
const MAX_FAILURE_DURATION: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(500);

pub fn build_resend_route(guard: &Guard) -> Router {
    peer::route(guard, async |guard: Guard, holder, ResendBackups| {
        ensure!(is_signer(&guard, &holder), "{holder} is not a signer, and holds no backups");
        exchange_backups(&guard, holder).await
    })
}

fn is_signer(guard: &Guard, peer: &Address) -> bool {
    list_signers(guard).iter().any(|signer| signer.address == *peer)
}

pub async fn restore_copies(guard: &Guard) {
    guard.channels.wait_until_recovered().await;
    // Only then does it know every owner, and its quota.
    guard.side_chain.wait_until_synced().await;
    let exchanges = async {
        let mut asked = HashSet::new();
        loop {
            let mut peers = guard.peers.list_addresses();
            peers.retain(|peer| {
                (get_quota_bytes(guard, peer) > 0 || is_holder(guard, peer)) && asked.insert(*peer)
            });
            if peers.is_empty() {
                return;
            }
            let exchange = |peer: Address| async move {
                let count_transfers = || guard.channels.backups.count_transfers(&peer);
                let result =
                    retry_during_progress(|| exchange_copies(guard, peer), count_transfers);
                if let Err(error) = result.await {
                    tracing::info!(%peer, "cannot exchange channel backups: {error:#}");
                }
            };
            join_all(peers.into_iter().map(exchange)).await;
        }
    };
    let finish = || guard.completeness.mark_complete(DataKind::Channels);
    run_with_soft_timeout(exchanges, MAX_RESTORATION_DURATION, finish).await;
}

/// Whether `peer` holds backups of this node.
fn is_holder(guard: &Guard, peer: &Address) -> bool {
    get_quota_bytes(guard, &guard.keys.get_address()) > 0 && is_signer(guard, peer)
}

async fn exchange_copies(guard: &Guard, peer: Address) -> anyhow::Result<()> {
    // A peer that has stopped costs this short timeout, and not the longer ones below.
    guard.peers.call(&peer, &ListBackups, CALL_TIMEOUT).await?;
    let own = async {
        if is_holder(guard, &peer) { exchange_backups(guard, peer).await } else { Ok(()) }
    };
    let held = async {
        let is_member = guard.side_chain.get_head().get_member(&guard.keys.get_address()).is_some();
        if is_member && get_quota_bytes(guard, &peer) > 0 {
            guard.peers.call(&peer, &ResendBackups, SETUP_TIMEOUT).await?;
        }
        Ok(())
    };
    let (own, held) = tokio::join!(own, held);
    own.and(held)
}

/// Repeats `attempt`, whose call may time out while backups are still arriving, until it succeeds or
/// `count_transfers` has stopped growing.
async fn retry_during_progress<F: Future<Output = anyhow::Result<()>>>(
    attempt: impl Fn() -> F,
    count_transfers: impl Fn() -> u64,
) -> anyhow::Result<()> {
    let mut progress_time = Instant::now();
    loop {
        let transfer_count = count_transfers();
        let Err(error) = attempt().await else { return Ok(()) };
        if count_transfers() > transfer_count {
            progress_time = Instant::now();
        } else if progress_time.elapsed() >= MAX_FAILURE_DURATION {
            return Err(error);
        }
        sleep(RETRY_DELAY).await;
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_exchange_outlasts_timeouts_while_backups_arrive_and_ends_when_they_stop() {
        for (available_count, expected_attempts) in [(9, 5), (2, 3), (0, 1)] {
            let (attempt_count, start) = (Cell::new(0), Instant::now());
            let attempt = async || {
                sleep(SETUP_TIMEOUT).await;
                attempt_count.set(attempt_count.get() + 1);
                ensure!(attempt_count.get() == 5, "timeout");
                Ok(())
            };
            let count_transfers = || attempt_count.get().min(available_count);
            let result = retry_during_progress(&attempt, count_transfers).await;
            assert_eq!(
                (result.is_ok(), attempt_count.get()),
                (available_count == 9, expected_attempts)
            );
            assert!(start.elapsed() <= (SETUP_TIMEOUT + RETRY_DELAY) * expected_attempts as u32);
        }
    }
}
