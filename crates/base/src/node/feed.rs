//! The blocks that are on disk, with their finality signatures, and each follower's stream of them.

use std::convert::Infallible;
use std::ops::Range;

use bitcoin::BlockHash;
use bytes::{Bytes, BytesMut};
use futures::Stream;

use super::http::PublicState;
use crate::ledger::chain::{BlockSummary, Chain};
use crate::stream::{Frame, HEARTBEAT_INTERVAL};
use crate::{FinalityRecord, MAX_REORG_DEPTH};

const CHUNK_BYTES: usize = 256 << 10;

/// The last final block on disk and the 5 after it. Earlier blocks never change, so they are read
/// from the ledger, which may be ahead of the disk.
#[derive(Clone, Default)]
pub(super) struct Feed(Vec<(BlockSummary, Bytes)>);

impl Feed {
    /// Returns the feed that ends at the tip of `chain`.
    pub fn advance_to(&self, chain: &Chain) -> Self {
        let end = chain.get_next_height();
        let blocks = (end.saturating_sub(MAX_REORG_DEPTH + 1)..end).filter_map(|height| {
            let summary = chain.get_summary(height)?;
            let known = self.0.iter().find(|(known, _)| known.hash == summary.hash).cloned();
            known.or_else(|| Some((summary, chain.get_block_bytes(height)?)))
        });
        Self(blocks.collect())
    }

    /// Returns the first height at which `chain` has a block that the feed lacks.
    pub fn find_fork_height(&self, chain: &Chain) -> u32 {
        let mut summaries = self.0.iter().rev().map(|(summary, _)| summary);
        summaries.find_map(|summary| chain.get_height(&summary.hash)).map_or(0, |height| height + 1)
    }

    pub fn get_tip_height(&self) -> u32 {
        self.0.last().map_or(0, |(summary, _)| summary.height)
    }

    fn get_block(&self, state: &PublicState, height: u32) -> Option<(BlockSummary, Option<Bytes>)> {
        match self.0.iter().find(|(summary, _)| summary.height == height) {
            Some((summary, bytes)) => Some((*summary, Some(bytes.clone()))),
            None if height > self.get_tip_height() => None,
            None => Some((state.ledger.read().chain.get_summary(height)?, None)),
        }
    }

    /// Returns `None` unless the block has 6 confirmations. Signing is deterministic.
    pub fn sign_block(&self, state: &PublicState, height: u32) -> Option<FinalityRecord> {
        if self.get_tip_height().saturating_sub(height) < MAX_REORG_DEPTH {
            return None;
        }
        let (block, _) = self.get_block(state, height)?;
        Some(state.finality_key.sign_block(height, block.hash, block.transaction_count))
    }
}

/// What one follower has been sent.
struct Cursor {
    state: PublicState,
    /// The first height whose finality signature it lacks.
    first_height: u32,
    /// The blocks that it has from `first_height` on, including `partial_block`.
    hashes: Vec<BlockHash>,
    partial_block: Option<PartialBlock>,
    is_at_tip: bool,
}

struct PartialBlock {
    summary: BlockSummary,
    unsent: Range<usize>,
}

impl Cursor {
    /// Returns `None` if a reorg has replaced a partly sent block. The follower then reconnects.
    fn read_chunk(&mut self) -> Option<Bytes> {
        let (feed, mut chunk) = (self.state.feed.borrow_and_update().clone(), BytesMut::new());
        let is_current = |(hash, height): &(&BlockHash, u32)| {
            feed.get_block(&self.state, *height).is_some_and(|(block, _)| block.hash == **hash)
        };
        let common_count =
            self.hashes.iter().zip(self.first_height..).take_while(is_current).count();
        self.hashes.truncate(common_count);
        self.is_at_tip = false;
        while chunk.len() < CHUNK_BYTES && !self.is_at_tip {
            if self.partial_block.is_none() {
                self.start_frame(&feed, &mut chunk);
            }
            if let Some(block) = self.partial_block.take() {
                self.continue_block(&feed, block, &mut chunk)?;
            }
        }
        Some(chunk.freeze())
    }

    fn start_frame(&mut self, feed: &Feed, chunk: &mut BytesMut) {
        let height = self.first_height + self.hashes.len() as u32;
        if !self.hashes.is_empty()
            && let Some(record) = feed.sign_block(&self.state, self.first_height)
        {
            let signature = record.signature.serialize();
            Frame::Finality { height: record.height, signature }.encode_into(chunk);
            self.hashes.remove(0);
            self.first_height += 1;
        } else if let Some((block, _)) = feed.get_block(&self.state, height) {
            Frame::encode_block_header(height, block.byte_count, chunk);
            self.hashes.push(block.hash);
            self.partial_block =
                Some(PartialBlock { summary: block, unsent: 0..block.byte_count as usize });
        } else {
            Frame::Tip { height: feed.get_tip_height() }.encode_into(chunk);
            self.is_at_tip = true;
        }
    }

    fn continue_block(
        &mut self,
        feed: &Feed,
        mut block: PartialBlock,
        chunk: &mut BytesMut,
    ) -> Option<()> {
        let BlockSummary { height, hash, .. } = block.summary;
        let (_, bytes) =
            feed.get_block(&self.state, height).filter(|(current, _)| current.hash == hash)?;
        let range = block.unsent.start..block.unsent.end.min(block.unsent.start + CHUNK_BYTES);
        block.unsent.start = range.end;
        chunk.extend_from_slice(&match bytes {
            Some(bytes) => bytes.slice(range),
            None => self.state.ledger.read().chain.read_block_range(height, range),
        });
        self.partial_block = Some(block).filter(|block| !block.unsent.is_empty());
        Some(())
    }
}

/// The stream is pulled by the socket, so a slow follower costs one chunk. It ends with the node.
pub(super) fn stream_frames(
    state: PublicState,
    first_height: u32,
) -> impl Stream<Item = Result<Bytes, Infallible>> {
    let cursor =
        Cursor { state, first_height, hashes: Vec::new(), partial_block: None, is_at_tip: false };
    futures::stream::unfold(cursor, async |mut cursor| {
        let feed = &mut cursor.state.feed;
        if cursor.is_at_tip
            && let Ok(changed) = tokio::time::timeout(HEARTBEAT_INTERVAL, feed.changed()).await
        {
            changed.ok()?;
        }
        tokio::task::spawn_blocking(|| Some((Ok(cursor.read_chunk()?), cursor))).await.ok()?
    })
}
