//! Fills a block from the mempool.
//!
//! Operations enter in the order of their arrival, except that a busy sender's yield to the others.
//! The leader executes each operation as it picks it, so every one in the block succeeds.
//! One that fails is not tried again for the next block, so it costs no more than one that succeeds.

use std::sync::Arc;
use std::time::Duration;

use ahash::HashSet;
use rayon::prelude::*;
use tovana_ledger::{LedgerError, list_transfer_keys};
use tovana_protocol::{Address, MAX_SEGMENT_BYTES, MAX_SEGMENT_OPERATIONS, Operation, Segment};
use tovana_state::{Key, Overlay, Tree};

use super::Pending;
use crate::StoreError;
use crate::chain::Chain;
use crate::execution::ChainState;
use crate::runtime::Instant;
use crate::segment::{CheckedSegment, HashedSegment};

/// Under load, longer blocks spread the fixed cost of votes and syncs.
const MIN_SELECTION_TIME: Duration = Duration::from_millis(60);
/// The length prefixes of an operation and, at worst, of its segment.
const FRAMING_BYTES: usize = 9;
/// The accounts of this many operations are loaded together, on all cores.
const OPERATIONS_PER_GROUP: usize = 4_096;
const MIN_OPERATIONS_PER_JOB: usize = 256;

/// Operations in the order in which a leader tries them.
pub struct Candidates {
    pub(super) operations: Vec<Arc<Pending>>,
    /// How many of the first ones rank before any that arrives later.
    pub(super) settled_count: usize,
}

impl Candidates {
    pub fn is_empty(&self) -> bool {
        self.operations.is_empty()
    }

    /// Whether a new list would begin with the same `count` operations.
    pub fn has_settled(&self, count: usize) -> bool {
        self.settled_count >= count
    }
}

#[derive(Default)]
struct Selection {
    segments: Vec<Vec<Arc<Pending>>>,
    operation_count: usize,
    byte_count: usize,
    last_segment_bytes: usize,
    /// Senders with a failed operation, which leaves a gap before their later ones.
    blocked_senders: HashSet<Address>,
    failures: Vec<(Arc<Pending>, LedgerError)>,
}

impl Selection {
    fn is_blocked(&self, pending: &Pending) -> bool {
        self.blocked_senders.contains(&pending.get_slot().0)
    }

    fn list_keys(&self, group: &[Arc<Pending>]) -> Vec<Key> {
        let list_keys = |chunk: &[Arc<Pending>]| {
            let open = chunk.iter().filter(|pending| !self.is_blocked(pending));
            list_transfer_keys(open.map(|pending| &pending.operation))
        };
        group.par_chunks(MIN_OPERATIONS_PER_JOB).flat_map_iter(list_keys).collect()
    }

    /// Adds `pending` if it executes. `execute` takes the offset of its segment, and returns `None`
    /// to leave it out. Returns `false` if the block has no room for it.
    fn try_push(
        &mut self,
        pending: &Arc<Pending>,
        max_bytes: usize,
        execute: &mut impl FnMut(usize, &Operation) -> Option<Result<(), LedgerError>>,
    ) -> bool {
        let has_room = self.byte_count + count_bytes(pending) <= max_bytes;
        if has_room && !self.is_blocked(pending) {
            let offset = self.get_next_offset(pending);
            match execute(offset, &pending.operation) {
                Some(Ok(())) => self.push(offset, Arc::clone(pending)),
                Some(Err(error)) => {
                    if !matches!(error, LedgerError::NonceUsed { .. }) {
                        self.blocked_senders.insert(pending.get_slot().0);
                    }
                    self.failures.push((Arc::clone(pending), error));
                }
                None => {}
            }
        }
        has_room
    }

    /// Returns the offset of the segment that `pending` would go in.
    fn get_next_offset(&self, pending: &Pending) -> usize {
        let has_room = self.segments.last().is_some_and(|last| {
            last.len() < MAX_SEGMENT_OPERATIONS
                && self.last_segment_bytes + count_bytes(pending) <= MAX_SEGMENT_BYTES
        });
        self.segments.len() - usize::from(has_room)
    }

