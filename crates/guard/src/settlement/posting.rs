//! Posts demanded data on the base ledger.
//!
//! A node posts the checkpoints of its replica's log, on which receipts and fronted Payouts depend.
//! A fork of that log may as well be void. While the replica cannot tell, the node posts.
//!
//! A checkpoint is cut into stripes, and each stripe is a task with its own operator on duty. So
//! the operators share the cost, and rarely spend block space on the same segment twice.
//!
//! A watcher's turn comes last. A quorum chooses its log, so it spends only coins that it can spare.

use std::collections::HashMap;

use bitcoin::hashes::siphash24;
use futures::FutureExt as _;
use futures::future::try_join_all;
use tokio::sync::mpsc;
use tovana_broadcaster::machine::compute_bid_reserve;
use tovana_broadcaster::{Bidding, Class, Post};
use tovana_chain::{ToBitcoin, ToProtocol};
use tovana_ledger::Queries;
use tovana_ledger::schedule::{self, Availability, CheckpointRecord, MAX_POST_BYTES};
use tovana_protocol::base::{PostedSegments, PrefixSegments, Tag};
use tovana_protocol::{Amount, BaseHeight, Digest, Parameters};
use tovana_state::ReadStore;
use tovana_transport::run_blocking;

use super::SettledView;
use super::duty::{Duty, get_round_blocks};
use crate::{Guard, NodeKind};

/// The last post of a stripe is only partly filled, so a stripe spans many.
const STRIPE_BYTES: u64 = 16 * MAX_POST_BYTES as u64;
/// The slots of a block that all posters share. Below a whole block, none outbids another.
const SHARED_SLOT_COUNT: usize = 250;
/// Bounds the memory that unconfirmed posts take to 50 MB.
const MAX_QUOTA: usize = 128;

/// A post, and the last height at which it counts.
type DataPost = (Post, BaseHeight);

/// This node's part of the shared slots.
struct Quota {
    slot_count: usize,
    min_slot_count: usize,
}

impl Quota {
    fn new(operator_count: usize) -> Self {
        let slot_count = (SHARED_SLOT_COUNT / operator_count.max(1)).clamp(1, MAX_QUOTA);
        Self { slot_count, min_slot_count: slot_count }
    }

    /// Takes over the slots of absent operators, and returns them. `used_slot_count` is what all
    /// nodes took in the block that confirmed this node's whole quota.
    fn adjust_to_block(&mut self, used_slot_count: usize) {
        let scaled =
            self.slot_count * SHARED_SLOT_COUNT / used_slot_count.max(SHARED_SLOT_COUNT / 2);
        self.slot_count = scaled.clamp(self.min_slot_count, MAX_QUOTA);
    }
}

fn list_demanded(view: &SettledView) -> impl Iterator<Item = CheckpointRecord> {
    (view.list_pending_checkpoints())
        .filter(|checkpoint| matches!(checkpoint.availability, Availability::Demanded { .. }))
}

pub(super) async fn run(guard: Guard) -> anyhow::Result<()> {
    tokio::try_join!(post_stripes(guard.clone()), post_urgent_data(guard)).map(drop)
}

async fn post_stripes(guard: Guard) -> anyhow::Result<()> {
    let mut rounds = HashMap::<u64, u32>::new();
    loop {
        guard.settlement.wait_for_view(|view| list_demanded(view).next().is_some()).await;
        let view = guard.settlement.wait_for_height(guard.base.get_finalized_height()).await;
        let (demanded, committee) =
            (Vec::from_iter(list_demanded(&view)), view.ledger.get_committee());
        drop(view);
        let mut tasks = Vec::new();
        for checkpoint in demanded {
            if guard.settlement.data.is_stored(&checkpoint) && !is_fork(&guard, &checkpoint).await {
                tasks
                    .push((rounds.get(&checkpoint.index).map_or(0, |round| round + 1), checkpoint));
            }
        }
        rounds = tasks.iter().map(|(round, checkpoint)| (checkpoint.index, *round)).collect();

        let duty = Duty::new(&committee, &guard.keys.get_address());
        let (sender, receiver) = mpsc::channel(1);
        let produce = run_blocking(&guard, move |guard| {
            tasks.iter().try_for_each(|(round, checkpoint)| {
                build_posts(guard, checkpoint, duty, *round, &sender)
            })
        });
        let quota = Quota::new(committee.get_operators().len());
        tokio::try_join!(produce, confirm_posts(&guard, receiver, quota))?;

        let round_blocks = get_round_blocks(&guard.genesis.parameters);
        guard
            .settlement
            .wait_for_height(guard.base.get_finalized_height().add_blocks(round_blocks))
            .await;
    }
}

