//! Continues from a state that other nodes vouch for, and verifies it afterwards.
//!
//! Each adopted state leaves an empty file named `HEIGHT-DIGEST`, which is durable before anything
//! that derives from the state. It is removed once a replay from genesis has reached that digest.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use tovana_protocol::{BaseHeight, Digest};
use tovana_storage::disk::{self, Disk, FileError};

use super::{History, Interval};
use crate::snapshots::{Kind, SnapshotId, THINNING_FACTOR};
use crate::{HeightResult, HistoryError, Position, State};

const DIRECTORY: &str = "adopted";

pub(super) struct Adoptions {
    disk: Arc<dyn Disk>,
    /// The digest of each adopted state that is not verified yet.
    digests: Mutex<BTreeMap<BaseHeight, Digest>>,
    /// The newest state that descends from genesis, once a replay has loaded it.
    verified_state: Mutex<Option<State>>,
    /// The work since the last snapshot of `verified_state`. Its lock admits one writer.
    unsaved_step_count: Mutex<u64>,
}

impl Adoptions {
    pub fn open(disk: Arc<dyn Disk>) -> Result<Self, FileError> {
        let parse_name = |name: &String| {
            let (height, digest) = name.split_once('-')?;
            Some((height.parse().ok()?, digest.parse().ok()?))
        };
        let names = disk::list_directory(&*disk, DIRECTORY.as_ref())?;
        let digests = Mutex::new(names.iter().filter_map(parse_name).collect());
        Ok(Self {
            disk,
            digests,
            verified_state: Mutex::default(),
            unsaved_step_count: Mutex::default(),
        })
    }

    fn insert_digest(&self, height: BaseHeight, digest: Digest) -> Result<(), FileError> {
        disk::create_directory(&*self.disk, DIRECTORY.as_ref())?;
        disk::replace_file(&*self.disk, &build_path(height, digest), |_| Ok(()))?;
        self.digests.lock().insert(height, digest);
        Ok(())
    }

    fn remove_digests(&self, max_height: BaseHeight) -> Result<(), FileError> {
        let digests = self.digests.lock().clone();
        for (&height, &digest) in digests.range(..=max_height) {
            disk::remove_file(&*self.disk, &build_path(height, digest))?;
            self.digests.lock().remove(&height);
        }
        Ok(())
    }
}

impl History {
    /// Returns the height of the newest adopted state, until this node has verified it.
    pub fn get_adopted_height(&self) -> Option<BaseHeight> {
        self.adoptions.digests.lock().keys().next_back().copied()
    }

    /// Makes `state` the head. `results` are those of every height up to it, from height 0 on.
    /// Returns `false`, and changes nothing, if the head has reached that height by itself.
    pub fn adopt_state(
        &self,
        mut state: State,
        results: &[HeightResult],
    ) -> Result<bool, HistoryError> {
        let mut unsaved_step_count = self.unsaved_step_count.lock();
        let (head_height, height) = (self.get_head().get_height(), state.get_height());
        assert_eq!(results.get(height.0 as usize), Some(&HeightResult::from_state(&state)));
        if head_height >= height {
            return Ok(false);
        }
        self.adoptions.insert_digest(height, state.compute_digest())?;
        for index in head_height.next().0..=height.0 {
            self.results.insert_result(BaseHeight(index), results[index as usize]);
        }
        self.prepare_snapshot(&mut state);
        self.save_head(&state, Kind::Archived)?;
        *unsaved_step_count = 0;
        self.replace_head(state);
        Ok(true)
    }

    /// Returns the height of [`Self::load_verified_state`], without loading it.
    pub fn get_verified_height(&self) -> BaseHeight {
        if self.get_adopted_height().is_none() {
            return self.get_head().get_height();
        }
        let loaded = self.adoptions.verified_state.lock().as_ref().map(State::get_height);
        loaded.or_else(|| Some(self.list_verified_snapshots().next()?.0.height)).unwrap_or_default()
    }

