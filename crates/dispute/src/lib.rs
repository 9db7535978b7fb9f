//! Dispute channels: how one challenger stops every false claim of one claimant.
//!
//! A channel is presigned once between the two parties ([`setup`]) and used at most once. Its
//! transactions ([`graph`]) play the bisection game of `tovana-circuit` on the base ledger. If
//! the claimant cannot dismiss the challenge within `game_timeout`, Forfeit opens the reject
//! tree, from which a [`Rejecter`] spends the connector of each false claim. [`guarding`] decides
//! when a party does each of these.
//!
//! The crate does no I/O. [`Claimant`] and [`Challenger`] read a [`FinalizedChain`] and return
//! [`Move`]s. A move depends only on the channel, the party's seed and finalized blocks. So a
//! restart repeats the same moves, and a reorg redirects none. The one exception is optional: a
//! challenger that has stored an Assert's [`AssertLabels`] answers it before it is final.

mod chain;
mod challenger;
mod claimant;
mod error;
pub mod graph;
pub mod guarding;
mod labels;
mod moves;
mod phase;
mod rejecter;
pub mod setup;
#[cfg(feature = "testing")]
pub mod testing;
mod timelock;
mod transcript;

pub use chain::{ChainError, FinalizedChain, Inclusion};
pub use challenger::{Challenger, Selector};
pub use claimant::Claimant;
pub use error::GameError;
pub use labels::AssertLabels;
pub use moves::{Move, MoveKind};
pub use phase::ChannelPhase;
pub use rejecter::{FalseClaim, RejectPlan, Rejecter, verify_reject_signature};
pub use timelock::{ClaimChain, RepayTimelocks, Urgency};
pub use transcript::{Outcome, Round, Transcript};
