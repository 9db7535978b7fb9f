//! Metered settlement: each height has a budget of [`MAX_HEIGHT_COST`].
//!
//! Forced imports spend it first. The rest is granted to the due checkpoints in order. A checkpoint
//! executes as its grants arrive, and settles at the height at which they reach its cost. So a
//! large one takes several heights, and several small ones settle at one height.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_protocol::base::{Tag, Transaction};
use tovana_protocol::{BaseHeight, Digest, Era, Parameters};
use tovana_state::{ReadStore, Store};

use super::checkpoint::Status;
use super::forced_progress::record_posted_operation;
use super::records::{RecordKey, Schedule};
use super::upgrade::find_active_era;
use super::{CheckpointRecord, MAX_FORCED_IMPORTS_PER_HEIGHT, Mode, early};
use crate::cost::{
    EMPTY_BLOCK_COST, MAX_HEIGHT_COST, MIN_CHECKPOINT_COST, compute_discounted_log_cost,
    compute_import_cost,
};

/// A costlier block has the deadline of a posted operation. So the backlog in front of the oldest
/// such block is always imported at the full rate.
const MAX_IDLE_BLOCK_COST: u64 = MAX_HEIGHT_COST / MAX_FORCED_IMPORTS_PER_HEIGHT as u64;

/// What settlement executes at the current height, in this order.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Workload {
    /// The last block to import by force.
    pub forced_height: BaseHeight,
    pub grants: Vec<Grant>,
}

/// The permission to execute one checkpoint up to some cost.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Grant {
    pub log_root: Digest,
    pub segment_count: u64,
    /// What the header declares. Segments and imports beyond these two values are no-ops.
    pub data_weight: u64,
    pub imported_height: BaseHeight,
    /// The sum of its grants so far, or `None` if the checkpoint settles at this height.
    pub cost_limit: Option<u64>,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Meter {
    /// The cost of importing the current block, as far as it has been read.
    block_cost: u64,
    /// The last block whose import is part of the cost of a pending checkpoint.
    charged_height: BaseHeight,
    /// What the first pending checkpoint has been granted.
    granted_cost: u64,
    /// What would be left to execute if each checkpoint had been due on admission. It bounds how
    /// long any checkpoint waits for its predecessors.
    backlog_cost: u64,
}

/// Sums over the blocks up to one height.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct BlockTotals {
    import_cost: u64,
    posted_height_count: u64,
}

/// Returns `None` if settlement is not metered.
pub fn get_workload(store: &impl ReadStore) -> Option<Workload> {
    store.get(&RecordKey::Workload.to_key())
}

/// Returns the cost of importing the blocks after `start` up to `end`. Both precede the current one.
pub fn sum_import_costs(store: &impl ReadStore, start: BaseHeight, end: BaseHeight) -> u64 {
    get_totals(store, end).import_cost.saturating_sub(get_totals(store, start).import_cost)
}

fn get_totals(store: &impl ReadStore, height: BaseHeight) -> BlockTotals {
    store.get(&RecordKey::BlockTotals(height).to_key()).unwrap_or_default()
}

/// Returns the cost of the executed part of the first pending checkpoint, without its imports.
pub fn compute_executed_cost(store: &impl ReadStore, weight: u64, segment_count: u64) -> u64 {
    compute_log_cost(store, Schedule::load(store).checkpoints.start, weight, segment_count)
}

fn compute_log_cost(store: &impl ReadStore, index: u64, weight: u64, segment_count: u64) -> u64 {
    match store.get::<u64>(&RecordKey::FirstDiscountedIndex.to_key()) {
        Some(first_index) if index >= first_index => {
            compute_discounted_log_cost(weight, segment_count)
        }
        _ => weight,
    }
}

/// The discount relies on the ledger's quota, which follows the imports and not the base tip. So
/// after an upgrade it starts only once the settled imports have reached the rules of era 3.
fn start_discount(
    schedule: &Schedule,
    store: &mut impl Store,
    parameters: &Parameters,
    index: u64,
) {
    let (key, height) = (RecordKey::FirstDiscountedIndex.to_key(), schedule.progress.forced_height);
    if find_active_era(store, (&schedule.rules, parameters), height.next()) >= Era::Three
        && !store.contains(&key)
    {
        store.put(key, &index);
    }
}

