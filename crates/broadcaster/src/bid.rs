//! The fee policy: what one transaction offers for a slot in the next block.
//!
//! The offer is the rate that wins the next block, plus a margin that grows with each missed block.
//! Far from the deadline the margin stays small, so that parties with time do not escalate against
//! each other.

use tovana_protocol::BaseHeight;

use tovana_chain::Coin;

/// A transaction is urgent this close to its deadline, which covers every move of a dispute game.
const URGENT_BLOCKS: u32 = 64;
const CRITICAL_BLOCKS: u32 = 16;

/// What was last offered for a transaction.
#[derive(Clone, Debug, Default)]
pub(super) struct Bid {
    /// The base ledger's tip at the last attempt. The next attempt waits for a later block.
    pub sent_height: Option<BaseHeight>,
    pub missed_block_count: u64,
    /// The rate of the offer in the mempool, which a new offer must exceed; 0 if there is none.
    pub fee_rate: u64,
    /// The coins of that offer. Its replacement reuses them.
    pub coins: Vec<Coin>,
    /// This transaction's share of that offer's fee.
    pub fee_share: u64,
}

pub(super) fn is_urgent(deadline: Option<BaseHeight>, tip: BaseHeight) -> bool {
    deadline.is_some_and(|deadline| deadline.count_blocks_since(tip) <= URGENT_BLOCKS)
}

impl Bid {
    pub fn is_due(&self, tip: BaseHeight) -> bool {
        self.sent_height.is_none_or(|sent_height| tip > sent_height)
    }

    /// Returns 0 while blocks have free slots and there is time to try one without a fee.
    pub fn compute_next_rate(
        &self,
        winning_rate: u64,
        deadline: Option<BaseHeight>,
        tip: BaseHeight,
    ) -> u64 {
        let margin_percent = match deadline.map(|deadline| deadline.count_blocks_since(tip)) {
            Some(..=CRITICAL_BLOCKS) => 50 + 50 * self.missed_block_count.min(15),
            Some(..=URGENT_BLOCKS) => 20 + 25 * self.missed_block_count.min(15),
            _ if winning_rate == 0 && self.missed_block_count == 0 => return 0,
            _ => 2 + 4 * self.missed_block_count.min(12),
        };
        let fee_rate = winning_rate.saturating_mul(100 + margin_percent).div_ceil(100);
        fee_rate.max(self.fee_rate.saturating_add(1))
    }

    pub fn record_attempt(&mut self, tip: BaseHeight) {
        self.sent_height = Some(tip);
        self.missed_block_count += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn offer_rises_with_missed_blocks_and_a_nearer_deadline() {
        let compute_rate = |missed_block_count, deadline| {
            let bid = Bid { missed_block_count, ..Bid::default() };
            bid.compute_next_rate(1_000, Some(BaseHeight(deadline)), BaseHeight(0))
        };
        assert_eq!([900, 64, 16].map(|deadline| compute_rate(0, deadline)), [1_020, 1_200, 1_500]);
        assert_eq!([900, 64, 16].map(|deadline| compute_rate(99, deadline)), [1_500, 4_950, 9_000]);
    }
}
