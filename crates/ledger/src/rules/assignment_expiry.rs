//! Assignments that outlast their timeout (era 2).
//!
//! Only the watchers that signed a vault can be relied on to guard it, so it must be possible to
//! move it before they leave. An expiry therefore frees the vault for another signer's Redeem.
//!
//! The first assignee may hold a signed Release or a true Claim, so it stays debited and may still
//! collect. The spend of the vault pays one assignee, and the ledger refunds the others.

use tovana_protocol::base::Transaction;
use tovana_protocol::{Address, BaseHeight, Vault, VaultIndex};
use tovana_state::Store;

use crate::storage::{
    ASSIGNMENT_DEADLINES, ASSIGNMENTS_BY_DEADLINE, EXPIRED_ASSIGNEES, EXPIRED_ASSIGNMENT_TOTAL,
    EXPIRED_ASSIGNMENTS,
};
use crate::{Event, Host, Ledger, Origin, Queries, VaultStatus};

impl<S: Store, H: Host> Ledger<'_, S, H> {
    pub(super) fn set_assignment_deadline(&mut self, index: VaultIndex) {
        if let Some(timeout) = self.config.rules.get_assignment_timeout(&self.config.parameters) {
            let deadline = self.store.get_imported_height().add_blocks(timeout);
            ASSIGNMENT_DEADLINES.set(self.store, &index, &deadline);
            ASSIGNMENTS_BY_DEADLINE.push_back(self.store, deadline, index);
        }
    }

    pub(super) fn clear_assignment_deadline(&mut self, index: VaultIndex) {
        if let Some(deadline) = ASSIGNMENT_DEADLINES.get(self.store, &index) {
            ASSIGNMENTS_BY_DEADLINE.remove(self.store, deadline, index);
            ASSIGNMENT_DEADLINES.remove(self.store, &index);
        }
    }

    /// Expires one assignment whose deadline is `height`. Returns `false` if there is none.
    pub(super) fn expire_next_assignment(&mut self, height: BaseHeight) -> bool {
        let index = ASSIGNMENTS_BY_DEADLINE.get_first(self.store, height);
        let Some(mut record) = index.and_then(|it| self.store.get_vault(it)) else { return false };
        let Some(claimant) = record.status.get_assignee() else { return false };
        let Vault { index: vault_index, amount, .. } = record.vault;
        self.set_vault_status(&mut record, VaultStatus::Free);
        self.count_assignments(&claimant, -1);
        EXPIRED_ASSIGNEES.push_back(self.store, vault_index, claimant);
        EXPIRED_ASSIGNMENTS.push_back(self.store, claimant, vault_index);
        EXPIRED_ASSIGNMENT_TOTAL.update(self.store, |total| *total = total.saturating_add(amount));
        self.host.emit_event(Event::AssignmentExpired { vault_index, claimant });
        true
    }

    /// Resolves one expired assignment of a spent vault, so that each takes a step of its own.
    /// Returns `false` if none is left.
    pub(super) fn resolve_expired_assignment(
        &mut self,
        index: VaultIndex,
        (spender, input_index): (&Transaction, usize),
        is_sweep: bool,
    ) -> bool {
        let Some(claimant) = EXPIRED_ASSIGNEES.get_first(self.store, index) else { return false };
        let Some(mut record) = self.store.get_vault(index) else { return false };
        let vault = record.vault.clone();
        self.remove_expired_assignment(claimant, &vault);
        if is_sweep {
            self.close_swept_claim(&claimant, index);
        } else if self.is_payee(claimant, &vault, spender, input_index) {
            // It becomes the assignee again, which the vault's last step then repays.
            self.restore_assignment(&mut record);
            let origin = Origin::ForcedImport(self.store.get_imported_height());
            let status = VaultStatus::Assigned { claimant, origin, is_rollover: false };
            self.set_vault_status(&mut record, status);
            self.count_assignments(&claimant, 1);
            return true;
        }
        self.refund_assignee(claimant, &vault);
        true
    }

    /// Returns `false` if `claimant` has no expired assignment of `vault`.
    pub(super) fn remove_expired_assignment(&mut self, claimant: Address, vault: &Vault) -> bool {
        let is_expired = EXPIRED_ASSIGNEES.contains(self.store, vault.index, claimant);
        if is_expired {
            EXPIRED_ASSIGNEES.remove(self.store, vault.index, claimant);
            EXPIRED_ASSIGNMENTS.remove(self.store, claimant, vault.index);
            EXPIRED_ASSIGNMENT_TOTAL.update(self.store, |it| *it = it.saturating_sub(vault.amount));
        }
        is_expired
    }
}
