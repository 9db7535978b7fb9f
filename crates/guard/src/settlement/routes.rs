//! The public status of settlement.

use axum::Router;
use axum::extract::State;
use axum::routing::get;
use tovana_api::server::Json;
use tovana_api::{PendingCheckpoint, SettlementStatus, route};
use tovana_ledger::Queries;
use tovana_ledger::schedule::{Availability, Mode};

use crate::Guard;

pub(super) fn build_routes(guard: &Guard) -> Router {
    Router::new().route(route::GET_SETTLEMENT.path, get(get_status)).with_state(guard.clone())
}

async fn get_status(State(guard): State<Guard>) -> Json<SettlementStatus> {
    let view = guard.settlement.get_view();
    let checkpoints = view.list_pending_checkpoints().map(|checkpoint| PendingCheckpoint {
        index: checkpoint.index,
        height: checkpoint.height,
        window_end: checkpoint.get_window_end(&guard.genesis.parameters),
        segment_count: checkpoint.segment_count,
        log_root: checkpoint.log_root,
        missing_segment_count: match checkpoint.availability {
            Availability::NotDemanded => None,
            Availability::Demanded { missing_count } => Some(missing_count),
            Availability::Posted => Some(0),
        },
        is_stored: guard.settlement.data.is_stored(&checkpoint),
    });
    Json(SettlementStatus {
        height: view.height,
        digest: view.digest,
        segment_count: view.progress.segment_count,
        imported_height: view.ledger.get_imported_height(),
        is_forced: view.progress.mode != Mode::Normal,
        pending_checkpoints: checkpoints.collect(),
    })
}
