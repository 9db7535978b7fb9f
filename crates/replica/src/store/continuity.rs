//! Shows whether keyspaces hold exactly a prefix of the batches that were written to them.
//!
//! The library replaces a keyspace whose manifest is missing by an empty one, and cuts a damaged
//! journal short before it replays the later ones. It reports neither. So each batch also replaces
//! the previous batch's marker in every keyspace. A lost keyspace then has no marker, one that lost
//! earlier batches has two, and one that lost the last batches has another marker than the others.

use fjall::{Database, Keyspace, OwnedWriteBatch, PersistMode, Slice};
use parking_lot::Mutex;
use tovana_chain::rotate_full_memtable;

use super::{MAX_MEMTABLE_BYTES, decode_entry};
use crate::StoreError;

/// Every other key must sort before this.
pub const MARKER_PREFIX: [u8; 8] = [u8::MAX; 8];
/// More batches than the journals hold. Reusing their keys bounds the tombstones.
const MARKER_KEY_COUNT: u64 = 1 << 20;

pub struct Continuity {
    keyspaces: Vec<Keyspace>,
    batch_count: Mutex<u64>,
}

impl Continuity {
    /// Fails with [`StoreError::LostWrites`] unless all `keyspaces` end with the same batch.
    pub fn open(keyspaces: &[&Keyspace]) -> Result<Self, StoreError> {
        let list_markers = |keyspace: &&Keyspace| {
            keyspace.prefix(MARKER_PREFIX).map(decode_entry).collect::<Result<Vec<u64>, _>>()
        };
        let markers: Vec<_> = keyspaces.iter().map(list_markers).collect::<Result<_, _>>()?;
        let batch_count = markers.iter().flatten().copied().max().unwrap_or(0);
        for (keyspace, markers) in keyspaces.iter().zip(markers) {
            if batch_count == 0 && markers.is_empty() {
                // The first marker is in a table, so that it outlasts the loss of the first journal.
                let mut table = keyspace.start_ingestion()?;
                table.write(build_marker_key(0), 0u64.to_le_bytes())?;
                table.finish()?;
            } else if markers != [batch_count] {
                return Err(StoreError::LostWrites { keyspace: keyspace.name().to_string() });
            }
        }
        let keyspaces = keyspaces.iter().copied().cloned().collect();
        Ok(Self { keyspaces, batch_count: batch_count.into() })
    }

    pub fn commit_batch(&self, mut batch: OwnedWriteBatch) -> Result<(), StoreError> {
        let mut batch_count = self.batch_count.lock();
        for keyspace in &self.keyspaces {
            batch.remove(keyspace, build_marker_key(*batch_count));
            let next_count = *batch_count + 1;
            batch.insert(keyspace, build_marker_key(next_count), next_count.to_le_bytes());
        }
        batch.commit()?;
        *batch_count += 1;
        let rotate = |keyspace| rotate_full_memtable(keyspace, MAX_MEMTABLE_BYTES);
        Ok(self.keyspaces.iter().try_for_each(rotate)?)
    }

    /// Writes sorted `rows` straight to a table of `keyspace`.
    pub fn ingest_rows(
        &self,
        database: &Database,
        keyspace: &Keyspace,
        mut rows: impl Iterator<Item = (Slice, Slice)>,
    ) -> Result<(), StoreError> {
        let mut table = keyspace.start_ingestion()?;
        rows.try_for_each(|(key, value)| table.write(key, value))?;
        // This flushes the keyspace's memtable with its marker, and does not sync the journal. After a
        // power loss, the other keyspaces would then have an older marker.
        let _no_batches = self.batch_count.lock();
        database.persist(PersistMode::SyncData)?;
        Ok(table.finish()?)
    }
}

fn build_marker_key(batch_count: u64) -> Slice {
    [MARKER_PREFIX, (batch_count % MARKER_KEY_COUNT).to_be_bytes()].concat().into()
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::Path;

    use super::super::{build_keyspace_options, open_database};
    use super::*;

    /// Writes `batch_count` more batches. Only the first keyspace is flushed after them.
    fn write_batches(directory: &Path, batch_count: u8) -> Result<(), StoreError> {
        let database = open_database(directory)?;
        let keyspaces = ["a", "b"].map(|it| database.keyspace(it, build_keyspace_options).unwrap());
        let continuity = Continuity::open(&keyspaces.each_ref())?;
        for _ in 0..batch_count {
            continuity.commit_batch(database.batch())?;
        }
        Ok(keyspaces[0].rotate_memtable_and_wait()?)
    }

    #[test]
    fn a_lost_manifest_or_the_lost_end_of_a_journal_is_reported() {
        let damages: [fn(&Path); 3] = [
            |path| fs::remove_file(path.join("keyspaces/2/current")).unwrap(),
            |path| fs::remove_file(path.join("0.jnl")).unwrap(),
            |path| {
                let journal = fs::File::options().write(true).open(path.join("0.jnl")).unwrap();
                journal.set_len(journal.metadata().unwrap().len() - 1).unwrap();
            },
        ];
        for damage in damages {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("database");
            write_batches(&path, 3).unwrap();
            write_batches(&path, 0).unwrap();
            damage(&path);
            assert!(matches!(write_batches(&path, 0), Err(StoreError::LostWrites { .. })));
        }
    }

    #[test]
    fn batches_that_are_lost_before_later_ones_are_reported() {
        let directory = tempfile::tempdir().unwrap();
        let database = open_database(&directory.path().join("database")).unwrap();
        let keyspace = database.keyspace("a", build_keyspace_options).unwrap();
        let continuity = Continuity::open(&[&keyspace]).unwrap();
        continuity.commit_batch(database.batch()).unwrap();
        Continuity::open(&[&keyspace]).unwrap();
        *continuity.batch_count.lock() += 1;
        continuity.commit_batch(database.batch()).unwrap();
        assert!(matches!(Continuity::open(&[&keyspace]), Err(StoreError::LostWrites { .. })));
    }
}
