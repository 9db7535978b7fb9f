//! Runs the [`Sealer`], and posts its seals.

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;
use tovana_broadcaster::{Class, Post, PostHandle};
use tovana_guard::settlement::SettledView;
use tovana_guard::settlement::custody_record::SettledEnd;
use tovana_guard::settlement::log_audit::{LogEnd, LogIncrement, list_increments};
use tovana_guard::settlement::sealing::{
    CustodyReport, SealDelay, Sealer, SealerRecord, find_due_deadline,
};
use tovana_ledger::{Queries, schedule};
use tovana_protocol::base::{Seal, Tag};
use tovana_protocol::{Address, BaseHeight};
use tovana_settlement::LogId;
use tovana_state::ReadStore;
use tovana_storage::Table;

use super::custody::{CustodyState, CustodyTracker};
use super::prefix::{fetch_prefix, is_acceptable, is_demanded};
use super::takeover::has_admissible_checkpoint;
use super::{fetch_backlog, fetch_limit};
use crate::Context;
use crate::link::messages::{CheckIncrement, GetCustodyLog};

const RECORD: Table<(), SealerRecord> = Table::new("sealer_v1");

/// A seal that is due, and that settlement does not have.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AwaitedSeal {
    /// From this base height on, posted operations and takeovers wait only for the seal.
    pub deadline: BaseHeight,
    /// Why this node does not seal, and the remedy. `None` if its seal is on the way.
    pub delay_reason: Option<String>,
}

#[derive(Default)]
pub(crate) struct SealStatus {
    /// The result of the last report.
    delay: Mutex<Option<SealDelay>>,
    pub(super) custody: CustodyTracker,
}

impl Context {
    pub(crate) fn find_awaited_seal(&self) -> Option<AwaitedSeal> {
        let view = self.settlement.get_view();
        // A replay passes deadlines that are long over.
        let deadline = find_due_deadline(&view.records, &self.genesis.parameters)
            .filter(|_| !self.is_settlement_behind(&view))?;
        let delay_reason = self.seal_status.delay.lock().map(|delay| delay.to_string());
        Some(AwaitedSeal { deadline, delay_reason })
    }
}

/// It runs in every era, so that an upgrade does not restart the node's uptime.
pub(super) async fn post_seals(context: Context) -> anyhow::Result<()> {
    context.seal_status.custody.load_record(&context)?;
    tokio::select! {
        never = context.seal_status.custody.store_records(&context) => never,
        result = run_sealer(&context) => result,
    }
}

async fn run_sealer(context: &Context) -> anyhow::Result<()> {
    context.base.wait_until_synced().await;
    let record = block_in_place(|| context.database.get(RECORD, &()))?;
    let (address, tip) = (context.keys.get_address(), context.base.get_tip_height());
    let sealer = Mutex::new(Sealer::new(address, record, tip));
    tokio::select! {
        never = track_uptime(context, &sealer) => never,
        result = follow_settlement(context, &sealer) => result,
    }
}

async fn track_uptime(context: &Context, sealer: &Mutex<Sealer>) -> ! {
    let (parameters, mut stored) = (&context.genesis.parameters, None);
    loop {
        context.base.wait_until_synced().await;
        let tip = context.base.get_tip_height();
        sealer.lock().process_tip(parameters, tip);
        let record = sealer.lock().get_record();
        if !stored.is_some_and(|stored| record.is_covered_by(&stored, parameters)) {
            // A failed disk stops no seal. The time since the last write then counts as an absence.
            if let Err(error) = block_in_place(|| context.database.put(RECORD, &(), &record)) {
                tracing::warn!(%error, "cannot store the node's uptime");
            }
            stored = Some(record);
        }
        context.base.wait_for_tip(tip.next()).await;
    }
}

async fn follow_settlement(context: &Context, sealer: &Mutex<Sealer>) -> anyhow::Result<()> {
    let (parameters, mut views) = (&context.genesis.parameters, context.settlement.watch_view());
    // The forks and refusals of a replayed state say nothing about the log that is in custody now.
    context.settlement.wait_for_height(context.base.get_finalized_height()).await;
    let mut posted: Option<(BaseHeight, PostHandle)> = None;
    let mut true_increments = Vec::new();
    loop {
        let view = views.borrow_and_update().clone();
        let unsealed_height = schedule::find_unsealed_height(&view.records, parameters);
        posted.take_if(|(sealed_height, handle)| {
            let is_pending = handle.get_progress().is_ok_and(|confirmation| {
                confirmation.is_none_or(|it| it.position.height > view.height)
            });
            !is_pending || unsealed_height.is_none_or(|it| it > *sealed_height)
        });
        let mut result = Ok(None);
        if sealer.lock().process_schedule(&view.records, parameters) && posted.is_none() {
            let report = fetch_report(context, &view, &mut true_increments).await;
            let mut sealer = sealer.lock();
            let previous = sealer.get_record();
            result = sealer.process_report(&view.records, parameters, report);
            if sealer.get_record() != previous {
                tracing::error!(?report, "a faulty quorum keeps the log in custody from settling");
            }
        }
        let result = result.and_then(|height| {
            check_seat(&view.records, &view.ledger, &context.keys.get_address()).map(|()| height)
        });
        if let Ok(Some(sealed_height)) = result {
            posted = Some((sealed_height, post_seal(context, &view, sealed_height)));
        }
        *context.seal_status.delay.lock() = result.err();
        drop(view);
        views.changed().await?;
    }
}

