//! Streams this leader's proposals.

use std::convert::Infallible;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use bytes::Bytes;
use tokio::sync::broadcast;
use tovana_protocol::{StateCommitment, encode};

use super::Preface;
use crate::segment::HashedSegment;
use crate::{Block, Replica};

/// Two terms. The stream of a subscriber that is further behind ends.
const MAX_QUEUED_PROPOSALS: usize = 16;
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);

pub struct ProposalFeed(broadcast::Sender<Arc<Proposal>>);

struct Proposal {
    preface: Preface,
    segments: Vec<Arc<HashedSegment>>,
    /// The first subscriber encodes it, off the leader's path.
    frame: OnceLock<Bytes>,
}

impl Default for ProposalFeed {
    fn default() -> Self {
        Self(broadcast::Sender::new(MAX_QUEUED_PROPOSALS))
    }
}

impl ProposalFeed {
    pub fn publish_block(&self, block: &Block, parent_state: StateCommitment) {
        let preface = Preface { header: block.get_header().clone(), parent_state };
        let segments = block.get_hashed_segments().to_vec();
        self.0.send(Arc::new(Proposal { preface, segments, frame: OnceLock::new() })).ok();
    }
}

impl Proposal {
    fn get_frame(&self) -> Bytes {
        let encode_frame = || {
            let segments: Vec<_> = self.segments.iter().map(|hashed| &hashed.segment).collect();
            encode(&encode(&(&self.preface, segments))).into()
        };
        self.frame.get_or_init(encode_frame).clone()
    }
}

pub async fn stream_proposals(State(replica): State<Replica>) -> Body {
    let proposals = replica.chain.proposal_feed.0.subscribe();
    Body::from_stream(futures::stream::unfold(proposals, async |mut proposals| {
        let frame = match tokio::time::timeout(KEEPALIVE_INTERVAL, proposals.recv()).await {
            Ok(proposal) => proposal.ok()?.get_frame(),
            Err(_) => encode(&Vec::<u8>::new()).into(),
        };
        Some((Ok::<_, Infallible>(frame), proposals))
    }))
}
