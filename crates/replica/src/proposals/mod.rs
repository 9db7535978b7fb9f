//! Gives watchers each block as early as the voters get it.
//!
//! If all operators vanish, the last blocks with receipts have reached no follower. So each leader
//! streams its proposals, and a watcher keeps them without executing them. Any later receipt then
//! supplies the certificate for its block and for all before it.

mod feed;
mod pool;
mod subscriber;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio_util::codec::LengthDelimitedCodec;
use tovana_protocol::{Header, StateCommitment};

pub use self::feed::{ProposalFeed, stream_proposals};
pub use self::pool::ProposalPool;
pub use self::subscriber::collect_proposals;
use crate::consensus::MAX_BLOCK_BYTES;

/// An endless response of frames. Each is empty, or a [`Preface`] and a list of segments.
pub const PROPOSALS_PATH: &str = "/v1/sync/proposals";
const MAX_FRAME_BYTES: usize = MAX_BLOCK_BYTES + size_of::<StateCommitment>();

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Preface {
    header: Header,
    parent_state: StateCommitment,
}

/// A frame is a Borsh list of bytes.
fn build_codec() -> LengthDelimitedCodec {
    LengthDelimitedCodec::builder().little_endian().max_frame_length(MAX_FRAME_BYTES).new_codec()
}
