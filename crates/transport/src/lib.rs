//! What every node process is built from: an HTTP server, calls to peers, and supervised services.

mod blocking;
mod metrics;
pub mod peer;
mod server;
mod service;

pub use blocking::run_blocking;
pub use metrics::{METRIC_PREFIX, Metrics};
pub use server::serve_router;
pub use service::Service;
