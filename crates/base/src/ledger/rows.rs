//! An ordered key-value map whose recent changes are in memory, and whose other rows may be on disk.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

/// The rows that have left memory. A failed read panics, because any answer would be wrong.
pub(crate) trait StoredRows: Send + Sync {
    fn get_row(&self, key: &[u8]) -> Option<Bytes>;

    fn scan_backward(
        &self,
        keys: Range<Vec<u8>>,
    ) -> Box<dyn Iterator<Item = (Vec<u8>, Bytes)> + '_>;
}

/// `None` removes a stored row.
pub(crate) type Changes = BTreeMap<Vec<u8>, Option<Bytes>>;

/// The memory of a change besides its key and value, roughly.
const CHANGE_OVERHEAD_BYTES: usize = 128;

#[derive(Default)]
pub(crate) struct Rows {
    changes: Arc<Changes>,
    changed_bytes: usize,
    stored: Option<Arc<dyn StoredRows>>,
}

impl Rows {
    pub fn from_stored(stored: Arc<dyn StoredRows>) -> Self {
        Self { stored: Some(stored), ..Self::default() }
    }

    pub fn get(&self, key: &[u8]) -> Option<Bytes> {
        self.changes.get(key).cloned().unwrap_or_else(|| self.get_stored(key))
    }

    fn get_stored(&self, key: &[u8]) -> Option<Bytes> {
        self.stored.as_ref()?.get_row(key)
    }

    /// Returns the values of `keys`, last key first.
    pub fn scan_backward(&self, keys: Range<Vec<u8>>) -> impl Iterator<Item = Bytes> {
        let mut changes = self.changes.range(keys.clone()).rev().peekable();
        let stored = self.stored.as_ref().map(|stored| stored.scan_backward(keys));
        let mut stored = stored.into_iter().flatten().peekable();
        let merge_next = move || {
            let stored_key = stored.peek().map(|(key, _)| key);
            let Some((key, value)) = changes.next_if(|(key, _)| Some(*key) >= stored_key) else {
                return stored.next().map(|(_, value)| Some(value));
            };
            stored.next_if(|(stored_key, _)| stored_key == key);
            Some(value.clone())
        };
        std::iter::from_fn(merge_next).flatten()
    }

    /// Inserts the row, or removes it if `value` is `None`.
    pub fn set(&mut self, key: Vec<u8>, value: Option<Bytes>) {
        self.changed_bytes +=
            CHANGE_OVERHEAD_BYTES + key.len() + value.as_ref().map_or(0, Bytes::len);
        if value.is_none() && self.get_stored(&key).is_none() {
            Arc::make_mut(&mut self.changes).remove(&key);
        } else {
            Arc::make_mut(&mut self.changes).insert(key, value);
        }
    }

    pub fn count_changed_bytes(&self) -> usize {
        self.changed_bytes
    }

    /// Lets the caller store the changes without holding a lock.
    pub fn share_changes(&self) -> Arc<Changes> {
        Arc::clone(&self.changes)
    }

    /// All changes must already be stored.
    pub fn clear_changes(&mut self) {
        (self.changes, self.changed_bytes) = Default::default();
    }
}
