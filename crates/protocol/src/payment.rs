//! Payments with an identity of their own, which does not depend on a nonce. Era 2 only.

use alloc::boxed::Box;
use alloc::string::String;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Address, Amount, Digest, Domain, Withdrawal};

pub const MAX_REFERENCE_BYTES: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct Payment {
    /// Chosen by the sender. Of its payments with one key, only the first executes.
    pub idempotency_key: Digest,
    /// Text for the recipient, such as an invoice number.
    pub reference: String,
    pub kind: PaymentKind,
}

#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum PaymentKind {
    Transfer { recipient: Address, amount: Amount },
    Withdraw(Box<Withdrawal>),
}

impl Payment {
    /// Returns the digest of what a retry must repeat. A retry from another device has its own
    /// connector and fee, so those are left out.
    pub fn compute_terms_digest(&self) -> Digest {
        let terms = match &self.kind {
            PaymentKind::Transfer { recipient, amount } => (0u8, recipient.0, *amount),
            PaymentKind::Withdraw(withdrawal) => (1, withdrawal.destination.0, withdrawal.amount),
        };
        Digest::hash_value(Domain::PaymentTerms, &(terms, &self.reference))
    }
}
