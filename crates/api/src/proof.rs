//! Proofs that a client verifies against the genesis alone.

use borsh::{BorshDeserialize, BorshSerialize};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tovana_protocol::{CertifiedHeader, Committee, InclusionProof, SideHeight, StateCommitment};

pub const MAX_COMMITTEE_CHANGES: usize = 64;

/// The last header that a committee certified, and the different committee that it names.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, JsonSchema)]
pub struct CommitteeChange {
    pub certified_header: CertifiedHeader,
    /// The preimage of the header's `next_committee`.
    pub next_committee: Committee,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CommitteeQuery {
    /// Lists only changes whose header is at this height or above.
    #[serde(default)]
    pub from_height: SideHeight,
}

/// Shows that the history accumulator of a certified state root holds an operation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct StateProof {
    pub certified_header: CertifiedHeader,
    /// The preimage of the header's `parent_state_root`.
    pub state: StateCommitment,
    /// The path from the operation to `state.log_root`.
    pub proof: InclusionProof,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct AccountProofQuery {
    /// The node waits briefly until the proof reflects the block at this height.
    #[serde(default)]
    pub min_height: SideHeight,
}

/// Shows an account's balance and nonce, or that it has none, under a certified state root.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct AccountProof {
    pub certified_header: CertifiedHeader,
    /// The preimage of the header's `parent_state_root`.
    pub state: StateCommitment,
    /// The `siblings` from `state.tree_root` down to the account's key, and the `leaf` there.
    #[schemars(with = "serde_json::Map<String, serde_json::Value>")]
    pub path: tovana_state::Proof,
}
