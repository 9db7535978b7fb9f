//! Gets a node's base transactions confirmed before their deadlines, at a bounded cost.
//!
//! A [`Broadcast`] is presigned and pays no fee, so a child pays through its anchor. A [`Post`] is
//! funded and signed here. Each has a [`Class`], which decides its share of block slots and coins.
//!
//! [`machine::FeeMachine`] makes every decision, with no clock and no I/O. [`Broadcaster`] connects
//! it to a follower, the base ledger and the disk.

mod broadcast;
mod broadcaster;
mod class;
mod driver;
mod forecast;
pub mod machine;
mod post;
mod reserves;
mod status;
mod store;
#[cfg(feature = "testing")]
pub mod testing;
mod weights;

pub use broadcast::{Anchor, Broadcast, Outcome};
pub use broadcaster::Broadcaster;
pub use class::Class;
pub use forecast::SlotForecast;
pub use post::{Bidding, Post, PostError, PostHandle, PostState};
pub use reserves::{DisputeExposure, Reserves};
pub use status::{BroadcastFailure, BroadcasterStatus};
pub use weights::Weights;