/// Adds a transaction to the cost of the current block, if settlement is metered.
pub fn meter_transaction(
    store: &mut impl Store,
    height: BaseHeight,
    transaction: &Transaction,
    tag: Option<&Tag>,
) {
    let Some(mut meter) = Meter::load(store) else { return };
    meter.block_cost += compute_import_cost(transaction, tag);
    meter.save(store);
    if meter.block_cost > MAX_IDLE_BLOCK_COST {
        record_posted_operation(store, height);
    }
}

/// Spends the budget of a new height. It leaves obsolete records in the store, because removing
/// thousands of them would exceed the guest's instruction limit.
pub(super) fn advance_schedule(
    schedule: &mut Schedule,
    store: &mut impl Store,
    parameters: &Parameters,
) {
    let mut meter = Meter::load(store).unwrap_or_default();
    meter.close_block(schedule, store);
    let covered_key = RecordKey::BlockTotals(schedule.progress.covered_height).to_key();
    match store.get::<BlockTotals>(&covered_key) {
        Some(totals) => schedule.posted_heights.start = totals.posted_height_count,
        // The blocks of era 1 have no totals, and their posted operations keep their deadlines.
        None => schedule.remove_covered_heights(store),
    }

    let budget = MAX_HEIGHT_COST.saturating_sub(force_imports(schedule, store, parameters));
    meter.backlog_cost = meter.backlog_cost.saturating_sub(budget);
    let forced_height = schedule.progress.forced_height;
    let grants = meter.grant_checkpoints(schedule, store, parameters, budget);
    // Replicas adopt the settled ledger at a resumption, so it must hold only whole checkpoints.
    if !meter.has_partial_checkpoint() {
        schedule.complete_resumption();
    }
    store.put(RecordKey::Workload.to_key(), &Workload { forced_height, grants });
    meter.save(store);
}

/// Returns the cost of the imports. One block always fits, so the backlog never grows.
fn force_imports(schedule: &mut Schedule, store: &impl ReadStore, parameters: &Parameters) -> u64 {
    let last_height = schedule.advance_forced_progress(store, parameters);
    let (start, mut total_cost) = (schedule.progress.forced_height, 0);
    for height in (start.0 + 1..=last_height.0).map(BaseHeight) {
        let cost = sum_import_costs(store, start, height);
        if cost > MAX_HEIGHT_COST && height > start.next() {
            break;
        }
        (schedule.progress.forced_height, total_cost) = (height, cost);
    }
    total_cost
}

impl Meter {
    pub fn load(store: &impl ReadStore) -> Option<Self> {
        store.get(&RecordKey::Meter.to_key())
    }

    pub fn save(&self, store: &mut impl Store) {
        store.put(RecordKey::Meter.to_key(), self);
    }

    /// Whether the first pending checkpoint has started to execute.
    pub fn has_partial_checkpoint(&self) -> bool {
        self.granted_cost > 0
    }

    /// Records the cost of a newly admitted `checkpoint`, which includes that of the one it replaces.
    pub fn charge_checkpoint(
        &mut self,
        schedule: &Schedule,
        store: &mut impl Store,
        parameters: &Parameters,
        checkpoint: &CheckpointRecord,
        replaced: Option<&CheckpointRecord>,
    ) {
        start_discount(schedule, store, parameters, checkpoint.index);
        let compute_cost = |it: &CheckpointRecord| {
            let segment_count = it.segment_count - it.start.log.get_leaf_count();
            compute_log_cost(store, it.index, it.get_data_weight(), segment_count)
        };
        let log_cost = compute_cost(checkpoint) - replaced.map_or(0, compute_cost);
        let start = self.charged_height.max(schedule.progress.forced_height);
        let added_cost = log_cost + sum_import_costs(store, start, checkpoint.imported_height);
        let key = RecordKey::CheckpointCost(checkpoint.index).to_key();
        let previous_cost = store.get::<u64>(&key);
        let cost = previous_cost.unwrap_or(0) + added_cost;
        store.put(key, &cost);
        let apply_minimum = |cost: u64| cost.max(MIN_CHECKPOINT_COST);
        self.backlog_cost += apply_minimum(cost) - previous_cost.map_or(0, apply_minimum);
        self.charged_height = start.max(checkpoint.imported_height);
    }

