//! Each sender's waiting operations, in nonce order.

use std::collections::VecDeque;
use std::collections::hash_map::Entry::Occupied;
use std::sync::Arc;
use std::time::Duration;

use ahash::HashMap;
use tovana_protocol::Address;

use super::{Pending, Slot, Waiter};
use crate::runtime::Instant;

/// A sender's operations rank this much later for each `OPERATIONS_PER_TURN` ahead of them. So a
/// busy sender yields to the others, but gets more of each block the longer it has waited.
const TURN_DELAY: Duration = Duration::from_millis(16);
const OPERATIONS_PER_TURN: usize = 64;

/// The peer that sent an operation. `None` is this node's own clients.
pub type Source = Option<Address>;

/// Lower ranks enter a block first. The number keeps the operations of one message in order.
pub type Rank = (Instant, u64);

pub struct Entry {
    pub pending: Arc<Pending>,
    pub source: Source,
    pub refreshed: Instant,
    /// The view of the last proposal that held the operation.
    pub proposed_view: Option<u64>,
    pub waiters: Vec<Waiter>,
    /// It is owned and arrived with no earlier nonce outstanding, so only the chain delays it.
    pub was_executable: bool,
    /// It is owned, and an earlier nonce was missing when that was last checked.
    is_gapped: bool,
    /// It is owned, and counts toward the reserve for pipelines until it leaves, even behind a gap.
    is_reserved: bool,
    /// It failed in a block for a nonce gap. Leaders skip it and the sender's later ones until an
    /// earlier nonce arrives or executes.
    is_parked: bool,
    /// Copies from `pending`, which is rarely in the cache.
    nonce: u64,
    weight: usize,
    rank: Rank,
}

#[derive(Default)]
pub struct Queues {
    /// An operation without a sender has a queue of its own. No queue is empty.
    entries: HashMap<Address, VecDeque<Entry>>,
    /// The number of owned operations of each sender that has any.
    owned_counts: HashMap<Address, usize>,
    weights: HashMap<Source, usize>,
    total_weight: usize,
    gapped_weight: usize,
    reserved_weight: usize,
}

/// Returns the index of `nonce`, or the index at which it belongs.
fn find_nonce(queue: &VecDeque<Entry>, nonce: u64) -> Result<usize, usize> {
    // Nonces are nearly always consecutive.
    let offset = queue.front().and_then(|first| nonce.checked_sub(first.nonce));
    match offset.and_then(|offset| usize::try_from(offset).ok()) {
        Some(index) if queue.get(index).is_some_and(|entry| entry.nonce == nonce) => Ok(index),
        _ if queue.back().is_some_and(|last| last.nonce < nonce) => Err(queue.len()),
        _ => queue.binary_search_by_key(&nonce, |entry| entry.nonce),
    }
}

fn unpark_entry(queue: &mut VecDeque<Entry>, index: usize) {
    if let Some(entry) = queue.get_mut(index) {
        entry.is_parked = false;
    }
}

impl Queues {
    pub fn get_weight(&self, source: Source) -> usize {
        self.weights.get(&source).copied().unwrap_or(0)
    }

    pub fn get_total_weight(&self) -> usize {
        self.total_weight
    }

    /// Returns the weight of the owned operations behind nonce gaps.
    pub fn get_gapped_weight(&self) -> usize {
        self.gapped_weight
    }

    pub fn get_reserved_weight(&self) -> usize {
        self.reserved_weight
    }

    pub fn count_owned(&self, sender: &Address) -> usize {
        self.owned_counts.get(sender).copied().unwrap_or(0)
    }

    /// The slot must hold an owned operation that was just inserted.
    pub fn set_gapped(&mut self, slot: Slot) {
        if let Some(entry) = self.get_mut(slot) {
            entry.is_gapped = true;
            self.gapped_weight += entry.weight;
        }
    }

    /// The slot must hold an owned operation that was just inserted, and is not marked as gapped.
    pub fn set_reserved(&mut self, slot: Slot) {
        if let Some(entry) = self.get_mut(slot) {
            entry.is_reserved = true;
            self.reserved_weight += entry.weight;
        }
    }

    /// Finds the gaps again for each sender with an operation from `max_arrival` or before.
    /// Returns the owned operations that are newly behind one, each sender's in nonce order.
    pub fn mark_gapped(
        &mut self,
        max_arrival: Instant,
        get_nonce: impl Fn(&Address) -> u64,
    ) -> Vec<Arc<Pending>> {
        let mut marked = Vec::new();
        for sender in self.owned_counts.keys() {
            let Some(queue) = self.entries.get_mut(sender) else { continue };
            if queue.iter().all(|entry| entry.refreshed > max_arrival) {
                continue;
            }
            let mut next_nonce = get_nonce(sender);
            for entry in queue {
                let is_gapped =
                    entry.source.is_none() && !entry.is_reserved && entry.nonce > next_nonce;
                next_nonce = next_nonce.saturating_add((entry.nonce == next_nonce).into());
                match (std::mem::replace(&mut entry.is_gapped, is_gapped), is_gapped) {
                    (false, true) => {
                        self.gapped_weight += entry.weight;
                        marked.push(Arc::clone(&entry.pending));
                    }
                    (true, false) => self.gapped_weight -= entry.weight,
                    _ => {}
                }
            }
        }
        marked
    }

