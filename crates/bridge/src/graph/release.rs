//! Release: each vault's signers sign its input jointly, and the assignee signs the leaves.

use std::sync::Arc;

use bitcoin::{TapSighashType, Transaction};
use tovana_keys::key_path::{build_witness, compute_sighashes};
use tovana_keys::{BaseKey, ToBitcoin};
use tovana_protocol::base::TxOut;
use tovana_protocol::graph::release::build_release;
use tovana_protocol::{Member, Signature, Vault};

use super::build_connector_output;
use crate::SignerSet;
use crate::joint::Group;

/// Every signature covers all inputs and outputs. Otherwise anyone could spend a leaf without its
/// vault, and leave the assignee with no Claim.
pub struct Release {
    transaction: Transaction,
    groups: Vec<Group>,
    leaf_sighashes: Vec<[u8; 32]>,
}

impl Release {
    /// Adjacent vaults of one signer set share a group.
    pub fn new(vaults: Vec<(Vault, Arc<SignerSet>)>, assignee: &Member) -> Option<Self> {
        let (vaults, signer_sets): (Vec<_>, Vec<_>) = vaults.into_iter().unzip();
        let transaction = build_release(&vaults, assignee)?.to_bitcoin();
        let spent: Vec<_> = (vaults.iter())
            .map(|vault| TxOut::to_key(vault.key, vault.amount).to_bitcoin())
            .chain(vaults.iter().map(|_| build_connector_output(assignee.claim_key)))
            .collect();
        let mut sighashes = compute_sighashes(&transaction, &spent).into_iter();
        let groups = (signer_sets.chunk_by(|left, right| left.get_digest() == right.get_digest()))
            .map(|sets| Group {
                signers: sets[0].clone(),
                sighashes: sighashes.by_ref().take(sets.len()).collect(),
            })
            .collect();
        Some(Self { transaction, groups, leaf_sighashes: sighashes.collect() })
    }

    pub fn get_groups(&self) -> &[Group] {
        &self.groups
    }

    /// `vault_signatures` is the result of a joint session over [`Self::get_groups`].
    pub fn sign(self, vault_signatures: Vec<Vec<Signature>>, claim_key: &BaseKey) -> Transaction {
        let Self { mut transaction, leaf_sighashes, .. } = self;
        let signatures = (vault_signatures.into_iter().flatten())
            .chain(leaf_sighashes.into_iter().map(|sighash| claim_key.sign_sighash(sighash)));
        for (input, signature) in transaction.input.iter_mut().zip(signatures) {
            input.witness = build_witness(&signature, TapSighashType::Default);
        }
        transaction
    }
}
