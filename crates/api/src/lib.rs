//! The public HTTP API: its routes, and the bodies of their requests, responses and errors.
//!
//! Bodies are JSON, with binary values as hex, except on the [`batch`] route.

mod account;
mod base_transaction;
pub mod batch;
mod body;
mod custody;
mod deposit;
mod dispute;
mod error;
mod exit;
mod host_port;
mod ledger;
mod network;
#[cfg(not(target_family = "wasm"))]
mod network_file;
mod openapi;
mod proof;
pub mod route;
#[cfg(feature = "server")]
pub mod server;
mod settlement;
mod statement;
mod status;

pub use account::*;
pub use base_transaction::*;
pub use body::{BodyError, read_body};
pub use custody::*;
pub use deposit::*;
pub use dispute::*;
pub use error::*;
pub use exit::*;
pub use host_port::{HostPort, HostPortError};
pub use ledger::*;
pub use network::{Currency, Devnet, Network, NodeEntry};
#[cfg(not(target_family = "wasm"))]
pub use network_file::NetworkError;
pub use openapi::{DocumentBuilder, build_openapi_document};
pub use proof::*;
pub use settlement::*;
pub use statement::*;
pub use status::*;

/// A request with this header gets a watcher's account even if that watcher knows of later blocks.
pub const ACCEPT_STALE_HEADER: &str = "tovana-accept-stale";
/// The largest JSON request body.
pub const MAX_REQUEST_BYTES: usize = 128 * 1024;
/// The largest response body, or event of a stream.
pub const MAX_RESPONSE_BYTES: usize = 16 * 1024 * 1024;
