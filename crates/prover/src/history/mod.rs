//! The trace that this node has executed, and access to any state in it.

mod adoption;
mod eviction;
mod intervals;
mod maintenance;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use tovana_protocol::{BaseHeight, Digest};
use tovana_state::Tree;
use tovana_storage::disk::{Disk, FileError};

use self::adoption::Adoptions;
pub use self::intervals::Interval;
use self::maintenance::Maintenance;
use crate::answers::Answers;
use crate::results::{HeightResult, Results};
use crate::snapshots::{Kind, Snapshots, THINNING_FACTOR};
use crate::state_cache::StateCache;
use crate::{Archive, ColdStores, HistoryError, Position, State};

/// The least number of steps between two snapshots, which bound a replay.
const MIN_SNAPSHOT_INTERVAL: u64 = 1 << 19;
/// The most execution time between two snapshots of finished heights.
const MAX_UNSAVED_DURATION: Duration = Duration::from_secs(30);
/// Six states of 2,000,000 accounts that share only their keys.
const MAX_CACHED_BYTES: usize = 512 << 20;
/// Each may copy a whole state.
const MAX_CONCURRENT_REPLAYS: usize = 4;

/// Rebuilds the state after base block 0. It needs no snapshot and no permanent copy in memory.
pub type GenesisLoader = Box<dyn Fn() -> Result<State, HistoryError> + Send + Sync>;

pub struct History {
    archive: Arc<dyn Archive>,
    load_genesis: GenesisLoader,
    cold_stores: ColdStores,
    snapshots: Snapshots,
    snapshot_interval: Mutex<Option<u64>>,
    results: Results,
    pub(crate) answers: Answers,
    adoptions: Adoptions,
    maintenance: Maintenance,
    /// Settlement goes on without a snapshot that it cannot write, and the next scrub reports it.
    last_save_result: Mutex<Result<(), FileError>>,
    last_eviction_error: Mutex<Option<Arc<std::io::Error>>>,
    /// The state after the last finished height.
    head: Mutex<State>,
    /// The work since the last snapshot of a finished height. Its lock admits one writer.
    unsaved_step_count: Mutex<u64>,
    replayed_states: Mutex<StateCache>,
    replay_permits: [Mutex<()>; MAX_CONCURRENT_REPLAYS],
    /// Spreads the waiting replays over the permits.
    replay_turn: AtomicUsize,
    load_lock: Mutex<()>,
}

impl History {
    /// Resumes from the newest snapshot of a finished height, or else from genesis.
    pub fn open(
        disk: Arc<dyn Disk>,
        archive: Arc<dyn Archive>,
        load_genesis: GenesisLoader,
        cold_stores: ColdStores,
    ) -> Result<Self, HistoryError> {
        let stores = cold_stores.clone();
        let load_genesis = Box::new(move || Ok(stores.attach_state(load_genesis()?)));
        let snapshots = Snapshots::open(disk.clone(), &cold_stores)?;
        let [empty_ledger, _] = cold_stores.create_trees();
        let results = Results::open(disk.clone());
        let head = match snapshots.load_newest(&empty_ledger, |position| position.is_end()) {
            Some(state) => state,
            None => load_genesis().inspect(|state| _ = results.insert(state))?,
        };
        Ok(Self {
            archive,
            load_genesis,
            cold_stores,
            snapshots,
            snapshot_interval: Mutex::default(),
            results,
            adoptions: Adoptions::open(disk.clone())?,
            answers: Answers::open(disk),
            maintenance: Maintenance::default(),
            last_save_result: Mutex::new(Ok(())),
            last_eviction_error: Mutex::default(),
            head: Mutex::new(head),
            unsaved_step_count: Mutex::new(0),
            replayed_states: Mutex::new(StateCache::new(MAX_CACHED_BYTES)),
            replay_permits: Default::default(),
            replay_turn: AtomicUsize::new(0),
            load_lock: Mutex::default(),
        })
    }

