//! Prometheus metrics.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::View;

#[derive(Default)]
pub struct Metrics {
    height: Gauge,
    epoch: Gauge,
    timestamp_seconds: Gauge,
    imported_height: Gauge,
    operation_count: Gauge,
    mempool_operation_count: Gauge,
    pub cached_block_count: Gauge,
    pub excluded_leader_count: Gauge,
    pub archived_segment_count: Gauge,
    pub is_voting: Gauge,
    pub is_forked: Gauge,
    pub journal_sync_seconds: DurationHistogram,
    pub skipped_terms: Counter,
    pub refused_blocks: Counter,
    pub failed_operations: Counter,
    pub fetched_proposals: Counter,
    pub installed_snapshots: Counter,
    pub rollbacks: Counter,
    pub withheld_resumptions: Counter,
    pub conflicting_votes: Counter,
    pub certified_violations: Counter,
    pub overloaded_operations: Counter,
    pub index_reads: Counter,
    pub custody_fallbacks: Counter,
    pub custody_timeouts: Counter,
}

/// From a quarter of a millisecond to two seconds.
pub struct DurationHistogram(pub Histogram);

impl Default for DurationHistogram {
    fn default() -> Self {
        Self(Histogram::new(exponential_buckets(0.000_25, 2.0, 14)))
    }
}

impl Metrics {
    pub fn new(failed_operations: Counter) -> Self {
        Self { failed_operations, ..Self::default() }
    }

    pub fn record_view(&self, view: &View, operation_count: u64, mempool_operation_count: usize) {
        let header = &view.header;
        for (gauge, value) in [
            (&self.height, header.height.0),
            (&self.epoch, view.epoch),
            (&self.timestamp_seconds, header.timestamp_ms / 1_000),
            (&self.imported_height, header.base_height.0.into()),
            (&self.operation_count, operation_count),
            (&self.mempool_operation_count, mempool_operation_count as u64),
        ] {
            gauge.set(value.cast_signed());
        }
    }

    pub fn register(&self, registry: &mut Registry) {
        let registry = registry.sub_registry_with_prefix("side");
        let sync_seconds = self.journal_sync_seconds.0.clone();
        registry.register("journal_sync_seconds", "Syncs of the consensus journal", sync_seconds);
        for (name, help, gauge) in [
            ("height", "Height of the last finalized side block", &self.height),
            ("epoch", "Epoch of the next side block", &self.epoch),
            ("timestamp_seconds", "Timestamp of the last side block", &self.timestamp_seconds),
            ("imported_height", "Last imported base block", &self.imported_height),
            ("log_operations", "Operations in the log", &self.operation_count),
            ("mempool_operations", "Operations in the mempool", &self.mempool_operation_count),
            ("cached_blocks", "Blocks that consensus holds or awaits", &self.cached_block_count),
            ("excluded_leaders", "Operators whose terms go to others", &self.excluded_leader_count),
            ("archived_segments", "Segments that have left the disk", &self.archived_segment_count),
            ("is_voting", "1 while this node takes part in consensus", &self.is_voting),
            ("is_forked", "1 while the log conflicts with the settled one", &self.is_forked),
        ] {
            registry.register(name, help, gauge.clone());
        }
        for (name, help, counter) in [
            ("skipped_terms", "Leader terms that ended in a timeout", &self.skipped_terms),
            ("conflicting_votes", "Double votes by any operator", &self.conflicting_votes),
            (
                "withheld_resumptions",
                "Refusals to vote from a stale disk",
                &self.withheld_resumptions,
            ),
            ("installed_snapshots", "Snapshots taken from peers", &self.installed_snapshots),
            ("fetched_proposals", "Proposals that named a missing batch", &self.fetched_proposals),
            ("rollbacks", "Returns from a fork to the settled log", &self.rollbacks),
            ("refused_blocks", "Invalid proposals", &self.refused_blocks),
            ("failed_operations", "Operations that failed in a block", &self.failed_operations),
            ("certified_violations", "Invalid certified blocks", &self.certified_violations),
            ("overloaded_operations", "Refusals by a full mempool", &self.overloaded_operations),
            ("index_reads", "Reads of the history index for clients", &self.index_reads),
            ("custody_fallbacks", "Waits for the operators' custody", &self.custody_fallbacks),
            ("custody_timeouts", "Receipts withheld for lack of custody", &self.custody_timeouts),
        ] {
            registry.register(name, help, counter.clone());
        }
    }
}
