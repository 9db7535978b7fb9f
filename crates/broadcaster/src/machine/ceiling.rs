//! The most that each transaction may bid for the next block.
//!
//! An attacker that raises a bid and then lets it confirm burns the node's coins. So each limit is
//! tied to what the transaction protects, or to what the attacker has provably paid.

use tovana_base_client::BLOCK_SLOT_COUNT;
use tovana_protocol::BaseHeight;

use super::FeeMachine;
use super::budget::{Budget, Tier};
use super::queue::{JobId, Terms};
use super::scan::Ready;
use crate::class::ByClass;
use crate::{Class, Weights};

/// A job is urgent this close to its deadline, and earlier behind a backlog.
const URGENT_BLOCKS: u64 = 64;
/// From this backlog on, Rejects need nearly every block, and pay more to keep it. A smaller one
/// takes 1,000 blocks at `MIN_SLOTS_PER_BLOCK`, and 333 if it wins one block in three.
const FLOOD_SLOT_COUNT: u64 = 30_000;
/// The slots that a backlog still gains in a block in which a conflict invalidates every fee child.
const MIN_SLOTS_PER_BLOCK: u64 = 30;
/// Until this many blocks before it is urgent, a Reject bids only `1 / EARLY_DIVISOR` of its part of
/// the coins that any Reject may spend. An attacker must buy all earlier blocks to see a higher bid.
const FULL_BID_BLOCKS: u64 = 1_080;
const EARLY_DIVISOR: u64 = 64;
/// The rate that a vault justifies is reached once this many blocks have outbid Rejects, or half of
/// the Reject's time.
/// Each claimant can claim each vault again, so it must cost many blocks to see the full rate.
const RAMP_BLOCKS: u32 = 512;
/// The bounds of the rate that a vault's value justifies, as divisors of that value. The lower rate
/// follows an ordinary market. The higher one keeps small vaults from spending the coins of large ones.
const VALUE_RATE_DIVISORS: (u64, u64) = (4_096, 64);
/// A move bids up to this fraction of the coins with no evidence. All moves of 40 games then take
/// about a seventh of them.
const FREE_MOVE_DIVISOR: u64 = 16_384;

fn count_job_slots(id: JobId) -> u64 {
    if matches!(id, JobId::Broadcast(_)) { 2 } else { 1 }
}

/// What all ceilings of one round depend on.
struct Ceilings {
    budget: Budget,
    tip: BaseHeight,
    uncontested_block_count: u32,
    backlogs: ByClass<u64>,
    /// The weights among which each dispute class divides its fees.
    total_weights: ByClass<Weights>,
    /// The part of the moves' weights that is not for defences.
    challenge_weights: Weights,
    /// Those of the Rejects that the next block can hold.
    ready_reject_weights: Weights,
    /// What the jobs that were already visited bid.
    used_fees: ByClass<u64>,
}

impl FeeMachine {
    pub(super) fn renew_bids(&mut self) {
        let mut ceilings = self.build_ceilings();
        for Ready { id, terms } in &self.ready {
            let Some(job) = self.queue.get_job_mut(*id) else { continue };
            if job.bid.height != Some(self.tip) {
                let is_urgent = ceilings.is_due_within(terms, 0);
                let (ceiling, mut terms) = (ceilings.compute_ceiling(*id, terms), *terms);
                if is_urgent && ceilings.is_flood() && terms.class == Class::Reject {
                    terms.min_rate =
                        terms.min_rate.max(self.reject_floor.get_rate(self.tip, ceiling));
                }
                let (heights, previous) = ((self.tip, self.server_height), job.bid.clone());
                job.bid.renew(&terms, &self.market, heights, is_urgent, ceiling);
                if terms.class == Class::Move {
                    let (tier, weights) = ceilings.classify_move(*id, &terms);
                    let coins = ceilings.budget.get_class_coins(Class::Move, tier);
                    let rates = (coins / FREE_MOVE_DIVISOR, ceiling.min(terms.max_rate));
                    job.bid.pace_move(&previous, &self.market, weights.by_length as u64, rates);
                }
            }
            let fee = job.bid.rate.unwrap_or(0).saturating_mul(count_job_slots(*id));
            ceilings.used_fees[terms.class] = ceilings.used_fees[terms.class].saturating_add(fee);
        }
    }