    /// A shorter interval makes a replay faster and takes more disk.
    pub fn set_snapshot_interval(&self, step_count: u64) {
        *self.snapshot_interval.lock() = Some(step_count.max(1));
    }

    #[must_use]
    pub fn with_snapshot_interval(self, step_count: u64) -> Self {
        self.set_snapshot_interval(step_count);
        self
    }

    pub fn get_archive(&self) -> &dyn Archive {
        &*self.archive
    }

    pub fn get_cold_stores(&self) -> &ColdStores {
        &self.cold_stores
    }

    pub fn get_head(&self) -> State {
        self.head.lock().clone()
    }

    /// Executes the next base block and returns the new head. An error leaves the head unchanged.
    pub fn settle_next_height(&self) -> Result<State, HistoryError> {
        let mut unsaved_step_count = self.unsaved_step_count.lock();
        let mut state = self.get_head();
        let snapshot_interval = self.get_snapshot_interval(&state);
        let mut target = Position { height: state.get_height().next(), step_count: 0 };
        let start_time = Instant::now();
        loop {
            target.step_count += snapshot_interval;
            state = self.advance_state(state, target)?;
            if state.get_position().is_end() {
                break;
            }
            *self.last_save_result.lock() = self.snapshots.save(&state, Kind::Recent);
        }
        let result = self.results.insert(&state);
        // One step can take a thousand times as long as a transfer, so time counts too.
        let interval_share = start_time.elapsed().div_duration_f64(MAX_UNSAVED_DURATION);
        let timed_step_count = (interval_share * snapshot_interval as f64) as u64;
        *unsaved_step_count += timed_step_count.max(result.count_work());
        // Records that were loaded from a portable snapshot would be written again at each start.
        let has_new_files = state.get_trees().into_iter().any(Tree::has_temporary_cold_files);
        if *unsaved_step_count >= snapshot_interval || has_new_files {
            self.prepare_snapshot(&mut state);
            *self.last_save_result.lock() = self.save_head(&state, Kind::Recent);
            *unsaved_step_count = 0;
        } else {
            self.evict_from_head(&mut state);
        }
        self.replayed_states.lock().count_height();
        self.replace_head(state.clone());
        Ok(state)
    }

    fn replace_head(&self, state: State) {
        // The old head is dropped outside the lock, because that may free a whole tree.
        let _previous = std::mem::replace(&mut *self.head.lock(), state);
    }

    /// Returns the state digest after `height`.
    pub fn get_digest(&self, height: BaseHeight) -> Result<Digest, HistoryError> {
        Ok(self.get_result(height)?.digest)
    }

    /// Returns the number of steps that `height` took.
    pub fn get_step_count(&self, height: BaseHeight) -> Result<u64, HistoryError> {
        Ok(self.get_result(height)?.step_count)
    }

    /// Replays to `target` from the nearest earlier state: the head, a cached one or a snapshot.
    pub fn replay_to(&self, target: Position) -> Result<State, HistoryError> {
        self.check_settled(target.height)?;
        if let Some(state) =
            self.find_in_memory(target).filter(|state| state.get_position() == target)
        {
            return Ok(state);
        }
        let _permit = self.acquire_replay_permit();
        let start = match self.find_remote_start(target) {
            Some((height, expected)) => (self.archive.fetch_state(height, expected))
                .inspect(|state| self.replayed_states.lock().insert(state.clone()))
                .ok_or(HistoryError::SkippedHeight(height))?,
            None => self.load_nearest(target)?,
        };
        let state = self.replay_state(start, target)?;
        self.replayed_states.lock().insert(state.clone());
        Ok(state)
    }

    /// Returns the number of steps between two states that are downloaded or saved with all their
    /// cold records, at which that costs a constant for each step.
    pub fn get_transfer_interval(&self) -> u64 {
        let entry_count = self.get_head().settlement.ledger.len();
        self.compute_snapshot_interval(entry_count).saturating_mul(THINNING_FACTOR as u64)
    }

