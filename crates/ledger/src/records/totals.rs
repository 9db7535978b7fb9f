//! The sums on both sides of the ledger's invariant.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tovana_protocol::Amount;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct Totals {
    pub balances: Amount,
    /// Members' stakes, standing watchers' bonds and locked channel bonds.
    pub stakes: Amount,
    /// Owed to nobody: forfeited stakes less rewards, and payments that named no payer.
    pub reserve: Amount,
    /// Amounts and fees.
    pub pending_withdrawals: Amount,
    /// Assignments that are neither repaid nor refunded, expired ones included.
    pub assigned_vaults: Amount,
    /// Credited vaults that are unspent on the base ledger.
    pub vaults: Amount,
    /// Vaults spent by anything but the Repay of their assignee. Zero while a watcher is honest.
    pub lost_vaults: Amount,
    /// The initial balances that no vault backs yet.
    pub unfunded_allocation: Amount,
    /// What genesis members have yet to deposit. It is not part of `stakes`.
    pub unfunded_stakes: Amount,
}

/// A term on the liability side of the invariant.
#[derive(Clone, Copy)]
pub(crate) enum Pool {
    Balances,
    Stakes,
    Reserve,
    PendingWithdrawals,
    AssignedVaults,
}

impl Totals {
    /// Checks that what the ledger owes equals what backs it.
    pub fn is_balanced(&self) -> bool {
        let liabilities = Amount::checked_sum([
            self.balances,
            self.stakes,
            self.reserve,
            self.pending_withdrawals,
            self.assigned_vaults,
        ]);
        liabilities.is_some() && liabilities == self.sum_backing()
    }

    /// Whether deposits have funded everything that genesis lists.
    pub fn is_funded(&self) -> bool {
        self.unfunded_allocation == Amount::ZERO && self.unfunded_stakes == Amount::ZERO
    }

    pub(crate) fn sum_backing(&self) -> Option<Amount> {
        Amount::checked_sum([self.vaults, self.lost_vaults, self.unfunded_allocation])
    }

    /// Never saturates: `source` holds `amount`, and the sum of all pools fits in an [`Amount`].
    pub(crate) fn move_funds(&mut self, source: Pool, target: Pool, amount: Amount) {
        *self.get_pool(source) = self.get_pool(source).saturating_sub(amount);
        *self.get_pool(target) = self.get_pool(target).saturating_add(amount);
    }

    fn get_pool(&mut self, pool: Pool) -> &mut Amount {
        match pool {
            Pool::Balances => &mut self.balances,
            Pool::Stakes => &mut self.stakes,
            Pool::Reserve => &mut self.reserve,
            Pool::PendingWithdrawals => &mut self.pending_withdrawals,
            Pool::AssignedVaults => &mut self.assigned_vaults,
        }
    }
}
