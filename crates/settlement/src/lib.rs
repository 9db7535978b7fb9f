//! Settlement: the pure function of the finalized base chain that decides who is owed what.
//!
//! Each base height is a sequence of bounded steps:
//!
//! 1. Check the block's finality signature, record its hash, and advance the schedule.
//! 2. Import the base blocks that the schedule forces.
//! 3. Execute the segments that settle at this height. A failed operation is a no-op.
//! 4. Read the block's transactions: update the schedule, judge each Claim against the settled
//!    ledger, and record a verdict at each Challenge.
//!
//! [`Settlement`] is generic over its stores and its [`Source`] of data. Nodes run it on trees in
//! memory. [`DigestSettler`] runs the same code from a state digest alone, as the guest does.

#![no_std]

extern crate alloc;

mod cursor;
mod digest_settler;
mod metering;
mod records;
mod settlement;
mod source;
#[cfg(feature = "testing")]
pub mod testing;
mod verdicts;

pub use cursor::{Cursor, StateHeader};
pub use digest_settler::DigestSettler;
pub use records::{ChallengeRecord, Records};
pub use settlement::{BlockError, Settlement};
pub use source::{BlockRecord, LogId, SegmentOutline, Source};
