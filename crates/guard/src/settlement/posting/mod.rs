//! Posts demanded data on the base ledger.
//!
//! A node posts the checkpoints of its replica's log, on which receipts and fronted Payouts depend.
//! A fork of that log may as well be void. While the replica cannot tell, the node posts.
//!
//! A checkpoint is cut into stripes, and each stripe is a task with its own operator on duty. So
//! the operators share the cost, and rarely spend block space on the same segment twice.
//!
//! A watcher's turn comes last. A quorum chooses its log, so beyond what its custody can hold, it
//! spends only coins that it can spare.

mod fees;
mod urgent;

use std::collections::HashMap;
use std::ops::Range;

use bitcoin::hashes::siphash24;
use futures::FutureExt as _;
use futures::future::try_join_all;
use tokio::sync::mpsc;
use tovana_broadcaster::Post;
use tovana_chain::ToBitcoin;
use tovana_ledger::Queries;
use tovana_ledger::schedule::{self, Availability, CheckpointRecord, MAX_POST_BYTES};
use tovana_protocol::base::{MAX_DISPUTE_SLOTS, PostedSegments, PrefixSegments, Tag};
use tovana_protocol::{Amount, BaseHeight, Digest, merkle};
use tovana_transport::run_blocking;

use self::fees::{PostFees, ProtectedData, compute_prefix_fees};
pub use self::fees::{PostingRisk, compute_posting_reserve};
pub use self::urgent::list_solo_postable;
use self::urgent::post_urgent_data;
use super::SettledView;
use super::duty::{Duty, get_round_blocks};
use crate::Guard;

/// The last post of a stripe is only partly filled, so a stripe spans many.
const STRIPE_BYTES: u64 = 16 * MAX_POST_BYTES as u64;
/// The slots of a block that all posters share. Below a whole block, none outbids another.
const SHARED_SLOT_COUNT: usize = 250;
/// Bounds the memory that unconfirmed posts take to 50 MB.
const MAX_QUOTA: usize = 128;
/// The broadcaster raises a bid to at least twice this once a block has outbid it.
const MIN_RAISED_FEE: Amount = Amount(512);

/// A post, and the last height at which it counts.
type DataPost = (Post, BaseHeight);

/// This node's part of the shared slots.
struct Quota {
    slot_count: usize,
    min_slot_count: usize,
    max_slot_count: usize,
    /// The least bid of the next posts, if the quota does not shrink to avoid full blocks.
    min_fee: Option<Amount>,
}

impl Quota {
    fn new(operator_count: usize) -> Self {
        let slot_count = (SHARED_SLOT_COUNT / operator_count.max(1)).clamp(1, MAX_QUOTA);
        Self { slot_count, min_slot_count: slot_count, max_slot_count: MAX_QUOTA, min_fee: None }
    }

    fn from_fixed_count(slot_count: usize) -> Self {
        Self {
            slot_count,
            min_slot_count: slot_count,
            max_slot_count: slot_count,
            min_fee: Some(Amount::ZERO),
        }
    }

    /// Takes the number of full blocks that the last posts missed, and the base fee.
    ///
    /// If each batch started at the base fee, an attacker could buy every other block at that price.
    /// Now each block that it buys doubles the price, which halves again in 22 batches.
    fn adjust_min_fee(&mut self, missed_block_count: u32, base_fee: Amount) {
        self.min_fee = self.min_fee.map(|Amount(fee)| match missed_block_count {
            0 => Amount(fee - fee.div_ceil(32)),
            count => {
                let first_fee = fee.max(base_fee.0).max(MIN_RAISED_FEE.0);
                Amount(first_fee.saturating_mul(2u64.saturating_pow(count)))
            }
        });
    }

    /// Takes over the slots of absent operators, and returns them. `used_slot_count` is what all
    /// nodes took in the block that confirmed this node's whole quota.
    fn adjust_to_block(&mut self, used_slot_count: usize) {
        let scaled =
            self.slot_count * SHARED_SLOT_COUNT / used_slot_count.max(SHARED_SLOT_COUNT / 2);
        self.slot_count = scaled.clamp(self.min_slot_count, self.max_slot_count);
    }
}

fn is_demanded(checkpoint: &CheckpointRecord) -> bool {
    matches!(checkpoint.availability, Availability::Demanded { .. })
}

fn list_demanded(view: &SettledView) -> impl Iterator<Item = CheckpointRecord> {
    view.list_pending_checkpoints().filter(is_demanded)
}

