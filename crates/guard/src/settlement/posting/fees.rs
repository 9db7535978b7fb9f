//! What a node bids for posts of demanded data, and how much an operator can front at those bids.

#[cfg(test)]
mod tests;

use tovana_broadcaster::machine::compute_bid_reserve;
use tovana_broadcaster::{Bidding, Class, Post, Reserves};
use tovana_chain::{ToBitcoin, ToProtocol};
use tovana_ledger::Queries;
use tovana_ledger::schedule::{CheckpointRecord, MAX_POST_BYTES};
use tovana_protocol::base::{MAX_BLOCK_TRANSACTIONS, Tag};
use tovana_protocol::{Amount, Parameters};

use super::urgent::count_spread_blocks;
use super::{MAX_QUOTA, SHARED_SLOT_COUNT, list_solo_postable};
use crate::settlement::SettledView;
use crate::{Guard, NodeKind};

/// A watcher's reserve for posts covers this many logs at their highest bids, because each void
/// checkpoint makes it post the data again.
const RESERVED_LOG_COUNT: u64 = 4;

/// The fees of one post.
#[derive(Clone, Copy)]
pub(super) struct PostFees {
    class: Class,
    cap: Amount,
    reserved: Amount,
}

impl PostFees {
    /// The post has no deadline, because near one a bid follows the last block, which here holds
    /// mostly other posters' bids.
    pub fn build_post(self, tag: &Tag) -> Post {
        Post::from_tag(self.class, tag)
            .with_bidding(Bidding::Escalating)
            .with_fee_cap(self.cap.max(self.reserved).to_bitcoin())
            .with_reserved_fee(self.reserved.to_bitcoin())
    }
}

/// The pending checkpoints whose loss would cost this node's users or itself money: those that can
/// hold a watcher's custody log, or under which an operator has fronted.
pub(super) struct ProtectedData {
    /// The index after the last of them.
    end_index: u64,
    /// What each of their posts may take from the reserve.
    reserved_fee: Amount,
    /// What all of them may take.
    reserve: Amount,
}

impl ProtectedData {
    pub fn read(guard: &Guard, view: &SettledView) -> Self {
        let parameters = &guard.genesis.parameters;
        let mut checkpoints =
            Vec::from_iter(list_solo_postable(&view.records, parameters, guard.kind));
        let (reserved_fee, reserve) = match guard.kind {
            NodeKind::Watcher => {
                let weights = checkpoints.iter().map(CheckpointRecord::get_data_weight);
                let reserve = Reserves::for_watcher(parameters.max_vault_amount.0).posts;
                (compute_custody_fee(parameters, count_posts(weights)), Amount(reserve))
            }
            NodeKind::Operator => {
                let (last_height, fronted) = (*guard.fronted_total.lock()).unzip();
                checkpoints.retain(|checkpoint| Some(checkpoint.height) <= last_height);
                let risk = PostingRisk::from_checkpoints(view, parameters, &checkpoints);
                let fronted = fronted.unwrap_or_default();
                (risk.compute_fee(fronted), risk.compute_reserve(fronted))
            }
        };
        let end_index = checkpoints.last().map_or(0, |checkpoint| checkpoint.index + 1);
        Self { end_index, reserved_fee, reserve }
    }

    pub fn contains(&self, checkpoint: &CheckpointRecord) -> bool {
        checkpoint.index < self.end_index
    }

    /// `weight` is what this node expects to post up to `checkpoint`.
    pub fn compute_fees(
        &self,
        guard: &Guard,
        checkpoint: &CheckpointRecord,
        weight: u64,
    ) -> PostFees {
        compute_fees(guard, self.contains(checkpoint).then_some(self.reserved_fee), weight)
    }
}

/// Returns the coins that an operator keeps for the data under which it has fronted.
pub fn compute_posting_reserve(guard: &Guard, view: &SettledView) -> Amount {
    ProtectedData::read(guard, view).reserve
}

/// A watcher's prefix is its custody log, whatever size the demanded checkpoint states.
pub(super) fn compute_prefix_fees(guard: &Guard, prefix: &CheckpointRecord) -> PostFees {
    let (parameters, weight) = (&guard.genesis.parameters, prefix.get_data_weight());
    let reserved_fee = (guard.kind == NodeKind::Watcher)
        .then(|| compute_custody_fee(parameters, count_posts([weight])));
    compute_fees(guard, reserved_fee, weight)
}

fn compute_fees(guard: &Guard, reserved_fee: Option<Amount>, weight: u64) -> PostFees {
    let (parameters, reserved) = (&guard.genesis.parameters, reserved_fee.unwrap_or_default());
    match guard.kind {
        NodeKind::Operator => {
            PostFees { class: Class::Exit, cap: compute_fee_cap(parameters, weight), reserved }
        }
        NodeKind::Watcher => {
            let liquidity = guard.broadcaster.get_status().liquidity.to_protocol();
            let class = if reserved_fee.is_some() { Class::Exit } else { Class::Routine };
            PostFees { class, cap: compute_watcher_fee_cap(parameters, liquidity), reserved }
        }
    }
}