/// Lists the demanded checkpoints that have half of `max_availability_delay` left at most.
fn list_overdue(
    view: &SettledView,
    parameters: &Parameters,
) -> impl Iterator<Item = CheckpointRecord> {
    list_demanded(view).take_while(|checkpoint| {
        checkpoint.get_posting_deadline(parameters).count_blocks_since(view.height)
            <= parameters.max_availability_delay / 2
    })
}

/// Whether a node posts an overdue `checkpoint` of its log, whoever is on duty.
///
/// `custody_count` is the segment count of a watcher's custody log. The watcher has measured that
/// log, so a header that overstates its size does not exclude it.
pub fn needs_urgent_posting(
    records: &impl ReadStore,
    parameters: &Parameters,
    checkpoint: &CheckpointRecord,
    custody_count: u64,
) -> bool {
    checkpoint.segment_count <= custody_count || is_solo_postable(records, parameters, checkpoint)
}

/// Whether one node can post `checkpoint` and its pending predecessors in time, with no help.
pub fn is_solo_postable(
    records: &impl ReadStore,
    parameters: &Parameters,
    checkpoint: &CheckpointRecord,
) -> bool {
    let settled_weight = schedule::get_settled_position(records).weight;
    checkpoint.weight.saturating_sub(settled_weight) <= parameters.get_max_solo_posted_bytes()
}

/// Posts what a watcher's custody and an operator's Payouts depend on, whoever is on duty. A quorum
/// can make each round of [`post_stripes`] last until the deadline, by adding data after those checkpoints.
async fn post_urgent_data(guard: Guard) -> anyhow::Result<()> {
    let parameters = &guard.genesis.parameters;
    loop {
        guard
            .settlement
            .wait_for_view(|view| list_overdue(view, parameters).next().is_some())
            .await;
        // An operator's custody has no size limit.
        let custody_count = match guard.kind {
            NodeKind::Operator => 0,
            NodeKind::Watcher => guard.side_chain.fetch_custody_count().await,
        };
        let view = guard.settlement.wait_for_height(guard.base.get_finalized_height()).await;
        // Operators escalate their bids, so they must not outbid each other.
        let quota = Quota::new(match guard.kind {
            NodeKind::Operator => view.ledger.get_committee().get_operators().len(),
            NodeKind::Watcher => 1,
        });
        let urgent: Vec<_> = list_overdue(&view, parameters)
            .take_while(|it| needs_urgent_posting(&view.records, parameters, it, custody_count))
            .collect();
        drop(view);
        let (data, mut checkpoints) = (&guard.settlement.data, Vec::new());
        for checkpoint in urgent {
            if data.is_stored(&checkpoint) {
                checkpoints.extend((!is_fork(&guard, &checkpoint).await).then_some(checkpoint));
            } else if checkpoint.segment_count <= custody_count
                && !data.is_understated(&checkpoint)
                && is_in_replica(&guard, &checkpoint).await
            {
                // A slow peer can stall the downloads of pending checkpoints, but not this one.
                request_download(&guard, checkpoint).await?;
            }
        }
        let (sender, receiver) = mpsc::channel(1);
        let produce = run_blocking(&guard, move |guard| {
            checkpoints.iter().try_for_each(|checkpoint| {
                let first_index = rand::random_range(checkpoint.get_segment_range());
                let indexes = list_unposted(guard, checkpoint, first_index);
                let deadline = checkpoint.get_posting_deadline(&guard.genesis.parameters);
                send_posts(guard, checkpoint, indexes, Tag::PostedSegments, deadline, &sender)
            })
        });
        tokio::try_join!(produce, confirm_posts(&guard, receiver, quota))?;
        guard.settlement.wait_for_height(guard.base.get_tip_height()).await;
    }
}

