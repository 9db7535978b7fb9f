//! Routes for whoever runs the node: probes on the public port, the rest on the admin port.

mod client;
mod token;

use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router, middleware};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

pub use self::client::NodeAdminClient;
use crate::link::messages::GetMetrics;
use crate::{Context, NodeStatus, Service};

pub const STATUS_PATH: &str = "/status";
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub(crate) fn build_services(context: &Context) -> Vec<Service> {
    let routes =
        Router::new().route("/health", get(get_liveness)).route("/ready", get(get_readiness));
    vec![Service::from_routes("probes", routes.with_state(context.clone()))]
}

pub(crate) fn build_admin_router(context: &Context) -> Router {
    let token = token::create_token(&context.data_directory);
    let token_directory = std::path::absolute(&context.data_directory).unwrap_or_default();
    Router::new()
        .route(token::TOKEN_DIRECTORY_PATH, get(async || Json(token_directory)))
        .route("/health", get(get_liveness))
        .route("/metrics", get(get_metrics))
        .merge(crate::membership::build_admin_routes())
        .route(STATUS_PATH, get(async |State(context): State<Context>| Json(context.get_status())))
        .layer(middleware::from_fn_with_state(token, token::require_token))
        .with_state(context.clone())
}

async fn get_liveness() -> &'static str {
    "ok\n"
}

async fn get_readiness(State(context): State<Context>) -> (StatusCode, &'static str) {
    if context.is_ready() {
        (StatusCode::OK, "ready\n")
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, "catching up, or a duty is failing\n")
    }
}

async fn get_metrics(State(context): State<Context>) -> impl IntoResponse {
    let replica_text = context.replica.call(&GetMetrics {}).await.unwrap_or_default();
    let text = context.metrics.encode_text(&build_status_gauges(&context.get_status()));
    ([(CONTENT_TYPE, OPEN_METRICS)], text + &replica_text + "# EOF\n")
}

/// These are read at each scrape, so that a stalled service cannot leave them looking healthy.
fn build_status_gauges(status: &NodeStatus) -> Registry {
    let mut registry = Registry::with_prefix(tovana_transport::METRIC_PREFIX);
    let mut add_gauge =
        |name, help, value: f64| registry.register(name, help, ConstGauge::new(value));
    for (name, help, value) in [
        ("node_ready", "1 if the node is current and no duty fails", status.is_ready.into()),
        ("node_signing", "1 if the node signs vaults", status.is_signing.into()),
        ("node_mirrored", "1 if the node has a mirror_dir", status.is_mirrored.into()),
        ("base_tip_height", "The base ledger's newest block", status.base_tip_height.0.into()),
        ("import_lag_blocks", "Final base blocks not imported", status.import_lag_blocks.into()),
        (
            "settlement_lag_blocks",
            "Final base blocks not settled",
            status.settlement_lag_blocks.into(),
        ),
        ("base_fee_rate", "The fee per slot that wins the next block", status.base_fee_rate),
        ("base_balance", "Base coins for payouts and fees", status.base_balance.0),
        ("required_fee_reserve", "The pending cost at 4x fees", status.required_fee_reserve.0),
        ("missing_graphs", "Signed live vaults with no graph", status.missing_graph_count as u64),
    ] {
        add_gauge(name, help, value as f64);
    }
    if let Some(block_count) = status.lease_remaining_blocks {
        add_gauge("lease_remaining_blocks", "Blocks until the lease ends", block_count.into());
    }
    if let Some(block_count) = status.min_deadline_margin_blocks {
        let help = "The fewest blocks left for an unconfirmed move or Reject";
        add_gauge("min_deadline_margin_blocks", help, block_count as f64);
    }
    let failures = Family::<[(&str, String); 1], Gauge>::default();
    for duty in status.failing_duties.keys() {
        failures.get_or_create(&[("duty", duty.to_string())]).set(1);
    }
    registry.register("duty_failing", "1 while a duty of the guard is failing", failures);
    registry
}
