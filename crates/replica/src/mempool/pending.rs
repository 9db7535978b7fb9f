//! An operation in the mempool, and the clients that wait for it.

use std::sync::{Arc, OnceLock};

use tokio::sync::mpsc;
use tovana_api::batch::count_batch_prefix;
use tovana_protocol::{Address, DecodeError, Operation, OperationId};

use crate::SubmitError;
use crate::runtime::Instant;
use crate::segment::{BatchPosition, Position};

/// An operation counts against the limits once for each this many bytes.
const BYTES_PER_WEIGHT: usize = 256;

/// The queue of an operation, and its nonce in that queue.
pub type Slot = (Address, u64);

/// The index of an operation in its submission, and where it executed.
pub type Outcome = (u32, Result<Position, SubmitError>);

#[derive(Debug)]
pub struct Pending {
    pub id: OperationId,
    pub encoded: Vec<u8>,
    pub operation: Operation,
    /// When this node first saw it.
    pub arrival: Instant,
    /// Set if it went to all operators in a batch.
    pub batch_position: OnceLock<BatchPosition>,
}

pub struct Waiter {
    pub index: u32,
    pub outcomes: mpsc::UnboundedSender<Outcome>,
}

pub fn get_slot(id: &OperationId, operation: &Operation) -> Slot {
    match operation {
        Operation::Signed(action) => (action.sender, action.nonce),
        _ => (Address(id.0), 0),
    }
}

impl Pending {
    pub fn decode(
        id: OperationId,
        encoded: Vec<u8>,
        arrival: Instant,
    ) -> Result<Self, DecodeError> {
        let operation = Operation::decode(&encoded)?;
        Ok(Self { id, encoded, operation, arrival, batch_position: OnceLock::new() })
    }

    pub fn get_slot(&self) -> Slot {
        get_slot(&self.id, &self.operation)
    }

    pub fn get_weight(&self) -> usize {
        self.encoded.len().div_ceil(BYTES_PER_WEIGHT)
    }
}

impl Waiter {
    pub fn notify(self, result: Result<Position, SubmitError>) {
        // The client may have left.
        self.outcomes.send((self.index, result)).ok();
    }
}

/// Splits operations so that each part fits in a request of the batch route.
pub fn split_batches(mut operations: &[Arc<Pending>]) -> impl Iterator<Item = &[Arc<Pending>]> {
    std::iter::from_fn(move || {
        let count = count_batch_prefix(operations.iter().map(|pending| &pending.encoded[..]));
        operations.split_off(..count).filter(|batch| !batch.is_empty())
    })
}

/// Encodes operations as the requests of the batch route.
pub fn encode_batches(operations: &[Arc<Pending>]) -> impl Iterator<Item = Vec<u8>> {
    split_batches(operations).map(|batch| {
        tovana_protocol::encode(&batch.iter().map(|pending| &pending.encoded).collect::<Vec<_>>())
    })
}
