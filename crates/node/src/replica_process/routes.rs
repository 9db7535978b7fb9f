//! The replica's answers to the guard process.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context as _;
use axum::Router;
use prometheus_client::registry::Registry;
use tovana_guard::side_chain::{HeadVaults, LedgerSummary, LogId};
use tovana_ledger::Queries;
use tovana_protocol::Receipt;
use tovana_replica::View;
use tovana_transport::link::{LinkRequest, route};
use tovana_transport::run_blocking;

use super::ReplicaContext;
use crate::checkpoint::draft;
use crate::fronting::samples::count_withdrawals;
use crate::link::log_copy::LogQuery;
use crate::link::messages::{
    CheckArchive, CheckHead, CheckIncrement, ExecuteOperation, GetCapitalInUse, GetCustodyLog,
    GetHead, GetHeadVaults, GetMembership, GetMetrics, GetNonce, GetPositions, GetStandingBond,
    ListRollovers, PrepareReconnection, ProveCheckpoint, ReadSegments, ReplicaStatus,
    SubmitOperation, TakeEquivocationReports,
};
use crate::link::reconnection::bind_socket;
use crate::membership::{MembershipStatus, rollover};
use crate::treasury::capital::sum_ledger_capital;
use crate::treasury::positions::Positions;

/// How long a change of the side height or of a member may stay unknown to the guard.
const MAX_HEAD_DELAY: Duration = Duration::from_millis(200);

pub(super) fn build_routes(context: &ReplicaContext) -> Router {
    let rollover_index = Arc::new(rollover::RolloverIndex::new(context.address));
    let routes = [
        route(context, wait_for_head),
        route(context, execute_operation),
        route(context, async |context: ReplicaContext, SubmitOperation { operation }| {
            Ok(context.replica.submit(operation).await?)
        }),
        route(context, async |context: ReplicaContext, ReadSegments { log, start }| {
            let stored_log = context.replica.get_stored_log();
            Ok(stored_log.read_segments(log.root, log.segment_count, start).await?)
        }),
        route(context, async |context: ReplicaContext, PrepareReconnection {}| {
            let (listener, name) = bind_socket()?;
            *context.link_listener.lock() = Some(listener);
            Ok(name)
        }),
        route(context, async |context: ReplicaContext, CheckArchive {}| {
            Ok(context.replica.check_archive().map_err(|error| error.to_string()))
        }),
        route_query(context, |_, view, GetHeadVaults {}| Ok(HeadVaults::from_head(&view.state))),
        route_query(context, |context, view, GetNonce {}| {
            Ok(view.state.get_account(&context.address).nonce)
        }),
        route_query(context, |context, view, GetMembership {}| {
            Ok(MembershipStatus::from_ledger(&view.state, context.address))
        }),
        route_query(context, |context, view, GetPositions {}| {
            Ok(Positions::from_ledger(&view.state, view.header.segment_count, context.address))
        }),
        route_query(context, |context, view, GetCapitalInUse {}| {
            Ok((view.state.get_imported_height(), sum_ledger_capital(&view.state, context.address)))
        }),
        route_query(context, |_, view, GetStandingBond {}| {
            view.state.get_config().get_standing_bond().context("the standing bond overflows")
        }),
        route_query(context, |context, _, GetMetrics {}| {
            Ok(context.metrics.encode_text(&Registry::default()))
        }),
        route_query(context, |_, view, CheckHead { check }| Ok(check.apply_to(&view.state))),
        route_query(context, |context, _, TakeEquivocationReports {}| {
            Ok(context.replica.take_equivocation_reports()?)
        }),
        route_query(context, draft::find_backlog),
        route_log_query::<ProveCheckpoint>(context),
        route_log_query::<GetCustodyLog>(context),
        route_log_query::<CheckIncrement>(context),
        route_query(context, move |context, view, request: ListRollovers| {
            // Presigning uses vault indexes and permits, although the registration then fails.
            if view.check_receipts_allowed().is_err() || !context.replica.is_irrevocable(view) {
                return Ok(rollover::Rollovers::default());
            }
            Ok(rollover_index.list_rollovers(&view.state, &request))
        }),
    ];
    routes.into_iter().fold(Router::new(), Router::merge)
}

/// `read` gets the newest view, and may block.
fn route_query<R: LinkRequest>(
    context: &ReplicaContext,
    read: impl Fn(&ReplicaContext, &View, R) -> anyhow::Result<R::Response>
    + Clone
    + Send
    + Sync
    + 'static,
) -> Router {
    route(context, move |context: ReplicaContext, request| {
        let read = read.clone();
        let read_view =
            move |context: &ReplicaContext| read(context, &context.replica.get_view(), request);
        async move { run_blocking(&context, read_view).await }
    })
}

fn route_log_query<Q: LogQuery>(context: &ReplicaContext) -> Router {
    route(context, async |context: ReplicaContext, query: Q| {
        run_blocking(&context, |context| query.read_log(&context.replica.get_stored_log())).await
    })
}

async fn wait_for_head(
    context: ReplicaContext,
    GetHead { known }: GetHead,
) -> anyhow::Result<(ReplicaStatus, LedgerSummary)> {
    if let Some(known) = known {
        let (height, log) = (known.height, known.log);
        let mut views = context.replica.watch_view();
        let wait_for_change = async {
            while known == (ReplicaStatus { height, log, ..read_status(&context).0 })
                && views.changed().await.is_ok()
            {}
        };
        tokio::time::timeout(MAX_HEAD_DELAY, wait_for_change).await.ok();
    }
    let (status, view) = read_status(&context);
    Ok((status, LedgerSummary::from_head(&view.state)))
}

/// Reads the view last, so that it is at least as new as the one that made the replica synced.
fn read_status(context: &ReplicaContext) -> (ReplicaStatus, Arc<View>) {
    let replica = &context.replica;
    let (is_synced, is_current, is_voting) =
        (replica.is_synced(), replica.is_current(), replica.is_voting());
    let has_recovered_journal = replica.has_recovered_journal();
    let view = replica.get_view();
    let status = ReplicaStatus {
        height: view.header.height,
        log: LogId { root: view.header.log_root, segment_count: view.header.segment_count },
        imported_height: view.state.get_imported_height(),
        next_vault_index: view.state.get_next_vault_index(),
        vault_total: view.state.get_totals().vaults,
        withdrawal_count: count_withdrawals(&view.state),
        balance: view.state.get_account(&context.address).balance,
        unsettled_data_percent: replica.compute_unsettled_percent(),
        is_synced,
        is_current,
        is_voting,
        has_recovered_journal,
        is_rebuilding_history: replica.is_rebuilding_history(),
        is_history_complete: replica.is_history_complete(),
        has_archive_fault: replica.check_archive().is_err(),
    };
    (status, view)
}

/// Returns once the receipt has custody, and the guard's next query will see its effect.
async fn execute_operation(
    context: ReplicaContext,
    request: ExecuteOperation,
) -> anyhow::Result<Receipt> {
    let receipt = context.replica.execute(request.operation).await?;
    context.replica.wait_for_custody(&receipt).await?;
    let height = receipt.certified_header.header.height;
    context.replica.wait_for_view(|view| view.header.height >= height).await;
    Ok(receipt)
}
