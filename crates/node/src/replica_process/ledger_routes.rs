//! Chooses between the replica's head and the guard's settled ledger, for reads that have no proof.

use std::time::Duration;

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::extract::Request;
use tovana_api::{ApiError, ErrorCode, MAX_REQUEST_BYTES, route};
use tovana_ledger::Queries;
use tovana_ledger::schedule::{Mode, get_progress};
use tovana_protocol::Address;
use tovana_replica::LedgerSource;

use super::ReplicaContext;
use crate::link::messages::{FindUnsettledAccount, SettledPrecedence};
use crate::query;

/// A replica that starts gets a block within this time, unless it reaches no quorum.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) fn build_routes(context: &ReplicaContext) -> Router {
    let source = LedgerSource::from_replica(context.replica.clone());
    tovana_replica::build_router(context.replica.clone()).merge(query::build_routes(source))
}

/// With no quorum, a user learns the nonce for a forced exit from the guard's settled ledger.
pub(super) fn has_settled_precedence(context: &ReplicaContext) -> Result<bool, ApiError> {
    Ok(has_no_quorum(context) || is_head_provisional(context)?)
}

/// Whether a certificate or a checkpoint proves a longer log than the head and the settled ledger
/// have. Forced progress ignores that log.
pub(super) fn lacks_certified_segments(context: &ReplicaContext) -> bool {
    let (replica, status) = (&context.replica, context.guard_status.borrow());
    let head_count = replica.get_view().header.segment_count;
    let own_count = head_count.max(status.settled_position.log.get_leaf_count());
    !matches!(status.precedence, SettledPrecedence::UntilImported(_))
        && own_count < replica.count_certified_segments().max(status.pending_segment_count)
}

fn has_no_quorum(context: &ReplicaContext) -> bool {
    let (replica, status) = (&context.replica, context.guard_status.borrow());
    let is_settled_newer = match status.precedence {
        SettledPrecedence::Never => false,
        SettledPrecedence::UntilSynced => {
            let head_count = replica.get_view().header.segment_count;
            let settled_count = status.settled_position.log.get_leaf_count();
            // Operators issue receipts before the first checkpoint after an outage is final.
            replica.is_stalled(QUORUM_TIMEOUT)
                && (head_count < settled_count
                    || (head_count == settled_count && !replica.is_synced()))
        }
        SettledPrecedence::UntilImported(height) => {
            replica.get_view().state.get_imported_height() < height
        }
    };
    is_settled_newer && replica.has_recovered_journal()
}

/// During forced progress, the head imports base blocks in log order, which the resumption replaces
/// with settlement's. Fails if the settled ledger cannot answer either.
fn is_head_provisional(context: &ReplicaContext) -> Result<bool, ApiError> {
    let is_provisional = get_progress(&context.replica.get_view().state).mode != Mode::Normal;
    if is_provisional && is_guard_behind(context) {
        return Err(ApiError::new(ErrorCode::Unavailable, "settlement is catching up"));
    }
    Ok(is_provisional)
}

pub(super) fn is_guard_behind(context: &ReplicaContext) -> bool {
    context.guard_status.borrow().stored_segment_count.is_none()
}

/// Whether the head lacks a checkpoint that was pending when this process started, and still is.
/// Later ones do not count, or a quorum that withholds its blocks could block every exit.
fn lacks_pending_checkpoint(context: &ReplicaContext) -> bool {
    let head_count = context.replica.get_view().header.segment_count;
    let status = context.guard_status.borrow();
    let stored_count = status.stored_segment_count.min(context.first_stored_count.get().copied());
    stored_count > Some(head_count.max(status.settled_position.log.get_leaf_count()))
}

/// Fails if an account in the path or the body may have a logged action that is going to settle. An
/// exit of its settled balance would take the funds of that action's receipt. A query for a
/// balance also fails if a logged credit is going to settle.
pub(super) async fn check_accounts_settled(
    context: &ReplicaContext,
    path: &str,
    request: Request,
) -> Result<Request, ApiError> {
    if lacks_pending_checkpoint(context) {
        let message = "this node has not executed a checkpoint that is yet to settle";
        return Err(ApiError::new(ErrorCode::Unavailable, message));
    }
    let (parts, body) = request.into_parts();
    let body = (to_bytes(body, MAX_REQUEST_BYTES).await)
        .map_err(|error| ApiError::new(ErrorCode::RequestTooLarge, error))?;
    // The guard refuses what does not parse.
    let mut addresses: Vec<Address> = serde_json::from_slice(&body).unwrap_or_default();
    addresses.extend(parts.uri.path().split('/').filter_map(|it| it.parse::<Address>().ok()));
    let view = context.replica.get_view();
    let accounts = addresses.into_iter().map(|it| (it, view.state.get_account(&it))).collect();
    drop(view);
    let includes_credits = [route::GET_ACCOUNT.path, route::LIST_ACCOUNTS.path].contains(&path);
    let message = match context
        .guard
        .call(&FindUnsettledAccount { accounts, includes_credits })
        .await
    {
        Ok(None) => return Ok(Request::from_parts(parts, Body::from(body))),
        Ok(Some(address)) => format!(
            "{address} has operations with receipts that have not settled; retry once the last checkpoint has"
        ),
        Err(error) => format!("{error:#}"),
    };
    Err(ApiError::new(ErrorCode::Unavailable, message))
}
