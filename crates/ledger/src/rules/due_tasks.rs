//! The tasks at the end of an import. Any number can fall due together, so a metered import runs
//! a bounded number and the rest carry over.

use tovana_protocol::BaseHeight;
use tovana_state::Store;

use crate::storage::DUE_HEIGHT;
use crate::{Host, Ledger};

impl<S: Store, H: Host> Ledger<'_, S, H> {
    /// Runs the oldest task that is due by `height`. Returns `false` if there is none.
    pub(crate) fn run_due_task(&mut self, height: BaseHeight) -> bool {
        if self.resolve_deferred_spend() {
            return true;
        }
        let due_height = DUE_HEIGHT.get(self.store).next();
        if due_height > height {
            return false;
        }
        if !self.expire_next_assignment(due_height) {
            DUE_HEIGHT.set(self.store, &due_height);
        }
        true
    }
}
