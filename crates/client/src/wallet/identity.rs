//! What tells one payment from another under era 2.

use serde::{Deserialize, Serialize};
use tovana_keys::{check_key_spelling, decompose_key};
use tovana_protocol::{
    Action, Address, Digest, Domain, Era, MAX_REFERENCE_BYTES, PaymentIdentity, Salt,
};

use crate::{Client, ClientError};

const MAX_KEY_BYTES: usize = 1_024;
const GENERATED_KEY_PREFIX: [u8; 8] = [0; 8];

/// The digest of a text that the sender chooses for one payment or payroll.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct IdempotencyKey(pub Digest);

/// The default has no reference and no key, and is the only one that era 1 accepts.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PaymentLabel {
    /// Public text for the recipient, such as an invoice number.
    pub reference: String,
    /// With a key, the payment executes once, whichever process or device repeats it.
    pub key: Option<IdempotencyKey>,
}

/// One wallet's retry is the same operation, and another wallet's equal payment is not. A clone
/// counts as another wallet.
pub(super) struct InstanceSalt(pub Salt);

impl IdempotencyKey {
    pub fn from_text(text: &str) -> Result<Self, ClientError> {
        check_length("the idempotency key", text, MAX_KEY_BYTES)?;
        Ok(Self(Digest::hash_value(Domain::IdempotencyKey, &(0u8, text))))
    }

    /// Marks a key that a wallet chose. A payment under it says nothing about the user's intent, so
    /// it may be a row of any payroll.
    #[must_use]
    pub fn mark_as_generated(mut self) -> Self {
        self.0.0[..GENERATED_KEY_PREFIX.len()].copy_from_slice(&GENERATED_KEY_PREFIX);
        self
    }

    pub fn is_generated(self) -> bool {
        self.0.0.starts_with(&GENERATED_KEY_PREFIX)
    }

    /// Returns the key of one withdrawal among several that share this key.
    pub(super) fn derive_child(self, path: impl borsh::BorshSerialize) -> Self {
        Self(Digest::hash_value(Domain::IdempotencyKey, &(1u8, self.0, path)))
    }
}

impl PaymentLabel {
    pub fn from_action(action: &Action) -> Self {
        let Action::Pay(payment) = action else { return Self::default() };
        let key = payment.identity.get_chain_link().map(|(key, _)| IdempotencyKey(key));
        Self { reference: payment.reference.clone(), key }
    }

    /// A withdrawal needs no random salt, because its connector is unique.
    pub(super) fn get_withdrawal_identity(&self) -> PaymentIdentity {
        self.key
            .map_or(PaymentIdentity::Salt(Salt([0; 16])), |key| PaymentIdentity::from_key(key.0))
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

    /// Fails if the network would refuse a payment with `label`.
    pub fn check_label(&self, label: &PaymentLabel) -> Result<(), ClientError> {
        if label.key.is_some() && !self.has_payment_identities() {
            return Err(ClientError::RequiresEra2("an idempotency key"));
        }
        self.check_reference(&label.reference)
    }

    /// Fails if a payment under the key `text` could repeat one under a key that looks the same. A
    /// spelling that `sender` has already used keeps its meaning.
    pub async fn check_key_text(&self, sender: Address, text: &str) -> Result<(), ClientError> {
        let error = match (check_key_spelling(text), decompose_key(text)) {
            (Err(error), _) => error.into(),
            (Ok(()), Some(decomposed)) if self.has_key_record(sender, &decomposed).await? => {
                ClientError::DecomposedKey(text.to_owned())
            }
            (Ok(()), _) => return Ok(()),
        };
        self.has_key_record(sender, text).await?.then_some(()).ok_or(error)
    }

    async fn has_key_record(&self, sender: Address, text: &str) -> Result<bool, ClientError> {
        let key = IdempotencyKey::from_text(text).ok().filter(|_| self.has_payment_identities());
        let Some(key) = key else { return Ok(false) };
        Ok(self.read_payment_record(sender, key).await?.is_some()
            || !self.read_batch_locks(sender, key).await?.is_empty())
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
