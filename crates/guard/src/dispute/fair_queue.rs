//! Shares expensive work among senders, so that one sender's backlog delays only that sender.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Weak};

use anyhow::ensure;
use axum::Router;
use tokio::sync::{Mutex, OwnedMutexGuard};
use tovana_protocol::Address;
use tovana_transport::run_blocking;

use crate::Guard;
use crate::peer::{self, PeerRequest};

/// A correct node has fewer calls than this to one claimant: one for each of its own channels, and
/// one for each standing watcher.
const MAX_WAITERS_PER_KEY: usize = 64;

/// Returns a route whose blocking `handler` runs for one known peer and one stranger at a time.
/// Moves and settlement need the same thread pool, so no number of requests may fill it.
pub fn build_blocking_route<R: PeerRequest>(
    guard: &Guard,
    handler: fn(&Guard, Address, R) -> anyhow::Result<R::Response>,
) -> Router {
    let queues = Arc::new([FairQueue::new(), FairQueue::new()]);
    peer::route(guard, move |guard: Guard, sender, request| {
        let queues = queues.clone();
        async move {
            let is_known = guard.peers.get_api_url(&sender).is_some();
            let permit = queues[usize::from(is_known)].acquire_permit(sender).await?;
            // The thread owns the permit, because it outlives a cancelled request.
            run_blocking(&guard, move |guard| {
                let _permit = permit;
                handler(guard, sender, request)
            })
            .await
        }
    })
}

/// A first-in, first-out lock for each key.
pub struct KeyedLock<K>(parking_lot::Mutex<HashMap<K, Weak<Mutex<()>>>>);

impl<K> Default for KeyedLock<K> {
    fn default() -> Self {
        Self(parking_lot::Mutex::default())
    }
}

impl<K: Eq + Hash> KeyedLock<K> {
    pub fn new() -> Self {
        Self::default()
    }

    pub async fn lock(&self, key: K) -> anyhow::Result<OwnedMutexGuard<()>> {
        Ok(self.get_lock(key)?.lock_owned().await)
    }

    fn get_lock(&self, key: K) -> anyhow::Result<Arc<Mutex<()>>> {
        let mut locks = self.0.lock();
        locks.retain(|_, lock| lock.strong_count() > 0);
        let entry = locks.entry(key).or_default();
        let waiter_count = entry.strong_count();
        ensure!(waiter_count < MAX_WAITERS_PER_KEY, "{waiter_count} earlier calls are still open");
        let lock = entry.upgrade().unwrap_or_default();
        *entry = Arc::downgrade(&lock);
        Ok(lock)
    }
}

/// Runs one job at a time, round-robin by sender.
pub struct FairQueue<K> {
    senders: KeyedLock<K>,
    worker: Arc<Mutex<()>>,
}

impl<K: Eq + Hash> FairQueue<K> {
    pub fn new() -> Self {
        Self { senders: KeyedLock::new(), worker: Arc::default() }
    }

    /// Waits for at most one job of each other sender, after the earlier jobs of `sender`.
    pub async fn acquire_permit(&self, sender: K) -> anyhow::Result<[OwnedMutexGuard<()>; 2]> {
        Ok([self.senders.lock(sender).await?, self.worker.clone().lock_owned().await])
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn a_flood_delays_another_sender_by_one_job_and_its_excess_is_refused() {
        let (queue, served) = (FairQueue::new(), parking_lot::Mutex::new(Vec::new()));
        let first_permit = queue.acquire_permit("first").await;
        let run_job = async |sender| {
            let permit = queue.acquire_permit(sender).await;
            served.lock().extend(permit.is_ok().then_some(sender));
        };
        let senders = std::iter::repeat_n("flooder", 400).chain(["signer"]);
        let mut jobs: Vec<_> = senders.map(|sender| Box::pin(run_job(sender))).collect();
        let mut context = std::task::Context::from_waker(std::task::Waker::noop());
        jobs.retain_mut(|job| job.as_mut().poll(&mut context).is_pending());
        drop(first_permit);
        join_all(jobs).await;
        assert_eq!(served.lock()[..3], ["flooder", "signer", "flooder"]);
        assert_eq!(served.lock().len(), MAX_WAITERS_PER_KEY + 1);
    }
}
