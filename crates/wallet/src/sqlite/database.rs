//! A SQLite file with group commit, which any number of processes and threads may use.

use std::fs::{DirBuilder, File};
use std::os::unix::fs::{DirBuilderExt as _, OpenOptionsExt as _};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use parking_lot::Mutex;
use rusqlite::{Connection, TransactionBehavior};

use super::locks::FileLock;
use crate::StoreError;

const LOCK_DIRECTORY_NAME: &str = "locks";
const BUSY_TIMEOUT: Duration = Duration::from_secs(60);
const CACHED_STATEMENT_COUNT: usize = 64;

type Read = Box<dyn FnOnce(&Connection) + Send>;
type Write = Box<dyn FnOnce(&Connection) -> Result<(), StoreError> + Send>;
/// The `bool` is whether it needs a sync.
type QueuedWrite = ((Write, bool), oneshot::Sender<Result<(), StoreError>>);

/// Clones share their connections. Its calls need a Tokio runtime.
#[derive(Clone)]
pub struct Database(Arc<Connections>);

struct Connections {
    lock_directory: PathBuf,
    reader: Mutex<Connection>,
    /// Reads that wait for the connection share one blocking task, in place of a thread each.
    read_queue: Mutex<Vec<Read>>,
    writer: Mutex<Connection>,
    /// Writes that wait during another's sync share the next one.
    write_queue: Mutex<Vec<QueuedWrite>>,
    /// It is the last field, so it is dropped after the connections.
    _wal_file: WalFile,
}

/// Leaves an empty WAL file where SQLite has deleted its own. A backup of the directory then has
/// one, and replaces that of a later crash, which SQLite would apply to the older database.
struct WalFile(PathBuf);

impl Drop for WalFile {
    fn drop(&mut self) {
        // The file exists while another connection is open.
        File::options().write(true).create_new(true).mode(0o600).open(&self.0).ok();
    }
}

impl Database {
    /// Creates what is missing, readable only by its owner. A new file gets `schema`, and any other
    /// must have `format_version`.
    pub fn open(
        directory: &Path,
        file_name: &str,
        format_version: u32,
        schema: &str,
    ) -> Result<Self, StoreError> {
        let path = directory.join(file_name);
        let add_path = |StoreError(cause)| StoreError(format!("{}: {cause}", path.display()));
        let connections = Connections::open(directory, file_name, format_version, schema);
        Ok(Self(connections.map_err(add_path)?.into()))
    }

    /// Runs `read` on a blocking thread. It sees only committed writes.
    pub async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Connection) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, StoreError> {
        let (sender, result) = oneshot::channel();
        // The caller may have dropped its future.
        let read = move |connection: &Connection| drop(sender.send(read(connection)));
        if push_item(&self.0.read_queue, Box::new(read)) {
            let connections = self.0.clone();
            tokio::task::spawn_blocking(move || connections.run_reads());
        }
        result.await?
    }

    /// Runs `write` in a transaction, and returns once that is durable. An error of `write` also
    /// fails the writes that share the transaction.
    pub async fn write<T: Send + 'static>(
        &self,
        write: impl FnOnce(&Connection) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, StoreError> {
        self.queue_write(true, write).await
    }

    /// Unless `needs_sync`, a power loss can undo the write until the next sync or checkpoint.
    pub(super) async fn queue_write<T: Send + 'static>(
        &self,
        needs_sync: bool,
        write: impl FnOnce(&Connection) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, StoreError> {
        let ((value_sender, value), (commit_sender, commit)) =
            (oneshot::channel(), oneshot::channel());
        let write = move |connection: &Connection| {
            // The caller may have dropped its future.
            write(connection).map(|value| drop(value_sender.send(value)))
        };
        if push_item(&self.0.write_queue, ((Box::new(write), needs_sync), commit_sender)) {
            let connections = self.0.clone();
            tokio::task::spawn_blocking(move || connections.commit_queue());
        }
        commit.await??;
        Ok(value.await?)
    }

    pub(super) fn read_blocking<T>(&self, read: impl FnOnce(&Connection) -> T) -> T {
        read(&self.0.reader.lock())
    }

    pub(super) fn get_lock_directory(&self) -> &Path {
        &self.0.lock_directory
    }
}

