//! Finds corruption in the block store before a lookup does, and replaces the store by a new download.
//!
//! The old store keeps following the chain meanwhile, so only lookups of its corrupt rows fail.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bitcoin::BlockHash;
use bitcoin::hashes::Hash;
use tovana_base_client::MAX_REORG_DEPTH;
use tovana_base_client::stream::Frame;
use tovana_protocol::BaseHeight;

use super::index::RecentIndex;
use super::state::{STORE_DIRECTORY, State};
use super::store::Store;
use super::sync::{MIN_INDEXED_ROWS, SyncError};
use super::{BaseBlock, FinalBlock, wait_for_value};
use crate::task::run_blocking;
use crate::{StoreError, remove_directory};

pub(super) const REPAIR_DIRECTORY: &str = "base-blocks-repair";

const SCRUB_INTERVAL: Duration = Duration::from_hours(24);
/// A background scrub pauses for this multiple of the time that it works.
const SCRUB_PAUSE_FACTOR: u32 = 9;
const SCRUB_BATCH_BLOCKS: u32 = 16;
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// A new store that holds the finalized blocks below `next_height`.
struct Replacement {
    store: Store,
    index: RecentIndex,
    next_height: BaseHeight,
    last_hash: BlockHash,
    unfinalized: BTreeMap<u32, BaseBlock>,
}

impl Replacement {
    fn create(directory: &Path) -> Result<Self, StoreError> {
        remove_directory(directory)?;
        Ok(Self {
            store: Store::open(directory)?,
            index: RecentIndex::default(),
            next_height: BaseHeight(0),
            last_hash: BlockHash::all_zeros(),
            unfinalized: BTreeMap::new(),
        })
    }

    fn apply_frame(&mut self, frame: Frame, state: &State) -> Result<(), SyncError> {
        match frame {
            Frame::Block { height, bytes }
                if height.abs_diff(self.next_height.0) <= MAX_REORG_DEPTH =>
            {
                let block =
                    BaseBlock::from_download(BaseHeight(height), &bytes, state.keeps_witnesses);
                self.unfinalized
                    .insert(height, block.ok_or(SyncError::Malformed(BaseHeight(height)))?);
                Ok(())
            }
            Frame::Block { height, .. } => Err(SyncError::Disconnected(BaseHeight(height))),
            Frame::Finality { height, signature } => {
                let contents = self.unfinalized.remove(&height).map(Arc::new);
                let block = contents
                    .and_then(|block| FinalBlock::verify(block, signature, state.finality_key));
                self.append_block(&block.ok_or(SyncError::Finality(BaseHeight(height)))?)
            }
            Frame::Tip { .. } => Ok(()),
        }
    }

    fn append_block(&mut self, block: &FinalBlock) -> Result<(), SyncError> {
        if block.block.header.prev_blockhash != self.last_hash {
            return Err(SyncError::Disconnected(block.height));
        }
        self.store.append_block(block)?;
        self.index.insert_block(block);
        (self.next_height, self.last_hash) = (block.height.next(), block.hash);
        if self.index.count_rows() >= MIN_INDEXED_ROWS {
            self.store.append_index(&std::mem::take(&mut self.index), block.height)?;
        }
        Ok(())
    }
}

impl State {
    pub(super) async fn scrub_and_repair(self: &Arc<Self>) -> Infallible {
        loop {
            let scrub = async {
                if let Err(error) = self.scrub_store(SCRUB_PAUSE_FACTOR).await {
                    tracing::warn!(%error, "the scrub of the base block store failed");
                }
                tokio::time::sleep(SCRUB_INTERVAL).await;
            };
            tokio::select! {
                () = scrub => continue,
                () = wait_for_value(&self.is_corrupt, |is_corrupt| *is_corrupt) => {}
            }
            while let Err(error) = self.repair_store().await {
                tracing::error!(%error, "the repair of the base block store failed; retrying");
                tokio::time::sleep(RETRY_DELAY).await;
            }
            tracing::info!("the base block store is repaired");
        }
    }

    pub(super) async fn scrub_store(self: &Arc<Self>, pause_factor: u32) -> Result<(), StoreError> {
        let end = self.view.read().get_first_unfinalized_height().0;
        let has_witnesses = self.keeps_witnesses;
        for start in (0..end).step_by(SCRUB_BATCH_BLOCKS as usize).rev() {
            let mut heights = (start..end.min(start + SCRUB_BATCH_BLOCKS)).map(BaseHeight);
            let verify = move |store: &Store| {
                heights.try_for_each(|height| store.verify_block(height, has_witnesses))
            };
            self.scrub_batch(pause_factor, verify).await?;
        }
        for first_byte in 0..=u8::MAX {
            self.scrub_batch(pause_factor, move |store| store.verify_index(first_byte)).await?;
        }
        Ok(())
    }

    async fn scrub_batch(
        self: &Arc<Self>,
        pause_factor: u32,
        verify: impl FnOnce(&Store) -> Result<(), StoreError> + Send + 'static,
    ) -> Result<(), StoreError> {
        let (state, start_time) = (Arc::clone(self), Instant::now());
        run_blocking(move || state.access_store(verify)).await?;
        tokio::time::sleep(start_time.elapsed() * pause_factor).await;
        Ok(())
    }

    /// Keeps its progress when the stream fails.
    async fn repair_store(self: &Arc<Self>) -> Result<(), SyncError> {
        let directory = self.directory.join(REPAIR_DIRECTORY);
        let mut replacement = run_blocking(move || Replacement::create(&directory)).await?;
        loop {
            let mut stream = self.client.open_stream(replacement.next_height).await;
            while let Ok(stream) = &mut stream
                && let Ok(frames) = stream.read_frames().await
            {
                let state = Arc::clone(self);
                match run_blocking(move || state.extend_replacement(replacement, frames)).await? {
                    Some(incomplete) => replacement = incomplete,
                    None => return Ok(()),
                }
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    /// Returns `None` once `replacement` has become the store.
    fn extend_replacement(
        &self,
        mut replacement: Replacement,
        frames: Vec<Frame>,
    ) -> Result<Option<Replacement>, SyncError> {
        for frame in frames {
            if self.view.read().get_finalized(replacement.next_height).is_some() {
                // The last blocks come from the view, which cannot advance under this lock. They
                // also prove that the download is the chain that the follower has finalized.
                let mut store = self.store.write();
                let cached = self.view.read().list_finalized_from(replacement.next_height);
                if let Some(last_height) = cached.last().map(|block| block.height) {
                    cached.iter().try_for_each(|block| replacement.append_block(block))?;
                    replacement.store.append_index(&replacement.index, last_height)?;
                    drop((replacement, store.take()));
                    *store = Some(install_replacement(&self.directory)?);
                    self.is_corrupt.send_replace(false);
                    return Ok(None);
                }
            }
            replacement.apply_frame(frame, self)?;
        }
        Ok(Some(replacement))
    }
}

fn install_replacement(directory: &Path) -> Result<Store, StoreError> {
    let store_directory = directory.join(STORE_DIRECTORY);
    remove_directory(&store_directory)?;
    std::fs::rename(directory.join(REPAIR_DIRECTORY), &store_directory)?;
    Store::open(&store_directory)
}
