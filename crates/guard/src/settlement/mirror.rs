//! Copies what names the node's own archived snapshots to the record store, with the digest of every
//! height. After the loss of the data directory, settlement then resumes from the newest of them,
//! and a game about any earlier height needs no replay from genesis.

use std::collections::BTreeSet;
use std::io::Read as _;
use std::path::Path;

use anyhow::Context as _;
use borsh::{BorshDeserialize, BorshSerialize};
use tovana_protocol::BaseHeight;
use tovana_prover::{HeightResult, History};
use tovana_storage::disk::{create_directory, replace_file};
use tovana_storage::{Disk, RecordTable, Store, StoreError};

use super::snapshots::{REFERENCE_PREFIX, SNAPSHOT_DIRECTORY, parse_permanent_height};

const SNAPSHOTS: RecordTable<SnapshotKey, SnapshotRecord> =
    RecordTable::new("settlement-snapshots");

#[derive(BorshSerialize, BorshDeserialize)]
struct SnapshotKey {
    /// The heights of the record's results: from after the previous snapshot up to this one.
    start_height: BaseHeight,
    height: BaseHeight,
    file_name: String,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct SnapshotRecord {
    /// The content of the file, which lists the snapshot's packs in the archive.
    reference: Vec<u8>,
    results: Vec<HeightResult>,
}

/// Stores a record for each snapshot in `files` that has moved to the archive since the last one.
pub(super) fn mirror_snapshots(
    store: &Store,
    files: &dyn Disk,
    history: &History,
) -> anyhow::Result<()> {
    // The mark of an adoption is not mirrored, so nothing that derives from one may be.
    if !store.has_mirror() || history.get_adopted_height().is_some() {
        return Ok(());
    }
    let next_heights = store.list_keys(SNAPSHOTS)?.into_iter().map(|key| key.height.next());
    let mut start_height = next_heights.max().unwrap_or_default();
    let names = files.list_directory(SNAPSHOT_DIRECTORY.as_ref())?.into_iter();
    let mut snapshots =
        Vec::from_iter(names.filter_map(|it| Some((parse_permanent_height(&it)?, it))));
    snapshots.sort_unstable();
    for (height, file_name) in snapshots {
        if height < start_height {
            continue;
        }
        let mut file = files.open_file(&Path::new(SNAPSHOT_DIRECTORY).join(&file_name))?;
        let mut reference = Vec::new();
        file.by_ref().take(REFERENCE_PREFIX.len() as u64).read_to_end(&mut reference)?;
        let results = history.list_results(start_height.0..height.next().0);
        let Some(results) = results.filter(|_| reference == REFERENCE_PREFIX) else { break };
        file.read_to_end(&mut reference)?;
        // An adoption may have begun since the first check.
        if history.get_adopted_height().is_some() {
            break;
        }
        let key = SnapshotKey { start_height, height, file_name };
        store.insert_best_effort(SNAPSHOTS, &key, &SnapshotRecord { reference, results })?;
        start_height = height.next();
    }
    Ok(())
}

/// Puts back each mirrored snapshot that `files` lacks, runs `open_history`, and puts back the
/// results that the history lacks.
pub(super) fn open_with_mirrored_snapshots(
    store: &Store,
    files: &dyn Disk,
    open_history: impl FnOnce() -> anyhow::Result<History>,
) -> anyhow::Result<History> {
    // Every record can be recomputed, so none may keep the node from starting.
    let log_failure = |error| tracing::warn!("cannot restore a mirrored snapshot: {error:#}");
    let keys = store.list_keys(SNAPSHOTS).map_err(|it| log_failure(it.into())).unwrap_or_default();
    let names = files.list_directory(SNAPSHOT_DIRECTORY.as_ref()).unwrap_or_default();
    let names = BTreeSet::from_iter(names);
    for key in keys.iter().filter(|key| !names.contains(&key.file_name)) {
        restore_file(store, files, key).unwrap_or_else(log_failure);
    }
    let history = open_history()?;
    for key in &keys {
        if history.list_results(key.start_height.0..key.height.next().0).is_none()
            && let Ok(record) = read_record(store, key).map_err(log_failure)
        {
            history.restore_results(key.start_height, &record.results);
        }
    }
    Ok(history)
}

/// Deletes the records that have no readable copy, which would keep the duty `store` failing.
pub(super) fn remove_lost_records(store: &Store) -> Result<(), StoreError> {
    store.list_lost_keys(SNAPSHOTS).iter().try_for_each(|it| store.remove_if_corrupt(SNAPSHOTS, it))
}

fn read_record(store: &Store, key: &SnapshotKey) -> anyhow::Result<SnapshotRecord> {
    store.get(SNAPSHOTS, key)?.with_context(|| format!("{} has no record", key.file_name))
}

fn restore_file(store: &Store, files: &dyn Disk, key: &SnapshotKey) -> anyhow::Result<()> {
    let (record, directory) = (read_record(store, key)?, Path::new(SNAPSHOT_DIRECTORY));
    create_directory(files, directory)?;
    Ok(replace_file(files, &directory.join(&key.file_name), |it| it.write_all(&record.reference))?)
}
