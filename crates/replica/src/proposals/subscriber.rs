//! Fills a watcher's pool from the feed of every operator.

use std::collections::HashSet;
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::{join, join_all};
use tokio::sync::mpsc;
use tovana_protocol::{Address, Digest};

use super::backlog::commit_backlog;
use super::certificates::{Newest, commit_certificates, follow_certificates, is_cosigning};
use super::pool::MAX_CHECKED_PROPOSALS;
use super::{MAX_FRAME_BYTES, PROPOSALS_PATH, Preface, build_coding};
use crate::chain::Chain;
use crate::consensus::{Coding, Participation};
use crate::maintenance::pause_after_sync;
use crate::runtime::{self, Instant};
use crate::sync::{Peers, RECONNECT_DELAY, read_frames};
use crate::{Peer, StoreError, run_blocking};

/// Returns only if the disk fails.
pub async fn collect_proposals(
    chain: Arc<Chain>,
    peers: Peers,
    participation: Arc<Participation>,
) -> StoreError {
    let newest = Newest::default();
    let (complete_blocks, digests) = mpsc::channel(MAX_CHECKED_PROPOSALS);
    runtime::select! {
        never = follow_committees(&chain, &peers, &newest, &complete_blocks) => never,
        never = prepare_commits(&chain, digests) => never,
        error = commit_certificates(&chain, &participation, &newest) => error,
        error = commit_backlog(&chain, &newest) => error,
        error = save_uncommitted(&chain) => error,
    }
}

/// A block's shards arrive a round of votes before its certificate, and receipts wait for its commit.
async fn prepare_commits(chain: &Arc<Chain>, mut digests: mpsc::Receiver<Digest>) -> ! {
    loop {
        let digest = digests.recv().await.expect("the caller keeps the sender");
        let (chain, committee) = (Arc::clone(chain), chain.get_view().committee.clone());
        run_blocking(move || chain.proposals.prepare_commit(digest, &chain.network_id, &committee))
            .await;
    }
}

async fn follow_committees(
    chain: &Arc<Chain>,
    peers: &Peers,
    newest: &Newest,
    complete_blocks: &mpsc::Sender<Digest>,
) -> ! {
    loop {
        let committee = chain.get_view().committee.clone();
        let feeds = committee.get_operators().iter().map(|&operator| {
            let certificates = follow_certificates(chain, peers, operator, newest);
            join(follow_operator(chain, peers, operator, complete_blocks), certificates)
        });
        runtime::select! {
            _ = join_all(feeds), if !committee.get_operators().is_empty() => {}
            _ = chain.wait_for_view(|view| view.committee != committee) => {}
        }
    }
}

async fn follow_operator(
    chain: &Arc<Chain>,
    peers: &Peers,
    operator: Address,
    complete_blocks: &mpsc::Sender<Digest>,
) -> ! {
    loop {
        if let Some(peer) = peers.find_peer(&operator)
            && let Err(error) = read_feed(chain, peers, &peer, complete_blocks).await
        {
            tracing::debug!(url = peer.url, %error, "cannot read an operator's proposals");
        }
        runtime::sleep(RECONNECT_DELAY).await;
    }
}

async fn read_feed(
    chain: &Arc<Chain>,
    peers: &Peers,
    peer: &Peer,
    complete_blocks: &mpsc::Sender<Digest>,
) -> std::io::Result<()> {
    let response = peers.subscribe(peer, PROPOSALS_PATH).await.map_err(std::io::Error::other)?;
    let mut frames = Box::pin(read_frames(response, MAX_FRAME_BYTES));
    while let Some(frame) = frames.try_next().await? {
        // A slice would keep the whole read buffer.
        let preface = chain.store_frame(peer.address, Bytes::copy_from_slice(&frame)).await;
        if let Some(preface) = preface.filter(|it| should_prepare(chain, peers, it)) {
            // Its commit checks a block for which the queue has no room.
            complete_blocks.try_send(preface.header_digest).ok();
        }
    }
    Ok(())
}

/// Whether the block has just got enough shards, and this node is about to commit it from them.
fn should_prepare(chain: &Chain, peers: &Peers, preface: &Preface) -> bool {
    let view = chain.get_view();
    let required_count = build_coding(&view.committee).map_or(1, Coding::count_required_shards);
    let distance = preface.height.0.saturating_sub(view.header.height.0);
    (1..=MAX_CHECKED_PROPOSALS as u64).contains(&distance)
        && chain.proposals.count_shards(preface.header_digest) == required_count
        && is_cosigning(&view, &peers.get_own_address())
}

/// Saves the pool when a proposal has stayed uncommitted for a whole pause, as in an outage.
async fn save_uncommitted(chain: &Arc<Chain>) -> StoreError {
    let (mut previous, mut saved) = (HashSet::new(), HashSet::new());
    loop {
        let (view, start) = (chain.get_view(), Instant::now());
        let current = chain.proposals.prune(&view.header, view.committee.get_operators());
        let committee = view.committee.clone();
        drop(view);
        let durable_height = chain.durable_header.borrow().as_ref().map(|header| header.height);
        if let Some(height) = durable_height.filter(|_| !chain.proposals.spill.is_empty()) {
            let chain = Arc::clone(chain);
            run_blocking(move || {
                chain.proposals.spill.remove_files(height, committee.get_operators())
            })
            .await;
        }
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
