//! How the wallet's value is divided among the classes.

use std::collections::BTreeSet;

use bitcoin::TxOut;
use tovana_chain::wallet::{MAX_SELECTED_COINS, sum_amounts, sum_coins};

use super::FeeMachine;
use super::queue::{JobId, Terms};
use super::sharing::count_slots;
use crate::class::ByClass;
use crate::{Class, Reserves, Weights};

/// The reserve covers what is pending at this multiple of the current fee rate.
const RESERVE_FACTOR: u64 = 4;
/// After a round of 64 Payouts, the routine allowance must still cover a Claim and its fee child.
const REPAYMENT_SLOT_COUNT: u64 = 512;
/// Once a tier has spent its coins, it still has this fraction of those above two thirds of
/// [`Reserves::disputes`]. With no fee at all, full blocks would give away each small vault, and would
/// keep out the repayments that restore the reserves.
const RESIDUAL_REJECT_DIVISOR: u64 = 256;
const RESIDUAL_FEE_DIVISOR: u64 = 4_096;
/// If disputes have spent even those, each such tier has this fraction of the rest. That is at most
/// about 2% a day for each.
const LAST_FEE_DIVISOR: u64 = 32_768;

pub(super) fn sum_outputs<'a>(outputs: impl IntoIterator<Item = &'a TxOut>) -> u64 {
    sum_amounts(outputs.into_iter().map(|output| output.value)).to_sat()
}

/// Returns the coins that no post may pay out, for a node that has held at most `peak_total`.
pub fn compute_fixed_reserve(min_reserve: u64, peak_total: u64) -> u64 {
    if peak_total < min_reserve { peak_total / 2 } else { min_reserve }
}

/// How much of the reserves a fee may take. Each leaves more than the one before it, so that no
/// attack on one kind of transaction leaves a more valuable kind without coins.
#[derive(Clone, Copy)]
pub(super) enum Tier {
    /// A presigned move of a challenger. It leaves nothing.
    Game,
    /// A lease, a demand or a seal. It leaves a sixth of [`Reserves::disputes`].
    MovePost,
    /// A Reject that bids for a vault of this value. It leaves a third, or up to two thirds if the
    /// vault is small.
    VaultReject(u64),
    /// A defence, or a Reject that bids more than its vault justifies. It leaves five sixths.
    Provoked,
    /// It leaves all of it.
    ReservedPost,
    /// It also leaves [`Reserves::posts`].
    Ordinary,
}

impl Tier {
    /// Returns the first tier that the job's offer may use. A defence can share one with another move.
    pub fn from_job(id: JobId, terms: &Terms) -> Self {
        match terms.class {
            Class::Move if matches!(id, JobId::Broadcast(_)) => Self::Game,
            Class::Move => Self::MovePost,
            Class::Reject => Self::VaultReject(terms.value),
            Class::Exit | Class::Routine if terms.reserved_fee > 0 => Self::ReservedPost,
            Class::Exit | Class::Routine => Self::Ordinary,
        }
    }
}

