//! Rebuilds the state at start-up, from the newest snapshot and the log after it.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use tovana_state::Tree;

use crate::StoreError;
use crate::execution::{ChainState, Executor, LogState};
use crate::store::snapshot::Snapshot;

const SEGMENTS_PER_REPLAY: u64 = 256;

/// A snapshot only saves time, so one that is damaged or ahead of the log is ignored.
pub(super) fn load_state(
    path: &Path,
    load_genesis: &dyn Fn() -> io::Result<Tree>,
    segment_count: u64,
) -> io::Result<ChainState> {
    match Snapshot::load(path) {
        Ok(snapshot) if snapshot.state.log.get_segment_count() <= segment_count => {
            return Ok(snapshot.state);
        }
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        Err(error) => tracing::warn!(%error, "ignoring an unreadable snapshot"),
        Ok(_) => tracing::warn!(segment_count, "ignoring a snapshot that is ahead of the log"),
    }
    Ok(ChainState { tree: load_genesis()?, log: LogState::default() })
}

/// Executes the stored segments up to `segment_count`, and reads each range during the one before.
pub(super) async fn replay_log(
    executor: &Arc<Executor>,
    mut state: ChainState,
    segment_count: u64,
) -> Result<ChainState, StoreError> {
    let (mut start, mut segments) = (state.log.get_segment_count(), Vec::new());
    while state.log.get_segment_count() < segment_count {
        let end = segment_count.min(start + SEGMENTS_PER_REPLAY);
        let (execution, next_segments) = tokio::try_join!(
            executor.execute(state, &segments),
            executor.load_segments(start..end)
        )?;
        (state, segments, start) = (execution.state, next_segments, end);
    }
    Ok(state)
}
