//! Deposits: runs the signer and the coordinator of [`tovana_bridge::presign`], and stores graphs.
//!
//! ```text
//! wallet ─► api ─► queue ─► coordinator ◄─► signer (of every member) ─► store ◄─► recovery
//!   funding ───────┘
//! ```

mod api;
pub(crate) mod bootstrap;
mod coordinator;
mod environment;
mod funding;
mod queue;
mod rate_limit;
pub(crate) mod recovery;
mod round;
mod signer;
mod store;
mod workers;

pub use funding::deposit_funds;
pub use recovery::GetGraph;
pub use signer::{PresignCall, SIGNER_SERVICE, answer_call};
pub use store::GraphStore;
use tokio::sync::SetOnce;
use tovana_bridge::presign::{Config, Signer};

use crate::{Context, Service};

/// The state that the services of this module share.
pub struct Presigning {
    /// Empty until recovery has found out which vault indexes this node may have signed.
    signer: SetOnce<Signer>,
    calls: signer::CallLimiter,
    queue: queue::DepositQueue,
    faults: coordinator::FaultLog,
    workers: rayon::ThreadPool,
}

impl Presigning {
    pub(crate) fn new() -> anyhow::Result<Self> {
        Ok(Self {
            signer: SetOnce::new(),
            calls: signer::CallLimiter::default(),
            queue: queue::DepositQueue::default(),
            faults: coordinator::FaultLog::default(),
            workers: workers::build_pool()?,
        })
    }
}

pub(crate) fn build_services(context: &Context) -> Vec<Service> {
    context.presigning.faults.register_metric(&context.metrics);
    vec![
        Service::from_routes(SIGNER_SERVICE, crate::peer::route(context, answer_call)),
        Service::from_task("presign-start", recovery::start_signer),
        Service::from_task("graph-recovery", recovery::scan_for_missing_graphs)
            .with_routes(recovery::build_routes(context)),
        Service::from_task("presign-coordinator", coordinator::run)
            .with_routes(api::build_routes(context)),
        Service::from_task("bootstrap", bootstrap::run)
            .with_routes(crate::peer::route(context, bootstrap::answer_readiness)),
    ]
}

fn build_config(context: &Context) -> Config {
    Config { network_id: context.network_id, parameters: context.genesis.parameters.clone() }
}
