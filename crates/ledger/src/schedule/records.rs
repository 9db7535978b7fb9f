//! The schedule's keys in the store, and its root record.

use core::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_protocol::merkle::Accumulator;
use tovana_protocol::{Address, BaseHeight, Digest, Domain, Genesis, SideHeight};
use tovana_state::{Key, ReadStore, Store};

use super::{LogPosition, Progress};
use crate::Rules;

#[derive(BorshSerialize)]
pub(super) enum RecordKey {
    Schedule,
    Checkpoint(u64),
    /// The height of a base block with a posted operation, by its index in the queue.
    PostedHeight(u64),
    /// One bit for each of 128 consecutive segments of a demanded checkpoint.
    PostedBits {
        checkpoint_index: u64,
        word_index: u64,
    },
    /// Present for each address that may demand data at no price in era 1.
    Watcher(Address),
    Meter,
    Workload,
    BlockTotals(BaseHeight),
    CheckpointCost(u64),
    EraStart,
    Registry,
    Attestations,
    TakeoverCount,
    Takeover(u64),
    SealedHeight,
    Prefix {
        checkpoint_index: u64,
        header_digest: Digest,
    },
    /// The same as `PostedBits`, for a prefix.
    PrefixBits {
        checkpoint_index: u64,
        header_digest: Digest,
        word_index: u64,
    },
    /// The header digest of a checkpoint's longest prefix whose data is posted.
    LongestPrefix(u64),
    /// The index of the first checkpoint whose log has the lower cost of era 3.
    FirstDiscountedIndex,
    /// The [`Queue`] of `PrefixKeys` records.
    PrefixKeyQueue,
    /// The keys that one tag of a prefix has written, by their index in the queue.
    PrefixKeys(u64),
}

impl RecordKey {
    pub fn to_key(&self) -> Key {
        Digest::hash_value(Domain::ScheduleKey, self)
    }
}

/// The indexes of a first-in, first-out queue of records. No index is used twice.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Queue {
    pub start: u64,
    pub end: u64,
}

impl Queue {
    pub fn to_range(self) -> Range<u64> {
        self.start..self.end
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Schedule {
    pub progress: Progress,
    pub checkpoints: Queue,
    /// The end of the newest checkpoint that is not void.
    pub admitted: LogPosition,
    pub last_checkpoint_height: BaseHeight,
    /// The [`LogPosition::weight`] of the last fully executed checkpoint.
    pub settled_weight: u64,
    pub posted_heights: Queue,
    pub last_posted_height: BaseHeight,
    pub rules: Rules,
}

impl Schedule {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            progress: Progress::default(),
            checkpoints: Queue::default(),
            admitted: LogPosition {
                log: Accumulator::default(),
                weight: 0,
                side_height: SideHeight(0),
                next_committee: genesis.get_committee().compute_digest(),
            },
            last_checkpoint_height: BaseHeight(0),
            settled_weight: 0,
            posted_heights: Queue::default(),
            last_posted_height: BaseHeight(0),
            rules: Rules::from_genesis(genesis),
        }
    }

    pub fn load(store: &impl ReadStore) -> Self {
        store.get(&RecordKey::Schedule.to_key()).expect("genesis initializes the schedule")
    }

    pub fn save(&self, store: &mut impl Store) {
        store.put(RecordKey::Schedule.to_key(), self);
    }
}

pub(crate) fn get_block_totals_key(height: BaseHeight) -> Key {
    RecordKey::BlockTotals(height).to_key()
}
