//! The public keys under which a node takes part in the bridge.

use alloc::string::String;
use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::base::{OutPoint, OutputKey, Transaction, TxOut};
use crate::graph::ClaimTree;
use crate::{Address, Digest, Domain, MusigKey, NetworkId, Signature};

/// The limit for each field of an [`Endpoint`].
pub const MAX_ENDPOINT_BYTES: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Role {
    Operator,
    CosigningWatcher,
}

/// A claimant: an operator or a cosigning watcher.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// Its side account, consensus key and peer identity.
    pub address: Address,
    pub role: Role,
    pub musig_key: MusigKey,
    /// Owns the claim tree, the claim connectors and their anchors.
    pub claim_key: OutputKey,
    /// Receives repayments.
    pub payout_key: OutputKey,
    /// The zero-value output that is the root of the claim tree. It identifies the claimant.
    pub claim_root: OutPoint,
}

/// Where peers and wallets reach a node.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct Endpoint {
    /// The base URL of its HTTP API.
    pub url: String,
    /// The `ip:port` of its consensus listener. A watcher has none.
    pub consensus_address: Option<String>,
}

/// A request for a seat.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct Application {
    pub member: Member,
    pub endpoint: Endpoint,
    /// Empty for an operator. For a cosigning watcher: signatures of
    /// [`Member::compute_approval_digest`] by a quorum of operators and every live cosigning
    /// watcher, in ascending order of address. In era 2 an operator needs those of more than a
    /// third of the seated members.
    pub approvals: Vec<(Address, Signature)>,
}

/// Shows that an applicant owns its `claim_root`.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct RootProof {
    /// The transaction that creates the root, with no witness.
    #[serde(with = "hex")]
    #[cfg_attr(feature = "schema", schemars(with = "String"))]
    pub transaction: Vec<u8>,
    /// Of [`Member::compute_possession_digest`], by `claim_key`.
    pub signature: Signature,
}

impl Member {
    pub fn compute_approval_digest(&self, network_id: &NetworkId) -> Digest {
        Digest::hash_value(Domain::WatcherApproval, &(network_id, self))
    }

    /// Returns what the holder of `musig_key` signs, under BIP 340, to prove that it holds it.
    pub fn compute_possession_digest(&self, network_id: &NetworkId) -> Digest {
        Digest::hash_value(Domain::KeyPossession, &(network_id, self))
    }

    pub fn verify_key_proof(&self, network_id: &NetworkId, key_proof: &Signature) -> bool {
        let [_parity, x_coordinate @ ..] = self.musig_key.0;
        let digest = self.compute_possession_digest(network_id);
        OutputKey(x_coordinate).verify_signature(&digest.0, key_proof)
    }

    pub fn verify_root_proof(&self, network_id: &NetworkId, proof: &RootProof) -> bool {
        let OutPoint { txid, vout } = self.claim_root;
        let creates_root = |transaction: Transaction| {
            let key = transaction.outputs.get(vout as usize).and_then(TxOut::get_key);
            key == Some(self.claim_key) && transaction.compute_txid() == txid
        };
        let digest = self.compute_possession_digest(network_id);
        Transaction::decode(&proof.transaction).is_ok_and(creates_root)
            && self.claim_key.verify_signature(&digest.0, &proof.signature)
    }

    pub fn get_claim_tree(&self) -> ClaimTree {
        ClaimTree { root: self.claim_root, key: self.claim_key }
    }

    /// Commits to every key of `signers`, which are in ascending order of address.
    pub fn hash_signer_set(signers: &[Self]) -> Digest {
        Digest::hash_value(Domain::SignerSet, signers)
    }
}
