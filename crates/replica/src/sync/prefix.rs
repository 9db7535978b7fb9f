//! Decides whether one log is a prefix of another, from a peer's Merkle proof.
//!
//! A certificate does not show that: a retired or colluding committee can certify any fork.

use tovana_api::compute_prefix_root;
use tovana_protocol::{Digest, Header, merkle};

use super::Peers;
use super::download::SyncError;
use super::messages::{ProvedSegment, SEGMENTS_PATH, SegmentQuery};
use crate::Peer;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogId {
    pub root: Digest,
    pub segment_count: u64,
}

impl From<&Header> for LogId {
    fn from(header: &Header) -> Self {
        Self { root: header.log_root, segment_count: header.segment_count }
    }
}

impl From<&merkle::Accumulator> for LogId {
    fn from(log: &merkle::Accumulator) -> Self {
        Self { root: log.compute_root(), segment_count: log.get_leaf_count() }
    }
}

/// Returns [`SyncError::Fork`] only if `log` provably does not begin with `prefix`.
pub async fn check_prefix(
    peers: &Peers,
    peer: &Peer,
    prefix: LogId,
    log: LogId,
) -> Result<(), SyncError> {
    let actual = match prefix.segment_count {
        0 => return Ok(()),
        count if count >= log.segment_count => log,
        count => fetch_prefix(peers, peer, count, log).await?,
    };
    let fork = SyncError::Fork { log_root: log.root, segment_count: prefix.segment_count };
    (actual == prefix).then_some(()).ok_or(fork)
}

/// Returns the first `segment_count` segments of `log`, if `peer` follows that log.
pub async fn fetch_prefix(
    peers: &Peers,
    peer: &Peer,
    segment_count: u64,
    log: LogId,
) -> Result<LogId, SyncError> {
    let start = segment_count.saturating_sub(1);
    let query = SegmentQuery { log_root: log.root, segment_count: log.segment_count, start };
    let page: Vec<ProvedSegment> = peers.fetch_page(peer, SEGMENTS_PATH, &query).await?;
    (page.first())
        .and_then(|(segment, proof)| derive_prefix(log, segment.compute_digest(), proof))
        .filter(|derived| derived.segment_count == segment_count)
        .ok_or(SyncError::Unproved { log_root: log.root, index: start })
}

/// Returns the prefix of `log` that ends with `leaf`.
fn derive_prefix(log: LogId, leaf: Digest, proof: &merkle::Proof) -> Option<LogId> {
    if proof.leaf_count != log.segment_count || proof.compute_root(leaf)? != log.root {
        return None;
    }
    Some(LogId { root: compute_prefix_root(proof, leaf), segment_count: proof.leaf_index + 1 })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proof_yields_the_root_of_every_prefix_and_none_for_another_leaf() {
        // Equal leaves must not make a right sibling pass for a left one.
        let leaves: Vec<_> = (0..40).map(|index| Digest([index / 4; 32])).collect();
        let tree: merkle::Tree = leaves.iter().copied().collect();
        let identify = |count: usize| LogId {
            root: merkle::compute_root(&leaves[..count]),
            segment_count: count as u64,
        };
        for count in 1..=leaves.len() {
            for (index, leaf) in leaves[..count].iter().enumerate() {
                let (log, proof) =
                    (identify(count), tree.prove(index as u64, count as u64).unwrap());
                assert_eq!(derive_prefix(log, *leaf, &proof), Some(identify(index + 1)));
                assert_eq!(derive_prefix(log, Digest([99; 32]), &proof), None);
            }
        }
    }
}
