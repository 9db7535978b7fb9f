//! The priority classes by which block slots and coins are shared.

use borsh::{BorshDeserialize, BorshSerialize};

/// Highest first. A class can neither spend nor delay the share of one that precedes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Class {
    /// Game moves, demands and leases, and the channel roots and bonds that a game needs.
    Move,
    /// Rejects and the nodes of their trees.
    Reject,
    /// Payouts.
    Exit,
    /// Everything else.
    Routine,
}
