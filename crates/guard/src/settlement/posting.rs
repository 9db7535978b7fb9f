//! Posts demanded data on the base ledger.
//!
//! A checkpoint is cut into stripes, and each stripe is a task with its own operator on duty. So
//! the operators share the cost, and rarely spend block space on the same segment twice.

use std::collections::HashMap;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::mpsc;
use tovana_broadcaster::{Class, Post};
use tovana_ledger::schedule::{self, Availability, CheckpointRecord, MAX_POST_BYTES};
use tovana_protocol::base::Tag;

use super::SettledView;
use super::duty::{Duty, get_round_blocks};
use crate::Guard;
use tovana_transport::run_blocking;

/// The last post of a stripe is only partly filled, so a stripe spans many.
const STRIPE_BYTES: u64 = 16 * MAX_POST_BYTES as u64;
/// Bounds the memory that unconfirmed posts take to 50 MB.
const MAX_UNCONFIRMED_POSTS: usize = 128;

fn list_demanded(view: &SettledView) -> impl Iterator<Item = CheckpointRecord> {
    (view.list_pending_checkpoints())
        .filter(|checkpoint| matches!(checkpoint.availability, Availability::Demanded { .. }))
}

pub(super) async fn run(guard: Guard) -> anyhow::Result<()> {
    let mut rounds = HashMap::<u64, u32>::new();
    loop {
        guard.settlement.wait_for_view(|view| list_demanded(view).next().is_some()).await;
        let view = guard.settlement.wait_for_height(guard.base.get_finalized_height()).await;
        let tasks: Vec<_> = list_demanded(&view)
            .map(|checkpoint| {
                (rounds.get(&checkpoint.index).map_or(0, |round| round + 1), checkpoint)
            })
            .collect();
        drop(view);
        rounds = tasks.iter().map(|(round, checkpoint)| (checkpoint.index, *round)).collect();

        let (sender, receiver) = mpsc::channel(1);
        let produce = run_blocking(&guard, move |guard| {
            tasks
                .iter()
                .try_for_each(|(round, checkpoint)| build_posts(guard, checkpoint, *round, &sender))
        });
        tokio::try_join!(produce, confirm_posts(&guard, receiver))?;

        let round_end = guard
            .base
            .get_finalized_height()
            .add_blocks(get_round_blocks(&guard.genesis.parameters));
        guard.settlement.wait_for_height(round_end).await;
    }
}

/// Sends the posts for this node's stripes, without the segments that are already posted.
fn build_posts(
    guard: &Guard,
    checkpoint: &CheckpointRecord,
    round: u32,
    sender: &mpsc::Sender<Post>,
) -> anyhow::Result<()> {
    if !guard.settlement.data.is_stored(checkpoint) {
        return Ok(());
    }
    let checkpoint_index = checkpoint.index;
    let (range, weight) = (checkpoint.get_segment_range(), checkpoint.get_data_weight());
    let stripe_length = (range.end - range.start).div_ceil(weight.div_ceil(STRIPE_BYTES));
    let duty = Duty::new(&guard.side_chain.get_head().committee, &guard.keys.get_address());
    let deadline = checkpoint.get_posting_deadline(&guard.genesis.parameters);
    let log = guard.settlement.data.load_log(checkpoint)?;

    let mut segments = (range.clone())
        .filter(|index| {
            duty.is_on_duty(checkpoint_index + (index - range.start) / stripe_length, round)
        })
        .filter(|index| {
            !schedule::is_segment_posted(
                &guard.settlement.get_view().records,
                checkpoint_index,
                *index,
            )
        })
        .map_while(|index| {
            Some((index, guard.settlement.data.get_segment(&checkpoint.into(), index)?.segment))
        })
        .peekable();
    while guard.base.get_tip_height() < deadline
        && let Some(post) = schedule::pack_post(checkpoint_index, &log, &mut segments)
    {
        sender.blocking_send(
            Post::from_tag(Class::Routine, &Tag::PostedSegments(post)).with_deadline(deadline),
        )?;
    }
    Ok(())
}

/// A post that a reorg drops is missing in the next round, and is posted again.
async fn confirm_posts(guard: &Guard, mut posts: mpsc::Receiver<Post>) -> anyhow::Result<()> {
    let mut unconfirmed = FuturesUnordered::new();
    loop {
        tokio::select! {
            Some(post) = posts.recv(), if unconfirmed.len() < MAX_UNCONFIRMED_POSTS => {
                let mut post = guard.broadcaster.post(post);
                unconfirmed.push(async move { post.wait_for_confirmation().await });
            }
            Some(confirmation) = unconfirmed.next() => drop(confirmation?),
            else => return Ok(()),
        }
    }
}
