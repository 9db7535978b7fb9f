//! The vaults that an upgrade must sweep, as one member sees them.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_bridge::presign::Proposal;
use tovana_bridge::{DepositTerms, SignerSet};
use tovana_ledger::schedule::{self, Mode};
use tovana_ledger::{Config, Queries, VaultStatus};
use tovana_protocol::base::{OutPoint, Txid};
use tovana_protocol::{Address, DepositPurpose, Digest, Member, Vault, VaultIndex};
use tovana_settlement::Records;
use tovana_state::Tree;

use crate::UpgradeError;
use crate::error::require;
use crate::unfundable::UnfundableDeposits;

/// A member's own settlement and base chain. No quorum can forge either.
#[derive(Clone, Copy)]
pub struct View<'a> {
    pub ledger: &'a Tree,
    pub records: &'a Tree,
    /// Returns the final transaction that spends an output.
    pub find_spender: &'a dyn Fn(OutPoint) -> Option<Txid>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OldVault {
    pub vault: Vault,
    pub signer_set: Digest,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Inventory {
    /// Nothing but a sweep can spend these within `claim_timeout`, so they may share one.
    pub free_vaults: BTreeMap<OutPoint, OldVault>,
    /// Assigned or not yet credited. Each may be repaid, or never be funded.
    pub isolated_vaults: BTreeMap<OutPoint, OldVault>,
    pub signer_sets: BTreeMap<Digest, Vec<Member>>,
    /// The deposits of the unregistered vaults, for the members that did not certify them.
    pub deposits: BTreeMap<Txid, DepositTerms>,
    /// The member has signed no vault and no Reject from this index on.
    pub unused_index: VaultIndex,
    #[borsh(skip)]
    unfundable_deposits: UnfundableDeposits,
}

impl View<'_> {
    pub fn get_config(&self) -> Config {
        schedule::get_config(self.records, self.ledger)
    }

    /// Its Repay could confirm before the sweep, and its game may need the old program.
    pub(crate) fn check_no_false_claim<'a>(
        &self,
        members: impl IntoIterator<Item = &'a Member>,
    ) -> Result<(), UpgradeError> {
        members.into_iter().try_for_each(|member| {
            let false_claim = self.records.get_first_false_claim(&member.claim_root);
            require(false_claim.is_none(), UpgradeError::FalseClaimant(member.address))
        })
    }
}

impl OldVault {
    pub fn is_credited(&self, ledger: &Tree) -> bool {
        let record = ledger.get_vault(self.vault.index);
        record.is_some_and(|it| it.vault == self.vault && it.status != VaultStatus::Registered)
    }
}

impl Inventory {
    /// `proposals` must include each batch that the member certified, unless all of its vaults are
    /// credited in the settled ledger. Those of earlier eras come first, and matter only while a
    /// sweep is unconfirmed.
    pub fn collect(
        view: View,
        proposals: &[Proposal],
        unused_index: VaultIndex,
    ) -> Result<Self, UpgradeError> {
        let View { ledger, records, .. } = view;
        require(ledger.is_open(), UpgradeError::NotOpen)?;
        require(
            schedule::get_progress(records).mode == Mode::Normal,
            UpgradeError::ForcedProgress,
        )?;
        let era_height = schedule::get_era_start(records).map(|start| start.height);
        require(
            era_height < Some(schedule::get_progress(records).forced_height),
            UpgradeError::UnsettledUpgrade,
        )?;

        let mut inventory = Self { unused_index, ..Self::default() };
        inventory.insert_ledger_vaults(ledger)?;
        for proposal in proposals {
            inventory.insert_signed_vaults(view, proposal)?;
        }
        inventory.isolated_vaults.retain(|outpoint, _| (view.find_spender)(*outpoint).is_none());
        inventory.remove_unused_signer_sets();
        view.check_no_false_claim(inventory.signer_sets.values().flatten())?;
        Ok(inventory)
    }

    pub fn list_vaults(&self) -> impl Iterator<Item = &OldVault> {
        self.free_vaults.values().chain(self.isolated_vaults.values())
    }

    /// Returns how many vaults each member has signed. All of these members must take part.
    pub fn count_vaults_by_signer(&self) -> BTreeMap<Address, usize> {
        let mut counts = BTreeMap::new();
        let signer_sets =
            self.list_vaults().filter_map(|old| self.signer_sets.get(&old.signer_set));
        signer_sets.flatten().for_each(|signer| *counts.entry(signer.address).or_default() += 1);
        counts
    }

    /// Returns what a coordinator may lack. It reads the free vaults from its own ledger.
    #[must_use]
    pub fn to_report(&self) -> Self {
        let mut report = Self { free_vaults: BTreeMap::new(), ..self.clone() };
        report.remove_unused_signer_sets();
        report
    }

    /// Adds another member's report. A false one only makes the others refuse the plan.
    pub fn merge_report(&mut self, report: Self) {
        for (outpoint, reported) in report.isolated_vaults {
            let old = self.free_vaults.remove(&outpoint).unwrap_or(reported);
            self.isolated_vaults.entry(outpoint).or_insert(old);
        }
        for signers in report.signer_sets.into_values() {
            self.signer_sets.insert(Member::hash_signer_set(&signers), signers);
        }
        for (txid, terms) in report.deposits {
            self.deposits.entry(txid).or_insert(terms);
        }
        self.unused_index = self.unused_index.max(report.unused_index);
    }

    /// Returns the transactions that show which of the deposits `txids` can never confirm.
    pub fn encode_conflict_proofs(&self, txids: &BTreeSet<Txid>) -> Vec<Vec<u8>> {
        txids.iter().flat_map(|txid| self.unfundable_deposits.encode_proof(*txid)).collect()
    }

