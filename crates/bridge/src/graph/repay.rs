//! Repay: all signers presign the vault input, and the claimant signs the others.

use bitcoin::{TapSighashType, Transaction};
use tovana_keys::key_path::{build_witness, compute_sighash};
use tovana_keys::{BaseKey, ToBitcoin};
use tovana_protocol::base::TxOut;
use tovana_protocol::graph::repay::{
    CONNECTOR_INPUT_INDEX, ClaimTerms, VAULT_INPUT_INDEX, build_repay,
};
use tovana_protocol::{Member, Signature, Vault};

use super::{build_connector_output, compute_claim_txid};

/// Commits to what `SIGHASH_ALL` does: all inputs, the timelock and the outputs.
const SIGHASH_TYPE: TapSighashType = TapSighashType::Default;

pub(crate) struct Repay {
    transaction: Transaction,
    spent: Vec<bitcoin::TxOut>,
}

impl Repay {
    pub fn new(vault: &Vault, claimant: &Member, terms: ClaimTerms) -> Option<Self> {
        let claim_txid = compute_claim_txid(&claimant.get_claim_tree(), vault.index)?;
        let repay = build_repay(vault, claim_txid, claimant, terms);
        let mut spent = vec![TxOut::to_key(vault.key, vault.amount).to_bitcoin()];
        spent.resize(repay.inputs.len(), build_connector_output(claimant.claim_key));
        Some(Self { transaction: repay.to_bitcoin(), spent })
    }

    /// Returns the message of the MuSig2 signature.
    pub fn compute_vault_sighash(&self) -> [u8; 32] {
        compute_sighash(&self.transaction, VAULT_INPUT_INDEX, &self.spent, SIGHASH_TYPE)
    }
}

/// Completes the Repay that `vault_signature` presigned.
pub fn sign_repay(
    vault: &Vault,
    claimant: &Member,
    terms: ClaimTerms,
    vault_signature: &Signature,
    claim_key: &BaseKey,
) -> Option<Transaction> {
    let Repay { mut transaction, spent } = Repay::new(vault, claimant, terms)?;
    transaction.input[VAULT_INPUT_INDEX].witness = build_witness(vault_signature, SIGHASH_TYPE);
    for input_index in CONNECTOR_INPUT_INDEX..spent.len() {
        claim_key.sign_input(&mut transaction, input_index, &spent);
    }
    Some(transaction)
}
