//! Applies the base ledger's block stream to the view and the store.

use std::sync::Arc;
use std::time::Duration;

use bitcoin::BlockHash;
use bytes::BytesMut;
use parking_lot::RwLock;
use tokio::sync::{SetOnce, watch};
use tovana_base_client::MAX_REORG_DEPTH;
use tovana_base_client::stream::{Frame, FrameError};
use tovana_keys::key_path::verify_signature;
use tovana_protocol::base::{FinalizedBlock, OutputKey};
use tovana_protocol::{BaseHeight, Signature};

use super::store::Store;
use super::view::View;
use super::{BaseBlock, FinalBlock, Heights};
use crate::task::run_blocking;
use crate::{BaseClient, ClientError, StoreError, ToProtocol};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);

/// The index moves to disk once it has both.
const MIN_INDEXED_ROWS: usize = 50_000;
const MIN_INDEXED_BLOCKS: u32 = 16;

#[derive(Debug, thiserror::Error)]
enum SyncError {
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("the stream ended")]
    Ended,
    #[error("block {0} is malformed, or does not match its header")]
    Malformed(BaseHeight),
    #[error("block {0} does not extend the finalized chain of this network")]
    Disconnected(BaseHeight),
    #[error("the finality signature of block {0} is missing, out of order or invalid")]
    Finality(BaseHeight),
}

pub(super) struct State {
    pub client: BaseClient,
    pub genesis_hash: BlockHash,
    pub finality_key: OutputKey,
    pub store: Store,
    pub view: RwLock<View>,
    pub heights: watch::Sender<Heights>,
    /// Whether the stream is connected and has reached the base ledger's tip.
    pub is_synced: watch::Sender<bool>,
    /// The store refuses every write after its first failed one.
    pub failure: SetOnce<StoreError>,
}

impl State {
    pub async fn run(self: Arc<Self>, unindexed_height: BaseHeight) {
        let error = tokio::select! {
            error = self.follow_streams() => error,
            Err(error) = self.store_indexes(unindexed_height) => error,
        };
        tracing::error!(%error, "the base follower has stopped");
        self.is_synced.send_replace(false);
        self.failure.set(error).ok();
    }

    /// Runs beside the stream, so that a slow disk does not delay blocks.
    async fn store_indexes(
        self: &Arc<Self>,
        mut unindexed_height: BaseHeight,
    ) -> Result<(), StoreError> {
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
        self.store.append_index(&index, last_height)?;
        self.view.write().index.retain_heights(|height| height > last_height);
        Ok(())
    }

    /// Reconnects after any error but one of the store.
    async fn follow_streams(self: &Arc<Self>) -> StoreError {
        let mut delay = MIN_RETRY_DELAY;
        loop {
            let Err(error) = self.follow_stream().await;
            if let SyncError::Store(error) = error {
                return error;
            }
            if self.is_synced.send_replace(false) {
                delay = MIN_RETRY_DELAY;
            }
            if delay < MAX_RETRY_DELAY || !matches!(error, SyncError::Client(_)) {
                tracing::warn!(%error, "base block stream failed; reconnecting");
            }
            tokio::time::sleep(delay).await;
            delay = MAX_RETRY_DELAY.min(delay * 2);
        }
    }

    async fn follow_stream(self: &Arc<Self>) -> Result<std::convert::Infallible, SyncError> {
        let first_height = self.view.read().get_first_unfinalized_height();
        let mut response = self.client.open_stream(first_height).await?;
        let mut buffer = BytesMut::new();
        while let Some(chunk) = response.chunk().await.map_err(ClientError::from)? {
            buffer.extend_from_slice(&chunk);
            let frames = std::iter::from_fn(|| Frame::decode_from(&mut buffer).transpose());
            let frames: Vec<_> = frames.collect::<Result<_, _>>()?;
            if !frames.is_empty() {
                let state = Arc::clone(self);
                run_blocking(move || state.apply_frames(frames)).await?;
            }
        }
        Err(SyncError::Ended)
    }

    fn apply_frames(&self, frames: Vec<Frame>) -> Result<(), SyncError> {
        let mut is_at_tip = false;
        let result = frames.into_iter().try_for_each(|frame| match frame {
            Frame::Block { height, bytes } => self.apply_block(BaseHeight(height), &bytes),
            Frame::Finality { height, signature } => {
                self.apply_finality(BaseHeight(height), Signature(signature))
            }
            Frame::Tip { height } => {
                self.view.write().truncate(BaseHeight(height).next());
                is_at_tip = true;
                Ok(())
            }
        });
        let heights = self.view.read().get_heights();
        if let Some(heights) = heights {
            self.heights.send_if_modified(|current| std::mem::replace(current, heights) != heights);
            self.is_synced
                .send_if_modified(|is_synced| is_at_tip && !std::mem::replace(is_synced, true));
        }
        result
    }

    fn apply_block(&self, height: BaseHeight, bytes: &[u8]) -> Result<(), SyncError> {
        let block = BaseBlock::decode(height, bytes).ok().filter(BaseBlock::matches_header);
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

    fn apply_finality(&self, height: BaseHeight, signature: Signature) -> Result<(), SyncError> {
        let contents = self.view.read().unfinalized.front().cloned();
        let contents =
            contents.filter(|block| block.height == height).ok_or(SyncError::Finality(height))?;
        let (hash, transaction_count) = (contents.hash.to_protocol(), contents.txids.len() as u32);
        let finality = FinalizedBlock { height, hash, transaction_count, signature };
        if !verify_signature(self.finality_key, finality.compute_signed_message(), &signature) {
            self.view.write().truncate(height);
            return Err(SyncError::Finality(height));
        }
        let block = FinalBlock { finality, contents };
        self.store.append_block(&block)?;
        self.view.write().push_finalized(block);
        Ok(())
    }
}
