//! The coins that a node keeps from ordinary fees, and the capital that its disputes need.
//!
//! The figures are derived in journal/fee-reserves.md.

use tovana_protocol::base::MAX_BLOCK_TRANSACTIONS;

/// A Reject, a private tree node, and a fee child for each.
const SLOTS_PER_REJECT: u128 = 4;
/// Winning a game by outbidding costs at least `MOVE_PRICE_FACTOR / (claimant_count + 2)` times the
/// challenger's coins.
const MOVE_PRICE_FACTOR: u128 = 150;

/// What the fees of exits and routine transactions must leave, beyond the minimum reserve.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reserves {
    /// For moves and Rejects.
    pub disputes: u64,
    /// For posts with a [`Post::reserved_fee`](crate::Post::reserved_fee).
    pub posts: u64,
}

impl Reserves {
    /// Divides a cosigning watcher's bid reserve. The last eighth pays the fees of its exits and
    /// repayments.
    pub fn for_watcher(max_vault_amount: u64) -> Self {
        let eighth = compute_bid_reserve(max_vault_amount) / 8;
        Self { disputes: 6 * eighth, posts: eighth }
    }
}

/// Returns the liquidity that a watcher keeps from exits, so that it can still raise its bids.
pub fn compute_bid_reserve(max_vault_amount: u64) -> u64 {
    max_vault_amount
}

/// What false Claims could take from a network.
#[derive(Clone, Copy, Debug)]
pub struct DisputeExposure {
    pub vault_total: u64,
    /// The members that can play a game against the watcher at the same time.
    pub claimant_count: u64,
    pub claim_count: u64,
    /// The blocks from the watcher's first Reject to the first Repay.
    pub margin_blocks: u32,
}

impl DisputeExposure {
    /// Returns the coins with which outbidding a watcher's moves or Rejects costs more than
    /// `vault_total`, or `None` if `margin_blocks` is 0.
    pub fn compute_capital(self) -> Option<u64> {
        let total = u128::from(self.vault_total);
        // The Rejects share half of the coins, and the attacker buys every slot of the margin.
        let reject_coins = (2 * SLOTS_PER_REJECT * u128::from(self.claim_count))
            .saturating_mul(total)
            .checked_div(MAX_BLOCK_TRANSACTIONS as u128 * u128::from(self.margin_blocks))?;
        let move_coins = total * (u128::from(self.claimant_count) + 2) / MOVE_PRICE_FACTOR;
        Some(reject_coins.saturating_add(move_coins).try_into().unwrap_or(u64::MAX))
    }
}
