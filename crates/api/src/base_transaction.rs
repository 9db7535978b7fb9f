//! A base transaction, as the bridge reads it.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tovana_protocol::base::{OutPoint, Txid};
use tovana_protocol::{Address, Amount, BaseHeight, VaultIndex};

pub const MAX_LISTED_OUTPUTS: usize = 256;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct OutputQuery {
    /// The index of the first output to list.
    #[serde(default)]
    pub first_vout: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct BaseTransaction {
    pub txid: Txid,
    pub height: BaseHeight,
    pub is_final: bool,
    pub output_count: usize,
    /// Up to 256.
    pub outputs: Vec<BaseOutput>,
    /// Null unless the transaction is a Claim.
    pub claim: Option<ClaimOutcome>,
    /// The forced exits with a valid signature that it posts, whether or not they have executed.
    #[serde(default)]
    pub exits: Vec<PostedExit>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct PostedExit {
    pub sender: Address,
    /// The nonce with which it is signed. The ledger may list it under another.
    pub nonce: u64,
    pub amount: Amount,
    pub fee: Amount,
    /// The base address that it pays.
    pub destination: String,
    pub connector: OutPoint,
    /// The transaction that has spent the connector.
    pub payout: Option<Txid>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct BaseOutput {
    pub amount: Amount,
    /// Null unless it is a taproot output.
    pub address: Option<String>,
    pub spender: Option<Txid>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ClaimOutcome {
    pub claimant: Address,
    pub vault_index: VaultIndex,
    pub state: ClaimState,
    /// The Reject or the Repay.
    pub spender: Option<Txid>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum ClaimState {
    Open,
    /// It can no longer take the vault.
    Rejected,
    /// It took the vault, in a block that the side ledger has yet to import.
    Unjudged,
    Repaid,
    /// It took a vault that the claimant was not owed.
    Stolen,
    /// An upgrade or a renewal has swept its vault.
    Closed,
}
