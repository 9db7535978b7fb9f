//! Runs the coordinator of [`tovana_bridge::presign`]. The signer is part of each member's guard.
//!
//! ```text
//! wallet ─► api ─► queue ─► coordinator ◄─► signers
//!   funding ───────┘
//! ```

mod api;
pub(crate) mod bootstrap;
mod coordinator;
mod faults;
mod funding;
mod permits;
mod queue;
mod round;

pub use funding::deposit_funds;
use tovana_ledger::Rules;
use tovana_protocol::Genesis;
use tovana_transport::peer;

use crate::{Context, Service};

/// The state that the services of this module share.
pub(crate) struct Deposits {
    queue: queue::DepositQueue,
    faults: faults::FaultLog,
}

impl Deposits {
    pub fn new(genesis: &Genesis) -> Self {
        let queue = queue::DepositQueue::new(Rules::from_genesis(genesis));
        Self { queue, faults: faults::FaultLog::default() }
    }
}

pub(crate) fn build_services(context: &Context) -> Vec<Service> {
    context.deposits.faults.register_metric(&context.metrics);
    vec![
        Service::from_task("presign-coordinator", coordinator::run)
            .with_routes(api::build_routes(context)),
        Service::from_task("bootstrap", bootstrap::run)
            .with_routes(peer::route(context, bootstrap::answer_readiness)),
    ]
}