/// Settlement ignores the seal of a standing watcher, and of an operator that has no seat.
pub(super) fn check_seat(
    records: &impl ReadStore,
    ledger: &impl Queries,
    address: &Address,
) -> Result<(), SealDelay> {
    let is_seated = || {
        let roster = ledger.get_roster(schedule::get_progress(records).forced_height);
        roster.is_some_and(|roster| roster.operators.contains(address))
    };
    let can_seal = schedule::has_free_demands(records, address) || is_seated();
    can_seal.then_some(()).ok_or(SealDelay::NotAWatcher)
}

fn post_seal(context: &Context, view: &SettledView, sealed_height: BaseHeight) -> PostHandle {
    tracing::warn!(%sealed_height, "sealing, so that forced progress can start");
    let parameters = &context.genesis.parameters;
    let seal = Seal::sign(&context.network_id, &context.keys.identity, sealed_height);
    let deadline = (context.base.get_tip_height().add_blocks(parameters.select_timeout))
        .max(find_due_deadline(&view.records, parameters).unwrap_or_default());
    context.broadcaster.post(Post::from_tag(Class::Move, &Tag::Seal(seal)).with_deadline(deadline))
}

/// Reads the log in custody from the replica, or else from a copy of its files.
async fn fetch_custody_state(context: &Context) -> anyhow::Result<CustodyState> {
    context.update_retained_copy().await?;
    if context.replica.call(&GetCustodyLog { recorded: LogId::default() }).await.is_err() {
        context.update_log_copy().await?;
    }
    context.seal_status.custody.update_record(context).await
}

/// `true_increments` has those that earlier reports have checked, so that each is read only once.
async fn fetch_report(
    context: &Context,
    view: &SettledView,
    true_increments: &mut Vec<LogIncrement>,
) -> CustodyReport {
    let state = fetch_custody_state(context).await;
    let state = state.inspect_err(|error| tracing::warn!("cannot read the custody log: {error:#}"));
    let record = context.seal_status.custody.get_record();
    let is_unsettled = record.is_unsettled(SettledEnd::from_records(&view.records));
    let audit = async |custody: LogEnd| {
        let increments = list_increments(&view.records, custody);
        Ok(has_false_increment(context, increments, true_increments).await?
            || is_own_header_refused(context, view, custody.log.segment_count).await?)
    };
    build_report(state.ok(), is_unsettled.then_some(record.log), audit).await
}

/// `state` is `None` if the log cannot be read. `audit` returns whether a quorum is provably faulty.
async fn build_report(
    state: Option<CustodyState>,
    unsettled_log: Option<LogId>,
    audit: impl AsyncFnOnce(LogEnd) -> anyhow::Result<bool>,
) -> CustodyReport {
    match (state, unsettled_log) {
        (None, None) => CustodyReport::Unavailable,
        (Some(_), None) => CustodyReport::Settled,
        (Some(CustodyState::Complete(Some(end))), Some(_)) => {
            let has_fault_proof = audit(end).await.unwrap_or_else(|error| {
                tracing::warn!("cannot audit the custody log: {error:#}");
                false
            });
            CustodyReport::Unsettled { log: end.log, has_fault_proof }
        }
        (_, Some(log)) => CustodyReport::Missing(log),
    }
}

async fn has_false_increment(
    context: &Context,
    increments: Vec<LogIncrement>,
    true_increments: &mut Vec<LogIncrement>,
) -> anyhow::Result<bool> {
    true_increments.retain(|increment| increments.contains(increment));
    for increment in increments {
        if !true_increments.contains(&increment) {
            if !context.replica.query_log(CheckIncrement { increment }).await? {
                return Ok(true);
            }
            true_increments.push(increment);
        }
    }
    Ok(false)
}

/// Whether settlement refuses the checkpoint or the prefix with which this node would settle the
/// first `custody_count` segments of its log.
async fn is_own_header_refused(
    context: &Context,
    view: &SettledView,
    custody_count: u64,
) -> anyhow::Result<bool> {
    let admitted = schedule::get_admitted_position(&view.records);
    if admitted.log.get_leaf_count() < custody_count {
        // Any header may be false, so this checks the one that the node posts.
        let (backlog, _) = fetch_backlog(context, &admitted).await?;
        let limit = fetch_limit(context, backlog, context.base.get_tip_height()).await?;
        return Ok(!has_admissible_checkpoint(context, view, limit).await?);
    }
    let longer = view.list_pending_checkpoints().find(|it| it.segment_count > custody_count);
    let Some(demanded) = longer.filter(is_demanded) else { return Ok(false) };
    let prefix = fetch_prefix(context, &(demanded, custody_count)).await?;
    Ok(prefix.is_some_and(|prefix| !is_acceptable(view, &prefix)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn no_error_ends_the_wait_for_an_unsettled_log() {
        let log = LogId { segment_count: 5, ..LogId::default() };
        let fail_audit = async |_| anyhow::bail!("the replica process is not answering");
        let unsettled = CustodyReport::Unsettled { log, has_fault_proof: false };
        for (state, expected) in [
            (Some(CustodyState::Complete(Some(LogEnd { log, weight: 0 }))), unsettled),
            (Some(CustodyState::Shorter), CustodyReport::Missing(log)),
            (None, CustodyReport::Missing(log)),
        ] {
            assert_eq!(build_report(state, Some(log), fail_audit).await, expected);
        }
    }
}