impl Connections {
    fn open(
        directory: &Path,
        file_name: &str,
        format_version: u32,
        schema: &str,
    ) -> Result<Self, StoreError> {
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(directory.join(LOCK_DIRECTORY_NAME))?;
        let directory = directory.canonicalize()?;
        let (path, lock_directory) =
            (directory.join(file_name), directory.join(LOCK_DIRECTORY_NAME));
        // SQLite does not wait for another connection while it changes the journal mode.
        let _lock = loop {
            match FileLock::try_acquire(&lock_directory, "database")? {
                Some(lock) => break lock,
                None => std::thread::sleep(Duration::from_millis(5)),
            }
        };
        // Closing any descriptor of an open database would release SQLite's locks.
        if !path.try_exists()? {
            File::options().write(true).create_new(true).mode(0o600).open(&path)?;
            for directory in directory.ancestors().take(2) {
                File::open(directory)?.sync_all()?;
            }
        }
        let connect = || {
            let connection = Connection::open(&path)?;
            connection.busy_timeout(BUSY_TIMEOUT)?;
            connection.set_prepared_statement_cache_capacity(CACHED_STATEMENT_COUNT);
            connection.execute_batch("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL")?;
            Ok::<_, StoreError>(connection)
        };
        let writer = connect()?;
        match writer.pragma_query_value(None, "user_version", |row| row.get::<_, u32>(0))? {
            0 => writer.execute_batch(&format!(
                "BEGIN; {schema} PRAGMA user_version = {format_version}; COMMIT"
            ))?,
            version if version == format_version => {}
            version => {
                return Err(StoreError(format!(
                    "the format version is {version}; expected {format_version}"
                )));
            }
        }
        Ok(Self {
            lock_directory,
            reader: connect()?.into(),
            writer: writer.into(),
            read_queue: Mutex::default(),
            write_queue: Mutex::default(),
            _wal_file: WalFile(directory.join(format!("{file_name}-wal"))),
        })
    }

    fn run_reads(&self) {
        let reader = self.reader.lock();
        let reads = std::mem::take(&mut *self.read_queue.lock());
        reads.into_iter().for_each(|read| read(&reader));
    }

    fn commit_queue(&self) {
        let mut writer = self.writer.lock();
        let (writes, senders): (Vec<_>, Vec<_>) =
            std::mem::take(&mut *self.write_queue.lock()).into_iter().unzip();
        let commit = || {
            let needs_sync = writes.iter().any(|(_, needs_sync)| *needs_sync);
            writer.pragma_update(
                None,
                "synchronous",
                if needs_sync { "FULL" } else { "NORMAL" },
            )?;
            let transaction = writer.transaction_with_behavior(TransactionBehavior::Immediate)?;
            writes.into_iter().try_for_each(|(write, _)| write(&transaction))?;
            Ok(transaction.commit()?)
        };
        let result: Result<(), StoreError> = commit();
        for sender in senders {
            // The caller may have dropped its future.
            sender.send(result.clone()).ok();
        }
    }
}

/// Returns whether `queue` was empty, so that no task is about to take its items.
fn push_item<T>(queue: &Mutex<Vec<T>>, item: T) -> bool {
    let mut queue = queue.lock();
    queue.push(item);
    queue.len() == 1
}

macro_rules! convert_errors {
    ($($source:ty),*) => {$(
        impl From<$source> for StoreError {
            fn from(error: $source) -> Self {
                Self(error.to_string())
            }
        }
    )*};
}

convert_errors!(rusqlite::Error, serde_json::Error, std::io::Error, oneshot::Canceled);
