//! Fills a watcher's pool from the feed of every operator.

use std::collections::HashSet;
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::{join, join_all};
use tovana_protocol::Address;

use super::certificates::{Newest, commit_certificates, follow_certificates};
use super::{MAX_FRAME_BYTES, PROPOSALS_PATH};
use crate::chain::Chain;
use crate::consensus::Participation;
use crate::maintenance::pause_after_sync;
use crate::runtime::{self, Instant};
use crate::sync::{Peers, RECONNECT_DELAY, read_frames};
use crate::{Peer, StoreError};

/// Returns only if the disk fails.
pub async fn collect_proposals(
    chain: Arc<Chain>,
    peers: Peers,
    participation: Arc<Participation>,
) -> StoreError {
    let newest = Newest::default();
    runtime::select! {
        never = follow_committees(&chain, &peers, &newest) => never,
        error = commit_certificates(&chain, &participation, &newest) => error,
        error = save_uncommitted(&chain) => error,
    }
}

async fn follow_committees(chain: &Chain, peers: &Peers, newest: &Newest) -> ! {
    loop {
        let committee = chain.get_view().committee.clone();
        let feeds = committee.get_operators().iter().map(|&operator| {
            let certificates = follow_certificates(chain, peers, operator, newest);
            join(follow_operator(chain, peers, operator), certificates)
        });
        runtime::select! {
            _ = join_all(feeds), if !committee.get_operators().is_empty() => {}
            _ = chain.wait_for_view(|view| view.committee != committee) => {}
        }
    }
}

async fn follow_operator(chain: &Chain, peers: &Peers, operator: Address) -> ! {
    loop {
        if let Some(peer) = peers.find_peer(&operator)
            && let Err(error) = read_feed(chain, peers, &peer).await
        {
            tracing::debug!(url = peer.url, %error, "cannot read an operator's proposals");
        }
        runtime::sleep(RECONNECT_DELAY).await;
    }
}

async fn read_feed(chain: &Chain, peers: &Peers, peer: &Peer) -> std::io::Result<()> {
    let response = peers.subscribe(peer, PROPOSALS_PATH).await.map_err(std::io::Error::other)?;
    let mut frames = Box::pin(read_frames(response, MAX_FRAME_BYTES));
    while let Some(frame) = frames.try_next().await? {
        // A slice would keep the whole read buffer.
        chain.proposals.insert(peer.address, Bytes::copy_from_slice(&frame));
    }
    Ok(())
}

/// Saves the pool when a proposal has stayed uncommitted for a whole pause, as in an outage.
async fn save_uncommitted(chain: &Arc<Chain>) -> StoreError {
    let (mut previous, mut saved) = (HashSet::new(), HashSet::new());
    loop {
        let (view, start) = (chain.get_view(), Instant::now());
        let current = chain.proposals.prune(&view.header, view.committee.get_operators());
        drop(view);
        if current.intersection(&previous).any(|digest| !saved.contains(digest)) {
            if let Err(error) = chain.run_write(|chain| Ok(chain.proposals.save()?)).await {
                return error;
            }
            saved.clone_from(&current);
        }
        previous = current;
        pause_after_sync(start).await;
    }
}
