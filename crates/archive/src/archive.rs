//! Writes, reads and repairs the copies of a pack, and tracks which are faulty.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use bytes::Bytes;
use futures::executor::block_on;
use futures::future::join_all;
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tokio::sync::Semaphore;
use tovana_protocol::NetworkId;

use crate::backend::{Backend, BackendError, BackendResult, READ_TIMEOUT, TRANSFER_TIMEOUT};
use crate::pack::{PackBuilder, Table};
use crate::{Config, PackId};

/// Bounds the threads that a slow archive blocks, because a node's commits need the same pool.
/// Further readers fail at once.
const MAX_WAITING_READERS: usize = 64;
const MAX_CACHED_BYTES: u64 = 48 << 20;
/// A reader of consecutive blocks gets this much with one request.
const READ_AHEAD_BYTES: u64 = 2 << 20;
/// More faulty packs are recorded once these are repaired.
const MAX_RECORDED_FAULTS: usize = 64;
const CHECKSUM_MISMATCH: &str = "checksum mismatch";

#[derive(Clone, Debug, thiserror::Error)]
pub enum ArchiveError {
    #[error("{0}")]
    Config(String),
    #[error(
        "cannot read {path} in archive {location}: {cause}; check that the archive is reachable, \
         or restore the file"
    )]
    Read {
        location: String,
        path: String,
        cause: String,
        /// Every location has answered that it has no such file.
        is_absent: bool,
    },
    #[error(
        "cannot write {path} in archive {location}: {cause}; check that the archive exists, and \
         is writable and not full"
    )]
    Write { location: String, path: String, cause: String },
    #[error("cannot list the archived files: {0}")]
    Listing(String),
    #[error("the archive has more reads than it can serve in time")]
    Busy,
    #[error("archived file {0} does not have the expected format")]
    Format(PackId),
    #[error("segment {0} is not archived")]
    NotArchived(u64),
    #[error("the archive lacked intact copies of files, and is being repaired")]
    Incomplete,
}

impl ArchiveError {
    /// Whether every location has answered that it lacks the file.
    pub fn is_absent(&self) -> bool {
        matches!(self, Self::Read { is_absent: true, .. })
    }
}

/// One directory of an archive. Cheap to clone.
#[derive(Clone)]
pub struct Archive {
    shared: Arc<Shared>,
    directory: Arc<str>,
    faults: Arc<Mutex<BTreeMap<PackId, ArchiveError>>>,
    /// Set when a repair has found a file absent from a copy, which may then lack others.
    pub(crate) has_restored_file: Arc<AtomicBool>,
}

struct Shared {
    config: Config,
    network_id: NetworkId,
    data_directory: PathBuf,
    /// The copies, and then the locations that an earlier configuration or release may have used.
    /// Those are only read, and only if no copy has a file.
    backends: Vec<Backend>,
    copy_count: usize,
    /// Whether the last copy is on the mirror.
    has_mirror_copy: bool,
    is_mirror_writable: AtomicBool,
    /// The copy that was read last, so that only one read waits for a copy that has stopped.
    preferred_index: AtomicUsize,
    readers: Semaphore,
    /// A block's index, or `None` for the table.
    cache: Cache<(PackId, Option<usize>), Cached, ByteWeighter>,
}

#[derive(Clone)]
enum Cached {
    Table(Arc<Table>),
    Block(Bytes),
}

#[derive(Clone)]
struct ByteWeighter;

impl<K> Weighter<K, Cached> for ByteWeighter {
    fn weight(&self, _: &K, value: &Cached) -> u64 {
        256 + match value {
            Cached::Table(table) => 80 * table.count_blocks() as u64,
            Cached::Block(bytes) => bytes.len() as u64,
        }
    }
}

