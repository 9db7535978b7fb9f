//! The finalized base chain, as the dispute state machines read it.

use std::ops::RangeInclusive;
use std::sync::Arc;

use tovana_chain::{BaseBlock, Confirmation, Follower, StoreError, ToBitcoin, ToProtocol};
use tovana_dispute::{ChainError, ChannelPhase, FinalizedChain, Inclusion};
use tovana_protocol::base::{OutPoint, Tag, Txid};
use tovana_protocol::{BaseHeight, Digest};

use super::records::{Channel, MAX_CHANNEL_AGE_BLOCKS};
use crate::Guard;

/// The lookups of a [`Follower`], so that a simulation can supply the chain.
pub trait BaseChain {
    fn get_block(&self, height: BaseHeight) -> Result<Option<Arc<BaseBlock>>, StoreError>;
    fn get_spend(&self, outpoint: OutPoint) -> Result<Option<Confirmation>, StoreError>;
    fn get_transaction(&self, txid: Txid) -> Result<Option<bitcoin::Transaction>, StoreError>;
}

impl BaseChain for Follower {
    fn get_block(&self, height: BaseHeight) -> Result<Option<Arc<BaseBlock>>, StoreError> {
        self.get_block(height)
    }

    fn get_spend(&self, outpoint: OutPoint) -> Result<Option<Confirmation>, StoreError> {
        self.get_spend(&outpoint.to_bitcoin())
    }

    fn get_transaction(&self, txid: Txid) -> Result<Option<bitcoin::Transaction>, StoreError> {
        self.get_transaction(&txid.to_bitcoin())
    }
}

/// The follower's chain, up to the height that was final when the view was made.
pub struct ChainView<B = Follower> {
    pub follower: B,
    pub height: BaseHeight,
    /// Those of the current era and, if this node has agreed to one, of the next.
    pub program_roots: Vec<Digest>,
}

impl ChainView {
    pub fn new(guard: &Guard) -> Self {
        Self {
            follower: guard.base.clone(),
            height: guard.base.get_finalized_height(),
            program_roots: guard.list_channel_rules().map(|it| it.get_program_root()).collect(),
        }
    }

    /// The view from which a claimant signs. In a stale one, a channel that its challenger has
    /// already won by default looks unused, and a Reject for it voids a true Claim.
    pub fn require_current(guard: &Guard) -> anyhow::Result<Self> {
        anyhow::ensure!(guard.base.is_synced(), "this node is catching up with the base ledger");
        Ok(Self::new(guard))
    }
}

impl<B: BaseChain> ChainView<B> {
    /// Whether the claimant still signs Rejects for the channel.
    pub fn is_live(&self, channel: &Channel) -> Result<bool, ChainError> {
        let age_blocks = self.height.count_blocks_since(channel.get_start_height());
        Ok(age_blocks < MAX_CHANNEL_AGE_BLOCKS
            && self.program_roots.contains(&channel.get_program_root())
            && self.find_spender(channel.get_root())?.is_none())
    }

    /// Omits the outpoints whose transaction is in no block, such as one that a reorg removed.
    pub fn select_confirmed(
        &self,
        outpoints: impl IntoIterator<Item = OutPoint>,
    ) -> Result<Vec<OutPoint>, StoreError> {
        let mut confirmed = Vec::new();
        for outpoint in outpoints {
            confirmed.extend(self.follower.get_transaction(outpoint.txid)?.map(|_| outpoint));
        }
        Ok(confirmed)
    }

    /// Returns `None` unless the channel's own Challenge is final.
    pub fn find_challenge(&self, channel: &Channel) -> Result<Option<Inclusion>, ChainError> {
        Ok(self
            .find_spender(channel.get_root())?
            .filter(|spend| spend.txid == channel.challenge_txid))
    }

    pub fn read_phase(&self, channel: &Channel) -> Result<ChannelPhase, ChainError> {
        ChannelPhase::read(self, channel.get_root(), channel.challenge_txid)
    }

    /// Lists the tagged transactions of `heights` that have `output_count` outputs.
    /// A missing block is an error, never the end of the list.
    pub fn scan_tags(
        &self,
        heights: RangeInclusive<u32>,
        output_count: usize,
    ) -> Result<Vec<(Inclusion, Tag)>, ChainError> {
        let mut tags = Vec::new();
        for height in heights.map(BaseHeight) {
            let block = self.follower.get_block(height).map_err(ChainError::new)?;
            let block = block.filter(|_| height <= self.height);
            let block = block.ok_or_else(|| ChainError::new(format!("no block {height}")))?;
            for (transaction, txid) in block.block.txdata.iter().zip(&block.txids) {
                if transaction.output.len() == output_count
                    && let Some(output) = transaction.output.last()
                    && let Some(tag) = Tag::from_script(output.script_pubkey.as_bytes())
                {
                    tags.push((Inclusion { txid: txid.to_protocol(), height }, tag));
                }
            }
        }
        Ok(tags)
    }
}

impl<B: BaseChain> FinalizedChain for ChainView<B> {
    fn find_spender(&self, outpoint: OutPoint) -> Result<Option<Inclusion>, ChainError> {
        let spend = self.follower.get_spend(outpoint).map_err(ChainError::new)?;
        Ok(spend
            .map(|spend| Inclusion {
                txid: spend.txid.to_protocol(),
                height: spend.position.height,
            })
            .filter(|inclusion| inclusion.height <= self.height))
    }

    fn get_transaction(&self, txid: Txid) -> Result<bitcoin::Transaction, ChainError> {
        let transaction = self.follower.get_transaction(txid);
        transaction
            .map_err(ChainError::new)?
            .ok_or_else(|| ChainError::new(format!("no transaction {txid}")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A chain with one transaction.
    impl BaseChain for Txid {
        fn get_block(&self, _: BaseHeight) -> Result<Option<Arc<BaseBlock>>, StoreError> {
            Ok(None)
        }

        fn get_spend(&self, _: OutPoint) -> Result<Option<Confirmation>, StoreError> {
            Ok(None)
        }

        fn get_transaction(&self, txid: Txid) -> Result<Option<bitcoin::Transaction>, StoreError> {
            let transaction = tovana_protocol::base::Transaction::new(Vec::new(), Vec::new());
            Ok((txid == *self).then(|| transaction.to_bitcoin()))
        }
    }

    #[test]
    fn root_that_a_reorg_removed_is_not_selected() {
        let roots = [1, 2].map(|byte| OutPoint { txid: Txid([byte; 32]), vout: 0 });
        let chain =
            ChainView { follower: roots[1].txid, height: BaseHeight(0), program_roots: Vec::new() };
        assert_eq!(chain.select_confirmed(roots).unwrap(), roots[1..]);
    }
}
