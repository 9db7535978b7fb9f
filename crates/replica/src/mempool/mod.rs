//! Verified operations that wait for a block.
//!
//! The node that a client reaches *owns* the operation: it sends it on until it executes, and
//! tells the client the outcome. Other operators keep a forwarded copy only for a few seconds.

mod admission;
mod batches;
mod budgets;
mod carryover;
mod congestion;
mod eviction;
mod insertion;
mod pending;
mod pressure;
mod queues;
mod request_queue;
#[cfg(test)]
mod schedules;
mod selection;
mod stripes;
mod submission;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use rayon::slice::ParallelSliceMut;
use tokio::sync::{Semaphore, watch};
use tovana_ledger::LedgerError;

pub use self::admission::{admit_forwarded, has_executable};
pub use self::batches::Batch;
use self::batches::BatchCache;
use self::budgets::PeerBudgets;
pub use self::carryover::{Carryover, MAX_CARRYOVER_BYTES};
use self::congestion::{CommitSample, Congestion};
pub use self::eviction::evict_stale_operations;
use self::pending::{Outcome, Slot, Waiter, get_slot};
pub use self::pending::{Pending, encode_batches, split_batches};
use self::pressure::Pressure;
pub use self::pressure::{UnsettledData, list_action_sizes};
use self::queues::Entry;
use self::request_queue::RequestQueue;
pub use self::selection::{Candidates, select_operations};
use self::stripes::Stripes;
use self::submission::MAX_REPEAT_LOOKUPS;
pub use self::submission::Submission;
use crate::SubmitError;
use crate::runtime::Instant;
use crate::segment::{CheckedSegment, Position};

const MAX_WAITERS_PER_OPERATION: usize = 16;

pub struct Mempool {
    pub batches: BatchCache,
    pub budgets: PeerBudgets,
    pub pressure: RwLock<Pressure>,
    requests: RequestQueue,
    repeat_lookups: Semaphore,
    /// It is locked before a stripe or `unsent`, and lets one request insert at a time.
    congestion: Mutex<Congestion>,
    stripes: Stripes,
    /// Owned operations that were not forwarded yet.
    unsent: Mutex<Vec<Arc<Pending>>>,
    max_owned_weight: usize,
    insertions: watch::Sender<()>,
}

impl Entry {
    fn finish(self, result: &Result<Position, SubmitError>) {
        self.waiters.into_iter().for_each(|waiter| waiter.notify(result.clone()));
    }

    fn add_waiter(&mut self, waiter: Waiter) {
        self.waiters.retain(|waiter| !waiter.outcomes.is_closed());
        if self.waiters.len() < MAX_WAITERS_PER_OPERATION {
            self.waiters.push(waiter);
        } else {
            waiter.notify(Err(SubmitError::Timeout));
        }
    }
}

impl Mempool {
    pub fn new(max_owned_weight: usize) -> Self {
        Self {
            batches: BatchCache::default(),
            budgets: PeerBudgets::default(),
            pressure: RwLock::default(),
            requests: RequestQueue::default(),
            repeat_lookups: Semaphore::new(MAX_REPEAT_LOOKUPS),
            congestion: Congestion::new(max_owned_weight).into(),
            stripes: Stripes::default(),
            unsent: Mutex::default(),
            max_owned_weight,
            insertions: watch::Sender::new(()),
        }
    }

    /// Counts large operations several times.
    pub fn count_operations(&self) -> usize {
        self.stripes.sum_weights().total
    }

    /// Counts the operations of this node's clients that wait only for the chain.
    pub fn count_backlog(&self) -> usize {
        self.stripes.sum_weights().get_backlog()
    }

    pub fn watch_insertions(&self) -> watch::Receiver<()> {
        self.insertions.subscribe()
    }

    /// Notes that the proposal of `view` holds the operations of `segment`. Returns for each
    /// whether it is in the mempool, and so has a valid signature.
    pub fn mark_proposed(&self, view: u64, segment: &CheckedSegment) -> Vec<bool> {
        let mark = |(id, operation): (_, &Option<_>)| {
            let slot = get_slot(id, operation.as_ref()?);
            let mut queues = self.stripes.lock_stripe(slot);
            let entry = queues.get_mut(slot)?;
            (entry.pending.id == *id).then(|| entry.proposed_view = Some(view))
        };
        let operations = segment.hashed.operation_ids.iter().zip(&segment.operations);
        operations.map(mark).map(|marked| marked.is_some()).collect()
    }