/// Each checkpoint has posts of its own.
fn count_posts(weights: impl IntoIterator<Item = u64>) -> u64 {
    weights.into_iter().map(|weight| weight.div_ceil(MAX_POST_BYTES as u64)).sum()
}

/// Returns the most that an operator bids for one post, if `weight` is demanded up to its checkpoint.
/// Operators can fill blocks together and raise each other's bids, so those posts share one vault's
/// amount. Later checkpoints do not count, because a quorum can add them with no data.
pub(super) fn compute_fee_cap(parameters: &Parameters, weight: u64) -> Amount {
    Amount(parameters.max_vault_amount.0 / count_posts([weight]).max(1))
        .min(parameters.challenge_reward)
}

/// Leaves the coins for the largest withdrawal and the bid reserve, even if all unconfirmed posts pay
/// their cap.
pub(super) fn compute_watcher_fee_cap(parameters: &Parameters, liquidity: Amount) -> Amount {
    let vault = parameters.max_vault_amount;
    let spare_amount =
        liquidity.saturating_sub(vault).saturating_sub(Amount(compute_bid_reserve(vault.0)));
    parameters.demand_price.min(Amount(spare_amount.0 / (2 * MAX_QUOTA as u64)))
}

/// Returns what a watcher bids for each of `post_count` posts, however few coins its exits have left.
fn compute_custody_fee(parameters: &Parameters, post_count: u64) -> Amount {
    let reserve = Reserves::for_watcher(parameters.max_vault_amount.0).posts;
    Amount(reserve / RESERVED_LOG_COUNT / post_count.max(1)).min(parameters.challenge_reward)
}

/// What it takes to make the voiding of some checkpoints unprofitable. A quorum that outbids their
/// posts gains what every other operator has fronted under them.
#[derive(Clone, Copy, Debug)]
pub struct PostingRisk {
    /// The posts for which an operator needs coins, if it posts all the data alone.
    post_count: u64,
    /// What an attacker must buy.
    spare_slot_count: u64,
    /// The operators outside a quorum.
    victim_count: u64,
}

impl Default for PostingRisk {
    /// No data is pending.
    fn default() -> Self {
        Self { post_count: 0, spare_slot_count: u64::MAX, victim_count: 1 }
    }
}

impl PostingRisk {
    /// Covers every checkpoint under which an operator would front.
    pub fn read(view: &SettledView, parameters: &Parameters) -> Self {
        let checkpoints = list_solo_postable(&view.records, parameters, NodeKind::Operator);
        Self::from_checkpoints(view, parameters, &Vec::from_iter(checkpoints))
    }

    fn from_checkpoints(
        view: &SettledView,
        parameters: &Parameters,
        checkpoints: &[CheckpointRecord],
    ) -> Self {
        let weights = Vec::from_iter(checkpoints.iter().map(CheckpointRecord::get_data_weight));
        Self::new(parameters, view.ledger.get_committee().get_operators().len(), &weights)
    }

    pub fn new(parameters: &Parameters, operator_count: usize, weights: &[u64]) -> Self {
        // A post that is not the last of its checkpoint is at least two thirds full.
        let post_count = count_posts(weights.iter().map(|weight| weight + weight / 2));
        let slot_count = SHARED_SLOT_COUNT as u64;
        // The urgent posts have `window_blocks`. A twelfth of them passes while the bids rise, and
        // journal/sealing-nodes.md finds over a sixth spare under any load that an operator fronts.
        let window_blocks = u64::from(parameters.max_availability_delay / 2);
        let busy_blocks = window_blocks / 12
            + u64::from(count_spread_blocks(parameters, weights.iter().sum()))
            + post_count / slot_count;
        let spare_blocks = window_blocks.saturating_sub(busy_blocks).max(window_blocks / 6).max(1);
        Self {
            // One block's bids may take only half of the coins that are left.
            post_count: post_count + post_count.min(slot_count),
            spare_slot_count: spare_blocks * MAX_BLOCK_TRANSACTIONS as u64,
            victim_count: (operator_count as u64 / 3).max(1),
        }
    }

    /// Returns the bid for each post that protects `fronted`.
    pub fn compute_fee(self, fronted: Amount) -> Amount {
        Amount(fronted.0.saturating_mul(self.victim_count).div_ceil(self.spare_slot_count))
    }

    pub fn compute_reserve(self, fronted: Amount) -> Amount {
        Amount(self.compute_fee(fronted).0.saturating_mul(self.post_count))
    }

    /// Returns the most of `capital` that may await settlement. The rest covers its reserve, which is
    /// at most `max_vault_amount`, because an attacker can make an operator spend it.
    pub fn compute_max_fronted(self, parameters: &Parameters, capital: Amount) -> Amount {
        let (slot_count, victim_count) =
            (u128::from(self.spare_slot_count), u128::from(self.victim_count));
        let reserve_factor = u128::from(self.post_count) * victim_count;
        let affordable = u128::from(capital.0) * slot_count / (slot_count + reserve_factor);
        let limit = (u128::from(parameters.max_vault_amount.0) * slot_count)
            .checked_div(reserve_factor)
            .unwrap_or(u128::MAX);
        Amount(affordable.min(limit) as u64)
    }
}