    fn build_ceilings(&self) -> Ceilings {
        let (mut total_weights, mut reject_weights) =
            (ByClass::<Weights>::default(), Weights::default());
        let mut challenge_weights = Weights::default();
        for Ready { id, terms } in &self.ready {
            let weights = (0..count_job_slots(*id)).map(|_| terms.get_weights()).sum();
            total_weights[terms.class] += weights;
            match terms.class {
                Class::Move if !terms.is_defence => challenge_weights += weights,
                Class::Reject => reject_weights += terms.get_weights(),
                Class::Move | Class::Exit | Class::Routine => {}
            }
        }
        // Every Reject is needed, so the first ones must leave enough for the last.
        total_weights[Class::Reject] =
            total_weights[Class::Reject].compute_maximum(self.sum_pending_weights(Class::Reject));
        Ceilings {
            budget: self.compute_budget(),
            tip: self.tip,
            uncontested_block_count: self.queue.uncontested_block_count,
            backlogs: ByClass::from_fn(|class| self.count_pending_slots(class)),
            total_weights,
            challenge_weights,
            ready_reject_weights: reject_weights
                .add_fee_children(self.get_parents_per_child(Class::Reject)),
            used_fees: ByClass::default(),
        }
    }
}

impl Ceilings {
    fn is_flood(&self) -> bool {
        self.backlogs[Class::Reject] >= FLOOD_SLOT_COUNT
    }

    /// Whether the job is urgent in `block_count` blocks.
    fn is_due_within(&self, terms: &Terms, block_count: u64) -> bool {
        let urgent_blocks = URGENT_BLOCKS + self.backlogs[terms.class] / MIN_SLOTS_PER_BLOCK;
        terms.deadline.is_some_and(|deadline| match deadline {
            // The claimant can start the timeouts of a whole flood at any time.
            BaseHeight(u32::MAX) => self.is_flood(),
            _ => u64::from(deadline.count_blocks_since(self.tip)) <= urgent_blocks + block_count,
        })
    }

    /// Returns its tier, and the weights of the moves with which it shares that.
    fn classify_move(&self, id: JobId, terms: &Terms) -> (Tier, Weights) {
        match terms.is_defence {
            true => (Tier::Provoked, self.total_weights[Class::Move]),
            false => (Tier::from_job(id, terms), self.challenge_weights),
        }
    }

    fn compute_ceiling(&self, id: JobId, terms: &Terms) -> u64 {
        let class = terms.class;
        let compute_allowance = |tier| self.budget.compute_block_allowance(class, tier);
        let divide_allowance =
            |(tier, total)| terms.get_weights().compute_share(total, compute_allowance(tier));
        // Equal parts could all be below the market, and then none would ever confirm.
        let take_remainder = |tier| {
            compute_allowance(tier).saturating_sub(self.used_fees[class]) / count_job_slots(id)
        };
        match class {
            Class::Move => divide_allowance(self.classify_move(id, terms)),
            Class::Reject => {
                let is_early = !self.is_due_within(terms, FULL_BID_BLOCKS);
                let divisor = if is_early { EARLY_DIVISOR } else { 1 };
                (divide_allowance((Tier::Provoked, self.total_weights[class])) / divisor)
                    .max(self.compute_vault_rate(terms))
            }
            Class::Exit | Class::Routine => take_remainder(Tier::Ordinary)
                .max(take_remainder(Tier::ReservedPost).min(terms.reserved_fee)),
        }
    }

    /// Returns the rate at which buying every block until the Reject's deadline costs what all
    /// claimed vaults hold, as far as the coins allow. It is 0 until the Claim's timeout has started.
    ///
    /// That rate falls in proportion to the Rejects that remain, so the first ones can bid twice the
    /// mean. It spends the coins faster only against an attacker that would otherwise profit.
    fn compute_vault_rate(&self, terms: &Terms) -> u64 {
        let Some(deadline) = terms.deadline.filter(|_| terms.timeout_blocks > 0) else { return 0 };
        let block_count = deadline.count_blocks_since(self.tip);
        let total = self.total_weights[Class::Reject].by_value;
        let slot_count = BLOCK_SLOT_COUNT as u128 * u128::from(block_count.max(1));
        let deterrent_rate = (total / u128::from(terms.weight.max(1)) / slot_count).clamp(
            (terms.value / VALUE_RATE_DIVISORS.0).into(),
            (terms.value / VALUE_RATE_DIVISORS.1).into(),
        );
        let coins = self.budget.get_class_coins(Class::Reject, Tier::VaultReject(terms.value));
        let affordable_rate = (2 * u128::from(coins)).saturating_mul(terms.get_weights().by_value)
            / (total + self.ready_reject_weights.by_value).max(1);
        let timeout_blocks = terms.timeout_blocks.saturating_sub(self.uncontested_block_count);
        let ramp_blocks = (timeout_blocks / 2).clamp(1, RAMP_BLOCKS);
        let age_blocks = (timeout_blocks.saturating_sub(block_count) + 1).min(ramp_blocks);
        (deterrent_rate.min(affordable_rate) * u128::from(age_blocks) / u128::from(ramp_blocks))
            as u64
    }
}
