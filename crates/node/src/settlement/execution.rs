//! Runs settlement behind the finalized base chain.

use anyhow::Context as _;
use tovana_ledger::schedule;
use tovana_protocol::Segment;
use tovana_protocol::base::{PostedSegments, Tag};
use tovana_prover::HistoryError;
use tovana_state::Tree;

use super::download::{fetch_checkpoint, is_stored};
use super::mirror::save_checkpoint;
use crate::Context;
use crate::blocking::run_blocking;

pub(super) async fn run(context: Context) -> anyhow::Result<()> {
    loop {
        let height = context.settlement.history.get_head().get_height().next();
        context.base.wait_for_finalized_block(height).await?;
        match run_blocking(&context, settle_next_height).await {
            // The download service has not stored the checkpoint that settles now.
            Err(error)
                if matches!(error.downcast_ref(), Some(HistoryError::MissingSegment { .. })) =>
            {
                let checkpoint = context.settlement.get_view().list_pending_checkpoints().next();
                fetch_checkpoint(&context, &checkpoint.context(error)?).await?;
            }
            result => result?,
        }
    }
}

fn settle_next_height(context: &Context) -> anyhow::Result<()> {
    // The last block's posts are stored now, so that a restart from its snapshot stores them too.
    store_posted_segments(context)?;
    // A mirror that fails must not keep the node from judging Claims.
    if let Err(error) = mirror_next_checkpoint(context) {
        tracing::error!("cannot mirror the data of a checkpoint: {error:#}");
    }
    context.settlement.publish_state(context.settlement.history.settle_next_height()?);
    Ok(())
}

/// While settlement catches up, a checkpoint can settle before the download service sees it.
fn mirror_next_checkpoint(context: &Context) -> anyhow::Result<()> {
    if context.mirror.is_enabled()
        && let Some(checkpoint) = context.settlement.get_view().list_pending_checkpoints().next()
        && is_stored(context, &checkpoint)?
    {
        save_checkpoint(context, &checkpoint)?;
    }
    Ok(())
}

fn store_posted_segments(context: &Context) -> anyhow::Result<()> {
    let head = context.settlement.history.get_head();
    let height = head.get_height();
    let block =
        context.base.get_finalized_block(height)?.ok_or(HistoryError::MissingBlock(height))?;
    for output in block.block.txdata.iter().filter_map(|transaction| transaction.output.last()) {
        if let Some(Tag::PostedSegments(post)) = Tag::from_script(output.script_pubkey.as_bytes()) {
            store_post(context, &head.settlement.records, post)?;
        }
    }
    Ok(())
}

/// Ignores a post that this node does not need, or that is not part of a pending checkpoint.
fn store_post(context: &Context, records: &Tree, post: PostedSegments) -> anyhow::Result<()> {
    let Some(checkpoint) = schedule::get_checkpoint(records, post.checkpoint_index) else {
        return Ok(());
    };
    if context.replica.follows_log(checkpoint.log_root, checkpoint.segment_count)?
        || checkpoint.check_post(&post).is_err()
    {
        return Ok(());
    }
    let leaves: Vec<_> = post.segments.iter().map(Segment::compute_digest).collect();
    let (log_root, proofs) =
        (post.proof.split(post.first_segment_index, &leaves, checkpoint.segment_count))
            .context("a checked post has a malformed proof")?;
    let segments: Vec<_> = post.segments.into_iter().zip(proofs).collect();
    Ok(context.replica.insert_checkpoint_segments(log_root, &segments)?)
}
