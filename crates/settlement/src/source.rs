//! The data that settlement reads besides its own state: base transactions and side segments.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_ledger::Host;
use tovana_ledger::schedule::CheckpointRecord;
use tovana_protocol::base::{BlockHash, Transaction, TransactionPosition};
use tovana_protocol::{BaseHeight, Digest, NetworkId, SignedAction};
use tovana_state::ReadStore;

use crate::Records;

/// What the finality signature says about a base block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockRecord {
    pub hash: BlockHash,
    pub transaction_count: u32,
}

/// The side log as one checkpoint commits to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogId {
    pub root: Digest,
    pub segment_count: u64,
}

impl From<&CheckpointRecord> for LogId {
    fn from(checkpoint: &CheckpointRecord) -> Self {
        Self { root: checkpoint.log_root, segment_count: checkpoint.segment_count }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SegmentOutline {
    Import(BaseHeight),
    Operations { count: u32 },
}

/// Every index that settlement passes is in range, and every log has settled, so the data exists.
/// An error means that this node cannot read it, and abandons the execution.
pub trait Source {
    type Error;

    /// Returns `None` if the transaction does not decode.
    fn read_transaction(
        &mut self,
        block: &BlockRecord,
        position: TransactionPosition,
    ) -> Result<Option<Transaction>, Self::Error>;

    fn read_outline(
        &mut self,
        log: &LogId,
        segment_index: u64,
    ) -> Result<SegmentOutline, Self::Error>;

    /// Also returns whether the signature of an action, or of a skipped one, is valid, if the source
    /// has verified it.
    fn read_operation(
        &mut self,
        log: &LogId,
        segment_index: u64,
        operation_index: u32,
    ) -> Result<(Vec<u8>, Option<bool>), Self::Error>;
}

/// Serves the ledger from a [`Source`]. The ledger's reads cannot fail, so it keeps the error.
pub(crate) struct SourceHost<'a, S, D: Source> {
    records: &'a S,
    source: &'a mut D,
    is_signed: Option<bool>,
    error: Option<D::Error>,
}

impl<'a, S: ReadStore, D: Source> SourceHost<'a, S, D> {
    pub fn new(records: &'a S, source: &'a mut D, is_signed: Option<bool>) -> Self {
        Self { records, source, is_signed, error: None }
    }

    pub fn into_result(self) -> Result<(), D::Error> {
        self.error.map_or(Ok(()), Err)
    }
}

impl<S: ReadStore, D: Source> Host for SourceHost<'_, S, D> {
    fn count_transactions(&mut self, height: BaseHeight) -> u32 {
        self.records.get_block(height).map_or(0, |block| block.transaction_count)
    }

    fn read_transaction(&mut self, position: TransactionPosition) -> Option<Transaction> {
        let block = self.records.get_block(position.height)?;
        if position.index >= block.transaction_count {
            return None;
        }
        self.source.read_transaction(&block, position).unwrap_or_else(|error| {
            self.error = Some(error);
            None
        })
    }

    fn verify_action(&mut self, network_id: &NetworkId, action: &SignedAction) -> bool {
        self.is_signed.unwrap_or_else(|| action.verify_signature(network_id))
    }

    fn verify_skipped_action(&mut self, network_id: &NetworkId, action: &SignedAction) -> bool {
        self.verify_action(network_id, action)
    }
}
