//! Batched presigning, as two state machines: a [`Signer`] and a [`Coordinator`].
//!
//! Any member may coordinate, and many do so at once. A coordinator is not trusted: it can only
//! make its own batches fail. One attempt signs up to 64 vaults in four round trips.
//!
//! | Request | Sent to | Answer | On disk before the answer |
//! |---|---|---|---|
//! | Reserve | one cosigning watcher | a signed range of vault indexes | the range |
//! | Propose | all signers | a nonce for each Repay; the signer's Reject signatures | |
//! | Sign | all signers | a partial signature for each Repay | the range |
//! | Certify | all signers | a signature of the batch statement | the graph |
//!
//! If a round fails, the coordinator names the faulty signers, and starts again without them and
//! with fresh nonces. Time, randomness, the base chain and the disk are the caller's.

mod attempt;
mod batch;
mod batch_limit;
mod blame;
mod coordinator;
mod graph;
mod message;
mod reservation;
mod roster;
mod signer;
mod signer_state;

pub use attempt::Attempt;
pub use batch::{MAX_BATCH_VAULTS, Proposal};
pub(crate) use blame::truncate_refusal;
pub use blame::{Fault, FaultKind};
pub use coordinator::{Coordinator, Progress, StartError};
pub use graph::{BatchGraph, ChannelRejects, MAX_CLAIMANT_CHANNELS};
pub use message::{MAX_MESSAGE_BYTES, Objection, Refusal, Request, Response};
pub use reservation::{COORDINATOR_BURST, COORDINATOR_INDEXES_PER_BLOCK, Reservation};
pub use roster::Roster;
pub use signer::{Environment, Record, Signer};

use tovana_protocol::{Era, Genesis, NetworkId, Parameters};

pub use crate::musig::{NonceBytes, PartialBytes};

/// What all parties of one network share.
#[derive(Clone, Debug)]
pub struct Config {
    pub network_id: NetworkId,
    pub parameters: Parameters,
    /// The era of the vaults, which decides the form of their Repays.
    pub era: Era,
}

impl Config {
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let (network_id, era) = (genesis.compute_network_id(), genesis.get_era());
        Self { network_id, parameters: genesis.parameters.clone(), era }
    }

    /// Returns the configuration that follows an upgrade to `era`.
    #[must_use]
    pub fn to_upgraded(&self, era: Era) -> Self {
        Self { parameters: self.parameters.clone().extend_for_era_2(), era, ..*self }
    }
}
