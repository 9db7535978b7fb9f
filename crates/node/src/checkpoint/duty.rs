//! When this node posts a checkpoint for which no withdrawal waits, and what it bids.
//!
//! Anyone can checkpoint an old header. The schedule admits only the first checkpoint of a block,
//! and a block is ordered by fee rate, so each block is an auction. The duty therefore follows the
//! age of what is not checkpointed, and not the time of the last checkpoint. A stranger must win
//! every block, and the operators need to win only one.

use anyhow::ensure;
use borsh::{BorshDeserialize, BorshSerialize};
use tovana_protocol::{Address, Amount, BaseHeight, Parameters};

use super::expedited::WaitingWithdrawals;

/// An operator's checkpoint has this long to confirm before the next operator posts one too.
const TURN_BLOCKS: u32 = 2;

/// The certified segments that the next checkpoint could cover.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Backlog {
    pub start_count: u64,
    pub end_count: u64,
    /// The imported height of its first side block.
    pub oldest_height: BaseHeight,
    pub withdrawals: Option<WaitingWithdrawals>,
}

/// A backlog that became due, and that no checkpoint has covered yet.
struct Overdue {
    due_height: BaseHeight,
    end_count: u64,
    /// The admitted segment count at the last tip.
    start_count: u64,
    /// The blocks that admitted a shorter checkpoint instead.
    lost_block_count: u32,
}

pub(super) struct CheckpointDuty {
    parameters: Parameters,
    address: Address,
    /// The tip at which this node first saw segments that no checkpoint has covered yet, and their
    /// `end_count`. It bounds `oldest_height`, which a quorum can falsify.
    first_seen: Option<(BaseHeight, u64)>,
    overdue: Option<Overdue>,
    posted_height: BaseHeight,
}

impl CheckpointDuty {
    pub fn new(parameters: Parameters, address: Address) -> Self {
        Self { parameters, address, first_seen: None, overdue: None, posted_height: BaseHeight(0) }
    }

    /// Returns the least fee to offer, if this node is to post a checkpoint of `backlog` now.
    pub fn process_tip(
        &mut self,
        tip: BaseHeight,
        backlog: Option<Backlog>,
        operators: &[Address],
    ) -> Option<Amount> {
        let parameters = &self.parameters;
        let (previous, first_seen) = (self.overdue.take(), self.first_seen.take());
        let Backlog { start_count, end_count, oldest_height, .. } = backlog?;
        let first_seen = first_seen.filter(|(_, end_count)| start_count < *end_count);
        let (first_tip, _) = *self.first_seen.insert(first_seen.unwrap_or((tip, end_count)));
        let interval_blocks = (parameters.availability_window / 72).max(parameters.confirmations);
        let late_blocks = (tip.count_blocks_since(oldest_height.min(first_tip)))
            .checked_sub(parameters.confirmations + interval_blocks)?;
        let fresh = Overdue { due_height: tip, end_count, start_count, lost_block_count: 0 };
        let previous = previous.filter(|overdue| start_count < overdue.end_count);
        let overdue = self.overdue.insert(previous.unwrap_or(fresh));
        if std::mem::replace(&mut overdue.start_count, start_count) < start_count {
            overdue.lost_block_count += 1;
        }

        let turn_index = ((tip.0 / TURN_BLOCKS) as usize).checked_rem(operators.len());
        let min_fee = if turn_index.is_some_and(|index| operators[index] == self.address) {
            compute_bid(parameters, overdue.lost_block_count)
        } else if late_blocks >= TURN_BLOCKS * operators.len() as u32
            && tip.count_blocks_since(self.posted_height) >= interval_blocks
        {
            // Every operator has had its turn. Watchers get here, and keep their coins for disputes.
            Amount::ZERO
        } else {
            return None;
        };
        self.posted_height = tip;
        Some(min_fee)
    }

    /// Fails well before the delay suspends receipts.
    pub fn check_delay(&self, tip: BaseHeight) -> anyhow::Result<()> {
        let Some(Overdue { due_height, lost_block_count, .. }) = self.overdue else {
            return Ok(());
        };
        ensure!(
            tip.count_blocks_since(due_height) <= self.parameters.availability_window / 3,
            "a checkpoint has been due since height {due_height}, and {lost_block_count} blocks \
             admitted a shorter one; the operators need base coins to outbid it"
        );
        Ok(())
    }
}

/// Doubles with each lost block. A losing bid is paid too, so it stops at the cost of one dispute.
fn compute_bid(parameters: &Parameters, lost_block_count: u32) -> Amount {
    let Some(exponent) = lost_block_count.checked_sub(1) else { return Amount::ZERO };
    let first_bid = parameters.min_withdrawal_fee.0.max(1);
    Amount(first_bid.saturating_mul(2u64.saturating_pow(exponent))).min(parameters.challenge_reward)
}

