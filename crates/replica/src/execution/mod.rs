//! Applies segments to the ledger, for proposals, votes, catch-up and restart alike.
//!
//! In a certified block, as in settlement, an operation that fails is a no-op, and the executor
//! reports the first such [`Violation`]. The execution of a proposal ends there.

mod host;
mod resumption;
mod state;

use std::fmt::Display;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use prometheus_client::metrics::counter::Counter;
use rayon::prelude::*;
use tokio::sync::SetOnce;
use tovana_chain::Follower;
use tovana_ledger::statement::{SegmentEntries, record_segment};
use tovana_ledger::{Ledger, LedgerError, Origin, Queries, list_transfer_keys, schedule};
use tovana_protocol::{BaseHeight, NetworkId, Operation, Segment};
use tovana_signatures::SignatureCache;
use tovana_state::{ColdStore, Overlay, Store, Tree, catch_cold_error};

use self::host::Host;
pub use self::host::PostedOperation;
use self::resumption::SharedLedger;
pub use self::resumption::preload_settled_ledgers;
pub use self::state::{ChainState, HeadState, LogState};
use crate::cold_records::open_cold_store;
use crate::runtime::ExecutionThread;
use crate::segment::CheckedSegment;
use crate::store::Log;
use crate::{SettledLedger, StoreError, run_blocking};

/// The accounts of this many segments fit in an overlay several times.
const SEGMENTS_PER_LOAD: usize = 64;

