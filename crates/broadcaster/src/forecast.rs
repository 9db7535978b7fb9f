//! Block slots that a service will need for transactions that it cannot submit yet.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::machine::{MAX_PARENTS_PER_CHILD, count_slots};

/// Its slots are reserved as Rejects are, and count toward `required_fee_reserve` until it is dropped.
pub struct SlotForecast {
    total: Arc<AtomicU64>,
    slot_count: u64,
}

impl SlotForecast {
    pub(crate) fn new(total: Arc<AtomicU64>) -> Self {
        Self { total, slot_count: 0 }
    }

    /// Includes the share of a fee child for each of `transaction_count` transactions.
    pub fn add_transactions(&mut self, transaction_count: usize) {
        let slot_count = count_slots(transaction_count, MAX_PARENTS_PER_CHILD);
        self.slot_count += slot_count;
        self.total.fetch_add(slot_count, Ordering::Relaxed);
    }
}

impl Drop for SlotForecast {
    fn drop(&mut self) {
        self.total.fetch_sub(self.slot_count, Ordering::Relaxed);
    }
}
