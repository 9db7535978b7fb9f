//! Stores other nodes' backups, within limits: on a full disk, this node could not dispute a Claim.

use std::fs::{self, DirEntry};
use std::path::Path;
use std::str::FromStr;
use std::time::{Duration, Instant};

use anyhow::{Context as _, ensure};
use axum::Router;
use tovana_dispute::setup::ChannelId;
use tovana_protocol::{Address, FormatVersion, NetworkId, decode};
use tovana_storage::{RecordTable, Store, StoreError, list_directory};

use super::pages::{MAX_PAGES_PER_OWNER, parse_page};
use super::{Backup, DeleteBackup, FetchBackup, ListBackups};
use crate::Guard;
use crate::dispute::fair_queue::build_blocking_route;
use crate::dispute::roles::{is_claimant, is_watcher};

/// The owner, the channel, and the size, so that checking the limit reads no backup.
type BackupKey = (Address, ChannelId, u64);

const BACKUPS: RecordTable<BackupKey, Backup> = RecordTable::new("channel-backups");

const MAX_BYTES_PER_WATCHER: u64 = 1 << 30;
/// About 2,000 records with no label hashes.
const MAX_BYTES_PER_CLAIMANT: u64 = 32 << 20;
/// For all former owners together. A node that is catching up takes new members for such owners.
const MAX_ORPHANED_BYTES: u64 = 1 << 30;
const MAX_BACKUPS_PER_OWNER: usize = 8_192;
/// A scan lists every backup, so one for each new backup would take quadratic time.
const ORPHAN_SCAN_INTERVAL: Duration = Duration::from_secs(10);

pub fn build_routes(guard: &Guard) -> Router {
    let store = build_blocking_route(guard, |guard, owner, backup: Backup| {
        store_backup(&guard.peer_store, owner, &backup, get_quota_bytes(guard, &owner))?;
        guard.channels.backups.record_transfer(owner);
        let mut scan_time = guard.channels.backups.orphan_scan_time.lock();
        if scan_time.is_some_and(|time| time.elapsed() < ORPHAN_SCAN_INTERVAL) {
            return Ok(());
        }
        *scan_time = Some(Instant::now());
        drop(scan_time);
        remove_orphans(&guard.peer_store, |it| get_quota_bytes(guard, it) == 0, MAX_ORPHANED_BYTES)
    });
    let list = |guard: &Guard, owner, ListBackups| list_backups(&guard.peer_store, owner);
    let fetch = |guard: &Guard, owner, FetchBackup(id)| read_backup(&guard.peer_store, owner, id);
    let delete =
        |guard: &Guard, owner, DeleteBackup(id)| delete_backup(&guard.peer_store, owner, id);
    store
        .merge(build_blocking_route(guard, list))
        .merge(build_blocking_route(guard, fetch))
        .merge(build_blocking_route(guard, delete))
}

/// Moves the files `channels/OWNER/ID` of version 0.1.0 into `store`, except corrupt ones.
pub fn import_backups(
    store: &Store,
    data_directory: &Path,
    network_id: &NetworkId,
) -> anyhow::Result<()> {
    for directory in list_directory(&data_directory.join("channels"))? {
        let Some(owner) = parse_name(&directory) else { continue };
        for file in list_directory(&directory.path())? {
            if let Ok((FormatVersion::V1, backup)) = decode::<(_, Backup)>(&fs::read(file.path())?)
                && backup.verify_signature(network_id, &owner)
            {
                insert_backup(store, owner, &backup)?;
            }
        }
        fs::remove_dir_all(directory.path())?;
    }
    Ok(())
}

fn parse_name<T: FromStr>(entry: &DirEntry) -> Option<T> {
    entry.file_name().to_str()?.parse().ok()
}

/// Being a peer is not enough, because every past applicant remains one.
pub fn get_quota_bytes(guard: &Guard, owner: &Address) -> u64 {
    if is_watcher(guard, owner) {
        MAX_BYTES_PER_WATCHER
    } else if is_claimant(guard, owner) {
        MAX_BYTES_PER_CLAIMANT
    } else {
        0
    }
}

fn store_backup(
    store: &Store,
    owner: Address,
    backup: &Backup,
    quota_bytes: u64,
) -> anyhow::Result<()> {
    let keys = list_keys(store, owner)?;
    let is_page = parse_page(&backup.id).is_some();
    let backup_count = keys.iter().filter(|key| parse_page(&key.1).is_some() == is_page).count();
    let max_count = if is_page { MAX_PAGES_PER_OWNER } else { MAX_BACKUPS_PER_OWNER };
    let byte_count = keys.iter().map(|key| key.2).sum::<u64>();
    ensure!(
        backup_count < max_count && byte_count < quota_bytes,
        "{owner} has reached its limit, with {backup_count} backups of {byte_count} bytes"
    );
    Ok(insert_backup(store, owner, backup)?)
}