#[cfg(test)]
mod tests {
    use std::cmp::Reverse;
    use std::ops::Range;

    use super::*;

    const OPERATOR_COUNT: u8 = 40;
    const SEGMENTS_PER_BLOCK: u64 = 1_000;
    const BLOCK_COUNT: u32 = 3_000;

    #[derive(Default)]
    struct Record {
        max_lag_blocks: u32,
        post_count: u32,
        max_block_fee: u64,
        watcher_fee: u64,
        is_reported: bool,
    }

    /// Node 40 is a watcher. A stranger offers a checkpoint of one more segment, and wins ties.
    fn simulate(live_nodes: Range<u8>, get_stranger_fee: impl Fn(u32) -> Option<u64>) -> Record {
        let operators: Vec<_> = (0..OPERATOR_COUNT).map(|index| Address([index; 32])).collect();
        let build_duty = |index| CheckpointDuty::new(Parameters::default(), Address([index; 32]));
        let mut duties: Vec<_> = live_nodes.map(build_duty).collect();
        let (mut start_count, mut record) = (0, Record::default());
        for tip in (6..BLOCK_COUNT).map(BaseHeight) {
            let end_count = u64::from(tip.0 - 5) * SEGMENTS_PER_BLOCK;
            let oldest_height = BaseHeight((start_count / SEGMENTS_PER_BLOCK) as u32);
            let backlog = Backlog { start_count, end_count, oldest_height, withdrawals: None };
            record.max_lag_blocks = record.max_lag_blocks.max(tip.0 - oldest_height.0);
            let mut bids =
                Vec::from_iter(get_stranger_fee(tip.0).map(|fee| (fee, start_count + 1)));
            let mut block_fee = 0;
            for duty in &mut duties {
                if let Some(Amount(fee)) = duty.process_tip(tip, Some(backlog), &operators) {
                    bids.push((fee, end_count));
                    block_fee += fee;
                    record.post_count += 1;
                    record.watcher_fee += if operators.contains(&duty.address) { 0 } else { fee };
                }
                record.is_reported |= duty.check_delay(tip).is_err();
            }
            record.max_block_fee = record.max_block_fee.max(block_fee);
            let winner = bids.iter().min_by_key(|(fee, _)| Reverse(*fee));
            start_count = winner.map_or(start_count, |(_, end_count)| *end_count);
        }
        record
    }

    #[test]
    fn uncontested_checkpoints_are_posted_once_at_the_market_fee() {
        let record = simulate(0..41, |_| None);
        assert_eq!((record.max_lag_blocks, record.max_block_fee), (16, 0));
        assert_eq!(record.post_count, BLOCK_COUNT / 11);
    }

    #[test]
    fn any_single_node_keeps_checkpointing() {
        for index in [0, 39, 40] {
            let record = simulate(index..index + 1, |_| None);
            assert!(record.max_lag_blocks <= 96 && !record.is_reported);
        }
    }

    #[test]
    fn false_oldest_height_does_not_stop_a_watcher_from_checkpointing() {
        let operators: Vec<_> = (0..OPERATOR_COUNT).map(|index| Address([index; 32])).collect();
        // With 1 segment a block, a stranger keeps changing the start of the backlog.
        for segments_per_block in [0, 1] {
            let mut duty = CheckpointDuty::new(Parameters::default(), Address([40; 32]));
            let first_post = (1_000..BLOCK_COUNT).find(|tip| {
                let backlog = Backlog {
                    start_count: u64::from(*tip) * segments_per_block,
                    end_count: 1_000_000,
                    oldest_height: BaseHeight(u32::MAX),
                    withdrawals: None,
                };
                duty.process_tip(BaseHeight(*tip), Some(backlog), &operators).is_some()
            });
            assert_eq!(first_post, Some(1_096));
        }
    }

    #[test]
    fn stale_checkpoints_with_any_gap_cost_one_block_at_any_fee() {
        let record = simulate(0..41, |height| height.is_multiple_of(4).then_some(u64::MAX));
        assert_eq!(record.max_lag_blocks, 17);
    }

    #[test]
    fn stale_checkpoints_in_every_block_are_outbid_with_13_operators_down() {
        let limit = Parameters::default().challenge_reward.0;
        for fee in [0, 10, 1_000_000, limit - 1] {
            let record = simulate(13..41, |_| Some(fee));
            assert!(record.max_lag_blocks <= 64, "lag is {} at fee {fee}", record.max_lag_blocks);
        }
    }

    #[test]
    fn stranger_above_the_limit_pays_more_than_the_operators_and_is_reported() {
        let limit = Parameters::default().challenge_reward.0;
        let record = simulate(0..41, |_| Some(limit));
        assert_eq!((record.max_block_fee, record.watcher_fee), (limit, 0));
        assert!(record.is_reported);
    }
}
