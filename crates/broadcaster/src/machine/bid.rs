//! The fee policy: what one transaction offers for a slot in the next block.

use tovana_protocol::BaseHeight;

use super::market::Market;
use super::queue::Terms;
use crate::{Bidding, Class};

/// From here, 23 doublings make one block cost an attacker 2.5 * 10^12. From 1, all 23 blocks would
/// cost less than a vault.
const MIN_MOVE_RATE: u64 = 1_024;
/// An exit or routine bid that only loses to equal ones rises once in this many blocks.
const TIE_INTERVAL_BLOCKS: u32 = 4;

/// Rounds up to three significant bits. Nodes that read the same block thus make the same bid, and
/// a block of such bids leads to the same bid again.
pub(super) fn round_up(rate: u64) -> u64 {
    let step = 1 << rate.max(1).ilog2().saturating_sub(2);
    rate.checked_next_multiple_of(step).unwrap_or(u64::MAX)
}

/// Returns the lowest rounded rate above `rate`.
pub(super) fn step_up(rate: u64) -> u64 {
    round_up(rate.saturating_add(1))
}

/// Rounds down to three significant bits, so that jobs with similar caps can share a fee child.
pub(super) fn round_down(rate: u64) -> u64 {
    rate - rate % (1 << rate.max(1).ilog2().saturating_sub(2))
}

#[derive(Clone, Debug, Default)]
pub(super) struct Bid {
    /// `None` until a payment could be signed at some rate.
    pub rate: Option<u64>,
    /// The tip for which `rate` was chosen.
    pub height: Option<BaseHeight>,
    /// The base ledger's own tip at that time.
    server_height: BaseHeight,
    /// Whether the base ledger is known to have received that bid.
    pub is_delivered: bool,
    pub missed_block_count: u32,
    /// This transaction's part of the last payment's fee.
    pub fee_share: u64,
}

impl Bid {
    /// Chooses the rate for the block after `tip`. `ceiling` is what the class's coins allow.
    ///
    /// A bid cannot have missed a block that was mined before it. Counting those would raise it to
    /// `ceiling` while the node catches up.
    pub fn renew(
        &mut self,
        terms: &Terms,
        market: &Market,
        (tip, server_height): (BaseHeight, BaseHeight),
        is_urgent: bool,
        ceiling: u64,
    ) {
        let is_new_block =
            std::mem::replace(&mut self.server_height, server_height) != server_height;
        let has_missed = self.height.replace(tip).is_some() && is_new_block;
        self.missed_block_count += u32::from(has_missed);
        let first_rate = compute_first_rate(terms, market, is_urgent, ceiling);
        let rate = match self.rate {
            Some(rate) if has_missed => self.compute_next_rate(rate, terms, market),
            // The node has caught up, and now knows the current market.
            Some(rate) if tip == server_height => rate.max(first_rate),
            Some(rate) => rate,
            None => first_rate,
        };
        self.rate = Some(rate.max(terms.min_rate).min(terms.max_rate).min(ceiling));
        self.is_delivered = false;
    }

    /// Adjusts the rate that [`Self::renew`] chose for a move, while moves take `slot_count` slots.
    ///
    /// An attacker pays for a whole block to raise all moves at once. So above `free_rate`, the more
    /// moves there are, the slower they rise: one doubles, and 40 rise by 3/8, which costs the
    /// attacker ten times what they then pay. Below it they quadruple, which makes up for that time.
    pub fn pace_move(
        &mut self,
        previous: &Self,
        market: &Market,
        slot_count: u64,
        (free_rate, ceiling): (u64, u64),
    ) {
        let has_missed = self.missed_block_count > previous.missed_block_count;
        let scale_rate =
            |rate: u64| rate.saturating_mul(3) / u64::from(2 + slot_count.max(2).ilog2());
        // Half of a block has paid the median.
        let (rate, proven_rate) = (previous.rate.unwrap_or(0), market.get_median_rate() / 2);
        let max_rate = match has_missed {
            true => rate.saturating_add(scale_rate(rate.max(proven_rate)).max(1)),
            false => rate.max(scale_rate(proven_rate)),
        };
        // `game_timeout` has no block to spare for each move, so a steady market is met at once.
        let recent_rate = market.get_recent_rate();
        let max_rate =
            max_rate.max(step_up(recent_rate)).max(scale_rate(recent_rate.saturating_mul(2)));
        let min_rate = match has_missed && market.has_outbid(rate) {
            true => rate.saturating_mul(4).min(free_rate).min(ceiling),
            false => 0,
        };
        self.rate = self.rate.map(|rate| rate.min(max_rate.max(free_rate)).max(min_rate));
    }

    /// Lets the current block's bid be chosen again.
    pub fn reopen(&mut self) {
        (self.rate, self.height) = (None, None);
    }

    /// Except for a move, a bid rises only after a whole block has paid as much. A lost upload or a
    /// conflict costs an attacker little, and so raises nothing.
    fn compute_next_rate(&self, rate: u64, terms: &Terms, market: &Market) -> u64 {
        let is_outbid = market.has_outbid(rate);
        let (doubled, median_rate) =
            (rate.saturating_mul(2).max(1), round_up(market.get_median_rate()));
        let waits_in_tie = market.get_outbid_rate() == Some(rate)
            && !self.missed_block_count.is_multiple_of(TIE_INTERVAL_BLOCKS);
        match terms.class {
            Class::Move if is_outbid || self.is_delivered => doubled.max(compute_move_rate(market)),
            Class::Move => rate.max(compute_move_rate(market)),
            _ if !is_outbid => rate,
            _ if terms.bidding != Bidding::ByClass => {
                doubled.max(compute_move_rate(market)).max(MIN_MOVE_RATE)
            }
            Class::Reject => doubled.max(median_rate),
            _ if waits_in_tie => rate.max(median_rate),
            _ => step_up(rate).max(median_rate),
        }
    }
}

