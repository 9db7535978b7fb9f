//! Verified operations that wait for a block.
//!
//! The node that a client reaches *owns* the operation: it sends it on until it executes, and
//! tells the client the outcome. Other operators keep a forwarded copy only for a few seconds.
//!
//! Every method takes the lock once for a whole message or segment.

mod admission;
mod batches;
mod congestion;
mod eviction;
mod pending;
mod queues;
#[cfg(test)]
mod schedules;
mod selection;
mod submission;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::watch;
use tovana_ledger::LedgerError;
use tovana_protocol::Address;

use self::admission::{Candidate, Readiness};
pub use self::admission::{admit_forwarded, has_executable};
pub use self::batches::Batch;
use self::batches::BatchCache;
use self::congestion::{CommitSample, Congestion, Limit};
pub use self::eviction::evict_stale_operations;
use self::pending::{Outcome, Slot, Waiter, get_slot};
pub use self::pending::{Pending, encode_batches, split_batches};
use self::queues::{Entry, Queues};
pub use self::selection::{Candidates, select_operations};
use self::submission::RequestLimits;
pub use self::submission::Submission;
use crate::SubmitError;
use crate::segment::{CheckedSegment, Position};

/// Forwarded copies from all peers together.
const MAX_FORWARDED_WEIGHT: usize = 262_144;
/// What each peer may still forward when the others have used up the shared limit.
const RESERVED_FORWARDED_WEIGHT: usize = 2_048;
const MAX_WAITERS_PER_OPERATION: usize = 16;

struct Contents {
    queues: Queues,
    congestion: Congestion,
    /// Owned operations that were not forwarded yet.
    unsent: Vec<Arc<Pending>>,
}

pub struct Mempool {
    pub batches: BatchCache,
    requests: RequestLimits,
    contents: Mutex<Contents>,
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

impl Contents {
    /// Stale operations do not count against the congestion limit. Otherwise they could keep out
    /// the very operations that they wait for.
    fn has_room(&self, limit: Limit, slot: Slot) -> bool {
        let (owned_weight, count) =
            (self.queues.get_weight(None), self.queues.count_predecessors(slot));
        self.congestion.get_max_limit().has_room(owned_weight, count)
            && limit.has_room(owned_weight - self.queues.get_stale_weight(), count)
    }

    fn get_owned(&mut self, slot: Slot) -> Option<&mut Entry> {
        self.queues.get_mut(slot).filter(|entry| entry.source.is_none())
    }
}

impl Mempool {
    pub fn new(max_owned_weight: usize) -> Self {
        let congestion = Congestion::new(max_owned_weight);
        let contents = Contents { queues: Queues::default(), congestion, unsent: Vec::new() };
        Self {
            batches: BatchCache::default(),
            requests: RequestLimits::default(),
            contents: contents.into(),
            max_owned_weight,
            insertions: watch::Sender::new(()),
        }
    }

    /// Counts large operations several times.
    pub fn count_operations(&self) -> usize {
        self.contents.lock().queues.get_total_weight()
    }

    pub fn watch_insertions(&self) -> watch::Receiver<()> {
        self.insertions.subscribe()
    }

    /// Notes that the proposal of `view` holds the operations of `segment`. Returns for each
    /// whether it is in the mempool, and so has a valid signature.
    pub fn mark_proposed(&self, view: u64, segment: &CheckedSegment) -> Vec<bool> {
        let queues = &mut self.contents.lock().queues;
        let mark = |(id, operation): (_, &Option<_>)| {
            let entry = queues.get_mut(get_slot(id, operation.as_ref()?))?;
            (entry.pending.id == *id).then(|| entry.proposed_view = Some(view))
        };
        let operations = segment.hashed.operation_ids.iter().zip(&segment.operations);
        operations.map(mark).map(|marked| marked.is_some()).collect()
    }

