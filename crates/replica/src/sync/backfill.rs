//! Fills the gap that a snapshot left in the log, because settlement and history queries
//! need every segment.

use std::sync::Arc;

use tovana_ledger::schedule::TakeoverRecord;

use super::download::{SyncError, verify_response};
use super::messages::{COMMITS_PATH, EncodedCommit};
use super::prefix::{LogId, check_prefix};
use super::{Peers, RETRY_DELAY};
use crate::chain::Chain;
use crate::execution::LogState;
use crate::runtime;
use crate::store::{Cursor, Gap, LogBatch, OperationOffset, TakeoverStart};
use crate::{Peer, StoreError};

/// Returns only if the disk fails.
pub async fn fill_gaps(chain: Arc<Chain>, peers: Peers) -> StoreError {
    loop {
        for peer in peers.list_shuffled() {
            let extent = chain.log.wait_for_extent(|extent| extent.gap.is_some()).await;
            let Some(gap) = extent.gap else { continue };
            match shrink_gap(&chain, &peers, &peer, gap).await {
                Ok(()) => {}
                Err(SyncError::Store(error)) => return error,
                Err(error) => {
                    tracing::debug!(url = peer.url, %error, "cannot download old segments")
                }
            }
        }
        runtime::sleep(RETRY_DELAY).await;
    }
}

/// Returns the takeover that comes next after `cursor`. No peer serves its header as a commit.
fn find_takeover(chain: &Chain, cursor: &Cursor) -> Option<TakeoverRecord> {
    let is_next = |record: &&TakeoverRecord| {
        let header = &record.takeover.certified_header.header;
        header.epoch >= cursor.epoch && header.segment_count == cursor.log.get_segment_count()
    };
    chain.takeovers.borrow().iter().find(is_next).cloned()
}

fn cross_takeover(chain: &Chain, gap: Gap, record: TakeoverRecord) -> Result<(), StoreError> {
    let (header, committee) = (record.takeover.certified_header.header, record.takeover.committee);
    let log = LogState { byte_count: header.byte_count, ..gap.start.log };
    let mut batch = LogBatch::new(&chain.log);
    batch.insert_takeover(header.epoch, &TakeoverStart { height: record.height, log: log.clone() });
    let start = Cursor { height: header.height, log, epoch: header.epoch + 1, committee };
    batch.set_gap(Some(Gap { start, end: gap.end }));
    batch.write()
}

/// Stores only a prefix of the followed log, because readers take its segments without a proof.
async fn shrink_gap(
    chain: &Arc<Chain>,
    peers: &Peers,
    peer: &Peer,
    gap: Gap,
) -> Result<(), SyncError> {
    if let Some(record) = find_takeover(chain, &gap.start) {
        return Ok(chain.run_write(move |chain| cross_takeover(chain, gap, record)).await?);
    }
    let head = LogId::from(&chain.get_view().header);
    let mut response: Vec<EncodedCommit> =
        peers.fetch_page(peer, COMMITS_PATH, &gap.start.build_query()).await?;
    response.retain(|commit| commit.record.certified.header.segment_count <= head.segment_count);
    let (commits, mut start) =
        verify_response(chain.network_id, gap.start.clone(), response).await?;
    let Some(last) = commits.last() else { return Ok(()) };
    check_prefix(peers, peer, LogId::from(&start.log.accumulator), head).await?;
    if start.is_ended_by(&last.record.certified.header)
        && let Some(change) = chain.log.get_committee_change(start.epoch)?
    {
        (start.epoch, start.committee) = (start.epoch + 1, change.next_committee);
    }
    chain
        .run_write(move |chain| {
            let mut batch = LogBatch::new(&chain.log);
            let is_closed = start.log.get_segment_count() >= gap.end;
            if let Some(offset) = chain.log.get_operation_offset().filter(|_| is_closed) {
                let later_count = (start.log.get_segment_count() - gap.end) as usize;
                let later = commits.iter().flat_map(|it| &it.segments).rev().take(later_count);
                let later_operations: usize = later.map(|it| it.hashed.operation_ids.len()).sum();
                let actual_count = start.log.operation_count - later_operations as u64;
                batch.set_operation_offset(Some(OperationOffset { actual_count, ..offset }));
            }
            batch.insert_commits(gap.start.log.accumulator, &commits);
            batch.set_gap((!is_closed).then_some(Gap { start, end: gap.end }));
            batch.write()
        })
        .await
        .map_err(SyncError::from)
}