fn compute_first_rate(terms: &Terms, market: &Market, is_urgent: bool, ceiling: u64) -> u64 {
    match terms.class {
        Class::Move => compute_move_rate(market).max(MIN_MOVE_RATE.min(ceiling / MIN_MOVE_RATE)),
        // With `MIN_MOVE_RATE`, a Payout in an empty block would cost more than the minimum fee earns.
        // At 2 it still precedes a routine checkpoint, which decides between the two in era 1.
        _ if terms.bidding == Bidding::Expedited => compute_move_rate(market).max(2),
        _ if is_urgent => round_up(market.get_median_rate()).max(1),
        // With time to spare, it pays a sudden rise only once a second block has confirmed it.
        _ => round_up(market.get_median_rate().min(market.get_sustained_rate().saturating_mul(2))),
    }
}

/// It exceeds whatever a lower class bids after the same block.
fn compute_move_rate(market: &Market) -> u64 {
    let clearing_rate = market.clearing_rate.filter(|rate| *rate < u64::MAX).unwrap_or(0);
    step_up(market.get_median_rate().max(clearing_rate).saturating_mul(2))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rounding_is_idempotent_and_changes_a_rate_by_at_most_a_quarter() {
        for rate in (0..5_000).chain([u64::MAX / 3, u64::MAX]) {
            let (lower, upper) = (round_down(rate), round_up(rate));
            assert!(rate - lower <= rate / 4 && upper - rate <= rate / 4, "{rate}");
            assert_eq!((round_up(lower), round_up(upper)), (lower, upper));
        }
    }

    fn build_terms(class: Class) -> Terms {
        Terms {
            class,
            bidding: Bidding::ByClass,
            deadline: None,
            timeout_blocks: 0,
            weight: 1,
            value: 1,
            min_rate: 0,
            max_rate: u64::MAX,
            reserved_fee: 0,
            is_defence: false,
        }
    }

    #[test]
    fn first_bid_follows_the_class_the_market_and_the_coins() {
        let compute_rate = |class, median_rates: &[u64], clearing_rate, is_urgent, ceiling| {
            let (mut bid, market) =
                (Bid::default(), Market::from_rates(median_rates, clearing_rate));
            bid.renew(
                &build_terms(class),
                &market,
                (BaseHeight(1), BaseHeight(1)),
                is_urgent,
                ceiling,
            );
            bid.rate.unwrap()
        };
        assert_eq!(compute_rate(Class::Move, &[0], None, true, u64::MAX), MIN_MOVE_RATE);
        assert_eq!(compute_rate(Class::Move, &[0], None, true, 10 * MIN_MOVE_RATE), 10);
        assert_eq!(compute_rate(Class::Move, &[1_000], Some(3_000), true, u64::MAX), 6_144);
        // The block is full, and its fees are unknown.
        assert_eq!(compute_rate(Class::Move, &[1_000], Some(u64::MAX), true, u64::MAX), 2_048);
        assert_eq!(compute_rate(Class::Reject, &[100, 1_000], None, true, u64::MAX), 1_024);
        assert_eq!(compute_rate(Class::Reject, &[100, 1_000], None, false, u64::MAX), 224);
        assert_eq!(compute_rate(Class::Reject, &[1_000], None, true, 7), 7);
    }

    #[test]
    fn missed_block_raises_a_bid_as_its_class_allows() {
        let compute_rate = |class, median_rate, clearing_rate, is_delivered, missed_block_count| {
            let (rate, height) = (Some(4_096), Some(BaseHeight(1)));
            let mut bid = Bid { rate, height, is_delivered, missed_block_count, ..Bid::default() };
            let market = Market::from_rates(&[median_rate], clearing_rate);
            bid.renew(
                &build_terms(class),
                &market,
                (BaseHeight(2), BaseHeight(2)),
                false,
                u64::MAX,
            );
            bid.rate.unwrap()
        };
        assert_eq!(compute_rate(Class::Move, 0, None, true, 0), 8_192);
        assert_eq!(compute_rate(Class::Move, 0, Some(u64::MAX), false, 0), 8_192);
        assert_eq!(compute_rate(Class::Move, 0, None, false, 0), 4_096);
        assert_eq!(compute_rate(Class::Move, 5_000, None, false, 0), 10_240);
        assert_eq!(compute_rate(Class::Reject, 0, Some(4_095), true, 0), 4_096);
        assert_eq!(compute_rate(Class::Reject, 0, Some(4_096), true, 0), 8_192);
        assert_eq!(compute_rate(Class::Exit, 0, Some(4_097), true, 0), 5_120);
        let tied_rates =
            [0, 1, 2, 3].map(|count| compute_rate(Class::Exit, 0, Some(4_096), true, count));
        assert_eq!(tied_rates, [4_096, 4_096, 4_096, 5_120]);
    }
}