/// Removes the backups of former owners that exceed one quota of `max_byte_count` together.
fn remove_orphans(
    store: &Store,
    is_former: impl Fn(&Address) -> bool,
    max_byte_count: u64,
) -> anyhow::Result<()> {
    let (keys, mut byte_count) = (store.list_keys(BACKUPS)?, 0);
    let owners = keys.chunk_by(|left, right| left.0 == right.0);
    for (index, key) in owners.filter(|keys| is_former(&keys[0].0)).flatten().enumerate() {
        byte_count += key.2;
        if byte_count > max_byte_count || index >= MAX_BACKUPS_PER_OWNER {
            store.remove(BACKUPS, key)?;
        }
    }
    Ok(())
}

fn insert_backup(store: &Store, owner: Address, backup: &Backup) -> Result<(), StoreError> {
    let key = (owner, backup.id, backup.record.len() as u64);
    store.insert_best_effort(BACKUPS, &key, backup).or_else(StoreError::ignore_conflict)
}

/// Leaves out corrupt backups, so that their owner sends them again.
fn list_backups(store: &Store, owner: Address) -> anyhow::Result<Vec<ChannelId>> {
    let keys = list_keys(store, owner)?.into_iter();
    Ok(keys.filter(|key| !store.is_lost(BACKUPS, key)).map(|(_, id, _)| id).collect())
}

fn read_backup(store: &Store, owner: Address, id: ChannelId) -> anyhow::Result<Backup> {
    (list_keys(store, owner)?.iter().filter(|key| key.1 == id))
        .find_map(|key| store.get(BACKUPS, key).ok()?)
        .with_context(|| format!("no backup of channel {id} is stored"))
}

fn delete_backup(store: &Store, owner: Address, id: ChannelId) -> anyhow::Result<()> {
    let keys = list_keys(store, owner)?;
    Ok(keys.iter().filter(|key| key.1 == id).try_for_each(|key| store.remove(BACKUPS, key))?)
}

fn list_keys(store: &Store, owner: Address) -> Result<Vec<BackupKey>, StoreError> {
    store.list_keys_with_prefix(BACKUPS, &owner)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tovana_protocol::{Digest, SecretKey, encode};
    use tovana_storage::{MemoryDisk, Scrubber};

    use super::*;

    #[test]
    fn former_owners_share_one_quota() {
        let store = Store::open(Arc::new(MemoryDisk::new(0)), None);
        let (key, id) = (SecretKey::from_seed([1; 32]), ChannelId(Digest::ZERO));
        let backup = Backup::sign(&NetworkId([2; 32]), &key, id, vec![7; 100]);
        for owner in (0..10).map(|byte| Address([byte; 32])) {
            store_backup(&store, owner, &backup, 100).unwrap();
            remove_orphans(&store, |other| *other != owner, 200).unwrap();
            assert_eq!(list_backups(&store, owner).unwrap(), [id]);
        }
        assert_eq!(store.list_keys(BACKUPS).unwrap().len(), 3);
    }

    #[test]
    fn only_intact_backups_are_imported_and_listed() {
        let (key, network_id) = (SecretKey::from_seed([1; 32]), NetworkId([2; 32]));
        let (owner, data_directory) = (key.get_address(), tempfile::tempdir().unwrap());
        let directory = data_directory.path().join("channels").join(owner.to_string());
        fs::create_dir_all(&directory).unwrap();
        let ids = [0, 1, 2].map(|byte| ChannelId(Digest([byte; 32])));
        for id in ids {
            let mut backup = Backup::sign(&network_id, &key, id, vec![7]);
            backup.record[0] ^= u8::from(id == ids[2]);
            fs::write(directory.join(id.to_string()), encode(&(FormatVersion::V1, backup)))
                .unwrap();
        }
        let disk = MemoryDisk::new(0);
        let store = Store::open(Arc::new(disk.clone()), None);
        import_backups(&store, data_directory.path(), &network_id).unwrap();
        assert_eq!(list_backups(&store, owner).unwrap(), ids[..2]);

        disk.corrupt_file(&disk.list_files()[0]).unwrap();
        Scrubber::new(store.clone(), 0).run_tick().unwrap();
        assert_eq!(list_backups(&store, owner).unwrap(), [ids[1]]);
        delete_backup(&store, Address([3; 32]), ids[1]).unwrap();
        assert_eq!(read_backup(&store, owner, ids[1]).unwrap().record, [7]);
        delete_backup(&store, owner, ids[1]).unwrap();
        assert_eq!(list_backups(&store, owner).unwrap(), []);
    }
}
