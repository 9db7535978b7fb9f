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
    pub identity: PaymentIdentity,
    /// Text for the recipient, such as an invoice number.
    pub reference: String,
    pub kind: PaymentKind,
}

hex_newtype! {
    /// Random bytes that make a payment differ from every other.
    Salt, 16
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum PaymentIdentity {
    /// Two equal payments with one nonce are two operations. The ledger stores nothing.
    Salt(Salt),
    /// The ledger stores one hash chain for each sender and idempotency key. The payment executes
    /// only if that chain ends in `previous`, which is zero for an unused key. So a payroll of any
    /// length takes one record.
    Key { key: Digest, previous: Digest },
}

impl PaymentIdentity {
    /// Returns the identity of the first payment under `key`.
    pub fn from_key(key: Digest) -> Self {
        Self::Key { key, previous: Digest::ZERO }
    }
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
    /// Returns the end of the key's hash chain after this payment. A retry from another device has
    /// its own connector and fee, so those are left out.
    pub fn compute_chain_digest(&self) -> Digest {
        let terms = match &self.kind {
            PaymentKind::Transfer { recipient, amount } => (0u8, recipient.0, *amount),
            PaymentKind::Withdraw(withdrawal) => (1, withdrawal.destination.0, withdrawal.amount),
        };
        Digest::hash_value(Domain::PaymentTerms, &(self.identity, terms, &self.reference))
    }
}
