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

    /// Returns the root of the log before segment `index`, which is in this page.
    pub fn compute_prefix_root(&self, key: &PageKey, index: u64) -> Digest {
        let proof = &self.prove_segments(key)[(index - key.start) as usize];
        join_peaks(partition_siblings(proof, index, key.log).0.into_iter())
    }
}

impl VerifiedSegments {
    /// Returns `None` unless `proved` holds the segments of `log` from `start` on. The outer
    /// siblings of the first and the last proof prove them all.
    pub fn verify(log: LogId, start: u64, proved: Vec<ProvedSegment>) -> Option<Self> {
        let last_index = start.checked_add(proved.len().checked_sub(1)? as u64)?;
        let (mut siblings, _) = partition_siblings(&proved.first()?.1, start, log);
        siblings.reverse();
        siblings.extend(partition_siblings(&proved.last()?.1, last_index, log).1);
        let segments = proved.into_iter().map(|(segment, _)| segment).collect();
        Self::verify_range(log, start, segments, &build_range_proof(&siblings))
    }

    /// Accepts every post that the schedule accepts, because both use the same check of `proof`.
    pub fn verify_range(
        log: LogId,
        start: u64,
        segments: Vec<Segment>,
        proof: &RangeProof,
    ) -> Option<Self> {
        segments.iter().try_for_each(Segment::check_limits).ok()?;
        let digests: Vec<_> = segments.iter().map(Segment::compute_digest).collect();
        proof.compute_root(start, &digests, log.segment_count).filter(|root| *root == log.root)?;
        // The left siblings are the peaks of the first `start` leaves.
        let mut left_siblings: Vec<Digest> = decode(&encode(proof)).ok()?;
        let right_siblings = left_siblings.split_off(start.count_ones() as usize);
        let byte_count = segments.iter().map(|segment| segment.count_bytes() as u64).sum();
        let prefix_root = join_peaks(left_siblings.iter().rev().copied());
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

    /// `next` must start where these segments end.
    pub fn append(&mut self, next: Self) {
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
        let proof = build_range_proof(&[left_siblings, right_siblings].concat());
        Page { segments, digests, proof, signature_verdicts }
    }
}

/// Returns the siblings to the left of the path of leaf `index` and those to its right, from the leaf
/// up. A sender chooses the digests and the position in `proof`, so neither may decide a side.
fn partition_siblings(proof: &Proof, index: u64, log: LogId) -> (Vec<Digest>, Vec<Digest>) {
    let last_index = log.segment_count.saturating_sub(1);
    let levels = (0..u64::BITS).filter(|level| (index >> level) ^ 1 <= last_index >> level);
    let (mut left_siblings, mut right_siblings) = (Vec::new(), Vec::new());
    for (level, sibling) in levels.zip(&proof.siblings) {
        match (index >> level) & 1 {
            1 => left_siblings.push(*sibling),
            _ => right_siblings.push(*sibling),
        }
    }
    (left_siblings, right_siblings)
}

/// `peaks` are ordered from right to left.
fn join_peaks(peaks: impl Iterator<Item = Digest>) -> Digest {
    peaks.reduce(|right, left| hash_node(&left, &right)).unwrap_or(Digest::ZERO)
}

fn build_range_proof(siblings: &[Digest]) -> RangeProof {
    decode(&encode(&siblings)).expect("it is a list of digests")
}
