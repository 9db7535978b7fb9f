//! A seeded disk in memory, with the failure modes of Linux.

use std::collections::BTreeMap;
use std::io::{self, Cursor, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Disk, DiskFile};

/// The probability that one operation of each kind fails.
#[derive(Clone, Copy, Debug, Default)]
pub struct FailureRates {
    pub read: f64,
    /// A read succeeds, with one bit flipped.
    pub corrupt_read: f64,
    pub write: f64,
    pub sync: f64,
}

impl FailureRates {
    pub fn from_uniform_rate(rate: f64) -> Self {
        Self { read: rate, corrupt_read: rate, write: rate, sync: rate }
    }
}

/// Clones share one disk.
#[derive(Clone)]
pub struct MemoryDisk {
    root: PathBuf,
    state: Arc<Mutex<State>>,
}

struct State {
    rng: ChaCha8Rng,
    rates: FailureRates,
    namespace: Namespace,
    unmounted_namespace: Option<Namespace>,
}

#[derive(Default)]
struct Namespace {
    visible: BTreeMap<PathBuf, Entry>,
    durable: BTreeMap<PathBuf, Entry>,
}

#[derive(Clone)]
enum Entry {
    Directory,
    File(Arc<Mutex<Inode>>),
}

#[derive(Default)]
struct Inode {
    /// What reads return, from the page cache.
    visible: Vec<u8>,
    /// What survives a power loss. Only the bytes of `visible` past its end are dirty.
    durable: Vec<u8>,
}

struct MemoryFile {
    state: Arc<Mutex<State>>,
    inode: Arc<Mutex<Inode>>,
}

impl MemoryDisk {
    pub fn new(seed: u64) -> Self {
        let state = State {
            rng: ChaCha8Rng::seed_from_u64(seed),
            rates: FailureRates::default(),
            namespace: Namespace::default(),
            unmounted_namespace: None,
        };
        Self { root: format!("memory-{seed}").into(), state: Arc::new(Mutex::new(state)) }
    }

    pub fn set_failure_rates(&self, rates: FailureRates) {
        self.state.lock().rates = rates;
    }

    /// Drops all file content that is not synced, and each directory change that is not synced
    /// with a probability of one half.
    pub fn lose_power(&self) {
        let State { rng, namespace: Namespace { visible, durable }, .. } = &mut *self.state.lock();
        durable.retain(|path, _| visible.contains_key(path) || rng.random());
        durable.extend(std::mem::take(visible).into_iter().filter(|_| rng.random()));
        for (path, entry) in std::mem::take(durable) {
            if let Entry::File(inode) = &entry {
                let inode = &mut *inode.lock();
                inode.visible.clone_from(&inode.durable);
            }
            if has_parent(visible, &path) {
                visible.insert(path, entry);
            }
        }
        durable.clone_from(visible);
    }

    /// Leaves an empty, writable mount point.
    pub fn unmount(&self) {
        let state = &mut *self.state.lock();
        let namespace = std::mem::take(&mut state.namespace);
        state.unmounted_namespace.get_or_insert(namespace);
    }

    /// Hides whatever was written to the mount point.
    pub fn mount(&self) {
        let state = &mut *self.state.lock();
        if let Some(namespace) = state.unmounted_namespace.take() {
            state.namespace = namespace;
        }
    }

    pub fn erase(&self) {
        self.state.lock().namespace = Namespace::default();
    }

    /// Blocks every operation until the result is dropped.
    pub fn stall(&self) -> impl Sized {
        self.state.lock()
    }

    pub fn list_files(&self) -> Vec<PathBuf> {
        let state = self.state.lock();
        let entries = state.namespace.visible.iter();
        let files = entries.filter(|(_, entry)| matches!(entry, Entry::File(_)));
        files.map(|(path, _)| path.clone()).collect()
    }

    /// Durably flips a random bit of the file, or truncates it at a random length.
    pub fn corrupt_file(&self, path: &Path) -> io::Result<()> {
        let state = &mut *self.state.lock();
        let inode = state.get_inode(path)?;
        let Inode { visible, durable } = &mut *inode.lock();
        match state.rng.random() {
            true => flip_bit(&mut state.rng, visible),
            false => visible.truncate(state.rng.random_range(0..visible.len().max(1))),
        }
        durable.clone_from(visible);
        Ok(())
    }
}

