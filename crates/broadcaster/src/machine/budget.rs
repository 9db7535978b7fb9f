//! How the wallet's value is divided among the classes.

use std::collections::BTreeSet;

use bitcoin::TxOut;
use tovana_chain::wallet::{MAX_SELECTED_COINS, sum_amounts, sum_coins};

use super::FeeMachine;
use super::sharing::count_slots;
use crate::class::ByClass;
use crate::{Class, Weights};

/// The reserve covers what is pending at this multiple of the current fee rate.
const RESERVE_FACTOR: u64 = 4;
/// After a round of 64 Payouts, the routine allowance must still cover a Claim and its fee child.
const REPAYMENT_SLOT_COUNT: u64 = 512;

pub(super) fn sum_outputs<'a>(outputs: impl IntoIterator<Item = &'a TxOut>) -> u64 {
    sum_amounts(outputs.into_iter().map(|output| output.value)).to_sat()
}

/// Returns the coins that no post may pay out, for a node that has held at most `peak_total`.
pub fn compute_fixed_reserve(min_reserve: u64, peak_total: u64) -> u64 {
    if peak_total < min_reserve { peak_total / 2 } else { min_reserve }
}

/// Returns the liquidity that a watcher keeps from exits, so that it can still raise its bids.
///
/// Outbidding a move costs about 300 times its sender's coins, and outbidding the largest flood of
/// Rejects about as much as those coins (journal/padded-claims.md).
pub fn compute_bid_reserve(max_vault_amount: u64) -> u64 {
    max_vault_amount
}

pub(super) struct Budget {
    /// The wallet once its funded transactions have confirmed.
    total: u64,
    /// The coins that fit in one transaction.
    spendable: u64,
    /// What all unconfirmed posts pay out, and what the signed ones do.
    pending_value: u64,
    pub offered_value: u64,
    pub offered_fees: ByClass<u64>,
    min_reserve: u64,
    /// The part of `min_reserve` that is enforced. A node that never had it must still pay fees.
    fixed_reserve: u64,
    pending_reserves: ByClass<u64>,
    /// Not paid out, because it pays for the transactions that bring the capital back.
    repayment_reserve: u64,
}

impl FeeMachine {
    pub(super) fn compute_budget(&self) -> Budget {
        let (mut coins, mut spenders, mut change) = (Vec::new(), BTreeSet::new(), 0u64);
        for coin in self.wallet.list_coins() {
            match (self.queue.find_spender(coin.outpoint), self.reserved.get(&coin.outpoint)) {
                (Some(txid), _) => drop(spenders.insert(txid)),
                (None, Some(reserved_change)) => change = change.saturating_add(*reserved_change),
                (None, None) => coins.push(*coin),
            }
        }
        let script = self.key.build_script();
        let funded = spenders.into_iter().filter_map(|txid| self.queue.get_broadcast(txid));
        let outputs = funded.flat_map(|broadcast| &broadcast.transaction.output);
        change = change
            .saturating_add(sum_outputs(outputs.filter(|output| output.script_pubkey == script)));

        let posts = self.queue.list_post_ids().filter_map(|id| self.queue.get_post(id));
        let values = posts.filter(|post| post.is_unconfirmed()).map(|post| post.value);
        let (mut offered_value, mut offered_fees) = (0, ByClass::default());
        for offer in &self.offers {
            if let Some(payment) = &offer.payment {
                offered_value += payment.value;
                offered_fees[offer.class] += payment.fee;
            }
        }
        let slot_reserve = self.market.get_median_rate().max(1).saturating_mul(RESERVE_FACTOR);
        Budget {
            total: sum_coins(&coins).to_sat().saturating_add(change),
            spendable: sum_coins(&coins[..coins.len().min(MAX_SELECTED_COINS)]).to_sat(),
            pending_value: values.fold(0, u64::saturating_add),
            offered_value,
            offered_fees,
            min_reserve: self.min_reserve,
            fixed_reserve: compute_fixed_reserve(self.min_reserve, self.wallet.peak_total),
            repayment_reserve: (self.market.get_median_rate().saturating_mul(REPAYMENT_SLOT_COUNT))
                .max(self.min_reserve / 4),
            pending_reserves: ByClass::from_fn(|class| {
                self.count_pending_slots(class).saturating_mul(slot_reserve)
            }),
        }
    }

    pub(super) fn count_pending_slots(&self, class: Class) -> u64 {
        let slot_count =
            count_slots(self.queue.job_counts[class], self.get_parents_per_child(class));
        slot_count.saturating_add(self.get_forecast(class).by_length as u64)
    }

