//! Typed records in the untyped store.

use core::marker::PhantomData;

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_protocol::{Digest, Domain, decode, encode};
use tovana_state::{Key, ReadStore, Store};

use super::Prefix;

/// A map from `K` to `V`, stored under the digests of `(prefix, K)`.
pub(crate) struct Table<K, V> {
    prefix: Prefix,
    types: PhantomData<fn(K) -> V>,
}

/// One record, which reads as its default until it is written.
pub(crate) struct Cell<V>(Table<(), V>);

impl<K: BorshSerialize, V: BorshSerialize + BorshDeserialize> Table<K, V> {
    pub const fn new(prefix: Prefix) -> Self {
        Self { prefix, types: PhantomData }
    }

    pub fn get(&self, store: &impl ReadStore, key: &K) -> Option<V> {
        store.read(&self.compute_key(key), Self::decode_value)
    }

    /// May return `None` for a [cold record](crate::is_cold_record), and so never reads the disk.
    pub fn get_hot(&self, store: &impl ReadStore, key: &K) -> Option<V> {
        store.read_hot(&self.compute_key(key), Self::decode_value)
    }

    fn decode_value(bytes: &[u8]) -> V {
        decode(bytes).expect("the state holds only records that the ledger encoded")
    }

    pub fn contains(&self, store: &impl ReadStore, key: &K) -> bool {
        store.read(&self.compute_key(key), |_| ()).is_some()
    }

    pub fn set(&self, store: &mut impl Store, key: &K, value: &V) {
        store.set(self.compute_key(key), &encode(value));
    }

    pub fn remove(&self, store: &mut impl Store, key: &K) {
        store.remove(&self.compute_key(key));
    }

    /// Returns `None`, and writes nothing, if there is no record under `key`.
    pub fn update<T>(
        &self,
        store: &mut impl Store,
        key: &K,
        change: impl FnOnce(&mut V) -> T,
    ) -> Option<T> {
        let mut value = self.get(store, key)?;
        let result = change(&mut value);
        self.set(store, key, &value);
        Some(result)
    }

    pub fn compute_key(&self, key: &K) -> Key {
        Digest::hash_value(Domain::StateKey, &(self.prefix as u8, key))
    }
}

impl<V: BorshSerialize + BorshDeserialize + Default> Cell<V> {
    pub const fn new(prefix: Prefix) -> Self {
        Self(Table::new(prefix))
    }

    pub fn get(&self, store: &impl ReadStore) -> V {
        self.0.get(store, &()).unwrap_or_default()
    }

    pub fn set(&self, store: &mut impl Store, value: &V) {
        self.0.set(store, &(), value);
    }

    pub fn update<T>(&self, store: &mut impl Store, change: impl FnOnce(&mut V) -> T) -> T {
        let mut value = self.get(store);
        let result = change(&mut value);
        self.set(store, &value);
        result
    }
}
