//! The schedule: which side data has settled at each base height.
//!
//! It reads only base transactions, never side data. Settlement runs one instance at the base tip
//! and executes what it says. The ledger runs a second instance as it imports, so both know at
//! which height an assignment settled and reach the same verdict on a Claim.
//!
//! ```text
//! Checkpoint ─► pending ─┬─ availability_window ─────────────────────────► settled
//!                        ├─ every watcher attests, early_window (era 2) ──► settled
//!                        └─ demand ─┬─ all data posted, window over ─────► settled
//!                                   └─ max_availability_delay too ─► void, with its successors
//!                                                                      └─ longest posted prefix (era 3) ─► settled
//! ```
//!
//! For each height, call [`begin_block`]. Then call [`meter_transaction`] for each transaction, and
//! [`observe_tag`] for each tagged one. Call [`record_commit`] for a commit, and [`finish_block`] last.

mod availability;
mod checkpoint;
mod early;
mod error;
mod forced_progress;
mod meter;
mod packing;
mod prefix;
#[cfg(any(test, feature = "testkit"))]
mod quorum;
mod records;
mod registry;
mod seal;
pub(crate) mod takeover;
#[cfg(test)]
mod tests;
mod upgrade;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tovana_protocol::base::{Tag, Transaction};
use tovana_protocol::registry::{Registry, SettledCommittee};
use tovana_protocol::{
    Address, BaseHeight, Committee, Genesis, Header, NetworkId, Parameters, Role, Signature,
};
use tovana_state::{ReadStore, Store};

pub use self::availability::{
    DemandPrice, MAX_DEMANDED_CHECKPOINTS, MAX_POST_BYTES, MAX_POST_OPERATIONS, MAX_POST_SEGMENTS,
    has_free_demands, has_started_execution, is_segment_posted,
};
pub use self::checkpoint::{
    Availability, CheckpointRecord, LogPosition, MAX_SEGMENTS_PER_HEIGHT, SEGMENT_WEIGHT, weigh_log,
};
pub use self::early::{can_settle_early, get_attested_end, get_early_height};
pub use self::error::{ScheduleError, Suspension};
pub use self::forced_progress::{
    MAX_FORCED_IMPORTS_PER_HEIGHT, Mode, get_inclusion_deadline, has_posted_operation,
};
use self::meter::Meter;
pub use self::meter::{
    Grant, Workload, compute_executed_cost, get_workload, meter_transaction, sum_import_costs,
};
pub use self::packing::pack_post;
pub use self::prefix::{get_longest_posted_prefix, get_prefix, is_prefix_segment_posted};
#[cfg(any(test, feature = "testkit"))]
pub use self::quorum::Quorum;
pub(crate) use self::records::get_block_totals_key;
use self::records::{RecordKey, Schedule};
pub use self::registry::get_registry;
pub use self::seal::{find_unsealed_height, get_sealed_height};
pub use self::takeover::{
    TakeoverRecord, build_takeover_state, draft_takeover, find_ledger_committee, list_takeovers,
};
pub use self::upgrade::{
    authenticate_commit, decode_tag, finish_block, get_active_era, get_config, get_era_start,
    record_commit,
};

/// What caused a step. An assignment records it, and backs a Claim only once it has settled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Origin {
    /// The segment at this index of the log.
    Segment(u64),
    ForcedImport(BaseHeight),
}

/// What settlement has executed before it reads the transactions of block `height`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct Progress {
    pub height: BaseHeight,
    /// The number of settled segments.
    pub segment_count: u64,
    /// Settlement imports every base block up to this one that no segment has imported.
    pub forced_height: BaseHeight,
    /// The last base block whose import is no longer the operators' duty.
    pub covered_height: BaseHeight,
    pub mode: Mode,
    /// The height at which forced progress last ended.
    pub resumed_at: Option<BaseHeight>,
}

impl Progress {
    pub fn has_settled(&self, origin: Origin) -> bool {
        match origin {
            Origin::Segment(index) => index < self.segment_count,
            Origin::ForcedImport(height) => height <= self.forced_height,
        }
    }
}

/// The base block whose transactions are being observed.
#[derive(Clone, Copy)]
pub struct BlockContext<'a> {
    pub network_id: &'a NetworkId,
    pub parameters: &'a Parameters,
    pub height: BaseHeight,
    /// See [`find_ledger_committee`].
    pub ledger_committee: Option<&'a Committee>,
}

pub fn initialize(store: &mut impl Store, genesis: &Genesis) {
    let schedule = Schedule::new(genesis);
    schedule.save(store);
    if schedule.rules.has_watcher_registry() {
        return registry::save_registry(store, &Registry::from_genesis(genesis));
    }
    for watcher in genesis.list_members(Role::CosigningWatcher) {
        store.set(RecordKey::Watcher(watcher.address).to_key(), &[]);
    }
}

/// Advances to `height`, which must follow the previous call's.
pub fn begin_block(
    store: &mut impl Store,
    parameters: &Parameters,
    height: BaseHeight,
) -> Progress {
    let mut schedule = Schedule::load(store);
    schedule.progress.height = height;
    if schedule.rules.meters_settlement() {
        meter::advance_schedule(&mut schedule, store, parameters);
    } else {
        schedule.remove_covered_heights(store);
        schedule.progress.forced_height = schedule.advance_forced_progress(store, parameters);
        schedule.complete_resumption();
        schedule.advance_first_checkpoint(store, parameters);
    }
    schedule.save(store);
    schedule.progress
}

