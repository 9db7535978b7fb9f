//! Settlement's position between two steps, and the preimage of its state digest.

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_ledger::ImportCursor;
use tovana_protocol::{BaseHeight, Digest, Domain, FormatVersion};

use crate::LogId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cursor {
    pub(crate) height: BaseHeight,
    pub(crate) phase: Phase,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Phase {
    Execute(Execution),
    /// Reads the block's transaction at this index next.
    Scan(u32),
    Finished,
}

/// The ledger's remaining work at this height.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Execution {
    pub forced_height: BaseHeight,
    /// The log of the checkpoint that settles.
    pub log: LogId,
    pub next_segment: u64,
    pub end_segment: u64,
    pub task: Task,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Task {
    SelectNext,
    Import(ImportCursor),
    Operations { segment_index: u64, next_index: u32, count: u32 },
}

impl Task {
    pub fn from_operations(segment_index: u64, next_index: u32, count: u32) -> Self {
        if next_index < count {
            Self::Operations { segment_index, next_index, count }
        } else {
            Self::SelectNext
        }
    }
}

impl Cursor {
    pub fn get_height(&self) -> BaseHeight {
        self.height
    }

    /// Whether every step of the height has run.
    pub fn is_finished(&self) -> bool {
        self.phase == Phase::Finished
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StateHeader {
    pub version: FormatVersion,
    pub ledger_root: Digest,
    pub records_root: Digest,
    pub cursor: Cursor,
}

impl StateHeader {
    pub fn compute_digest(&self) -> Digest {
        Digest::hash_value(Domain::SettlementState, self)
    }
}