    /// A snapshot costs in proportion to the resident entries, so its cost for each step stays constant.
    fn get_snapshot_interval(&self, state: &State) -> u64 {
        self.compute_snapshot_interval(state.settlement.ledger.count_resident_entries())
    }

    fn compute_snapshot_interval(&self, entry_count: u64) -> u64 {
        self.snapshot_interval.lock().unwrap_or(MIN_SNAPSHOT_INTERVAL.max(entry_count / 2))
    }

    fn save_head(&self, head: &State, kind: Kind) -> Result<(), FileError> {
        self.results.save_pages()?;
        self.snapshots.save(head, kind)
    }

    fn get_result(&self, height: BaseHeight) -> Result<HeightResult, HistoryError> {
        self.check_settled(height)?;
        match self.results.get(height) {
            Some(result) => Ok(result),
            None => Ok(self.results.insert(&self.execute_height(height, None)?)),
        }
    }

    /// Runs every step of `height`, from the `previous` height's state if the caller has it.
    fn execute_height(
        &self,
        height: BaseHeight,
        previous: Option<State>,
    ) -> Result<State, HistoryError> {
        let Some(previous_height) = height.0.checked_sub(1) else { return (self.load_genesis)() };
        let replay = || self.replay_to(Position::at_end(BaseHeight(previous_height)));
        self.replay_state(previous.map_or_else(replay, Ok)?, Position::at_end(height))
    }

    /// As [`Self::advance_state`], for any state but the head, and in bounded memory.
    fn replay_state(&self, mut state: State, target: Position) -> Result<State, HistoryError> {
        while state.get_position() < target {
            let end = self.find_stride_end(state.get_height(), target);
            state = self.advance_state(state, end)?;
            self.evict_from_replay(&mut state);
        }
        Ok(state)
    }

    /// As [`State::advance_to`], but waits for segments that the archive can fetch. After the first
    /// wait it runs one height at a time, so that each further wait repeats only that height.
    fn advance_state(&self, mut state: State, target: Position) -> Result<State, HistoryError> {
        let mut has_waited = false;
        while state.get_position() < target {
            let next_end = Position::at_end(state.get_height().next());
            let next_target = if has_waited { target.min(next_end) } else { target };
            match state.clone().advance_to(&*self.archive, next_target) {
                Err(HistoryError::MissingSegment { log_root, .. })
                    if self.archive.wait_for_segments(&log_root) =>
                {
                    has_waited = true
                }
                result => state = result?,
            }
        }
        Ok(state)
    }

    fn acquire_replay_permit(&self) -> MutexGuard<'_, ()> {
        self.replay_permits.iter().find_map(Mutex::try_lock).unwrap_or_else(|| {
            let turn = self.replay_turn.fetch_add(1, Ordering::Relaxed);
            self.replay_permits[turn % MAX_CONCURRENT_REPLAYS].lock()
        })
    }

    fn find_in_memory(&self, target: Position) -> Option<State> {
        let head = Some(self.get_head()).filter(|head| head.get_position() <= target);
        head.or_else(|| self.replayed_states.lock().find_nearest(target))
    }

    /// Loads one state at a time, so that concurrent replays share its nodes.
    fn load_nearest(&self, target: Position) -> Result<State, HistoryError> {
        let _guard = self.load_lock.lock();
        let nearest = self.find_in_memory(target);
        let nearest_position = nearest.as_ref().map(State::get_position);
        let is_nearer = |position| position <= target && Some(position) > nearest_position;
        let loaded = match (
            self.snapshots.load_newest(&self.get_head().settlement.ledger, is_nearer),
            nearest,
        ) {
            (Some(snapshot), _) => snapshot,
            (None, Some(nearest)) => return Ok(nearest),
            (None, None) => (self.load_genesis)()?,
        };
        loaded.compute_digest();
        self.replayed_states.lock().insert(loaded.clone());
        Ok(loaded)
    }

    fn check_settled(&self, height: BaseHeight) -> Result<(), HistoryError> {
        (height <= self.head.lock().get_height())
            .then_some(())
            .ok_or(HistoryError::NotSettled(height))
    }
}
