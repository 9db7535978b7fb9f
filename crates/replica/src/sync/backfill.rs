//! Fills the gap that a peer's snapshot left in the log, because settlement and history queries
//! need every segment.

use std::sync::Arc;

use super::download::{SyncError, download_commits};
use super::{Peers, RETRY_DELAY};
use crate::chain::Chain;
use crate::store::{Gap, LogBatch};
use crate::{Peer, StoreError, run_blocking};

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
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

async fn shrink_gap(
    chain: &Arc<Chain>,
    peers: &Peers,
    peer: &Peer,
    gap: Gap,
) -> Result<(), SyncError> {
    let (commits, mut start) = download_commits(chain, peers, peer, gap.start.clone()).await?;
    if commits.last().is_some_and(|last| start.is_ended_by(&last.record.certified.header))
        && let Some(change) = chain.log.get_committee_change(start.epoch)?
    {
        (start.epoch, start.committee) = (start.epoch + 1, change.next_committee);
    }
    let chain = Arc::clone(chain);
    run_blocking(move || {
        let mut batch = LogBatch::new(&chain.log);
        batch.insert_commits(gap.start.log.accumulator, &commits);
        let is_closed = start.log.get_segment_count() >= gap.end;
        batch.set_gap((!is_closed).then_some(Gap { start, end: gap.end }));
        Ok(batch.write()?)
    })
    .await
}