fn flip_bit(rng: &mut ChaCha8Rng, bytes: &mut [u8]) {
    if !bytes.is_empty() {
        bytes[rng.random_range(0..bytes.len())] ^= 1 << rng.random_range(0..8);
    }
}

fn has_parent(entries: &BTreeMap<PathBuf, Entry>, path: &Path) -> bool {
    path.parent().is_some_and(|parent| {
        parent.as_os_str().is_empty() || matches!(entries.get(parent), Some(Entry::Directory))
    })
}

impl State {
    fn inject_failure(&mut self, get_rate: fn(FailureRates) -> f64) -> io::Result<()> {
        match self.rng.random_bool(get_rate(self.rates)) {
            true => Err(io::Error::other("injected I/O error")),
            false => Ok(()),
        }
    }

    fn get_inode(&self, path: &Path) -> io::Result<Arc<Mutex<Inode>>> {
        match self.namespace.visible.get(path) {
            Some(Entry::File(inode)) => Ok(inode.clone()),
            _ => Err(ErrorKind::NotFound.into()),
        }
    }

    fn insert_entry(&mut self, path: &Path, entry: Entry) -> io::Result<()> {
        self.inject_failure(|rates| rates.write)?;
        if !has_parent(&self.namespace.visible, path) {
            return Err(ErrorKind::NotFound.into());
        }
        self.namespace.visible.insert(path.to_owned(), entry);
        Ok(())
    }
}

impl Disk for MemoryDisk {
    fn get_root(&self) -> &Path {
        &self.root
    }

    fn open_file(&self, path: &Path) -> io::Result<Box<dyn Read + Send>> {
        let state = &mut *self.state.lock();
        state.inject_failure(|rates| rates.read)?;
        let mut bytes = state.get_inode(path)?.lock().visible.clone();
        if state.rng.random_bool(state.rates.corrupt_read) {
            flip_bit(&mut state.rng, &mut bytes);
        }
        Ok(Box::new(Cursor::new(bytes)))
    }

    fn create_file(&self, path: &Path) -> io::Result<Box<dyn DiskFile>> {
        let inode = Arc::<Mutex<Inode>>::default();
        self.state.lock().insert_entry(path, Entry::File(inode.clone()))?;
        Ok(Box::new(MemoryFile { state: self.state.clone(), inode }))
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        let state = &mut *self.state.lock();
        state.insert_entry(destination, Entry::File(state.get_inode(source)?))?;
        state.namespace.visible.remove(source);
        Ok(())
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        let mut state = self.state.lock();
        state.inject_failure(|rates| rates.write)?;
        state.namespace.visible.remove(path);
        Ok(())
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.state.lock().insert_entry(path, Entry::Directory)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let mut state = self.state.lock();
        state.inject_failure(|rates| rates.read)?;
        let children = state.namespace.visible.keys().filter(|child| child.parent() == Some(path));
        Ok(children.filter_map(|child| Some(child.file_name()?.to_str()?.to_owned())).collect())
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        let mut state = self.state.lock();
        state.inject_failure(|rates| rates.sync)?;
        let Namespace { visible, durable } = &mut state.namespace;
        durable.retain(|child, _| child.parent() != Some(path));
        let children = visible.iter().filter(|(child, _)| child.parent() == Some(path));
        durable.extend(children.map(|(child, entry)| (child.clone(), entry.clone())));
        Ok(())
    }
}

impl Write for MemoryFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.state.lock().inject_failure(|rates| rates.write)?;
        self.inode.lock().visible.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl DiskFile for MemoryFile {
    /// After a failure the dirty bytes stay readable, but no later sync writes them.
    fn sync(&mut self) -> io::Result<()> {
        let result = self.state.lock().inject_failure(|rates| rates.sync);
        let Inode { visible, durable } = &mut *self.inode.lock();
        match result {
            Ok(()) => durable.extend_from_slice(&visible[durable.len()..]),
            Err(_) => durable.resize(visible.len(), 0),
        }
        result
    }
}
