//! Decides what leaves the mempool without a block.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tovana_ledger::LedgerError;

use super::admission::check_operation;
use super::{Mempool, Pending};
use crate::chain::Chain;
use crate::{StoreError, SubmitError, View, run_blocking};

const EVICTION_INTERVAL: Duration = Duration::from_millis(250);
/// An owned operation that is still waiting after this time is checked again.
const RECHECK_AGE: Duration = Duration::from_secs(1);
const STALE_AGE: Duration = Duration::from_secs(2);
const FORWARDED_LIFETIME: Duration = Duration::from_secs(4);
const OWNED_LIFETIME: Duration = Duration::from_secs(30);

/// Never returns.
pub async fn evict_stale_operations(chain: Arc<Chain>) -> StoreError {
    loop {
        tokio::time::sleep(EVICTION_INTERVAL).await;
        let chain = Arc::clone(&chain);
        run_blocking(move || {
            let view = chain.get_view();
            for (pending, is_expired) in chain.mempool.list_due(Instant::now()) {
                let timeout = is_expired.then_some(SubmitError::Timeout);
                if let Some(error) = timeout.or_else(|| recheck_operation(&chain, &view, &pending))
                {
                    chain.mempool.evict(&pending, error);
                }
            }
        })
        .await;
    }
}

fn recheck_operation(chain: &Chain, view: &View, pending: &Pending) -> Option<SubmitError> {
    match check_operation(chain, view, &pending.operation).err()? {
        error @ SubmitError::Rejected(LedgerError::NonceUsed { .. }) => Some(error),
        SubmitError::Rejected(error) => Some(SubmitError::Evicted(error)),
        error => Some(error),
    }
}

impl Mempool {
    /// Lists the operations that are due for a check, and whether each is past its lifetime.
    fn list_due(&self, now: Instant) -> Vec<(Arc<Pending>, bool)> {
        let queues = &mut self.contents.lock().queues;
        queues.shrink_if_sparse();
        queues.mark_stale(now - STALE_AGE);
        let due = queues.list_entries().filter_map(|entry| {
            let (min_age, lifetime) = match entry.source {
                None => (RECHECK_AGE, OWNED_LIFETIME),
                Some(_) => (FORWARDED_LIFETIME, FORWARDED_LIFETIME),
            };
            let age = now.saturating_duration_since(entry.refreshed);
            (age >= min_age).then(|| (Arc::clone(&entry.pending), age >= lifetime))
        });
        due.collect()
    }

    fn evict(&self, pending: &Arc<Pending>, error: SubmitError) {
        let (queues, slot) = (&mut self.contents.lock().queues, pending.get_slot());
        if queues.get_mut(slot).is_some_and(|entry| Arc::ptr_eq(&entry.pending, pending))
            && let Some(entry) = queues.remove(slot)
        {
            entry.finish(&Err(error));
        }
    }
}
