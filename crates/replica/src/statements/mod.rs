//! Builds the statement entries by executing the finalized log a second time.
//!
//! The same replay serves new blocks, a log from before statements, and the gap behind a peer's
//! snapshot, and no receipt waits for it. Once it reaches the head, it continues from the head's
//! tree and discards its own writes, so it takes no second copy of the state.

mod adjustments;
mod reader;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tovana_ledger::statement::SegmentEntries;
use tovana_ledger::{list_transfer_keys, schedule};
use tovana_protocol::Segment;
use tovana_state::{Overlay, ReadStore as _};

pub use self::reader::{find_header, read_balance, read_page};
use crate::chain::Chain;
use crate::execution::{ChainState, LogState};
use crate::segment::CheckedSegment;
use crate::{StoreError, run_blocking};

const MAX_SEGMENTS_PER_RUN: u64 = 512;
/// Spreads the fixed cost of a write over several blocks.
const RUN_INTERVAL: Duration = Duration::from_millis(100);

pub struct Statements {
    /// The number of segments whose entries are stored.
    count: watch::Sender<u64>,
    /// Where the replay starts. `None` stands for genesis.
    start_state: Mutex<Option<ChainState>>,
}

/// The result of executing consecutive segments.
struct Run {
    overlay: Overlay,
    log: LogState,
    entries: Vec<SegmentEntries>,
    /// If the last segment ended forced progress, the number of segments that had settled.
    settled_count: Option<u64>,
}

impl Statements {
    pub fn new(count: u64) -> Self {
        Self { count: watch::Sender::new(count), start_state: Mutex::default() }
    }

    pub fn get_count(&self) -> u64 {
        *self.count.borrow()
    }

    pub async fn wait_for_count(&self, min_count: u64) {
        self.count.subscribe().wait_for(|count| *count >= min_count).await.ok();
    }

    /// Starts the replay from `state`, unless entries before it are missing.
    pub fn offer_state(&self, state: &ChainState) {
        if state.log.get_segment_count() <= self.get_count() {
            *self.start_state.lock() = Some(state.clone());
        }
    }

    /// For an index that has been cleared.
    pub fn reset_progress(&self) {
        self.count.send_replace(0);
        *self.start_state.lock() = None;
    }
}

/// Returns only if the disk fails.
pub async fn build_statements(chain: Arc<Chain>) -> StoreError {
    let Err(error) = follow_log(&chain).await;
    error
}

async fn follow_log(chain: &Arc<Chain>) -> Result<std::convert::Infallible, StoreError> {
    let start_state = chain.statements.start_state.lock().take();
    let mut state = match start_state {
        Some(state) => state,
        None => {
            tracing::info!("replaying the log from genesis to build the statements");
            let load = Arc::clone(&chain.load_genesis_state);
            ChainState { tree: run_blocking(move || load()).await?, log: LogState::default() }
        }
    };
    loop {
        let start = state.log.get_segment_count();
        chain.log.wait_for_extent(|extent| extent.count_contiguous() > start).await;
        let view = chain.wait_for_view(|view| view.header.segment_count > start).await;
        let head_count = view.header.segment_count;
        let end = head_count.min(chain.log.get_extent().count_contiguous());
        let segments =
            chain.executor.load_segments(start..end.min(start + MAX_SEGMENTS_PER_RUN)).await?;
        let (start_state, run_segments) = (state.clone(), segments.clone());
        let Run { overlay, log, mut entries, settled_count } =
            chain.run_write(move |chain| record_run(chain, start_state, &run_segments)).await?;
        state = if let Some(settled_count) = settled_count {
            let resumed = chain.executor.execute(state, &segments[..entries.len()]).await?.state;
            let tree = resumed.tree.clone();
            entries = chain
                .run_write(move |chain| {
                    adjustments::append_adjustments(
                        chain,
                        settled_count..start,
                        &mut entries,
                        &overlay,
                        &tree,
                    )?;
                    Ok(entries)
                })
                .await?;
            resumed
        } else if log.get_segment_count() == head_count {
            view.get_chain_state()
        } else {
            ChainState { tree: run_blocking(|| overlay.into_tree()).await, log }
        };
        chain.run_write(move |chain| chain.index.insert_statements(start, &entries)).await?;
        let new_count = state.log.get_segment_count();
        chain.statements.count.send_modify(|count| *count = new_count.max(*count));
        if new_count == head_count {
            tokio::time::sleep(RUN_INTERVAL).await;
        }
    }
}

/// Stops after an import that ends forced progress.
fn record_run(
    chain: &Chain,
    ChainState { tree, log }: ChainState,
    segments: &[Arc<CheckedSegment>],
) -> Result<Run, StoreError> {
    let mut run =
        Run { overlay: Overlay::new(tree), log, entries: Vec::new(), settled_count: None };
    for checked in segments {
        run.overlay.prefetch(&list_transfer_keys(checked.operations.iter().flatten()));
        let index = run.log.get_segment_count();
        run.entries.push(chain.executor.record_segment(&mut run.overlay, index, checked)?);
        run.log.append(&checked.hashed);
        if let Segment::Import(height) = checked.hashed.segment
            && let progress = schedule::get_progress(&run.overlay)
            && progress.resumed_at == Some(height)
        {
            run.settled_count = Some(progress.segment_count);
            break;
        }
    }
    Ok(run)
}
