//! Downloads the headers and committee changes of the segments that a takeover took from settlement.
//!
//! The log may have had none of them, if no peer answered in time. Any peer may lack them too: a
//! slashed quorum can settle a log that it showed to nobody.

use std::sync::Arc;
use std::time::Duration;

use tovana_api::CommitteeChange;
use tovana_protocol::{CertifiedHeader, Header};
use tovana_signatures::verify_certificates;

use super::Peers;
use super::download::SyncError;
use super::messages::{COMMITS_PATH, CommitQuery, EPOCHS_PATH, EncodedCommit, EpochQuery};
use crate::chain::Chain;
use crate::execution::Violation;
use crate::store::LogBatch;
use crate::{Peer, StoreError, run_blocking, runtime};

const RETRY_DELAY: Duration = Duration::from_millis(250);
/// After a quorum lacked the headers, only a node that returns can have them.
const SLOW_RETRY_DELAY: Duration = Duration::from_secs(30);

/// Returns only if the disk fails.
pub async fn fill_header_gaps(chain: Arc<Chain>, peers: Peers) -> StoreError {
    if let Err(error) = download_missing_headers(&chain, &peers).await {
        return error;
    }
    chain.lacks_headers.send_replace(false);
    std::future::pending().await
}

async fn download_missing_headers(chain: &Arc<Chain>, peers: &Peers) -> Result<(), StoreError> {
    while !chain.list_header_gaps()?.is_empty() {
        let (committee, mut responders) = (chain.get_view().committee.clone(), Vec::new());
        for peer in peers.list_shuffled() {
            match download_from_peer(chain, peers, &peer).await {
                Ok(()) => responders.push(peer.address),
                Err(SyncError::Store(error)) => return Err(error),
                Err(error) => {
                    tracing::debug!(url = peer.url, %error, "cannot download old headers")
                }
            }
            if chain.list_header_gaps()?.is_empty() {
                return Ok(());
            }
        }
        responders.push(peers.get_own_address());
        responders.retain(|address| committee.get_operators().contains(address));
        if responders.len() >= committee.get_quorum() {
            chain.lacks_headers.send_replace(false);
        }
        let is_waiting = *chain.lacks_headers.borrow();
        runtime::sleep(if is_waiting { RETRY_DELAY } else { SLOW_RETRY_DELAY }).await;
    }
    Ok(())
}

/// Returns once `peer` has no further header.
async fn download_from_peer(
    chain: &Arc<Chain>,
    peers: &Peers,
    peer: &Peer,
) -> Result<(), SyncError> {
    for (mut last, takeover) in chain.list_header_gaps()? {
        let query = EpochQuery { start: last.epoch };
        let changes = peers.fetch_page(peer, EPOCHS_PATH, &query).await?;
        let (writer, end) = (Arc::clone(chain), takeover.clone());
        chain.run_write(move |_| Ok(store_changes(&writer, &end, changes))).await??;
        while last.segment_count < takeover.segment_count {
            let query = CommitQuery { height: last.height, segment_count: last.segment_count };
            let mut commits: Vec<EncodedCommit> =
                peers.fetch_page(peer, COMMITS_PATH, &query).await?;
            commits.retain(|commit| {
                let header = &commit.record.certified.header;
                header.segment_count > last.segment_count && precedes_takeover(header, &takeover)
            });
            commits.dedup_by_key(|commit| commit.record.certified.header.segment_count);
            let Some(newest) = commits.last() else { break };
            last = newest.record.certified.header.clone();
            let reader = Arc::clone(chain);
            let commits = run_blocking(move || verify_headers(&reader, commits)).await?;
            let write = move |chain: &Chain| {
                let mut batch = LogBatch::new(&chain.log);
                commits.iter().for_each(|commit| batch.insert_header(&commit.record));
                batch.write()
            };
            chain.run_write(write).await?;
        }
    }
    Ok(())
}

fn precedes_takeover(header: &Header, takeover: &Header) -> bool {
    header.epoch <= takeover.epoch && header.segment_count <= takeover.segment_count
}

fn store_changes(
    chain: &Chain,
    takeover: &Header,
    changes: Vec<CommitteeChange>,
) -> Result<(), SyncError> {
    for change in changes {
        let header = &change.certified_header.header;
        if precedes_takeover(header, takeover) && chain.get_committee_change(header.epoch).is_none()
        {
            verify_header(chain, &change.certified_header)?;
            let digest = change.next_committee.compute_digest();
            Violation::check_field("next_committee", header.next_committee, digest)?;
            if chain.get_committee(header.epoch).as_ref() == Some(&change.next_committee) {
                return Err(SyncError::Inconsistent(header.height.0));
            }
            chain.insert_committee_change(&change)?;
        }
    }
    Ok(())
}

fn verify_headers(
    chain: &Chain,
    commits: Vec<EncodedCommit>,
) -> Result<Vec<EncodedCommit>, SyncError> {
    for EncodedCommit { record, .. } in &commits {
        let header = &record.certified.header;
        verify_header(chain, &record.certified)?;
        let state_root = record.parent_state.compute_root();
        Violation::check_field("parent_state_root", header.parent_state_root, state_root)?;
    }
    Ok(commits)
}

/// Checks that the committee of its epoch certified a prefix of the followed log.
fn verify_header(chain: &Chain, certified: &CertifiedHeader) -> Result<(), SyncError> {
    let header = &certified.header;
    let committee = chain.get_committee(header.epoch).filter(|_| !certified.is_takeover());
    let committee = committee.ok_or(SyncError::Inconsistent(header.height.0))?;
    verify_certificates([certified], &chain.network_id, &committee)?;
    let log_root = chain.log.compute_root(header.segment_count)?;
    Ok(Violation::check_field("log_root", header.log_root, log_root)?)
}
