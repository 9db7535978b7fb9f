//! A node's guard: every duty with a deadline on the base ledger, and every signature that can move
//! a vault.
//!
//! A colluding quorum controls what the replica sees, so this crate does not depend on it, and
//! runs in another process. Whatever comes from there is in [`side_chain`] or is an offer, and is
//! not trusted.

mod completeness;
pub mod cosign;
pub mod disk_space;
pub mod dispute;
mod guard;
pub mod health;
pub mod joint;
pub mod lease;
mod monitor;
pub mod payout;
pub mod peer_requests;
mod public_reads;
pub mod registry;
pub mod repayment;
pub mod settlement;
pub mod side_chain;
mod store;
pub mod upgrade;

pub use guard::{Config, Guard, NodeKind, Shared, check_program};
pub use public_reads::run_public_read;
use tovana_transport::{Metrics, peer};

pub type Service = tovana_transport::Service<Guard>;

/// Returns the services of an honest guard.
pub fn build_services(guard: &Guard) -> Vec<Service> {
    let topics = [
        store::build_services,
        monitor::build_services,
        cosign::build_services,
        lease::build_services,
        registry::build_services,
        payout::build_services,
        repayment::build_services,
        settlement::build_services,
        dispute::build_services,
        upgrade::build_services,
    ];
    topics.iter().flat_map(|build_services| build_services(guard)).collect()
}
