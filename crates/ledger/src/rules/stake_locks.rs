//! Which vaults are live, and so lock a part of each signer's stake.

use tovana_protocol::Digest;
use tovana_state::Store;

use crate::storage::{MEMBERS, SIGNER_SETS};
use crate::{Host, Ledger};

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
}