pub(super) async fn run(guard: Guard) -> anyhow::Result<()> {
    // A batch waits for its last post, so protected data must not share one with lower bids.
    let [protected, other] = [true, false].map(|it| post_urgent_data(guard.clone(), it));
    tokio::try_join!(post_stripes(guard), protected, other).map(drop)
}

async fn post_stripes(guard: Guard) -> anyhow::Result<()> {
    let mut rounds = HashMap::<u64, u32>::new();
    loop {
        guard.settlement.wait_for_view(|view| list_demanded(view).next().is_some()).await;
        let view = guard.settlement.wait_for_height(guard.base.get_finalized_height()).await;
        let (demanded, committee) =
            (Vec::from_iter(list_demanded(&view)), view.ledger.get_committee());
        let protected = ProtectedData::read(&guard, &view);
        drop(view);
        let (mut tasks, mut weight) = (Vec::new(), 0);
        for checkpoint in demanded {
            weight += checkpoint.get_data_weight() / committee.get_operators().len().max(1) as u64;
            if guard.settlement.data.is_stored(&checkpoint) && !is_fork(&guard, &checkpoint).await {
                let round = rounds.get(&checkpoint.index).map_or(0, |round| round + 1);
                tasks.push((
                    round,
                    protected.compute_fees(&guard, &checkpoint, weight),
                    checkpoint,
                ));
            }
        }
        rounds = tasks.iter().map(|(round, _, checkpoint)| (checkpoint.index, *round)).collect();

        let duty = Duty::new(&committee, &guard.keys.get_address());
        let (sender, receiver) = mpsc::channel(1);
        let produce = run_blocking(&guard, move |guard| {
            tasks.iter().try_for_each(|(round, fees, checkpoint)| {
                build_posts(guard, (checkpoint, *fees), duty, *round, &sender)
            })
        });
        let mut quota = Quota::new(committee.get_operators().len());
        tokio::try_join!(produce, confirm_posts(&guard, receiver, &mut quota))?;

        let round_blocks = get_round_blocks(&guard.genesis.parameters);
        guard
            .settlement
            .wait_for_height(guard.base.get_finalized_height().add_blocks(round_blocks))
            .await;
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
                let fees = compute_prefix_fees(guard, &prefix);
                let build_post = |post| {
                    fees.build_post(&Tag::PrefixSegments(PrefixSegments { header_digest, post }))
                };
                let indexes = prefix.get_segment_range().filter(is_missing);
                let log = guard.settlement.data.load_log(&prefix)?;
                send_posts(guard, (&prefix, &log), indexes, build_post, deadline, &sender)
            });
            let mut quota = Quota::from_fixed_count(MAX_QUOTA);
            tokio::try_join!(produce, confirm_posts(guard, receiver, &mut quota))?;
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

/// Is false only if the replica is known to lack the last segment of `checkpoint`.
pub async fn is_in_replica(guard: &Guard, checkpoint: &CheckpointRecord) -> bool {
    let last_index = checkpoint.segment_count.saturating_sub(1);
    !guard.segments.lacks_segment(checkpoint.into(), last_index).await
}

/// Whether the replica has caught up with a live quorum, and lacks the checkpoint's log.
async fn is_fork(guard: &Guard, checkpoint: &CheckpointRecord) -> bool {
    !is_in_replica(guard, checkpoint).await
        && guard.side_chain.wait_until_synced().now_or_never().is_some()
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
    (checkpoint, fees): (&CheckpointRecord, PostFees),
    duty: Duty,
    round: u32,
    sender: &mpsc::Sender<DataPost>,
) -> anyhow::Result<()> {
    let (range, stripe_length) =
        (checkpoint.get_segment_range(), count_stripe_segments(checkpoint));
    let deadline = checkpoint.get_posting_deadline(&guard.genesis.parameters);

    // Nodes outside the committee all have every stripe, so each starts at another segment.
    let first_index = if duty.has_rank() { range.start } else { rand::random_range(range.clone()) };
    let indexes = (first_index..range.end).chain(range.start..first_index).filter(|index| {
        is_on_stripe(duty, checkpoint.index, (index - range.start) / stripe_length, round)
            && is_unposted(guard, checkpoint, *index)
    });
    let log = guard.settlement.data.load_log(checkpoint)?;
    let build_post = |post| fees.build_post(&Tag::PostedSegments(post));
    send_posts(guard, (checkpoint, &log), indexes, build_post, deadline, sender)
}

