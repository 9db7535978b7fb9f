//! Accounts. They bypass the generic tables, so that a transfer allocates nothing.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tovana_protocol::{Address, Amount, BaseHeight, Digest, Domain};
use tovana_state::{Key, ReadStore, Store};

use crate::storage::{PAYMENT_KEYS, Prefix};

/// An address that has no record has the default account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct Account {
    pub balance: Amount,
    /// The number of actions that the account has executed.
    pub nonce: u64,
}

/// The payments that a sender has made under one idempotency key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct PaymentRecord {
    /// The nonce of the last payment.
    pub nonce: u64,
    /// The end of the hash chain over the terms of all of them.
    pub chain_digest: Digest,
    /// The imported height when the last one executed.
    pub height: BaseHeight,
}

/// Returns the key of a [`PaymentRecord`] in the state tree.
pub fn get_payment_record_key(sender: Address, idempotency_key: Digest) -> Key {
    PAYMENT_KEYS.compute_key(&(sender, idempotency_key))
}

/// Returns the key of an account in the state tree.
pub fn get_account_key(address: &Address) -> Key {
    Digest::hash_parts(Domain::StateKey, &[&[Prefix::Account as u8], &address.0])
}

impl Account {
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let value = u128::from_le_bytes(bytes.try_into().ok()?);
        Some(Self { balance: Amount(value as u64), nonce: (value >> 64) as u64 })
    }

    /// The balance, then the nonce, both little-endian.
    pub fn to_bytes(self) -> [u8; 16] {
        (u128::from(self.nonce) << 64 | u128::from(self.balance.0)).to_le_bytes()
    }

    pub(crate) fn read(store: &impl ReadStore, key: &Key) -> Self {
        store.read(key, Self::from_bytes).flatten().unwrap_or_default()
    }

    /// Returns the new balance. It cannot overflow, because the sum of all balances does not.
    pub(crate) fn add_balance(store: &mut impl Store, address: &Address, amount: Amount) -> Amount {
        let key = get_account_key(address);
        let mut account = Self::read(store, &key);
        account.balance = account.balance.saturating_add(amount);
        store.set(key, &account.to_bytes());
        account.balance
    }
}
