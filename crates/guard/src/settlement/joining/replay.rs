//! Replays settlement from genesis beside the head.
//!
//! One task executes each height in turn: settlement itself, or [`verify_snapshot`] after an
//! adoption. A watcher also executes later intervals from its peers' states, and the first task skips
//! each of them if it arrives at the interval's first state. So no peer's state is trusted.

use std::ops::Range;
use std::time::{Duration, Instant};

use futures::{StreamExt as _, stream};
use tokio::time::sleep;
use tovana_ledger::schedule;
use tovana_protocol::BaseHeight;
use tovana_prover::{HeightResult, HistoryError, Interval, run_on_own_threads};
use tovana_transport::run_blocking;

use super::RETRY_DELAY;
use super::signers::fetch_signed_results;
use crate::Guard;
use crate::settlement::execution::store_posted_segments;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Most requests for a state fail only because the peer is busy with an export of a few seconds.
const EXPORT_RETRY_DELAY: Duration = Duration::from_millis(500);
/// The signatures and hashes of one interval keep about this many cores busy.
const CORES_PER_INTERVAL: usize = 4;
/// Each holds a whole state in memory.
const MAX_CONCURRENT_INTERVALS: usize = 8;
/// The verification starts its thread, and records its progress, this often.
const VERIFICATION_RUN_DURATION: Duration = Duration::from_secs(1);

/// Executes heights, and starts the download of each checkpoint long before it settles.
#[derive(Default)]
struct Replayer {
    next_checkpoint_index: u64,
}

impl Replayer {
    /// Leaves `interval` unchanged while the data of the height is missing. Blocks the thread.
    fn extend_interval(&mut self, guard: &Guard, interval: &mut Interval) -> anyhow::Result<()> {
        let (state, settlement) = (interval.get_state(), &guard.settlement);
        let records = &state.settlement.records;
        let first = schedule::list_pending_checkpoints(records).next();
        let index = &mut self.next_checkpoint_index;
        *index = first.map_or(0, |checkpoint| checkpoint.index).max(*index);
        while let Some(checkpoint) = schedule::get_checkpoint(records, *index) {
            settlement.data.queue_download(checkpoint);
            *index += 1;
        }
        store_posted_segments(guard, state)?;
        match settlement.history.extend_interval(interval) {
            // The miss has started a download, which reports its own failure.
            Err(HistoryError::MissingSegment { .. }) => Ok(()),
            result => Ok(result?),
        }
    }
}

/// Replays the heights that an adopted snapshot has skipped. A false snapshot ends the node.
pub(super) async fn verify_snapshot(guard: Guard) -> anyhow::Result<()> {
    loop {
        guard.settlement.wait_for_view(|_| guard.get_snapshot_height().is_some()).await;
        let mut replayer = Replayer::default();
        while guard.get_snapshot_height().is_some() {
            let verify = move |guard: &Guard| {
                run_on_own_threads(1, || verify_next_heights(guard, &mut replayer))
                    .map(|()| replayer)
            };
            replayer = run_blocking(&guard, verify).await?;
        }
        tracing::info!("the replay from genesis has verified the snapshot");
    }
}

fn verify_next_heights(guard: &Guard, replayer: &mut Replayer) -> anyhow::Result<()> {
    let mut interval = Interval::new(guard.settlement.history.load_verified_state()?);
    let start_time = Instant::now();
    while start_time.elapsed() < VERIFICATION_RUN_DURATION
        && Some(interval.get_state().get_height()) < guard.get_snapshot_height()
    {
        replayer.extend_interval(guard, &mut interval)?;
    }
    append_interval(guard, interval)
}

fn append_interval(guard: &Guard, interval: Interval) -> anyhow::Result<()> {
    let result = guard.settlement.history.append_interval(interval);
    if let Err(error @ HistoryError::FalseAdoption { .. }) = &result {
        let remedy = format!(
            "every cosigning watcher and a quorum of operators signed it; delete settlement/ and \
             replica/ in data_dir, and set max_replay_blocks to {}",
            u32::MAX
        );
        guard.joining.failure.set(format!("{error}; {remedy}")).ok();
    }
    if result? {
        guard.publish_jump();
    }
    Ok(())
}

