//! A vault's life: registration, credit, assignment and spend.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;

use tovana_chain::ToProtocol;
use tovana_protocol::base::{OutPoint, Transaction, TxOut};
use tovana_protocol::graph::VAULT_INDEX_COUNT;
use tovana_protocol::{
    Address, Amount, BaseHeight, DepositConflict, DepositPurpose, Digest, Era, MAX_REDEEM_VAULTS,
    Member, Role, Vault, VaultCertificate, VaultIndex,
};

use super::members::{StakeLevel, Status};
use super::proofs::find_input;
use super::{ChainTransaction, Model, Route, RuleResult, require, verify_signatures};

#[derive(Clone, Default)]
pub(super) struct Vaults {
    /// Credited and unspent.
    pub live: HashMap<VaultIndex, VaultRecord>,
    pub live_indexes: HashMap<OutPoint, VaultIndex>,
    unfunded: HashMap<OutPoint, VaultRecord>,
    /// Unspent deposit outputs that no certificate has named yet, with their heights in era 2.
    unregistered: HashMap<OutPoint, (TxOut, Option<BaseHeight>)>,
    used_indexes: HashSet<VaultIndex>,
    /// By the signed digest of each verified batch.
    batch_signers: HashMap<Digest, Arc<[Address]>>,
    /// The former assignees of each live vault that are still debited for it, oldest first.
    expired_assignees: HashMap<VaultIndex, Vec<Address>>,
    /// By `deadline`, in the order of assignment.
    assignment_deadlines: HashMap<BaseHeight, VecDeque<VaultIndex>>,
    /// The order in which the vaults last became free in era 2.
    pub free_sequences: HashMap<VaultIndex, u64>,
    free_count: u64,
    pub redeem_counters: HashMap<Address, u64>,
}

#[derive(Clone)]
pub(super) struct VaultRecord {
    pub vault: Vault,
    pub signers: Arc<[Address]>,
    pub assignment: Option<Assignment>,
}

#[derive(Clone, Copy)]
pub(super) struct Assignment {
    claimant: Address,
    is_rollover: bool,
    /// The lowest base tip at which its Redeem can have been logged or posted.
    height: BaseHeight,
    /// When it expires. Era 1 has no such timeout.
    deadline: Option<BaseHeight>,
}

impl Vaults {
    pub fn sum_live(&self) -> u64 {
        self.live.values().map(|record| record.vault.amount.0).sum()
    }

    pub fn sum_assignments(&self) -> u64 {
        let vaults = self.live.values().map(|record| &record.vault);
        vaults.map(|vault| vault.amount.0 * self.list_assignees(vault.index).len() as u64).sum()
    }

    /// Lists the claimants that are debited for a vault: its assignee, and then the expired ones.
    pub fn list_assignees(&self, index: VaultIndex) -> Vec<Address> {
        let expired = self.expired_assignees.get(&index).into_iter().flatten().copied();
        self.live
            .get(&index)
            .and_then(VaultRecord::get_assignee)
            .into_iter()
            .chain(expired)
            .collect()
    }

    /// Does nothing if the vault's index is taken.
    pub fn insert_free_vault(&mut self, vault: Vault, signers: Arc<[Address]>) {
        if self.used_indexes.insert(vault.index) {
            self.live_indexes.insert(vault.outpoint, vault.index);
            self.record_free_vault(vault.index);
            self.live.insert(vault.index, VaultRecord { vault, signers, assignment: None });
        }
    }

    fn record_free_vault(&mut self, index: VaultIndex) {
        self.free_count += 1;
        self.free_sequences.insert(index, self.free_count);
    }

    fn take_assignment(&mut self, index: VaultIndex) -> Option<Assignment> {
        let assignment = self.live.get_mut(&index)?.assignment.take()?;
        if let Some(indexes) =
            assignment.deadline.and_then(|it| self.assignment_deadlines.get_mut(&it))
        {
            indexes.retain(|listed| *listed != index);
        }
        Some(assignment)
    }
}

impl VaultRecord {
    pub fn get_assignee(&self) -> Option<Address> {
        self.assignment.map(|assignment| assignment.claimant)
    }
}

