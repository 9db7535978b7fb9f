//! The side ledger's public HTTP routes. Their types and paths are in `tovana_api::api`.

mod account_proof;
mod accounts;
mod certificates;
mod errors;
mod event_id;
mod ledger_source;
mod operations;
mod pending_withdrawals;
mod statements;
mod watchers;

use axum::Router;
use axum::extract::{DefaultBodyLimit, State};
use axum::middleware::from_fn;
use axum::routing::{get, post};
use tovana_api::batch::MAX_BATCH_BYTES;
use tovana_api::server::{ApiResult, Json, Query};
use tovana_api::{CommitteeChange, CommitteeQuery, MAX_COMMITTEE_CHANGES, Status, route};
use tovana_protocol::{Equivocation, Genesis, MAX_OPERATION_BYTES, SideHeight};

pub use self::errors::catch_cold_errors;
pub use self::ledger_source::{LedgerSource, build_ledger_router};
use crate::sync::build_sync_router;
use crate::{Replica, StoreError};

/// Returns the routes for clients, and those for other replicas.
pub fn build_router(replica: Replica) -> Router {
    // JSON spells each byte with two digits, and adds the field names.
    let operation_limit = DefaultBodyLimit::max(4 * MAX_OPERATION_BYTES);
    let batch_limit = DefaultBodyLimit::max(MAX_BATCH_BYTES);
    Router::new()
        .route(route::GET_STATUS.path, get(get_status))
        .route(route::GET_GENESIS.path, get(get_genesis))
        .route(route::LIST_COMMITTEE_CHANGES.path, get(list_committee_changes))
        .route(route::LIST_EQUIVOCATIONS.path, get(list_equivocations))
        .route(route::SUBMIT_OPERATION.path, post(operations::submit).layer(operation_limit))
        .route(route::SUBMIT_BATCH_PATH, post(operations::submit_batch).layer(batch_limit))
        .route(route::GET_RECEIPT.path, get(operations::get_receipt))
        .route(route::GET_STATE_PROOF.path, get(operations::get_state_proof))
        .route(
            route::GET_ACCOUNT_PROOF.path,
            get(account_proof::prove_account).layer(from_fn(catch_cold_errors)),
        )
        .route(route::GET_RECEIPT_BY_NONCE.path, get(accounts::get_receipt))
        .route(route::LIST_HISTORY.path, get(accounts::list_history))
        .route(route::STREAM_PAYMENTS.path, get(accounts::stream_payments))
        .route(
            route::GET_PAYMENT_RECORD_PROOF.path,
            get(account_proof::prove_payment_record).layer(from_fn(catch_cold_errors)),
        )
        .merge(statements::build_router())
        .route(route::LIST_WATCHER_ACTIONS.path, watchers::build_route())
        .route(
            route::SUBMIT_CERTIFICATE.path,
            post(certificates::submit_certificate).layer(operation_limit),
        )
        .merge(build_sync_router())
        .with_state(replica.clone())
        .merge(build_ledger_router(LedgerSource::from_replica(replica)))
}

async fn get_status(State(replica): State<Replica>) -> Json<Status> {
    let view = replica.get_view();
    // An exit reads a stopped log up to this time, so it must not be that of a revocable block.
    let served = replica.chain.find_irrevocable_header(&view).ok().flatten();
    Json(Status {
        network_id: replica.chain.network_id,
        is_synced: replica.is_current(),
        height: view.header.height,
        epoch: view.epoch,
        timestamp_ms: served.map_or(view.header.timestamp_ms, |it| it.header.timestamp_ms),
        base_height: view.header.base_height,
        operation_count: replica.chain.count_operations(&view),
        mempool_operation_count: replica.chain.mempool.count_operations() as u64,
    })
}

async fn get_genesis(State(replica): State<Replica>) -> Json<Genesis> {
    Json(replica.chain.genesis.to_original())
}

async fn list_committee_changes(
    State(replica): State<Replica>,
    Query(query): Query<CommitteeQuery>,
) -> ApiResult<Vec<CommitteeChange>> {
    Ok(Json(replica.list_committee_changes(query.from_height, MAX_COMMITTEE_CHANGES)?))
}

impl Replica {
    /// Lists the changes that no takeover can drop, oldest first.
    pub fn list_committee_changes(
        &self,
        from_height: SideHeight,
        max_count: usize,
    ) -> Result<Vec<CommitteeChange>, StoreError> {
        self.chain.check_headers()?;
        let segment_count = self.chain.count_irrevocable_segments(&self.get_view())?;
        Ok(self.chain.read_committee_changes(|changes| {
            let start =
                changes.partition_point(|it| it.certified_header.header.height < from_height);
            (changes[start..].iter())
                .take_while(|it| it.certified_header.header.segment_count <= segment_count)
                .take(max_count)
                .cloned()
                .collect()
        }))
    }
}

async fn list_equivocations(State(replica): State<Replica>) -> Json<Vec<Equivocation>> {
    Json(replica.chain.equivocations.list_entries())
}
