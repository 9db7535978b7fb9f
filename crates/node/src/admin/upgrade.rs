//! The upgrade routes of the admin port.

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use tovana_guard::upgrade::fetch_status;
use tovana_transport::run_blocking;

use crate::Context;

pub(super) const STATUS_PATH: &str = "/upgrade/status";
pub(super) const CONSENT_PATH: &str = "/upgrade/consent";
pub(super) const ROLLOVER_PATH: &str = "/upgrade/rollover";

pub(super) fn build_routes() -> Router<Context> {
    let get_status = async |State(context): State<Context>, Json(era_parameters)| {
        fetch_status(&context, era_parameters).await.map(Json).map_err(describe_error)
    };
    let set_consent = async |State(context): State<Context>, Json(consent)| {
        let result = run_blocking(&context, move |context| context.set_upgrade_consent(consent));
        result.await.map(Json).map_err(describe_error)
    };
    let set_rollover = async |State(context): State<Context>, Json(is_enabled)| {
        context.set_full_rollover(is_enabled);
        Json(())
    };
    Router::new()
        .route(STATUS_PATH, post(get_status))
        .route(CONSENT_PATH, post(set_consent))
        .route(ROLLOVER_PATH, post(set_rollover))
}

fn describe_error(error: anyhow::Error) -> (StatusCode, String) {
    (StatusCode::CONFLICT, format!("{error:#}"))
}