    /// Returns the most heights by which execution can delay a log of `weight` once it is due.
    pub fn count_execution_heights(
        &self,
        schedule: &Schedule,
        store: &impl ReadStore,
        weight: u64,
    ) -> u32 {
        let start = self.charged_height.max(schedule.progress.forced_height);
        let previous_height = BaseHeight(schedule.progress.height.0 - 1);
        let import_cost = sum_import_costs(store, start, previous_height) + self.block_cost;
        let cost = (weight.saturating_sub(schedule.admitted.weight))
            .saturating_add(import_cost + self.backlog_cost);
        cost.div_ceil(MAX_HEIGHT_COST).try_into().unwrap_or(u32::MAX)
    }

    fn close_block(&mut self, schedule: &Schedule, store: &mut impl Store) {
        let height = BaseHeight(schedule.progress.height.0 - 1);
        let earlier_cost = get_totals(store, BaseHeight(height.0.saturating_sub(1))).import_cost;
        let totals = BlockTotals {
            import_cost: earlier_cost + core::mem::replace(&mut self.block_cost, EMPTY_BLOCK_COST),
            posted_height_count: schedule.posted_heights.end,
        };
        store.put(RecordKey::BlockTotals(height).to_key(), &totals);
    }

    fn grant_checkpoints(
        &mut self,
        schedule: &mut Schedule,
        store: &mut impl Store,
        parameters: &Parameters,
        mut budget: u64,
    ) -> Vec<Grant> {
        let mut grants = Vec::new();
        // Execution cannot be undone, so a checkpoint that has started stays due.
        let started_end = schedule.checkpoints.start + u64::from(self.has_partial_checkpoint());
        let early_end = early::advance_window(schedule, store, parameters).max(started_end);
        while let Some(checkpoint) = CheckpointRecord::load(store, schedule.checkpoints.start) {
            match checkpoint.get_status(parameters, schedule.progress.height, early_end) {
                Status::Due => {}
                Status::Waiting => break,
                Status::Void => {
                    schedule.admitted = checkpoint.start.clone();
                    schedule.checkpoints.start = schedule.checkpoints.end;
                    *self = Self { block_cost: self.block_cost, ..Self::default() };
                    if let Some(prefix) = schedule.admit_longest_prefix(store, checkpoint) {
                        self.charge_checkpoint(schedule, store, parameters, &prefix, None);
                    }
                    continue;
                }
            }
            let cost_key = RecordKey::CheckpointCost(checkpoint.index).to_key();
            // A checkpoint that era 1 admitted has no recorded cost.
            let cost = store
                .get(&cost_key)
                .unwrap_or(checkpoint.get_data_weight())
                .max(MIN_CHECKPOINT_COST);
            self.granted_cost += budget;
            let surplus = self.granted_cost.checked_sub(cost);
            grants.push(Grant {
                log_root: checkpoint.log_root,
                segment_count: checkpoint.segment_count,
                data_weight: checkpoint.get_data_weight(),
                imported_height: checkpoint.imported_height,
                cost_limit: surplus.is_none().then_some(self.granted_cost),
            });
            let Some(surplus) = surplus else { break };
            (budget, self.granted_cost) = (surplus, 0);
            store.remove(&cost_key);
            schedule.settle_checkpoint(store, &checkpoint);
            let progress = &mut schedule.progress;
            progress.forced_height = progress.forced_height.max(checkpoint.imported_height);
            if matches!(progress.mode, Mode::Resuming { .. }) {
                break;
            }
        }
        grants
    }
}
