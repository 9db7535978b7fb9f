//! The routes that read only a ledger. With no quorum, a node answers them from its settled one.

use std::sync::Arc;

use axum::Router;
use axum::middleware::from_fn;
use axum::routing::{get, post};
use tovana_api::{ApiError, route};
use tovana_protocol::SideHeight;
use tovana_state::Tree;

use super::{accounts, catch_cold_errors, pending_withdrawals};
use crate::Replica;

/// A current ledger, and the side height to report with it.
type LedgerResult = Result<(Tree, SideHeight), ApiError>;

#[derive(Clone)]
pub struct LedgerSource(Arc<dyn Fn() -> LedgerResult + Send + Sync>);

impl LedgerSource {
    pub fn new(get_ledger: impl Fn() -> LedgerResult + Send + Sync + 'static) -> Self {
        Self(Arc::new(get_ledger))
    }

    pub fn from_replica(replica: Replica) -> Self {
        Self::new(move || {
            replica.get_synced_view().map(|view| (view.state.clone(), view.header.height))
        })
    }

    pub fn get_ledger(&self) -> LedgerResult {
        self.0()
    }
}

pub fn build_ledger_router(source: LedgerSource) -> Router {
    Router::new()
        .route(route::GET_ACCOUNT.path, get(accounts::get_account))
        .route(route::LIST_ACCOUNTS.path, post(accounts::list_accounts))
        .route(route::LIST_WITHDRAWALS.path, get(pending_withdrawals::list_withdrawals))
        .route(route::GET_CONNECTOR_USE.path, get(pending_withdrawals::get_connector_use))
        .route(route::GET_PAYMENT_RECORD.path, get(accounts::get_payment_record))
        .route_layer(from_fn(catch_cold_errors))
        .with_state(source)
}
