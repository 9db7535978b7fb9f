//! Continues from the settled ledger of the node's own guard, once that has skipped ahead.
//!
//! The state needs no trust in a quorum, so a watcher takes it too. A peer supplies only the next
//! header, which must certify that state, and the committee changes. `backfill` closes the gap.

use std::sync::Arc;
use std::time::Duration;

use tovana_ledger::Queries as _;
use tovana_ledger::schedule::{self, Mode, SEGMENT_WEIGHT};
use tovana_protocol::{SideHeight, StateCommitment};
use tovana_signatures::verify_certificates;

use super::Peers;
use super::download::SyncError;
use super::messages::{COMMITS_PATH, CommitQuery, EPOCHS_PATH, EncodedCommit, EpochQuery};
use super::snapshot::{BYTES_PER_OPERATION, commit_jump, follow_changes};
use crate::chain::{Chain, Jump};
use crate::execution::{ChainState, LogState, Violation};
use crate::store::snapshot::Snapshot;
use crate::store::{Cursor, HeaderRecord};
use crate::{Peer, SettledState, StoreError, runtime};

/// A jump stops every task of the replica, so a peer must not be able to cause one at will.
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// A settled state, with a peer's header whose parent has it.
pub struct SettledJump {
    settled: SettledState,
    peer: Peer,
    proof: HeaderRecord,
}

/// The settled ledger is the state of a side block only between two checkpoints, and outside forced
/// progress. So this may try many settled heights.
pub async fn wait_for_settled_jump(chain: &Chain, peers: &Peers) -> SettledJump {
    let mut states = chain.settled_state.subscribe();
    loop {
        let settled = states.borrow_and_update().clone().filter(|it| is_far_behind(chain, it));
        let Some(settled) = settled else {
            states.changed().await.ok();
            continue;
        };
        if let Some(peer) = peers.list_shuffled().pop()
            && let Some(proof) = fetch_proof(peers, &peer, &settled).await
        {
            return SettledJump { settled, peer, proof };
        }
        runtime::sleep(RETRY_DELAY).await;
    }
}

pub fn is_settled_jump_due(chain: &Chain) -> bool {
    chain.settled_state.borrow().as_ref().is_some_and(|settled| is_far_behind(chain, settled))
}

/// The log has one gap at most. A node that has left a fork executes everything.
fn is_far_behind(chain: &Chain, settled: &SettledState) -> bool {
    let min_weight = chain.tuning.snapshot_interval_operations.saturating_mul(BYTES_PER_OPERATION);
    let header = &chain.get_view().header;
    settled.position.weight.saturating_sub(schedule::weigh_log(header)) > min_weight
        && settled.position.log.get_leaf_count() > header.segment_count
        && chain.log.get_extent().gap.is_none()
        && !chain.has_rolled_back()
}

async fn fetch_proof(peers: &Peers, peer: &Peer, settled: &SettledState) -> Option<HeaderRecord> {
    let SettledState { ledger_root: tree_root, ref position, .. } = *settled;
    let (log_root, segment_count) = (position.log.compute_root(), position.log.get_leaf_count());
    let query = CommitQuery { height: position.side_height, segment_count };
    let commits: Vec<EncodedCommit> = peers.fetch_page(peer, COMMITS_PATH, &query).await.ok()?;
    let expected = StateCommitment { tree_root, log_root, segment_count };
    Some(commits.into_iter().next()?.record).filter(|record| {
        record.parent_state == expected
            && record.certified.header.parent_state_root == expected.compute_root()
    })
}

/// No task may be running. A peer's fault leaves the chain as it was.
pub async fn jump_to_settled_state(
    chain: &Arc<Chain>,
    peers: &Peers,
    jump: SettledJump,
) -> Result<(), StoreError> {
    chain.wait_for_writes().await;
    // The tasks may have moved the head, or taken a peer's snapshot, before they stopped.
    if !is_far_behind(chain, &jump.settled) {
        return Ok(());
    }
    match try_jump(chain, peers, jump).await {
        Ok(true) => {}
        Err(SyncError::Store(error)) => return Err(error),
        result => {
            tracing::debug!(?result, "cannot continue from the settled ledger");
            runtime::sleep(RETRY_DELAY).await;
        }
    }
    Ok(())
}

async fn try_jump(chain: &Arc<Chain>, peers: &Peers, jump: SettledJump) -> Result<bool, SyncError> {
    let SettledJump { settled: SettledState { height, ledger_root, position }, peer, proof } = jump;
    let (head, header) = (chain.get_view().get_cursor(), &proof.certified.header);
    let changes = peers.fetch_page(&peer, EPOCHS_PATH, &EpochQuery { start: head.epoch }).await?;
    let (mut cursor, takeovers) = (head.clone(), chain.takeovers.borrow().clone());
    let committee_changes = follow_changes(chain, &mut cursor, changes, &takeovers, header.epoch)?;
    let committee_digest = cursor.committee.compute_digest();
    Violation::check_field("next_committee", position.next_committee, committee_digest)?;
    verify_certificates([&proof.certified], &chain.network_id, &cursor.committee)?;

    let tree = chain.executor.read_settled_ledger(height).await;
    Violation::check_field("parent_state_root", ledger_root, tree.compute_root())?;
    // The next block may end forced progress, and would then need the log from before the jump.
    if schedule::get_progress(&tree).mode != Mode::Normal
        || tree.get_committee() != cursor.committee
    {
        return Ok(false);
    }
    let segment_weight = position.log.get_leaf_count().saturating_mul(SEGMENT_WEIGHT);
    let byte_count = position.weight.saturating_sub(segment_weight);
    // The state counts its operations from here. `backfill` supplies the number before them.
    let log = LogState { accumulator: position.log, byte_count, operation_count: 0 };
    let height = SideHeight(header.height.0.saturating_sub(1));
    let cursor = Cursor { height, log: log.clone(), ..cursor };
    let snapshot = Snapshot { proof, state: ChainState { tree, log } };
    commit_jump(chain, peers, &peer, &head, Jump { snapshot, cursor, committee_changes }).await
}