/// Returns once the rest of the replay is short, or no interval is left.
pub(super) async fn replay_intervals(guard: &Guard) -> anyhow::Result<()> {
    let (history, max_blocks) = (&guard.settlement.history, guard.joining.max_replay_blocks);
    let results = loop {
        let end = guard.get_snapshot_height().or_else(|| guard.find_snapshot_height());
        let is_far =
            |end: &BaseHeight| end.count_blocks_since(history.get_verified_height()) > max_blocks;
        let Some(end) = end.filter(is_far) else { return Ok(()) };
        // The signatures only keep a single peer from wasting this node's time and memory.
        match fetch_signed_results(guard, end, &[]).await {
            Ok(results) => break results,
            Err(error) => tracing::debug!("replaying one height at a time: {error:#}"),
        }
        sleep(RETRY_DELAY).await;
    };
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let interval_count = (core_count / CORES_PER_INTERVAL).clamp(1, MAX_CONCURRENT_INTERVALS);
    let (start, full_work) = (history.get_verified_height(), history.get_transfer_interval());
    // A short history gets shorter intervals, so that all cores have one.
    let works = results.iter().skip(start.0 as usize + 1).map(|result| result.count_work());
    let max_work = (works.fold(0, u64::saturating_add) / interval_count as u64)
        .clamp(full_work / MAX_CONCURRENT_INTERVALS as u64, full_work);
    let ranges = split_heights(&results, start, max_work, max_blocks).into_iter();
    let jobs = Vec::from_iter(ranges.map(|range| (results[range.start.0 as usize], range)));
    drop(results);
    let mut intervals = stream::iter(jobs)
        .map(|(expected, range)| async move {
            let start = range.start;
            let run = move |guard: &Guard| {
                run_on_own_threads(CORES_PER_INTERVAL, || run_interval(guard, range, expected))
            };
            (start, run_blocking(guard, run).await)
        })
        .buffered(interval_count);
    while let Some((start, result)) = intervals.next().await {
        // Also after a failure, so that the intervals keep their distance from the verified state.
        while history.get_verified_height() < start {
            sleep(POLL_INTERVAL).await;
        }
        match result {
            Ok(None) => {}
            Ok(Some(interval)) => run_blocking(guard, |it| append_interval(it, interval)).await?,
            Err(error) => {
                tracing::warn!(%start, "cannot replay an interval in parallel: {error:#}")
            }
        }
    }
    Ok(())
}

/// Executes the heights after `range.start` up to `range.end`. Returns `None` if the verified state
/// passes them first. Blocks the thread.
fn run_interval(
    guard: &Guard,
    range: Range<BaseHeight>,
    expected: HeightResult,
) -> anyhow::Result<Option<Interval>> {
    let history = &guard.settlement.history;
    let (mut replayer, mut interval) = (Replayer::default(), None::<Interval>);
    while history.get_verified_height() < range.end {
        match &mut interval {
            // A peer exports one state at a time, and the later intervals are waiting for theirs.
            None if history.get_verified_height() >= range.start => {
                interval = Some(Interval::new(history.load_verified_state()?));
            }
            None => match guard.settlement.snapshots.fetch_state(range.start, expected) {
                Ok(state) => interval = Some(Interval::new(state)),
                Err(error) => {
                    tracing::debug!("{error:#}");
                    std::thread::sleep(EXPORT_RETRY_DELAY);
                }
            },
            Some(done) if done.get_state().get_height() >= range.end => return Ok(interval),
            Some(interval) => replayer.extend_interval(guard, interval)?,
        }
    }
    Ok(None)
}

/// Splits the heights after `start` into intervals, each of which ends once it has `max_work` or
/// `max_blocks`.
fn split_heights(
    results: &[HeightResult],
    mut start: BaseHeight,
    max_work: u64,
    max_blocks: u32,
) -> Vec<Range<BaseHeight>> {
    let (mut ranges, mut work) = (Vec::new(), 0_u64);
    for (index, result) in results.iter().enumerate().skip(start.0 as usize + 1) {
        let height = BaseHeight(index as u32);
        work = work.saturating_add(result.count_work());
        if work >= max_work
            || height.count_blocks_since(start) >= max_blocks
            || index + 1 == results.len()
        {
            ranges.push(start..height);
            (start, work) = (height, 0);
        }
    }
    ranges
}

#[cfg(test)]
mod tests {
    use tovana_protocol::Digest;

    use super::*;

    #[test]
    fn intervals_cover_every_height_after_the_start_within_both_limits() {
        let step_counts = [0, 0, 5_000, 0, 0, 0, 0, u64::MAX, 0];
        let results =
            step_counts.map(|step_count| HeightResult { digest: Digest::ZERO, step_count });
        let ranges = split_heights(&results, BaseHeight(1), 1_000, 3);
        let actual = Vec::from_iter(ranges.iter().map(|range| (range.start.0, range.end.0)));
        assert_eq!(actual, [(1, 2), (2, 5), (5, 7), (7, 8)]);
    }
}
