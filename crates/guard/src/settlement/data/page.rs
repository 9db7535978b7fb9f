//! Consecutive segments of a checkpoint, verified against its root.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_protocol::merkle::{Proof, RangeProof, hash_node};
use tovana_protocol::{Digest, NetworkId, Operation, Segment, decode, encode};
use tovana_settlement::LogId;
use tovana_signatures::verify_actions;

const TARGET_PAGE_BYTES: u64 = 4 << 20;
const TARGET_PAGE_SEGMENTS: usize = 4_096;
const SIGNATURES_PER_BATCH: usize = 1_024;

pub type ProvedSegment = (Segment, Proof);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct PageKey {
    pub log: LogId,
    pub start: u64,
    pub end: u64,
    pub byte_count: u64,
    /// The root of the log's segments before `start`.
    pub prefix_root: Digest,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Page {
    pub segments: Vec<Segment>,
    pub digests: Vec<Digest>,
    proof: RangeProof,
    /// For each operation of each segment, `false` if it is an action with an invalid signature.
    pub signature_verdicts: Vec<Vec<bool>>,
}

/// Segments that are proved to be part of their log, and that are within the size limits.
pub struct VerifiedSegments {
    key: PageKey,
    segments: Vec<Segment>,
    digests: Vec<Digest>,
    /// The roots of the largest subtrees on each side of the segments, left to right.
    left_siblings: Vec<Digest>,
    right_siblings: Vec<Digest>,
}

impl PageKey {
    pub fn get_range(&self) -> Range<u64> {
        self.start..self.end
    }
}

impl Page {
    pub fn prove_segments(&self, key: &PageKey) -> Vec<Proof> {
        let split = self.proof.split(key.start, &self.digests, key.log.segment_count);
        split.expect("a stored proof was verified").1
    }
}

impl VerifiedSegments {
    /// Returns `None` unless `proved` holds the segments of `log` from `start` on. The outer
    /// siblings of the first and the last proof prove them all.
    pub fn verify(log: LogId, start: u64, proved: Vec<ProvedSegment>) -> Option<Self> {
        let (mut left_siblings, _) = partition_siblings(&proved.first()?.1);
        let (_, right_siblings) = partition_siblings(&proved.last()?.1);
        left_siblings.reverse();
        let segments: Vec<_> = proved.into_iter().map(|(segment, _)| segment).collect();
        segments.iter().try_for_each(Segment::check_limits).ok()?;
        let digests: Vec<_> = segments.iter().map(Segment::compute_digest).collect();
        (build_range_proof(&left_siblings, &right_siblings))
            .compute_root(start, &digests, log.segment_count)
            .filter(|root| *root == log.root)?;
        let byte_count = segments.iter().map(|segment| segment.count_bytes() as u64).sum();
        let peaks = left_siblings.iter().rev().copied();
        let prefix_root =
            peaks.reduce(|right, left| hash_node(&left, &right)).unwrap_or(Digest::ZERO);
        let key =
            PageKey { log, start, end: start + segments.len() as u64, byte_count, prefix_root };
        Some(Self { key, segments, digests, left_siblings, right_siblings })
    }

    pub(super) fn get_key(&self) -> PageKey {
        self.key
    }

    pub(super) fn fills_page(&self) -> bool {
        self.key.byte_count >= TARGET_PAGE_BYTES || self.segments.len() >= TARGET_PAGE_SEGMENTS
    }

    pub(super) fn append(&mut self, next: Self) {
        assert_eq!((self.key.log, self.key.end), (next.key.log, next.key.start));
        self.key.end = next.key.end;
        self.key.byte_count += next.key.byte_count;
        self.segments.extend(next.segments);
        self.digests.extend(next.digests);
        self.right_siblings = next.right_siblings;
    }

    /// Verifies every signature, so that no execution or replay has to.
    pub(super) fn into_page(self, network_id: &NetworkId) -> Page {
        let Self { segments, digests, left_siblings, right_siblings, .. } = self;
        let mut signature_verdicts: Vec<_> =
            segments.iter().map(|segment| vec![true; segment.get_operations().len()]).collect();
        let encoded = segments.iter().flat_map(Segment::get_operations);
        let mut operations: Vec<_> = (encoded.zip(signature_verdicts.iter_mut().flatten()))
            .filter_map(|(bytes, verdict)| Some((Operation::decode(bytes).ok()?, verdict)))
            .collect();
        for batch in operations.chunks_mut(SIGNATURES_PER_BATCH) {
            let verdicts = verify_actions(network_id, batch.iter().map(|(operation, _)| operation));
            batch.iter_mut().zip(verdicts).for_each(|((_, slot), verdict)| **slot = verdict);
        }
        let proof = build_range_proof(&left_siblings, &right_siblings);
        Page { segments, digests, proof, signature_verdicts }
    }
}

/// Returns the siblings to the left of the leaf's path and those to its right, from the leaf up.
fn partition_siblings(proof: &Proof) -> (Vec<Digest>, Vec<Digest>) {
    // Stands for each node of the path. No subtree has this digest.
    const PATH_NODE: Digest = Digest::ZERO;
    let (mut left_siblings, mut right_siblings) = (Vec::new(), Vec::new());
    proof.compute_root_with(PATH_NODE, |left, right| {
        match *left == PATH_NODE {
            true => right_siblings.push(*right),
            false => left_siblings.push(*left),
        }
        PATH_NODE
    });
    (left_siblings, right_siblings)
}

fn build_range_proof(left_siblings: &[Digest], right_siblings: &[Digest]) -> RangeProof {
    decode(&encode(&[left_siblings, right_siblings].concat())).expect("it is a list of digests")
}
