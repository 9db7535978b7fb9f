//! What every node process is built from: an HTTP server, calls to peers, and supervised services.

mod blocking;
pub mod link;
mod metrics;
mod page;
pub mod peer;
mod service;

pub use blocking::run_blocking;
pub use metrics::{METRIC_PREFIX, Metrics};
pub use page::{PageError, PageReader, decode_prefix};
pub use service::Service;
pub use tovana_http_server::{ServerLimits, serve_link, serve_router};

/// Starts a client for requests to nodes. Neither a peer's redirect nor a proxy variable may point
/// them at another host.
pub fn build_http_client() -> reqwest::ClientBuilder {
    reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none())
}
