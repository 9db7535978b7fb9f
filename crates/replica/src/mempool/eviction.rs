//! Decides what leaves the mempool without a block.

use std::sync::Arc;
use std::time::Duration;

use tovana_ledger::{LedgerError, Queries};
use tovana_protocol::{Action, Address, Operation, PaymentIdentity};

use super::admission::check_operation;
use super::{Mempool, Pending};
use crate::chain::Chain;
use crate::runtime::{self, Instant};
use crate::{StoreError, SubmitError, View, run_blocking};

const MIN_EVICTION_INTERVAL: Duration = Duration::from_millis(250);
/// A pass executes the whole backlog. At a fixed interval, the passes would take the CPU time that
/// the chain needs to drain that backlog, so the pause is this many times the last pass.
const INTERVAL_PER_DURATION: u32 = 16;
/// Bounds the pause after a pass during which the process was suspended.
const MAX_EVICTION_INTERVAL: Duration = Duration::from_secs(4);
/// Longer, because it scans every operation.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
/// An owned operation that is still waiting after this time is checked again.
const RECHECK_AGE: Duration = Duration::from_secs(1);
const FORWARDED_LIFETIME: Duration = Duration::from_secs(4);
const OWNED_LIFETIME: Duration = Duration::from_secs(30);

/// Never returns.
pub async fn evict_stale_operations(chain: Arc<Chain>) -> StoreError {
    let (mut next_expiry, mut pass_duration) = (Instant::now(), Duration::ZERO);
    loop {
        let interval = INTERVAL_PER_DURATION * pass_duration;
        runtime::sleep(interval.clamp(MIN_EVICTION_INTERVAL, MAX_EVICTION_INTERVAL)).await;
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
        pass_duration = now.elapsed();
    }
}

fn evict_owned(chain: &Chain, now: Instant) {
    let view = chain.get_view();
    let mut last_failure: Option<Arc<Pending>> = None;
    for pending in chain.mempool.list_owned_where(|entry| now >= entry.refreshed + RECHECK_AGE) {
        let is_orphan =
            last_failure.take().is_some_and(|failed| continues_payment(&pending, &failed));
        let timeout =
            (is_orphan || now >= pending.arrival + OWNED_LIFETIME).then_some(SubmitError::Timeout);
        if let Some(error) = timeout.or_else(|| recheck_operation(chain, &view, &pending)) {
            chain.mempool.evict(&pending, error);
            last_failure = Some(pending);
        }
    }
    let get_nonce = |sender: &Address| chain.get_view().state.get_account(sender).nonce;
    chain.mempool.limit_gapped(now - RECHECK_AGE, get_nonce);
}

/// The rest of a payroll cannot execute after a failed row, and would keep its nonces from the rows
/// that replace it.
fn continues_payment(pending: &Pending, earlier: &Pending) -> bool {
    let (Operation::Signed(signed), Operation::Signed(earlier)) =
        (&pending.operation, &earlier.operation)
    else {
        return false;
    };
    let (Action::Pay(payment), Action::Pay(earlier_payment)) = (&signed.action, &earlier.action)
    else {
        return false;
    };
    (signed.sender, signed.nonce) == (earlier.sender, earlier.nonce.saturating_add(1))
        && matches!(payment.identity, PaymentIdentity::Key { previous, .. }
            if previous == earlier_payment.compute_chain_digest())
}

pub(super) fn recheck_operation(
    chain: &Chain,
    view: &View,
    pending: &Pending,
) -> Option<SubmitError> {
    match check_operation(chain, view, &pending.operation).err()? {
        error @ SubmitError::Rejected(LedgerError::NonceUsed { .. }) => Some(error),
        SubmitError::Rejected(error) => Some(SubmitError::Evicted(error)),
        error => Some(error),
    }
}

impl Mempool {
    /// Keeps an operation that failed in this leader's block out of the next ones. The owner of a
    /// forwarded copy sends it again, and an owned one is checked again on the finalized state.
    pub(super) fn record_failure(&self, pending: &Arc<Pending>, error: &LedgerError) {
        let slot = pending.get_slot();
        let mut queues = self.stripes.lock_stripe(slot);
        if matches!(error, LedgerError::NonceGap { .. }) {
            queues.park(slot);
        } else if queues
            .get_mut(slot)
            .is_some_and(|entry| entry.source.is_some() && Arc::ptr_eq(&entry.pending, pending))
        {
            queues.remove(slot);
        }
    }

    /// An operation that leaves without executing opens a gap before its sender's later ones.
    /// `get_nonce` must read the newest state, because a commit empties the queues after it.
    pub(super) fn limit_gapped(&self, max_arrival: Instant, get_nonce: impl Fn(&Address) -> u64) {
        let mut gapped = Vec::new();
        for mut queues in self.stripes.lock_each() {
            gapped.extend(queues.mark_gapped(max_arrival, &get_nonce));
        }
        let mut weight = self.stripes.sum_weights().gapped;
        while weight > self.get_max_gapped_weight()
            && let Some(pending) = gapped.pop()
        {
            weight = weight.saturating_sub(pending.get_weight());
            self.evict(&pending, SubmitError::Timeout);
        }
    }

    fn expire_forwarded(&self, now: Instant) {
        for mut queues in self.stripes.lock_each() {
            for slot in queues.list_forwarded_before(now - FORWARDED_LIFETIME) {
                queues.remove(slot);
            }
            queues.shrink_if_sparse();
        }
    }

    pub(super) fn evict(&self, pending: &Arc<Pending>, error: SubmitError) {
        let slot = pending.get_slot();
        let mut queues = self.stripes.lock_stripe(slot);
        if queues.get_mut(slot).is_some_and(|entry| Arc::ptr_eq(&entry.pending, pending))
            && let Some(entry) = queues.remove(slot)
        {
            entry.finish(&Err(error));
        }
    }
}
