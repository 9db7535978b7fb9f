//! The senders' queues, under striped locks.
//!
//! Every operator inserts, marks and removes every operation, at about 3 µs in all. One lock would
//! be held half of the time at full load, and the threads that hash the state would wait for it.
//! See journal/mempool-lock.md.

use std::sync::atomic::{AtomicU64, Ordering};

use ahash::RandomState;
use parking_lot::{Mutex, MutexGuard};

use super::Slot;
use super::queues::Queues;

pub const STRIPE_COUNT: usize = 32;

/// The alignment keeps each lock in cache lines of its own.
#[derive(Default)]
#[repr(align(128))]
struct Stripe(Mutex<Queues>);

/// A thread holds at most one stripe's lock at a time.
#[derive(Default)]
pub struct Stripes {
    stripes: [Stripe; STRIPE_COUNT],
    hasher: RandomState,
    sequence_number: AtomicU64,
}

/// Sums over all stripes. Other threads may have changed them since.
#[derive(Clone, Copy, Default)]
pub struct Weights {
    pub total: usize,
    pub owned: usize,
    /// The part of `owned` that is behind nonce gaps.
    pub gapped: usize,
    /// The part of `owned` that is in the reserve for pipelines. None of it is in `gapped`.
    pub reserved: usize,
}

impl Weights {
    /// Returns the weight of the owned operations that wait only for the chain, outside the reserve.
    pub fn get_backlog(self) -> usize {
        self.owned - self.gapped - self.reserved
    }
}

impl Stripes {
    pub fn lock_stripe(&self, (sender, _): Slot) -> MutexGuard<'_, Queues> {
        self.stripes[self.hasher.hash_one(sender) as usize % STRIPE_COUNT].0.lock()
    }

    /// Locks one stripe after another.
    pub fn lock_each(&self) -> impl Iterator<Item = MutexGuard<'_, Queues>> {
        self.stripes.iter().map(|stripe| stripe.0.lock())
    }

    pub fn sum_weights(&self) -> Weights {
        self.lock_each().fold(Weights::default(), |sum, queues| Weights {
            total: sum.total + queues.get_total_weight(),
            owned: sum.owned + queues.get_weight(None),
            gapped: sum.gapped + queues.get_gapped_weight(),
            reserved: sum.reserved + queues.get_reserved_weight(),
        })
    }

    /// Returns the first of `count` consecutive numbers, for the operations of one message.
    pub fn reserve_sequence_numbers(&self, count: usize) -> u64 {
        self.sequence_number.fetch_add(count as u64, Ordering::Relaxed)
    }
}