impl Archive {
    /// Opens the directory `log` in every copy: those of `config`, or else one in `data_directory`.
    /// If that makes only one, `mirror_directory` holds a second. It accesses none of them.
    pub fn open(
        config: &Config,
        network_id: NetworkId,
        data_directory: &Path,
        mirror_directory: Option<&Path>,
    ) -> Result<Self, ArchiveError> {
        config.validate()?;
        let mut backends: Vec<_> =
            config.locations.iter().map(Backend::from_location).collect::<Result<_, _>>()?;
        let mut sources = Vec::from_iter(backends.iter().filter_map(Backend::find_legacy_location));
        let list = if backends.is_empty() { &mut backends } else { &mut sources };
        list.push(Backend::from_parent(data_directory));
        let has_mirror_copy = backends.len() == 1 && mirror_directory.is_some();
        let list = if has_mirror_copy { &mut backends } else { &mut sources };
        list.extend(mirror_directory.map(Backend::from_parent));
        let copy_count = backends.len();
        backends.append(&mut sources);
        // The library admits no item that is larger than a shard.
        let mut options = quick_cache::OptionsBuilder::new();
        options.shards(2).estimated_items_capacity(1_024).weight_capacity(MAX_CACHED_BYTES);
        let options = options.build().expect("both capacities are set");
        let shared = Arc::new(Shared {
            config: config.clone(),
            network_id,
            data_directory: data_directory.to_owned(),
            backends,
            copy_count,
            has_mirror_copy,
            is_mirror_writable: AtomicBool::new(true),
            preferred_index: AtomicUsize::new(0),
            readers: Semaphore::new(MAX_WAITING_READERS),
            cache: Cache::with_options(options, ByteWeighter, <_>::default(), <_>::default()),
        });
        let (faults, has_restored_file) = Default::default();
        Ok(Self { shared, directory: "log".into(), faults, has_restored_file })
    }

    /// Returns another directory of the same copies, with no recorded fault.
    #[must_use]
    pub fn open_directory(&self, directory: &str) -> Self {
        let (faults, has_restored_file) = Default::default();
        Self { shared: self.shared.clone(), directory: directory.into(), faults, has_restored_file }
    }

    /// Returns the same directory, with no recorded fault.
    #[must_use]
    pub fn with_separate_faults(&self) -> Self {
        self.open_directory(&self.directory)
    }

    /// While `is_writable` is false, writes and repairs leave out the copy on the mirror. A
    /// [`Verifier`](crate::Verifier) fills it afterwards.
    pub fn set_mirror_writable(&self, is_writable: bool) {
        self.shared.is_mirror_writable.store(is_writable, Ordering::Relaxed);
    }

    /// Whether a file is known that no location has.
    pub fn has_absent_files(&self) -> bool {
        self.faults.lock().values().any(ArchiveError::is_absent)
    }

    /// Forgets the faults of files that no location has, and returns whether there were any. It is
    /// for an owner that recomputes such files, and may no longer name them.
    pub fn remove_absent_faults(&self) -> bool {
        self.faults.lock().extract_if(.., |_, error| error.is_absent()).count() > 0
    }

    pub fn get_config(&self) -> &Config {
        &self.shared.config
    }

    /// Fails while a copy of a file is known to be bad. It does not access the archive.
    pub fn check_faults(&self) -> Result<(), ArchiveError> {
        self.faults.lock().values().next().cloned().map_or(Ok(()), Err)
    }

    /// Makes each copy fail every request after its next `request_count`, as if the process had died.
    #[cfg(feature = "testing")]
    pub fn limit_requests(&self, request_count: u64) {
        let backends = self.shared.backends.iter();
        backends.for_each(|it| it.request_limit.store(request_count, Ordering::Relaxed));
    }

    /// Verifies every copy of the file, and replaces a bad one with a good one. Returns whether it
    /// replaced any.
    pub fn scrub_pack(&self, id: PackId) -> Result<bool, ArchiveError> {
        let scrub = async {
            let (path, mut valid_bytes, mut failures) = (self.build_path(id), None, Vec::new());
            let (copy_count, mut bad_copy_count) = (self.list_copies().len(), 0);
            for (index, backend) in self.shared.backends.iter().enumerate() {
                if index >= copy_count && valid_bytes.is_some() {
                    break;
                }
                match read_file(backend, &path, id).await {
                    Ok(bytes) => valid_bytes = Some(bytes),
                    Err(error) => failures.push((backend, error)),
                }
                if index + 1 == copy_count {
                    bad_copy_count = failures.len();
                }
            }
            let bytes = valid_bytes.ok_or_else(|| merge_failures(&path, &failures, copy_count))?;
            for (backend, error) in &failures[..bad_copy_count] {
                self.has_restored_file.fetch_or(error.is_absent, Ordering::Relaxed);
                self.write_copy(backend, id, bytes.clone()).await?;
                let error = build_read_error(backend, &path, error, false);
                tracing::warn!("repaired an archived file from another copy: {error}");
            }
            Ok(!failures.is_empty())
        };
        let result = block_on(scrub);
        match &result {
            Ok(_) => _ = self.faults.lock().remove(&id),
            Err(error) => self.record_fault(id, Clone::clone(error)),
        }
        result
    }