    /// Returns the owned operations that arrived since the last call.
    pub fn take_unsent(&self) -> Vec<Arc<Pending>> {
        std::mem::take(&mut self.contents.lock().unsent)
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

    fn list_owned_where(&self, predicate: impl FnMut(&&Entry) -> bool) -> Vec<Arc<Pending>> {
        let contents = self.contents.lock();
        let entries = contents.queues.list_owned().filter(predicate);
        entries.map(|entry| Arc::clone(&entry.pending)).collect()
    }

    /// Lists what a child of the proposals of `ancestor_views` may hold, the most urgent first.
    pub fn list_candidates(&self, ancestor_views: &[u64]) -> Candidates {
        let now = Instant::now();
        let mut ranked = self.contents.lock().queues.rank_candidates(ancestor_views);
        ranked.sort_by_key(|(rank, _)| *rank);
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
        self.contents.lock().congestion.record_commit(&sample, now);
    }

    /// Returns the entries with their indexes in `segment`, so that they are freed without the lock.
    fn remove_segment(&self, segment: &CheckedSegment) -> Vec<(usize, Entry)> {
        let queues = &mut self.contents.lock().queues;
        let operations = segment.hashed.operation_ids.iter().zip(&segment.operations);
        let remove = |(index, (id, operation)): (_, (_, &Option<_>))| {
            Some((index, queues.remove(get_slot(id, operation.as_ref()?))?))
        };
        operations.enumerate().filter_map(remove).collect()
    }

    /// Refuses what has no room before it is verified, which keeps overload cheap. Returns the
    /// number of refusals.
    fn screen_owned(&self, operations: &mut Vec<(Pending, Waiter)>) -> usize {
        let (mut contents, now) = (self.contents.lock(), Instant::now());
        let limit = contents.congestion.get_limit(now);
        let is_refused = |(pending, _): &mut (Pending, Waiter)| {
            let slot = pending.get_slot();
            !contents.has_room(limit, slot) && contents.get_owned(slot).is_none()
        };
        let refused = operations.extract_if(.., is_refused);
        let count = refused.map(|(_, waiter)| waiter.notify(Err(SubmitError::Overloaded))).count();
        if count > 0 {
            contents.congestion.record_refusal(now);
        }
        count
    }

    /// Returns the number of operations that had no room.
    fn insert_owned(&self, candidates: Vec<Candidate>) -> usize {
        let (mut contents, now) = (self.contents.lock(), Instant::now());
        let (limit, mut refused_count) = (contents.congestion.get_limit(now), 0);
        for Candidate { pending, waiter, readiness } in candidates {
            let slot @ (_, nonce) = pending.get_slot();
            // After a refusal, the sender's later operations would only take up room.
            let follows_refusal = contents.congestion.is_refusing(now)
                && matches!(readiness, Readiness::Ahead { account_nonce } if contents.queues.has_gap(slot, account_nonce));
            let has_room = contents.has_room(limit, slot);
            match contents.get_owned(slot) {
                Some(entry) if entry.pending.id == pending.id => entry.add_waiter(waiter),
                Some(_) => waiter.notify(Err(SubmitError::NoncePending { nonce })),
                None if follows_refusal || !has_room => {
                    if !has_room {
                        contents.congestion.record_refusal(now);
                    }
                    refused_count += 1;
                    waiter.notify(Err(SubmitError::Overloaded));
                }
                None => {
                    let pending = Arc::new(pending);
                    if contents.unsent.len() < self.max_owned_weight {
                        contents.unsent.push(Arc::clone(&pending));
                    }
                    contents.queues.remove(slot);
                    let entry = contents.queues.insert(pending, None);
                    entry.waiters = vec![waiter];
                    entry.was_executable = readiness == Readiness::Executable;
                }
            }
        }
        self.insertions.send_replace(());
        refused_count
    }

    /// Keeps only the operations that are new and have room, and renews the copies of the others.
    fn screen_forwarded(&self, operations: &mut Vec<(Address, Pending)>) {
        let queues = &mut self.contents.lock().queues;
        operations.retain(|(peer, pending)| match queues.get_mut(pending.get_slot()) {
            Some(entry) if entry.source.is_some() && entry.pending.id == pending.id => {
                entry.refreshed = pending.arrival;
                false
            }
            Some(_) => false,
            None => has_forwarding_room(queues, *peer),
        });
    }

    fn insert_forwarded(&self, operations: Vec<(Address, Arc<Pending>)>) {
        let queues = &mut self.contents.lock().queues;
        for (peer, pending) in operations {
            if has_forwarding_room(queues, peer) && queues.get_mut(pending.get_slot()).is_none() {
                queues.insert(pending, Some(peer));
            }
        }
        self.insertions.send_replace(());
    }
}

fn has_forwarding_room(queues: &Queues, peer: Address) -> bool {
    queues.get_total_weight() < MAX_FORWARDED_WEIGHT
        || queues.get_weight(Some(peer)) < RESERVED_FORWARDED_WEIGHT
}
