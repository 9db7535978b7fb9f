//! The upgrade routes of the admin port.

use axum::extract::State;
use axum::routing::post;
use axum::{Json, Router};
use tovana_guard::upgrade::{abort_unrecorded_commit, fetch_status};
use tovana_protocol::BaseHeight;
use tovana_transport::run_blocking;

use super::build_response;
use crate::Context;
use crate::membership::rollover::check_rollover_role;

pub(super) const STATUS_PATH: &str = "/upgrade/status";
pub(super) const CONSENT_PATH: &str = "/upgrade/consent";
pub(super) const ABORT_PATH: &str = "/upgrade/abort";
pub(super) const FINAL_HEIGHT_PATH: &str = "/upgrade/final-height";
pub(super) const ROLLOVER_PATH: &str = "/upgrade/rollover";

pub(super) fn build_routes() -> Router<Context> {
    let get_status = async |State(context): State<Context>, Json(era_parameters)| {
        build_response(fetch_status(&context, era_parameters).await)
    };
    let set_consent = async |State(context): State<Context>, Json(consent)| {
        let result = run_blocking(&context, move |context| context.set_upgrade_consent(consent));
        build_response(result.await)
    };
    let abort_commit = async |State(context): State<Context>, Json(()): Json<()>| {
        build_response(abort_unrecorded_commit(&context).await)
    };
    let get_final_height = async |State(context): State<Context>, Json(()): Json<()>| {
        build_response(fetch_final_height(&context).await)
    };
    let set_rollover = async |State(context): State<Context>, Json(is_enabled)| {
        let result = run_blocking(&context, move |context| {
            if is_enabled {
                check_rollover_role(context)?;
            }
            context.set_full_rollover(is_enabled);
            Ok(())
        });
        build_response(result.await)
    };
    Router::new()
        .route(STATUS_PATH, post(get_status))
        .route(CONSENT_PATH, post(set_consent))
        .route(ABORT_PATH, post(abort_commit))
        .route(FINAL_HEIGHT_PATH, post(get_final_height))
        .route(ROLLOVER_PATH, post(set_rollover))
}

/// Asks the base ledger, because a restored node's follower starts at height 0.
async fn fetch_final_height(context: &Context) -> anyhow::Result<BaseHeight> {
    let tip = context.base.get_client().get_tip_height().await?;
    Ok(BaseHeight(tip.0.saturating_sub(context.genesis.parameters.get_finality_depth())))
}