    /// Returns once every copy is durable, and has been read back.
    pub(crate) fn write_pack(&self, builder: PackBuilder) -> Result<PackId, ArchiveError> {
        let (id, bytes) = builder.finish();
        let writes = self.list_copies().iter().map(|it| self.write_copy(it, id, bytes.clone()));
        block_on(join_all(writes)).into_iter().collect::<Result<(), _>>()?;
        Ok(id)
    }

    pub(crate) fn delete_pack(&self, id: PackId) -> Result<(), ArchiveError> {
        let path = self.build_path(id);
        for backend in self.list_copies() {
            block_on(backend.delete_file(&path))
                .map_err(|cause| build_write_error(backend, &path, cause))?;
        }
        self.faults.lock().remove(&id);
        Ok(())
    }

    /// Lists the copies that are written now.
    fn list_copies(&self) -> &[Backend] {
        &self.shared.backends[..self.shared.copy_count - usize::from(self.is_mirror_excluded())]
    }

    pub(crate) fn is_mirror_excluded(&self) -> bool {
        self.shared.has_mirror_copy && !self.shared.is_mirror_writable.load(Ordering::Relaxed)
    }

    pub(crate) fn list_copy_names(&self) -> Vec<String> {
        self.shared.backends[..self.shared.copy_count].iter().map(Backend::to_string).collect()
    }

    pub(crate) fn get_data_directory(&self) -> &Path {
        &self.shared.data_directory
    }

    /// Whether every copy has a file of this name. Fails if a copy does not answer.
    pub(crate) fn has_file(&self, id: PackId) -> Result<bool, ArchiveError> {
        let (path, copies) = (self.build_path(id), self.list_copies());
        let results = block_on(join_all(copies.iter().map(|copy| copy.read_size(&path))));
        copies.iter().zip(results).try_fold(true, |has_file, (copy, result)| match result {
            Ok(_) => Ok(has_file),
            Err(error) if error.is_absent => Ok(false),
            Err(error) => Err(build_read_error(copy, &path, &error, false)),
        })
    }

    /// Whether every copy has the file's table and its full length. It reads no block.
    pub(crate) async fn is_complete(&self, id: PackId) -> bool {
        let path = &self.build_path(id);
        let check_copy = async |copy: &Backend| {
            let bytes = copy.read_range(path, id.get_table_range(), READ_TIMEOUT).await.ok()?;
            let table = id.verify_table(&bytes)?;
            let end = table.get_byte_range(id, 0..table.count_blocks()).end;
            (copy.read_size(path).await.ok()? >= end).then_some(())
        };
        join_all(self.list_copies().iter().map(&check_copy)).await.iter().all(Option::is_some)
    }

    /// Reads the whole file only if a copy lacks it.
    pub(crate) fn complete_pack(&self, id: PackId) -> Result<(), ArchiveError> {
        if block_on(self.is_complete(id)) { Ok(()) } else { self.scrub_pack(id).map(drop) }
    }

    pub(crate) fn list_faulty_packs(&self) -> Vec<PackId> {
        self.faults.lock().keys().copied().collect()
    }

    /// Runs `read` on the calling thread.
    pub(crate) fn wait_for_read<T>(
        &self,
        read: impl Future<Output = Result<T, ArchiveError>>,
    ) -> Result<T, ArchiveError> {
        let _permit = self.shared.readers.try_acquire().map_err(|_| ArchiveError::Busy)?;
        block_on(read)
    }

    pub(crate) async fn read_table(&self, id: PackId) -> Result<Arc<Table>, ArchiveError> {
        if let Some(Cached::Table(table)) = self.shared.cache.get(&(id, None)) {
            return Ok(table);
        }
        let verify = |bytes: Bytes| id.verify_table(&bytes);
        let table = Arc::new(self.read_range(id, id.get_table_range(), verify).await?);
        self.shared.cache.insert((id, None), Cached::Table(table.clone()));
        Ok(table)
    }

    /// Returns the decompressed block `index` of `table`.
    pub(crate) async fn read_block(
        &self,
        id: PackId,
        table: &Table,
        index: usize,
    ) -> Result<Bytes, ArchiveError> {
        let cache = &self.shared.cache;
        if let Some(Cached::Block(bytes)) = cache.get(&(id, Some(index))) {
            return Ok(bytes);
        }
        let is_sequential = index > 0 && cache.contains_key(&(id, Some(index - 1)));
        let fits_request = |end: &usize| {
            let range = table.get_byte_range(id, index..*end);
            is_sequential && range.end - range.start <= READ_AHEAD_BYTES
        };
        let end =
            (index + 2..=table.count_blocks().min(index + 16)).take_while(fits_request).last();
        let indexes = index..end.unwrap_or(index + 1);
        let verify = |bytes| table.verify_blocks(id, indexes.clone(), bytes);
        let blocks = self.read_range(id, table.get_byte_range(id, indexes.clone()), verify).await?;
        let mut content = Bytes::new();
        for (index, block) in indexes.zip(blocks).rev() {
            let decompressed =
                zstd::decode_all(&block[..]).map_err(|_| ArchiveError::Format(id))?;
            content = decompressed.into_boxed_slice().into();
            cache.insert((id, Some(index)), Cached::Block(content.clone()));
        }
        Ok(content)
    }

