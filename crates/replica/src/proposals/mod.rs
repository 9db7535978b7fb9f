//! Gives watchers each block before it is final, whatever its leader does.
//!
//! If all operators vanish, the last blocks with receipts have reached no follower. So each operator
//! streams its own erasure-coded shard of a block before it votes to finalize it. Any `f + 1` shards
//! rebuild the block, and a certificate has as many honest voters. A watcher keeps the shards until an
//! operator, a receipt or a checkpoint supplies the certificate for a block and for all before it.

mod backlog;
mod certificates;
mod feed;
mod pool;
mod spill;
mod subscriber;

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_protocol::{Committee, Digest, Header, Segment, SideHeight, StateCommitment, encode};

pub use self::certificates::{CERTIFICATES_PATH, stream_certificates};
pub use self::feed::{ProposalFeed, stream_proposals};
pub use self::pool::ProposalPool;
pub use self::subscriber::collect_proposals;
use crate::consensus::{Coding, Commitment, MAX_BLOCK_BYTES};

/// An endless response of frames. Each is empty, or a [`Preface`] and a shard of a [`Proposal`].
pub const PROPOSALS_PATH: &str = "/v1/sync/proposals";
const MAX_FRAME_BYTES: usize = MAX_BLOCK_BYTES + size_of::<(Preface, StateCommitment)>();

#[derive(BorshSerialize, BorshDeserialize)]
struct Proposal<S = Segment> {
    header: Header,
    parent_state: StateCommitment,
    segments: Vec<S>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Preface {
    header_digest: Digest,
    height: SideHeight,
    segment_count: u64,
    commitment: Commitment,
}

impl<S: BorshSerialize> Proposal<S> {
    /// In a committee that tolerates no fault, a shard is the whole proposal.
    fn encode_frame(&self, committee: &Committee, shard_index: usize) -> Option<Vec<u8>> {
        let (commitment, shard) = match build_coding(committee) {
            Some(coding) => {
                let (commitment, shards) = coding.split_block(&encode(self))?;
                (commitment, shards.into_iter().nth(shard_index)?)
            }
            None => (Commitment::default(), encode(self)),
        };
        let Header { height, segment_count, .. } = self.header;
        let header_digest = self.header.compute_digest();
        Some(
            [encode(&Preface { header_digest, height, segment_count, commitment }), shard].concat(),
        )
    }
}

fn build_coding(committee: &Committee) -> Option<Coding> {
    Coding::new(committee.get_operators().len().max(1) as u16)
}
