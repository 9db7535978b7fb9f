//! Runs the signer of [`tovana_bridge::presign`], and keeps the graph of each vault that it signed.

mod checks;
mod environment;
mod migration;
mod permits;
mod pruning;
pub(crate) mod recovery;
mod signer;
mod store;
mod workers;

use std::sync::atomic::{AtomicUsize, Ordering};

pub use environment::{get_roster, get_settled_roster, list_settled_coordinators};
pub use permits::{
    AssignPermits, AssignedPermits, MAX_UNFUNDED_VAULTS, SignPermits, check_admission_delay,
};
pub use recovery::GetGraph;
pub(crate) use signer::CallLimiter;
pub use signer::{PresignCall, SIGNER_SERVICE, answer_call};
pub use store::GraphStore;
use tokio::sync::SetOnce;
use tovana_bridge::presign::{Config, Signer};
pub use workers::run_job;

use crate::{Guard, NodeKind, Service};

/// The state that the services of this module share.
pub(crate) struct Cosigner {
    /// Empty until recovery has found out which vault indexes this node may have signed.
    signer: SetOnce<Signer>,
    /// Live vaults that this node signed, and whose graph neither it nor any peer has.
    missing_graph_count: AtomicUsize,
    calls: CallLimiter,
    permits: permits::Permits,
    workers: rayon::ThreadPool,
}

impl Cosigner {
    pub(crate) fn new() -> anyhow::Result<Self> {
        Ok(Self {
            signer: SetOnce::new(),
            missing_graph_count: AtomicUsize::new(0),
            calls: CallLimiter::default(),
            permits: permits::Permits::default(),
            workers: workers::build_pool()?,
        })
    }
}

impl Guard {
    pub async fn wait_for_signer(&self) {
        self.cosigner.signer.wait().await;
    }

    pub fn count_missing_graphs(&self) -> usize {
        self.cosigner.missing_graph_count.load(Ordering::Relaxed)
    }

    /// Returns `None` while this node must not sign vaults.
    pub fn get_signer(&self) -> Option<&Signer> {
        let readiness = checks::Readiness {
            kind: self.kind,
            is_base_synced: self.base.is_synced(),
            is_store_redundant: self.store.check_redundancy().is_ok()
                && !self.settlement.data.has_archive_fault(),
            missing_graph_count: self.count_missing_graphs(),
        };
        // A forged balance in a snapshot would let its owner take the vaults that a watcher signs.
        let trusts_snapshot =
            self.kind == NodeKind::Watcher && self.get_snapshot_height().is_some();
        self.cosigner.signer.get().filter(|_| readiness.can_sign() && !trusts_snapshot)
    }
}

pub(crate) fn build_services(guard: &Guard) -> Vec<Service> {
    let mut services = vec![
        Service::from_routes(SIGNER_SERVICE, crate::peer::route(guard, answer_call)),
        Service::from_task("presign-start", recovery::start_signer),
        Service::from_task("graph-recovery", recovery::scan_for_missing_graphs)
            .with_routes(recovery::build_routes(guard)),
        Service::from_task("graph-pruner", pruning::prune_graphs),
    ];
    services.extend(permits::build_services(guard));
    services
}

pub fn build_config(guard: &Guard) -> Config {
    Config {
        network_id: guard.network_id,
        parameters: guard.genesis.parameters.clone(),
        era: guard.genesis.get_era(),
    }
}
