//! A fixed budget for requests that cost this node something and their senders nothing.
//!
//! Identities are free, so a limit for each sender bounds nothing. Half of the budget is first
//! come, first served. The other half has a price that rises as it drains: a request must show
//! that much balance for each unit that its sender has recently used. Splitting a balance gains
//! nothing, so a flood displaces only those who hold less than it does for each request.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::Hash;

use tovana_protocol::{Amount, BaseHeight};

/// The price doubles this many times between a full bucket and an empty one.
const PRICE_DOUBLING_COUNT: u64 = 48;
/// Each sender's usage halves at multiples of this height.
pub(crate) const USAGE_WINDOW_BLOCKS: u32 = 60;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "this node's budget for free requests is used up; try another node, or after the next base block"
)]
pub(crate) struct OverBudget;

/// A token bucket that base blocks refill.
#[derive(Clone)]
pub(crate) struct Bucket {
    capacity: u64,
    refill_per_block: u64,
    used: u64,
    height: BaseHeight,
}

impl Bucket {
    pub fn new(capacity: u64, refill_per_block: u64) -> Self {
        Self { capacity, refill_per_block, used: 0, height: BaseHeight(0) }
    }

    pub fn refill_to(&mut self, tip: BaseHeight) {
        let block_count = u64::from(tip.count_blocks_since(self.height));
        self.used = self.used.saturating_sub(block_count.saturating_mul(self.refill_per_block));
        self.height = self.height.max(tip);
    }

    pub fn try_take(&mut self, cost: u64) -> bool {
        let is_covered = cost <= self.capacity.saturating_sub(self.used);
        self.used += if is_covered { cost } else { 0 };
        is_covered
    }

    /// Like [`Self::try_take`], but a full bucket covers any `cost`, and refills for that much longer.
    pub fn try_overdraw(&mut self, cost: u64) -> bool {
        if self.used > 0 {
            return self.try_take(cost);
        }
        self.used = cost;
        true
    }
}

/// `K` names what holds a balance: an account or a coin.
pub(crate) struct BudgetedQueue<K, R> {
    first_come: Bucket,
    by_balance: Bucket,
    usage_window: u32,
    usage: HashMap<K, u64>,
    /// By order of arrival, each with its weight: its sender's balance for each unit used.
    requests: BTreeMap<u64, (u64, R)>,
    by_weight: BTreeSet<(Reverse<u64>, u64)>,
    push_count: u64,
    pop_count: u64,
}

impl<K: Copy + Eq + Hash, R> BudgetedQueue<K, R> {
    /// The queue holds at most twice `capacity` requests.
    pub fn new(capacity: u64, refill_per_block: u64) -> Self {
        let first_come = Bucket::new(capacity / 2, refill_per_block / 2);
        let (usage_window, usage, requests, by_weight, push_count, pop_count) = Default::default();
        let by_balance = first_come.clone();
        Self {
            first_come,
            by_balance,
            usage_window,
            usage,
            requests,
            by_weight,
            push_count,
            pop_count,
        }
    }

    pub fn len(&self) -> usize {
        self.requests.len()
    }

    /// The sender must have proved that it owns `balances`, or it could use up another's share.
    pub fn push(
        &mut self,
        request: R,
        cost: u64,
        balances: &[(K, Amount)],
        tip: BaseHeight,
    ) -> Result<(), OverBudget> {
        self.advance_to(tip);
        let weigh =
            |(key, balance): &(K, Amount)| balance.0 / (self.usage.get(key).unwrap_or(&0) + cost);
        let weight = balances.iter().map(weigh).fold(0, u64::saturating_add);
        let price = 1 << (PRICE_DOUBLING_COUNT * self.by_balance.used / self.by_balance.capacity);
        if !(self.first_come.try_take(cost) || weight >= price && self.by_balance.try_take(cost)) {
            return Err(OverBudget);
        }
        balances.iter().for_each(|(key, _)| *self.usage.entry(*key).or_default() += cost);
        self.insert_request(request, weight);
        Ok(())
    }

