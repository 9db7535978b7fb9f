//! What a coordinator and a signer send each other. The transport authenticates the sender.
//!
//! Lists with an entry per Repay are ordered by vault, then by claimant.

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_protocol::{Address, Digest, Signature};

use super::{ChannelRejects, NonceBytes, PartialBytes, Proposal, Reservation};

/// The largest message is a Sign: 80 signers * 112 channels * 64 vaults * 64 bytes, and the nonces.
pub const MAX_MESSAGE_BYTES: usize = 38 << 20;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    Reserve {
        vault_count: u32,
        /// The highest reservation that the coordinator has seen. It brings a new allocator up
        /// to date.
        highest: Option<Reservation>,
    },
    Propose(Proposal),
    Sign {
        proposal_digest: Digest,
        /// Each signer's first public nonce. One that restarted and then got the proposal again
        /// has other nonces, and must refuse instead of being blamed for its partial signatures.
        first_nonces: Vec<NonceBytes>,
        aggregate_nonces: Vec<NonceBytes>,
        /// By claimant.
        rejects: Vec<Vec<ChannelRejects>>,
    },
    Certify {
        proposal_digest: Digest,
        attestations: Vec<Signature>,
        repay_signatures: Vec<Signature>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Response {
    Reserved(Reservation),
    Nonces { nonces: Vec<NonceBytes>, rejects: Vec<ChannelRejects> },
    Partials { partials: Vec<PartialBytes>, attestation: Signature },
    Certified(Signature),
    Refused(Refusal),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Refusal {
    #[error("the signer is starting or catching up")]
    NotReady,
    #[error("the request is invalid: {0}")]
    InvalidRequest(String),
    #[error("the signer has no session in this round for the proposal")]
    UnknownSession,
    #[error("the coordinator has reserved too many vault indexes for this base height")]
    RateLimited,
    #[error("the signer may have signed one of the vault indexes before")]
    IndexUsed { highest: Option<Box<Reservation>> },
    #[error("the signer objects to {} claimants", .0.len())]
    Objections(Vec<(Address, Objection)>),
}

/// Why a signer does not share a vault with a claimant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Objection {
    /// A Claim aged in advance would be repaid at once.
    #[error("its claim tree leaf is already spent")]
    LeafSpent,
    #[error("it has lost a game, or has no unused channel with a watcher that needs one")]
    NoChannel,
    #[error("its Reject signature for a required channel is missing or invalid")]
    NoReject,
}

impl Refusal {
    pub fn from_reason(reason: impl ToString) -> Self {
        Self::InvalidRequest(reason.to_string())
    }
}
