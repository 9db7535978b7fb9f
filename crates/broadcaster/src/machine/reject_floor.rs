//! The rate below which no urgent Reject of a flood bids.
//!
//! A raised bid ends with its Reject. Without this floor, the next Rejects would start at the market
//! rate again, and an attacker could buy two blocks in three for ever at that rate.

use tovana_protocol::BaseHeight;

/// After each halving, an attacker can take one block at the lower rate.
const HALF_LIFE_BLOCKS: u32 = 32;
/// An attacker can raise the floor for a small part of what the node then pays. So the floor is at
/// most this fraction of a Reject's ceiling.
const CEILING_DIVISOR: u64 = 4;

#[derive(Clone, Copy, Default)]
pub(super) struct RejectFloor {
    rate: u64,
    height: BaseHeight,
}

impl RejectFloor {
    pub fn get_rate(self, tip: BaseHeight, ceiling: u64) -> u64 {
        let halving_count = tip.count_blocks_since(self.height) / HALF_LIFE_BLOCKS;
        self.rate.checked_shr(halving_count).unwrap_or(0).min(ceiling / CEILING_DIVISOR)
    }

    /// The block at `tip` has outbid Rejects that offered `outbid_rate`.
    pub fn record_block(&mut self, tip: BaseHeight, outbid_rate: u64) {
        let rate = outbid_rate.saturating_mul(2).max(1);
        if rate > self.get_rate(tip, u64::MAX) {
            *self = Self { rate, height: tip };
        }
    }
}
