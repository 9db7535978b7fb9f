//! A wallet's request, with the proof of ownership that lets a node budget requests by coin.
//!
//! Each proof signs `SHA-256(0x28 || network_id || Borsh(terms))`.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tovana_keys::BaseKey;
use tovana_keys::key_path::verify_signature;
use tovana_protocol::base::TxOut;
use tovana_protocol::{Amount, DepositPurpose, Digest, Domain, NetworkId, Signature};

use super::{DepositError, DepositTerms};

#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct DepositRequest {
    pub terms: DepositTerms,
    /// For each input, a BIP 340 signature of the terms by its taproot output key.
    pub ownership_proofs: Vec<Signature>,
}

impl DepositRequest {
    /// `key` must own every input.
    pub fn sign(network_id: &NetworkId, terms: DepositTerms, key: &BaseKey) -> Self {
        let proof = key.sign_sighash(terms.compute_signed_digest(network_id).0);
        Self { ownership_proofs: vec![proof; terms.inputs.len()], terms }
    }

    /// Checks that the requester owns `coins`, which hold enough. They are the outputs that the
    /// inputs name, in order.
    pub fn verify(&self, network_id: &NetworkId, coins: &[TxOut]) -> Result<(), DepositError> {
        let DepositTerms { inputs, amount, change_amount, .. } = &self.terms;
        if self.terms.purpose == DepositPurpose::Sweep {
            return Err(DepositError::SweepRequested);
        }
        let (proof_count, input_count) = (self.ownership_proofs.len(), inputs.len());
        if proof_count != input_count {
            return Err(DepositError::ProofCount { proof_count, input_count });
        }
        let message = self.terms.compute_signed_digest(network_id).0;
        let mut total = Amount::ZERO;
        for (index, (input, proof)) in inputs.iter().zip(&self.ownership_proofs).enumerate() {
            let is_owned = |coin: &&TxOut| {
                coin.get_key().is_some_and(|key| verify_signature(key, message, proof))
            };
            let coin =
                coins.get(index).filter(is_owned).ok_or(DepositError::InvalidProof(*input))?;
            total = total.saturating_add(coin.amount);
        }
        match amount.checked_add(*change_amount) {
            Some(required) if required <= total => Ok(()),
            _ => Err(DepositError::Unfunded { total, amount: *amount, change: *change_amount }),
        }
    }
}

impl DepositTerms {
    pub fn compute_signed_digest(&self, network_id: &NetworkId) -> Digest {
        Digest::hash_value(Domain::DepositRequest, &(network_id, self))
    }
}
