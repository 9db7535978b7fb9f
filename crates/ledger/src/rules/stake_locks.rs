//! Which vaults are live, and so lock a part of each signer's stake.

use tovana_protocol::{BaseHeight, Digest, VaultIndex};
use tovana_state::Store;

use crate::storage::{ASSIGNMENT_LOCKS, ASSIGNMENTS_BY_LOCK_END, MEMBERS, SIGNER_SETS};
use crate::{Host, Ledger, Queries, VaultRecord};

impl<S: Store, H: Host> Ledger<'_, S, H> {
    /// Adds `change`, which is 1 or -1, to the live vaults of a signer set. Its members' records
    /// change only when the set gains its first vault or loses its last.
    pub(super) fn count_live_vault(&mut self, signer_set: &Digest, change: i32) {
        let Some(mut set) = SIGNER_SETS.get(self.store, signer_set) else { return };
        let previous_count = set.live_vault_count;
        set.live_vault_count = previous_count.saturating_add_signed(change);
        SIGNER_SETS.set(self.store, signer_set, &set);
        if previous_count == 0 || set.live_vault_count == 0 {
            for signer in &set.signers {
                MEMBERS.update(self.store, signer, |record| {
                    let count = &mut record.live_signer_set_count;
                    *count = count.saturating_add_signed(change);
                });
            }
        }
    }

    /// Only the assignee can move an assigned vault, so the lock needs a timeout.
    pub(super) fn start_assignment_lock(&mut self, index: VaultIndex) {
        if let Some(lock_blocks) =
            self.config.rules.get_assignment_lock_blocks(&self.config.parameters)
        {
            let end_height = self.store.get_imported_height().add_blocks(lock_blocks);
            ASSIGNMENT_LOCKS.set(self.store, &index, &Some(end_height));
            ASSIGNMENTS_BY_LOCK_END.push_back(self.store, end_height, index);
        }
    }

    /// Ends one lock that times out at `height`, but not its assignment. Returns `false` if there
    /// is none.
    pub(super) fn expire_assignment_lock(&mut self, height: BaseHeight) -> bool {
        let Some(index) = ASSIGNMENTS_BY_LOCK_END.get_first(self.store, height) else {
            return false;
        };
        ASSIGNMENTS_BY_LOCK_END.remove(self.store, height, index);
        ASSIGNMENT_LOCKS.set(self.store, &index, &None);
        if let Some(record) = self.store.get_vault(index) {
            self.count_live_vault(&record.signer_set, -1);
        }
        true
    }

    /// Makes a vault whose assignment has ended live again, with no timeout.
    pub(super) fn reset_assignment_lock(&mut self, record: &VaultRecord) {
        let index = record.vault.index;
        match ASSIGNMENT_LOCKS.get(self.store, &index) {
            None => return,
            Some(Some(end_height)) => ASSIGNMENTS_BY_LOCK_END.remove(self.store, end_height, index),
            Some(None) => self.count_live_vault(&record.signer_set, 1),
        }
        ASSIGNMENT_LOCKS.remove(self.store, &index);
    }
}
