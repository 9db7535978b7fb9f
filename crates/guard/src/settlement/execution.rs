//! Runs settlement behind the finalized base chain.

use std::time::{Duration, Instant};

use tovana_ledger::schedule::{self, CheckpointRecord};
use tovana_protocol::base::{PostedSegments, PrefixSegments, Tag};
use tovana_prover::{HistoryError, State, count_pool_threads, run_on_own_threads};

use super::VerifiedSegments;
use crate::Guard;
use crate::health::Duty;
use tovana_transport::run_blocking;

/// With this many final blocks to execute, settlement starts threads of its own.
const MIN_BACKLOG_BLOCKS: u32 = 64;
const BACKLOG_RUN_DURATION: Duration = Duration::from_secs(1);

pub(super) async fn run(guard: Guard) -> anyhow::Result<()> {
    loop {
        let height = guard.settlement.history.get_head().get_height().next();
        guard.base.wait_for_finalized_block(height).await?;
        match run_blocking(&guard, settle_heights).await {
            // The miss has started a download, which reports its own failure.
            Err(error)
                if matches!(error.downcast_ref(), Some(HistoryError::MissingSegment { .. })) => {}
            result => {
                guard.health.report(Duty::Settlement, result.as_ref().copied());
                result?;
            }
        }
    }
}

/// A height on the shared pool passes between threads eight times, which takes longer than most
/// heights do. So a backlog stays on one thread.
fn settle_heights(guard: &Guard) -> anyhow::Result<()> {
    let count_backlog = || {
        let height = guard.settlement.history.get_head().get_height();
        guard.base.get_finalized_height().count_blocks_since(height)
    };
    if count_backlog() < MIN_BACKLOG_BLOCKS {
        return settle_next_height(guard);
    }
    let start_time = Instant::now();
    run_on_own_threads(count_pool_threads(), || {
        while count_backlog() > 0 && start_time.elapsed() < BACKLOG_RUN_DURATION {
            settle_next_height(guard)?;
        }
        Ok(())
    })
}

fn settle_next_height(guard: &Guard) -> anyhow::Result<()> {
    // The last block's posts are stored now, so that a restart from its snapshot stores them too.
    store_posted_segments(guard, &guard.settlement.history.get_head())?;
    guard.settlement.publish_state(guard.settlement.history.settle_next_height()?);
    Ok(())
}

/// Stores the posts of the last block that `state` has executed.
pub(super) fn store_posted_segments(guard: &Guard, state: &State) -> anyhow::Result<()> {
    let height = state.get_height();
    let block =
        guard.base.get_finalized_block(height)?.ok_or(HistoryError::MissingBlock(height))?;
    for output in block.block.txdata.iter().filter_map(|transaction| transaction.output.last()) {
        let records = &state.settlement.records;
        let (checkpoint, post) = match Tag::from_script(output.script_pubkey.as_bytes()) {
            Some(Tag::PostedSegments(post)) => {
                (schedule::get_checkpoint(records, post.checkpoint_index), post)
            }
            Some(Tag::PrefixSegments(PrefixSegments { header_digest, post })) => {
                (schedule::get_prefix(records, post.checkpoint_index, &header_digest), post)
            }
            _ => continue,
        };
        if let Some(checkpoint) = checkpoint {
            store_post(guard, checkpoint, post)?;
        }
    }
    Ok(())
}

/// Ignores a post that this node does not need, or that is not part of `checkpoint`. Only the
/// disk may make it fail, because an error stops settlement at this block.
fn store_post(
    guard: &Guard,
    checkpoint: CheckpointRecord,
    post: PostedSegments,
) -> anyhow::Result<()> {
    if guard.settlement.data.is_stored(&checkpoint) || checkpoint.check_post(&post).is_err() {
        return Ok(());
    }
    let PostedSegments { first_segment_index: start, segments, proof, .. } = post;
    let verified = VerifiedSegments::verify_range((&checkpoint).into(), start, segments, &proof);
    Ok(verified.map_or(Ok(()), |segments| guard.settlement.data.insert_segments(segments))?)
}