    /// Queues a request of the node itself.
    pub fn push_unbudgeted(&mut self, request: R) {
        self.insert_request(request, u64::MAX);
    }

    /// Removes the next request if `predicate` accepts it. The heaviest and the oldest alternate.
    pub fn pop_if(&mut self, predicate: impl FnOnce(&R) -> bool) -> Option<R> {
        let sequence = match self.pop_count % 2 {
            0 => self.by_weight.first()?.1,
            _ => *self.requests.first_key_value()?.0,
        };
        predicate(&self.requests[&sequence].1).then_some(())?;
        let (weight, request) = self.requests.remove(&sequence)?;
        self.by_weight.remove(&(Reverse(weight), sequence));
        self.pop_count += 1;
        Some(request)
    }

    fn advance_to(&mut self, tip: BaseHeight) {
        if self.requests.len() as u64 <= self.first_come.capacity + self.by_balance.capacity {
            self.first_come.refill_to(tip);
            self.by_balance.refill_to(tip);
        }
        let window_count = (tip.0 / USAGE_WINDOW_BLOCKS).saturating_sub(self.usage_window);
        if window_count > 0 {
            self.usage_window += window_count;
            self.usage.retain(|_, usage| {
                *usage = usage.unbounded_shr(window_count);
                *usage > 0
            });
        }
    }

    fn insert_request(&mut self, request: R, weight: u64) {
        self.requests.insert(self.push_count, (weight, request));
        self.by_weight.insert((Reverse(weight), self.push_count));
        self.push_count += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAPACITY: u64 = 2_000;
    const REFILL: u64 = 28;
    const USER: u64 = u64::MAX;

    /// Sends requests from `identity_count` equal parts of `total_balance` until one is refused.
    fn flood_queue(
        queue: &mut BudgetedQueue<u64, u64>,
        identity_count: u64,
        total_balance: u64,
        tip: u32,
    ) {
        let balance = Amount(total_balance / identity_count);
        loop {
            let key = queue.push_count % identity_count;
            if queue.push(key, 1, &[(key, balance)], BaseHeight(tip)).is_err() {
                return;
            }
        }
    }

    #[test]
    fn flood_with_100_times_the_balance_neither_refuses_nor_delays_a_user() {
        for identity_count in [1, 100, 100_000] {
            let mut queue = BudgetedQueue::new(CAPACITY, REFILL);
            for tip in 0..200 {
                flood_queue(&mut queue, identity_count, 100_000_000, tip);
                let user = USER - u64::from(tip);
                queue.push(user, 1, &[(user, Amount(1_000_000))], BaseHeight(tip)).unwrap();
                let served: Vec<_> = std::iter::from_fn(|| queue.pop_if(|_| true)).collect();
                let position = served.iter().position(|request| *request == user).unwrap();
                assert!(position <= 2 * 100 + 1, "position is {position}");
            }
            assert!(queue.push_count <= CAPACITY + 200 * REFILL);
        }
    }

    #[test]
    fn sender_without_a_balance_gets_the_first_come_half_of_each_refill() {
        let mut queue = BudgetedQueue::new(CAPACITY, REFILL);
        flood_queue(&mut queue, 1, u64::MAX, 0);
        let results = std::iter::repeat_with(|| queue.push(USER, 1, &[], BaseHeight(1)));
        assert_eq!(results.take_while(Result::is_ok).count() as u64, REFILL / 2);
    }

    #[test]
    fn queue_without_a_consumer_stays_bounded() {
        let mut queue = BudgetedQueue::new(CAPACITY, REFILL);
        (0..1_000).for_each(|index| flood_queue(&mut queue, 1, u64::MAX, 50 * index));
        assert!(queue.len() as u64 <= 2 * CAPACITY);
    }
}
