//! The state of the side chain after some number of segments.

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_ledger::Queries;
use tovana_protocol::{Header, StateCommitment, merkle};
use tovana_state::Tree;

use super::Violation;
use crate::segment::HashedSegment;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct LogState {
    pub accumulator: merkle::Accumulator,
    pub byte_count: u64,
    pub operation_count: u64,
}

/// Clones share their structure, so each speculative block has its own.
#[derive(Clone)]
pub struct ChainState {
    pub tree: Tree,
    pub log: LogState,
}

/// The state after a block.
#[derive(Clone)]
pub struct HeadState {
    pub state: ChainState,
    /// The tree that the block's `parent_state_root` commits to, if it is known.
    pub parent_tree: Option<Tree>,
}

impl From<ChainState> for HeadState {
    fn from(state: ChainState) -> Self {
        Self { state, parent_tree: None }
    }
}

impl LogState {
    pub fn append(&mut self, hashed: &HashedSegment) {
        self.accumulator.append(hashed.digest);
        // The counts of a peer's snapshot are checked only after its first block.
        self.byte_count = self.byte_count.saturating_add(hashed.segment.count_bytes() as u64);
        self.operation_count =
            self.operation_count.saturating_add(hashed.operation_ids.len() as u64);
    }

    pub fn get_segment_count(&self) -> u64 {
        self.accumulator.get_leaf_count()
    }

    /// Checks that `header` commits to exactly this log.
    pub fn check_header(&self, header: &Header) -> Result<(), Violation> {
        Violation::check_field("segment_count", header.segment_count, self.get_segment_count())?;
        Violation::check_field("log_root", header.log_root, self.accumulator.compute_root())
    }
}

impl ChainState {
    /// Hashes whatever changed in the tree since the last call on it or on a clone.
    pub fn compute_commitment(&self) -> StateCommitment {
        StateCommitment {
            tree_root: self.tree.compute_root(),
            log_root: self.log.accumulator.compute_root(),
            segment_count: self.log.get_segment_count(),
        }
    }

    /// Sets the fields of `header` that describe the state after its block.
    pub fn describe(&self, header: Header) -> Header {
        Header {
            segment_count: self.log.get_segment_count(),
            byte_count: self.log.byte_count,
            log_root: self.log.accumulator.compute_root(),
            base_height: self.tree.get_imported_height(),
            next_committee: self.tree.get_committee().compute_digest(),
            ..header
        }
    }

    pub fn check_header(&self, header: &Header) -> Result<(), Violation> {
        self.log.check_header(header)?;
        let expected = self.describe(header.clone());
        Violation::check_field("byte_count", header.byte_count, expected.byte_count)?;
        Violation::check_field("base_height", header.base_height, expected.base_height)?;
        Violation::check_field("next_committee", header.next_committee, expected.next_committee)
    }
}