impl Model<'_> {
    pub fn get_vault_indexes(&self) -> &HashSet<VaultIndex> {
        &self.vaults.used_indexes
    }

    pub(super) fn register_vault(&mut self, certificate: &VaultCertificate) -> RuleResult {
        let vault = certificate.vault.clone();
        let min_amount = if self.is_open { self.fees.min_vault_amount } else { Amount::ZERO };
        let amounts = min_amount.max(Amount(1))..=self.parameters.max_vault_amount;
        require(amounts.contains(&vault.amount), "vault_amount_out_of_range")?;
        require(vault.index.0 < VAULT_INDEX_COUNT, "vault_index_out_of_range")?;
        require(!self.is_of_earlier_era(vault.index), "vault_of_earlier_era")?;
        require(!self.vaults.used_indexes.contains(&vault.index), "vault_registered")?;
        let needs_open_ledger = self.era == Era::One && vault.purpose == DepositPurpose::Balance;
        require(self.is_open || !needs_open_ledger, "not_open")?;
        let (vaults, outpoint) = (&self.vaults, vault.outpoint);
        let is_available = !vaults.live_indexes.contains_key(&outpoint)
            && !vaults.unfunded.contains_key(&outpoint)
            && vaults
                .unregistered
                .get(&outpoint)
                .is_none_or(|(output, _)| funds_vault(output, &vault));
        require(is_available, "vault_outpoint_conflict")?;
        let signers = self.verify_batch(certificate)?;

        self.vaults.used_indexes.insert(vault.index);
        self.vaults.unfunded.insert(outpoint, VaultRecord { vault, signers, assignment: None });
        if self.vaults.unregistered.remove(&outpoint).is_some() {
            self.credit_vault(outpoint);
        }
        Ok(())
    }

    pub(super) fn cancel_registration(&mut self, conflict: &DepositConflict) -> RuleResult {
        let mut vaults = self.vaults.unfunded.values().map(|record| &record.vault);
        let vault = vaults.find(|vault| vault.index == conflict.vault_index);
        let outpoint = vault.ok_or("vault_not_registered")?.outpoint;
        let deposit = Transaction::decode(&conflict.deposit).or(Err("no_deposit_conflict"))?;
        let is_input =
            deposit.compute_txid() == outpoint.txid && deposit.spends_output(conflict.input);
        require(is_input, "no_deposit_conflict")?;
        let spender = self.read_proved_transaction(conflict.position)?;
        find_input(spender, conflict.input).ok_or("no_deposit_conflict")?;
        require(spender.txid.to_protocol() != outpoint.txid, "no_deposit_conflict")?;
        self.vaults.unfunded.remove(&outpoint);
        self.vaults.used_indexes.remove(&conflict.vault_index);
        Ok(())
    }

    /// Returns the signers. Only the first certificate of a batch needs their signatures.
    fn verify_batch(&mut self, certificate: &VaultCertificate) -> RuleResult<Arc<[Address]>> {
        let VaultCertificate { statement, signatures, .. } = certificate;
        require(certificate.is_well_formed(), "malformed_certificate")?;
        let roster = self.seats.rosters.get(statement.base_height.0 as usize);
        let roster = roster.ok_or("height_not_imported")?;
        let expiry = statement.base_height.add_blocks(self.parameters.certificate_lifetime);
        let deposit = self.vaults.unregistered.get(&certificate.vault.outpoint);
        let is_funded_in_time =
            deposit.and_then(|(_, height)| *height).is_some_and(|it| it <= expiry);
        let seated = self.list_seated(Role::CosigningWatcher);
        let is_guarded = roster.live_watchers.iter().all(|watcher| seated.contains(watcher));
        let is_usable = self.get_execution_height() <= expiry || (is_funded_in_time && is_guarded);
        let added = self.list_later_watchers(
            statement.base_height,
            self.subtract_admission_delay(self.get_execution_height()),
        );
        let is_superseded = self.era > Era::One && added.iter().any(|it| seated.contains(it));
        require(is_usable && !is_superseded, "certificate_expired")?;
        let digest = statement.compute_signed_digest(&self.network_id);
        if let Some(signers) = self.vaults.batch_signers.get(&digest) {
            return Ok(signers.clone());
        }
        require(roster.count_signing_watchers(signatures)? > 0, "no_watcher")?;
        let signers: Arc<[_]> = signatures.iter().map(|(signer, _)| *signer).collect();
        let members: Vec<_> =
            signers.iter().map(|signer| self.members.claimants[signer].member.clone()).collect();
        require(Member::hash_signer_set(&members) == statement.signer_set, "signer_set_mismatch")?;
        verify_signatures(signatures, digest)?;
        self.vaults.batch_signers.insert(digest, signers.clone());
        Ok(signers)
    }

    pub(super) fn import_deposit(&mut self, deposit: &ChainTransaction, vault_count: usize) {
        for (vout, output) in (0..).zip(&deposit.transaction.output).take(vault_count) {
            let (outpoint, output) =
                (OutPoint { txid: deposit.txid.to_protocol(), vout }, output.to_protocol());
            match self.vaults.unfunded.get(&outpoint) {
                Some(record) if self.is_of_earlier_era(record.vault.index) => {}
                Some(record) if funds_vault(&output, &record.vault) => self.credit_vault(outpoint),
                None if output.get_key().is_some() => {
                    let height = (self.era > Era::One).then_some(deposit.height);
                    self.vaults.unregistered.insert(outpoint, (output, height));
                }
                _ => {}
            }
        }
    }

    fn credit_vault(&mut self, outpoint: OutPoint) {
        let Some(record) = self.vaults.unfunded.remove(&outpoint) else { return };
        let Vault { index, amount, recipient, purpose, .. } = record.vault;
        let debt = match (purpose, self.members.claimants.get_mut(&recipient)) {
            (DepositPurpose::Allocation, _) => &mut self.unfunded_allocation,
            (DepositPurpose::Stake, Some(claimant)) => {
                claimant.stake += claimant.unfunded_stake.min(amount.0);
                &mut claimant.unfunded_stake
            }
            _ => &mut 0,
        };
        let excess = amount.0.saturating_sub(*debt);
        *debt -= amount.0 - excess;
        self.credit_account(recipient, excess);
        self.vaults.live_indexes.insert(outpoint, index);
        self.vaults.live.insert(index, record);
        if self.era > Era::One {
            self.vaults.record_free_vault(index);
        }
        self.open_if_funded();
    }

    pub(super) fn redeem_vaults(
        &mut self,
        claimant: Address,
        indexes: &[VaultIndex],
    ) -> RuleResult {
        let record = self.members.claimants.get(&claimant).ok_or("not_a_member")?;
        require(record.status != Status::Slashed, "wrong_status")?;
        require((1..=MAX_REDEEM_VAULTS).contains(&indexes.len()), "redeem_count_out_of_range")?;
        let Member { claim_root, claim_key, .. } = record.member;
        let mut free_indexes = Vec::new();
        for index in indexes {
            let is_free = self.vaults.live.get(index).is_some_and(|it| it.assignment.is_none());
            if is_free && !free_indexes.contains(index) {
                free_indexes.push(*index);
            }
        }
        let min_count = if self.era == Era::One { indexes.len() } else { 1 };
        require(free_indexes.len() >= min_count, "vault_not_free")?;
        let mut total = 0;
        for &index in &free_indexes {
            let record = &self.vaults.live[&index];
            require(record.signers.contains(&claimant), "not_a_signer")?;
            require(!self.claims.used_leaves.contains(&(claim_root, index)), "already_claimed")?;
            require(!self.vaults.list_assignees(index).contains(&claimant), "already_claimed")?;
            total += record.vault.amount.0;
        }
        self.debit_account(claimant, total)?;
        let timeout = self.parameters.inclusion_timeout + 2 * self.parameters.claim_timeout;
        let deadline = (self.era > Era::One).then(|| self.height.add_blocks(timeout));
        if let Some(height) = deadline {
            self.vaults.assignment_deadlines.entry(height).or_default().extend(&free_indexes);
        }
        let lag_blocks =
            if self.route == Route::Logged { self.parameters.get_finality_depth() } else { 0 };
        let height = self.height.add_blocks(lag_blocks);
        for index in free_indexes {
            let is_rollover = self.needs_rollover(&self.vaults.live[&index].signers);
            let assignment = Some(Assignment { claimant, is_rollover, height, deadline });
            self.vaults.live.entry(index).and_modify(|record| record.assignment = assignment);
            self.claims.entitlements.insert((claim_root, index), (claim_key, self.origin));
        }
        Ok(())
    }

    fn needs_rollover(&self, signers: &[Address]) -> bool {
        let fault_count = self.get_committee().get_operators().len().saturating_sub(1) / 3;
        let operators = self.list_seated(Role::Operator);
        let watchers = self.list_seated(Role::CosigningWatcher);
        signers.iter().filter(|signer| operators.contains(signer)).count() <= 2 * fault_count
            || self.era > Era::One && !watchers.iter().any(|watcher| signers.contains(watcher))
    }

    /// Frees one vault whose assignment expires at `height`. Returns `false` if there is none.
    pub(super) fn expire_assignment(&mut self, height: BaseHeight) -> bool {
        let vaults = &mut self.vaults;
        let index = vaults.assignment_deadlines.get(&height).and_then(VecDeque::front).copied();
        let Some(index) = index else { return false };
        let claimant = vaults.take_assignment(index).map(|assignment| assignment.claimant);
        vaults.expired_assignees.entry(index).or_default().extend(claimant);
        vaults.record_free_vault(index);
        true
    }

    pub(super) fn is_stake_locked(&self, signer: &Address) -> bool {
        let unfunded = self
            .vaults
            .unfunded
            .values()
            .filter(|it| self.era > Era::One && it.vault.index >= self.upgrades.era_1_end);
        (self.vaults.live.values().chain(unfunded)).any(|record| record.signers.contains(signer))
    }

    /// Refunds `claimant` if it is debited for the vault, and frees the vault if it is its assignee.
    pub(super) fn cancel_assignment(&mut self, index: VaultIndex, claimant: Address) {
        if !self.vaults.list_assignees(index).contains(&claimant) {
            return;
        }
        if self.vaults.live[&index].get_assignee() == Some(claimant) {
            self.vaults.take_assignment(index);
            if self.era > Era::One {
                self.vaults.record_free_vault(index);
            }
        }
        let expired = self.vaults.expired_assignees.entry(index);
        expired.and_modify(|assignees| assignees.retain(|it| *it != claimant));
        self.credit_account(claimant, self.vaults.live[&index].vault.amount.0);
    }

    /// Returns whether the vault had been credited.
    pub(super) fn remove_swept_vault(&mut self, outpoint: OutPoint) -> bool {
        self.vaults.unregistered.remove(&outpoint);
        self.vaults.unfunded.remove(&outpoint);
        let Some(index) = self.vaults.live_indexes.remove(&outpoint) else { return false };
        for assignee in self.vaults.list_assignees(index) {
            self.close_swept_claim(assignee, index);
            self.cancel_assignment(index, assignee);
        }
        self.vaults.live.remove(&index).is_some()
    }

    pub(super) fn spend_vault(&mut self, outpoint: OutPoint, spender: &ChainTransaction) {
        self.vaults.unregistered.remove(&outpoint);
        let Some(index) = self.vaults.live_indexes.remove(&outpoint) else { return };
        let assignees = self.vaults.list_assignees(index);
        let assignment = self.vaults.take_assignment(index);
        self.vaults.expired_assignees.remove(&index);
        let Some(record) = self.vaults.live.remove(&index) else { return };
        let recipient = self.close_repaid_claim(&record.vault, spender).or_else(|| {
            assignees.iter().copied().rfind(|it| self.is_release(&record.vault, it, spender))
        });
        if recipient.is_none() {
            record.signers.iter().for_each(|signer| self.slash_member(*signer));
        }
        for assignee in assignees.into_iter().filter(|it| Some(*it) != recipient) {
            self.credit_account(assignee, record.vault.amount.0);
        }
        let assignment = assignment.filter(|it| Some(it.claimant) == recipient);
        let Some(Assignment { claimant, is_rollover, height, .. }) = assignment else { return };
        self.repayment_blocks.push(self.height.count_blocks_since(height));
        let mut leavers = record.signers.to_vec();
        leavers.retain(|signer| matches!(self.members.claimants[signer].status, Status::Left(_)));
        if is_rollover && !leavers.contains(&claimant) {
            let fee = self.limit_reward(self.parameters.rollover_fee.0, record.vault.amount);
            self.charge_stakes(&leavers, claimant, fee, StakeLevel::RolloverFloor);
        }
    }
}

fn funds_vault(output: &TxOut, vault: &Vault) -> bool {
    *output == TxOut::to_key(vault.key, vault.amount)
}
