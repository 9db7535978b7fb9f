//! Owns the [`Index`], and replaces it when it is damaged or describes another log.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::{MappedRwLockReadGuard, RwLock, RwLockReadGuard};
use tokio::sync::watch;
use tovana_archive::Archive;
use tovana_chain::remove_directory;

use super::{Index, Log, open_unless_damaged};
use crate::StoreError;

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
        // The log can replace the index, so a lasting failure of any kind counts as damage.
        let index = match open_unless_damaged(open, |_| true)? {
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

    /// Runs `access`, and takes any failure of the index in it for damage. The index is not replaced
    /// meanwhile.
    pub fn access<T>(
        &self,
        access: impl FnOnce(&Index) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        access(&*self.lock_index()?).map_err(|error| match error {
            StoreError::Index(cause) => {
                self.damage.send_if_modified(|it| it.replace(*cause).is_none());
                StoreError::IndexDamaged
            }
            error => error,
        })
    }

    pub fn is_damaged(&self) -> bool {
        self.damage.borrow().is_some()
    }

    /// Fails if a repair has not helped, as on a full disk.
    pub async fn wait_for_damage(&self) -> Result<(), StoreError> {
        self.damage.subscribe().wait_for(Option::is_some).await.ok();
        let Some(error) = self.damage.borrow().clone() else { return Ok(()) };
        tracing::warn!(%error, "the history index is damaged");
        if self.is_repair.swap(true, Ordering::Relaxed) { Err(error) } else { Ok(()) }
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