/// Why an honest operator does not vote for a block.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("header field {name} is {actual}; expected {expected}")]
    HeaderField { name: &'static str, actual: String, expected: String },
    #[error("segment {0} has a malformed operation or an invalid signature")]
    InvalidSignature(u64),
    #[error("the block has a malformed operation or an invalid signature")]
    Forgery,
    #[error("segment {segment_index} fails: {error}")]
    Ledger { segment_index: u64, error: LedgerError },
    #[error("the block has segments, but its parent ended the epoch")]
    EpochEnded,
    #[error("the block has operations while receipts are suspended: {0}")]
    ReceiptsSuspended(String),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum OnViolation {
    Continue,
    /// Leaves a state that the caller must discard.
    Stop,
}

pub struct Execution {
    pub state: ChainState,
    pub violation: Option<Violation>,
}

pub struct Executor {
    pub network_id: NetworkId,
    pub base: Follower,
    pub settled_ledger: Arc<SetOnce<SettledLedger>>,
    /// Settlement starts only after the replay of the log, so that replay cannot wait for it.
    pub has_replayed_log: AtomicBool,
    pub failed_operations: Counter,
    pub cold_store: ColdStore,
    log: Arc<Log>,
    directory: PathBuf,
    shared_ledger: SharedLedger,
    signatures: SignatureCache,
    thread: ExecutionThread,
}

impl Violation {
    pub fn check_field<T: PartialEq + Display>(
        name: &'static str,
        actual: T,
        expected: T,
    ) -> Result<(), Self> {
        if actual == expected {
            return Ok(());
        }
        Err(Self::HeaderField { name, actual: actual.to_string(), expected: expected.to_string() })
    }
}

impl Executor {
    pub fn new(
        network_id: NetworkId,
        base: Follower,
        log: Arc<Log>,
        directory: PathBuf,
    ) -> std::io::Result<Self> {
        let thread = ExecutionThread::spawn()?;
        let (settled_ledger, has_replayed_log, signatures) = Default::default();
        Ok(Self {
            network_id,
            base,
            settled_ledger,
            has_replayed_log,
            failed_operations: Counter::default(),
            cold_store: open_cold_store(&directory)?,
            log,
            directory,
            shared_ledger: SharedLedger::default(),
            signatures,
            thread,
        })
    }

    /// Runs `work` on the execution thread, and returns a failed read of a cold record as an error.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, StoreError> {
        self.thread.run(|| catch_cold_error(work)?).await
    }

    /// Appends `segments` to `state`. Waits for the base blocks that they import.
    pub async fn execute(
        self: &Arc<Self>,
        state: ChainState,
        segments: &[Arc<CheckedSegment>],
    ) -> Result<Execution, StoreError> {
        self.execute_after(state, &[], segments).await
    }

    /// The same, for a `state` whose last segments, `ancestors`, are not on their way into the log.
    pub async fn execute_after(
        self: &Arc<Self>,
        state: ChainState,
        ancestors: &[Arc<CheckedSegment>],
        segments: &[Arc<CheckedSegment>],
    ) -> Result<Execution, StoreError> {
        self.apply_segments(state, ancestors, segments, OnViolation::Continue).await
    }

    /// Stops at the first violation, because a leader can repeat a costly failure at no cost.
    pub async fn execute_proposal(
        self: &Arc<Self>,
        state: ChainState,
        segments: &[Arc<CheckedSegment>],
    ) -> Result<Result<ChainState, Violation>, StoreError> {
        let execution = self.apply_segments(state, &[], segments, OnViolation::Stop).await?;
        Ok(execution.violation.map_or(Ok(execution.state), Err))
    }

    async fn apply_segments(
        self: &Arc<Self>,
        state: ChainState,
        ancestors: &[Arc<CheckedSegment>],
        segments: &[Arc<CheckedSegment>],
        on_violation: OnViolation,
    ) -> Result<Execution, StoreError> {
        self.wait_for_imports(&state.tree, segments).await?;
        let first_index = state.log.get_segment_count();
        let mut execution = Execution { state, violation: None };
        let mut applied_count = 0;
        while applied_count < segments.len() {
            let (executor, remaining) = (Arc::clone(self), segments[applied_count..].to_vec());
            let apply =
                move || executor.apply_until_resumption(execution, &remaining, on_violation);
            let resumption;
            (execution, resumption) = self.run(apply).await?;
            let Some(progress) = resumption else { break };
            applied_count = (execution.state.log.get_segment_count() - first_index) as usize;
            let (applied, remaining) = segments.split_at(applied_count);
            let stored_count = first_index - ancestors.len() as u64;
            let unstored = [ancestors, applied].concat();
            execution.state.tree = self.resume(&progress, stored_count, &unstored).await?;
            self.wait_for_imports(&execution.state.tree, remaining).await?;
        }
        Ok(execution)
    }

    /// Passes `run` a function that executes one verified operation on `store`. After an error,
    /// the caller must drop `store`.
    pub fn execute_operations<T>(
        &self,
        store: &mut impl Store,
        run: impl FnOnce(&mut dyn FnMut(u64, &Operation) -> Result<(), LedgerError>) -> T,
    ) -> Result<T, StoreError> {
        let mut host = Host::new(&self.base, &self.signatures);
        let config = store.get_config();
        let mut ledger = Ledger::new(&config, store, &mut host);
        let mut execute = |segment_index, operation: &_| {
            ledger.execute_operation(Origin::Segment(segment_index), operation)
        };
        let result = catch_cold_error(|| run(&mut execute))?;
        host.finish().map(|()| result)
    }

    /// Executes a finalized segment again, and returns its statement entries. Appends the operations
    /// that it executes from base transactions to `posted_operations`.
    pub fn record_segment(
        &self,
        store: &mut impl Store,
        segment_index: u64,
        CheckedSegment { hashed, operations }: &CheckedSegment,
        posted_operations: &mut Vec<PostedOperation>,
    ) -> Result<SegmentEntries, StoreError> {
        let mut host = Host::new(&self.base, &self.signatures);
        let entries = record_segment(store, &mut host, segment_index, &hashed.segment, operations);
        posted_operations.append(&mut host.posted_operations);
        host.finish().map(|()| entries)
    }

    /// Reads and verifies stored segments again.
    pub async fn load_segments(
        &self,
        range: std::ops::Range<u64>,
    ) -> Result<Vec<Arc<CheckedSegment>>, StoreError> {
        let (log, network_id) = (Arc::clone(&self.log), self.network_id);
        run_blocking(move || {
            let mut is_verified = true;
            let mut hashed = Vec::new();
            for index in range {
                is_verified &= !log.has_invalid_signature(index)?;
                hashed.push(log.read_hashed_segment(index)?);
            }
            let list_verified =
                |segment: &CheckedSegment| vec![is_verified; segment.operations.len()];
            Ok(CheckedSegment::check_all(&network_id, &hashed, list_verified))
        })
        .await
    }

    pub async fn wait_for_imports(
        &self,
        tree: &Tree,
        segments: &[Arc<CheckedSegment>],
    ) -> Result<(), StoreError> {
        // An import out of order fails before it reads its block.
        let advance = |height: BaseHeight, checked: &Arc<CheckedSegment>| {
            let is_next = checked.hashed.segment == Segment::Import(height.next());
            if is_next { height.next() } else { height }
        };
        let height = segments.iter().fold(tree.get_imported_height(), advance);
        if height > self.base.get_finalized_height() {
            self.base.wait_for_finalized_block(height).await?;
        }
        Ok(())
    }

    /// Stops after an import that ends forced progress, and returns the schedule at that point.
    fn apply_until_resumption(
        &self,
        execution: Execution,
        segments: &[Arc<CheckedSegment>],
        on_violation: OnViolation,
    ) -> Result<(Execution, Option<schedule::Progress>), StoreError> {
        let Execution { state: ChainState { mut tree, mut log }, violation: mut first_violation } =
            execution;
        // During the replay at a start, the files have records that the state has yet to write.
        if self.has_replayed_log.load(Ordering::Acquire) {
            tree.adopt_evictions()?;
        }
        let (mut overlay, mut resumption) = (Overlay::new(tree), None);
        for (offset, checked) in segments.iter().enumerate() {
            load_accounts(&mut overlay, segments, offset);
            let violation =
                self.apply_segment(&mut overlay, log.get_segment_count(), checked, on_violation)?;
            log.append(&checked.hashed);
            if let (Segment::Import(height), None) = (&checked.hashed.segment, &violation) {
                let progress = schedule::get_progress(&overlay);
                if progress.resumed_at == Some(*height) {
                    resumption = Some(progress);
                    break;
                }
            }
            first_violation = first_violation.or(violation);
            if first_violation.is_some() && on_violation == OnViolation::Stop {
                break;
            }
        }
        let state = ChainState { tree: overlay.into_tree(), log };
        Ok((Execution { state, violation: first_violation }, resumption))
    }

    fn apply_segment(
        &self,
        store: &mut Overlay,
        segment_index: u64,
        checked: &CheckedSegment,
        on_violation: OnViolation,
    ) -> Result<Option<Violation>, StoreError> {
        let mut host = Host::new(&self.base, &self.signatures);
        let origin = Origin::Segment(segment_index);
        let describe = |error| Violation::Ledger { segment_index, error };
        let mut violation = None;
        let config = store.get_config();
        let mut ledger = Ledger::new(&config, store, &mut host);
        if let Segment::Import(height) = checked.hashed.segment {
            violation = ledger.import_block(origin, height).err().map(describe);
        }
        for operation in &checked.operations {
            let result = match operation {
                Some(operation) => ledger.execute_logged(origin, operation).map_err(describe),
                None => Err(Violation::InvalidSignature(segment_index)),
            };
            if let Err(error) = result {
                self.failed_operations.inc();
                violation.get_or_insert(error);
                if on_violation == OnViolation::Stop {
                    break;
                }
            }
        }
        host.finish().map(|()| violation)
    }
}

/// At the first `offset` of each group of segments, loads the accounts of that group.
pub fn load_accounts(overlay: &mut Overlay, segments: &[Arc<CheckedSegment>], offset: usize) {
    if offset.is_multiple_of(SEGMENTS_PER_LOAD) {
        let group = segments[offset..].par_iter().take(SEGMENTS_PER_LOAD).with_min_len(2);
        let keys =
            group.flat_map_iter(|checked| list_transfer_keys(checked.operations.iter().flatten()));
        overlay.load_values(keys.collect());
    }
}
