//! Posts what a watcher's custody and an operator's Payouts depend on, whoever is on duty.
//!
//! A quorum can make each round of stripes last until the deadline, by adding data after those
//! checkpoints. So once half of `max_availability_delay` is left, each node posts them by itself.
//! Its pace depends only on the base height, so no other transaction can slow it down.

#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::ops::Range;

use tokio::sync::mpsc;
use tovana_ledger::schedule::{self, CheckpointRecord, MAX_POST_BYTES};
use tovana_protocol::base::Tag;
use tovana_protocol::{BaseHeight, Parameters, merkle};
use tovana_state::ReadStore;
use tovana_transport::run_blocking;

use super::fees::{PostFees, ProtectedData};
use super::{
    DataPost, MAX_QUOTA, Quota, SHARED_SLOT_COUNT, confirm_posts, count_stripe_segments,
    is_demanded, is_fork, is_unposted, send_posts,
};
use crate::settlement::SettledView;
use crate::{Guard, NodeKind};

/// The data that one operator posts in every block, beside a burst of `get_max_solo_posted_bytes`.
/// A post is at least two thirds full, so this takes 173 of the [`SHARED_SLOT_COUNT`] slots.
const SUSTAINED_BYTES_PER_BLOCK: u64 = 45_000_000;
/// An operator's share of a checkpoint doubles this many times, from 1/64 to all of it.
const DOUBLING_COUNT: f64 = 6.0;
/// Less data spreads over fewer blocks, because all operators together then fill no block.
const POSTS_PER_SPREAD_BLOCK: u64 = 8;

/// Lists the first pending checkpoints, as far as one node of `kind` can post them in time with no
/// help, whenever they are demanded.
///
/// Each checkpoint has its own deadline, so an operator can post a steady flow of any length. A
/// watcher must be able to post its custody log as one prefix, so only the total counts for it.
pub fn list_solo_postable(
    records: &impl ReadStore,
    parameters: &Parameters,
    kind: NodeKind,
) -> impl Iterator<Item = CheckpointRecord> {
    let bytes_per_block = match kind {
        NodeKind::Operator => SUSTAINED_BYTES_PER_BLOCK,
        NodeKind::Watcher => 0,
    };
    let (mut backlog_bytes, mut height) = (0u64, BaseHeight(0));
    schedule::list_pending_checkpoints(records).take_while(move |checkpoint| {
        let posted_bytes =
            bytes_per_block * u64::from(checkpoint.height.count_blocks_since(height));
        backlog_bytes = backlog_bytes.saturating_sub(posted_bytes) + checkpoint.get_data_weight();
        height = checkpoint.height;
        backlog_bytes <= parameters.get_max_solo_posted_bytes()
    })
}

fn get_overdue_height(checkpoint: &CheckpointRecord, parameters: &Parameters) -> BaseHeight {
    let deadline = checkpoint.get_posting_deadline(parameters);
    BaseHeight(deadline.0 - parameters.max_availability_delay / 2)
}

/// Returns the blocks over which an operator spreads its stripes, if `weight` is demanded in all.
pub(super) fn count_spread_blocks(parameters: &Parameters, weight: u64) -> u32 {
    let block_count = weight / (POSTS_PER_SPREAD_BLOCK * MAX_POST_BYTES as u64);
    block_count.min((parameters.max_availability_delay / 4).into()) as u32
}

/// Returns the blocks for which a node leaves a stripe to the others. `fraction` is uniform in 0..1.
///
/// Few delays are short. So many operators rarely post the same stripe, while a single one has
/// begun every stripe after `spread_blocks`.
fn compute_delay_blocks(spread_blocks: u32, fraction: f64) -> u32 {
    (f64::from(spread_blocks) * (1.0 + fraction.log2() / DOUBLING_COUNT)).max(0.0) as u32
}

struct Stripe {
    /// The settled height from which this node posts what is missing.
    due_height: BaseHeight,
    indexes: Range<u64>,
}

/// This node's work on one overdue checkpoint.
struct Task {
    checkpoint: CheckpointRecord,
    fees: PostFees,
    log: Option<merkle::Tree>,
    stripes: Vec<Stripe>,
}

impl Task {
    fn new(
        checkpoint: CheckpointRecord,
        parameters: &Parameters,
        spread_blocks: u32,
        fees: PostFees,
    ) -> Self {
        let (range, length) = (checkpoint.get_segment_range(), count_stripe_segments(&checkpoint));
        let overdue_height = get_overdue_height(&checkpoint, parameters);
        let mut stripes = Vec::from_iter(range.clone().step_by(length as usize).map(|start| {
            let delay_blocks = compute_delay_blocks(spread_blocks, rand::random());
            let indexes = start..range.end.min(start + length);
            Stripe { due_height: overdue_height.add_blocks(delay_blocks), indexes }
        }));
        // Watchers have no delay, and must not all begin with the same stripe.
        let first_index = rand::random_range(..stripes.len());
        stripes.rotate_left(first_index);
        Self { checkpoint, fees, log: None, stripes }
    }
}

