//! Runs the [`Sealer`], and posts its seals.

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;
use tovana_broadcaster::{Class, Post, PostHandle};
use tovana_guard::settlement::SettledView;
use tovana_guard::settlement::log_audit::{LogEnd, LogIncrement, list_increments};
use tovana_guard::settlement::sealing::{
    CustodyReport, SealDelay, Sealer, SealerRecord, find_due_deadline,
};
use tovana_ledger::{Queries, schedule};
use tovana_protocol::base::{Seal, Tag};
use tovana_protocol::{Address, BaseHeight};
use tovana_settlement::Records;
use tovana_state::ReadStore;
use tovana_storage::Table;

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

/// The result of the last report.
#[derive(Default)]
pub(crate) struct SealStatus(Mutex<Option<SealDelay>>);

impl Context {
    pub(crate) fn find_awaited_seal(&self) -> Option<AwaitedSeal> {
        let view = self.settlement.get_view();
        // A replay passes deadlines that are long over.
        let deadline = find_due_deadline(&view.records, &self.genesis.parameters)
            .filter(|_| !self.is_settlement_behind(&view))?;
        let delay_reason = self.seal_status.0.lock().map(|delay| delay.to_string());
        Some(AwaitedSeal { deadline, delay_reason })
    }
}

/// It runs in every era, so that an upgrade does not restart the node's uptime.
pub(super) async fn post_seals(context: Context) -> anyhow::Result<()> {
    context.base.wait_until_synced().await;
    let record = block_in_place(|| context.database.get(RECORD, &()))?;
    let (address, tip) = (context.keys.get_address(), context.base.get_tip_height());
    let sealer = Mutex::new(Sealer::new(address, record, tip));
    tokio::select! {
        never = track_uptime(&context, &sealer) => never,
        result = follow_settlement(&context, &sealer) => result,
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
            let report = report.unwrap_or_else(|error| {
                tracing::debug!("cannot read the log in custody: {error:#}");
                CustodyReport::Unavailable
            });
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
        *context.seal_status.0.lock() = result.err();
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
async fn fetch_custody_log(context: &Context) -> anyhow::Result<Option<LogEnd>> {
    if let Ok(custody) = context.replica.call(&GetCustodyLog {}).await {
        return Ok(custody);
    }
    context.update_log_copy().await?;
    context.replica.query_log(GetCustodyLog {}).await
}

/// `true_increments` has those that earlier reports have checked, so that each is read only once.
async fn fetch_report(
    context: &Context,
    view: &SettledView,
    true_increments: &mut Vec<LogIncrement>,
) -> anyhow::Result<CustodyReport> {
    let is_unsettled =
        |end: &LogEnd| end.log.segment_count > view.records.count_executed_segments();
    let Some(custody) = fetch_custody_log(context).await?.filter(is_unsettled) else {
        return Ok(CustodyReport::Settled);
    };
    let increments = list_increments(&view.records, custody);
    let has_fault_proof = has_false_increment(context, increments, true_increments).await?
        || is_own_header_refused(context, view, custody.log.segment_count).await?;
    Ok(CustodyReport::Unsettled { log: custody.log, has_fault_proof })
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
