//! Lets an operator that is far behind vote again without executing what it missed.
//!
//! It verifies the committee changes from its own head, then the snapshot against a certified
//! state root, and continues from there. That leaves a gap in its log, which `backfill` closes.

use std::io::{self, BufRead, BufReader, Read};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use tovana_api::CommitteeChange;
use tovana_ledger::Queries;
use tovana_ledger::schedule::{self, TakeoverRecord};
use tovana_protocol::{NetworkId, SideHeight};
use tovana_signatures::verify_certificates;
use tovana_state::Tree;

use super::Peers;
use super::download::{SyncError, download_commits};
use super::follower::wait_for_imports;
use super::messages::{EPOCHS_PATH, EpochQuery, SNAPSHOT_PATH, SnapshotQuery};
use super::prefix::{LogId, check_prefix};
use crate::chain::{Chain, Jump};
use crate::execution::Violation;
use crate::store::Cursor;
use crate::store::snapshot::Preamble;
use crate::{Peer, StoreError};

/// A peer with nothing to offer costs a round trip, and executing the log always works.
const MAX_PEER_ATTEMPTS: usize = 4;
/// About the size of a transfer.
pub(super) const BYTES_PER_OPERATION: u64 = 150;

/// Installs a peer's snapshot, if it is at least one snapshot interval ahead.
pub async fn jump_to_snapshot(chain: &Arc<Chain>, peers: &Peers) -> Result<(), StoreError> {
    if chain.log.get_extent().gap.is_some() {
        return Ok(());
    }
    for peer in peers.list_shuffled().iter().take(MAX_PEER_ATTEMPTS) {
        match try_jump(chain, peers, peer).await {
            Ok(true) => break,
            Ok(false) => {}
            Err(SyncError::Store(error)) => return Err(error),
            Err(error) => tracing::debug!(url = peer.url, %error, "cannot use a peer's snapshot"),
        }
    }
    Ok(())
}

async fn try_jump(chain: &Arc<Chain>, peers: &Peers, peer: &Peer) -> Result<bool, SyncError> {
    let head = chain.get_view().get_cursor();
    let Some(jump) = download_snapshot(chain, peers, peer, &head).await? else { return Ok(false) };
    // The next block may end forced progress, and would then wait for a log that has no gap.
    if schedule::get_progress(&jump.snapshot.state.tree).mode != schedule::Mode::Normal {
        return Ok(false);
    }
    commit_jump(chain, peers, peer, &head, jump).await
}

/// Continues from `jump` with the next block that `peer` has, unless the head has left `head`.
pub(super) async fn commit_jump(
    chain: &Arc<Chain>,
    peers: &Peers,
    peer: &Peer,
    head: &Cursor,
    jump: Jump,
) -> Result<bool, SyncError> {
    let [own_log, snapshot_log] = [head, &jump.cursor].map(|it| LogId::from(&it.log.accumulator));
    check_prefix(peers, peer, own_log, snapshot_log).await?;
    // The state root does not cover the log's byte count. The next header does.
    let (mut commits, _) = download_commits(chain, peers, peer, jump.cursor.clone()).await?;
    commits.truncate(1);
    let Some(first) = commits.first() else { return Ok(false) };
    wait_for_imports(chain, &jump.snapshot.state, &first.segments).await?;
    let execution = chain.executor.execute(jump.snapshot.state.clone(), &first.segments).await?;
    execution.state.check_header(&first.record.certified.header)?;
    tracing::info!(url = peer.url, height = %jump.cursor.height, "continuing from a snapshot");
    Ok(chain.commit(head.height, Some(jump), commits, execution.state.into()).await?)
}

async fn download_snapshot(
    chain: &Arc<Chain>,
    peers: &Peers,
    peer: &Peer,
    head: &Cursor,
) -> Result<Option<Jump>, SyncError> {
    let min_distance =
        chain.tuning.snapshot_interval_operations.saturating_mul(BYTES_PER_OPERATION);
    let query = SnapshotQuery { min_byte_count: head.log.byte_count.saturating_add(min_distance) };
    let changes = peers.fetch_page(peer, EPOCHS_PATH, &EpochQuery { start: head.epoch }).await?;
    let (chain, head) = (Arc::clone(chain), head.clone());
    let read = move |response: &mut dyn Read| read_snapshot(&chain, head, changes, response);
    peers.stream(peer, SNAPSHOT_PATH, &query, read).await?
}

