//! The base fees and slots that a node spends on free requests.

use tovana_protocol::{Amount, BaseHeight, Parameters};

use crate::budget::Bucket;

/// The node spends at most `challenge_reward` in this many blocks, and a tenth of it at once,
/// unless one post costs more.
const BUDGET_BLOCKS: u64 = 1_440;
const BURST_DIVISOR: u64 = 10;
/// Unconfirmed posts while slots are cheap, so that a request need not wait for a block.
const MAX_CHEAP_POSTS: usize = 32;
/// Otherwise the posts of all nodes must fit in a block, or they would outbid each other.
const MAX_FULL_POSTS: usize = 6;
const MAX_PARTIAL_POSTS: usize = 2;
/// Beyond the budget, users who wait get one post with no fee cap in this many blocks, and two at once:
/// a connector and its exit. Forced progress leaves those 240 blocks of the exit's two days.
const GUARANTEE_INTERVAL_BLOCKS: u64 = 40;

pub(super) struct FeeBudget {
    bucket: Bucket,
    guarantees: Bucket,
    min_fee_cap: u64,
    max_fee_cap: u64,
    daily_budget: u64,
}

impl FeeBudget {
    pub fn new(parameters: &Parameters) -> Self {
        let (budget, min_fee_cap) =
            (parameters.challenge_reward.0, parameters.min_withdrawal_fee.0);
        let max_fee_cap = (budget / BURST_DIVISOR).max(min_fee_cap);
        let bucket = Bucket::new(max_fee_cap, (budget / BUDGET_BLOCKS).max(min_fee_cap));
        let guarantees = Bucket::new(2 * GUARANTEE_INTERVAL_BLOCKS, 1);
        Self { bucket, guarantees, min_fee_cap, max_fee_cap, daily_budget: budget.max(max_fee_cap) }
    }

    /// Returns the fee cap of one more post, or `None` if its requests must wait. So as `base_fee`
    /// rises, posts get rarer and fuller.
    pub fn reserve_post(
        &mut self,
        unconfirmed_count: usize,
        is_full: bool,
        base_fee: Amount,
        tip: BaseHeight,
    ) -> Option<Amount> {
        let max_count = self.compute_max_post_count(is_full, base_fee);
        (unconfirmed_count < max_count).then(|| self.raise_fee_cap(Amount::ZERO, base_fee, tip))?
    }

    /// Returns the fee cap of one more post for which a user waits, or `None` if it must wait too.
    pub fn reserve_awaited_post(
        &mut self,
        unconfirmed_count: usize,
        is_full: bool,
        base_fee: Amount,
        tip: BaseHeight,
    ) -> Option<Amount> {
        if self.compute_fee_cap(base_fee) >= base_fee.0 {
            if unconfirmed_count >= self.compute_max_post_count(is_full, base_fee) {
                return None;
            }
            if let Some(fee_cap) = self.raise_fee_cap(Amount::ZERO, base_fee, tip) {
                return Some(fee_cap);
            }
        }
        self.take_guarantee(tip)
    }

    /// Returns a cap that covers any base fee, unless one was taken too recently.
    pub fn take_guarantee(&mut self, tip: BaseHeight) -> Option<Amount> {
        self.guarantees.refill_to(tip);
        self.guarantees.try_take(GUARANTEE_INTERVAL_BLOCKS).then_some(Amount(u64::MAX))
    }

    fn compute_max_post_count(&self, is_full: bool, base_fee: Amount) -> usize {
        match (self.compute_fee_cap(base_fee) == self.min_fee_cap, is_full) {
            (true, _) => MAX_CHEAP_POSTS,
            (false, true) => MAX_FULL_POSTS,
            (false, false) => MAX_PARTIAL_POSTS,
        }
    }

