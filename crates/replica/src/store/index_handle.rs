//! Owns the [`Index`], and replaces it when it is damaged or describes another log.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::{MappedRwLockReadGuard, RwLock, RwLockReadGuard};
use tokio::sync::watch;
use tovana_archive::Archive;
use tovana_chain::remove_directory;

use super::index::blame_index;
use super::{Index, Log, open_unless_damaged};
use crate::{StoreError, run_blocking};

pub struct IndexHandle {
    directory: PathBuf,
    pub archive: Archive,
    /// `None` after a failed replacement.
    index: RwLock<Option<Index>>,
    /// The first failure of the current index.
    damage: watch::Sender<Option<StoreError>>,
    /// Whether the current index replaces one that failed while this process ran.
    is_repair: AtomicBool,
}

impl IndexHandle {
    /// Starts from an empty index unless the stored one is intact, and describes a prefix of `log`.
    pub fn open(directory: PathBuf, archive: Archive, log: &Log) -> Result<Self, StoreError> {
        let open =
            || Index::open(&directory, &archive).and_then(|it| it.rewind_to_log(log).map(|()| it));
        let index = match open_unless_damaged(open, may_be_damage)? {
            Some(index) => index,
            None => {
                tracing::warn!("rebuilding the history index");
                remove_directory(&directory)?;
                Index::open(&directory, &archive)?
            }
        };
        let (damage, is_repair) = Default::default();
        Ok(Self { directory, archive, index: Some(index).into(), damage, is_repair })
    }

    fn lock_index(&self) -> Result<MappedRwLockReadGuard<'_, Index>, StoreError> {
        let index = RwLockReadGuard::try_map(self.index.read_recursive(), Option::as_ref);
        index.ok().filter(|_| !self.is_damaged()).ok_or(StoreError::IndexDamaged)
    }

    /// Runs `access`, and records any sign of damage to the index. The index is not replaced
    /// meanwhile.
    pub fn access<T>(
        &self,
        access: impl FnOnce(&Index) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        access(&*self.lock_index()?).map_err(|error| match error {
            StoreError::Index(cause) if may_be_damage(&cause) => self.record_damage(*cause),
            error => error,
        })
    }

    /// Like [`Self::access`], for a client. Its error ends no task, so a failure of the device is
    /// recorded too.
    pub fn read_for_client<T>(
        &self,
        read: impl FnOnce(&Index) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        self.access(read).map_err(|error| match error {
            StoreError::Index(cause) if is_device_error(&cause) => self.record_damage(*cause),
            error => error,
        })
    }

    /// Makes the supervisor replace the index. Returns the error with which the caller must end.
    pub fn record_damage(&self, cause: StoreError) -> StoreError {
        self.damage.send_if_modified(|it| it.replace(cause).is_none());
        StoreError::IndexDamaged
    }

    pub fn is_damaged(&self) -> bool {
        self.damage.borrow().is_some()
    }

    /// Fails if the index is intact, so that the replica opens it again, or if a repair has not helped.
    pub async fn wait_for_damage(self: &Arc<Self>) -> Result<(), StoreError> {
        self.damage.subscribe().wait_for(Option::is_some).await.ok();
        let Some(error) = self.damage.borrow().clone() else { return Ok(()) };
        // A full disk poisons the database too, and one failed read shows no bad sector.
        let handle = Arc::clone(self);
        let is_confirmed = match &error {
            error if error.is_poisoned() => run_blocking(move || handle.has_corrupt_table()).await,
            error if is_device_error(error) => {
                run_blocking(move || handle.read_all_rows().is_err()).await
            }
            _ => true,
        };
        if !is_confirmed {
            return Err(blame_index(error));
        }
        tracing::warn!(%error, "the history index is damaged");
        if self.is_repair.swap(true, Ordering::Relaxed) { Err(error) } else { Ok(()) }
    }

    /// Reads every row. Blocks the thread.
    pub(super) fn has_corrupt_table(&self) -> bool {
        self.read_all_rows().is_err_and(|error| tovana_chain::is_corruption(&error))
    }

    fn read_all_rows(&self) -> fjall::Result<()> {
        let guard = self.index.read_recursive();
        let keyspaces = guard.iter().flat_map(|it| [&it.entries, &it.statements, &it.subjects]);
        keyspaces.flat_map(|it| it.iter()).try_for_each(|row| row.value().map(drop))
    }

    /// Deletes the directory, because the library replays a cleared keyspace's clear at each start,
    /// over newer tables. `reset_progress` runs while no reader does. Blocks the thread.
    pub fn replace_index(&self, reset_progress: impl FnOnce()) -> Result<(), StoreError> {
        let mut index = self.index.write();
        *index = None;
        reset_progress();
        remove_directory(&self.directory)?;
        *index = Some(Index::open(&self.directory, &self.archive)?);
        self.damage.send_replace(None);
        Ok(())
    }
}

/// A compaction that reads a corrupt table poisons the database.
fn may_be_damage(error: &StoreError) -> bool {
    error.is_corruption() || error.is_poisoned()
}

/// The index is derived from the log, so a new one loses nothing if the error lasts.
fn is_device_error(error: &StoreError) -> bool {
    const EIO: i32 = 5;
    let StoreError::Database(cause) = error else { return false };
    matches!(&**cause, fjall::Error::Io(cause) | fjall::Error::Storage(fjall::LsmError::Io(cause))
        if cause.raw_os_error() == Some(EIO))
}