pub(super) struct Budget {
    /// The wallet once its funded transactions have confirmed.
    pub total: u64,
    /// The coins that fit in one transaction.
    spendable: u64,
    /// What all unconfirmed posts pay out, and what the signed ones do.
    pending_value: u64,
    pub offered_value: u64,
    pub offered_fees: ByClass<u64>,
    min_reserve: u64,
    /// The part of `min_reserve` that is enforced. A node that never had it must still pay fees.
    fixed_reserve: u64,
    /// The enforced part of each, in the same way.
    reserves: Reserves,
    /// What the node has paid for Rejects and defences since its start.
    provoked_fees: u64,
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
        let disputes = compute_fixed_reserve(self.reserves.disputes, self.peak_total);
        Budget {
            total: sum_coins(&coins).to_sat().saturating_add(change),
            spendable: sum_coins(&coins[..coins.len().min(MAX_SELECTED_COINS)]).to_sat(),
            pending_value: values.fold(0, u64::saturating_add),
            offered_value,
            offered_fees,
            min_reserve: self.min_reserve,
            fixed_reserve: compute_fixed_reserve(self.min_reserve, self.peak_total),
            reserves: Reserves {
                disputes,
                posts: compute_fixed_reserve(self.reserves.posts, self.peak_total - disputes),
            },
            provoked_fees: self.queue.provoked_fees,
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

    /// Returns what `tier` can still spend.
    pub fn get_share(&self, tier: Tier) -> u64 {
        self.compute_share(self.get_balance(), tier)
    }

    /// The same, if `class` had offered nothing.
    pub fn get_class_coins(&self, class: Class, tier: Tier) -> u64 {
        self.compute_share(self.get_balance().saturating_add(self.offered_fees[class]), tier)
    }

    fn compute_share(&self, balance: u64, tier: Tier) -> u64 {
        let (Reserves { disputes, posts }, sixth) = (self.reserves, self.reserves.disputes / 6);
        let compute_reject_coins = |reserve: u64| {
            (balance.saturating_sub(self.pending_reserves[Class::Move]))
                .saturating_sub(reserve.max(self.fixed_reserve / 2))
        };
        let compute_fee_coins = |reserve: u64| {
            (balance.saturating_sub(self.pending_reserves.sum_through(Class::Reject)))
                .saturating_sub(reserve.max(self.fixed_reserve))
        };
        let residual_fees = (compute_fee_coins(4 * sixth) / RESIDUAL_FEE_DIVISOR)
            .max(compute_fee_coins(0) / LAST_FEE_DIVISOR);
        match tier {
            Tier::Game => balance,
            Tier::VaultReject(value) => {
                compute_reject_coins(4 * sixth - value.min(disputes) / 6 * 2)
            }
            Tier::MovePost => balance.saturating_sub(sixth),
            // Together these take at most half, however many rounds of Claims or games there are.
            Tier::Provoked => compute_reject_coins(5 * sixth)
                .min(compute_reject_coins(0).saturating_sub(self.provoked_fees) / 2)
                .max(compute_reject_coins(4 * sixth) / RESIDUAL_REJECT_DIVISOR)
                .max(compute_reject_coins(0) / LAST_FEE_DIVISOR),
            Tier::ReservedPost => compute_fee_coins(disputes).max(residual_fees),
            Tier::Ordinary => compute_fee_coins(disputes).saturating_sub(posts).max(residual_fees),
        }
    }

    /// The minimum reserve is for fees, so not even a demand's price comes out of it.
    pub fn get_payable_value(&self, tier: Tier) -> u64 {
        self.get_share(tier).min(self.get_fundable_value().saturating_sub(self.fixed_reserve))
    }

    /// Returns the fees that `class` may offer for one block. It leaves most of its share for later.
    pub fn compute_block_allowance(&self, class: Class, tier: Tier) -> u64 {
        let divisor = match class {
            Class::Move | Class::Reject | Class::Exit => 2,
            Class::Routine => 64,
        };
        self.get_class_coins(class, tier) / divisor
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
            machine.peak_total = peak_total;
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
    fn each_tier_has_coins_after_every_later_one_has_spent_its_own() {
        let (mut budget, disputes) = (build_machine().compute_budget(), 600_000_000);
        (budget.total, budget.reserves) =
            (1_000_000_000, Reserves { disputes, posts: 100_000_000 });
        let tiers = [
            Tier::Ordinary,
            Tier::ReservedPost,
            Tier::Provoked,
            Tier::VaultReject(1),
            Tier::VaultReject(disputes),
            Tier::MovePost,
            Tier::Game,
        ];
        let shares = tiers.map(|tier| {
            let share = budget.get_share(tier);
            budget.total -= share;
            share / 100_000_000
        });
        assert_eq!(shares, [3, 1, 1, 1, 2, 1, 1]);
        budget.total = disputes / 3;
        assert!(budget.get_share(Tier::Ordinary) > 0, "no Repay can restore the coins");
        assert!(budget.get_share(Tier::Provoked) > 0, "no defence has a fee");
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
        let tiers = [Tier::Game, Tier::VaultReject(1), Tier::Ordinary, Tier::Ordinary];
        assert_eq!(tiers.map(|tier| budget.get_share(tier)), [9_000, 8_480, 7_960, 7_960]);
        let allowances =
            Class::ALL.map(|class| budget.compute_block_allowance(class, tiers[class as usize]));
        assert_eq!(allowances, [4_550, 4_290, 4_030, 125]);
        assert_eq!(budget.get_fundable_value(), 8_960);
        assert_eq!(budget.compute_required_reserve(), 1_080);
        assert_eq!(budget.compute_liquidity(), 9_000 - 1_080 - 250 - 400 - 700);
    }
}