    /// Returns a cap of at least `fee_cap` that suits `base_fee`, if the budget covers the increase.
    pub fn raise_fee_cap(
        &mut self,
        fee_cap: Amount,
        base_fee: Amount,
        tip: BaseHeight,
    ) -> Option<Amount> {
        self.bucket.refill_to(tip);
        let raised = self.compute_fee_cap(base_fee).max(fee_cap.0);
        self.bucket.try_overdraw(raised - fee_cap.0).then_some(Amount(raised))
    }

    fn compute_fee_cap(&self, base_fee: Amount) -> u64 {
        // A cap below `base_fee` never confirms, so one post may take the budget of a whole day.
        let exceeds_burst = (self.max_fee_cap..=self.daily_budget).contains(&base_fee.0);
        let limit = if exceeds_burst { self.daily_budget } else { self.max_fee_cap };
        base_fee.0.saturating_mul(2).clamp(self.min_fee_cap, limit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn endless_requests_spend_one_budget_a_day_and_are_posted_at_any_base_fee() {
        let parameters = Parameters::default();
        for base_fee in [0, 5_000, 1_000_000, u64::MAX].map(Amount) {
            let (mut budget, mut fee_caps) = (FeeBudget::new(&parameters), Vec::new());
            for tip in (0..BUDGET_BLOCKS as u32).map(BaseHeight) {
                fee_caps.extend(
                    (0..).map_while(|count| budget.reserve_post(count, true, base_fee, tip)),
                );
            }
            assert!(fee_caps.len() >= 10, "{} posts at base_fee {base_fee}", fee_caps.len());
            let total = Amount::checked_sum(fee_caps).unwrap();
            assert!(total.0 <= parameters.challenge_reward.0 / 10 * 11, "total is {total}");
        }
    }

    #[test]
    fn posts_above_the_burst_bid_the_base_fee_and_keep_to_the_daily_budget() {
        let parameters = Parameters::default();
        let daily_budget = parameters.challenge_reward;
        for base_fee in [Amount(14_000_000), daily_budget] {
            let mut budget = FeeBudget::new(&parameters);
            let reserve_post = |tip| budget.reserve_post(0, false, base_fee, BaseHeight(tip));
            let fee_caps: Vec<_> =
                (0..10 * BUDGET_BLOCKS as u32).filter_map(reserve_post).collect();
            assert!(fee_caps.len() >= 10, "{} posts at base_fee {base_fee}", fee_caps.len());
            assert!(fee_caps.iter().all(|fee_cap| *fee_cap >= base_fee), "{fee_caps:?}");
            assert!(Amount::checked_sum(fee_caps).unwrap().0 <= 11 * daily_budget.0);
        }
    }

    #[test]
    fn post_bids_a_base_fee_above_the_daily_budget() {
        let parameters = Parameters::default();
        let base_fee = Amount(2 * parameters.challenge_reward.0);
        let mut budget = FeeBudget::new(&parameters);
        let reserve_post = |tip| budget.reserve_awaited_post(0, false, base_fee, BaseHeight(tip));
        let max_fee_cap = (0..2 * BUDGET_BLOCKS as u32).filter_map(reserve_post).max();
        assert!(max_fee_cap >= Some(base_fee), "no post can confirm in two days");
    }

    #[test]
    fn awaited_post_follows_the_last_within_40_blocks_at_any_base_fee() {
        for base_fee in [5_000, 5_000_000, 15_000_000, 50_000_000, 1 << 40].map(Amount) {
            let (mut budget, mut heights) = (FeeBudget::new(&Parameters::default()), Vec::new());
            for tip in (0..BUDGET_BLOCKS as u32).map(BaseHeight) {
                // Spare connectors take the budget first.
                while budget.reserve_post(0, false, base_fee, tip).is_some() {}
                while let Some(fee_cap) = budget.reserve_awaited_post(0, false, base_fee, tip) {
                    assert!(fee_cap >= base_fee);
                    heights.push(tip.0);
                }
            }
            assert_eq!(heights[..2], [0, 0], "base_fee is {base_fee}");
            assert!(heights[1..].windows(2).all(|pair| pair[1] - pair[0] == 40), "{heights:?}");
        }
    }
}
