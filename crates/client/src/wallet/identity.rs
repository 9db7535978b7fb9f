//! What tells one payment from another under era 2.

use serde::{Deserialize, Serialize};
use tovana_protocol::{Digest, Domain, Era, MAX_REFERENCE_BYTES, Salt};

use crate::{Client, ClientError};

const MAX_KEY_BYTES: usize = 1_024;
const GENERATED_KEY_PREFIX: [u8; 8] = [0; 8];

/// The digest of a text that the sender chooses for one payment or payroll.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct IdempotencyKey(pub Digest);

/// One wallet's retry is the same operation, and another wallet's equal payment is not. A clone
/// counts as another wallet.
pub(super) struct InstanceSalt(pub Salt);

impl IdempotencyKey {
    pub fn from_text(text: &str) -> Result<Self, ClientError> {
        check_length("the idempotency key", text, MAX_KEY_BYTES)?;
        Ok(Self(Digest::hash_value(Domain::IdempotencyKey, &(0u8, text))))
    }

    /// Gives the key the prefix of the owner of a withdrawal's lock, and of the key that a released
    /// wallet chose for a payroll without a name.
    #[must_use]
    pub fn mark_as_generated(mut self) -> Self {
        self.0.0[..GENERATED_KEY_PREFIX.len()].copy_from_slice(&GENERATED_KEY_PREFIX);
        self
    }

    pub fn is_generated(self) -> bool {
        self.0.0.starts_with(&GENERATED_KEY_PREFIX)
    }
}

impl InstanceSalt {
    pub fn generate() -> Self {
        Self(Salt(rand::random()))
    }
}

impl Clone for InstanceSalt {
    fn clone(&self) -> Self {
        Self::generate()
    }
}

impl Client {
    /// Whether payments can have references and idempotency keys.
    pub fn has_payment_identities(&self) -> bool {
        self.get_rules().get_era() >= Era::Two
    }

    pub fn check_reference(&self, reference: &str) -> Result<(), ClientError> {
        match reference {
            "" => Ok(()),
            _ if !self.has_payment_identities() => Err(ClientError::RequiresEra2("a reference")),
            _ => check_length("the reference", reference, MAX_REFERENCE_BYTES),
        }
    }
}

fn check_length(field: &'static str, text: &str, max_count: usize) -> Result<(), ClientError> {
    let error = ClientError::InvalidLength { field, byte_count: text.len(), max_count };
    (1..=max_count).contains(&text.len()).then_some(()).ok_or(error)
}