/// Posts, with no help from others, the data of a prefix that checkpoint `index` has. Returns once
/// settlement has all of it, or no longer needs it.
pub async fn post_prefix_data(
    guard: &Guard,
    index: u64,
    header_digest: Digest,
) -> anyhow::Result<()> {
    loop {
        let view = guard.settlement.get_view();
        let Some(demanded) = list_demanded(&view).find(|it| it.index == index) else {
            return Ok(());
        };
        let prefix = schedule::get_prefix(&view.records, index, &header_digest);
        let Some(prefix) = prefix.filter(|it| it.availability != Availability::Posted) else {
            return Ok(());
        };
        let mut next_height = view.height.next();
        drop(view);
        if guard.settlement.data.is_stored(&prefix) {
            let deadline = demanded.get_posting_deadline(&guard.genesis.parameters);
            let (sender, receiver) = mpsc::channel(1);
            let produce = run_blocking(guard, move |guard| {
                let is_missing = |segment_index: &u64| {
                    let records = &guard.settlement.get_view().records;
                    !schedule::is_prefix_segment_posted(
                        records,
                        index,
                        &header_digest,
                        *segment_index,
                    )
                };
                let build_tag = |post| Tag::PrefixSegments(PrefixSegments { header_digest, post });
                let indexes = prefix.get_segment_range().filter(is_missing);
                send_posts(guard, &prefix, indexes, build_tag, deadline, &sender)
            });
            tokio::try_join!(produce, confirm_posts(guard, receiver, Quota::new(1)))?;
            next_height = next_height.max(guard.base.get_tip_height());
        } else {
            request_download(guard, prefix).await?;
        }
        guard.settlement.wait_for_height(next_height).await;
    }
}

/// The read's miss starts a download with no size limit, so `checkpoint` must be in the replica's log.
async fn request_download(guard: &Guard, checkpoint: CheckpointRecord) -> anyhow::Result<()> {
    let load_log = move |guard: &Guard| Ok(guard.settlement.data.load_log(&checkpoint).ok());
    run_blocking(guard, load_log).await.map(drop)
}

/// Whether the replica serves the last segment of `checkpoint`.
pub async fn is_in_replica(guard: &Guard, checkpoint: &CheckpointRecord) -> bool {
    let last_index = checkpoint.segment_count.saturating_sub(1);
    !guard.segments.read_segments(checkpoint.into(), last_index).await.is_empty()
}

/// Whether the replica has caught up with a live quorum, and lacks the checkpoint's log.
async fn is_fork(guard: &Guard, checkpoint: &CheckpointRecord) -> bool {
    !is_in_replica(guard, checkpoint).await
        && guard.side_chain.wait_until_synced().now_or_never().is_some()
}

/// Leaves the coins for the largest withdrawal and the bid reserve, even if all unconfirmed posts pay
/// their cap.
fn compute_watcher_fee_cap(parameters: &Parameters, liquidity: Amount) -> Amount {
    let vault = parameters.max_vault_amount;
    let spare_amount =
        liquidity.saturating_sub(vault).saturating_sub(Amount(compute_bid_reserve(vault.0)));
    parameters.demand_price.min(Amount(spare_amount.0 / (2 * MAX_QUOTA as u64)))
}

/// Each later round shuffles the stripes, which spreads those of an absent operator over all the
/// others. A second operator on a stripe wastes slots, so their number doubles every other round.
fn is_on_stripe(duty: Duty, checkpoint_index: u64, stripe_index: u64, round: u32) -> bool {
    let task_index = match round {
        0 => checkpoint_index + stripe_index,
        _ => siphash24::Hash::hash_to_u64_with_keys(
            checkpoint_index,
            stripe_index,
            &round.to_le_bytes(),
        ),
    };
    duty.is_on_duty(task_index, round / 2)
}

