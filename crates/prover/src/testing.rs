//! A test network's chain and log, as Bitcoin blocks with finality signatures.

use bitcoin::hashes::Hash;
use k256::schnorr::SigningKey;
use tovana_ledger::testkit::TestNetwork;
use tovana_protocol::base::{
    BlockHash, FinalizedBlock, OutputKey, Transaction, TransactionPosition, hash_twice,
};
use tovana_protocol::{BaseHeight, Genesis, Segment, Signature, merkle};
use tovana_settlement::LogId;

use crate::{Archive, ArchivedSegment, BlockOutline, HistoryError};

pub struct TestArchive {
    has_valid_signatures: bool,
    blocks: Vec<Vec<Transaction>>,
    segments: Vec<Segment>,
    log: merkle::Tree,
    finality_key: SigningKey,
}

impl TestArchive {
    pub fn new(network: &TestNetwork, has_valid_signatures: bool) -> Self {
        let segments = network.quorum.segments.clone();
        Self {
            has_valid_signatures,
            blocks: network.chain.blocks.clone(),
            log: segments.iter().map(Segment::compute_digest).collect(),
            segments,
            finality_key: SigningKey::from_slice(&[1; 32]).unwrap(),
        }
    }

    /// Returns `genesis` with this chain's first block and finality key.
    pub fn bind_genesis(&self, genesis: &Genesis) -> Genesis {
        Genesis {
            base_genesis_hash: self.get_finality(BaseHeight(0)).unwrap().hash,
            base_finality_key: OutputKey(self.finality_key.verifying_key().to_bytes().into()),
            ..genesis.clone()
        }
    }
}

impl Archive for TestArchive {
    fn get_finality(&self, height: BaseHeight) -> Result<FinalizedBlock, HistoryError> {
        let outline = self.get_block_outline(height)?;
        let block = FinalizedBlock {
            height,
            hash: BlockHash(hash_twice(&outline.header)),
            transaction_count: outline.txids.len() as u32,
            signature: Signature([0; 64]),
        };
        let signature = self.finality_key.sign_raw(&block.compute_signed_message(), &[0; 32]);
        Ok(FinalizedBlock { signature: Signature(signature.unwrap().to_bytes()), ..block })
    }

    /// The `bitcoin` crate computes the Merkle root, independently of the code under test.
    fn get_block_outline(&self, height: BaseHeight) -> Result<BlockOutline, HistoryError> {
        let block = self.blocks.get(height.0 as usize).ok_or(HistoryError::MissingBlock(height))?;
        let txids: Vec<_> = block.iter().map(Transaction::compute_txid).collect();
        let leaves = txids.iter().map(|txid| bitcoin::Txid::from_byte_array(txid.0));
        let root = bitcoin::merkle_tree::calculate_root(leaves).unwrap().to_byte_array();
        Ok(BlockOutline { header: [&[0; 36], root.as_slice(), &[0; 12]].concat(), txids })
    }

    fn get_transaction(&self, position: TransactionPosition) -> Result<Transaction, HistoryError> {
        Ok(self.blocks[position.height.0 as usize][position.index as usize].clone())
    }

    fn get_segment(&self, log: &LogId, index: u64) -> Result<ArchivedSegment, HistoryError> {
        let missing = HistoryError::MissingSegment { log_root: log.root, index };
        let segment = self.segments.get(index as usize).ok_or(missing)?.clone();
        let signature_verdicts =
            self.has_valid_signatures.then(|| vec![true; segment.get_operations().len()]);
        Ok(ArchivedSegment { segment, signature_verdicts })
    }

    fn prove_segment(&self, log: &LogId, index: u64) -> Result<merkle::Proof, HistoryError> {
        let missing = HistoryError::MissingSegment { log_root: log.root, index };
        self.log.prove(index, log.segment_count).ok_or(missing)
    }
}