    /// Adds the weights of each pending job once for each slot that it takes.
    pub(super) fn sum_pending_weights(&self, class: Class) -> Weights {
        self.queue.total_weights[class].add_fee_children(self.get_parents_per_child(class))
            + self.get_forecast(class)
    }

    fn get_forecast(&self, class: Class) -> Weights {
        if class == Class::Reject { self.forecast } else { Weights::default() }
    }
}

impl Budget {
    pub fn get_balance(&self) -> u64 {
        let fees = self.offered_fees.sum_through(Class::Routine);
        self.total.saturating_sub(self.offered_value).saturating_sub(fees)
    }

    /// Returns what `class` can still spend without touching the reserve of a higher one.
    pub fn get_share(&self, class: Class) -> u64 {
        let reserve = match class {
            Class::Move => 0,
            Class::Reject => {
                self.pending_reserves[Class::Move].saturating_add(self.fixed_reserve / 2)
            }
            Class::Exit | Class::Routine => {
                self.pending_reserves.sum_through(Class::Reject).saturating_add(self.fixed_reserve)
            }
        };
        self.get_balance().saturating_sub(reserve)
    }

    /// Returns the fees that `class` may offer for one block. It leaves most of its share for later.
    pub fn compute_block_allowance(&self, class: Class) -> u64 {
        let divisor = match class {
            Class::Move | Class::Reject | Class::Exit => 2,
            Class::Routine => 64,
        };
        self.get_share(class).saturating_add(self.offered_fees[class]) / divisor
    }

    pub fn get_fundable_value(&self) -> u64 {
        self.get_balance().saturating_sub(self.pending_reserves.sum_through(Class::Reject))
    }

    pub fn compute_required_reserve(&self) -> u64 {
        self.min_reserve.saturating_add(self.pending_reserves.sum_through(Class::Routine))
    }

    pub fn compute_liquidity(&self) -> u64 {
        let kept = self.compute_required_reserve().saturating_add(self.repayment_reserve);
        let fees = self.offered_fees.sum_through(Class::Routine);
        [kept, fees, self.pending_value].into_iter().fold(self.spendable, u64::saturating_sub)
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::Amount;
    use tovana_chain::BaseKey;

    use super::*;
    use crate::machine::CoinIndex;
    use crate::machine::market::Market;

    fn build_machine() -> FeeMachine {
        FeeMachine::new(
            BaseKey::from_secret(&[1; 32]),
            Amount::from_sat(1_000),
            CoinIndex::default(),
        )
    }

    #[test]
    fn node_that_never_held_the_reserve_keeps_half_of_its_peak() {
        let fixed_reserves = [600, 999, 1_000, 5_000].map(|peak_total| {
            let mut machine = build_machine();
            machine.wallet.peak_total = peak_total;
            machine.compute_budget().fixed_reserve
        });
        assert_eq!(fixed_reserves, [300, 499, 1_000, 1_000]);
    }

    #[test]
    fn reserves_follow_the_market_and_the_forecast_of_rejects() {
        let mut machine = build_machine();
        assert_eq!(machine.compute_budget().repayment_reserve, 250);
        (machine.market, machine.forecast) =
            (Market::from_rates(&[10], None), Weights::from_count(3));
        let budget = machine.compute_budget();
        assert_eq!(Class::ALL.map(|class| budget.pending_reserves[class]), [0, 120, 0, 0]);
        assert_eq!(budget.repayment_reserve, 5_120);
    }

    #[test]
    fn each_class_leaves_the_reserves_of_the_higher_ones() {
        let budget = Budget {
            total: 10_000,
            spendable: 9_000,
            pending_value: 700,
            offered_value: 600,
            offered_fees: ByClass::from_fn(|_| 100),
            fixed_reserve: 1_000,
            pending_reserves: ByClass::from_fn(|_| 20),
            ..build_machine().compute_budget()
        };
        assert_eq!(Class::ALL.map(|class| budget.get_share(class)), [9_000, 8_480, 7_960, 7_960]);
        let allowances = Class::ALL.map(|class| budget.compute_block_allowance(class));
        assert_eq!(allowances, [4_550, 4_290, 4_030, 125]);
        assert_eq!(budget.get_fundable_value(), 8_960);
        assert_eq!(budget.compute_required_reserve(), 1_080);
        assert_eq!(budget.compute_liquidity(), 9_000 - 1_080 - 250 - 400 - 700);
    }
}
