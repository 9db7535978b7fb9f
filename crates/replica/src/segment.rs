//! A segment at each stage of processing, so that nothing is hashed or verified twice.

use std::sync::{Arc, OnceLock};

use rayon::prelude::*;
use tovana_protocol::{
    Digest, MAX_SEGMENT_OPERATIONS, NetworkId, Operation, OperationId, Segment, SegmentError,
    SegmentSummary, merkle,
};
use tovana_signatures::verify_actions;

/// Less work than this runs on the calling thread, because waking a pool would cost more.
pub const MIN_SEGMENTS_PER_JOB: usize = 4;

/// The position of an operation in the log: `256 * segment index + operation index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position(pub u64);

/// An operation's index in a batch that went to all operators.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchPosition {
    pub batch_digest: Digest,
    pub index: u16,
}

#[derive(Debug)]
pub struct HashedSegment {
    pub segment: Segment,
    pub operation_ids: Vec<OperationId>,
    pub digest: Digest,
    /// Where the other operators already have each operation. Only its leader knows this.
    pub batch_positions: Vec<Option<BatchPosition>>,
    tree: OnceLock<merkle::Tree>,
}

#[derive(Debug)]
pub struct CheckedSegment {
    pub hashed: Arc<HashedSegment>,
    /// `None` stands for an operation that is malformed or has an invalid signature.
    pub operations: Vec<Option<Operation>>,
}

impl Position {
    pub fn new(segment_index: u64, operation_index: usize) -> Self {
        Self(segment_index * MAX_SEGMENT_OPERATIONS as u64 + operation_index as u64)
    }

    pub fn get_segment_index(self) -> u64 {
        self.0 / MAX_SEGMENT_OPERATIONS as u64
    }

    pub fn get_operation_index(self) -> usize {
        (self.0 % MAX_SEGMENT_OPERATIONS as u64) as usize
    }
}

impl HashedSegment {
    pub fn new(segment: Segment) -> Arc<Self> {
        let operations = segment.get_operations().iter();
        let operation_ids = operations.map(|bytes| OperationId::from_encoded(bytes)).collect();
        Arc::new(Self::from_ids(segment, operation_ids))
    }

    pub fn from_ids(segment: Segment, operation_ids: Vec<OperationId>) -> Self {
        let leaves: Vec<Digest> = operation_ids.iter().map(|&id| id.into()).collect();
        let summary = match segment {
            Segment::Import(height) => SegmentSummary::Import(height),
            Segment::Operations(_) => SegmentSummary::Operations {
                count: leaves.len() as u32,
                root: merkle::compute_root(&leaves),
            },
        };
        let digest = summary.compute_digest();
        Self { segment, operation_ids, digest, batch_positions: Vec::new(), tree: OnceLock::new() }
    }

    /// Hashes segments from a peer, and refuses any that is over the limits.
    pub fn hash_all(segments: Vec<Segment>) -> Result<Vec<Arc<Self>>, SegmentError> {
        segments.iter().try_for_each(Segment::check_limits)?;
        Ok(segments.into_par_iter().with_min_len(4 * MIN_SEGMENTS_PER_JOB).map(Self::new).collect())
    }

    pub fn prove_operation(&self, operation_index: usize) -> Option<merkle::Proof> {
        let build_tree = || self.operation_ids.iter().map(|&id| id.into()).collect();
        let tree = self.tree.get_or_init(build_tree);
        tree.prove(operation_index as u64, tree.get_leaf_count())
    }
}

impl CheckedSegment {
    /// Decodes the operations and verifies their signatures. `list_verified` tells which ones of a
    /// decoded segment are known to be valid; its list may be short.
    pub fn check_all(
        network_id: &NetworkId,
        segments: &[Arc<HashedSegment>],
        list_verified: impl Fn(&Self) -> Vec<bool> + Sync,
    ) -> Vec<Arc<Self>> {
        let chunks = segments.par_chunks(MIN_SEGMENTS_PER_JOB);
        chunks.flat_map_iter(|chunk| Self::check_batch(network_id, chunk, &list_verified)).collect()
    }

    /// As [`Self::check_all`], but stops at the first batch with an invalid operation.
    pub fn check_proposal(
        network_id: &NetworkId,
        segments: &[Arc<HashedSegment>],
        list_verified: impl Fn(&Self) -> Vec<bool> + Sync,
    ) -> Option<Vec<Arc<Self>>> {
        (segments.par_chunks(MIN_SEGMENTS_PER_JOB))
            .flat_map_iter(|chunk| Self::check_batch(network_id, chunk, &list_verified))
            .map(|checked| checked.operations.iter().all(Option::is_some).then_some(checked))
            .collect()
    }

    /// As [`Self::check_all`], in one batch on the calling thread.
    pub fn check_batch(
        network_id: &NetworkId,
        segments: &[Arc<HashedSegment>],
        list_verified: impl Fn(&Self) -> Vec<bool>,
    ) -> Vec<Arc<Self>> {
        let mut checked: Vec<Self> = segments.iter().map(Self::decode).collect();
        let unverified = checked.iter_mut().flat_map(|segment| {
            let mut verified = list_verified(segment).into_iter();
            segment.operations.iter_mut().filter(move |_| verified.next() != Some(true))
        });
        clear_invalid_actions(network_id, unverified.collect());
        checked.into_iter().map(Arc::new).collect()
    }

    fn decode(hashed: &Arc<HashedSegment>) -> Self {
        let encoded = hashed.segment.get_operations().iter();
        let operations = encoded.map(|bytes| Operation::decode(bytes).ok()).collect();
        Self { hashed: Arc::clone(hashed), operations }
    }
}

fn clear_invalid_actions(network_id: &NetworkId, mut slots: Vec<&mut Option<Operation>>) {
    slots.retain(|slot| slot.is_some());
    let verdicts = verify_actions(network_id, slots.iter().filter_map(|slot| slot.as_ref()));
    for (slot, _) in slots.into_iter().zip(verdicts).filter(|(_, is_valid)| !is_valid) {
        *slot = None;
    }
}
