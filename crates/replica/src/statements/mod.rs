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
use tovana_ledger::{Queries as _, schedule};
use tovana_protocol::Segment;
use tovana_state::Overlay;

use self::adjustments::{record_resumption, record_takeover};
pub use self::reader::{find_header, read_balance, read_page};
use crate::chain::Chain;
use crate::execution::{ChainState, LogState, load_accounts};
use crate::runtime;
use crate::segment::CheckedSegment;
use crate::{StoreError, run_blocking};

const MAX_SEGMENTS_PER_RUN: u64 = 512;
/// Spreads the fixed cost of a write over several blocks.
const RUN_INTERVAL: Duration = Duration::from_millis(100);

pub struct Statements {
    /// The number of segments whose entries are stored.
    count: watch::Sender<u64>,
    start: Mutex<Start>,
}

/// Where the replay continues when its task starts.
#[derive(Default)]
enum Start {
    #[default]
    Genesis,
    Recovered(ChainState),
    Replayed(ChainState),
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
        Self { count: watch::Sender::new(count), start: Mutex::default() }
    }

    pub fn get_count(&self) -> u64 {
        *self.count.borrow()
    }

    pub fn check_count(&self, min_count: u64) -> Result<(), StoreError> {
        match min_count.saturating_sub(self.get_count()) {
            0 => Ok(()),
            segment_count => Err(StoreError::IndexBehind { segment_count }),
        }
    }

    pub async fn wait_for_count(&self, min_count: u64) {
        self.count.subscribe().wait_for(|count| *count >= min_count).await.ok();
    }

    /// Starts the replay from `state`, unless entries before it are missing.
    pub fn offer_state(&self, state: &ChainState) {
        if state.log.get_segment_count() <= self.get_count() {
            *self.start.lock() = Start::Recovered(state.clone());
        }
    }

    /// For an index that has been replaced.
    pub fn reset_progress(&self) {
        self.count.send_replace(0);
        *self.start.lock() = Start::Genesis;
    }
}

/// Returns only if the disk fails.
pub async fn build_statements(chain: Arc<Chain>) -> StoreError {
    let Err(error) = follow_log(&chain).await;
    error
}

async fn follow_log(chain: &Arc<Chain>) -> Result<std::convert::Infallible, StoreError> {
    let mut state = load_start_state(chain).await?;
    loop {
        *chain.statements.start.lock() = Start::Replayed(state.clone());
        let start = state.log.get_segment_count();
        let entries;
        (state, entries) = replay_segments(chain, state).await?;
        let (stored_count, end) = (chain.statements.get_count(), state.log.get_segment_count());
        if end > stored_count {
            let write = move |chain: &Chain| {
                let entries = &entries[(stored_count - start) as usize..];
                chain.index.access(|it| it.insert_statements(&chain.log, stored_count, entries))
            };
            chain.run_write(write).await?;
            chain.statements.count.send_replace(end);
        }
        if end == chain.get_view().header.segment_count {
            runtime::sleep(RUN_INTERVAL).await;
        }
    }
}

async fn load_start_state(chain: &Chain) -> Result<ChainState, StoreError> {
    let (count, takeovers) = (chain.statements.get_count(), chain.log.list_takeovers()?);
    let is_takeover_next = takeovers.iter().any(|it| it.log.get_segment_count() == count);
    let start = std::mem::take(&mut *chain.statements.start.lock());
    match start {
        Start::Replayed(state) => Ok(state),
        // Recovery has already applied a takeover at the end of its state.
        Start::Recovered(state) if !is_takeover_next || state.log.get_segment_count() < count => {
            Ok(state)
        }
        Start::Genesis | Start::Recovered(_) => {
            tracing::info!("replaying the log from genesis to build the statements");
            let load = Arc::clone(&chain.load_genesis_state);
            Ok(ChainState { tree: run_blocking(move || load()).await?, log: LogState::default() })
        }
    }
}

/// Waits for segments after `state`, and returns the state after some of them, with their entries.
/// The entries of a takeover begin those of the segment after it.
async fn replay_segments(
    chain: &Arc<Chain>,
    mut state: ChainState,
) -> Result<(ChainState, Vec<SegmentEntries>), StoreError> {
    let start = state.log.get_segment_count();
    chain.log.wait_for_extent(|extent| extent.count_contiguous() > start).await;
    let view = chain.wait_for_view(|view| view.header.segment_count > start).await;
    let takeovers = chain.log.list_takeovers()?;
    let mut first_entries = SegmentEntries::default();
    if let Some(takeover) = takeovers.iter().rfind(|it| it.log.get_segment_count() == start) {
        let settled = chain.executor.load_settled_ledger(takeover.height, start).await?;
        chain.executor.base.wait_for_finalized_block(settled.get_imported_height()).await?;
        let logged = std::mem::replace(&mut state.tree, settled.clone());
        first_entries =
            chain.run_write(move |chain| record_takeover(chain, start, logged, &settled)).await?;
    }
    let next_takeover =
        takeovers.iter().map(|it| it.log.get_segment_count()).find(|count| *count > start);
    let limits = [view.header.segment_count, chain.log.get_extent().count_contiguous()];
    let end = limits.into_iter().chain(next_takeover).fold(start + MAX_SEGMENTS_PER_RUN, u64::min);
    let segments = chain.executor.load_segments(start..end).await?;
    let (start_state, run_segments) = (state.clone(), segments.clone());
    let Run { overlay, log, mut entries, settled_count } =
        chain.run_write(move |chain| record_run(chain, start_state, &run_segments)).await?;
    first_entries.append(std::mem::take(&mut entries[0]));
    entries[0] = first_entries;
    if let Some(settled_count) = settled_count {
        let resumed = chain.executor.execute(state, &segments[..entries.len()]).await?.state;
        let adjust = move |chain: &Chain| {
            record_resumption(chain, settled_count..start, &mut entries, &overlay, &resumed.tree)?;
            Ok((resumed, entries))
        };
        chain.run_write(adjust).await
    } else if end == view.header.segment_count && next_takeover != Some(end) {
        Ok((view.get_chain_state(), entries))
    } else {
        let finish_tree = || {
            let mut tree = overlay.into_tree();
            tree.evict_replayed_records().map(|()| tree)
        };
        Ok((ChainState { tree: run_blocking(finish_tree).await?, log }, entries))
    }
}

/// Indexes the posted operations too. Stops after an import that ends forced progress.
fn record_run(
    chain: &Chain,
    ChainState { tree, log }: ChainState,
    segments: &[Arc<CheckedSegment>],
) -> Result<Run, StoreError> {
    let mut run =
        Run { overlay: Overlay::new(tree), log, entries: Vec::new(), settled_count: None };
    let mut posted = Vec::new();
    for (offset, checked) in segments.iter().enumerate() {
        load_accounts(&mut run.overlay, segments, offset);
        let index = run.log.get_segment_count();
        run.entries.push(chain.executor.record_segment(
            &mut run.overlay,
            index,
            checked,
            &mut posted,
        )?);
        run.log.append(&checked.hashed);
        if let Segment::Import(height) = checked.hashed.segment
            && let progress = schedule::get_progress(&run.overlay)
            && progress.resumed_at == Some(height)
        {
            run.settled_count = Some(progress.segment_count);
            break;
        }
    }
    chain.index.access(|index| index.insert_posted_operations(&posted))?;
    Ok(run)
}
