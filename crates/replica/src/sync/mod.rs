//! Replication over HTTP, for watchers and for operators that are behind.
//!
//! Requests are query strings and responses are Borsh. No peer is trusted: blocks are checked
//! against certificates, and segments against the log root that the caller names.

mod archived_chunks;
mod backfill;
mod carryover;
mod download;
mod follower;
mod forwarder;
mod frames;
mod headers;
mod messages;
mod peers;
mod posted_certificates;
mod prefix;
mod server;
mod settled;
mod settled_state;
mod snapshot;

use std::time::Duration;

pub use self::archived_chunks::download_chunk;
pub use self::backfill::fill_gaps;
pub use self::carryover::collect_carryover;
pub use self::download::{SyncError, verify_first_page};
pub use self::follower::{
    commit_proposals, commit_segments, commit_verified_proposals, follow_peers,
};
pub use self::forwarder::forward_operations;
pub use self::frames::{KEEPALIVE_INTERVAL, RECONNECT_DELAY, read_frames, stream_latest};
pub use self::headers::fill_header_gaps;
pub use self::messages::MAX_RESPONSE_BYTES;
pub use self::peers::Peers;
pub use self::posted_certificates::follow_checkpoints;
pub use self::server::{build_segment_router, build_sync_router, collect_segments};
pub use self::settled::wait_for_fork;
pub use self::settled_state::{
    SettledJump, is_settled_jump_due, jump_to_settled_state, wait_for_settled_jump,
};

/// The pause after a failed request, before the next peer is asked.
const RETRY_DELAY: Duration = Duration::from_millis(20);
