//! Read-only views of disputes. Only finalized base transactions appear.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tovana_protocol::base::{OutPoint, Txid};
use tovana_protocol::{Address, BaseHeight};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct DisputeMove {
    pub txid: Txid,
    pub height: BaseHeight,
}

/// One stage of the bisection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct DisputeRound {
    pub stage_index: u8,
    pub stage_name: String,
    pub assert: DisputeMove,
    pub select: Option<DisputeMove>,
    /// The first base height at which the claimant can dismiss, if the Assert has no answer.
    pub dismiss_height: BaseHeight,
}

/// The game that follows one Challenge.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Dispute {
    /// Whose bond the Challenge names: for a borrowed channel, the lender.
    pub challenger: Address,
    pub claimant: Option<Address>,
    pub claim_root: OutPoint,
    pub challenge: DisputeMove,
    pub rounds: Vec<DisputeRound>,
    /// The challenger showed a contradiction in the last round, so Forfeit will follow.
    pub disprove: Option<DisputeMove>,
    /// The claimant won.
    pub dismiss: Option<DisputeMove>,
    /// The challenger won, and can reject each of the claimant's claims.
    pub forfeit: Option<DisputeMove>,
    /// The first base height at which Forfeit is valid.
    pub forfeit_height: BaseHeight,
}

/// A channel in which the answering node is the challenger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ChannelStatus {
    pub claimant: Address,
    pub challenge_txid: Txid,
    pub start_height: BaseHeight,
    pub is_spare: bool,
    /// The channel is not played, lent or expired.
    pub is_unused: bool,
    /// The node has prefetched a Reject signature for every vault that it knows.
    pub covers_all_vaults: bool,
}
