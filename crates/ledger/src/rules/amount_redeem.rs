//! The posted Redeem of era 2, for which the ledger selects vaults if the named ones are taken.

use alloc::vec::Vec;

use tovana_protocol::{Amount, MAX_AMOUNT_REDEEM_VAULTS, Member, SignedRedeem, VaultIndex};
use tovana_state::Store;

use crate::cost::ITEM_COST;
use crate::ledger::Route;
use crate::storage::{FREE_VAULTS_BY_SIZE, REDEEM_COUNTERS};
use crate::{Host, Ledger, LedgerError, Origin, Queries, VaultRecord, VaultStatus};

/// After this many unsuitable vaults, the search continues with the next smaller size class.
const MAX_SKIPS_PER_CLASS: usize = 2;

struct Selection {
    vaults: Vec<VaultRecord>,
    remaining: Amount,
}

impl<S: Store, H: Host> Ledger<'_, S, H> {
    /// Succeeds even if it assigns nothing, so that the later counters of its post execute.
    pub(crate) fn redeem_amount(
        &mut self,
        SignedRedeem { claimant, redeem, signature }: &SignedRedeem,
        origin: Origin,
        route: Route,
    ) -> Result<(), LedgerError> {
        // A segment's cost is its bytes, which do not pay for the search.
        if route != Route::BaseTransaction {
            return Err(LedgerError::RedeemNotPosted);
        }
        if redeem.vault_indexes.len() > MAX_AMOUNT_REDEEM_VAULTS {
            return Err(LedgerError::TooManyPreferredVaults(redeem.vault_indexes.len()));
        }
        let member = self.get_redeeming_member(*claimant)?;
        let (counter, expected) = (redeem.counter, self.store.get_redeem_counter(claimant));
        if counter != expected {
            return Err(LedgerError::WrongRedeemCounter { counter, expected });
        }
        let digest = redeem.compute_signed_digest(&self.config.network_id);
        self.check_signature(claimant, &digest, signature)?;
        self.check_open()?;

        let remaining = redeem.amount.min(self.store.get_account(claimant).balance);
        let mut selection = Selection { vaults: Vec::new(), remaining };
        for &index in &redeem.vault_indexes {
            self.select_vault(&mut selection, &member, index, Amount::ZERO);
        }
        let lookup_count =
            self.select_substitutes(&mut selection, &member, redeem.min_substitute_amount);
        self.proof_cost = lookup_count * ITEM_COST;
        self.assign_vaults(&member, selection.vaults, origin)?;
        REDEEM_COUNTERS.set(self.store, claimant, &(counter + 1));
        Ok(())
    }

    /// Takes large vaults first, and the newest of a size class, since a claimant has signed none
    /// from before it joined. Returns the number of classes and vaults that it looked up.
    fn select_substitutes(
        &self,
        selection: &mut Selection,
        member: &Member,
        min_amount: Amount,
    ) -> u64 {
        let mut lookup_count = 0;
        let max_amount = selection.remaining.min(self.config.parameters.max_vault_amount);
        for class in (get_size_class(min_amount)..=get_size_class(max_amount)).rev() {
            let (mut indexes, mut skip_count) = (None, 0);
            while selection.remaining >= min_amount.max(Amount(1 << class))
                && selection.vaults.len() < MAX_AMOUNT_REDEEM_VAULTS
                && skip_count < MAX_SKIPS_PER_CLASS
            {
                lookup_count += 1;
                let open_list = || FREE_VAULTS_BY_SIZE.iterate_backward(self.store, class);
                let Some(index) = indexes.get_or_insert_with(open_list).next() else { break };
                skip_count += usize::from(!self.select_vault(selection, member, index, min_amount));
            }
        }
        lookup_count
    }

    fn select_vault(
        &self,
        selection: &mut Selection,
        member: &Member,
        index: VaultIndex,
        min_amount: Amount,
    ) -> bool {
        let Ok(record) = self.get_redeemable_vault(member, index) else { return false };
        let is_suitable = (min_amount..=selection.remaining).contains(&record.vault.amount)
            && selection.vaults.iter().all(|selected| selected.vault.index != index);
        if is_suitable {
            selection.remaining = selection.remaining.saturating_sub(record.vault.amount);
            selection.vaults.push(record);
        }
        is_suitable
    }

    /// `record` is about to get `status`.
    pub(super) fn update_size_class(&mut self, record: &VaultRecord, status: VaultStatus) {
        if !self.config.rules.redeems_by_amount() {
            return;
        }
        let (class, index) = (get_size_class(record.vault.amount), record.vault.index);
        if record.status == VaultStatus::Free {
            FREE_VAULTS_BY_SIZE.remove(self.store, class, index);
        }
        if status == VaultStatus::Free {
            FREE_VAULTS_BY_SIZE.push_back(self.store, class, index);
        }
    }
}

fn get_size_class(amount: Amount) -> u32 {
    amount.0.checked_ilog2().unwrap_or(0)
}
