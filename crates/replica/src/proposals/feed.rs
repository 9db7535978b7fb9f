//! Streams this operator's shard of each valid proposal.

use std::convert::Infallible;

use axum::body::Body;
use axum::extract::State;
use bytes::Bytes;
use tokio::sync::broadcast;
use tovana_protocol::{Address, Committee, StateCommitment, encode};

use super::Proposal;
use crate::runtime;
use crate::sync::KEEPALIVE_INTERVAL;
use crate::{Block, Replica, run_unless_small};

/// Eight terms. The stream of a subscriber that is further behind skips the oldest.
const MAX_QUEUED_FRAMES: usize = 64;
/// Coding a block of this size costs less than two thread switches.
const MAX_INLINE_SEGMENTS: usize = 1;

pub struct ProposalFeed {
    own_address: Address,
    frames: broadcast::Sender<Bytes>,
}

impl ProposalFeed {
    pub fn new(own_address: Address) -> Self {
        Self { own_address, frames: broadcast::Sender::new(MAX_QUEUED_FRAMES) }
    }

    pub async fn publish_block(
        &self,
        block: &Block,
        parent_state: StateCommitment,
        committee: Committee,
    ) {
        if self.frames.receiver_count() == 0 {
            return;
        }
        let (header, hashed) = (block.get_header().clone(), block.get_hashed_segments().to_vec());
        let (own_address, is_small) = (self.own_address, hashed.len() <= MAX_INLINE_SEGMENTS);
        let encode_frame = move || {
            let shard_index = committee.get_operators().binary_search(&own_address).ok()?;
            let segments = hashed.iter().map(|hashed| &hashed.segment).collect();
            let frame = Proposal { header, parent_state, segments }
                .encode_frame(&committee, shard_index)?;
            Some(encode(&frame))
        };
        if let Some(frame) = run_unless_small(is_small, encode_frame).await {
            self.frames.send(frame.into()).ok();
        }
    }
}

pub async fn stream_proposals(State(replica): State<Replica>) -> Body {
    let frames = replica.chain.proposal_feed.frames.subscribe();
    Body::from_stream(futures::stream::unfold(frames, async |mut frames| {
        let frame = match runtime::timeout(KEEPALIVE_INTERVAL, frames.recv()).await {
            Ok(Ok(frame)) => frame,
            Ok(Err(broadcast::error::RecvError::Closed)) => return None,
            Ok(Err(broadcast::error::RecvError::Lagged(_))) | Err(_) => {
                encode(&Vec::<u8>::new()).into()
            }
        };
        Some((Ok::<_, Infallible>(frame), frames))
    }))
}
