//! What a wallet decides about its deposit, and the transaction that follows from it.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tovana_protocol::base::{OutPoint, OutputKey, SEQUENCE_FINAL, Tag, Transaction, TxIn, TxOut};
use tovana_protocol::graph::VAULT_INDEX_COUNT;
use tovana_protocol::{
    Address, Amount, DepositPurpose, Digest, Domain, MAX_COSIGNING_WATCHERS, NetworkId, Parameters,
    SWEEP_DELAY_BLOCKS, Vault, VaultIndex,
};

use super::DepositError;
use crate::SignerSet;

pub const MAX_DEPOSIT_INPUTS: usize = 64;
pub const MAX_DEPOSIT_VAULTS: u32 = 64;

/// The fee is what the inputs hold beyond `amount` and `change_amount`.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct DepositTerms {
    pub inputs: Vec<OutPoint>,
    /// Split into vaults of at most `max_vault_amount`.
    pub amount: Amount,
    pub recipient: Address,
    pub purpose: DepositPurpose,
    pub change_key: OutputKey,
    /// The output exists even if this is 0, because only a child can raise the fee.
    pub change_amount: Amount,
}

/// Returns the least amount from `amount` on whose last vault holds at least `minimum`.
pub fn round_up_last_vault(amount: Amount, parameters: &Parameters, minimum: Amount) -> Amount {
    match Amount(amount.0 % parameters.max_vault_amount.0) {
        Amount::ZERO => amount,
        last_amount => amount.saturating_add(minimum.saturating_sub(last_amount)),
    }
}

/// Refuses a deposit with a vault that would cost more to claim than it holds.
pub fn check_last_vault(
    amount: Amount,
    parameters: &Parameters,
    minimum: Amount,
) -> Result<(), DepositError> {
    let valid_amount = round_up_last_vault(amount, parameters, minimum);
    if valid_amount != amount {
        return Err(DepositError::SmallVault { amount, minimum, valid_amount });
    }
    Ok(())
}

impl DepositTerms {
    /// Checks the limits of a wallet's terms, and returns the number of vaults.
    pub fn count_vaults(&self, parameters: &Parameters) -> Result<u32, DepositError> {
        self.check_limits(parameters, MAX_DEPOSIT_INPUTS)
    }

    /// The same for a coordinator's terms, whose inputs may end with permits.
    pub(crate) fn count_proposed_vaults(
        &self,
        parameters: &Parameters,
    ) -> Result<u32, DepositError> {
        self.check_limits(parameters, MAX_DEPOSIT_INPUTS + MAX_COSIGNING_WATCHERS)
    }

    /// Returns the number of vaults of terms that are known to be within the limits.
    pub fn get_vault_count(&self, parameters: &Parameters) -> u32 {
        self.amount.0.div_ceil(parameters.max_vault_amount.0) as u32
    }

    fn check_limits(
        &self,
        parameters: &Parameters,
        max_input_count: usize,
    ) -> Result<u32, DepositError> {
        if !(1..=max_input_count).contains(&self.inputs.len()) {
            return Err(DepositError::InputCount(self.inputs.len()));
        }
        let mut seen = BTreeSet::new();
        if let Some(input) = self.inputs.iter().find(|input| !seen.insert(**input)) {
            return Err(DepositError::DuplicateInput(*input));
        }
        let vault_amount = parameters.max_vault_amount.0;
        let limit = Amount(vault_amount.saturating_mul(MAX_DEPOSIT_VAULTS.into()));
        if self.amount == Amount::ZERO || self.amount > limit {
            return Err(DepositError::Amount { amount: self.amount, limit });
        }
        Ok(self.get_vault_count(parameters))
    }

    /// Returns the unsigned transaction and its vaults, whose indexes start at `first_index`.
    ///
    /// The tag makes the txid commit to every field of the vaults. So an aborted attempt leaves
    /// signatures only for a transaction that the wallet never signs.
    pub fn build_deposit(
        &self,
        network_id: &NetworkId,
        parameters: &Parameters,
        signers: &SignerSet,
        first_index: VaultIndex,
    ) -> Result<(Transaction, Vec<Vault>), DepositError> {
        let vault_count = self.count_proposed_vaults(parameters)?;
        if first_index.0 > VAULT_INDEX_COUNT - vault_count {
            return Err(DepositError::IndexOutOfRange(first_index));
        }
        let key = signers.get_vault_key();
        let limit = parameters.max_vault_amount.0;
        let get_amount = |vout: u32| Amount(limit.min(self.amount.0 - limit * u64::from(vout)));
        let (recipient, purpose) = (self.recipient, self.purpose);
        let committed = (network_id, first_index, recipient, purpose, signers.get_digest());
        let mut inputs: Vec<_> =
            self.inputs.iter().map(|it| TxIn::new(*it, SEQUENCE_FINAL)).collect();
        let (anchor, tag) = if purpose == DepositPurpose::Sweep {
            inputs[0].sequence = SWEEP_DELAY_BLOCKS;
            (
                TxOut::to_anchor(),
                Tag::Sweep { first_index, vault_count: vault_count as u16, recipient },
            )
        } else {
            let terms = Digest::hash_value(Domain::DepositTerms, &committed);
            let change = TxOut::to_key(self.change_key, self.change_amount);
            (change, Tag::Deposit { vault_count: vault_count as u16, terms })
        };
        let outputs = (0..vault_count)
            .map(|vout| TxOut::to_key(key, get_amount(vout)))
            .chain([anchor, tag.to_output()]);
        let transaction = Transaction::new(inputs, outputs.collect());
        let txid = transaction.compute_txid();
        let vaults = (0..vault_count).map(|vout| Vault {
            index: VaultIndex(first_index.0 + vout),
            outpoint: OutPoint { txid, vout },
            key,
            amount: get_amount(vout),
            recipient,
            purpose,
        });
        Ok((transaction, vaults.collect()))
    }
}
