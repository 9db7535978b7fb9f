//! The signer faults that this coordinator has seen since it started.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use tovana_api::SignerFault;
use tovana_bridge::presign::Fault;
use tovana_protocol::Address;

use tovana_transport::Metrics;

#[derive(Default)]
pub(super) struct FaultLog {
    faults: Mutex<BTreeMap<(Address, &'static str), SignerFault>>,
    counters: Family<[(&'static str, String); 2], Counter>,
}

impl FaultLog {
    pub fn register_metric(&self, metrics: &Metrics) {
        let help = "Presigning rounds that a signer failed, by signer and fault";
        metrics.register("presign_faults", help, self.counters.clone());
    }

    pub fn list_faults(&self) -> Vec<SignerFault> {
        self.faults.lock().values().cloned().collect()
    }

    pub fn record_fault(&self, fault: &Fault) {
        tracing::warn!("presigning failed: {fault}");
        let (signer, code) = (fault.signer, fault.kind.get_code());
        let labels = [("signer", signer.to_string()), ("fault", code.to_owned())];
        let count = self.counters.get_or_create(&labels).inc() + 1;
        let entry =
            SignerFault { signer, code: code.to_owned(), count, message: fault.to_string() };
        self.faults.lock().insert((signer, code), entry);
    }
}
