//! Fee estimates from confirmed blocks. To raise one, an attacker must buy half a block at that rate.

use std::collections::VecDeque;
use std::iter::repeat_n;

use bitcoin::{Transaction, Txid};
use tovana_base_client::BLOCK_SLOT_COUNT;

use super::Tip;
use super::sharing::MAX_PARENTS_PER_CHILD;

pub(super) const MEDIAN_SLOT_COUNT: usize = BLOCK_SLOT_COUNT / 2;
/// A block with a transaction at this index has no room for the largest package.
const CLEARING_INDEX: usize = BLOCK_SLOT_COUNT - (MAX_PARENTS_PER_CHILD + 1);
const MAX_SAMPLE_COUNT: usize = 64;
const RECENT_SAMPLE_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct Market {
    /// The median rate of each recent block, oldest first.
    median_rates: VecDeque<u64>,
    /// A package had to pay more than this to be sure of the last block; `None` if it had room.
    pub clearing_rate: Option<u64>,
    /// The highest rate above `clearing_rate` at which a package of this node missed the last block.
    outbid_rate: Option<u64>,
    used_slot_count: usize,
}

impl Market {
    #[cfg(test)]
    pub fn from_rates(median_rates: &[u64], clearing_rate: Option<u64>) -> Self {
        Self {
            median_rates: median_rates.iter().copied().collect(),
            clearing_rate,
            ..Self::default()
        }
    }

    pub fn get_median_rate(&self) -> u64 {
        self.median_rates.back().copied().unwrap_or(0)
    }

    /// Returns the lowest recent median, which only a lasting rise changes.
    pub fn get_sustained_rate(&self) -> u64 {
        self.median_rates.iter().copied().min().unwrap_or(0)
    }

    /// Returns the lowest median of the last few blocks. Raising it costs more than the moves of one
    /// round pay, because a game has a move in at most one block of six.
    pub fn get_recent_rate(&self) -> u64 {
        self.median_rates.iter().rev().take(RECENT_SAMPLE_COUNT).copied().min().unwrap_or(0)
    }

    /// Whether the last block had no room for a package at `rate`.
    pub fn has_outbid(&self, rate: u64) -> bool {
        self.get_outbid_rate() >= Some(rate)
    }

    /// Returns the highest rate for which the last block had no room.
    pub fn get_outbid_rate(&self) -> Option<u64> {
        self.clearing_rate.max(self.outbid_rate)
    }

    pub fn record_outbid_rate(&mut self, rate: u64) {
        self.outbid_rate = self.outbid_rate.max(Some(rate));
    }

    /// Whether the last block could have held `slot_count` more transactions.
    pub fn has_room(&self, slot_count: u64) -> bool {
        self.used_slot_count as u64 + slot_count <= BLOCK_SLOT_COUNT as u64
    }

    pub fn record_block(&mut self, tip: &Tip, is_own: impl Fn(&Txid, &Transaction) -> bool) {
        let slot_count = tip.block.txids.len().saturating_sub(1);
        (self.used_slot_count, self.outbid_rate) = (slot_count, None);
        let fees = tip.fees.as_deref().filter(|fees| fees.len() == slot_count);
        let rates = fees.map(compute_slot_rates).unwrap_or_default();
        // Without its fees, a full block counts as outbidding everything.
        self.clearing_rate = (slot_count > CLEARING_INDEX)
            .then(|| rates.get(CLEARING_INDEX).copied().unwrap_or(u64::MAX));

        let transactions = tip.block.list_transactions().skip(1).zip(rates);
        let others = transactions.filter(|((txid, _, transaction), _)| !is_own(txid, transaction));
        let other_rates: Vec<_> = others.map(|(_, rate)| rate).collect();
        let previous_rate = self.get_median_rate();
        self.median_rates.push_back(match other_rates.get(MEDIAN_SLOT_COUNT - 1) {
            Some(rate) => *rate,
            None if !tip.needs_fees() => 0,
            None if fees.is_none() => previous_rate,
            // The node's own bids are no evidence of demand. The few other slots are cheap to buy, so
            // they can only keep the estimate from falling.
            None => {
                let lowest_rate = other_rates.last().copied().min(self.clearing_rate).unwrap_or(0);
                lowest_rate.clamp(previous_rate / 2, previous_rate)
            }
        });
        if self.median_rates.len() > MAX_SAMPLE_COUNT {
            self.median_rates.pop_front();
        }
    }
}

/// Returns the rate of each slot. A transaction that pays more than those before it is averaged with
/// them, as a child is with its parents. So the rates never rise, and each is at most the mean fee of
/// a prefix that includes its slot.
fn compute_slot_rates(fees: &[u64]) -> Vec<u64> {
    let mut chunks: Vec<(u64, u64)> = Vec::new();
    for fee in fees {
        let (mut total, mut length) = (*fee, 1);
        while let Some(previous) =
            chunks.pop_if(|previous| previous.0 / previous.1 < total / length)
        {
            (total, length) = (total.saturating_add(previous.0), length + previous.1);
        }
        chunks.push((total, length));
    }
    chunks
        .into_iter()
        .flat_map(|(total, length)| repeat_n(total / length, length as usize))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn child_fee_is_spread_over_its_parents() {
        assert_eq!(compute_slot_rates(&[50, 0, 0, 90, 20, 0]), [50, 30, 30, 30, 20, 0]);
    }

    #[test]
    fn one_large_fee_late_in_a_block_counts_only_at_its_mean() {
        assert_eq!(compute_slot_rates(&[10, 10, 10, 370]), [100; 4]);
    }
}
