//! Gives operations room in the mempool: once before they are verified, and once after.

use std::collections::HashMap;
use std::sync::Arc;

use tovana_protocol::{Address, Operation, OperationId};

use super::admission::{Candidate, Readiness};
use super::congestion::{Congestion, Limit};
use super::queues::Queues;
use super::stripes::{STRIPE_COUNT, Weights};
use super::{Mempool, Pending, Waiter};
use crate::SubmitError;
use crate::runtime::Instant;

/// Forwarded copies from all peers together.
const MAX_FORWARDED_WEIGHT: usize = 262_144;
/// What each peer may forward to one stripe in any case. Beyond it, an operation needs room under
/// the shared limit, and is checked against the state, so that a leader tries few that fail.
const RESERVED_FORWARDED_WEIGHT: usize = 2_048 / STRIPE_COUNT;

/// The limits on owned operations, for the length of one request.
struct Room {
    max_limit: Limit,
    limit: Limit,
    weights: Weights,
}

impl Room {
    /// Operations behind nonce gaps do not count against the congestion limit. Otherwise they could
    /// keep out the very operations that they wait for.
    fn admits(&self, predecessor_count: usize) -> bool {
        self.max_limit.has_room(self.weights.owned, predecessor_count)
            && self.limit.has_room(self.weights.get_backlog(), predecessor_count)
    }

    /// Takes room in the reserve, if it has any, for an operation that would otherwise be refused.
    fn try_reserve(
        &mut self,
        pending: &Pending,
        owned_count: usize,
        get_distance: impl FnOnce() -> u64,
    ) -> bool {
        let is_reserved = self.max_limit.has_room(self.weights.owned, 0)
            && self.limit.has_reserve(self.weights.reserved, owned_count, get_distance);
        if is_reserved {
            self.weights.owned += pending.get_weight();
            self.weights.reserved += pending.get_weight();
        }
        is_reserved
    }
}

impl Mempool {
    /// Whether no new operation of any sender has room.
    pub(super) fn is_full(&self) -> bool {
        !self.measure_room(&mut self.congestion.lock(), Instant::now()).admits(0)
    }

    /// Whether this node has just refused an operation for lack of room.
    pub(super) fn is_congested(&self) -> bool {
        self.congestion.lock().is_refusing(Instant::now())
    }

    /// Refuses what [`Self::insert_owned`] would refuse, before it is verified, which keeps overload
    /// cheap. Returns the number of refusals.
    pub(super) fn screen_owned(
        &self,
        operations: &mut Vec<(Pending, Waiter)>,
        get_nonce: impl Fn(&Address) -> u64,
    ) -> usize {
        let (mut congestion, now) = (self.congestion.lock(), Instant::now());
        let (mut room, was_refusing) =
            (self.measure_room(&mut congestion, now), congestion.is_refusing(now));
        drop(congestion);
        // By sender, the last nonce that has passed, and how many have.
        let (mut passed, mut is_full) = (ahash::HashMap::<Address, (u64, usize)>::default(), false);
        let is_refused = |(pending, _): &mut (Pending, Waiter)| {
            let slot @ (sender, nonce) = pending.get_slot();
            let mut queues = self.stripes.lock_stripe(slot);
            if queues.get_owned(slot).is_some() {
                return false;
            }
            let (last_nonce, passed_count) = passed.get(&sender).copied().unzip();
            let has_room = room.admits(queues.count_predecessors(slot) + passed_count.unwrap_or(0));
            is_full |= !has_room;
            let lacks_predecessor = nonce.checked_sub(1).is_some_and(|previous| {
                last_nonce != Some(previous) && queues.get_mut((sender, previous)).is_none()
            });
            let owned_count = queues.count_owned(&sender);
            drop(queues);
            let get_distance = || nonce.saturating_sub(get_nonce(&sender));
            if !has_room || (was_refusing || is_full) && lacks_predecessor && get_distance() > 0 {
                return !room.try_reserve(pending, owned_count, get_distance);
            }
            passed.insert(sender, (nonce, passed_count.unwrap_or(0) + 1));
            room.weights.owned += pending.get_weight();
            false
        };
        let refused = operations.extract_if(.., is_refused);
        let count = refused.map(|(_, waiter)| waiter.notify(Err(SubmitError::Overloaded))).count();
        if is_full {
            self.congestion.lock().record_refusal(now);
        }
        count
    }

