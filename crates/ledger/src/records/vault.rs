//! Vaults, assignments and claims.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tovana_protocol::base::{OutputKey, Txid};
use tovana_protocol::{Address, Amount, BaseHeight, Digest, Vault, VaultIndex, trailing_option};

use crate::Origin;
use crate::schedule::Progress;

#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct VaultRecord {
    pub vault: Vault,
    pub signer_set: Digest,
    pub status: VaultStatus,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case")]
pub enum VaultStatus {
    /// Its certificate is accepted, and its deposit is not yet imported.
    Registered,
    /// Credited, and open to a Redeem.
    Free,
    /// The claimant may claim it once `origin` has settled.
    Assigned {
        claimant: Address,
        origin: Origin,
        is_rollover: bool,
    },
    Repaid {
        claimant: Address,
    },
    /// Spent by anything but the Repay of its assignee.
    Lost,
    /// Replaced by a vault of a later era.
    Swept,
}

/// A member's Claim whose claim connector is unspent.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct ClaimRecord {
    pub txid: Txid,
    pub claimant: Address,
    pub vault_index: VaultIndex,
    pub height: BaseHeight,
    pub is_true: bool,
}

/// A game against a guilty claimant, whose verdict output is unspent.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Game {
    pub claimant: Address,
    pub challenger: Address,
    /// The height of the Challenge.
    pub height: BaseHeight,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize)]
pub(crate) enum VaultList {
    Registered,
    Free,
    Assigned,
}

/// What the ledger knows of an unspent base output: one half of a deposit, or both.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum VaultOutput {
    Deposited {
        key: OutputKey,
        amount: Amount,
        /// The block of the deposit. Era 1 does not record it.
        #[borsh(
            serialize_with = "trailing_option::serialize",
            deserialize_with = "trailing_option::deserialize"
        )]
        height: Option<BaseHeight>,
    },
    Registered(VaultIndex),
    Credited(VaultIndex),
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct SignerSet {
    pub signers: Vec<Address>,
    /// Credited and unspent.
    pub live_vault_count: u32,
}

/// The right to make one true Claim. It outlives a lost vault, so that a theft between settlement's
/// verdict and the ledger's cannot make the two differ.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Assignment {
    pub claim_key: OutputKey,
    pub origin: Origin,
}

impl VaultStatus {
    pub fn get_assignee(&self) -> Option<Address> {
        match *self {
            Self::Assigned { claimant, .. } => Some(claimant),
            _ => None,
        }
    }

    /// Whether it is assigned, and the assignment has settled. An earlier Claim would be false.
    pub fn is_claimable(&self, progress: &Progress) -> bool {
        matches!(*self, Self::Assigned { origin, .. } if progress.has_settled(origin))
    }

    pub(crate) fn get_list(&self) -> Option<VaultList> {
        match self {
            Self::Registered => Some(VaultList::Registered),
            Self::Free => Some(VaultList::Free),
            Self::Assigned { .. } => Some(VaultList::Assigned),
            Self::Repaid { .. } | Self::Lost | Self::Swept => None,
        }
    }
}