/// Sends the posts for this node's stripes, without the segments that are already posted.
fn build_posts(
    guard: &Guard,
    checkpoint: &CheckpointRecord,
    duty: Duty,
    round: u32,
    sender: &mpsc::Sender<DataPost>,
) -> anyhow::Result<()> {
    let (range, weight) = (checkpoint.get_segment_range(), checkpoint.get_data_weight());
    let stripe_length = (range.end - range.start).div_ceil(weight.div_ceil(STRIPE_BYTES));
    let deadline = checkpoint.get_posting_deadline(&guard.genesis.parameters);

    // Nodes outside the committee all have every stripe, so each starts at another segment.
    let first_index = if duty.has_rank() { range.start } else { rand::random_range(range.clone()) };
    let indexes = list_unposted(guard, checkpoint, first_index).filter(|index| {
        is_on_stripe(duty, checkpoint.index, (index - range.start) / stripe_length, round)
    });
    send_posts(guard, checkpoint, indexes, Tag::PostedSegments, deadline, sender)
}

/// Starts at `first_index`, and wraps around. Each segment is checked when the iterator reaches it.
fn list_unposted(
    guard: &Guard,
    checkpoint: &CheckpointRecord,
    first_index: u64,
) -> impl Iterator<Item = u64> {
    let range = checkpoint.get_segment_range();
    (first_index..range.end).chain(range.start..first_index).filter(|index| {
        !schedule::is_segment_posted(&guard.settlement.get_view().records, checkpoint.index, *index)
    })
}

/// Packs the segments of `checkpoint` at `indexes` into posts, until `deadline`.
fn send_posts(
    guard: &Guard,
    checkpoint: &CheckpointRecord,
    indexes: impl Iterator<Item = u64>,
    build_tag: impl Fn(PostedSegments) -> Tag,
    deadline: BaseHeight,
    sender: &mpsc::Sender<DataPost>,
) -> anyhow::Result<()> {
    let log = guard.settlement.data.load_log(checkpoint)?;
    let mut segments = indexes
        .map_while(|index| {
            Some((index, guard.settlement.data.get_segment(&checkpoint.into(), index)?.segment))
        })
        .peekable();
    while guard.base.get_tip_height() < deadline
        && let Some(post) = schedule::pack_post(checkpoint.index, &log, &mut segments)
    {
        sender.blocking_send((build_post(guard, &build_tag(post)), deadline))?;
    }
    Ok(())
}

/// The post has no deadline, because near one a bid follows the last block, which here holds mostly
/// other posters' bids.
fn build_post(guard: &Guard, tag: &Tag) -> Post {
    let parameters = &guard.genesis.parameters;
    match guard.kind {
        // A void checkpoint takes what was fronted under it. Outbidding this cap for
        // `max_availability_delay` blocks costs over 1,000 vaults at the default parameters.
        NodeKind::Operator => Post::from_tag(Class::Exit, tag)
            .with_bidding(Bidding::Escalating)
            .with_fee_cap(parameters.challenge_reward.to_bitcoin()),
        NodeKind::Watcher => {
            let liquidity = guard.broadcaster.get_status().liquidity.to_protocol();
            let fee_cap = compute_watcher_fee_cap(parameters, liquidity);
            Post::from_tag(Class::Routine, tag).with_fee_cap(fee_cap.to_bitcoin())
        }
    }
}

