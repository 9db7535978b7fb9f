//! An admin route needs a current side ledger, unless it is listed here or its request opts out.

use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::Response;
use tovana_api::ACCEPT_STALE_HEADER;

use crate::Context;
use crate::membership::messages as membership;
use crate::treasury::messages as treasury;

/// A replica that starts, or stalls briefly, gets a block within this time.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);

/// The ledgers or the other nodes check these commands, and some must work without a quorum.
const COMMAND_PATHS: [&str; 6] = [
    membership::CHANGE_PATH,
    membership::APPLICATION_PATH,
    membership::APPROVAL_PATH,
    treasury::PAYMENT_PATH,
    treasury::ACKNOWLEDGEMENT_PATH,
    treasury::KNOWN_PAYMENTS_PATH,
];

pub(super) async fn require_current_head(
    State(context): State<Context>,
    request: Request,
    next: Next,
) -> Result<Response, (StatusCode, String)> {
    if !COMMAND_PATHS.contains(&request.uri().path())
        && !request.headers().contains_key(ACCEPT_STALE_HEADER)
    {
        let wait = context.replica.wait_for_status(|status| status.is_current);
        tokio::time::timeout(CATCH_UP_TIMEOUT, wait).await.map_err(|_| {
            let message = format!(
                "the node is catching up or reaches no quorum, so its side ledger at base height {} \
                 may be old; `tovana status` shows its progress",
                context.replica.get_status().imported_height
            );
            (StatusCode::SERVICE_UNAVAILABLE, message)
        })?;
    }
    Ok(next.run(request).await)
}
