//! Executes checkpoints within the grants of a metered schedule.

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_ledger::schedule::{self, Grant, SEGMENT_WEIGHT};
use tovana_ledger::{Config, Origin, Queries};
use tovana_protocol::{OPERATION_PREFIX_BYTES, SEGMENT_PREFIX_BYTES};
use tovana_state::Store;

use crate::cursor::{Execution, Task};
use crate::records::RecordKey;
use crate::{LogId, SegmentOutline, Settlement, Source};

/// How far the first unfinished checkpoint has executed. It lasts across heights.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Usage {
    /// The end of the previous checkpoint.
    first_segment: u64,
    segment_count: u64,
    weight: u64,
    import_cost: u64,
}

impl Usage {
    pub fn get_next_segment(&self) -> u64 {
        self.first_segment + self.segment_count
    }
}

impl<S: Store> Settlement<S> {
    /// Starts the next task of the granted checkpoints. Returns `None` when the grants are used up.
    pub(crate) fn select_granted_task<D: Source>(
        &mut self,
        config: &Config,
        source: &mut D,
        execution: &mut Execution,
    ) -> Result<Option<Task>, D::Error> {
        let mut usage = self.get_usage();
        let Some(grant) = self.find_grant(&usage) else { return Ok(None) };
        execution.log = LogId { root: grant.log_root, segment_count: grant.segment_count };
        let imported_height = self.ledger.get_imported_height();
        let may_import = imported_height < grant.imported_height;
        let segment_index = usage.get_next_segment();

        let (mut task, mut import_origin) = (Task::SelectNext, None);
        if segment_index < grant.segment_count && usage.weight < grant.data_weight {
            usage.segment_count += 1;
            usage.weight += SEGMENT_WEIGHT + SEGMENT_PREFIX_BYTES as u64;
            match source.read_outline(&execution.log, segment_index)? {
                SegmentOutline::Operations { count } => {
                    task = Task::from_operations(segment_index, 0, count);
                }
                SegmentOutline::Import(height)
                    if may_import && height == imported_height.next() =>
                {
                    import_origin = Some(Origin::Segment(segment_index));
                }
                SegmentOutline::Import(_) => {}
            }
        } else if may_import {
            // The header declared an import that its log lacks.
            import_origin = Some(Origin::ForcedImport(imported_height.next()));
        } else if grant.cost_limit.is_none() {
            usage = Usage { first_segment: grant.segment_count, ..Usage::default() };
        } else {
            return Ok(None);
        }
        if let Some(origin) = import_origin {
            let height = imported_height.next();
            usage.import_cost += schedule::sum_import_costs(&self.records, imported_height, height);
            task = self.start_import(config, source, origin, height);
        }
        self.records.put(RecordKey::Usage.to_key(), &usage);
        Ok(Some(task))
    }

    /// Continues after the segments that an unmetered era has executed.
    pub(crate) fn start_metering(&mut self) {
        let first_segment = schedule::get_progress(&self.records).segment_count;
        self.records.put(RecordKey::Usage.to_key(), &Usage { first_segment, ..Usage::default() });
    }

    /// Counts an operation whether or not it succeeds.
    pub(crate) fn charge_operation(&mut self, operation: &[u8]) {
        let mut usage = self.get_usage();
        usage.weight += (OPERATION_PREFIX_BYTES + operation.len()) as u64;
        self.records.put(RecordKey::Usage.to_key(), &usage);
    }

    fn find_grant(&self, usage: &Usage) -> Option<Grant> {
        let mut grants = schedule::get_workload(&self.records)?.grants.into_iter();
        let grant = grants.find(|grant| grant.segment_count > usage.first_segment)?;
        let is_within = |limit| {
            let Usage { weight, segment_count, import_cost, .. } = *usage;
            schedule::compute_executed_cost(&self.records, weight, segment_count) + import_cost
                < limit
        };
        grant.cost_limit.is_none_or(is_within).then_some(grant)
    }

    fn get_usage(&self) -> Usage {
        self.records.get(&RecordKey::Usage.to_key()).unwrap_or_default()
    }
}
