//! Rolls back and executes again when forced progress ends.
//!
//! During forced progress, settlement imports base blocks ahead of side blocks that had not
//! settled. Its order is the true one. So at the import that ends forced progress, every replica
//! adopts settlement's ledger and applies the unsettled part of the log to that.

use std::fs::File;
use std::io::{BufReader, ErrorKind};
use std::panic::{AssertUnwindSafe, resume_unwind};
use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};

use futures::FutureExt as _;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, SetOnce, oneshot};
use tovana_ledger::Queries;
use tovana_ledger::schedule::{Mode, Progress, get_progress};
use tovana_protocol::{BaseHeight, Segment};
use tovana_state::{Overlay, Tree};
use tovana_storage::{FileAccess, write_file_atomically};

use super::{ChainState, Execution, Executor, OnViolation, load_accounts};
use crate::chain::Chain;
use crate::error::{convert_snapshot_error, may_be_transient};
use crate::segment::{CheckedSegment, HashedSegment};
use crate::{SettledLedger, StoreError, View, run_blocking, runtime};

const SEGMENTS_PER_READ: u64 = 256;
const FILE_PREFIX: &str = "resumption-";

/// Lets concurrent loads of one settled ledger share the work and the memory.
#[derive(Default)]
pub(super) struct SharedLedger(Mutex<(BaseHeight, Weak<OnceCell<Tree>>)>);

impl SharedLedger {
    /// A cell for another height is not shared while the current one is in use.
    fn get_cell(&self, height: BaseHeight) -> Arc<OnceCell<Tree>> {
        let (mut shared, cell) = (self.0.lock(), Arc::default());
        match shared.1.upgrade() {
            Some(current) if shared.0 == height => return current,
            Some(_) => {}
            None => *shared = (height, Arc::downgrade(&cell)),
        }
        cell
    }
}

/// Loads the settled ledger once a final base block ends forced progress, and keeps it in memory
/// until the head has imported that block.
///
/// The load takes longer than a view's timeout, which cancels a proposal. Without this task, each
/// leader in turn would start the load and drop it.
pub async fn preload_settled_ledgers(chain: Arc<Chain>) -> StoreError {
    let is_forced = |view: &View| get_progress(&view.state).mode != Mode::Normal;
    loop {
        let state = chain.wait_for_view(is_forced).await.get_chain_state();
        let resumed_at = get_progress(&state.tree).resumed_at;
        let has_resumed =
            |view: &View| !is_forced(view) || get_progress(&view.state).resumed_at != resumed_at;
        let preload = async {
            // Execution reports the error if it persists.
            let _ledger = (chain.executor.preload_settled_ledger(state).await)
                .inspect_err(|error| tracing::warn!(%error, "cannot preload the settled ledger"));
            std::future::pending::<()>().await;
        };
        runtime::select! {
            () = preload => {}
            _ = chain.wait_for_view(has_resumed) => {}
        }
    }
}

impl Executor {
    /// Imports base blocks into `state` until one ends forced progress.
    async fn preload_settled_ledger(
        self: &Arc<Self>,
        mut state: ChainState,
    ) -> Result<Arc<OnceCell<Tree>>, StoreError> {
        loop {
            let hashed =
                HashedSegment::new(Segment::Import(state.tree.get_imported_height().next()));
            let imports = [Arc::new(CheckedSegment { hashed, operations: Vec::new() })];
            self.wait_for_imports(&state.tree, &imports).await?;
            let (executor, execution) = (Arc::clone(self), Execution { state, violation: None });
            let apply =
                move || executor.apply_until_resumption(execution, &imports, OnViolation::Stop);
            let (execution, resumption) = self.run(apply).await?;
            if execution.violation.is_some() {
                return Ok(Arc::default());
            }
            state = execution.state;
            if let Some(progress) = resumption {
                let cell = self.shared_ledger.get_cell(progress.height);
                self.load_settled_ledger(progress.height, state.log.get_segment_count()).await?;
                return Ok(cell);
            }
        }
    }

