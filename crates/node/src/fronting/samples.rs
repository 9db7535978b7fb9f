//! What this replica's own execution gave at each unsettled position of its log.
//!
//! A header cannot serve for that, because a replica follows a certified header whose state root,
//! byte count or base height is false.

use std::collections::VecDeque;

use tokio::task::block_in_place;
use tovana_guard::side_chain::LogId;
use tovana_ledger::Queries;
use tovana_protocol::{BaseHeight, Digest};
use tovana_replica::{Lineage, View};

use crate::replica_process::ReplicaContext;

#[derive(Clone, Copy)]
pub(super) struct Sample {
    pub segment_count: u64,
    pub tree_root: Digest,
    /// Above the sequence of each withdrawal that is pending here, and at most that of any later one.
    pub withdrawal_count: u64,
    /// The base tip when the replica reached this position.
    pub tip: BaseHeight,
}

/// Positions that the replica executed in one step with later ones have no sample.
#[derive(Default)]
pub(crate) struct Samples {
    /// `None` if there is no sample.
    lineage: Option<Lineage>,
    /// The log up to the last sample.
    log: LogId,
    /// In ascending order of `segment_count` and of `withdrawal_count`.
    entries: VecDeque<Sample>,
}

/// Returns the sequence after that of the newest pending withdrawal, or 0 if none is pending.
pub(crate) fn count_withdrawals(ledger: &impl Queries) -> u64 {
    ledger.list_newest_pending_withdrawals().next().map_or(0, |pending| pending.sequence + 1)
}

impl Samples {
    /// Returns the samples' lineage and the end of their log.
    pub(super) fn get_origin(&self) -> Option<(Lineage, LogId)> {
        Some((self.lineage?, self.log))
    }

    pub(super) fn find_tree_root(&self, segment_count: u64) -> Option<Digest> {
        let sample = self.find_last_sample(segment_count)?;
        (sample.segment_count == segment_count).then_some(sample.tree_root)
    }

    /// The first `segment_count` segments hold every pending withdrawal with a lower sequence.
    pub fn count_withdrawals(&self, segment_count: u64) -> u64 {
        self.find_last_sample(segment_count).map_or(0, |sample| sample.withdrawal_count)
    }

    /// Returns the base tip when the replica first had a withdrawal of `sequence` or a later one.
    pub fn find_arrival_height(&self, sequence: u64) -> Option<BaseHeight> {
        let index = self.entries.partition_point(|sample| sample.withdrawal_count <= sequence);
        self.entries.get(index).map(|sample| sample.tip)
    }

    /// `log_root` is the root of the log up to `sample`, which must extend that of the last one.
    pub(super) fn push_sample(&mut self, lineage: Lineage, log_root: Digest, sample: Sample) {
        if self.lineage.replace(lineage) != Some(lineage) {
            self.entries.clear();
        }
        let last = self.entries.back();
        if last.is_none_or(|last| last.segment_count < sample.segment_count) {
            let withdrawal_count =
                sample.withdrawal_count.max(last.map_or(0, |last| last.withdrawal_count));
            self.entries.push_back(Sample { withdrawal_count, ..sample });
            self.log = LogId { root: log_root, segment_count: sample.segment_count };
        }
    }

    /// Keeps the last sample up to `settled_count`, and all later ones.
    pub(super) fn remove_settled(&mut self, settled_count: u64) {
        let index = self.entries.partition_point(|sample| sample.segment_count <= settled_count);
        self.entries.drain(..index.saturating_sub(1));
    }

    fn find_last_sample(&self, segment_count: u64) -> Option<&Sample> {
        let index = self.entries.partition_point(|sample| sample.segment_count <= segment_count);
        self.entries.get(index.checked_sub(1)?)
    }
}

pub(crate) async fn record_samples(context: ReplicaContext) -> anyhow::Result<()> {
    let (mut views, mut previous_root) = (context.replica.watch_view(), None);
    loop {
        let view = views.borrow_and_update().clone();
        // Most side blocks of an idle network add no segment.
        if previous_root != Some(view.header.log_root) {
            let is_recorded = block_in_place(|| record_sample(&context, &view))?;
            previous_root = is_recorded.then_some(view.header.log_root);
        }
        drop(view);
        views.changed().await?;
    }
}

fn record_sample(context: &ReplicaContext, view: &View) -> anyhow::Result<bool> {
    let (replica, samples) = (&context.replica, &context.fronting.samples);
    let Some(lineage) = replica.find_lineage(view)? else { return Ok(false) };
    let log = samples.lock().log;
    if log.segment_count > 0 && !replica.follows_log(log.root, log.segment_count)? {
        // The replica has rolled back.
        *samples.lock() = Samples::default();
    }
    let sample = Sample {
        segment_count: view.header.segment_count,
        // The next side block needs this root too, and the tree caches it.
        tree_root: view.state.compute_root(),
        withdrawal_count: count_withdrawals(&view.state),
        tip: context.base.get_tip_height(),
    };
    samples.lock().push_sample(lineage, view.header.log_root, sample);
    Ok(true)
}
