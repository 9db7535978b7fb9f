//! Commits a cosigning watcher's blocks from their shards, as soon as any operator has their
//! certificate. Receipts wait for that, and the follower would add a round trip to one random peer.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use futures::TryStreamExt as _;
use tokio::sync::watch;
use tovana_ledger::Queries;
use tovana_protocol::{Address, CertifiedHeader, Header};
use tovana_signatures::verify_certificates;

use super::pool::MAX_SHARDS_PER_OPERATOR;
use crate::chain::Chain;
use crate::consensus::Participation;
use crate::runtime::{self, Instant};
use crate::sync::{Peers, RECONNECT_DELAY, SyncError, commit_verified_proposals, stream_latest};
use crate::{Replica, StoreError, View};

/// A stream of frames, each the [`CertifiedHeader`] of the node's head.
pub const CERTIFICATES_PATH: &str = "/v1/sync/certificates";
/// The pauses for shards that are still on their way, after which the follower takes over.
const SHARD_DELAYS: [Duration; 3] =
    [Duration::from_millis(5), Duration::from_millis(15), Duration::from_millis(40)];
/// A watcher that is further behind catches up faster through the follower's pipeline.
const MAX_LAG_BLOCKS: u64 = 64;
/// After this long with no commit, the shards are tried again.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_secs(1);

/// The highest verified certificate.
pub(super) type Newest = watch::Sender<Option<CertifiedHeader>>;

pub async fn stream_certificates(State(replica): State<Replica>) -> Body {
    stream_latest(replica.watch_view(), |view| view.certified.clone())
}

pub(super) async fn follow_certificates(
    chain: &Arc<Chain>,
    peers: &Peers,
    operator: Address,
    newest: &Newest,
) -> ! {
    loop {
        let is_needed = |view: Arc<View>| {
            is_cosigning(&view, &peers.get_own_address())
                || chain.proposals.is_lagging(&view.committee)
        };
        if is_needed(chain.get_view())
            && let Err(error) = read_certificates(chain, peers, operator, newest).await
        {
            tracing::debug!(%operator, %error, "cannot read an operator's certificates");
        }
        runtime::sleep(RECONNECT_DELAY).await;
    }
}

pub(super) fn is_cosigning(view: &View, address: &Address) -> bool {
    let roster = view.state.get_roster(view.state.get_imported_height());
    roster.is_some_and(|roster| roster.has_watcher(address))
}

async fn read_certificates(
    chain: &Arc<Chain>,
    peers: &Peers,
    operator: Address,
    newest: &Newest,
) -> io::Result<()> {
    let mut stream = Box::pin(peers.subscribe_to_latest(operator, CERTIFICATES_PATH).await?);
    let mut stored_header = None;
    while let Some(certified) = stream.try_next().await? {
        chain.store_certificate(operator, &certified, &mut stored_header).await;
        let CertifiedHeader { header, .. } = &certified;
        let is_repeat =
            newest.borrow().as_ref().is_some_and(|it| it.header.height >= header.height);
        let view = chain.get_view();
        if !is_repeat && header.epoch == view.epoch && header.height > view.header.height {
            // All streams share one task, so only the first copy of a certificate is verified.
            verify_certificates([&certified], &chain.network_id, &view.committee)
                .map_err(io::Error::other)?;
            newest.send_replace(Some(certified));
        }
    }
    Ok(())
}

/// Keeps the follower idle for as long as this works. If the operators vanish while the watcher
/// lags, this commits what they have streamed. Returns only if the disk fails.
pub(super) async fn commit_certificates(
    chain: &Arc<Chain>,
    participation: &Participation,
    newest: &Newest,
) -> StoreError {
    let (mut certificates, mut attempt_time) = (newest.subscribe(), Instant::now());
    loop {
        let is_new = runtime::timeout(STALL_TIMEOUT, certificates.changed()).await.is_ok();
        let Some(certified) = certificates.borrow_and_update().clone() else { continue };
        let may_retry = attempt_time.elapsed() >= STALL_TIMEOUT;
        if !should_commit(chain, &certified.header, is_new, may_retry) {
            continue;
        }
        match commit_certificate(chain, certified).await {
            Ok(true) => participation.record_delivery(),
            Err(SyncError::Store(error)) => return error,
            Ok(false) | Err(_) => participation.report_stall(),
        }
        attempt_time = Instant::now();
    }
}

/// Below the settled log, only the follower checks that a block is not on the abandoned fork.
pub(super) fn may_follow_fork(chain: &Chain) -> bool {
    let settled_position = chain.settled_position.borrow();
    let settled_count = settled_position.as_ref().map_or(0, |it| it.log.get_leaf_count());
    chain.has_rolled_back() && chain.get_view().header.segment_count < settled_count
}

/// Blocks that have left the memory are committed only in the steps of the backlog.
fn should_commit(chain: &Chain, header: &Header, is_new: bool, may_retry: bool) -> bool {
    let view = chain.get_view();
    let lag_blocks = header.height.0.saturating_sub(view.header.height.0);
    let is_stalled = view.commit_time.elapsed() >= STALL_TIMEOUT;
    let is_due = (is_new && lag_blocks <= MAX_LAG_BLOCKS)
        || (may_retry && is_stalled && lag_blocks <= MAX_SHARDS_PER_OPERATOR as u64);
    lag_blocks > 0 && is_due && !may_follow_fork(chain)
}

/// Returns whether the shards were enough.
async fn commit_certificate(
    chain: &Arc<Chain>,
    certified: CertifiedHeader,
) -> Result<bool, SyncError> {
    for delay in SHARD_DELAYS {
        if commit_verified_proposals(chain, certified.clone()).await? {
            return Ok(true);
        }
        runtime::sleep(delay).await;
    }
    commit_verified_proposals(chain, certified).await
}