    /// Returns the newest state that descends from genesis by this node's own execution.
    pub fn load_verified_state(&self) -> Result<State, HistoryError> {
        let _writer = self.adoptions.unsaved_step_count.lock();
        self.find_verified_state()
    }

    /// The caller holds the writer's lock.
    fn find_verified_state(&self) -> Result<State, HistoryError> {
        if self.get_adopted_height().is_none() {
            return Ok(self.get_head());
        } else if let Some(state) = self.adoptions.verified_state.lock().clone() {
            return Ok(state);
        }
        let head = self.get_head();
        let load = |id| self.snapshots.load(id, &head.settlement.ledger);
        let stored = self.list_verified_snapshots().find_map(load);
        let state = stored.map_or_else(|| (self.load_genesis)(), Ok)?;
        Ok(self.adoptions.verified_state.lock().insert(state).clone())
    }

    /// Newest first. A disputed snapshot may descend from a peer's state.
    fn list_verified_snapshots(&self) -> impl Iterator<Item = SnapshotId> {
        let end = self.adoptions.digests.lock().keys().next().copied();
        self.snapshots.list_ids().into_iter().rev().filter(move |(position, kind)| {
            *kind != Kind::Disputed && position.is_end() && Some(position.height) < end
        })
    }

    /// Continues the verified state with `interval`, and compares each height with the adopted one.
    pub(super) fn verify_interval(&self, interval: Interval) -> Result<bool, HistoryError> {
        let mut unsaved_step_count = self.adoptions.unsaved_step_count.lock();
        let Some(results) = interval.list_results_after(&self.find_verified_state()?) else {
            return Ok(false);
        };
        // Another call has finished the verification, and the head is no longer this one's to move.
        let Some(adopted_height) = self.get_adopted_height() else { return Ok(false) };
        let digests = self.adoptions.digests.lock().clone();
        for (height, result) in results {
            if self.results.get(height).is_some_and(|stored| stored != result)
                || digests.get(&height).is_some_and(|digest| *digest != result.digest)
            {
                return Err(HistoryError::FalseAdoption { adopted_height, height });
            }
            *unsaved_step_count += result.count_work();
        }
        let state = interval.into_state();
        if *unsaved_step_count >= self.get_transfer_interval() {
            self.snapshots.save(&state, Kind::Archived)?;
            *unsaved_step_count = 0;
        }
        let height = state.get_height();
        let _previous = self.adoptions.verified_state.lock().replace(state);
        self.adoptions.remove_digests(height)?;
        self.adoptions.verified_state.lock().take_if(|_| height >= adopted_height);
        Ok(true)
    }

    /// Returns the result of a state that must come from a peer before a replay to `target`, because
    /// this node has skipped the heights before it and has no state near it.
    pub(super) fn find_remote_start(&self, target: Position) -> Option<(BaseHeight, HeightResult)> {
        let height = BaseHeight(target.height.0.checked_sub(u32::from(!target.is_end()))?);
        if self.get_adopted_height()? <= height || height <= self.get_verified_height() {
            return None;
        }
        let saved = self.snapshots.list_ids().into_iter().map(|(position, _)| position);
        let cached = self.find_in_memory(target).map(|state| state.get_position());
        let nearest = saved.chain(cached).filter(|position| *position <= target).max();
        let heights = nearest.map_or(0, |position| position.height.0) + 1..=height.0;
        let results = heights.filter_map(|height| self.results.get(BaseHeight(height)));
        let max_work =
            self.get_snapshot_interval(&self.get_head()).saturating_mul(THINNING_FACTOR as u64);
        let is_far = results.map(HeightResult::count_work).sum::<u64>() > max_work;
        is_far.then_some((height, self.results.get(height)?))
    }
}

fn build_path(height: BaseHeight, digest: Digest) -> PathBuf {
    Path::new(DIRECTORY).join(format!("{height}-{digest}"))
}
