//! The node's Prometheus registry.

use std::sync::Arc;

use parking_lot::Mutex;
use prometheus_client::encoding::text;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::{Metric, Registry};

pub const METRIC_PREFIX: &str = "tovana";

#[derive(Clone)]
pub struct Metrics {
    registry: Arc<Mutex<Registry>>,
    restarts: Family<[(&'static str, &'static str); 1], Counter>,
}

impl Metrics {
    /// One scrape covers both processes of a node, so each has its own `restart_counter_name`.
    pub fn new(restart_counter_name: &str) -> Self {
        let registry = Arc::new(Mutex::new(Registry::with_prefix(METRIC_PREFIX)));
        let metrics = Self { registry, restarts: Family::default() };
        let help = "Restarts of a service after an error or a panic";
        metrics.register(restart_counter_name, help, metrics.restarts.clone());
        metrics
    }

    /// Call once per name, when building a service and not in its task, which may restart.
    pub fn register(&self, name: &str, help: &str, metric: impl Metric) {
        self.registry.lock().register(name, help, metric);
    }

    pub fn register_with(&self, register: impl FnOnce(&mut Registry)) {
        register(&mut self.registry.lock());
    }

    pub fn register_gauge(&self, name: &str, help: &str) -> Gauge {
        let gauge = Gauge::default();
        self.register(name, help, gauge.clone());
        gauge
    }

    /// Encodes the registered metrics, then those of `snapshot`, without the final `# EOF`.
    pub fn encode_text(&self, snapshot: &Registry) -> String {
        let mut text = String::new();
        text::encode_registry(&mut text, &self.registry.lock())
            .and_then(|()| text::encode_registry(&mut text, snapshot))
            .expect("writing to a string cannot fail");
        text
    }

    /// Exports the counter from zero, because Prometheus sees no increase in a first sample.
    pub(crate) fn get_restart_counter(&self, service: &'static str) -> Counter {
        self.restarts.get_or_create(&[("service", service)]).clone()
    }
}
