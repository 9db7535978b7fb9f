//! How much of the due checkpoints executes at one height.

use std::collections::BTreeMap;

use tovana_protocol::{BaseHeight, Digest, Era};

use super::{ChainTransaction, Checkpoint, MAX_FORCED_IMPORTS_PER_HEIGHT, Mode, Schedule};
use crate::check::cost::{compute_import_cost, compute_log_cost};

/// The limit of era 1.
const MAX_SEGMENTS_PER_HEIGHT: u64 = 65_536;
/// The limits of era 2.
const MAX_HEIGHT_COST: u64 = 64_000_000;
const MAX_CHECKPOINTS_PER_HEIGHT: u64 = 16;

/// The permission to execute one checkpoint, or a part of it.
#[derive(Clone)]
pub(in crate::check) struct Grant {
    pub log_root: Digest,
    pub segment_count: u64,
    pub limits: Limits,
}

#[derive(Clone)]
pub(in crate::check) enum Limits {
    /// The segments before this index execute.
    Unmetered { end_index: u64 },
    Metered {
        /// Segments and imports past these two, which the header declares, are no-ops.
        weight_bytes: u64,
        imported_height: BaseHeight,
        is_discounted: bool,
        /// The sum of the checkpoint's grants, or `None` if this one is its last.
        max_cost: Option<u64>,
    },
}

#[derive(Clone, Default)]
pub(super) struct Meter {
    import_costs: BTreeMap<BaseHeight, u64>,
    /// The last block whose import an admitted checkpoint pays for.
    charged_height: BaseHeight,
    /// What earlier heights gave to the oldest pending checkpoint.
    granted_cost: u64,
}

impl Meter {
    pub fn has_partial_checkpoint(&self) -> bool {
        self.granted_cost > 0
    }
}

impl Checkpoint {
    fn build_grant(&self, limits: Limits) -> Grant {
        let log = &self.end.log;
        Grant { log_root: log.compute_root(), segment_count: log.get_leaf_count(), limits }
    }
}

impl Schedule {
    pub(super) fn meter_block(&mut self, block: &[ChainTransaction]) {
        let era = self.get_active_era(self.era, self.height);
        let cost = if era == Era::One { 0 } else { compute_import_cost(block, era) };
        self.meter.import_costs.insert(self.height, cost);
        if cost * u64::from(MAX_FORCED_IMPORTS_PER_HEIGHT) > MAX_HEIGHT_COST {
            self.urgent_heights.insert(self.height);
        }
    }

    pub(super) fn has_discount(&self) -> bool {
        self.get_active_era(self.era, self.step.forced_height.next()) >= Era::Three
    }

    /// The block at `height` must have been scanned.
    pub fn get_import_cost(&self, height: BaseHeight) -> u64 {
        self.meter.import_costs[&height]
    }

    /// Returns the cost of the imports up to `last_height` that nothing has paid for yet.
    pub(super) fn charge_imports(&mut self, last_height: BaseHeight) -> u64 {
        let paid_height = self.meter.charged_height.max(self.step.forced_height);
        self.meter.charged_height = paid_height.max(last_height);
        let unpaid = self.meter.import_costs.range(paid_height.next()..);
        unpaid.take_while(|(height, _)| **height <= last_height).map(|(_, cost)| cost).sum()
    }

    pub(super) fn grant_unmetered(
        &mut self,
        forced_height: BaseHeight,
    ) -> (BaseHeight, Vec<Grant>) {
        self.step.forced_height = forced_height;
        let max_index = self.step.segment_count + MAX_SEGMENTS_PER_HEIGHT;
        let Some(checkpoint) = self.find_due_checkpoint() else {
            return (forced_height, Vec::new());
        };
        let end_index = checkpoint.end.log.get_leaf_count().min(max_index);
        let grant = checkpoint.build_grant(Limits::Unmetered { end_index });
        self.step.segment_count = end_index;
        if end_index == grant.segment_count {
            self.settle_oldest_checkpoint();
        }
        (forced_height, vec![grant])
    }

    pub(super) fn grant_metered(
        &mut self,
        max_forced_height: BaseHeight,
    ) -> (BaseHeight, Vec<Grant>) {
        let mut budget = MAX_HEIGHT_COST;
        while self.step.forced_height < max_forced_height
            && let cost = self.get_import_cost(self.step.forced_height.next())
            // The first import may exceed the budget.
            && (cost <= budget || budget == MAX_HEIGHT_COST)
        {
            budget = budget.saturating_sub(cost);
            self.step.forced_height = self.step.forced_height.next();
        }
        let (forced_height, mut grants) = (self.step.forced_height, Vec::new());
        budget += self.meter.granted_cost;
        while let Some(checkpoint) = self.find_due_checkpoint() {
            let (weight_bytes, imported_height) =
                (checkpoint.get_weight_bytes(), checkpoint.imported_height);
            let (Checkpoint { start, end, .. }, is_discounted) =
                (checkpoint, checkpoint.is_discounted);
            let segment_count = end.log.get_leaf_count() - start.log.get_leaf_count();
            let cost = (compute_log_cost(is_discounted, weight_bytes, segment_count)
                + checkpoint.import_cost)
                .max(MAX_HEIGHT_COST / MAX_CHECKPOINTS_PER_HEIGHT);
            let max_cost = (budget < cost).then_some(budget);
            grants.push(checkpoint.build_grant(Limits::Metered {
                weight_bytes,
                imported_height,
                is_discounted,
                max_cost,
            }));
            self.meter.granted_cost = max_cost.unwrap_or(0);
            if max_cost.is_some() {
                break;
            }
            budget -= cost;
            self.settle_oldest_checkpoint();
            self.step.forced_height = self.step.forced_height.max(imported_height);
            if matches!(self.mode, Mode::Resuming { .. }) {
                break;
            }
        }
        (forced_height, grants)
    }

    /// Voids all pending checkpoints if the data of the oldest is overdue.
    fn find_due_checkpoint(&mut self) -> Option<&Checkpoint> {
        let oldest = self.pending.values().next()?;
        let deadline = oldest.window_end.add_blocks(self.parameters.max_availability_delay);
        if oldest.is_withheld() && self.height > deadline {
            let (_, void_checkpoint) = std::mem::take(&mut self.pending).pop_first()?;
            (self.meter.charged_height, self.meter.granted_cost) = Default::default();
            self.admit_longest_prefix(void_checkpoint);
        }
        let (&index, oldest) = self.pending.first_key_value()?;
        let is_due = self.height >= oldest.window_end || self.is_due_early(index);
        (is_due && !oldest.is_withheld()).then_some(oldest)
    }

    fn settle_oldest_checkpoint(&mut self) {
        if let Some((_, checkpoint)) = self.pending.pop_first() {
            self.step.segment_count = checkpoint.end.log.get_leaf_count();
            self.covered_height = self.covered_height.max(checkpoint.imported_height);
            self.settled = checkpoint.end;
        }
    }
}
