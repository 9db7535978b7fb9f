//! Where the payments of one account on one network are kept.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use parking_lot::Mutex;

use crate::{Record, StoreError};

/// The value with the salts of the spare connectors, separated by spaces, oldest first.
pub(crate) const SPARES_VALUE: &str = "spare_connectors";

/// No payment's safety depends on a store being the newest or the only one. Each write is atomic,
/// and durable when it returns. Only a record whose rows are all paid need not be, because the
/// ledgers show that again.
pub trait Store {
    /// Dropping it, or the death of its holder, releases the lock.
    type Lock: Send + Sync + 'static;

    /// Returns `None` if any process or thread holds the lock `name`.
    async fn try_lock(&self, name: &str) -> Result<Option<Self::Lock>, StoreError>;

    async fn load_record(&self, id: &str) -> Result<Option<Record>, StoreError>;

    /// Keeps a stored record that is finished if `record` is not, and one that needs no resume if
    /// `record` does. A slow process then undoes no other's result.
    async fn save_record(&self, record: &Record) -> Result<(), StoreError>;

    /// Lists the records for which [`Record::needs_resume`] holds, oldest first.
    async fn list_unfinished(&self) -> Result<Vec<Record>, StoreError>;

    /// Lists up to `limit` records that are older than `before_id`, newest first.
    async fn list_records(
        &self,
        before_id: Option<&str>,
        limit: usize,
    ) -> Result<Vec<Record>, StoreError>;

    /// Returns the highest [`Record::get_next_nonce`].
    async fn load_next_nonce(&self) -> Result<u64, StoreError>;

    async fn load_value(&self, name: &str) -> Result<Option<String>, StoreError>;

    async fn save_value(&self, name: &str, value: &str) -> Result<(), StoreError>;
}

/// Returns a number that [`Store::save_record`] never lowers.
pub fn get_stage(record: &Record) -> u8 {
    u8::from(record.is_finished()) + u8::from(!record.needs_resume())
}

/// A store that ends with its process. It is safe for payments whose keys the caller keeps.
#[derive(Clone, Default)]
pub struct MemoryStore {
    contents: Arc<Mutex<Contents>>,
    held_locks: Arc<Mutex<HashSet<String>>>,
}

#[derive(Clone, Default)]
struct Contents {
    records: Vec<Record>,
    indexes: HashMap<String, usize>,
    values: HashMap<String, String>,
    next_nonce: u64,
}

pub struct MemoryLock {
    held_locks: Arc<Mutex<HashSet<String>>>,
    name: String,
}

impl MemoryStore {
    /// Returns an independent store with the same contents. A clone shares them instead.
    #[must_use]
    pub fn create_backup(&self) -> Self {
        Self { contents: Arc::new(self.contents.lock().clone().into()), ..Self::default() }
    }
}

impl Drop for MemoryLock {
    fn drop(&mut self) {
        self.held_locks.lock().remove(&self.name);
    }
}

impl Store for MemoryStore {
    type Lock = MemoryLock;

    async fn try_lock(&self, name: &str) -> Result<Option<MemoryLock>, StoreError> {
        let is_acquired = self.held_locks.lock().insert(name.to_owned());
        Ok(is_acquired
            .then(|| MemoryLock { held_locks: self.held_locks.clone(), name: name.to_owned() }))
    }

    async fn load_record(&self, id: &str) -> Result<Option<Record>, StoreError> {
        let contents = self.contents.lock();
        Ok(contents.indexes.get(id).map(|&index| contents.records[index].clone()))
    }

    async fn save_record(&self, record: &Record) -> Result<(), StoreError> {
        let Contents { records, indexes, next_nonce, .. } = &mut *self.contents.lock();
        *next_nonce = record.get_next_nonce().max(*next_nonce);
        let index = *indexes.entry(record.id.clone()).or_insert(records.len());
        match records.get_mut(index) {
            Some(stored) if get_stage(stored) > get_stage(record) => {}
            Some(stored) => stored.clone_from(record),
            None => records.push(record.clone()),
        }
        Ok(())
    }

    async fn list_unfinished(&self) -> Result<Vec<Record>, StoreError> {
        Ok(self.contents.lock().records.iter().filter(|it| it.needs_resume()).cloned().collect())
    }

    async fn list_records(
        &self,
        before_id: Option<&str>,
        limit: usize,
    ) -> Result<Vec<Record>, StoreError> {
        let Contents { records, indexes, .. } = &*self.contents.lock();
        let end = before_id.map_or(records.len(), |id| indexes.get(id).copied().unwrap_or(0));
        Ok(records[..end].iter().rev().take(limit).cloned().collect())
    }

    async fn load_next_nonce(&self) -> Result<u64, StoreError> {
        Ok(self.contents.lock().next_nonce)
    }

    async fn load_value(&self, name: &str) -> Result<Option<String>, StoreError> {
        Ok(self.contents.lock().values.get(name).cloned())
    }

    async fn save_value(&self, name: &str, value: &str) -> Result<(), StoreError> {
        self.contents.lock().values.insert(name.to_owned(), value.to_owned());
        Ok(())
    }
}
