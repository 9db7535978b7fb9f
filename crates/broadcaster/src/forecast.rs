//! Block slots that a service will need for transactions that it cannot submit yet.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::Weights;
use crate::machine::MAX_PARENTS_PER_CHILD;

/// Its slots are reserved as Rejects are, and count toward `required_fee_reserve` until it is dropped.
pub struct SlotForecast {
    total: Arc<Mutex<Weights>>,
    slots: Weights,
}

impl SlotForecast {
    pub(crate) fn new(total: Arc<Mutex<Weights>>) -> Self {
        Self { total, slots: Weights::default() }
    }

    /// Replaces the forecast with transactions of these `weights`, and their fee children.
    pub fn set_transactions(&mut self, weights: Weights) {
        let slots = weights.add_fee_children(MAX_PARENTS_PER_CHILD);
        let mut total = self.total.lock();
        *total += slots;
        *total -= std::mem::replace(&mut self.slots, slots);
    }
}

impl Drop for SlotForecast {
    fn drop(&mut self) {
        self.set_transactions(Weights::default());
    }
}
