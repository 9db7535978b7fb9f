//! The second copy: on a volume that may be full, failing, unmounted or unresponsive.

use std::io;
use std::os::unix::fs::MetadataExt as _;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::mpsc::{self, Receiver};
use std::thread::JoinHandle;
use std::time::Duration;

use parking_lot::Mutex;
use tovana_protocol::{Address, FormatVersion, NetworkId, decode, encode};

use super::volume::Volume;
use super::{RecordTable, StoreError};
use crate::disk::{self, Disk, FileError};

/// The longest that a move can wait for an unresponsive mirror.
pub(super) const READ_TIMEOUT: Duration = Duration::from_secs(5);
pub(super) const WRITE_TIMEOUT: Duration = Duration::from_secs(60);

/// Its absence tells an empty mount point from the volume.
const OWNER: RecordTable<(), (NetworkId, Address)> = RecordTable::new("owner");
/// In the primary copy: the root of the mirror that was last in use.
const LAST_ROOT_FILE: &str = "mirror.path";
/// In the mirror: the user's statement that this directory is the volume.
const INITIALIZE_FILE: &str = "INITIALIZE";

pub struct MirrorConfig {
    pub disk: Arc<dyn Disk>,
    pub owner: (NetworkId, Address),
    /// Whether a mirror that has become empty may be an unmounted volume. Otherwise it is refilled.
    pub is_mountable: bool,
}

#[derive(Clone)]
pub(super) enum Status {
    Unavailable(StoreError),
    /// It may lack records, until the scrubber has compared the copies.
    Incomplete,
    Complete,
}

pub(super) struct Mirror {
    volume: Arc<Volume>,
    owner: (NetworkId, Address),
    is_mountable: bool,
    pub status: Mutex<Status>,
    /// How often `status` has become [`Status::Complete`].
    pub fill_count: AtomicU64,
    /// The device and the inode of the root at the last check.
    root_id: Mutex<Option<(u64, u64)>>,
    /// Operations that have timed out. While one runs, others fail at once.
    stalled_threads: Mutex<Vec<JoinHandle<()>>>,
}

/// An operation on a thread of its own, because a system call cannot be cancelled.
pub(super) struct Operation<'a, T> {
    mirror: &'a Mirror,
    thread: io::Result<JoinHandle<()>>,
    result: Receiver<Result<T, FileError>>,
}

impl Mirror {
    pub fn new(MirrorConfig { disk, owner, is_mountable }: MirrorConfig) -> Self {
        let (volume, status) = (Arc::new(Volume::new(disk)), Mutex::new(Status::Incomplete));
        let (fill_count, root_id, stalled_threads) = Default::default();
        Self { volume, owner, is_mountable, status, fill_count, root_id, stalled_threads }
    }

    pub fn get_root(&self) -> &Path {
        self.volume.disk.get_root()
    }

