//! Runs settlement behind the finalized base chain.

use anyhow::Context as _;
use tovana_ledger::schedule;
use tovana_protocol::Segment;
use tovana_protocol::base::{PostedSegments, Tag};
use tovana_prover::HistoryError;
use tovana_state::Tree;

use super::download::{fetch_checkpoint, is_stored};
use super::mirror::save_checkpoint;
use crate::Guard;
use tovana_transport::run_blocking;

pub(super) async fn run(guard: Guard) -> anyhow::Result<()> {
    loop {
        let height = guard.settlement.history.get_head().get_height().next();
        guard.base.wait_for_finalized_block(height).await?;
        match run_blocking(&guard, settle_next_height).await {
            // The download service has not stored the checkpoint that settles now.
            Err(error)
                if matches!(error.downcast_ref(), Some(HistoryError::MissingSegment { .. })) =>
            {
                let checkpoint = guard.settlement.get_view().list_pending_checkpoints().next();
                fetch_checkpoint(&guard, &checkpoint.context(error)?).await?;
            }
            result => result?,
        }
    }
}

fn settle_next_height(guard: &Guard) -> anyhow::Result<()> {
    // The last block's posts are stored now, so that a restart from its snapshot stores them too.
    store_posted_segments(guard)?;
    // A mirror that fails must not keep the node from judging Claims.
    if let Err(error) = mirror_next_checkpoint(guard) {
        tracing::error!("cannot mirror the data of a checkpoint: {error:#}");
    }
    guard.settlement.publish_state(guard.settlement.history.settle_next_height()?);
    Ok(())
}

/// While settlement catches up, a checkpoint can settle before the download service sees it.
fn mirror_next_checkpoint(guard: &Guard) -> anyhow::Result<()> {
    if guard.mirror.is_enabled()
        && let Some(checkpoint) = guard.settlement.get_view().list_pending_checkpoints().next()
        && is_stored(guard, &checkpoint)?
    {
        save_checkpoint(guard, &checkpoint)?;
    }
    Ok(())
}

fn store_posted_segments(guard: &Guard) -> anyhow::Result<()> {
    let head = guard.settlement.history.get_head();
    let height = head.get_height();
    let block =
        guard.base.get_finalized_block(height)?.ok_or(HistoryError::MissingBlock(height))?;
    for output in block.block.txdata.iter().filter_map(|transaction| transaction.output.last()) {
        if let Some(Tag::PostedSegments(post)) = Tag::from_script(output.script_pubkey.as_bytes()) {
            store_post(guard, &head.settlement.records, post)?;
        }
    }
    Ok(())
}

/// Ignores a post that this node does not need, or that is not part of a pending checkpoint.
fn store_post(guard: &Guard, records: &Tree, post: PostedSegments) -> anyhow::Result<()> {
    let Some(checkpoint) = schedule::get_checkpoint(records, post.checkpoint_index) else {
        return Ok(());
    };
    if guard.segments.follows_log(checkpoint.log_root, checkpoint.segment_count)?
        || checkpoint.check_post(&post).is_err()
    {
        return Ok(());
    }
    let leaves: Vec<_> = post.segments.iter().map(Segment::compute_digest).collect();
    let (log_root, proofs) =
        (post.proof.split(post.first_segment_index, &leaves, checkpoint.segment_count))
            .context("a checked post has a malformed proof")?;
    let segments: Vec<_> = post.segments.into_iter().zip(proofs).collect();
    guard.segments.insert_checkpoint_segments(log_root, &segments)
}
