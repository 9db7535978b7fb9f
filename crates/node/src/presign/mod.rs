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
mod faults;
mod funding;
mod queue;
mod rate_limit;
pub(crate) mod recovery;
mod round;
mod signer;
mod store;
mod workers;

use std::sync::atomic::{AtomicUsize, Ordering};

pub use funding::deposit_funds;
pub use recovery::GetGraph;
pub use signer::{PresignCall, SIGNER_SERVICE, answer_call};
pub use store::GraphStore;
use tokio::sync::SetOnce;
use tovana_bridge::presign::{Config, Signer};

use crate::{Context, NodeKind, Service};

/// The state that the services of this module share.
pub struct Presigning {
    /// Empty until recovery has found out which vault indexes this node may have signed.
    signer: SetOnce<Signer>,
    /// Live vaults that this node signed, and whose graph neither it nor any peer has.
    missing_graph_count: AtomicUsize,
    calls: signer::CallLimiter,
    queue: queue::DepositQueue,
    faults: faults::FaultLog,
    workers: rayon::ThreadPool,
}

impl Presigning {
    pub(crate) fn new() -> anyhow::Result<Self> {
        Ok(Self {
            signer: SetOnce::new(),
            missing_graph_count: AtomicUsize::new(0),
            calls: signer::CallLimiter::default(),
            queue: queue::DepositQueue::default(),
            faults: faults::FaultLog::default(),
            workers: workers::build_pool()?,
        })
    }
}

impl Context {
    pub(crate) fn count_missing_graphs(&self) -> usize {
        self.presigning.missing_graph_count.load(Ordering::Relaxed)
    }

    /// Returns `None` while this node must not sign vaults.
    pub(crate) fn get_signer(&self) -> Option<&Signer> {
        // Balances are fungible, so a new deposit shares the risk of a vault with no Rejects.
        let is_unprotected = self.kind == NodeKind::Watcher && self.count_missing_graphs() > 0;
        // Without the base tip, the node cannot tell whether a claim tree leaf is spent.
        self.presigning.signer.get().filter(|_| self.base.is_synced() && !is_unprotected)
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
