//! Fills a watcher's pool from the feed of every operator.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::join_all;
use tokio_util::codec::FramedRead;
use tokio_util::io::StreamReader;
use tovana_protocol::Address;

use super::{PROPOSALS_PATH, build_codec};
use crate::chain::Chain;
use crate::maintenance::pause_after_sync;
use crate::runtime::{self, Instant};
use crate::sync::Peers;
use crate::{Peer, StoreError};

const RECONNECT_DELAY: Duration = Duration::from_millis(250);

/// Returns only if the disk fails.
pub async fn collect_proposals(chain: Arc<Chain>, peers: Peers) -> StoreError {
    runtime::select! {
        never = follow_committees(&chain, &peers) => never,
        error = save_uncommitted(&chain) => error,
    }
}

async fn follow_committees(chain: &Chain, peers: &Peers) -> ! {
    loop {
        let committee = chain.get_view().committee.clone();
        let feeds = committee.get_operators().iter().map(|it| follow_operator(chain, peers, *it));
        runtime::select! {
            _ = join_all(feeds), if !committee.get_operators().is_empty() => {}
            _ = chain.wait_for_view(|view| view.committee != committee) => {}
        }
    }
}

async fn follow_operator(chain: &Chain, peers: &Peers, operator: Address) -> ! {
    loop {
        if let Some(peer) = peers.list_shuffled().into_iter().find(|peer| peer.address == operator)
            && let Err(error) = read_feed(chain, peers, &peer).await
        {
            tracing::debug!(url = peer.url, %error, "cannot read an operator's proposals");
        }
        runtime::sleep(RECONNECT_DELAY).await;
    }
}

async fn read_feed(chain: &Chain, peers: &Peers, peer: &Peer) -> std::io::Result<()> {
    let response = peers.subscribe(peer, PROPOSALS_PATH).await.map_err(std::io::Error::other)?;
    let body = StreamReader::new(response.bytes_stream().map_err(std::io::Error::other));
    let mut frames = FramedRead::new(body, build_codec());
    while let Some(frame) = frames.try_next().await? {
        // A slice would keep the whole read buffer.
        chain.proposals.insert(peer.address, Bytes::copy_from_slice(&frame));
        tokio::task::coop::consume_budget().await;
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
