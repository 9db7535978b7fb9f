//! Routes for whoever runs the node: probes on the public port, the rest on the admin port.

mod client;
mod freshness;
mod metrics;
mod token;
mod upgrade;

use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router, middleware};

pub use self::client::NodeAdminClient;
use crate::{Context, NodeStatus, Service};

pub const STATUS_PATH: &str = "/status";
const BROADCASTER_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) fn build_services(context: &Context) -> Vec<Service> {
    let routes =
        Router::new().route("/health", get(get_liveness)).route("/ready", get(get_readiness));
    vec![Service::from_routes("probes", routes.with_state(context.clone()))]
}

pub(crate) fn build_admin_router(context: &Context) -> Router {
    let token = token::create_token(&context.data_directory);
    let token_directory = std::path::absolute(&context.data_directory).unwrap_or_default();
    let ledger_routes = crate::membership::build_admin_routes()
        .merge(crate::treasury::build_admin_routes())
        .route_layer(middleware::from_fn_with_state(
            context.clone(),
            freshness::require_current_head,
        ));
    Router::new()
        .route(token::TOKEN_DIRECTORY_PATH, get(async || Json(token_directory)))
        .route("/health", get(get_liveness))
        .route("/ready", get(get_readiness))
        .route("/metrics", get(metrics::get_metrics))
        .merge(ledger_routes)
        .merge(upgrade::build_routes())
        .route(STATUS_PATH, get(get_status))
        .layer(middleware::from_fn_with_state(token, token::require_token))
        .with_state(context.clone())
}

pub(crate) fn build_response<T>(
    result: anyhow::Result<T>,
) -> Result<Json<T>, (StatusCode, String)> {
    result.map(Json).map_err(|error| (StatusCode::CONFLICT, format!("{error:#}")))
}

/// Lets the broadcaster apply the tip first, so that the coins and deadlines belong to that block.
async fn get_status(State(context): State<Context>) -> Json<NodeStatus> {
    tokio::time::timeout(BROADCASTER_TIMEOUT, context.broadcaster.fetch_status()).await.ok();
    Json(context.fetch_status().await)
}

async fn get_liveness() -> &'static str {
    "ok\n"
}

async fn get_readiness(State(context): State<Context>) -> (StatusCode, String) {
    match context.find_unready_reason() {
        None => (StatusCode::OK, "ready\n".into()),
        Some(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("{reason}\n")),
    }
}