    fn push(&mut self, offset: usize, pending: Arc<Pending>) {
        if offset == self.segments.len() {
            self.segments.push(Vec::new());
            self.last_segment_bytes = 0;
        }
        self.operation_count += 1;
        self.byte_count += count_bytes(&pending);
        self.last_segment_bytes += count_bytes(&pending);
        self.segments[offset].push(pending);
    }

    /// Hashes the segments while the writes are merged.
    fn finish(self, overlay: Overlay) -> (Tree, Vec<Arc<CheckedSegment>>) {
        let mut segments = Vec::new();
        let build_segments = |segments: &mut Vec<_>| {
            segments.par_extend(self.segments.par_iter().map(|pending| build_segment(pending)));
        };
        let tree = rayon::in_place_scope(|scope| {
            if self.segments.len() > 1 {
                scope.spawn(|_| build_segments(&mut segments));
            } else {
                build_segments(&mut segments);
            }
            overlay.into_tree()
        });
        (tree, segments)
    }
}

/// Executes `candidates` on `state` until the block is full, or for one block interval: the other
/// operators need about as long, and must keep up. Leaves those that it did not try. Blocks the
/// thread.
pub fn select_operations(
    chain: &Chain,
    state: &mut ChainState,
    candidates: &mut Candidates,
    max_bytes: usize,
    admits: impl Fn(&Operation) -> bool,
) -> Result<Vec<Arc<CheckedSegment>>, StoreError> {
    let deadline = Instant::now()
        + MIN_SELECTION_TIME.max(Duration::from_millis(chain.tuning.block_interval_ms));
    let first_index = state.log.get_segment_count();
    state.tree.adopt_evictions()?;
    let mut overlay = Overlay::new(std::mem::take(&mut state.tree));
    let (mut selection, mut remaining) = (Selection::default(), candidates.operations.as_slice());
    while !remaining.is_empty() && (selection.operation_count == 0 || Instant::now() < deadline) {
        let free_count = chain.tuning.max_block_operations - selection.operation_count;
        let group = &remaining[..remaining.len().min(free_count).min(OPERATIONS_PER_GROUP)];
        overlay.load_values(selection.list_keys(group));
        let tried_count = chain.executor.execute_operations(&mut overlay, |execute| {
            let mut execute = |offset: usize, operation: &Operation| {
                admits(operation).then(|| execute(first_index + offset as u64, operation))
            };
            group
                .iter()
                .take_while(|pending| selection.try_push(pending, max_bytes, &mut execute))
                .count()
        })?;
        remaining = &remaining[tried_count..];
        if tried_count < group.len()
            || selection.operation_count == chain.tuning.max_block_operations
        {
            break;
        }
    }
    let tried_count = candidates.operations.len() - remaining.len();
    candidates.settled_count = candidates.settled_count.saturating_sub(tried_count);
    candidates.operations.drain(..tried_count);
    for (pending, error) in &selection.failures {
        chain.mempool.record_failure(pending, error);
    }
    let segments;
    (state.tree, segments) = selection.finish(overlay);
    segments.iter().for_each(|checked| state.log.append(&checked.hashed));
    Ok(segments)
}

fn count_bytes(pending: &Pending) -> usize {
    pending.encoded.len() + FRAMING_BYTES
}

pub fn build_segment(operations: &[Arc<Pending>]) -> Arc<CheckedSegment> {
    let encoded = operations.iter().map(|pending| pending.encoded.clone()).collect();
    let ids = operations.iter().map(|pending| pending.id).collect();
    let mut hashed = HashedSegment::from_ids(Segment::Operations(encoded), ids);
    hashed.batch_positions =
        operations.iter().map(|pending| pending.batch_position.get().copied()).collect();
    Arc::new(CheckedSegment {
        hashed: Arc::new(hashed),
        operations: operations.iter().map(|pending| Some(pending.operation.clone())).collect(),
    })
}
