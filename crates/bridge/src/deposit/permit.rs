//! A permit: a zero-value output under a cosigning watcher's claim key.
//!
//! In era 2 a deposit spends one permit of each watcher that signs its vaults. So a watcher decides
//! whether a vault can be funded at all, and ends that by spending the permit in another way.

use bitcoin::{TapSighashType, Transaction, TxOut, Witness};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tovana_keys::key_path::{build_witness, compute_sighash, verify_signature};
use tovana_keys::{BaseKey, ToBitcoin, ToProtocol};
use tovana_protocol::base::{self, OutPoint, OutputKey};
use tovana_protocol::{Amount, Signature};

/// The watcher need not look up the wallet's coins. With other inputs, the signature gives a
/// transaction with another txid, which ends the deposit and costs its sender the whole amount.
const SIGHASH_TYPE: TapSighashType = TapSighashType::AllPlusAnyoneCanPay;

/// A cosigning watcher's input of a deposit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct SignedPermit {
    pub outpoint: OutPoint,
    /// By the watcher's claim key, with `SIGHASH_ALL | SIGHASH_ANYONECANPAY`.
    pub signature: Signature,
}

pub fn build_permit_output(claim_key: OutputKey) -> TxOut {
    base::TxOut::to_key(claim_key, Amount::ZERO).to_bitcoin()
}

impl SignedPermit {
    /// The caller must know that `outpoint` is a permit, because `claim_key` also owns the claim
    /// tree. Returns `None` if `deposit` does not spend it.
    pub fn sign(deposit: &Transaction, outpoint: OutPoint, claim_key: &BaseKey) -> Option<Self> {
        let sighash = compute_permit_sighash(deposit, outpoint, claim_key.get_output_key())?;
        Some(Self { outpoint, signature: claim_key.sign_sighash(sighash) })
    }

    /// Returns the witness if the signature is valid.
    pub(super) fn verify(&self, deposit: &Transaction, claim_key: OutputKey) -> Option<Witness> {
        let sighash = compute_permit_sighash(deposit, self.outpoint, claim_key)?;
        verify_signature(claim_key, sighash, &self.signature)
            .then(|| build_witness(&self.signature, SIGHASH_TYPE))
    }
}

fn compute_permit_sighash(
    deposit: &Transaction,
    outpoint: OutPoint,
    claim_key: OutputKey,
) -> Option<[u8; 32]> {
    let input_index =
        deposit.input.iter().position(|input| input.previous_output.to_protocol() == outpoint)?;
    let spent = vec![build_permit_output(claim_key); deposit.input.len()];
    Some(compute_sighash(deposit, input_index, &spent, SIGHASH_TYPE))
}