    /// Reads the copies in turn, until `verify` accepts one. Leaves the repair to the scrubber.
    async fn read_range<T>(
        &self,
        id: PackId,
        range: Range<u64>,
        verify: impl Fn(Bytes) -> Option<T>,
    ) -> Result<T, ArchiveError> {
        let Shared { backends, preferred_index, .. } = &*self.shared;
        let (path, copy_count) = (self.build_path(id), self.list_copies().len());
        let first_index = preferred_index.load(Ordering::Relaxed) % copy_count;
        let mut failures: Vec<(&Backend, _)> = Vec::new();
        for index in
            (first_index..copy_count).chain(0..first_index).chain(copy_count..backends.len())
        {
            let result = backends[index].read_range(&path, range.clone(), READ_TIMEOUT).await;
            match result.and_then(|bytes| Ok(verify(bytes).ok_or(CHECKSUM_MISMATCH)?)) {
                Ok(value) => {
                    if let Some((backend, error)) = failures.first() {
                        self.record_fault(id, build_read_error(backend, &path, error, false));
                    }
                    preferred_index.store(index, Ordering::Relaxed);
                    return Ok(value);
                }
                Err(error) => failures.push((&backends[index], error)),
            }
        }
        let error = merge_failures(&path, &failures, copy_count);
        self.record_fault(id, error.clone());
        Err(error)
    }

    async fn write_copy(
        &self,
        backend: &Backend,
        id: PackId,
        bytes: Bytes,
    ) -> Result<(), ArchiveError> {
        let path = self.build_path(id);
        let to_error = |cause| build_write_error(backend, &path, cause);
        backend.write_file(&path, bytes.clone(), false).await.map_err(to_error)?;
        if read_file(backend, &path, id).await.is_err() {
            backend.write_file(&path, bytes, true).await.map_err(to_error)?;
            read_file(backend, &path, id).await.map_err(to_error)?;
        }
        Ok(())
    }

    fn record_fault(&self, id: PackId, error: ArchiveError) {
        let mut faults = self.faults.lock();
        if faults.len() < MAX_RECORDED_FAULTS || faults.contains_key(&id) {
            faults.insert(id, error);
        }
    }

    fn build_path(&self, id: PackId) -> String {
        format!("{}/{}/{id}", self.shared.network_id, self.directory)
    }
}

/// Reads and verifies one whole copy, past the cache.
async fn read_file(backend: &Backend, path: &str, id: PackId) -> BackendResult<Bytes> {
    let table_bytes = backend.read_range(path, id.get_table_range(), READ_TIMEOUT).await?;
    let table = id.verify_table(&table_bytes).ok_or(CHECKSUM_MISMATCH)?;
    let indexes = 0..table.count_blocks();
    let range = table.get_byte_range(id, indexes.clone());
    let body = backend.read_range(path, range, TRANSFER_TIMEOUT).await?;
    table.verify_blocks(id, indexes, body.clone()).ok_or(CHECKSUM_MISMATCH)?;
    Ok([table_bytes, body].concat().into())
}

fn build_read_error(
    backend: &Backend,
    path: &str,
    error: &BackendError,
    is_absent: bool,
) -> ArchiveError {
    let (location, path, cause) = (backend.to_string(), path.to_owned(), error.cause.clone());
    ArchiveError::Read { location, path, cause, is_absent }
}

/// Describes the failures of all locations, of which the first is a copy. It prefers one that says
/// more than that the file is absent.
fn merge_failures(
    path: &str,
    failures: &[(&Backend, BackendError)],
    copy_count: usize,
) -> ArchiveError {
    let copies = &failures[..copy_count];
    let (backend, error) = copies.iter().find(|(_, error)| !error.is_absent).unwrap_or(&copies[0]);
    build_read_error(backend, path, error, failures.iter().all(|(_, error)| error.is_absent))
}

fn build_write_error(backend: &Backend, path: &str, error: BackendError) -> ArchiveError {
    ArchiveError::Write { location: backend.to_string(), path: path.to_owned(), cause: error.cause }
}
