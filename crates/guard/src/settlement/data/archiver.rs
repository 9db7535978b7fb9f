//! Moves settled pages that are older than the window to the archive.
//!
//! | Step | After a kill |
//! |---|---|
//! | Write the next chunk to every copy, and read it back | The same files are written again. |
//! | Store the longer tree in every copy of the store | The pages are stored twice. |
//! | Delete each page whose log the archive has, with intact files | The rest is deleted later. |
//!
//! A failing mirror is left out, so that the local disk does not fill. The node is not ready until
//! that mirror has been filled again.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use anyhow::ensure;
use tovana_protocol::{BaseHeight, Digest, Segment, encode};
use tovana_settlement::LogId;
use tovana_storage::StoreError;

use super::page::PageKey;
use super::{CheckpointData, PAGES};

/// Bounds the time of one step.
const MAX_VERIFIED_CHUNKS_PER_STEP: usize = 16;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Progress {
    /// Nothing is due before the next base block.
    Idle,
    Advanced,
    /// The settled log can be archived only once these segments are stored again.
    Missing(LogId, Range<u64>),
}

pub(super) struct Archiver {
    data: Arc<CheckpointData>,
    /// Pages that make up the settled log from the next chunk on, the oldest last.
    settled_pages: Vec<PageKey>,
    /// The next chunk is not due before this height.
    due_height: BaseHeight,
    /// The stored logs that are no prefix of the archived one, such as void checkpoints.
    /// Their pages stay local.
    forks: BTreeSet<(Digest, u64)>,
}

impl Archiver {
    pub fn new(data: Arc<CheckpointData>) -> Self {
        let (settled_pages, due_height, forks) = Default::default();
        Self { data, settled_pages, due_height, forks }
    }

    /// `settled_log` is the log that has settled at `height`. Blocks the thread.
    pub fn run_step(&mut self, settled_log: LogId, height: BaseHeight) -> anyhow::Result<Progress> {
        self.data.archived.update_mirror_state();
        if self.delete_archived_pages(BTreeMap::new())? {
            return Ok(Progress::Advanced);
        }
        let (data, tree) = (self.data.clone(), self.data.archived.get_tree());
        let (archive, range) = (&data.archived.archive, tree.get_next_range());
        if range.end > settled_log.segment_count || height < self.due_height {
            return Ok(Progress::Idle);
        }
        let (mut segments, mut digests, mut verdict_rows) = (Vec::new(), Vec::new(), Vec::new());
        let mut due_height = BaseHeight(0);
        while let index = range.start + segments.len() as u64
            && index < range.end
        {
            let key = match self.find_settled_page(settled_log, index) {
                Ok(key) => key,
                Err((log, missing_range)) => return Ok(Progress::Missing(log, missing_range)),
            };
            let Some(page) = data.store.get(PAGES, &key).ok().flatten() else {
                data.index.write().remove(key);
                self.settled_pages.clear();
                return Ok(Progress::Advanced);
            };
            ensure!(
                index > range.start
                    || page.compute_prefix_root(&key, index)
                        == tree.compute_root(archive, index)?,
                "the settled log does not continue the {index} archived segments, so it stays on \
                 the local disk"
            );
            for index in index..key.end.min(range.end) {
                let offset = (index - key.start) as usize;
                // A quorum can put an import of any height in the log.
                if let Segment::Import(imported) = page.segments[offset]
                    && imported <= height
                {
                    due_height = imported.add_blocks(archive.get_config().window_blocks);
                }
                segments.push(encode(&page.segments[offset]));
                digests.push(page.digests[offset]);
                let verdicts = &page.signature_verdicts[offset];
                verdict_rows.extend(verdicts.contains(&false).then(|| (index, encode(verdicts))));
            }
        }
        self.due_height = due_height;
        if height < due_height {
            return Ok(Progress::Idle);
        }
        data.archived.save_tree(&tree.append_segments(
            archive,
            segments,
            &digests,
            verdict_rows,
        )?)?;
        self.delete_archived_pages(BTreeMap::from([(tree.count_chunks(), true)]))?;
        Ok(Progress::Advanced)
    }

    /// Returns whether it deleted any page. `verified_chunks` says for some chunks whether every copy
    /// is intact. It reads the others, because a page may have been downloaded again for a chunk that
    /// is lost. Such a page stays, and the archive reports the fault.
    fn delete_archived_pages(
        &mut self,
        mut verified_chunks: BTreeMap<u64, bool>,
    ) -> Result<bool, StoreError> {
        let (archived, tree) = (&self.data.archived, self.data.archived.get_tree());
        let verify_chunk = |index| {
            let packs = tree.list_packs(&archived.archive, index)?;
            packs.into_iter().try_for_each(|pack| archived.archive.scrub_pack(pack).map(drop))
        };
        let keys: Vec<_> = self.data.index.read().list_pages_up_to(tree.count_segments()).collect();
        let mut has_deleted = false;
        for key in keys {
            let log = (key.log.root, key.log.segment_count);
            if has_deleted && verified_chunks.len() > MAX_VERIFIED_CHUNKS_PER_STEP {
                break;
            } else if self.forks.contains(&log) {
                continue;
            }
            let mut chunks = tree.get_chunk_index(key.start)..=tree.get_chunk_index(key.end - 1);
            let is_intact = |index| {
                *verified_chunks.entry(index).or_insert_with(|| verify_chunk(index).is_ok())
            };
            match archived.has_log(key.log) {
                Ok(true) if chunks.all(is_intact) => {
                    self.data.store.remove(PAGES, &key)?;
                    self.data.index.write().remove(key);
                    has_deleted = true;
                }
                Ok(false) => _ = self.forks.insert(log),
                Ok(true) | Err(_) => {}
            }
        }
        Ok(has_deleted)
    }

    /// The error names segments without which the pages of `log` cannot be followed back to `index`.
    fn find_settled_page(
        &mut self,
        log: LogId,
        index: u64,
    ) -> Result<PageKey, (LogId, Range<u64>)> {
        while self.settled_pages.pop_if(|key| key.end <= index).is_some() {}
        if self.settled_pages.last().is_none_or(|key| key.start > index) {
            self.settled_pages = self.data.index.read().trace_log(log, index)?;
        }
        Ok(*self.settled_pages.last().expect("the log is longer than index"))
    }
}