    /// Does nothing if the previous nonce has arrived since the operation failed.
    pub fn park(&mut self, slot @ (sender, nonce): Slot) {
        if self.get_mut((sender, nonce.saturating_sub(1))).is_none()
            && let Some(entry) = self.get_mut(slot)
        {
            entry.is_parked = true;
        }
    }

    pub fn get_mut(&mut self, (sender, nonce): Slot) -> Option<&mut Entry> {
        let queue = self.entries.get_mut(&sender)?;
        queue.get_mut(find_nonce(queue, nonce).ok()?)
    }

    pub fn get_owned(&mut self, slot: Slot) -> Option<&mut Entry> {
        self.get_mut(slot).filter(|entry| entry.source.is_none())
    }

    /// Counts the sender's operations with lower nonces.
    pub fn count_predecessors(&self, (sender, nonce): Slot) -> usize {
        let queue = self.entries.get(&sender);
        queue.map_or(0, |queue| find_nonce(queue, nonce).unwrap_or_else(|index| index))
    }

    /// Whether a nonce is missing between the account's and that of the slot.
    pub fn has_gap(&self, slot @ (sender, nonce): Slot, account_nonce: u64) -> bool {
        let count =
            self.count_predecessors(slot) - self.count_predecessors((sender, account_nonce));
        (count as u64) < nonce - account_nonce
    }

    /// The slot of `pending` must be free.
    pub fn insert(
        &mut self,
        pending: Arc<Pending>,
        source: Source,
        sequence_number: u64,
    ) -> &mut Entry {
        let ((sender, nonce), arrival) = (pending.get_slot(), pending.arrival);
        let weight = pending.get_weight();
        *self.weights.entry(source).or_default() += weight;
        self.total_weight += weight;
        if source.is_none() {
            *self.owned_counts.entry(sender).or_default() += 1;
        }
        let rank = (arrival, sequence_number);
        let entry = Entry {
            pending,
            source,
            refreshed: arrival,
            proposed_view: None,
            waiters: Vec::new(),
            was_executable: false,
            is_gapped: false,
            is_reserved: false,
            is_parked: false,
            nonce,
            weight,
            rank,
        };
        let queue = self.entries.entry(sender).or_insert_with(|| VecDeque::with_capacity(1));
        let index = find_nonce(queue, nonce).unwrap_or_else(|index| index);
        unpark_entry(queue, index);
        queue.insert_mut(index, entry)
    }

    pub fn remove(&mut self, (sender, nonce): Slot) -> Option<Entry> {
        let queue = self.entries.get_mut(&sender)?;
        let index = find_nonce(queue, nonce);
        unpark_entry(queue, index.map_or_else(|next| next, |found| found + 1));
        let entry = queue.remove(index.ok()?)?;
        if queue.is_empty() {
            self.entries.remove(&sender);
        }
        if entry.source.is_none()
            && let Occupied(mut count) = self.owned_counts.entry(sender)
        {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
        *self.weights.entry(entry.source).or_default() -= entry.weight;
        self.total_weight -= entry.weight;
        self.gapped_weight -= if entry.is_gapped { entry.weight } else { 0 };
        self.reserved_weight -= if entry.is_reserved { entry.weight } else { 0 };
        Some(entry)
    }

    /// Lists each sender's in nonce order.
    pub fn list_owned(&self) -> impl Iterator<Item = &Entry> {
        let queues = self.owned_counts.keys().filter_map(|sender| self.entries.get(sender));
        queues.flatten().filter(|entry| entry.source.is_none())
    }

    /// Lists the slots of the forwarded copies that were last sent at or before `time`.
    pub fn list_forwarded_before(&self, time: Instant) -> Vec<Slot> {
        let entries = self
            .entries
            .iter()
            .flat_map(|(sender, queue)| queue.iter().map(move |entry| (sender, entry)));
        let old = entries.filter(|(_, entry)| entry.source.is_some() && entry.refreshed <= time);
        old.map(|(sender, entry)| (*sender, entry.nonce)).collect()
    }

    /// Appends the operations that no proposal of `ancestor_views` holds. A sender's ranks never
    /// fall, so a stable sort keeps its nonces in order.
    pub fn rank_candidates(
        &self,
        ancestor_views: &[u64],
        candidates: &mut Vec<(Rank, Arc<Pending>)>,
    ) {
        let is_candidate =
            |entry: &&Entry| entry.proposed_view.is_none_or(|view| !ancestor_views.contains(&view));
        for queue in self.entries.values() {
            let mut latest = queue[0].rank;
            let unparked = queue.iter().take_while(|entry| !entry.is_parked);
            for (index, entry) in unparked.filter(is_candidate).enumerate() {
                latest = latest.max(entry.rank);
                let delay = TURN_DELAY * (index / OPERATIONS_PER_TURN) as u32;
                candidates.push(((latest.0 + delay, latest.1), Arc::clone(&entry.pending)));
            }
        }
    }

    /// Gives back the memory of a past burst, which would also slow every scan.
    pub fn shrink_if_sparse(&mut self) {
        if self.entries.capacity() > 16 * self.entries.len() {
            self.entries.shrink_to(4 * self.entries.len());
            self.owned_counts.shrink_to(4 * self.owned_counts.len());
        }
    }
}