/// Applies the tag of one transaction. An error changes nothing, and other tags are ignored.
pub fn observe_tag(
    store: &mut impl Store,
    block: &BlockContext,
    transaction: &Transaction,
    tag: &Tag,
    verify_signature: impl FnMut(&Address, &[u8], &Signature) -> bool,
) -> Result<(), ScheduleError> {
    match tag {
        Tag::Checkpoint(checkpoint) => {
            checkpoint::admit(store, block, checkpoint, verify_signature)
        }
        Tag::Takeover(takeover) => {
            takeover::accept_takeover(store, block, takeover, verify_signature)
        }
        Tag::WatcherDemand(demand) => {
            availability::accept_watcher_demand(store, block, demand, verify_signature)
        }
        Tag::DemandGrant(grant) if !Schedule::load(store).rules.has_watcher_registry() => {
            availability::accept_grant(store, block, grant, verify_signature)
        }
        Tag::PaidDemand { checkpoint_index } => {
            availability::accept_paid_demand(store, block, transaction, *checkpoint_index)
        }
        Tag::PostedSegments(post) => availability::accept_post(store, post),
        Tag::Prefix(prefix) => prefix::accept_prefix(store, block, prefix, verify_signature),
        Tag::PrefixSegments(post) => prefix::accept_prefix_post(store, post),
        Tag::Seal(seal) => seal::accept_seal(store, block, seal, verify_signature),
        Tag::Registry(tag) => {
            registry::accept_tag(store, block, transaction, tag, verify_signature)
        }
        Tag::Attestation(attestation) => {
            early::accept_attestation(store, block, attestation, verify_signature)
        }
        Tag::Operations(_) => {
            forced_progress::record_posted_operation(store, block.height);
            Ok(())
        }
        _ => Ok(()),
    }
}

pub fn get_progress(store: &impl ReadStore) -> Progress {
    Schedule::load(store).progress
}

/// Returns where the next checkpoint must start.
pub fn get_admitted_position(store: &impl ReadStore) -> LogPosition {
    Schedule::load(store).admitted
}

/// Returns the end of the last checkpoint that has fully settled.
pub fn get_settled_position(store: &impl ReadStore) -> LogPosition {
    let schedule = Schedule::load(store);
    CheckpointRecord::load(store, schedule.checkpoints.start)
        .map_or(schedule.admitted, |it| it.start)
}

/// Returns what a watcher signs in its lease.
pub fn get_settled_committee(store: &impl ReadStore) -> SettledCommittee {
    let LogPosition { side_height, next_committee, .. } = get_settled_position(store);
    SettledCommittee { side_height, committee: next_committee }
}

/// Whether forced progress is running, or could start before a new checkpoint is certain to be due.
/// It assumes that a watcher seals at once, as a faulty one may.
pub fn is_forced_progress_near(store: &impl ReadStore, parameters: &Parameters) -> bool {
    Schedule::load(store).check_forced_progress_margin(store, parameters, 0).is_err()
}

/// Returns the height of the last admitted checkpoint, even if it is void, or else 0.
pub fn get_last_checkpoint_height(store: &impl ReadStore) -> BaseHeight {
    Schedule::load(store).last_checkpoint_height
}

/// Returns the checkpoints that are neither void nor fully executed, oldest first.
pub fn list_pending_checkpoints(store: &impl ReadStore) -> impl Iterator<Item = CheckpointRecord> {
    Schedule::load(store).checkpoints.to_range().filter_map(|it| CheckpointRecord::load(store, it))
}

/// Returns a pending checkpoint.
pub fn get_checkpoint(store: &impl ReadStore, index: u64) -> Option<CheckpointRecord> {
    CheckpointRecord::load(store, index)
        .filter(|_| index >= Schedule::load(store).checkpoints.start)
}

/// Says whether a block after `header` is certain to settle before any forced import, and could
/// be posted in time. If not, operators must issue no receipt for it.
pub fn check_receipts_allowed(
    store: &impl ReadStore,
    parameters: &Parameters,
    header: &Header,
) -> Result<(), Suspension> {
    let schedule = Schedule::load(store);
    let weight = weigh_log(header);
    let execution_heights = Meter::load(store)
        .map_or(0, |meter| meter.count_execution_heights(&schedule, store, weight));
    schedule.check_forced_progress_margin(store, parameters, execution_heights)?;
    let limit = parameters.get_max_receipted_bytes();
    let byte_count = weight.saturating_sub(schedule.settled_weight);
    if byte_count > limit {
        return Err(Suspension::UnsettledData { byte_count, limit });
    }
    Ok(())
}

impl Schedule {
    fn check_forced_progress_margin(
        &self,
        store: &impl ReadStore,
        parameters: &Parameters,
        execution_heights: u32,
    ) -> Result<(), Suspension> {
        if self.progress.mode != Mode::Normal {
            return Err(Suspension::ForcedProgress);
        }
        let latest_due_height = self.progress.height.add_blocks(parameters.get_settlement_delay());
        let deadline = self.get_inclusion_deadline(store, parameters);
        if deadline <= latest_due_height.add_blocks(execution_heights) {
            return Err(Suspension::ForcedProgressNear { deadline });
        }
        Ok(())
    }
}
