//! Downloads a chunk of the log whose archived files are gone.
//!
//! A peer's files would not do, because its headers may have other certificates.

use std::ops::Range;
use std::sync::Arc;

use tovana_archive::{ChunkTree, join_peaks};
use tovana_protocol::{Segment, SideHeight, encode, merkle};
use tovana_signatures::verify_certificates;

use super::Peers;
use super::download::SyncError;
use super::messages::{COMMITS_PATH, CommitQuery, EncodedCommit};
use crate::chain::Chain;
use crate::store::HeaderRecord;
use crate::{Peer, StoreError, run_blocking};

/// Appends the next chunk to `tree`. Returns `None` if no peer serves it.
pub async fn download_chunk(
    chain: &Arc<Chain>,
    peers: &Peers,
    tree: &ChunkTree,
) -> Result<Option<ChunkTree>, StoreError> {
    for peer in peers.list_shuffled() {
        let download = async {
            let (segments, records) = fetch_range(peers, &peer, tree.get_next_range()).await?;
            let (chain, tree) = (Arc::clone(chain), tree.clone());
            run_blocking(move || append_if_valid(&chain, &tree, &segments, &records)).await
        };
        match download.await {
            Ok(tree) => return Ok(Some(tree)),
            Err(SyncError::Store(error)) => return Err(error),
            Err(error) => tracing::debug!(url = peer.url, %error, "cannot download a chunk"),
        }
    }
    Ok(None)
}

/// Returns the segments of `range`, and each header whose last segment is one of them.
async fn fetch_range(
    peers: &Peers,
    peer: &Peer,
    range: Range<u64>,
) -> Result<(Vec<Segment>, Vec<HeaderRecord>), SyncError> {
    let (mut segments, mut records, mut height) = (Vec::new(), Vec::new(), SideHeight(0));
    let mut segment_count = range.start;
    while segment_count < range.end {
        let query = CommitQuery { height, segment_count };
        let commits: Vec<EncodedCommit> = peers.fetch_page(peer, COMMITS_PATH, &query).await?;
        for commit in commits.into_iter().filter(|commit| !commit.segments.is_empty()) {
            let header = &commit.record.certified.header;
            segment_count += commit.segments.len() as u64;
            if header.segment_count != segment_count
                || header.height <= height
                || commit.segments.iter().any(|segment| segment.check_limits().is_err())
            {
                return Err(SyncError::Inconsistent(header.height.0));
            }
            height = header.height;
            segments.extend(commit.segments);
            records.extend((segment_count <= range.end).then_some(commit.record));
        }
        if segment_count == query.segment_count {
            return Err(SyncError::Inconsistent(height.0));
        }
    }
    segments.truncate((range.end - range.start) as usize);
    Ok((segments, records))
}

/// The log keeps the root of each chunk and every node above it, so this reads no archive.
fn append_if_valid(
    chain: &Chain,
    tree: &ChunkTree,
    segments: &[Segment],
    records: &[HeaderRecord],
) -> Result<ChunkTree, SyncError> {
    let digests = Vec::from_iter(segments.iter().map(Segment::compute_digest));
    let (start, chunk_level) = (tree.count_segments(), digests.len().ilog2());
    let log_root = chain.log.read_node(chunk_level, tree.count_chunks())?;
    if merkle::compute_root(&digests) != log_root {
        return Err(SyncError::Unproved { log_root, index: start });
    }
    let read_node = |level: u32, index: u64| match level < chunk_level {
        true => {
            let offset = ((index << level) - start) as usize;
            Ok(merkle::compute_root(&digests[offset..offset + (1 << level)]))
        }
        false => chain.log.read_node(level, index),
    };
    let mut rows = Vec::new();
    for record in records {
        let header = &record.certified.header;
        let is_consistent = !record.certified.is_takeover()
            && header.log_root == join_peaks(header.segment_count, read_node)?
            && header.parent_state_root == record.parent_state.compute_root();
        let committee = chain.get_committee(header.epoch).filter(|_| is_consistent);
        let committee = committee.ok_or(SyncError::Inconsistent(header.height.0))?;
        verify_certificates([&record.certified], &chain.network_id, &committee)?;
        rows.push((header.segment_count, encode(record)));
    }
    let appended =
        tree.append_segments(&chain.log.archive, segments.iter().map(encode), &digests, rows);
    Ok(appended.map_err(StoreError::from)?)
}
