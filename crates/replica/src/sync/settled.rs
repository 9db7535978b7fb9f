//! Holds the followed log to the settled one, which no quorum can change.

use std::sync::Arc;
use std::time::Duration;

use tovana_ledger::Queries;
use tovana_ledger::schedule::{self, LogPosition};
use tovana_protocol::{Header, Segment, SideHeight, merkle};

use super::Peers;
use super::download::SyncError;
use super::prefix::{LogId, check_prefix, fetch_prefix};
use crate::chain::Chain;
use crate::consensus::MAX_BLOCK_BYTES;
use crate::execution::ChainState;
use crate::runtime;
use crate::store::{Commit, Extent};
use crate::{Peer, StoreError};

/// A node that is behind the settled log asks a peer this often whether it is on that log.
const PREFIX_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// Returns the settled height, once the followed log conflicts with the settled one and a peer
/// follows the latter. Until then, a rollback would only lose data.
pub async fn wait_for_fork(chain: &Arc<Chain>, peers: &Peers) -> Result<SideHeight, StoreError> {
    let position = wait_for_conflict(chain, peers).await?;
    let settled = LogId::from(&position.log);
    tracing::error!(?settled, "the followed log is a fork of the settled one");
    chain.metrics.is_forked.set(1);
    loop {
        for peer in peers.list_shuffled() {
            if fetch_prefix(peers, &peer, settled.segment_count, settled).await.is_ok() {
                return Ok(position.side_height);
            }
        }
        runtime::sleep(PREFIX_CHECK_INTERVAL).await;
    }
}

async fn wait_for_conflict(chain: &Arc<Chain>, peers: &Peers) -> Result<LogPosition, StoreError> {
    let mut positions = chain.settled_position.subscribe();
    loop {
        let (position, head) =
            (positions.borrow_and_update().clone(), chain.get_view().header.clone());
        let Some(position) = position else {
            positions.changed().await.ok();
            continue;
        };
        let settled = LogId::from(&position.log);
        let has_root = |extent: &Extent| extent.has_root(settled.segment_count);
        if !has_root(&chain.log.get_extent()) {
            if proves_conflict(peers, &head, &position).await {
                return Ok(position);
            }
            runtime::timeout(PREFIX_CHECK_INTERVAL, chain.log.wait_for_extent(has_root)).await.ok();
        } else if chain.run_write(move |chain| record_settled(chain, settled)).await? {
            positions.changed().await.ok();
        } else {
            return Ok(position);
        }
    }
}

/// Returns `false` if the followed log does not begin with `settled`.
fn record_settled(chain: &Chain, settled: LogId) -> Result<bool, StoreError> {
    // Only the settled log is archived. A guard that replays the past names such positions again.
    let is_followed = settled.segment_count <= chain.log.count_archived_segments()
        || chain.log.compute_root(settled.segment_count)? == settled.root;
    if is_followed && settled.segment_count > chain.log.get_settled_count()? {
        chain.log.set_settled_count(settled.segment_count)?;
    }
    Ok(is_followed)
}

async fn proves_conflict(peers: &Peers, head: &Header, position: &LogPosition) -> bool {
    let mut logs = [LogId::from(head), LogId::from(&position.log)];
    if head.height >= position.side_height && logs[0].segment_count < logs[1].segment_count {
        return true;
    }
    logs.sort_by_key(|log| log.segment_count);
    let Some(peer) = peers.list_shuffled().pop() else { return false };
    matches!(check_prefix(peers, &peer, logs[0], logs[1]).await, Err(SyncError::Fork { .. }))
}

/// Keeps a node that has left a fork from following it again. `commits` follow `log`.
pub(super) async fn check_commits(
    chain: &Chain,
    peers: &Peers,
    peer: &Peer,
    mut log: merkle::Accumulator,
    commits: &[Commit],
) -> Result<(), SyncError> {
    // The proofs would slow every catch-up down, and a fork needs a faulty quorum.
    let settled = (chain.settled_position.borrow().as_ref())
        .filter(|_| chain.has_rolled_back())
        .map(|position| (LogId::from(&position.log), position.side_height))
        .filter(|(settled, _)| settled.segment_count > log.get_leaf_count() && !commits.is_empty());
    let Some((settled, height)) = settled else { return Ok(()) };
    // A header at the settled height that lacks settled segments would end the chain.
    let mut headers = commits.iter().map(|commit| &commit.record.certified.header);
    if headers.any(|it| it.height >= height && it.segment_count < settled.segment_count) {
        return Err(SyncError::Inconsistent(height.0));
    }
    let missing_count = (settled.segment_count - log.get_leaf_count()) as usize;
    let segments = commits.iter().flat_map(|commit| &commit.segments).take(missing_count);
    segments.for_each(|checked| log.append(checked.hashed.digest));
    check_prefix(peers, peer, LogId::from(&log), settled).await
}

/// Refuses more unsettled data than honest operators vote for, so a quorum cannot fill the disk.
pub(super) fn check_unsettled_data(
    chain: &Chain,
    state: &ChainState,
    header: &Header,
) -> Result<(), SyncError> {
    let weigh = |segment_count, byte_count| {
        schedule::weigh_log(&Header { segment_count, byte_count, ..header.clone() })
    };
    let byte_count = weigh(state.log.get_segment_count(), state.log.byte_count)
        .saturating_sub(schedule::get_settled_position(&state.tree).weight);
    // The block that reaches the limit may be a full one, and imports go on after it.
    let height = state.tree.get_imported_height();
    let import_weight = weigh(1, Segment::Import(height).count_bytes() as u64);
    let limit = chain.genesis.parameters.get_max_unsettled_bytes()
        + MAX_BLOCK_BYTES as u64
        + u64::from(height.0) * import_weight;
    (byte_count <= limit).then_some(()).ok_or(SyncError::UnsettledData { byte_count, limit })
}
