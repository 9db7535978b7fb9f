//! Segments: the leaves of the side ledger's log.
//!
//! A segment fits in one base transaction, so an availability challenge can post it whole.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{BaseHeight, Digest, Domain, MAX_OPERATION_BYTES, OperationId, merkle};

pub const MAX_SEGMENT_OPERATIONS: usize = 256;
pub const MAX_SEGMENT_BYTES: usize = 128 * 1024;
/// A variant byte, and an operation count or a height.
pub const SEGMENT_PREFIX_BYTES: usize = 5;
/// The length that precedes each operation.
pub const OPERATION_PREFIX_BYTES: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Segment {
    /// Imports the finalized base block at this height.
    Import(BaseHeight),
    /// Encoded operations. They stay opaque, because settlement treats a malformed one as a no-op.
    Operations(Vec<Vec<u8>>),
}

/// The preimage of a segment's digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum SegmentSummary {
    Import(BaseHeight),
    Operations { count: u32, root: Digest },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SegmentError {
    #[error("segment has {0} operations; expected 1 to {MAX_SEGMENT_OPERATIONS}")]
    OperationCount(usize),
    #[error("operation has {0} bytes; the limit is {MAX_OPERATION_BYTES}")]
    OperationSize(usize),
    #[error("segment has {0} bytes; the limit is {MAX_SEGMENT_BYTES}")]
    SegmentSize(usize),
}

impl Segment {
    pub fn get_operations(&self) -> &[Vec<u8>] {
        match self {
            Self::Import(_) => &[],
            Self::Operations(operations) => operations,
        }
    }

    /// The length of the encoding.
    pub fn count_bytes(&self) -> usize {
        let sizes = self.get_operations().iter().map(|it| OPERATION_PREFIX_BYTES + it.len());
        SEGMENT_PREFIX_BYTES + sizes.sum::<usize>()
    }

    /// Data counts as available only if it passes, so settlement never opens a larger segment.
    pub fn check_limits(&self) -> Result<(), SegmentError> {
        let Self::Operations(operations) = self else { return Ok(()) };
        if !(1..=MAX_SEGMENT_OPERATIONS).contains(&operations.len()) {
            return Err(SegmentError::OperationCount(operations.len()));
        }
        if let Some(operation) = operations.iter().find(|bytes| bytes.len() > MAX_OPERATION_BYTES) {
            return Err(SegmentError::OperationSize(operation.len()));
        }
        match self.count_bytes() {
            byte_count if byte_count > MAX_SEGMENT_BYTES => {
                Err(SegmentError::SegmentSize(byte_count))
            }
            _ => Ok(()),
        }
    }

    pub fn compute_leaves(&self) -> Vec<Digest> {
        self.get_operations().iter().map(|bytes| OperationId::from_encoded(bytes).into()).collect()
    }

    pub fn summarize(&self) -> SegmentSummary {
        match self {
            Self::Import(height) => SegmentSummary::Import(*height),
            Self::Operations(operations) => SegmentSummary::Operations {
                count: operations.len() as u32,
                root: merkle::compute_root(&self.compute_leaves()),
            },
        }
    }

    pub fn compute_digest(&self) -> Digest {
        self.summarize().compute_digest()
    }
}

impl SegmentSummary {
    pub fn compute_digest(&self) -> Digest {
        Digest::hash_value(Domain::Segment, self)
    }
}
