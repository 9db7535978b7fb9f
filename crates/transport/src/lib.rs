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
pub use tovana_http_server::{ServerLimits, serve_link, serve_public_router, serve_router};
pub use tovana_tls::client::{Identity, MemberClients};
pub use tovana_tls::server::{PublicCertificate, build_server_config};