/// Verifies the certificate before it reads the tree, so only certified data takes up memory.
fn read_snapshot(
    chain: &Chain,
    mut cursor: Cursor,
    changes: Vec<CommitteeChange>,
    response: &mut dyn Read,
) -> Result<Option<Jump>, SyncError> {
    let mut reader = BufReader::new(response);
    if reader.fill_buf().map_err(SyncError::Snapshot)?.is_empty() {
        return Ok(None);
    }
    let preamble = Preamble::read(&mut reader).map_err(SyncError::Snapshot)?;
    if preamble.log.get_segment_count() <= cursor.log.get_segment_count() {
        return Ok(None);
    }
    let certified = &preamble.proof.certified;
    let committee_changes =
        follow_changes(chain, &mut cursor, changes, &[], certified.header.epoch)?;
    verify_certificates([certified], &chain.network_id, &cursor.committee)?;
    cursor.height = SideHeight(certified.header.height.0.saturating_sub(1));
    cursor.log = preamble.log.clone();
    let snapshot =
        preamble.receive_tree(reader, &chain.executor.cold_store).map_err(SyncError::Snapshot)?;
    check_network(&snapshot.state.tree, &chain.network_id).map_err(SyncError::Snapshot)?;
    Ok(Some(Jump { snapshot, cursor, committee_changes }))
}

/// A faulty quorum can certify any tree, and the ledger panics on one without a configuration.
fn check_network(tree: &Tree, network_id: &NetworkId) -> io::Result<()> {
    match catch_unwind(AssertUnwindSafe(|| tree.get_config().network_id)) {
        Ok(actual) if actual == *network_id => Ok(()),
        _ => {
            Err(io::Error::other(format!("snapshot has no configuration of network {network_id}")))
        }
    }
}

/// Moves `cursor` to `epoch`, and returns the changes that it passed. No certificate links a takeover
/// to the committee before it, so it must be one of `takeovers`.
pub(super) fn follow_changes(
    chain: &Chain,
    cursor: &mut Cursor,
    mut changes: Vec<CommitteeChange>,
    takeovers: &[TakeoverRecord],
    epoch: u64,
) -> Result<Vec<CommitteeChange>, SyncError> {
    changes.retain(|change| change.certified_header.header.epoch < epoch);
    for CommitteeChange { certified_header, next_committee } in &changes {
        let header = &certified_header.header;
        let is_change = |TakeoverRecord { takeover, .. }: &TakeoverRecord| {
            takeover.certified_header == *certified_header && takeover.committee == *next_committee
        };
        if header.epoch >= cursor.epoch && takeovers.iter().any(is_change) {
            (cursor.epoch, cursor.committee) = (header.epoch + 1, next_committee.clone());
            continue;
        }
        verify_certificates([certified_header], &chain.network_id, &cursor.committee)?;
        let digest = next_committee.compute_digest();
        Violation::check_field("next_committee", header.next_committee, digest)?;
        if header.epoch != cursor.epoch || !cursor.is_ended_by(header) {
            return Err(SyncError::Inconsistent(header.height.0));
        }
        (cursor.epoch, cursor.committee) = (cursor.epoch + 1, next_committee.clone());
    }
    Violation::check_field("epoch", epoch, cursor.epoch)?;
    Ok(changes)
}

#[cfg(test)]
mod tests {
    use tovana_ledger::testkit::TestNetwork;
    use tovana_protocol::Era;

    use super::*;

    #[test]
    fn a_snapshot_needs_the_configuration_of_this_network() {
        let TestNetwork { state, config, .. } = TestNetwork::start(Era::NEWEST);
        check_network(&state, &config.network_id).unwrap();
        check_network(&state, &NetworkId([0; 32])).unwrap_err();
        check_network(&Tree::default(), &config.network_id).unwrap_err();
    }
}
