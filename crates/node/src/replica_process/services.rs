//! The services of an honest replica process.

use std::time::Duration;

use axum::Router;
use axum::extract::{MatchedPath, Request, State};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use tovana_ledger::Queries;
use tovana_replica::LedgerSource;

use super::{ReplicaContext, ReplicaService, stake_release};
use crate::fronting::{handover, proofs, vaults, withdrawals};
use crate::link::messages::SettledPrecedence;
use crate::{NodeKind, base_query, explorer, query};

/// A replica that starts gets a block within this time, unless it reaches no quorum.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(3);

type BuildService = fn(&'static str, &ReplicaContext) -> ReplicaService;

const SERVICES: &[(&str, BuildService)] = &[
    ("side-ledger", |name, context| {
        ReplicaService::from_routes(name, build_ledger_routes(context))
    }),
    ("guard-status", |name, _| ReplicaService::from_task(name, ReplicaContext::follow_guard)),
    ("explorer", |name, _| ReplicaService::from_routes(name, explorer::build_routes())),
    ("base-query", |name, context| {
        ReplicaService::from_routes(name, base_query::build_routes(context))
    }),
    ("handover", |name, context| {
        ReplicaService::from_routes(name, handover::build_routes(context))
    }),
    ("connector-proofs", |name, _| ReplicaService::from_task(name, proofs::prove_connectors)),
    ("stake-release", |name, _| ReplicaService::from_task(name, stake_release::release_stake)),
];
const OPERATOR_SERVICES: &[(&str, BuildService)] = &[
    ("withdrawal-offers", |name, _| {
        ReplicaService::from_task(name, withdrawals::offer_withdrawals)
    }),
    ("vault-offers", |name, _| ReplicaService::from_task(name, vaults::offer_vaults)),
];

pub(crate) fn list_service_names(kind: NodeKind) -> Vec<String> {
    let operator_services = OPERATOR_SERVICES.iter().filter(|_| kind == NodeKind::Operator);
    SERVICES.iter().chain(operator_services).map(|(name, _)| (*name).to_owned()).collect()
}

pub(super) fn build_services(context: &ReplicaContext, names: &[String]) -> Vec<ReplicaService> {
    (SERVICES.iter().chain(OPERATOR_SERVICES))
        .filter(|(name, _)| names.iter().any(|selected| selected == name))
        .map(|(name, build_service)| build_service(name, context))
        .collect()
}

fn build_ledger_routes(context: &ReplicaContext) -> Router {
    let source = LedgerSource::from_replica(context.replica.clone());
    tovana_replica::build_router(context.replica.clone())
        .merge(query::build_routes(source))
        .route_layer(from_fn_with_state(context.clone(), forward_without_quorum))
}

/// With no quorum, a user learns the nonce for a forced exit from the guard's settled ledger.
async fn forward_without_quorum(
    State(context): State<ReplicaContext>,
    path: MatchedPath,
    request: Request,
    next: Next,
) -> Response {
    let is_payment_query = query::PAYMENT_PATHS.contains(&path.as_str());
    if query::LEDGER_PATHS.contains(&path.as_str())
        && has_no_quorum(&context)
        && !(is_payment_query && context.replica.has_dropped_operations())
    {
        return context.guard.forward_request(request).await.into_response();
    }
    // A watcher answers from an old head too, because exits need that while no quorum is up.
    if context.kind == NodeKind::Operator
        && is_payment_query
        && let Err(error) = context.replica.wait_for_recent_view().await
    {
        return error.into_response();
    }
    next.run(request).await
}

fn has_no_quorum(context: &ReplicaContext) -> bool {
    let (replica, status) = (&context.replica, context.guard_status.borrow());
    match status.precedence {
        SettledPrecedence::Never => false,
        SettledPrecedence::UntilSynced => {
            // Operators issue receipts before the first checkpoint after an outage is final.
            !replica.is_synced()
                && replica.is_stalled(QUORUM_TIMEOUT)
                && replica.has_recovered_journal()
                && replica.get_view().header.segment_count
                    <= status.settled_position.log.get_leaf_count()
        }
        SettledPrecedence::UntilImported(height) => {
            replica.get_view().state.get_imported_height() < height
        }
    }
}
