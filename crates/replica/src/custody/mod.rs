//! Holds each receipt back until other nodes have signed that they can settle its block.
//!
//! ```text
//! operators ── shards, certificates ─► watcher: commit, sync, sign ── statements ─► every node
//! operators: sync, sign ── statements, while a watcher is late ─► the node with the receipt
//! ```
//!
//! Both directions are streams, so a receipt waits for one hop each way and for no request.

mod collector;
mod limits;
mod release;
mod signer;

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_api::CustodyStatement;
use tovana_protocol::Signature;

pub use self::collector::{Collector, collect_statements};
pub use self::limits::{CustodyLimit, check_custody_limits};
pub use self::signer::{Signer, sign_statements, stream_statements};

/// A stream of frames, each a [`SignedStatement`]. A node signs only while it has a subscriber.
pub const STATEMENTS_PATH: &str = "/v1/sync/custody";

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct SignedStatement {
    statement: CustodyStatement,
    signature: Signature,
}
