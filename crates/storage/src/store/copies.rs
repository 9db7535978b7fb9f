//! Reads, writes and repairs the two copies of a record, and tracks which are faulty.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::watch;

use super::StoreError;
use super::mirror::{Mirror, WRITE_TIMEOUT};
use super::volume::Volume;
use crate::disk::FileError;

type ReadResult = Result<Option<Vec<u8>>, FileError>;

/// Why each copy of a record must be written again.
#[derive(Clone, Default)]
pub(super) struct Fault {
    pub primary: Option<FileError>,
    pub mirror: Option<FileError>,
    /// No copy is readable.
    pub is_lost: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Redundancy {
    EveryCopy,
    AnyCopy,
}

pub(super) struct Copies {
    pub primary: Volume,
    pub mirror: Option<Mirror>,
    pub faults: Mutex<BTreeMap<PathBuf, Fault>>,
    pub restores: watch::Sender<()>,
    /// A listing came from the mirror alone, which may lack records.
    pub has_partial_listing: AtomicBool,
    /// Striped by path. Reads take none, because a file is replaced atomically.
    write_locks: [Mutex<()>; 32],
}

impl Fault {
    pub fn to_error(&self) -> Option<StoreError> {
        let error = self.primary.as_ref().or(self.mirror.as_ref())?.clone();
        Some(if self.is_lost { StoreError::Lost(error) } else { StoreError::File(error) })
    }
}

impl Copies {
    pub fn new(primary: Volume, mirror: Option<Mirror>) -> Self {
        let (faults, restores, has_partial_listing, write_locks) = Default::default();
        Self { primary, mirror, faults, restores, has_partial_listing, write_locks }
    }

    /// A mirror that fails its checks may still have the only good copy.
    fn get_readable_mirror(&self) -> Option<&Mirror> {
        self.mirror.as_ref().filter(|mirror| !mirror.is_foreign())
    }

    fn get_writable_mirror(&self) -> Result<Option<&Mirror>, StoreError> {
        self.mirror.as_ref().map(|mirror| mirror.confirm_available().map(|()| mirror)).transpose()
    }

    fn lock_record(&self, path: &Path) -> MutexGuard<'_, ()> {
        let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(path);
        self.write_locks[hash as usize % self.write_locks.len()].lock()
    }

    /// Leaves the repair to the scrubber.
    pub fn read_record(&self, path: &Path) -> Result<Option<Vec<u8>>, StoreError> {
        let primary_error = match self.primary.read_record(path) {
            Ok(Some(payload)) => return Ok(Some(payload)),
            result => result.err(),
        };
        let mirrored = self.get_readable_mirror().map_or(Ok(None), |it| it.read_record(path));
        let (payload, mirror_error) = match mirrored {
            Ok(payload) => (payload, None),
            // Any other error does not show that the record exists.
            Err(error) => (None, Some(error).filter(FileError::is_corruption)),
        };
        let fault =
            Fault { primary: primary_error, mirror: mirror_error, is_lost: payload.is_none() };
        let Some(error) = fault.to_error() else { return Ok(payload) };
        self.faults.lock().entry(path.to_owned()).or_insert(fault).is_lost = payload.is_none();
        payload.map(Some).ok_or(error)
    }

    pub fn list_records(
        &self,
        table: &Path,
        name_prefix: &str,
    ) -> Result<BTreeSet<PathBuf>, StoreError> {
        let mirrored = self.get_readable_mirror().and_then(|mirror| {
            let name_prefix = name_prefix.to_owned();
            let listing = mirror.start_operation(table, move |volume, table| {
                volume.list_records_with_prefix(table, &name_prefix)
            });
            listing.wait(WRITE_TIMEOUT).ok()
        });
        let mirrored = mirrored.unwrap_or_default().records;
        match self.primary.list_records_with_prefix(table, name_prefix) {
            Ok(listing) => Ok(listing.records.into_iter().chain(mirrored).collect()),
            Err(_) if !mirrored.is_empty() => {
                self.has_partial_listing.store(true, Ordering::Relaxed);
                Ok(mirrored)
            }
            Err(error) => Err(error.into()),
        }
    }

    pub fn insert_record(
        &self,
        path: &Path,
        payload: Vec<u8>,
        redundancy: Redundancy,
    ) -> Result<(), StoreError> {
        let mirror = match redundancy {
            Redundancy::EveryCopy => self.get_writable_mirror()?,
            Redundancy::AnyCopy => self.get_writable_mirror().unwrap_or(None),
        };
        let _lock = self.lock_record(path);
        let stored = self.read_copies(mirror, path);
        let valid: Vec<_> = stored.iter().flatten().flatten().collect();
        if valid.iter().any(|stored| **stored != payload) {
            return Err(StoreError::Conflict(self.primary.disk.get_root().join(path)));
        }
        // The unreadable record may hold another value, on which a signature relies.
        if redundancy == Redundancy::EveryCopy
            && valid.is_empty()
            && let Some(error) = stored.into_iter().find_map(Result::err)
        {
            return Err(StoreError::Lost(error));
        }
        // An equal copy is written again, because its sync may have failed.
        let fault = self.write_copies(true, mirror, path, payload);
        let has_copy = fault.primary.is_none() || (mirror.is_some() && fault.mirror.is_none());
        match self.set_fault(path, fault) {
            Err(_) if redundancy == Redundancy::AnyCopy && has_copy => Ok(()),
            result => result,
        }
    }

