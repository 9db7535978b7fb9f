//! A table of small records that are all kept in memory too.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::RwLock;
use tovana_storage::{RecordTable, Store, StoreError};

pub struct IndexedTable<K, V> {
    store: Store,
    table: RecordTable<K, V>,
    index: RwLock<BTreeMap<K, Arc<V>>>,
}

impl<K, V> IndexedTable<K, V>
where
    K: Ord + BorshSerialize + BorshDeserialize,
    V: BorshSerialize + BorshDeserialize,
{
    pub fn new(store: &Store, table: RecordTable<K, V>) -> Self {
        Self { store: store.clone(), table, index: RwLock::default() }
    }

    pub fn load_records(&self) -> Result<(), StoreError> {
        let records = self.store.list(self.table)?.into_iter();
        self.index.write().extend(records.map(|(key, value)| (key, Arc::new(value))));
        Ok(())
    }

    pub fn get(&self, key: &K) -> Option<Arc<V>> {
        self.index.read().get(key).cloned()
    }

    pub fn list_values(&self) -> Vec<Arc<V>> {
        self.index.read().values().cloned().collect()
    }

    pub fn is_intact(&self, key: &K) -> bool {
        self.index.read().contains_key(key) && !self.store.is_lost(self.table, key)
    }

    pub fn insert(&self, key: K, value: Arc<V>) -> Result<(), StoreError> {
        self.store.insert(self.table, &key, &value)?;
        self.index.write().insert(key, value);
        Ok(())
    }

    pub fn insert_best_effort(&self, key: K, value: Arc<V>) -> Result<(), StoreError> {
        self.store.insert_best_effort(self.table, &key, &value)?;
        self.index.write().insert(key, value);
        Ok(())
    }

    pub fn remove(&self, key: &K) -> Result<(), StoreError> {
        self.store.remove(self.table, key)?;
        self.index.write().remove(key);
        Ok(())
    }
}