/// Posts either the checkpoints of [`ProtectedData`], or the others.
pub(super) async fn post_urgent_data(guard: Guard, is_protected: bool) -> anyhow::Result<()> {
    let (parameters, mut tasks) = (&guard.genesis.parameters, HashMap::<u64, Task>::new());
    // A watcher's bids are capped, and an operator's loss depends on every one of these posts.
    let slot_count = match guard.kind {
        NodeKind::Operator => SHARED_SLOT_COUNT,
        NodeKind::Watcher => MAX_QUOTA,
    };
    let mut quota = Quota::from_fixed_count(slot_count);
    let is_overdue = |view: &SettledView, checkpoint: &CheckpointRecord| {
        view.height >= get_overdue_height(checkpoint, parameters)
    };
    let has_overdue = |view: &SettledView| {
        view.list_pending_checkpoints().find(is_demanded).is_some_and(|it| is_overdue(view, &it))
    };
    loop {
        if !has_overdue(&guard.settlement.get_view()) {
            (tasks, quota) = (HashMap::new(), Quota::from_fixed_count(slot_count));
            guard.settlement.wait_for_view(has_overdue).await;
        }
        let view = guard.settlement.wait_for_height(guard.base.get_finalized_height()).await;
        let postable = list_solo_postable(&view.records, parameters, guard.kind);
        let mut demanded = Vec::from_iter(postable.filter(is_demanded));
        let weight = demanded.iter().map(CheckpointRecord::get_data_weight).sum();
        let spread_blocks = match guard.kind {
            NodeKind::Operator => count_spread_blocks(parameters, weight),
            NodeKind::Watcher => 0,
        };
        demanded.retain(|checkpoint| is_overdue(&view, checkpoint));
        let (height, mut previous_tasks) = (view.height, std::mem::take(&mut tasks));
        let protected = ProtectedData::read(&guard, &view);
        drop(view);
        let mut earlier_weight = 0;
        for checkpoint in demanded {
            earlier_weight += checkpoint.get_data_weight();
            if protected.contains(&checkpoint) != is_protected {
                continue;
            }
            let fees = protected.compute_fees(&guard, &checkpoint, earlier_weight);
            if let Some(task) = previous_tasks.remove(&checkpoint.index) {
                tasks.insert(checkpoint.index, Task { fees, ..task });
            } else if guard.settlement.data.is_stored(&checkpoint)
                && !is_fork(&guard, &checkpoint).await
            {
                tasks.insert(
                    checkpoint.index,
                    Task::new(checkpoint, parameters, spread_blocks, fees),
                );
            }
        }

        let (sender, receiver) = mpsc::channel(1);
        let produce = run_blocking(&guard, move |guard| {
            send_due_stripes(guard, &mut tasks, height, &sender).map(|()| tasks)
        });
        let confirm = confirm_posts(&guard, receiver, &mut quota);
        (tasks, ()) = tokio::try_join!(produce, confirm)?;
        // A reorg may drop a post, so its stripe is checked again once the post is final.
        let tip = guard.base.get_tip_height();
        let stripes = tasks.values_mut().flat_map(|task| &mut task.stripes);
        (stripes.filter(|stripe| stripe.due_height <= height))
            .for_each(|stripe| stripe.due_height = tip.max(height.next()));
        guard.settlement.wait_for_height(height.next()).await;
    }
}

/// Sends the posts of the stripes that are due at `height`, the longest overdue first.
fn send_due_stripes(
    guard: &Guard,
    tasks: &mut HashMap<u64, Task>,
    height: BaseHeight,
    sender: &mpsc::Sender<DataPost>,
) -> anyhow::Result<()> {
    let mut due = Vec::new();
    for Task { checkpoint, fees, log, stripes } in tasks.values_mut() {
        stripes.retain(|stripe| {
            stripe.due_height > height
                || stripe.indexes.clone().any(|index| is_unposted(guard, checkpoint, index))
        });
        if stripes.iter().any(|stripe| stripe.due_height <= height) {
            let log = match log {
                Some(log) => log,
                None => log.insert(guard.settlement.data.load_log(checkpoint)?),
            };
            let due_stripes = stripes.iter().filter(|stripe| stripe.due_height <= height);
            let (checkpoint, log) = (&*checkpoint, &*log);
            due.extend(due_stripes.map(|stripe| (stripe, checkpoint, log, *fees)));
        }
    }
    due.sort_by_key(|(stripe, checkpoint, ..)| (stripe.due_height, checkpoint.index));
    due.into_iter().try_for_each(|(stripe, checkpoint, log, fees)| {
        let indexes = stripe.indexes.clone().filter(|index| is_unposted(guard, checkpoint, *index));
        let deadline = checkpoint.get_posting_deadline(&guard.genesis.parameters);
        let build_post = |post| fees.build_post(&Tag::PostedSegments(post));
        send_posts(guard, (checkpoint, log), indexes, build_post, deadline, sender)
    })
}
