//! Deposits. The vault key depends on who signs, so the wallet sends terms, and rebuilds the
//! transaction from the response before it signs the inputs.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
pub use tovana_bridge::{DepositRequest, DepositResponse, DepositTerms};
use tovana_protocol::Address;

pub const MAX_WATCHER_ACTIONS: usize = 512;

/// How one signer failed the presigning rounds that a node coordinated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct SignerFault {
    pub signer: Address,
    /// One of `silent`, `refused`, `objected`, `malformed_response`, `invalid_reservation`,
    /// `invalid_nonce`, `invalid_reject`, `invalid_partial_signature` and
    /// `invalid_certificate_signature`.
    pub code: String,
    pub count: u64,
    /// Describes the latest occurrence.
    pub message: String,
}
