//! The weights by which a dispute class divides its fees among its transactions.

use std::iter::Sum;
use std::ops::{Add, AddAssign, SubAssign};

/// The weights of one transaction, or the sum of those of several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Weights {
    /// The sum of [`Broadcast::weight`](crate::Broadcast::weight).
    pub by_length: u128,
    /// The same sum, with each term multiplied by [`Broadcast::value`](crate::Broadcast::value).
    pub by_value: u128,
}

impl Weights {
    pub fn new(weight: u8, value: u64) -> Self {
        Self { by_length: weight.into(), by_value: u128::from(weight) * u128::from(value) }
    }

    /// Returns the weights of `count` transactions with the default weight and value.
    pub fn from_count(count: u64) -> Self {
        Self { by_length: count.into(), by_value: count.into() }
    }

    /// Adds the fee children, one for each `parents_per_child` transactions.
    #[must_use]
    pub fn add_fee_children(self, parents_per_child: usize) -> Self {
        let add_children = |total: u128| total + total.div_ceil(parents_per_child as u128);
        Self { by_length: add_children(self.by_length), by_value: add_children(self.by_value) }
    }

    pub(crate) fn compute_maximum(self, other: Self) -> Self {
        Self {
            by_length: self.by_length.max(other.by_length),
            by_value: self.by_value.max(other.by_value),
        }
    }

    /// Returns this part of `allowance`, of which each of the two weights divides one half.
    ///
    /// By length alone, Claims on small vaults would dilute the bid for a large one. By value alone,
    /// Claims on large vaults would make the small ones almost free to outbid.
    pub(crate) fn compute_share(self, total: Self, allowance: u64) -> u64 {
        let divide =
            |part: u128, whole: u128| u128::from(allowance).saturating_mul(part) / whole.max(1);
        let share =
            divide(self.by_length, total.by_length).midpoint(divide(self.by_value, total.by_value));
        share.min(allowance.into()) as u64
    }
}

impl Add for Weights {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            by_length: self.by_length + other.by_length,
            by_value: self.by_value + other.by_value,
        }
    }
}

impl SubAssign for Weights {
    fn sub_assign(&mut self, other: Self) {
        self.by_length -= other.by_length;
        self.by_value -= other.by_value;
    }
}

impl AddAssign for Weights {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Sum for Weights {
    fn sum<I: Iterator<Item = Self>>(terms: I) -> Self {
        terms.fold(Self::default(), Add::add)
    }
}
