//! Applies the base ledger's block stream to the view and the store.

use std::sync::Arc;
use std::time::Duration;

use backon::{BackoffBuilder as _, ExponentialBuilder};
use tovana_base_client::MAX_REORG_DEPTH;
use tovana_base_client::stream::Frame;
use tovana_protocol::BaseHeight;

use super::state::State;
use super::{BaseBlock, FinalBlock};
use crate::task::run_blocking;
use crate::{ClientError, StoreError};

const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
const RETRY_BACKOFF: ExponentialBuilder = ExponentialBuilder::new()
    .with_min_delay(Duration::from_millis(20))
    .with_max_delay(MAX_RETRY_DELAY)
    .without_max_times();

/// The in-memory index moves to disk once it has `MIN_INDEXED_ROWS` and `MIN_INDEXED_BLOCKS`.
pub(super) const MIN_INDEXED_ROWS: usize = 50_000;
const MIN_INDEXED_BLOCKS: u32 = 16;

#[derive(Debug, thiserror::Error)]
pub(super) enum SyncError {
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("the base ledger has lost blocks: its tip is {0}")]
    RolledBack(BaseHeight),
    #[error("block {0} is malformed, or does not match its header")]
    Malformed(BaseHeight),
    #[error("block {0} does not extend the finalized chain of this network")]
    Disconnected(BaseHeight),
    #[error("the finality signature of block {0} is missing, out of order or invalid")]
    Finality(BaseHeight),
}

impl State {
    /// Returns only an error that reconnecting cannot resolve.
    pub(super) async fn follow_chain(self: &Arc<Self>) -> StoreError {
        tokio::select! {
            error = self.follow_streams() => error,
            Err(error) = self.store_indexes() => error,
        }
    }

    /// Runs beside the stream, so that a slow disk does not delay blocks.
    async fn store_indexes(self: &Arc<Self>) -> Result<(), StoreError> {
        let mut unindexed_height = BaseHeight(0);
        let mut heights = self.heights.subscribe();
        while heights.changed().await.is_ok() {
            let last_height = heights.borrow().finalized;
            let block_count = last_height.count_blocks_since(unindexed_height);
            if block_count < MIN_INDEXED_BLOCKS
                || self.view.read().index.count_rows() < MIN_INDEXED_ROWS
            {
                continue;
            }
            unindexed_height = last_height;
            let state = Arc::clone(self);
            run_blocking(move || state.store_index(last_height)).await?;
        }
        Ok(())
    }

    fn store_index(&self, last_height: BaseHeight) -> Result<(), StoreError> {
        let index = self.view.read().index.copy_until(last_height);
        self.write_store(|store| store.append_index(&index, last_height))?;
        self.view.write().index.retain_heights(|height| height > last_height);
        Ok(())
    }

    /// Reconnects after any error but one of the store.
    async fn follow_streams(self: &Arc<Self>) -> StoreError {
        let mut delays = RETRY_BACKOFF.build();
        loop {
            let Err(error) = self.follow_stream().await;
            if self.progress.record_disconnection() {
                delays = RETRY_BACKOFF.build();
            }
            let error = match error {
                SyncError::Disconnected(_) | SyncError::RolledBack(_) => {
                    self.check_finality().await.err().unwrap_or(error)
                }
                error => error,
            };
            if let SyncError::Store(error) = error {
                return error;
            }
            let delay = delays.next().unwrap_or(MAX_RETRY_DELAY);
            if delay < MAX_RETRY_DELAY || !matches!(error, SyncError::Client(_)) {
                tracing::warn!(%error, "base block stream failed; reconnecting");
            }
            tokio::time::sleep(delay).await;
        }
    }

    async fn follow_stream(self: &Arc<Self>) -> Result<std::convert::Infallible, SyncError> {
        let first_height = self.view.read().get_first_unfinalized_height();
        let mut stream = self.client.open_stream(first_height).await?;
        loop {
            let (frames, state) = (stream.read_frames().await?, Arc::clone(self));
            run_blocking(move || state.apply_frames(frames)).await?;
        }
    }

    fn apply_frames(&self, frames: Vec<Frame>) -> Result<(), SyncError> {
        let mut is_at_tip = false;
        let result = frames.into_iter().try_for_each(|frame| match frame {
            Frame::Block { height, bytes } => self.apply_block(BaseHeight(height), &bytes),
            Frame::Finality { height, signature } => {
                self.apply_finality(BaseHeight(height), signature)
            }
            Frame::Tip { height } => self.apply_tip(BaseHeight(height)).map(|()| is_at_tip = true),
        });
        let heights = self.view.read().get_heights();
        if let Some(heights) = heights {
            // The heights and the progress change under one lock, so a service that either change
            // wakes reads both new values.
            self.heights.send_if_modified(|current| {
                self.progress.record_heights(heights, is_at_tip);
                std::mem::replace(current, heights) != heights
            });
        }
        result
    }

    fn apply_tip(&self, height: BaseHeight) -> Result<(), SyncError> {
        let mut view = self.view.write();
        let Some(heights) = view.get_heights() else { return Ok(()) };
        if height.count_blocks_since(heights.finalized) < MAX_REORG_DEPTH {
            return Err(SyncError::RolledBack(height));
        }
        view.truncate(height.min(heights.tip).next());
        Ok(())
    }

    fn apply_block(&self, height: BaseHeight, bytes: &[u8]) -> Result<(), SyncError> {
        let block = BaseBlock::from_download(height, bytes, self.keeps_witnesses);
        let block = block.ok_or(SyncError::Malformed(height))?;
        let mut view = self.view.write();
        // A reconnected stream repeats the unfinalized blocks.
        if view.get_unfinalized(height).is_some_and(|known| known.hash == block.hash) {
            return Ok(());
        }
        view.truncate(height);
        let is_connected = match view.get_tip() {
            Some(tip) => {
                tip.height.next() == height && tip.hash == block.block.header.prev_blockhash
            }
            None => height == BaseHeight(0) && block.hash == self.genesis_hash,
        };
        if !is_connected {
            return Err(SyncError::Disconnected(height));
        }
        if view.unfinalized.len() > MAX_REORG_DEPTH as usize {
            return Err(SyncError::Finality(view.get_first_unfinalized_height()));
        }
        view.push_unfinalized(block);
        Ok(())
    }

    fn apply_finality(&self, height: BaseHeight, signature: [u8; 64]) -> Result<(), SyncError> {
        let contents = self.view.read().unfinalized.front().cloned();
        let contents =
            contents.filter(|block| block.height == height).ok_or(SyncError::Finality(height))?;
        let Some(block) = FinalBlock::verify(contents, signature, self.finality_key) else {
            self.view.write().truncate(height);
            return Err(SyncError::Finality(height));
        };
        // A repair must not replace the store between these two steps.
        Ok(self.write_store(|store| {
            store.append_block(&block).map(|()| self.view.write().push_finalized(block))
        })?)
    }
}
