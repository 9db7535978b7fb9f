//! The ledger's access to base blocks and signature verification.

use tovana_chain::{FinalBlock, Follower};
use tovana_ledger::Event;
use tovana_protocol::base::{Transaction, TransactionPosition};
use tovana_protocol::{Address, BaseHeight, NetworkId, OperationId, Signature, SignedAction};
use tovana_signatures::SignatureCache;

use crate::StoreError;

/// An operation, and the base transaction that holds it.
pub type PostedOperation = (OperationId, TransactionPosition);

pub struct Host<'a> {
    base: &'a Follower,
    /// Every vault of a batch carries the same signatures, and admission, proposal and execution
    /// would each verify them again.
    signatures: &'a SignatureCache,
    failure: Option<StoreError>,
    /// Those that have executed without an error.
    pub posted_operations: Vec<PostedOperation>,
}

impl<'a> Host<'a> {
    pub fn new(base: &'a Follower, signatures: &'a SignatureCache) -> Self {
        Self { base, signatures, failure: None, posted_operations: Vec::new() }
    }

    /// Fails if a base block could not be read. The caller must then discard the state.
    pub fn finish(self) -> Result<(), StoreError> {
        self.failure.map_or(Ok(()), Err)
    }

    fn read_block(&mut self, height: BaseHeight) -> Option<FinalBlock> {
        let missing = StoreError::Missing { kind: "base block", index: height.0.into() };
        let block = self.base.get_finalized_block(height).map_err(StoreError::from);
        block
            .and_then(|block| block.ok_or(missing))
            .map_err(|error| self.failure = Some(error))
            .ok()
    }
}

impl tovana_ledger::Host for Host<'_> {
    fn count_transactions(&mut self, height: BaseHeight) -> u32 {
        self.read_block(height).map_or(0, |block| block.finality.transaction_count)
    }

    fn read_transaction(&mut self, position: TransactionPosition) -> Option<Transaction> {
        if position.height > self.base.get_finalized_height() {
            self.read_block(position.height)?;
        }
        let transaction = self.base.get_finalized_transaction(position);
        transaction.map_err(|error| self.failure = Some(error.into())).ok()?
    }

    fn emit_event(&mut self, event: Event) {
        if let Event::PostedOperation { position, operation, error_code: None } = event {
            self.posted_operations.push((operation.compute_id(), position));
        }
    }

    /// Only actions that passed batch verification reach the ledger.
    fn verify_action(&mut self, _: &NetworkId, _: &SignedAction) -> bool {
        true
    }

    fn verify_signature(&mut self, signer: &Address, message: &[u8], value: &Signature) -> bool {
        self.signatures.verify_signature(signer, message, value)
    }
}
