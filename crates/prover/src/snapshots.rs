//! The directory of snapshots, each named `HEIGHT-STEPS.KIND`.
//!
//! Reading a snapshot verifies it against its state digest. Every one can be recomputed, so an
//! unreadable one is skipped. A snapshot of the head is a delta, which needs the [`ColdStores`].

use std::collections::BTreeMap;
use std::io::{self, BufReader};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use tovana_protocol::BaseHeight;
use tovana_state::{SnapshotForm, Tree};
use tovana_storage::disk::{self, Disk, FileError};

use crate::thread_pool::run_on_pool;
use crate::{ColdStores, Position, State};

const DIRECTORY: &str = "snapshots";
/// The newest snapshots are all kept.
const RECENT_COUNT: usize = 32;
/// Of the older ones, one in this many is kept. It sets both the longest replay for a move, and the
/// size of the archived snapshots (journal/joining.md).
pub(crate) const THINNING_FACTOR: usize = 4;
/// The memory holds only a few states, so each of forty games needs its own on disk, and a later one.
const MAX_DISPUTED_COUNT: usize = 96;
const READ_BUFFER_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    Recent,
    /// Has survived thinning.
    Archived,
    /// The one snapshot from which a restart knows every verdict that a game has read.
    Verdict,
    /// The start of the steps that a game has narrowed down to.
    Disputed,
}

pub(crate) type SnapshotId = (Position, Kind);

pub(crate) struct Snapshots {
    disk: Arc<dyn Disk>,
    /// Empty, and attached to the store of settlement's records.
    related_records: Tree,
    /// With the order in which this process saved them.
    files: Mutex<BTreeMap<SnapshotId, u64>>,
    /// Its lock admits one writer.
    save_count: Mutex<u64>,
}

impl Kind {
    const ALL: [Self; 4] = [Self::Recent, Self::Archived, Self::Verdict, Self::Disputed];

    fn get_extension(self) -> &'static str {
        match self {
            Self::Recent => "snapshot",
            Self::Archived => "archived",
            Self::Verdict => "verdict",
            Self::Disputed => "disputed",
        }
    }
}

impl Snapshots {
    pub fn open(disk: Arc<dyn Disk>, cold_stores: &ColdStores) -> Result<Self, FileError> {
        let mut files = BTreeMap::new();
        for name in disk::list_directory(&*disk, DIRECTORY.as_ref())? {
            match parse_name(&name) {
                Some(id) => _ = files.insert(id, 0),
                // A process was killed while it wrote this file.
                None => _ = disk.remove_file(&Path::new(DIRECTORY).join(name)),
            }
        }
        let [_, related_records] = cold_stores.create_trees();
        Ok(Self { disk, related_records, files: Mutex::new(files), save_count: Mutex::new(0) })
    }

    pub fn save(&self, state: &State, kind: Kind) -> Result<(), FileError> {
        let (id, mut save_count) = ((state.get_position(), kind), self.save_count.lock());
        disk::create_directory(&*self.disk, DIRECTORY.as_ref())?;
        self.write_file(id, state)?;
        *save_count += 1;
        self.files.lock().insert(id, *save_count);
        match kind {
            Kind::Recent => self.thin_recent_snapshots(state),
            Kind::Archived => Ok(()),
            Kind::Verdict => self.retain_last_saved(kind, 1),
            Kind::Disputed => self.retain_last_saved(kind, MAX_DISPUTED_COUNT),
        }
    }

    /// Returns the snapshots in ascending order of position.
    pub fn list_ids(&self) -> Vec<SnapshotId> {
        self.files.lock().keys().copied().collect()
    }

    /// Returns the newest readable snapshot whose position passes `is_usable`.
    pub fn load_newest(
        &self,
        related_ledger: &Tree,
        is_usable: impl Fn(Position) -> bool,
    ) -> Option<State> {
        let mut usable = self.list_ids().into_iter().rev().filter(|id| is_usable(id.0));
        usable.find_map(|id| self.load(id, related_ledger))
    }

    pub fn load(&self, id: SnapshotId, related_ledger: &Tree) -> Option<State> {
        let path = build_path(id);
        let read = || {
            let file = BufReader::with_capacity(READ_BUFFER_BYTES, self.disk.open_file(&path)?);
            let state = run_on_pool(|| {
                State::read_snapshot(file, [related_ledger, &self.related_records])
            })?;
            // The state digest does not cover the step count.
            match state.get_position() {
                position if position == id.0 => Ok(state),
                position => Err(io::Error::other(format!("it holds the state at {position:?}"))),
            }
        };
        let describe = |error| FileError::new("read", &*self.disk, &path, &error);
        read().map_err(|error| tracing::warn!("skipping a snapshot: {}", describe(error))).ok()
    }

    /// An archived snapshot is rarely loaded, and its stubs would be three quarters of its size.
    fn write_file(&self, id: SnapshotId, state: &State) -> Result<(), FileError> {
        let form =
            if id.1 == Kind::Archived { SnapshotForm::CompactDelta } else { SnapshotForm::Delta };
        disk::replace_file(&*self.disk, &build_path(id), |file| state.write_snapshot(form, file))
    }

    fn remove(&self, id: SnapshotId) -> Result<(), FileError> {
        disk::remove_file(&*self.disk, &build_path(id))?;
        self.files.lock().remove(&id);
        Ok(())
    }

    fn list_kind(&self, kind: Kind) -> Vec<SnapshotId> {
        self.list_ids().into_iter().filter(|id| id.1 == kind).collect()
    }

    pub fn retain_last_saved(&self, kind: Kind, count: usize) -> Result<(), FileError> {
        let mut ids = self.list_kind(kind);
        ids.sort_by_cached_key(|id| self.files.lock()[id]);
        ids.into_iter().rev().skip(count).try_for_each(|id| self.remove(id))
    }

    fn thin_recent_snapshots(&self, head: &State) -> Result<(), FileError> {
        let recent = self.list_kind(Kind::Recent);
        if recent.len() >= RECENT_COUNT + THINNING_FACTOR
            && let [removed @ .., kept] = &recent[..THINNING_FACTOR]
        {
            let (path, archived) = (build_path(*kept), (kept.0, Kind::Archived));
            if head.settlement.ledger.has_cold_records()
                && let Some(state) = self.load(*kept, &head.settlement.ledger)
            {
                self.write_file(archived, &state)?;
                self.files.lock().insert(archived, 0);
                return recent[..THINNING_FACTOR].iter().try_for_each(|id| self.remove(*id));
            }
            let result = self.disk.rename_file(&path, &build_path(archived));
            // Also after an error, so that a deleted file cannot stop thinning for good.
            self.files.lock().remove(kept);
            result.map_err(|error| FileError::new("rename", &*self.disk, &path, &error))?;
            self.files.lock().insert(archived, 0);
            removed.iter().try_for_each(|id| self.remove(*id))?;
        }
        Ok(())
    }
}

fn build_path((Position { height, step_count }, kind): SnapshotId) -> PathBuf {
    Path::new(DIRECTORY).join(format!("{height}-{step_count:x}.{}", kind.get_extension()))
}

fn parse_name(name: &str) -> Option<SnapshotId> {
    let (stem, extension) = name.split_once('.')?;
    let (height, step_count) = stem.split_once('-')?;
    let position = Position {
        height: height.parse::<BaseHeight>().ok()?,
        step_count: u64::from_str_radix(step_count, 16).ok()?,
    };
    Some((position, Kind::ALL.into_iter().find(|kind| kind.get_extension() == extension)?))
}