    /// Takes another member's result of [`Self::encode_conflict_proofs`]. A false one has no effect.
    pub fn insert_conflict_proofs(&mut self, view: View, proofs: &[Vec<u8>]) {
        // Only those of listed vaults are kept, because a member can invent any number of others.
        let mut received = UnfundableDeposits::default();
        received.insert_proofs(view, proofs);
        for outpoint in self.isolated_vaults.keys() {
            self.unfundable_deposits.insert_proofs(view, &received.encode_proof(outpoint.txid));
        }
    }

    /// Removes the reported vaults that nobody can fund, and returns the proofs for their reporters.
    pub fn remove_unfundable_vaults(&mut self) -> Vec<Vec<u8>> {
        let unfundable = &self.unfundable_deposits;
        let removed = self.isolated_vaults.extract_if(.., |it, _| unfundable.contains(it.txid));
        let txids: BTreeSet<_> = removed.map(|(outpoint, _)| outpoint.txid).collect();
        self.remove_unused_signer_sets();
        self.encode_conflict_proofs(&txids)
    }

    fn insert_ledger_vaults(&mut self, ledger: &Tree) -> Result<(), UpgradeError> {
        let first_index = ledger.get_first_vault_index();
        let registered = ledger.list_registered_vaults().filter(|it| it.vault.index >= first_index);
        for record in
            ledger.list_free_vaults().chain(ledger.list_assigned_vaults()).chain(registered)
        {
            require(record.vault.index >= first_index, UpgradeError::UnsettledUpgrade)?;
            self.signer_sets.entry(record.signer_set).or_insert_with(|| {
                let signers = ledger.get_signers(&record.signer_set);
                signers.iter().filter_map(|it| Some(ledger.get_member(it)?.member)).collect()
            });
            let vaults = match record.status {
                VaultStatus::Free if !ledger.has_expired_assignment(record.vault.index) => {
                    &mut self.free_vaults
                }
                _ => &mut self.isolated_vaults,
            };
            let old = OldVault { vault: record.vault, signer_set: record.signer_set };
            vaults.insert(old.vault.outpoint, old);
        }
        Ok(())
    }

    /// Adds the vaults that the ledger could still credit, and removes those that nobody can fund.
    fn insert_signed_vaults(
        &mut self,
        view: View,
        proposal: &Proposal,
    ) -> Result<(), UpgradeError> {
        let (ledger, Config { network_id, parameters, .. }) = (view.ledger, view.get_config());
        let commit_txid = schedule::get_era_start(ledger).map(|start| start.commit_txid);
        let age_blocks = ledger.get_logged_height().count_blocks_since(proposal.base_height);
        let signers = SignerSet::new(proposal.signers.clone())?;
        self.signer_sets.entry(signers.get_digest()).or_insert_with(|| proposal.signers.clone());
        let mut next_index = proposal.reservation.first_index;
        for terms in &proposal.deposits {
            let (deposit, vaults) =
                terms.build_deposit(&network_id, &parameters, &signers, next_index)?;
            let is_fundable = !self.unfundable_deposits.insert_if_conflicted(view, deposit);
            // A funded vault holds a user's coins, so its sweep credits it at any age.
            let is_funded =
                is_fundable && terms.inputs.iter().any(|it| (view.find_spender)(*it).is_some());
            let is_creditable = next_index >= ledger.get_first_vault_index()
                && match terms.purpose {
                    DepositPurpose::Sweep => Some(terms.inputs[0].txid) == commit_txid,
                    _ => is_funded || age_blocks <= parameters.certificate_lifetime,
                };
            next_index.0 += vaults.len() as u32;
            for vault in vaults {
                let is_registered =
                    ledger.get_vault(vault.index).is_some_and(|it| it.vault == vault);
                if !is_fundable {
                    self.isolated_vaults.remove(&vault.outpoint);
                } else if is_creditable && !is_registered {
                    self.deposits.entry(vault.outpoint.txid).or_insert_with(|| terms.clone());
                    let old = OldVault { vault, signer_set: signers.get_digest() };
                    self.isolated_vaults.insert(old.vault.outpoint, old);
                }
            }
        }
        Ok(())
    }

    fn remove_unused_signer_sets(&mut self) {
        let used: BTreeSet<_> = self.list_vaults().map(|old| old.signer_set).collect();
        self.signer_sets.retain(|digest, _| used.contains(digest));
    }
}

#[cfg(test)]
mod tests {
    use tovana_ledger::testkit::{Actor, TestNetwork};
    use tovana_protocol::{Action, Amount, Era, Parameters};

    use super::*;

    #[test]
    fn free_vault_with_an_expired_assignment_shares_no_sweep() {
        let mut network = TestNetwork::from_era(Era::NEWEST, Parameters::default(), 4, 1);
        network.fund_genesis();
        let (assignee, config) = (Actor::Operator(0), network.config.clone());
        let vault = network.deposit(assignee, Amount(10_000));
        let redeem = Action::Redeem { vault_indexes: vec![vault.index] };
        network.execute_action(assignee, redeem).unwrap();
        network.mine_blocks(config.rules.get_assignment_timeout(&config.parameters).unwrap());
        assert_eq!(network.state.get_vault(vault.index).unwrap().status, VaultStatus::Free);

        let mut inventory = Inventory::default();
        inventory.insert_ledger_vaults(&network.state).unwrap();
        assert!(inventory.isolated_vaults.into_keys().eq([vault.outpoint]));
    }
}
