//! Dishonest parties, for simulations and scenarios. No honest code path uses them.
//!
//! Each returns every transaction that it can sign, in several versions, as soon as the mempool
//! shows it the secrets. The caller chooses which confirm, and when.

mod challenger;
mod cheater;

pub use self::challenger::{FrivolousChallenger, LongestPath};
pub use self::cheater::Cheater;
use crate::graph::Graph;
use crate::setup::{Acceptance, Confirmation, Offer};

/// The public results of a channel's setup.
#[derive(Clone, Copy)]
pub struct SetupMessages<'a> {
    pub offer: &'a Offer,
    pub acceptance: &'a Acceptance,
    pub confirmation: &'a Confirmation,
    pub graph: &'a Graph,
}
