//! Fills a block from the mempool.
//!
//! Operations enter in the order of their arrival, except that a busy sender's yield to the others.
//! The leader executes each operation as it picks it, so every one in the block succeeds.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ahash::HashSet;
use tovana_ledger::{LedgerError, PREFETCH_BATCH_LENGTH, prefetch_accounts};
use tovana_protocol::{MAX_SEGMENT_BYTES, MAX_SEGMENT_OPERATIONS, Operation, Segment};
use tovana_state::Overlay;

use super::Pending;
use crate::StoreError;
use crate::chain::Chain;
use crate::execution::ChainState;
use crate::segment::{CheckedSegment, HashedSegment};

/// Under load, longer blocks spread the fixed cost of votes and syncs.
const MIN_SELECTION_TIME: Duration = Duration::from_millis(60);
/// The length prefixes of an operation and, at worst, of its segment.
const FRAMING_BYTES: usize = 9;

#[derive(Default)]
struct Selection {
    segments: Vec<Vec<Arc<Pending>>>,
    operation_count: usize,
    byte_count: usize,
    last_segment_bytes: usize,
}

impl Selection {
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
}

/// Executes operations on `state` until the block is full, or for one block interval: the other
/// operators need about as long, and must keep up. `ancestor_views` are the views of the block's
/// unfinalized ancestors. Blocks the thread.
pub fn select_operations(
    chain: &Chain,
    state: &mut ChainState,
    ancestor_views: &[u64],
    max_bytes: usize,
    admits: impl Fn(&Operation) -> bool,
) -> Result<Vec<Arc<CheckedSegment>>, StoreError> {
    let candidates = chain.mempool.list_candidates(ancestor_views);
    let deadline = Instant::now()
        + MIN_SELECTION_TIME.max(Duration::from_millis(chain.tuning.block_interval_ms));
    let first_index = state.log.get_segment_count();
    let mut selection = Selection::default();
    let mut overlay = Overlay::new(std::mem::take(&mut state.tree));
    // A failure leaves a gap before the sender's later operations.
    let mut blocked_senders = HashSet::default();
    for group in candidates.chunks(PREFETCH_BATCH_LENGTH) {
        let is_open = |pending: &&Arc<Pending>| !blocked_senders.contains(&pending.get_slot().0);
        let group: Vec<_> = group.iter().filter(is_open).collect();
        prefetch_accounts(&overlay, group.iter().map(|pending| &pending.operation));
        let has_room = chain.executor.execute_operations(&mut overlay, |execute| {
            for pending in group.into_iter().filter(|pending| admits(&pending.operation)) {
                if selection.operation_count == chain.tuning.max_block_operations
                    || selection.byte_count + count_bytes(pending) > max_bytes
                {
                    return false;
                }
                let offset = selection.get_next_offset(pending);
                match execute(first_index + offset as u64, &pending.operation) {
                    Ok(()) => selection.push(offset, Arc::clone(pending)),
                    Err(LedgerError::NonceUsed { .. }) => {}
                    Err(_) => blocked_senders.extend([pending.get_slot().0]),
                }
            }
            true
        })?;
        if !has_room || selection.operation_count > 0 && Instant::now() >= deadline {
            break;
        }
    }
    state.tree = overlay.into_tree();
    let segments: Vec<_> =
        selection.segments.iter().map(|pending| build_segment(pending)).collect();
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