    /// Returns the owned operations that arrived since the last call.
    pub fn take_unsent(&self) -> Vec<Arc<Pending>> {
        std::mem::take(&mut self.unsent.lock())
    }

    /// Lists owned operations, each sender's in nonce order.
    pub fn list_owned(&self) -> Vec<Arc<Pending>> {
        self.list_owned_where(|_| true)
    }

    /// The same, without those that went to all operators and are younger than `min_spread_age`.
    pub fn list_undelivered(&self, min_spread_age: Duration) -> Vec<Arc<Pending>> {
        let now = Instant::now();
        self.list_owned_where(|entry| {
            let Pending { arrival, batch_position, .. } = &*entry.pending;
            batch_position.get().is_none() || now >= *arrival + min_spread_age
        })
    }

    /// Lists the owned operations that no proposal holds, except one of `abandoned_views`. Each
    /// sender's are in nonce order.
    pub fn list_unproposed(&self, abandoned_views: &Range<u64>) -> Vec<Arc<Pending>> {
        self.list_owned_where(|entry| {
            entry.proposed_view.is_none_or(|view| abandoned_views.contains(&view))
        })
    }

    fn list_owned_where(&self, predicate: impl Fn(&&Entry) -> bool) -> Vec<Arc<Pending>> {
        let mut operations = Vec::new();
        for queues in self.stripes.lock_each() {
            let entries = queues.list_owned().filter(&predicate);
            operations.extend(entries.map(|entry| Arc::clone(&entry.pending)));
        }
        operations
    }

    /// Lists what a child of the proposals of `ancestor_views` may hold, the most urgent first.
    pub fn list_candidates(&self, ancestor_views: &[u64]) -> Candidates {
        let now = Instant::now();
        let mut ranked = Vec::with_capacity(self.count_operations());
        for queues in self.stripes.lock_each() {
            queues.rank_candidates(ancestor_views, &mut ranked);
        }
        ranked.par_sort_by_key(|(rank, _)| *rank);
        let settled_count = ranked.partition_point(|((time, _), _)| *time <= now);
        Candidates {
            operations: ranked.into_iter().map(|(_, pending)| pending).collect(),
            settled_count,
        }
    }

    /// Removes the operations of finalized segments, and those whose nonces they took.
    pub fn remove_executed<'a>(
        &self,
        first_index: u64,
        segments: impl Iterator<Item = &'a Arc<CheckedSegment>>,
    ) {
        let now = Instant::now();
        let (mut sample, mut copies) = (CommitSample::default(), Vec::new());
        for (segment_index, checked) in (first_index..).zip(segments) {
            let mut removed = self.remove_segment(checked);
            for (index, entry) in removed.extract_if(.., |(_, entry)| entry.source.is_none()) {
                let Pending { id, arrival, .. } = *entry.pending;
                let delay = entry.was_executable.then(|| now.saturating_duration_since(arrival));
                sample.add_operation(entry.pending.get_weight(), delay);
                let nonce = entry.pending.get_slot().1;
                let used = LedgerError::NonceUsed { nonce, expected: nonce.saturating_add(1) };
                let is_same = id == checked.hashed.operation_ids[index];
                let position = is_same.then(|| Position::new(segment_index, index));
                entry.finish(&position.ok_or(SubmitError::Rejected(used)));
            }
            copies.push(removed);
        }
        if copies.len() > 1 {
            // Freeing takes longer than removing, and the next commit would wait for it.
            rayon::spawn(|| drop(copies));
        }
        self.congestion.lock().record_commit(&sample, now);
    }

    /// Returns the entries with their indexes in `segment`, so that they are freed without the lock.
    fn remove_segment(&self, segment: &CheckedSegment) -> Vec<(usize, Entry)> {
        let operations = segment.hashed.operation_ids.iter().zip(&segment.operations);
        let remove = |(index, (id, operation)): (_, (_, &Option<_>))| {
            let slot = get_slot(id, operation.as_ref()?);
            Some((index, self.stripes.lock_stripe(slot).remove(slot)?))
        };
        operations.enumerate().filter_map(remove).collect()
    }
}
