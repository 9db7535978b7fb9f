//! All that a participant needs once it has signed the commit: the means to finish, and to abort.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_keys::ToBitcoin;
use tovana_keys::key_path::{build_witness, compute_sighashes, verify_signature};
use tovana_protocol::base::{OutPoint, Transaction, TxOut, Txid};
use tovana_protocol::{Address, Amount, BaseHeight, DecodeError, Signature, UpgradeTerms};

use crate::Coin;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Decision {
    pub terms: UpgradeTerms,
    pub commit_txid: Txid,
    /// The height of the pause.
    pub start_height: BaseHeight,
    /// The inputs of the commit.
    pub coins: BTreeMap<Address, Coin>,
    pub sweeps: Vec<SignedSweep>,
    pub(crate) commit: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedSweep {
    /// The sweep is valid for as long as this vault exists.
    pub first_old_vault: OutPoint,
    transaction: Vec<u8>,
    signatures: Vec<Signature>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Committed,
    Aborted,
}

impl Decision {
    /// `find_spender` returns the final transaction that spends an output.
    pub fn find_outcome(&self, find_spender: impl Fn(OutPoint) -> Option<Txid>) -> Option<Outcome> {
        let txid = self.coins.values().find_map(|coin| find_spender(coin.outpoint))?;
        Some(if txid == self.commit_txid { Outcome::Committed } else { Outcome::Aborted })
    }

    /// Whether none of its sweeps can confirm any more.
    pub fn is_obsolete(&self, find_spender: impl Fn(OutPoint) -> Option<Txid>) -> bool {
        self.find_outcome(&find_spender) == Some(Outcome::Aborted)
            || self.sweeps.iter().all(|sweep| find_spender(sweep.first_old_vault).is_some())
    }

    /// Returns the signed commit, or `None` unless `signatures` has a valid one for each coin.
    pub fn complete_commit(&self, signatures: &[Signature]) -> Option<bitcoin::Transaction> {
        let messages =
            self.coins.values().zip(self.compute_commit_sighashes().ok()?).zip(signatures);
        let valid = messages
            .filter(|((coin, sighash), signature)| verify_signature(coin.key, *sighash, signature));
        (valid.count() == self.coins.len()).then(|| add_witnesses(&self.commit, signatures).ok())?
    }

    pub(crate) fn compute_commit_sighashes(&self) -> Result<Vec<[u8; 32]>, DecodeError> {
        let build_coin = |coin: &Coin| TxOut::to_key(coin.key, Amount::ZERO).to_bitcoin();
        let spent: Vec<_> = self.coins.values().map(build_coin).collect();
        Ok(compute_sighashes(&Transaction::decode(&self.commit)?.to_bitcoin(), &spent))
    }
}

impl SignedSweep {
    pub(crate) fn new(transaction: &Transaction, signatures: Vec<Signature>) -> Self {
        let first_old_vault = transaction.inputs[1].previous_output;
        Self { first_old_vault, transaction: transaction.encode(), signatures }
    }

    /// `spent` has the output that each input spends.
    pub fn verify_signatures(&self, spent: &[TxOut]) -> bool {
        let Ok(transaction) = Transaction::decode(&self.transaction) else { return false };
        let outputs: Vec<_> = spent.iter().map(ToBitcoin::to_bitcoin).collect();
        transaction.inputs.get(1).is_some_and(|it| it.previous_output == self.first_old_vault)
            && [spent.len(), self.signatures.len()] == [transaction.inputs.len(); 2]
            && (compute_sighashes(&transaction.to_bitcoin(), &outputs).into_iter())
                .zip(spent.iter().zip(&self.signatures))
                .all(|(sighash, (output, signature))| {
                    output.get_key().is_some_and(|key| verify_signature(key, sighash, signature))
                })
    }

    pub fn to_transaction(&self) -> Result<bitcoin::Transaction, DecodeError> {
        add_witnesses(&self.transaction, &self.signatures)
    }
}

fn add_witnesses(
    encoded: &[u8],
    signatures: &[Signature],
) -> Result<bitcoin::Transaction, DecodeError> {
    let mut transaction = Transaction::decode(encoded)?.to_bitcoin();
    for (input, signature) in transaction.input.iter_mut().zip(signatures) {
        input.witness = build_witness(signature, bitcoin::TapSighashType::Default);
    }
    Ok(transaction)
}