/// A post that a reorg drops is missing in the next round, and is posted again.
async fn confirm_posts(
    guard: &Guard,
    mut posts: mpsc::Receiver<DataPost>,
    mut quota: Quota,
) -> anyhow::Result<()> {
    loop {
        let mut confirmations = Vec::new();
        while confirmations.len() < quota.slot_count
            && let Some((post, deadline)) = posts.recv().await
        {
            let mut post = guard.broadcaster.post(post);
            confirmations.push(async move {
                tokio::select! {
                    result = post.wait_for_confirmation() => result.map(|found| found.position.height),
                    () = guard.base.wait_for_tip(deadline) => Ok(deadline),
                }
            });
        }
        let heights = try_join_all(confirmations).await?;
        if heights.len() < quota.slot_count {
            return Ok(());
        }
        if let Some(block) = guard.base.get_block(heights[heights.len() / 2])? {
            let last_outputs = block
                .block
                .txdata
                .iter()
                .skip(1)
                .filter_map(|transaction| transaction.output.last());
            quota.adjust_to_block(
                last_outputs.filter(|output| output.script_pubkey.is_op_return()).count(),
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use tovana_protocol::{Address, Parameters};

    use super::*;

    /// 720 blocks of 3,000 transfers a second, in 72 checkpoints.
    const POST_COUNT: usize = 51_500;
    const POSTS_PER_CHECKPOINT: usize = POST_COUNT.div_ceil(72);

    /// Returns the blocks until every post is confirmed, and the most slots that one block gave them.
    fn simulate_posting(live_count: u8) -> (u32, usize) {
        let (parameters, committee) =
            (Parameters::default(), (0..40).map(|byte| Address([byte; 32])).collect());
        let mut posters: Vec<_> = (0..live_count)
            .map(|byte| {
                (Duty::new(&committee, &Address([byte; 32])), 0, 0, VecDeque::new(), Quota::new(40))
            })
            .collect();
        let (mut final_heights, mut height, mut max_slot_count) =
            (vec![u32::MAX; POST_COUNT], 0, 0);
        while final_heights.contains(&u32::MAX) {
            let mut slot_count = 0;
            for (duty, round, start_height, posts, quota) in &mut posters {
                if height == *start_height {
                    posts.extend((0..POST_COUNT).filter(|index| {
                        let (checkpoint, offset) =
                            (index / POSTS_PER_CHECKPOINT, index % POSTS_PER_CHECKPOINT);
                        is_on_stripe(*duty, checkpoint as u64, offset as u64 / 16, *round)
                    }));
                    (*round, *quota) = (*round + 1, Quota::new(40));
                }
                let unposted = std::iter::from_fn(|| posts.pop_front())
                    .filter(|index| final_heights[*index] >= height);
                let batch: Vec<usize> = unposted.take(quota.slot_count).collect();
                for index in &batch {
                    final_heights[*index] =
                        final_heights[*index].min(height + parameters.get_finality_depth());
                }
                slot_count += batch.len();
                if height >= *start_height && batch.len() < quota.slot_count {
                    *start_height = height + 1 + get_round_blocks(&parameters);
                }
            }
            posters.iter_mut().for_each(|(.., quota)| quota.adjust_to_block(slot_count));
            (height, max_slot_count) = (height + 1, max_slot_count.max(slot_count));
        }
        (height, max_slot_count)
    }

    #[test]
    fn no_amount_of_data_takes_the_coins_that_a_watcher_needs_for_exits() {
        let (parameters, mut liquidity) = (Parameters::default(), Amount(80_000_000_000));
        assert_eq!(compute_watcher_fee_cap(&parameters, liquidity), parameters.demand_price);
        for _ in 0..100_000 {
            liquidity.0 -= MAX_QUOTA as u64 * compute_watcher_fee_cap(&parameters, liquidity).0;
        }
        assert!(liquidity.0 >= parameters.max_vault_amount.0 * 4 / 3);
    }

    #[test]
    fn quorum_posts_a_window_of_peak_load_in_time_and_never_fills_a_block() {
        for live_count in [40, 39, 27, 14, 5, 1] {
            let (block_count, max_slot_count) = simulate_posting(live_count);
            println!(
                "{live_count} operators take {block_count} blocks of up to {max_slot_count} posts"
            );
            // An operator that starts a round adds its slots before the others return them.
            // Bids rise after a block of 292 transactions, and other duties need some of those.
            assert!(max_slot_count <= 270);
            assert!(live_count < 27 || block_count <= Parameters::default().max_availability_delay);
        }
    }
}
