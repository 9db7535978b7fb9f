//! Rolls back and executes again when forced progress ends.
//!
//! During forced progress, settlement imports base blocks ahead of side blocks that had not
//! settled. Its order is the true one. So at the import that ends forced progress, every replica
//! adopts settlement's ledger and applies the unsettled part of the log to that.

use std::fs::File;
use std::io::{BufReader, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use tovana_ledger::schedule::Progress;
use tovana_protocol::BaseHeight;
use tovana_state::{Overlay, Tree};
use tovana_storage::{FileAccess, write_file_atomically};

use super::{Executor, OnViolation, load_accounts};
use crate::segment::CheckedSegment;
use crate::{StoreError, run_blocking};

const SEGMENTS_PER_READ: u64 = 256;
const FILE_PREFIX: &str = "resumption-";

impl Executor {
    /// `unstored` are the segments from `first_index` up to the import that ends forced progress.
    pub(super) async fn resume(
        self: &Arc<Self>,
        progress: &Progress,
        first_index: u64,
        unstored: &[Arc<CheckedSegment>],
    ) -> Result<Tree, StoreError> {
        tracing::info!(height = %progress.height, "forced progress ended; adopting its order");
        let mut tree = self.load_settled_ledger(progress.height, first_index).await?;
        self.log.wait_for_extent(|extent| extent.count_contiguous() >= first_index).await;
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

    /// Keeps a copy on disk, because a restart replays the log before settlement is running.
    pub async fn load_settled_ledger(
        &self,
        height: BaseHeight,
        segment_count: u64,
    ) -> Result<Tree, StoreError> {
        let path = self.directory.join(format!("{FILE_PREFIX}{height}"));
        match File::open(&path) {
            Ok(file) => match run_blocking(|| Tree::read_snapshot(BufReader::new(file))).await {
                Ok(tree) => return Ok(tree),
                Err(error) => {
                    tracing::warn!(%height, %error, "ignoring an unreadable settled state")
                }
            },
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => return Err(error.into()),
        }
        if !self.has_replayed_log.load(Ordering::Acquire) {
            return Err(StoreError::MissingResumption { segment_count, height });
        }
        let tree = self.settled_ledger.wait().await(height).await;
        run_blocking(move || {
            write_file_atomically(&path, FileAccess::Public, |file| tree.write_snapshot(file))?;
            Ok(tree)
        })
        .await
    }
}
