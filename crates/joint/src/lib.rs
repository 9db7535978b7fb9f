//! Joint accounts, whose key exists only as FROST shares (RFC 9591).
//!
//! Any `threshold` of the signers make an ordinary Ed25519 signature, so the ledger needs no rule
//! for them. This crate does no I/O. Signers have the indexes from 1 on.

mod ceremony;
mod signing;

use frost_ed25519::keys::PublicKeyPackage;
use frost_ed25519::{self as frost, Identifier};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tovana_protocol::{Address, FormatVersion};

pub use self::ceremony::{Ceremony, Dealing, DealtCeremony, Introduction, Seat};
pub use self::signing::{Commitments, Share, SigningNonces};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    InvalidInput(String),
    #[error("the message of signer {signer_index} is invalid: {reason}")]
    InvalidMessage { signer_index: u16, reason: String },
    #[error(transparent)]
    Frost(#[from] frost::Error),
}

/// A FROST message, in hex.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[schemars(with = "String")]
pub struct Encoded(#[serde(with = "hex")] Vec<u8>);

/// The public part of a joint account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JointAccount {
    version: FormatVersion,
    pub threshold: u16,
    keys: PublicKeyPackage,
}

impl JointAccount {
    pub fn get_address(&self) -> Address {
        let bytes = self.keys.verifying_key().serialize().ok().and_then(|it| it.try_into().ok());
        Address(bytes.expect("a verifying key is a valid point"))
    }

    pub fn count_signers(&self) -> usize {
        self.keys.verifying_shares().len()
    }
}

fn to_identifier(signer_index: u16) -> Result<Identifier, Error> {
    Ok(signer_index.try_into()?)
}

/// Returns a function that blames an error on the message of one signer.
fn blame_signer<E: ToString>(signer_index: u16) -> impl Fn(E) -> Error {
    move |error| Error::InvalidMessage { signer_index, reason: error.to_string() }
}

#[cfg(test)]
mod tests;
