//! Joint signing of vault spends, as two state machines: a [`Signer`] and a [`Coordinator`].
//!
//! | Request | Answer, for each sighash of a group that lists the signer |
//! |---|---|
//! | Open | a public nonce |
//! | Sign | a partial signature |
//!
//! No request carries a sighash. Each party derives the [`Group`]s from its own view, under the
//! caller's policy. Secret nonces exist only in memory and signing consumes them, so a crash or a
//! restored backup loses a session, and cannot repeat a nonce.

mod coordinator;
mod signer;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
pub use coordinator::{Coordinator, Progress};
pub use signer::Signer;
use tovana_protocol::Address;

use crate::SignerSet;
use crate::musig::{MessageBatch, NonceBytes, PartialBytes};
use crate::presign::Refusal;

/// More than the inputs of one base transaction.
pub const MAX_SESSION_SIGHASHES: usize = 1_024;

/// The sighashes of inputs that spend vaults of one signer set.
#[derive(Clone, Debug)]
pub struct Group {
    pub signers: Arc<SignerSet>,
    pub sighashes: Vec<[u8; 32]>,
}

/// Each list of lists is by group, then by sighash. It omits the groups without the signer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    Open,
    Sign {
        /// The signer's own first public nonce, which identifies the session. One that restarted
        /// refuses, instead of being blamed for its partial signatures.
        first_nonce: NonceBytes,
        aggregate_nonces: Vec<Vec<NonceBytes>>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Response {
    Nonces(Vec<Vec<NonceBytes>>),
    Partials(Vec<Vec<PartialBytes>>),
    Refused(Refusal),
}

impl Group {
    fn needs_signer(&self, address: &Address) -> bool {
        !self.sighashes.is_empty() && self.signers.find_index(address).is_some()
    }
}

impl PartialEq for Group {
    fn eq(&self, other: &Self) -> bool {
        self.signers.get_digest() == other.signers.get_digest() && self.sighashes == other.sighashes
    }
}

impl MessageBatch for Group {
    fn get_signers(&self) -> &SignerSet {
        &self.signers
    }

    fn get_messages(&self) -> &[[u8; 32]] {
        &self.sighashes
    }
}
