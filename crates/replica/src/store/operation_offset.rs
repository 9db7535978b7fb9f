//! Corrects the number of operations of a state that descends from a jump.
//!
//! No header certifies that number. A settled ledger has none, and a peer's snapshot may have a wrong
//! one. The download of the skipped segments yields the true number.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Log, LogBatch};
use crate::StoreError;

pub(super) const OPERATION_OFFSET_KEY: &[u8] = b"operation-offset";

/// The number of operations at the last jump.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct OperationOffset {
    /// The number from which the state counts.
    pub stated_count: u64,
    /// It equals `stated_count` until the gap is closed.
    pub actual_count: u64,
}

impl Log {
    pub fn get_operation_offset(&self) -> Option<OperationOffset> {
        *self.operation_offset.read()
    }

    /// `stated_count` is that of the head's state.
    pub fn correct_operation_count(&self, stated_count: u64) -> u64 {
        self.get_operation_offset().map_or(stated_count, |offset| {
            stated_count.saturating_sub(offset.stated_count).saturating_add(offset.actual_count)
        })
    }

    /// For a state that starts from genesis again.
    pub fn clear_operation_offset(&self) -> Result<(), StoreError> {
        if self.get_operation_offset().is_none() {
            return Ok(());
        }
        let mut batch = LogBatch::new(self);
        batch.set_operation_offset(None);
        batch.write()
    }
}
