//! Vaults, and the certificate by which their signers vouch for the presigned graph.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::base::{OutPoint, OutputKey, TransactionPosition};
use crate::{
    Address, Amount, BaseHeight, Digest, Domain, FormatVersion, NetworkId, Signature, merkle,
};

pub const MAX_VAULT_SIGNERS: usize = 80;

integer_newtype! {
    /// The leaf of every claim tree and reject tree that belongs to one vault.
    VaultIndex, u32
}

/// What a deposit funds. Whatever exceeds the need goes to the recipient's balance.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum DepositPurpose {
    Balance,
    /// The stake of the recipient, who is a genesis member.
    Stake,
    /// The initial balances that genesis lists.
    Allocation,
    /// Era 2: replaces the vaults of an earlier era. Its import needs no certificate.
    Sweep,
}

/// A base output under the MuSig2 key of its signers.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct Vault {
    pub index: VaultIndex,
    pub outpoint: OutPoint,
    pub key: OutputKey,
    pub amount: Amount,
    pub recipient: Address,
    pub purpose: DepositPurpose,
}

/// What each signer signs once the graphs of a whole batch of vaults are on its disk.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct BatchStatement {
    pub version: FormatVersion,
    /// The height at which the signers' leases and seats are checked.
    pub base_height: BaseHeight,
    /// See [`Member::hash_signer_set`](crate::Member::hash_signer_set).
    pub signer_set: Digest,
    /// The Merkle root over [`Vault::compute_digest`] of the batch.
    pub vault_root: Digest,
    /// The digest of the presigned graphs. Each signer verifies only the signatures that it
    /// needs, and this shows that its peers store the same ones.
    pub graph_digest: Digest,
}

#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct VaultCertificate {
    pub vault: Vault,
    pub proof: merkle::Proof,
    pub statement: BatchStatement,
    /// One signature by every signer, in ascending order of address.
    pub signatures: Vec<(Address, Signature)>,
}

/// Shows that a registered vault can never be funded: another imported transaction has spent an
/// input of its deposit.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct DepositConflict {
    pub vault_index: VaultIndex,
    /// The deposit transaction, without witnesses.
    #[serde(with = "hex")]
    #[cfg_attr(feature = "schema", schemars(with = "alloc::string::String"))]
    pub deposit: Vec<u8>,
    pub input: OutPoint,
    /// The transaction that spent `input`.
    pub position: TransactionPosition,
}

impl Vault {
    pub fn compute_digest(&self) -> Digest {
        Digest::hash_value(Domain::Vault, self)
    }
}

impl BatchStatement {
    pub fn compute_signed_digest(&self, network_id: &NetworkId) -> Digest {
        Digest::hash_value(Domain::VaultBatch, &(network_id, self))
    }
}

impl VaultCertificate {
    /// Checks that the vault is in the batch and that the signers are distinct and not too many.
    /// The caller verifies the signatures, and that these signers are the required ones.
    pub fn is_well_formed(&self) -> bool {
        self.signatures.len() <= MAX_VAULT_SIGNERS
            && self.signatures.is_sorted_by(|left, right| left.0 < right.0)
            && self.proof.compute_root(self.vault.compute_digest())
                == Some(self.statement.vault_root)
    }
}
