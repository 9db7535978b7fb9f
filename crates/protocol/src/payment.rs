//! Payments with an identity of their own, which does not depend on a nonce. Era 2 only.

use alloc::boxed::Box;
use alloc::string::String;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::base::OutputKey;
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
    /// The first payment under `key`, which must be a withdrawal. It also takes the idempotency key
    /// `lock`, whose record must be absent or have the digest `owner`. So the withdrawals of one
    /// owner execute in any order, and exclude those of every other. If `key` is zero, it has
    /// only the lock, and no fee for a record.
    Locked { key: Digest, lock: Digest, owner: Digest },
}

impl PaymentIdentity {
    /// Returns the idempotency key, and the digest in which its hash chain must end.
    pub fn get_chain_link(self) -> Option<(Digest, Digest)> {
        match self {
            Self::Salt(_) => None,
            Self::Key { key, previous } => Some((key, previous)),
            Self::Locked { key, .. } => (key != Digest::ZERO).then_some((key, Digest::ZERO)),
        }
    }

    /// Returns the identity of the first payment under `key`.
    pub fn from_key(key: Digest) -> Self {
        Self::Key { key, previous: Digest::ZERO }
    }

    /// Returns [`Payment::compute_chain_digest`] for a withdrawal that has no connector yet.
    pub fn hash_withdrawal(
        self,
        destination: OutputKey,
        amount: Amount,
        reference: &str,
    ) -> Digest {
        self.hash_terms(1, destination.0, amount, reference)
    }

    fn hash_terms(self, kind: u8, payee: [u8; 32], amount: Amount, reference: &str) -> Digest {
        let identity = if let Self::Locked { key, .. } = self { Self::from_key(key) } else { self };
        Digest::hash_value(Domain::PaymentTerms, &(identity, kind, payee, amount, reference))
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
    /// its own connector, fee and lock, so those are left out.
    pub fn compute_chain_digest(&self) -> Digest {
        let Self { identity, reference, kind } = self;
        match kind {
            PaymentKind::Transfer { recipient, amount } => {
                identity.hash_terms(0, recipient.0, *amount, reference)
            }
            PaymentKind::Withdraw(it) => {
                identity.hash_withdrawal(it.destination, it.amount, reference)
            }
        }
    }
}