    /// `unstored` are the segments from `first_index` up to the import that ends forced progress.
    pub(super) async fn resume(
        self: &Arc<Self>,
        progress: &Progress,
        first_index: u64,
        unstored: &[Arc<CheckedSegment>],
    ) -> Result<Tree, StoreError> {
        tracing::info!(height = %progress.height, "forced progress ended; adopting its order");
        let mut tree = self.load_settled_ledger(progress.height, first_index).await?;
        self.log.wait_for_extent(|it| it.has_segments(progress.segment_count..first_index)).await;
        let mut index = progress.segment_count;
        while index < first_index {
            let end = first_index.min(index + SEGMENTS_PER_READ);
            tree = self.reapply(tree, index, self.load_segments(index..end).await?).await?;
            index = end;
        }
        let remaining = unstored.iter().skip((index - first_index) as usize).cloned().collect();
        self.reapply(tree, index, remaining).await
    }

    async fn reapply(
        self: &Arc<Self>,
        tree: Tree,
        first_index: u64,
        segments: Vec<Arc<CheckedSegment>>,
    ) -> Result<Tree, StoreError> {
        // An import that was out of order in the log may be the next one now.
        self.wait_for_imports(&tree, &segments).await?;
        let executor = Arc::clone(self);
        self.run(move || {
            let mut overlay = Overlay::new(tree);
            for (offset, checked) in segments.iter().enumerate() {
                load_accounts(&mut overlay, &segments, offset);
                let index = first_index + offset as u64;
                executor.apply_segment(&mut overlay, index, checked, OnViolation::Continue)?;
            }
            Ok(overlay.into_tree())
        })
        .await
    }

    /// Deletes the copies up to `max_height`, which a snapshot has made unnecessary.
    pub fn remove_settled_ledgers(&self, max_height: BaseHeight) -> Result<(), StoreError> {
        for entry in std::fs::read_dir(&self.directory)? {
            let name = entry?.file_name();
            let height =
                name.to_str().and_then(|name| name.strip_prefix(FILE_PREFIX)?.parse().ok());
            if height.is_some_and(|height| BaseHeight(height) <= max_height) {
                std::fs::remove_file(self.directory.join(name))?;
            }
        }
        Ok(())
    }

    /// As [`Self::load_settled_ledger`], but keeps no copy for a restart.
    pub async fn read_settled_ledger(&self, height: BaseHeight) -> Tree {
        self.settled_ledger.wait().await(height).await
    }

    /// The load completes even if the caller is cancelled. Dropping it would lose its progress at
    /// each view's timeout, and suspending it would block settlement's other reads.
    pub async fn load_settled_ledger(
        &self,
        height: BaseHeight,
        segment_count: u64,
    ) -> Result<Tree, StoreError> {
        let cell = self.shared_ledger.get_cell(height);
        let path = self.directory.join(format!("{FILE_PREFIX}{height}"));
        let source = match self.has_replayed_log.load(Ordering::Acquire) {
            true => Ok(Arc::clone(&self.settled_ledger)),
            false => Err(StoreError::MissingResumption { segment_count, height }),
        };
        let (related, (sender, receiver)) = (self.cold_store.create_tree(), oneshot::channel());
        runtime::spawn(async move {
            let load = cell.get_or_try_init(|| read_settled_ledger(path, related, height, source));
            let result = AssertUnwindSafe(load).catch_unwind().await;
            sender.send(result.map(|loaded| loaded.cloned())).ok();
        });
        match receiver.await {
            Ok(result) => result.unwrap_or_else(|panic| resume_unwind(panic)),
            // The caller's runtime is shutting down, which is no failure of the replica.
            Err(_) => std::future::pending().await,
        }
    }
}

/// Keeps a copy at `path`, because a restart replays the log before settlement is running.
async fn read_settled_ledger(
    path: PathBuf,
    related: Tree,
    height: BaseHeight,
    source: Result<Arc<SetOnce<SettledLedger>>, StoreError>,
) -> Result<Tree, StoreError> {
    let source_path = path.clone();
    let read_copy = move || {
        let reader = BufReader::new(File::open(source_path)?);
        related.read_related_snapshot(reader).map_err(convert_snapshot_error)
    };
    match run_blocking(read_copy).await {
        Ok(tree) => return Ok(tree),
        Err(error) if may_be_transient(&error) => return Err(error.into()),
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        Err(error) => tracing::warn!(%height, %error, "ignoring a corrupt settled state"),
    }
    let tree = source?.wait().await(height).await;
    run_blocking(move || {
        write_file_atomically(&path, FileAccess::Public, |file| tree.write_snapshot(file))?;
        Ok(tree)
    })
    .await
}
