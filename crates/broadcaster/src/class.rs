//! The priority classes by which block slots and coins are shared.

use std::ops::{Index, IndexMut};

use borsh::{BorshDeserialize, BorshSerialize};

/// Highest first. A class can neither spend nor delay the share of one that precedes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Class {
    /// Game moves, demands and leases, and the channel roots and bonds that a game needs.
    Move,
    /// Rejects and the nodes of their trees.
    Reject,
    /// Payouts, and the checkpoints, data, proofs, Redeems and Repays that they need.
    Exit,
    /// Everything else.
    Routine,
}

impl Class {
    pub(crate) const ALL: [Self; 4] = [Self::Move, Self::Reject, Self::Exit, Self::Routine];

    /// Whether a missed deadline can lose a vault. Only these classes spend the fee reserve.
    pub(crate) fn is_dispute(self) -> bool {
        self <= Self::Reject
    }
}

/// One value for each class.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ByClass<T>([T; Class::ALL.len()]);

impl<T> ByClass<T> {
    pub fn from_fn(build_value: impl FnMut(Class) -> T) -> Self {
        Self(Class::ALL.map(build_value))
    }
}

impl ByClass<u64> {
    /// Adds the values of `last` and of the classes above it.
    pub fn sum_through(&self, last: Class) -> u64 {
        self.0[..=last as usize].iter().fold(0, |total, value| total.saturating_add(*value))
    }
}

impl<T> Index<Class> for ByClass<T> {
    type Output = T;

    fn index(&self, class: Class) -> &T {
        &self.0[class as usize]
    }
}

impl<T> IndexMut<Class> for ByClass<T> {
    fn index_mut(&mut self, class: Class) -> &mut T {
        &mut self.0[class as usize]
    }
}
