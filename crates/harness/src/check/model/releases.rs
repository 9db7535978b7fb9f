//! Era 2: the Release, and the posted Redeem that names an amount.

use std::cmp::Reverse;

use tovana_chain::ToProtocol;
use tovana_protocol::base::TxOut;
use tovana_protocol::{Address, Era, MAX_AMOUNT_REDEEM_VAULTS, SignedRedeem, Vault, VaultIndex};

use super::members::Status;
use super::{ChainTransaction, Model, Route, RuleResult, require, verify_signatures};
use crate::check::VaultPayment;
use crate::check::cost::ITEM_COST;

const MAX_SKIPS_PER_CLASS: usize = 2;

impl Model<'_> {
    /// Whether the payee's Redeem of the vault had settled at the height of `payment`.
    pub fn is_release_owed(&self, payment: &VaultPayment) -> bool {
        let Some(&index) = self.vaults.live_indexes.get(&payment.vault.to_protocol()) else {
            return false;
        };
        self.vaults.list_assignees(index).iter().any(|assignee| {
            let member = &self.members.claimants[assignee].member;
            self.era > Era::One
                && payment.payee == Some(member.payout_key)
                && self.is_entitled(member.get_claim_tree(), index, payment.height)
        })
    }

    /// Whether `spender` pays the whole vault to `assignee`, at the index of the vault's input.
    pub(super) fn is_release(
        &self,
        vault: &Vault,
        assignee: &Address,
        spender: &ChainTransaction,
    ) -> bool {
        let payment =
            TxOut::to_key(self.members.claimants[assignee].member.payout_key, vault.amount);
        let mut pairs = spender.transaction.input.iter().zip(&spender.transaction.output);
        self.era > Era::One
            && pairs.any(|(input, output)| {
                input.previous_output.to_protocol() == vault.outpoint
                    && output.to_protocol() == payment
            })
    }

    pub(super) fn redeem_amount(&mut self, signed: &SignedRedeem) -> RuleResult {
        let &SignedRedeem { claimant, ref redeem, signature } = signed;
        require(self.route == Route::Posted, "redeem_not_posted")?;
        require(
            redeem.vault_indexes.len() <= MAX_AMOUNT_REDEEM_VAULTS,
            "too_many_preferred_vaults",
        )?;
        let record = self.members.claimants.get(&claimant).ok_or("not_a_member")?;
        require(record.status != Status::Slashed, "wrong_status")?;
        let counter = self.vaults.redeem_counters.get(&claimant).copied().unwrap_or(0);
        require(redeem.counter == counter, "wrong_redeem_counter")?;
        verify_signatures(
            &[(claimant, signature)],
            redeem.compute_signed_digest(&self.network_id),
        )?;
        require(self.is_open, "not_open")?;

        let (indexes, lookup_count) = self.select_vaults(signed);
        self.proofs.posted_cost += lookup_count * ITEM_COST;
        self.vaults.redeem_counters.insert(claimant, counter + 1);
        if indexes.is_empty() { Ok(()) } else { self.redeem_vaults(claimant, &indexes) }
    }

    /// Also returns the number of lookups for substitutes.
    fn select_vaults(
        &self,
        SignedRedeem { claimant, redeem, .. }: &SignedRedeem,
    ) -> (Vec<VaultIndex>, u64) {
        let (live, claim_root) =
            (&self.vaults.live, self.members.claimants[claimant].member.claim_root);
        let limit = redeem.amount.0.min(self.get_account(claimant).balance);
        let compute_remaining = |selected: &[VaultIndex]| {
            limit - selected.iter().map(|index| live[index].vault.amount.0).sum::<u64>()
        };
        let select_vault = |selected: &mut Vec<_>, index, min_amount| {
            let is_suitable = live.get(&index).is_some_and(|record| {
                record.assignment.is_none()
                    && record.signers.contains(claimant)
                    && !self.claims.used_leaves.contains(&(claim_root, index))
                    && !self.vaults.list_assignees(index).contains(claimant)
                    && !selected.contains(&index)
                    && (min_amount..=compute_remaining(selected)).contains(&record.vault.amount.0)
            });
            selected.extend(is_suitable.then_some(index));
            is_suitable
        };
        let (mut selected, mut lookup_count) = (Vec::new(), 0);
        for &index in &redeem.vault_indexes {
            select_vault(&mut selected, index, 0);
        }

        let mut free: Vec<_> = live.values().filter(|record| record.assignment.is_none()).collect();
        free.retain(|record| self.vaults.free_sequences.contains_key(&record.vault.index));
        free.sort_by_key(|record| Reverse(self.vaults.free_sequences[&record.vault.index]));
        let min_amount = redeem.min_substitute_amount.0.max(1);
        for class in (min_amount.ilog2()..=self.parameters.max_vault_amount.0.ilog2()).rev() {
            let mut candidates =
                free.iter().filter(|record| record.vault.amount.0.ilog2() == class);
            let mut skip_count = 0;
            while skip_count < MAX_SKIPS_PER_CLASS
                && selected.len() < MAX_AMOUNT_REDEEM_VAULTS
                && compute_remaining(&selected) >= min_amount.max(1 << class)
            {
                lookup_count += 1;
                let Some(record) = candidates.next() else { break };
                skip_count +=
                    usize::from(!select_vault(&mut selected, record.vault.index, min_amount));
            }
        }
        (selected, lookup_count)
    }
}
