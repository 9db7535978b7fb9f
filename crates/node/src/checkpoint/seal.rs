//! Runs the [`Sealer`], and posts its seals.

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;
use tovana_broadcaster::{Class, Post, PostHandle};
use tovana_guard::settlement::SettledView;
use tovana_guard::settlement::sealing::{
    CustodyReport, SealDelay, Sealer, SealerRecord, find_due_deadline,
};
use tovana_guard::side_chain::LogId;
use tovana_ledger::{Queries, schedule};
use tovana_protocol::BaseHeight;
use tovana_protocol::base::{Seal, Tag};
use tovana_settlement::Records;
use tovana_storage::Table;

use super::prefix::{fetch_prefix, is_acceptable, list_tasks};
use super::takeover::has_admissible_checkpoint;
use super::{fetch_backlog, select_limit};
use crate::Context;
use crate::link::messages::{FindConflict, GetCustodyLog};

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
            let report = fetch_report(context, &view).await.unwrap_or_else(|error| {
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
        let result = result.and_then(|height| check_seat(context, &view).map(|()| height));
        if let Ok(Some(sealed_height)) = result {
            posted = Some((sealed_height, post_seal(context, &view, sealed_height)));
        }
        *context.seal_status.0.lock() = result.err();
        drop(view);
        views.changed().await?;
    }
}

/// Settlement ignores the seal of a standing watcher, and of an operator that has no seat.
fn check_seat(context: &Context, view: &SettledView) -> Result<(), SealDelay> {
    let address = context.keys.get_address();
    let is_seated = || {
        let roster = view.ledger.get_roster(view.progress.forced_height);
        roster.is_some_and(|roster| roster.operators.contains(&address))
    };
    let can_seal = schedule::has_free_demands(&view.records, &address) || is_seated();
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

async fn fetch_report(context: &Context, view: &SettledView) -> anyhow::Result<CustodyReport> {
    let log = context.replica.call(&GetCustodyLog {}).await?;
    Ok(match log.filter(|log| log.segment_count > view.records.count_executed_segments()) {
        None => CustodyReport::Settled,
        Some(log) => {
            let has_fault_proof = has_fault_proof(context, view, log.segment_count).await?;
            CustodyReport::Unsettled { log, has_fault_proof }
        }
    })
}

/// Whether a quorum has certified something that keeps this node from settling the first
/// `custody_count` segments of its log.
async fn has_fault_proof(
    context: &Context,
    view: &SettledView,
    custody_count: u64,
) -> anyhow::Result<bool> {
    let (settled, pending) =
        (schedule::get_settled_position(&view.records).log, view.list_pending_checkpoints());
    let pending = Vec::from_iter(pending);
    let settled = LogId { root: settled.compute_root(), segment_count: settled.get_leaf_count() };
    let logs = pending.iter().map(LogId::from).chain([settled]).collect();
    if pending.iter().any(|checkpoint| context.settlement.data.is_understated(checkpoint))
        || context.replica.call(&FindConflict { logs }).await?.is_some()
    {
        return Ok(true);
    }
    let admitted = schedule::get_admitted_position(&view.records);
    if admitted.log.get_leaf_count() < custody_count {
        // Any header may be false, so this checks the one that the node posts.
        let (backlog, _) = fetch_backlog(context, &admitted).await?;
        let limit = select_limit(context, backlog, context.base.get_tip_height()).await;
        return Ok(!has_admissible_checkpoint(context, view, limit).await?);
    }
    let tasks = list_tasks(context, view, custody_count).await;
    let Some(task) = tasks.iter().find(|(_, max_count)| *max_count == custody_count) else {
        return Ok(false);
    };
    // A shorter prefix ends an epoch, past which the demanded checkpoint's committee has certified.
    // That committee may have been elected again, so a checkpoint whose data is served is no proof.
    let is_withheld = !context.settlement.data.is_stored(&task.0);
    Ok(fetch_prefix(context, task).await?.is_some_and(|prefix| {
        (is_withheld && prefix.checkpoint.certified_header.header.segment_count < custody_count)
            || !is_acceptable(view, &prefix)
    }))
}
