//! Decides which labels of one game to store, and which stored ones need no copy any longer.

use std::sync::Arc;

use bitcoin::BlockHash;
use tovana_chain::{BaseBlock, ToProtocol};
use tovana_dispute::setup::ChannelId;
use tovana_dispute::{Challenger, Inclusion, Selector};
use tovana_protocol::{BaseHeight, Digest};

use super::StoreLabels;
use crate::dispute::{BaseChain, ChainView};

pub struct LabelTracker {
    channel: ChannelId,
    observed_hashes: Vec<BlockHash>,
    /// The digest of each stored Assert, and its block, until that height is final.
    stored: Vec<(Digest, BaseHeight, BlockHash)>,
    /// All are sent with each request, for a peer that missed an earlier one.
    final_digests: Vec<Digest>,
}

impl LabelTracker {
    pub fn new(channel: ChannelId) -> Self {
        let (observed_hashes, stored, final_digests) = Default::default();
        Self { channel, observed_hashes, stored, final_digests }
    }

    /// Shows `challenger` the new ones of the unfinalized `blocks`, and returns the labels to store.
    pub fn observe_blocks(
        &mut self,
        challenger: &mut Challenger<impl Selector>,
        chain: &ChainView<impl BaseChain>,
        blocks: &[Arc<BaseBlock>],
    ) -> Vec<StoreLabels> {
        let hashes = blocks.iter().map(|block| block.hash).collect();
        let observed_hashes = std::mem::replace(&mut self.observed_hashes, hashes);
        let mut requests = Vec::new();
        for block in blocks.iter().filter(|block| !observed_hashes.contains(&block.hash)) {
            for (txid, _, transaction) in block.list_transactions() {
                let inclusion = Inclusion { txid: txid.to_protocol(), height: block.height };
                if let Some(labels) = challenger.observe_transaction(inclusion, transaction) {
                    self.update_final_digests(chain);
                    self.stored.push((labels.compute_digest(), block.height, block.hash));
                    let final_digests = self.final_digests.clone();
                    requests.push(StoreLabels { channel: self.channel, labels, final_digests });
                }
            }
        }
        requests
    }

    /// Labels whose block cannot be read keep their copies until the next call.
    fn update_final_digests(&mut self, chain: &ChainView<impl BaseChain>) {
        self.stored.retain(|&(digest, height, hash)| {
            let block = (height <= chain.height).then(|| chain.follower.get_block(height));
            let Some(Ok(Some(block))) = block else { return true };
            self.final_digests.extend((block.hash == hash).then_some(digest));
            false
        });
    }
}
