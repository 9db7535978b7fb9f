//! The coins that a payer can expect back, and so may wait for.

use tovana_ledger::Queries;
use tovana_ledger::schedule::Progress;
use tovana_protocol::{Address, Amount};

use super::{AssignedVaults, Criteria, FreeVaults};

pub(crate) struct IncomingRepayments {
    claimant: Address,
    assigned: AssignedVaults,
    free: FreeVaults,
}

impl IncomingRepayments {
    pub fn new(claimant: Address) -> Self {
        Self { claimant, assigned: AssignedVaults::new(claimant), free: FreeVaults::new(claimant) }
    }

    /// `unsettled_credit` is what `ledger` has yet to credit.
    pub fn compute_total(
        &mut self,
        ledger: &impl Queries,
        progress: Progress,
        criteria: &Criteria,
        unsettled_credit: Amount,
    ) -> Amount {
        self.assigned.update(ledger, progress);
        let credit = ledger.get_account(&self.claimant).balance.saturating_add(unsettled_credit);
        // Most of a smaller credit may be too little for any vault.
        let is_redeemable = credit >= criteria.parameters.max_vault_amount && {
            self.free.update(ledger);
            !self.free.select_vaults(ledger, criteria, credit, 1).is_empty()
        };
        self.assigned.get_total().saturating_add(if is_redeemable { credit } else { Amount::ZERO })
    }

    /// Returns the assigned vaults and all credit, whether or not it can be redeemed yet.
    pub fn sum_receivables(&mut self, ledger: &impl Queries, progress: Progress) -> Amount {
        self.assigned.update(ledger, progress);
        self.assigned.get_total().saturating_add(ledger.get_account(&self.claimant).balance)
    }
}