    /// Returns the number of operations that had no room.
    pub(super) fn insert_owned(&self, candidates: Vec<Candidate>) -> usize {
        let (mut congestion, now) = (self.congestion.lock(), Instant::now());
        let (mut room, mut refused_count) = (self.measure_room(&mut congestion, now), 0);
        let gap_limit = Limit::from_weight(self.get_max_gapped_weight());
        let first_number = self.stripes.reserve_sequence_numbers(candidates.len());
        let mut inserted = Vec::with_capacity(candidates.len());
        for (number, Candidate { pending, waiter, readiness }) in (first_number..).zip(candidates) {
            let slot @ (sender, nonce) = pending.get_slot();
            let mut queues = self.stripes.lock_stripe(slot);
            let is_gapped = matches!(readiness, Readiness::Ahead { account_nonce } if queues.has_gap(slot, account_nonce));
            // After a refusal, the sender's later operations would only take up room.
            let is_gap_refused = is_gapped
                && (congestion.is_refusing(now)
                    || !gap_limit.has_room(room.weights.gapped, queues.count_owned(&sender)));
            let has_room = room.admits(queues.count_predecessors(slot));
            let (needs_reserve, owned_count) =
                (is_gap_refused || !has_room, queues.count_owned(&sender));
            let get_distance = || match readiness {
                Readiness::Executable => 0,
                Readiness::Ahead { account_nonce } => nonce - account_nonce,
            };
            match queues.get_owned(slot) {
                Some(entry) if entry.pending.id == pending.id => entry.add_waiter(waiter),
                Some(_) => waiter.notify(Err(SubmitError::NoncePending { nonce })),
                None if needs_reserve && !room.try_reserve(&pending, owned_count, get_distance) => {
                    if !has_room {
                        congestion.record_refusal(now);
                    }
                    refused_count += 1;
                    waiter.notify(Err(SubmitError::Overloaded));
                }
                None => {
                    queues.remove(slot);
                    let entry = queues.insert(Arc::new(pending), None, number);
                    entry.waiters = vec![waiter];
                    entry.was_executable = readiness == Readiness::Executable;
                    inserted.push(Arc::clone(&entry.pending));
                    if needs_reserve {
                        queues.set_reserved(slot);
                        continue;
                    }
                    room.weights.owned += entry.pending.get_weight();
                    if is_gapped {
                        room.weights.gapped += entry.pending.get_weight();
                        queues.set_gapped(slot);
                    }
                }
            }
        }
        let mut unsent = self.unsent.lock();
        inserted.truncate(self.max_owned_weight - unsent.len());
        unsent.append(&mut inserted);
        self.insertions.send_replace(());
        refused_count
    }

    /// Keeps only the operations that are new and have room, and renews the copies of the others.
    /// Returns the entries whose slots the kept ones need, by the ID of the kept one.
    pub(super) fn screen_forwarded(
        &self,
        operations: &mut Vec<(Address, Pending)>,
        is_failing: impl Fn(&Operation) -> bool,
    ) -> HashMap<OperationId, Arc<Pending>> {
        let (total_weight, mut conflicts) = (self.count_operations(), HashMap::new());
        operations.retain(|(peer, pending)| {
            let mut queues = self.stripes.lock_stripe(pending.get_slot());
            let is_reserved = has_reserved_room(&queues, *peer);
            match queues.get_mut(pending.get_slot()) {
                Some(entry) if entry.source.is_some() && entry.pending.id == pending.id => {
                    entry.refreshed = pending.arrival;
                    false
                }
                Some(entry) if entry.pending.id == pending.id => false,
                Some(entry) => conflicts.insert(pending.id, Arc::clone(&entry.pending)).is_none(),
                None if is_reserved => true,
                None => {
                    drop(queues);
                    total_weight < MAX_FORWARDED_WEIGHT && !is_failing(&pending.operation)
                }
            }
        });
        conflicts
    }

    /// Concurrent calls may each pass the shared limit by their own operations.
    /// `get_nonce` must read the newest state, because a commit unparks operations after it.
    pub(super) fn insert_forwarded(
        &self,
        operations: Vec<(Address, Arc<Pending>)>,
        get_nonce: impl Fn(&Address) -> u64,
    ) {
        let mut total_weight = self.count_operations();
        let first_number = self.stripes.reserve_sequence_numbers(operations.len());
        for (number, (peer, pending)) in (first_number..).zip(operations) {
            let slot @ (sender, nonce) = pending.get_slot();
            let mut queues = self.stripes.lock_stripe(slot);
            let is_reserved = has_reserved_room(&queues, peer);
            if (is_reserved || total_weight < MAX_FORWARDED_WEIGHT)
                && queues.get_mut(slot).is_none()
            {
                total_weight += pending.get_weight();
                queues.insert(pending, Some(peer), number);
                if !is_reserved
                    && queues.count_predecessors(slot) == 0
                    && nonce > get_nonce(&sender)
                {
                    queues.park(slot);
                }
            }
        }
        self.insertions.send_replace(());
    }

    /// Operations behind nonce gaps never execute, so they cost their sender nothing to keep.
    pub(super) fn get_max_gapped_weight(&self) -> usize {
        self.max_owned_weight / 4
    }

    fn measure_room(&self, congestion: &mut Congestion, now: Instant) -> Room {
        let weights = self.stripes.sum_weights();
        congestion.record_backlog(weights.get_backlog(), now);
        Room { max_limit: congestion.get_max_limit(), limit: congestion.get_limit(now), weights }
    }
}

fn has_reserved_room(queues: &Queues, peer: Address) -> bool {
    queues.get_weight(Some(peer)) < RESERVED_FORWARDED_WEIGHT
}
