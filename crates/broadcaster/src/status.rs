//! What the broadcaster reports about its coins and its pending transactions.

use bitcoin::Amount;

use crate::Class;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BroadcasterStatus {
    /// Whether every block has been searched for coins. Until then, the amounts may be too low.
    pub is_wallet_loaded: bool,
    /// The confirmed coins, less what the pending transactions spend.
    pub balance: Amount,
    /// What one more transaction can pay out, after the fee reserve and all pending posts.
    pub liquidity: Amount,
    /// The minimum reserve, plus everything pending or forecast at four times `fee_rate`.
    pub required_fee_reserve: Amount,
    /// The last offers for the transactions that became final since this process started.
    pub fees_paid: Amount,
    /// The market's fee per slot in the last block, rounded up as a first bid is.
    pub fee_rate: u64,
    /// Transactions that are not final yet.
    pub pending_count: usize,
    /// The fewest blocks that an unconfirmed move or Reject would have left if the next block
    /// confirmed it; negative if one is late.
    pub min_deadline_margin_blocks: Option<i64>,
    pub failure: Option<BroadcastFailure>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BroadcastFailure {
    #[error("{attempt_count} broadcasts of a package failed ({cause}); check the base ledger link")]
    Send { attempt_count: u32, cause: String },
    #[error(
        "a transaction of class {class:?} has missed {missed_block_count} blocks at up to \
         {fee_rate} a slot, and has {margin_blocks} left; check the node's base coins"
    )]
    Unconfirmed { class: Class, missed_block_count: u32, fee_rate: u64, margin_blocks: i64 },
    #[error("a move or Reject was dropped as invalid: {0}")]
    Invalid(String),
    #[error("cannot read the local base chain: {0}")]
    Chain(String),
    #[error("{0}; a restart would forget pending transactions, so repair the disk first")]
    Store(String),
}
