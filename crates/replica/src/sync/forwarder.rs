//! Passes operations on while this node does not vote, and so knows no leader.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt as _;
use futures::stream::FuturesUnordered;

use super::peers::RequestError;
use super::{Peers, RETRY_DELAY};
use crate::chain::Chain;
use crate::consensus::Participation;
use crate::mempool::encode_batches;
use crate::runtime::{self, Instant};
use crate::{Peer, StoreError};

/// An operator that drops the operations delays them for this long.
const PEER_ROTATION_INTERVAL: Duration = Duration::from_secs(1);
/// An upload goes on after its peer's turn, because a large one to a distant peer takes longer than that.
const MAX_UNFINISHED_TURNS: usize = 8;
/// The most operations that are sent again to another operator. Each operator keeps what it
/// receives, so resending a whole backlog would put a copy in every mempool.
const MAX_RESENT_OPERATIONS: usize = 4_096;

/// Submits this node's operations to one operator after another, until they execute.
/// Never returns.
pub async fn forward_operations(
    chain: Arc<Chain>,
    peers: Peers,
    participation: Arc<Participation>,
) -> StoreError {
    let mut unfinished_turns = FuturesUnordered::new();
    loop {
        let view = chain.get_view();
        let mut operators = peers.list_shuffled();
        operators.retain(|peer| view.committee.get_operators().contains(&peer.address));
        drop(view);
        for peer in operators {
            let (chain, peers, participation) = (&chain, &peers, &participation);
            let deadline = Instant::now() + PEER_ROTATION_INTERVAL;
            let mut turn = Box::pin(async move {
                let result = forward_to_peer(chain, peers, &peer, participation, deadline).await;
                if let Err(error) = result {
                    tracing::debug!(url = peer.url, %error, "cannot forward operations");
                    runtime::sleep(RETRY_DELAY).await;
                }
            });
            let finish_earlier_turns = async {
                while unfinished_turns.next().await.is_some() {}
                std::future::pending().await
            };
            let result = runtime::select! {
                result = runtime::timeout_at(deadline, &mut turn) => result,
                never = finish_earlier_turns => never,
            };
            if result.is_err() && unfinished_turns.len() < MAX_UNFINISHED_TURNS {
                unfinished_turns.push(turn);
            }
        }
        runtime::sleep(RETRY_DELAY).await;
    }
}

/// Takes no further operations after `deadline`.
async fn forward_to_peer(
    chain: &Chain,
    peers: &Peers,
    peer: &Peer,
    participation: &Participation,
    deadline: Instant,
) -> Result<(), RequestError> {
    let mut insertions = chain.mempool.watch_insertions();
    let mut is_first_request = true;
    while !participation.is_engine_running() && Instant::now() < deadline {
        let mut operations = chain.mempool.take_unsent();
        if is_first_request {
            let mut waiting = chain.mempool.list_owned();
            waiting.sort_by_key(|pending| pending.arrival);
            let first_unsent = operations.first().map(|pending| pending.arrival);
            waiting.retain(|pending| first_unsent.is_none_or(|arrival| pending.arrival < arrival));
            operations.splice(..0, waiting.into_iter().take(MAX_RESENT_OPERATIONS));
        }
        is_first_request = false;
        for batch in encode_batches(&operations) {
            peers.submit_batch(peer, batch).await?;
        }
        runtime::timeout_at(deadline, insertions.changed()).await.ok();
    }
    runtime::sleep_until(deadline).await;
    Ok(())
}
