//! The end of the chain in memory: the unfinalized blocks, and the latest finalized ones.

use std::collections::VecDeque;
use std::sync::Arc;

use bitcoin::{OutPoint, Txid};
use tovana_protocol::BaseHeight;
use tovana_protocol::base::TransactionPosition;

use super::index::RecentIndex;
use super::{BaseBlock, Confirmation, FinalBlock, Heights};

/// Several services read each block soon after it is final, so recent ones stay decoded.
const MAX_CACHED_BLOCKS: usize = 64;
const MAX_CACHED_BYTES: usize = 16 << 20;

pub(super) enum BlockLocation {
    Unfinalized(Arc<BaseBlock>),
    Cached(FinalBlock),
    Stored,
    Absent,
}

#[derive(Default)]
pub(super) struct View {
    /// Each block with its size. It is empty only until block 0 is final.
    finalized: VecDeque<(FinalBlock, usize)>,
    pub unfinalized: VecDeque<Arc<BaseBlock>>,
    /// Covers every block that the store has not indexed yet.
    pub index: RecentIndex,
}

impl View {
    pub fn get_last_finalized(&self) -> Option<&FinalBlock> {
        self.finalized.back().map(|(block, _)| block)
    }

    pub fn get_first_unfinalized_height(&self) -> BaseHeight {
        self.get_last_finalized().map_or(BaseHeight(0), |block| block.height.next())
    }

    pub fn get_tip(&self) -> Option<&Arc<BaseBlock>> {
        self.unfinalized.back().or(self.get_last_finalized().map(|block| &block.contents))
    }

    pub fn get_heights(&self) -> Option<Heights> {
        Some(Heights { tip: self.get_tip()?.height, finalized: self.get_last_finalized()?.height })
    }

    pub fn get_finalized(&self, height: BaseHeight) -> Option<&FinalBlock> {
        let index = height.0.checked_sub(self.finalized.front()?.0.height.0)?;
        self.finalized.get(index as usize).map(|(block, _)| block)
    }

    /// Returns nothing unless the block at `height` is cached.
    pub fn list_finalized_from(&self, height: BaseHeight) -> Vec<FinalBlock> {
        (height.0..).map_while(|height| self.get_finalized(BaseHeight(height)).cloned()).collect()
    }

    pub fn get_unfinalized(&self, height: BaseHeight) -> Option<&Arc<BaseBlock>> {
        self.unfinalized.iter().find(|block| block.height == height)
    }

    pub fn locate_block(&self, height: BaseHeight) -> BlockLocation {
        if height < self.get_first_unfinalized_height() {
            self.get_finalized(height).cloned().map_or(BlockLocation::Stored, BlockLocation::Cached)
        } else {
            self.get_unfinalized(height)
                .cloned()
                .map_or(BlockLocation::Absent, BlockLocation::Unfinalized)
        }
    }

    pub fn get_confirmation(&self, txid: &Txid) -> Option<Confirmation> {
        self.index.positions.get(txid).map(|position| self.build_confirmation(*txid, *position))
    }

    pub fn get_spend(&self, outpoint: &OutPoint) -> Option<Confirmation> {
        self.index
            .spends
            .get(outpoint)
            .map(|(txid, position)| self.build_confirmation(*txid, *position))
    }

    fn build_confirmation(&self, txid: Txid, position: TransactionPosition) -> Confirmation {
        Confirmation {
            txid,
            position,
            is_final: position.height < self.get_first_unfinalized_height(),
        }
    }

    pub fn push_unfinalized(&mut self, block: BaseBlock) {
        self.index.insert_block(&block);
        self.unfinalized.push_back(Arc::new(block));
    }

    /// Removes the unfinalized blocks from `height` on.
    pub fn truncate(&mut self, height: BaseHeight) {
        if let Some(index) = self.unfinalized.iter().position(|block| block.height >= height) {
            let first_removed = self.unfinalized[index].height;
            self.unfinalized.truncate(index);
            self.index.retain_heights(|height| height < first_removed);
        }
    }

    /// The store must already hold `block`, because the cache may drop it at any time.
    pub fn push_finalized(&mut self, block: FinalBlock) {
        self.unfinalized.pop_front();
        let byte_count = block.block.total_size();
        self.finalized.push_back((block, byte_count));
        let mut cached_bytes: usize = self.finalized.iter().map(|(_, byte_count)| byte_count).sum();
        while self.finalized.len() > 1
            && (self.finalized.len() > MAX_CACHED_BLOCKS || cached_bytes > MAX_CACHED_BYTES)
        {
            cached_bytes -= self.finalized.pop_front().map_or(0, |(_, byte_count)| byte_count);
        }
    }
}