    pub fn start_operation<T: Send + 'static>(
        &self,
        path: &Path,
        operation: impl FnOnce(&Volume, &Path) -> Result<T, FileError> + Send + 'static,
    ) -> Operation<'_, T> {
        let ((sender, result), volume, path) =
            (mpsc::channel(), self.volume.clone(), path.to_owned());
        let mut stalled_threads = self.stalled_threads.lock();
        stalled_threads.retain(|thread| !thread.is_finished());
        let thread = match stalled_threads.is_empty() {
            true => (std::thread::Builder::new().name("mirror".to_owned()))
                .spawn(move || _ = sender.send(operation(&volume, &path))),
            false => Err(io::ErrorKind::TimedOut.into()),
        };
        Operation { mirror: self, thread, result }
    }

    pub fn read_record(&self, path: &Path) -> Result<Option<Vec<u8>>, FileError> {
        self.start_operation(path, Volume::read_record).wait(READ_TIMEOUT)
    }

    pub fn check_available(&self) -> Result<(), StoreError> {
        match &*self.status.lock() {
            Status::Unavailable(error) => Err(error.clone()),
            Status::Incomplete | Status::Complete => Ok(()),
        }
    }

    pub fn is_foreign(&self) -> bool {
        matches!(*self.status.lock(), Status::Unavailable(StoreError::ForeignMirror { .. }))
    }

    /// Runs before each write, which could otherwise land in the mount point.
    pub fn confirm_available(&self) -> Result<(), StoreError> {
        self.check_available()?;
        self.check_owner().inspect_err(|error| self.mark_unavailable(error.clone()))
    }

    pub fn mark_unavailable(&self, error: StoreError) {
        *self.status.lock() = Status::Unavailable(error);
    }

    /// Initializes a new mirror, and notices one that has failed or recovered. Only the scrubber
    /// may call it on an open store, so that no outage begins and ends during its comparison.
    pub fn update_status(&self, primary: &dyn Disk) {
        let root = self.get_root().as_os_str().as_encoded_bytes();
        let last_root = disk::read_checksummed(primary, LAST_ROOT_FILE.as_ref());
        let is_known = last_root.map(|last_root| last_root.as_deref() == Some(root)).ok();
        if let Err(error) = self.initialize(is_known == Some(false) || !self.is_mountable) {
            return self.mark_unavailable(error);
        }
        // The owner record may be readable although its sync failed. Once the root is known, losing that
        // record would look like an unmounted volume.
        let record_root = || {
            self.start_operation(OWNER.get_directory(), Volume::list_durable_records)
                .wait(WRITE_TIMEOUT)?;
            disk::write_checksummed(primary, LAST_ROOT_FILE.as_ref(), root)
        };
        if is_known != Some(true)
            && let Err(error) = record_root()
        {
            return self.mark_unavailable(error.into());
        }
        let is_replaced = self.update_root_id();
        let mut status = self.status.lock();
        if is_replaced || matches!(*status, Status::Unavailable(_)) {
            *status = Status::Incomplete;
        }
    }

    /// Returns whether the root is another directory than at the last call. A volume that is mounted
    /// over a filled mount point has the same owner record, and lacks the newer records.
    fn update_root_id(&self) -> bool {
        let read_id = |volume: &Volume, _: &Path| {
            Ok(volume.disk.get_root().metadata().ok().map(|it| (it.dev(), it.ino())))
        };
        let id = self.start_operation(Path::new(""), read_id).wait(READ_TIMEOUT);
        id.is_ok_and(|id| std::mem::replace(&mut *self.root_id.lock(), id) != id)
    }

    fn initialize(&self, may_be_empty: bool) -> Result<(), StoreError> {
        let is_requested = || {
            let list = |volume: &Volume, root: &Path| disk::list_directory(&*volume.disk, root);
            let names = self.start_operation(Path::new(""), list).wait(READ_TIMEOUT);
            names.is_ok_and(|names| names.iter().any(|name| name == INITIALIZE_FILE))
        };
        match self.check_owner() {
            Err(StoreError::EmptyMirror { .. }) if may_be_empty => {}
            Err(StoreError::File(error)) if error.is_corruption() => {}
            Err(StoreError::EmptyMirror { .. } | StoreError::File(_)) if is_requested() => {}
            result => return result,
        }
        *self.status.lock() = Status::Incomplete;
        let payload = encode(&(FormatVersion::V1, self.owner));
        let write_owner = move |volume: &Volume, path: &Path| {
            volume.reset_directories();
            volume.write_record(path, &payload)?;
            volume.remove_file(INITIALIZE_FILE.as_ref())
        };
        Ok(self.start_operation(&OWNER.build_path(&()), write_owner).wait(WRITE_TIMEOUT)?)
    }

    fn check_owner(&self) -> Result<(), StoreError> {
        let root = self.get_root().to_owned();
        let Some(payload) = self.read_record(&OWNER.build_path(&()))? else {
            return Err(StoreError::EmptyMirror { marker: root.join(INITIALIZE_FILE), root });
        };
        match decode(&payload) {
            Ok((FormatVersion::V1, owner)) if self.owner == owner => Ok(()),
            Ok((FormatVersion::V1, (network_id, address))) => {
                Err(StoreError::ForeignMirror { root, network_id, address })
            }
            Err(cause) => Err(StoreError::Format { path: root.join(OWNER.build_path(&())), cause }),
        }
    }
}

impl<T> Operation<'_, T> {
    pub fn wait(self, timeout: Duration) -> Result<T, FileError> {
        let Self { mirror, thread, result } = self;
        let result = thread.and_then(|thread| {
            result.recv_timeout(timeout).map_err(|_| {
                mirror.stalled_threads.lock().push(thread);
                io::ErrorKind::TimedOut.into()
            })
        });
        result
            .map_err(|error| FileError::new("access", &*mirror.volume.disk, "".as_ref(), &error))?
    }
}