fn count_stripe_segments(checkpoint: &CheckpointRecord) -> u64 {
    let range = checkpoint.get_segment_range();
    (range.end - range.start).div_ceil(checkpoint.get_data_weight().div_ceil(STRIPE_BYTES))
}

fn is_unposted(guard: &Guard, checkpoint: &CheckpointRecord, segment_index: u64) -> bool {
    let records = &guard.settlement.get_view().records;
    !schedule::is_segment_posted(records, checkpoint.index, segment_index)
}

/// Packs the segments of `checkpoint` at `indexes` into posts, until `deadline`. `log` proves them.
fn send_posts(
    guard: &Guard,
    (checkpoint, log): (&CheckpointRecord, &merkle::Tree),
    indexes: impl Iterator<Item = u64>,
    build_post: impl Fn(PostedSegments) -> Post,
    deadline: BaseHeight,
    sender: &mpsc::Sender<DataPost>,
) -> anyhow::Result<()> {
    let mut segments = indexes
        .map_while(|index| {
            Some((index, guard.settlement.data.get_segment(&checkpoint.into(), index)?.segment))
        })
        .peekable();
    while guard.base.get_tip_height() < deadline
        && let Some(post) = schedule::pack_post(checkpoint.index, log, &mut segments)
    {
        sender.blocking_send((build_post(post), deadline))?;
    }
    Ok(())
}

fn count_full_blocks(guard: &Guard, heights: Range<u32>) -> anyhow::Result<u32> {
    let is_full = |height| {
        let block = guard.base.get_block(BaseHeight(height))?;
        Ok(u32::from(block.is_some_and(|it| it.block.txdata.len() as u64 > MAX_DISPUTE_SLOTS)))
    };
    heights.map(is_full).sum()
}

/// A post that a reorg drops is missing in the next round, and is posted again.
async fn confirm_posts(
    guard: &Guard,
    mut posts: mpsc::Receiver<DataPost>,
    quota: &mut Quota,
) -> anyhow::Result<()> {
    loop {
        let (mut confirmations, first_height) = (Vec::new(), guard.base.get_tip_height().next());
        let min_fee = quota.min_fee.unwrap_or_default();
        let min_fee = min_fee.min(guard.genesis.parameters.challenge_reward).to_bitcoin();
        while confirmations.len() < quota.slot_count
            && let Some((post, deadline)) = posts.recv().await
        {
            let mut post = guard.broadcaster.post(post.with_min_fee(min_fee));
            confirmations.push(async move {
                tokio::select! {
                    result = post.wait_for_confirmation() => result.map(|found| found.position.height),
                    () = guard.base.wait_for_tip(deadline) => Ok(deadline),
                }
            });
        }
        let heights = try_join_all(confirmations).await?;
        if let Some(last_height) = heights.iter().max() {
            let missed_heights = first_height.0..last_height.0;
            let missed_block_count =
                run_blocking(guard, move |guard| count_full_blocks(guard, missed_heights)).await?;
            quota.adjust_min_fee(
                missed_block_count,
                Amount(guard.broadcaster.get_status().fee_rate),
            );
        }
        if heights.len() < quota.slot_count {
            return Ok(());
        }
        let height = heights[heights.len() / 2];
        if let Some(count) = run_blocking(guard, move |guard| count_tags(guard, height)).await? {
            quota.adjust_to_block(count);
        }
    }
}

fn count_tags(guard: &Guard, height: BaseHeight) -> anyhow::Result<Option<usize>> {
    Ok(guard.base.get_block(height)?.map(|block| {
        let last_outputs = block.block.txdata.iter().skip(1).filter_map(|it| it.output.last());
        last_outputs.filter(|output| output.script_pubkey.is_op_return()).count()
    }))
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use tovana_protocol::{Address, Parameters};

    use super::fees::compute_watcher_fee_cap;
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
        assert!(liquidity.0 >= 2 * parameters.max_vault_amount.0);
    }

    /// The attacker fills each block in which the first bid is below `max_fee`. The next bid doubles.
    #[test]
    fn attacker_that_outbids_first_bids_buys_few_blocks() {
        let (max_fee, mut quota) = (Amount(100_000), Quota::from_fixed_count(MAX_QUOTA));
        let mut bought_block_count = 0;
        for _ in 0..200 {
            let missed_block_count = u32::from(quota.min_fee < Some(max_fee));
            quota.adjust_min_fee(missed_block_count, Amount(1));
            bought_block_count += missed_block_count;
        }
        assert!(bought_block_count <= 20, "it buys {bought_block_count} blocks");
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
