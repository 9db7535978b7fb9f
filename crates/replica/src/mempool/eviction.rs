//! Decides what leaves the mempool without a block.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tovana_ledger::LedgerError;

use super::admission::check_operation;
use super::{Mempool, Pending};
use crate::chain::Chain;
use crate::{StoreError, SubmitError, View, run_blocking};

const EVICTION_INTERVAL: Duration = Duration::from_millis(250);
/// Longer, because it scans every operation.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
/// An owned operation that is still waiting after this time is checked again.
const RECHECK_AGE: Duration = Duration::from_secs(1);
const STALE_AGE: Duration = Duration::from_secs(2);
const FORWARDED_LIFETIME: Duration = Duration::from_secs(4);
const OWNED_LIFETIME: Duration = Duration::from_secs(30);

/// Never returns.
pub async fn evict_stale_operations(chain: Arc<Chain>) -> StoreError {
    let mut next_expiry = Instant::now();
    loop {
        tokio::time::sleep(EVICTION_INTERVAL).await;
        let (chain, now) = (Arc::clone(&chain), Instant::now());
        let is_expiry_due = now >= next_expiry;
        if is_expiry_due {
            next_expiry = now + EXPIRY_INTERVAL;
        }
        run_blocking(move || {
            evict_owned(&chain, now);
            if is_expiry_due {
                chain.mempool.expire_forwarded(now);
            }
        })
        .await;
    }
}

fn evict_owned(chain: &Chain, now: Instant) {
    let view = chain.get_view();
    chain.mempool.stripes.lock_each().for_each(|mut queues| queues.mark_stale(now - STALE_AGE));
    for pending in chain.mempool.list_owned_where(|entry| now >= entry.refreshed + RECHECK_AGE) {
        let timeout = (now >= pending.arrival + OWNED_LIFETIME).then_some(SubmitError::Timeout);
        if let Some(error) = timeout.or_else(|| recheck_operation(chain, &view, &pending)) {
            chain.mempool.evict(&pending, error);
        }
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
    fn expire_forwarded(&self, now: Instant) {
        for mut queues in self.stripes.lock_each() {
            for slot in queues.list_forwarded_before(now - FORWARDED_LIFETIME) {
                queues.remove(slot);
            }
            queues.shrink_if_sparse();
        }
    }

    fn evict(&self, pending: &Arc<Pending>, error: SubmitError) {
        let slot = pending.get_slot();
        let mut queues = self.stripes.lock_stripe(slot);
        if queues.get_mut(slot).is_some_and(|entry| Arc::ptr_eq(&entry.pending, pending))
            && let Some(entry) = queues.remove(slot)
        {
            entry.finish(&Err(error));
        }
    }
}
