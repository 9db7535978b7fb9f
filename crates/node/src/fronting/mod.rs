//! What the head ledger lets a node do before settlement: front withdrawals, prove connectors and
//! redeem vaults. All of it saves time, and the guard does each again from the settled ledger.
//! These services run in the replica process.

pub(crate) mod audit;
pub(crate) mod coverage;
pub(crate) mod handover;
pub(crate) mod proofs;
pub(crate) mod samples;
pub(crate) mod vaults;
pub(crate) mod withdrawals;

use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use tokio::sync::watch;
use tovana_transport::Metrics;

use self::audit::Coverage;
use self::handover::Inbox;
use self::samples::Samples;

/// The state that an operator's fronting services share.
pub(crate) struct Fronting {
    /// Whether the guard may pay a withdrawal that no final checkpoint has.
    is_instant: bool,
    handovers: Inbox,
    pub samples: Mutex<Samples>,
    coverage: watch::Sender<Option<Coverage>>,
    suspension_gauge: Gauge,
}

impl Fronting {
    pub fn new(is_instant: bool, metrics: &Metrics) -> Self {
        let help = "1 while a final checkpoint is not known to settle as this operator's own log";
        let suspension_gauge = metrics.register_gauge("fronting_suspended", help);
        let (handovers, samples, coverage) = Default::default();
        Self { is_instant, handovers, samples, coverage, suspension_gauge }
    }
}
