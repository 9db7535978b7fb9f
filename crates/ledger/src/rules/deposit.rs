//! Deposits. A vault is credited once the ledger has both its certificate and its finalized output,
//! in either order. An output is imported once and holds one vault, so it is credited once.

use alloc::vec::Vec;

use tovana_protocol::base::{OutPoint, Transaction, TxOut};
use tovana_protocol::graph::VAULT_INDEX_COUNT;
use tovana_protocol::{
    Address, Amount, BaseHeight, DepositConflict, DepositPurpose, Digest, Member, Vault,
    VaultCertificate, VaultIndex,
};
use tovana_state::Store;

use crate::import::TaggedTransaction;
use crate::ledger::Route;
use crate::storage::{
    MEMBERS, NEXT_VAULT_INDEX, SIGNER_SETS, TOTALS, VAULT_LISTS, VAULT_OUTPUTS, VAULTS,
    VERIFIED_BATCHES,
};
use crate::{
    EntryKind, Event, Host, Ledger, LedgerError, Pool, Queries, SignerSet, VaultList, VaultOutput,
    VaultRecord, VaultStatus,
};

impl<S: Store, H: Host> Ledger<'_, S, H> {
    pub(crate) fn register_vault(
        &mut self,
        certificate: &VaultCertificate,
        route: Route,
    ) -> Result<(), LedgerError> {
        let vault = &certificate.vault;
        self.check_vault(vault)?;
        let (is_deposited, deposit_height) = match VAULT_OUTPUTS.get(self.store, &vault.outpoint) {
            None => (false, None),
            Some(VaultOutput::Deposited { key, amount, height })
                if (key, amount) == (vault.key, vault.amount) =>
            {
                (true, height)
            }
            Some(_) => return Err(LedgerError::VaultOutpointConflict(vault.outpoint)),
        };
        self.accept_batch(certificate, route, deposit_height)?;

        let (signer_set, status) = (certificate.statement.signer_set, VaultStatus::Registered);
        let record = VaultRecord { vault: vault.clone(), signer_set, status };
        VAULTS.set(self.store, &vault.index, &record);
        VAULT_LISTS.push_back(self.store, VaultList::Registered, vault.index);
        VAULT_OUTPUTS.set(self.store, &vault.outpoint, &VaultOutput::Registered(vault.index));
        NEXT_VAULT_INDEX
            .update(self.store, |next| *next = VaultIndex(vault.index.0 + 1).max(*next));
        if self.config.rules.locks_stakes_at_registration() {
            self.count_live_vault(&signer_set, 1);
        }
        self.host.emit_event(Event::VaultRegistered { vault: vault.clone() });
        if is_deposited {
            self.credit_vault(record);
        }
        Ok(())
    }

    /// A registration has no timeout, because a funded vault must always be credited.
    pub(crate) fn cancel_registration(
        &mut self,
        conflict: &DepositConflict,
        route: Route,
    ) -> Result<(), LedgerError> {
        let DepositConflict { vault_index, input, position, .. } = *conflict;
        let ref record @ VaultRecord { ref vault, signer_set, .. } =
            (self.store.get_vault(vault_index))
                .filter(|record| record.status == VaultStatus::Registered)
                .ok_or(LedgerError::VaultNotRegistered(vault_index))?;
        let error = LedgerError::NoDepositConflict { vault_index, input };
        let is_deposit_input = Transaction::decode(&conflict.deposit)
            .is_ok_and(|it| it.compute_txid() == vault.outpoint.txid && it.spends_output(input));
        if !is_deposit_input {
            return Err(error);
        }
        let spender = self.read_proved_transaction(position, route)?;
        if !spender.transaction.spends_output(input) || spender.get_txid() == vault.outpoint.txid {
            return Err(error);
        }
        VAULTS.remove(self.store, &vault_index);
        VAULT_LISTS.remove(self.store, VaultList::Registered, vault_index);
        VAULT_OUTPUTS.remove(self.store, &vault.outpoint);
        if self.locks_stakes(record) {
            self.count_live_vault(&signer_set, -1);
        }
        Ok(())
    }

    pub(crate) fn record_deposit(
        &mut self,
        tagged: &TaggedTransaction,
        output: &TxOut,
        output_index: usize,
    ) {
        let Some(key) = output.get_key() else { return };
        let height = self.config.rules.tolerates_outages().then_some(tagged.position.height);
        let deposit = VaultOutput::Deposited { key, amount: output.amount, height };
        let outpoint = OutPoint { txid: tagged.get_txid(), vout: output_index as u32 };
        match VAULT_OUTPUTS.get(self.store, &outpoint) {
            None => VAULT_OUTPUTS.set(self.store, &outpoint, &deposit),
            Some(VaultOutput::Registered(index)) if index >= self.store.get_first_vault_index() => {
                let record = VAULTS.get(self.store, &index);
                if let Some(record) = record
                    && (record.vault.key, record.vault.amount) == (key, output.amount)
                {
                    self.credit_vault(record);
                }
            }
            _ => {}
        }
    }

    fn check_vault(&mut self, vault: &Vault) -> Result<(), LedgerError> {
        let limit = self.config.parameters.max_vault_amount;
        let mut minimum = self.config.rules.get_fees().min_vault_amount;
        // The last part of what genesis lists may have any size.
        if minimum == Amount::ZERO || !self.store.is_open() {
            minimum = Amount(1);
        }
        if !(minimum..=limit).contains(&vault.amount) {
            return Err(LedgerError::VaultAmountOutOfRange {
                amount: vault.amount,
                minimum,
                limit,
            });
        }
        if vault.index.0 >= VAULT_INDEX_COUNT {
            return Err(LedgerError::VaultIndexOutOfRange(vault.index));
        }
        if vault.index < self.store.get_first_vault_index() {
            return Err(LedgerError::VaultOfEarlierEra(vault.index));
        }
        if VAULTS.contains(self.store, &vault.index) {
            return Err(LedgerError::VaultRegistered(vault.index));
        }
        match vault.purpose {
            DepositPurpose::Balance if self.config.rules.requires_permits() => Ok(()),
            DepositPurpose::Balance => self.check_open(),
            DepositPurpose::Stake | DepositPurpose::Allocation => Ok(()),
            DepositPurpose::Sweep => Err(LedgerError::MalformedCertificate),
        }
    }

    /// Verifies the signers of a batch at its first vault, and remembers them for the others.
    fn accept_batch(
        &mut self,
        certificate: &VaultCertificate,
        route: Route,
        deposit_height: Option<BaseHeight>,
    ) -> Result<(), LedgerError> {
        if !certificate.is_well_formed() {
            return Err(LedgerError::MalformedCertificate);
        }
        let statement = &certificate.statement;
        let (height, imported) = (statement.base_height, self.store.get_imported_height());
        let execution_height = self.get_execution_height(route);
        let is_usable = self.store.is_certificate_usable(height, execution_height, deposit_height);
        let roster =
            self.store.get_roster(height).filter(|_| is_usable).ok_or(if height < imported {
                LedgerError::CertificateExpired { height, imported }
            } else {
                LedgerError::HeightNotImported { height, imported }
            })?;
        let digest = statement.compute_signed_digest(&self.config.network_id);
        if VERIFIED_BATCHES.contains(self.store, &digest) {
            return Ok(());
        }
        let signers: Vec<_> = certificate.signatures.iter().map(|(signer, _)| *signer).collect();
        roster.check_signers(&signers)?;
        if self.hash_signer_set(&signers) != statement.signer_set {
            return Err(LedgerError::SignerSetMismatch);
        }
        for (signer, signature) in &certificate.signatures {
            self.check_signature(signer, &digest, signature)?;
        }
        VERIFIED_BATCHES.set(self.store, &digest, &());
        if !SIGNER_SETS.contains(self.store, &statement.signer_set) {
            let signer_set = SignerSet { signers, live_vault_count: 0 };
            SIGNER_SETS.set(self.store, &statement.signer_set, &signer_set);
        }
        Ok(())
    }

    pub(super) fn hash_signer_set(&self, signers: &[Address]) -> Digest {
        let records = signers.iter().filter_map(|signer| self.store.get_member(signer));
        Member::hash_signer_set(&records.map(|record| record.member).collect::<Vec<_>>())
    }

    fn credit_vault(&mut self, mut record: VaultRecord) {
        let vault = record.vault.clone();
        let mut totals = TOTALS.get(self.store);
        // This one check keeps every balance and pool from overflowing.
        if totals.sum_backing().and_then(|sum| sum.checked_add(vault.amount)).is_none() {
            return;
        }
        let was_funded = totals.is_funded();
        let (stake, allocation) = match vault.purpose {
            DepositPurpose::Balance | DepositPurpose::Sweep => (Amount::ZERO, Amount::ZERO),
            DepositPurpose::Stake => (self.fund_stake(&vault), Amount::ZERO),
            DepositPurpose::Allocation => {
                (Amount::ZERO, totals.unfunded_allocation.min(vault.amount))
            }
        };
        let excess = vault.amount.saturating_sub(stake).saturating_sub(allocation);
        totals.vaults = totals.vaults.saturating_add(vault.amount);
        totals.stakes = totals.stakes.saturating_add(stake);
        totals.unfunded_stakes = totals.unfunded_stakes.saturating_sub(stake);
        totals.unfunded_allocation = totals.unfunded_allocation.saturating_sub(allocation);
        totals.reserve = totals.reserve.saturating_add(excess);
        TOTALS.set(self.store, &totals);
        self.credit_account(&vault.recipient, excess, Pool::Reserve, EntryKind::Deposit);

        VAULT_OUTPUTS.set(self.store, &vault.outpoint, &VaultOutput::Credited(vault.index));
        self.set_vault_status(&mut record, VaultStatus::Free);
        if !self.config.rules.locks_stakes_at_registration() {
            self.count_live_vault(&record.signer_set, 1);
        }
        self.host.emit_event(Event::DepositCredited { vault });
        if !was_funded && totals.is_funded() {
            self.host.emit_event(Event::LedgerOpened);
        }
    }

    /// Returns the part of the vault that its recipient still owed as a stake.
    fn fund_stake(&mut self, vault: &Vault) -> Amount {
        let funded = MEMBERS.update(self.store, &vault.recipient, |record| {
            let amount = record.unfunded_stake.min(vault.amount);
            record.unfunded_stake = record.unfunded_stake.saturating_sub(amount);
            record.stake = record.stake.saturating_add(amount);
            amount
        });
        funded.unwrap_or_default()
    }
}
