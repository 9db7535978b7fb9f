//! Repayment: Redeem assigns a vault, and the finalized spend of the vault ends the assignment.

use alloc::vec::Vec;

use tovana_protocol::base::Transaction;
use tovana_protocol::graph::release::build_payment;
use tovana_protocol::graph::repay::{CONNECTOR_INPUT_INDEX, ClaimTerms, build_repay};
use tovana_protocol::{Address, Amount, MAX_REDEEM_VAULTS, Member, Vault, VaultIndex};
use tovana_state::Store;

use crate::schedule::get_active_era;
use crate::storage::{
    ASSIGNMENTS, MEMBERS, OPEN_CLAIMS, TOTALS, VAULT_LISTS, VAULT_OUTPUTS, VAULTS,
};
use crate::{
    Assignment, ClaimRecord, EntryKind, Event, Host, Ledger, LedgerError, MemberStatus, Origin,
    Pool, Queries, VaultOutput, VaultRecord, VaultStatus,
};

impl<S: Store, H: Host> Ledger<'_, S, H> {
    pub(crate) fn redeem_vaults(
        &mut self,
        claimant: Address,
        vault_indexes: &[VaultIndex],
        origin: Origin,
    ) -> Result<(), LedgerError> {
        let member = self.get_redeeming_member(claimant)?;
        let vaults = self.collect_redeemable_vaults(&member, vault_indexes)?;
        self.assign_vaults(&member, vaults, origin)
    }

    pub(super) fn get_redeeming_member(&self, claimant: Address) -> Result<Member, LedgerError> {
        let record = self.store.get_member(&claimant).ok_or(LedgerError::NotAMember(claimant))?;
        if record.status == MemberStatus::Slashed {
            return Err(LedgerError::WrongStatus(record.status));
        }
        Ok(record.member)
    }

    pub(super) fn assign_vaults(
        &mut self,
        member: &Member,
        vaults: Vec<VaultRecord>,
        origin: Origin,
    ) -> Result<(), LedgerError> {
        let claimant = member.address;
        let total = Amount::checked_sum(vaults.iter().map(|record| record.vault.amount));
        let total = total.ok_or(LedgerError::AmountOverflow)?;
        self.debit_account(&claimant, total, Pool::AssignedVaults, EntryKind::Redeem)?;

        self.count_assignments(&claimant, vaults.len() as i32);
        for mut record in vaults {
            let Vault { index: vault_index, amount, .. } = record.vault;
            let is_rollover = self.store.needs_rollover(&record.signer_set);
            self.set_vault_status(
                &mut record,
                VaultStatus::Assigned { claimant, origin, is_rollover },
            );
            let assignment = Assignment { claim_key: member.claim_key, origin };
            ASSIGNMENTS.set(self.store, &(member.claim_root, vault_index), &assignment);
            self.set_assignment_deadline(vault_index);
            self.host.emit_event(Event::VaultAssigned { vault_index, claimant, amount });
        }
        Ok(())
    }

    fn collect_redeemable_vaults(
        &self,
        member: &Member,
        vault_indexes: &[VaultIndex],
    ) -> Result<Vec<VaultRecord>, LedgerError> {
        if !(1..=MAX_REDEEM_VAULTS).contains(&vault_indexes.len()) {
            return Err(LedgerError::RedeemCountOutOfRange(vault_indexes.len()));
        }
        let check_vault = |(position, &index): (usize, &VaultIndex)| {
            if vault_indexes[..position].contains(&index) {
                return Err(LedgerError::VaultNotFree(index));
            }
            self.get_redeemable_vault(member, index)
        };
        let results = vault_indexes.iter().enumerate().map(check_vault);
        // Others can take a vault between the posting of a Redeem and its import.
        let is_skipped = |result: &Result<_, _>| {
            self.config.rules.skips_unavailable_vaults()
                && matches!(result, Err(LedgerError::VaultNotFree(_)))
        };
        let vaults = results.filter(|it| !is_skipped(it)).collect::<Result<Vec<_>, _>>()?;
        (!vaults.is_empty()).then_some(vaults).ok_or(LedgerError::VaultNotFree(vault_indexes[0]))
    }

    pub(super) fn get_redeemable_vault(
        &self,
        member: &Member,
        index: VaultIndex,
    ) -> Result<VaultRecord, LedgerError> {
        // The Redeems of one height may name 11,000,000 spent vaults.
        let record = (VAULTS.get_hot(self.store, &index))
            .filter(|record| record.status == VaultStatus::Free)
            .ok_or(LedgerError::VaultNotFree(index))?;
        if !self.store.get_signers(&record.signer_set).contains(&member.address) {
            return Err(LedgerError::NotASigner(index));
        }
        if self.store.is_leaf_in_use(member, index) {
            return Err(LedgerError::AlreadyClaimed(index));
        }
        Ok(record)
    }

    /// Returns `false` if the input does not spend a deposit, or if the rest is left to a sweep's tag.
    pub(crate) fn handle_vault_spend(
        &mut self,
        spender: &Transaction,
        input_index: usize,
        is_sweep: bool,
    ) -> bool {
        let outpoint = spender.inputs[input_index].previous_output;
        let record = match VAULT_OUTPUTS.get(self.store, &outpoint) {
            Some(VaultOutput::Credited(index))
                if self.resolve_expired_assignment(index, (spender, input_index), is_sweep) =>
            {
                return true;
            }
            _ if is_sweep => return false,
            None | Some(VaultOutput::Registered(_)) => return false,
            Some(VaultOutput::Deposited { .. }) => None,
            Some(VaultOutput::Credited(index)) => self.store.get_vault(index),
        };
        VAULT_OUTPUTS.remove(self.store, &outpoint);
        let Some(record) = record else { return true };
        let (signer_set, claim) =
            (record.signer_set, self.authenticate_repay(&record.vault, spender));
        match record.status.get_assignee() {
            Some(assignee) if self.is_payee(assignee, &record.vault, spender, input_index) => {
                self.complete_repayment(record, assignee);
            }
            _ => {
                // If nobody defeated a false claim, its claimant was slashed when it was made.
                if claim.is_none() {
                    self.slash_members(&self.store.get_signers(&signer_set));
                }
                self.write_off_vault(record);
            }
        }
        if let Some(claim) = claim {
            self.close_claim(&claim.txid);
        }
        self.count_live_vault(&signer_set, -1);
        true
    }

    /// Returns the Claim that `spender` completes, if it is a presigned Repay of `vault`.
    fn authenticate_repay(&self, vault: &Vault, spender: &Transaction) -> Option<ClaimRecord> {
        let claim_txid = spender.inputs.get(CONNECTOR_INPUT_INDEX)?.previous_output.txid;
        let claim = OPEN_CLAIMS.get(self.store, &claim_txid)?;
        let claimant = self.store.get_member(&claim.claimant)?.member;
        let era = get_active_era(self.store, self.config, self.store.get_imported_height().next());
        let current = ClaimTerms::new(era, &self.config.parameters);
        // A vault of an earlier era was presigned with that era's terms.
        let terms = match vault.index < self.store.get_first_vault_index() {
            true => {
                ClaimTerms::from_repay(spender).filter(|it| current.is_padded || !it.is_padded)?
            }
            false => current,
        };
        (claim.vault_index == vault.index
            && *spender == build_repay(vault, claim_txid, &claimant, terms))
        .then_some(claim)
    }

    /// Whether `spender` is the Repay of `assignee`, or else a Release: its output at `input_index`
    /// pays `assignee` the whole vault.
    ///
    /// A signed Release may confirm at any later time, and any other verdict slashes its honest
    /// signers. So this reads no other vault, and nothing of the schedule. The [`Assignment`] stays,
    /// so that settlement and the ledger agree on a Claim even if the leaf is unspent.
    pub(super) fn is_payee(
        &self,
        assignee: Address,
        vault: &Vault,
        spender: &Transaction,
        input_index: usize,
    ) -> bool {
        if let Some(claim) = self.authenticate_repay(vault, spender) {
            return claim.claimant == assignee;
        }
        self.config.rules.allows_releases()
            && self.store.get_member(&assignee).is_some_and(|record| {
                spender.outputs.get(input_index) == Some(&build_payment(vault, &record.member))
            })
    }

    fn complete_repayment(&mut self, mut record: VaultRecord, claimant: Address) {
        let Vault { index: vault_index, amount, .. } = record.vault;
        let rollover_fee = match record.status {
            VaultStatus::Assigned { is_rollover: true, .. } => {
                self.pay_rollover_fee(&claimant, &record)
            }
            _ => Amount::ZERO,
        };
        TOTALS.update(self.store, |totals| {
            totals.assigned_vaults = totals.assigned_vaults.saturating_sub(amount);
            totals.vaults = totals.vaults.saturating_sub(amount);
        });
        self.count_assignments(&claimant, -1);
        self.set_vault_status(&mut record, VaultStatus::Repaid { claimant });
        self.host.emit_event(Event::VaultRepaid { vault_index, claimant, amount, rollover_fee });
    }

    fn write_off_vault(&mut self, mut record: VaultRecord) {
        let Vault { index: vault_index, amount, .. } = record.vault;
        self.restore_assignment(&mut record);
        TOTALS.update(self.store, |totals| {
            totals.vaults = totals.vaults.saturating_sub(amount);
            totals.lost_vaults = totals.lost_vaults.saturating_add(amount);
        });
        self.set_vault_status(&mut record, VaultStatus::Lost);
        self.host.emit_event(Event::VaultLost { vault_index, amount });
    }

    /// Frees an assigned vault, and returns its amount to the assignee.
    pub(crate) fn restore_assignment(&mut self, record: &mut VaultRecord) {
        let Some(claimant) = record.status.get_assignee() else { return };
        self.count_assignments(&claimant, -1);
        self.set_vault_status(record, VaultStatus::Free);
        self.refund_assignee(claimant, &record.vault);
    }

    pub(super) fn refund_assignee(&mut self, claimant: Address, vault: &Vault) {
        let Vault { index: vault_index, amount, .. } = *vault;
        self.credit_account(&claimant, amount, Pool::AssignedVaults, EntryKind::Redeem);
        self.host.emit_event(Event::AssignmentRestored { vault_index, claimant, amount });
    }

    pub(crate) fn set_vault_status(&mut self, record: &mut VaultRecord, status: VaultStatus) {
        let index = record.vault.index;
        if let Some(list) = record.status.get_list() {
            VAULT_LISTS.remove(self.store, list, index);
        }
        match status.get_list() {
            // A vault that was assigned once is among the oldest.
            Some(list) if record.status.get_assignee().is_some() => {
                VAULT_LISTS.push_front(self.store, list, index);
            }
            Some(list) => VAULT_LISTS.push_back(self.store, list, index),
            None => {}
        }
        if record.status.get_assignee().is_some() {
            self.clear_assignment_deadline(index);
        }
        self.update_size_class(record, status);
        record.status = status;
        VAULTS.set(self.store, &index, record);
    }

    pub(super) fn count_assignments(&mut self, claimant: &Address, change: i32) {
        MEMBERS.update(self.store, claimant, |record| {
            record.assignment_count = record.assignment_count.saturating_add_signed(change);
        });
    }
}