    /// Verifies both copies, and replaces a bad one with the other. Returns the payload's length.
    pub fn repair_record(&self, path: &Path) -> Result<usize, StoreError> {
        let mirror = self.mirror.as_ref().filter(|mirror| mirror.check_available().is_ok());
        let _lock = self.lock_record(path);
        let known = self.faults.lock().get(path).cloned().unwrap_or_default();
        let stored = self.read_copies(mirror, path);
        let [has_primary, has_mirror] = stored.each_ref().map(|copy| matches!(copy, Ok(Some(_))));
        let read_error = stored.iter().find_map(|copy| copy.as_ref().err()).cloned();
        let payload = match stored {
            [Ok(Some(payload)), _] | [_, Ok(Some(payload))] => payload,
            [primary, mirrored] => {
                let unverified = known.mirror.filter(|_| mirror.is_none());
                let (primary, mirrored) = (primary.err(), mirrored.err());
                let is_lost = primary.is_some() || mirrored.is_some();
                let fault = Fault { primary, mirror: mirrored.or(unverified), is_lost };
                if known.is_lost && !is_lost {
                    self.restores.send_replace(());
                }
                return self.set_fault(path, fault).map(|()| 0);
            }
        };
        let byte_count = payload.len();
        let writes_primary = !has_primary || known.primary.is_some();
        let writes_mirror = !has_mirror || known.mirror.is_some();
        let mirror = mirror.filter(|mirror| writes_mirror && mirror.confirm_available().is_ok());
        let mut fault = self.write_copies(writes_primary, mirror, path, payload);
        if mirror.is_none() {
            fault.mirror = known.mirror;
        }
        let is_restored = !has_primary && fault.primary.is_none();
        if let Some(error) = read_error.filter(|_| fault.to_error().is_none()) {
            tracing::warn!("repaired a record from its other copy: {error}");
        }
        let result = self.set_fault(path, fault);
        if known.is_lost || is_restored {
            self.restores.send_replace(());
        }
        result.map(|()| byte_count)
    }

    /// Removes `file`, which is the record `path` or its partial file, from each available copy.
    pub fn remove_file(&self, path: &Path, file: &Path) -> Result<(), StoreError> {
        let _lock = self.lock_record(path);
        self.remove_copies(file)
    }

    pub fn remove_corrupt_record(&self, path: &Path) -> Result<(), StoreError> {
        let Ok(mirror) = self.get_writable_mirror() else { return Ok(()) };
        let _lock = self.lock_record(path);
        let is_corrupt_or_absent = |copy: &ReadResult| {
            copy.as_ref().map_or_else(FileError::is_corruption, Option::is_none)
        };
        if self.read_copies(mirror, path).iter().all(is_corrupt_or_absent) {
            self.remove_copies(path)?;
        }
        Ok(())
    }

    fn remove_copies(&self, file: &Path) -> Result<(), StoreError> {
        if let Ok(Some(mirror)) = self.get_writable_mirror() {
            mirror.start_operation(file, Volume::remove_file).wait(WRITE_TIMEOUT).ok();
        }
        self.primary.remove_file(file)?;
        self.faults.lock().remove(file);
        Ok(())
    }

    fn read_copies(&self, mirror: Option<&Mirror>, path: &Path) -> [ReadResult; 2] {
        [self.primary.read_record(path), mirror.map_or(Ok(None), |it| it.read_record(path))]
    }

    /// Writes the copies concurrently.
    fn write_copies(
        &self,
        writes_primary: bool,
        mirror: Option<&Mirror>,
        path: &Path,
        payload: Vec<u8>,
    ) -> Fault {
        let payload = Arc::new(payload);
        let operation = mirror.map(|mirror| {
            let payload = payload.clone();
            mirror.start_operation(path, move |volume, path| volume.write_record(path, &payload))
        });
        let primary = writes_primary.then(|| self.primary.write_record(path, &payload));
        Fault {
            primary: primary.and_then(Result::err),
            mirror: operation.and_then(|operation| operation.wait(WRITE_TIMEOUT).err()),
            is_lost: false,
        }
    }

    fn set_fault(&self, path: &Path, fault: Fault) -> Result<(), StoreError> {
        let error = fault.to_error();
        match error {
            Some(_) => self.faults.lock().insert(path.to_owned(), fault),
            None => self.faults.lock().remove(path),
        };
        error.map_or(Ok(()), Err)
    }
}
