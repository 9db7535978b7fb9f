//! Base blocks as the follower hands them out.

use std::ops::Deref;
use std::sync::Arc;

use bitcoin::consensus::{deserialize, encode};
use bitcoin::{Block, BlockHash, OutPoint, Transaction, Txid, Witness, merkle_tree};
use tovana_keys::key_path::verify_signature;
use tovana_protocol::base::{FinalizedBlock, OutputKey, TransactionPosition};
use tovana_protocol::{BaseHeight, Signature};

use crate::ToProtocol;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BaseBlock {
    pub height: BaseHeight,
    pub hash: BlockHash,
    /// With witnesses, unless the follower was started without them.
    pub block: Block,
    /// The txid of each transaction of `block`.
    pub txids: Vec<Txid>,
}

/// A block whose finality signature has been verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FinalBlock {
    pub finality: FinalizedBlock,
    pub(super) contents: Arc<BaseBlock>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Confirmation {
    pub txid: Txid,
    pub position: TransactionPosition,
    pub is_final: bool,
}

impl BaseBlock {
    pub(super) fn strip_transaction(
        &self,
        index: u32,
    ) -> Option<tovana_protocol::base::Transaction> {
        self.block.txdata.get(index as usize).map(ToProtocol::to_protocol)
    }

    pub(super) fn decode(height: BaseHeight, bytes: &[u8]) -> Result<Self, encode::Error> {
        let block: Block = deserialize(bytes)?;
        let txids = block.txdata.iter().map(Transaction::compute_txid).collect();
        Ok(Self { height, hash: block.block_hash(), block, txids })
    }

    /// Returns `None` if `bytes` are malformed, or do not match their header.
    pub(super) fn from_download(
        height: BaseHeight,
        bytes: &[u8],
        keeps_witnesses: bool,
    ) -> Option<Self> {
        let mut contents = Self::decode(height, bytes).ok().filter(Self::matches_header)?;
        if !keeps_witnesses {
            remove_witnesses(&mut contents.block);
        }
        Some(contents)
    }

    /// Whether the header commits to these transactions and their witnesses.
    pub(super) fn matches_header(&self) -> bool {
        self.matches_merkle_root() && self.block.check_witness_commitment()
    }

    pub(super) fn matches_merkle_root(&self) -> bool {
        let root = merkle_tree::calculate_root(self.txids.iter().map(|txid| txid.to_raw_hash()));
        root == Some(self.block.header.merkle_root.to_raw_hash())
    }

    /// Returns each transaction with its txid and position.
    pub fn list_transactions(
        &self,
    ) -> impl Iterator<Item = (Txid, TransactionPosition, &Transaction)> {
        let transactions = self.txids.iter().zip(&self.block.txdata).zip(0..);
        transactions.map(|((txid, transaction), index)| {
            (*txid, TransactionPosition { height: self.height, index }, transaction)
        })
    }

    /// Returns each spent outpoint, with the txid and position of its spender.
    pub(super) fn list_spends(
        &self,
    ) -> impl Iterator<Item = (OutPoint, Txid, TransactionPosition)> {
        self.list_transactions().skip(1).flat_map(|(txid, position, transaction)| {
            transaction.input.iter().map(move |input| (input.previous_output, txid, position))
        })
    }
}

impl FinalBlock {
    /// Returns `None` unless `signature` is the finality signature of `contents` under `key`.
    pub(super) fn verify(
        contents: Arc<BaseBlock>,
        signature: [u8; 64],
        key: OutputKey,
    ) -> Option<Self> {
        let finality = FinalizedBlock {
            height: contents.height,
            hash: contents.hash.to_protocol(),
            transaction_count: contents.txids.len() as u32,
            signature: Signature(signature),
        };
        verify_finality(&finality, key).then_some(Self { finality, contents })
    }
}

pub(super) fn remove_witnesses(block: &mut Block) {
    let inputs = block.txdata.iter_mut().flat_map(|transaction| &mut transaction.input);
    inputs.for_each(|input| input.witness = Witness::new());
}

pub(super) fn verify_finality(finality: &FinalizedBlock, key: OutputKey) -> bool {
    verify_signature(key, finality.compute_signed_message(), &finality.signature)
}

impl Deref for FinalBlock {
    type Target = BaseBlock;

    fn deref(&self) -> &BaseBlock {
        &self.contents
    }
}
