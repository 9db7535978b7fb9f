//! The router, and the authentication in front of it.

mod client;
mod handlers;
mod route;

use std::sync::Arc;

use axum::Router;
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::header::{AUTHORIZATION, CONTENT_TYPE};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse as _, Response};
use axum::routing::{get, post, put};
use tovana_api::route::OPENAPI_PATH;
use tovana_api::server::{Json, finish_router};

pub use self::client::build_http_client;
use self::handlers::build_payment_router;
use self::route::*;
use crate::Gateway;
use crate::error::{Code, Error, Result};
use crate::payments::PaymentKind;
use crate::tokens::Token;

/// Enough for the longest batch with the longest references.
const MAX_BATCH_BYTES: usize = 8 << 20;
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

type GatewayState = State<Arc<Gateway>>;

pub fn build_router(gateway: Arc<Gateway>) -> Router {
    use PaymentKind::{Batch, Deposit, Link, Payment, Withdrawal};
    let get_metrics = async |State(gateway): GatewayState| {
        gateway.encode_metrics().await.map(|text| ([(CONTENT_TYPE, OPEN_METRICS)], text))
    };
    let get_readiness =
        async |State(gateway): GatewayState| gateway.monitor.get_readiness().map(|()| "ready\n");
    let batches = build_payment_router(Batch, &PUT_BATCH, &CANCEL_BATCH, &LIST_BATCHES);
    let router = Router::new()
        .merge(build_payment_router(Payment, &PUT_PAYMENT, &CANCEL_PAYMENT, &LIST_PAYMENTS))
        .merge(batches.layer(DefaultBodyLimit::max(MAX_BATCH_BYTES)))
        .merge(build_payment_router(
            Withdrawal,
            &PUT_WITHDRAWAL,
            &CANCEL_WITHDRAWAL,
            &LIST_WITHDRAWALS,
        ))
        .merge(build_payment_router(Deposit, &PUT_DEPOSIT, &CANCEL_DEPOSIT, &LIST_DEPOSITS))
        .merge(build_payment_router(Link, &PUT_LINK, &CANCEL_LINK, &LIST_LINKS))
        .route(GET_ACCOUNT.path, get(handlers::get_account))
        .route(PUT_CUSTOMER.path, put(handlers::put_customer).get(handlers::get_customer))
        .route(GET_PROPOSAL.path, get(handlers::get_proposal).post(handlers::exchange_approval))
        .route(LIST_CUSTOMERS.path, get(handlers::list_customers))
        .route(LIST_EVENTS.path, get(handlers::list_events))
        .route(REPLAY_EVENTS.path, post(handlers::replay_events))
        .route(GET_RECONCILIATION.path, get(handlers::get_reconciliation))
        .route(LIST_RECONCILIATION_ENTRIES.path, get(handlers::list_reconciliation_entries))
        .route("/metrics", get(get_metrics))
        .route_layer(from_fn_with_state(gateway.clone(), run_authorized))
        // Only the routes from here on need no token.
        .route(OPENAPI_PATH, get(async || Json(build_openapi_document())))
        .route("/health", get(async || "ok\n"))
        .route("/ready", get(get_readiness));
    finish_router(router.with_state(gateway))
}

/// It runs before any body is read.
async fn run_authorized(
    State(gateway): GatewayState,
    mut request: Request,
    next: Next,
) -> Response {
    let response = match authorize_request(&gateway, &request) {
        Ok(token) => {
            request.extensions_mut().insert(token);
            next.run(request).await
        }
        Err(error) => error.into_response(),
    };
    gateway.monitor.record_response(response.status().as_u16());
    response
}

fn authorize_request(gateway: &Gateway, request: &Request) -> Result<Token> {
    let header = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    let credentials = header.and_then(|text| text.split_once(' '));
    let token = credentials.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("Bearer"));
    let token =
        token.and_then(|(_, text)| gateway.tokens.find_token(text.trim())).ok_or_else(|| {
            let message =
                "expected the header `Authorization: Bearer TOKEN`, with a token of the token file";
            Error::new(Code::Unauthorized, message)
        })?;
    if token.is_read_only && !request.method().is_safe() {
        let message = format!("the method is {}, and the token has access=read", request.method());
        return Err(Error::new(Code::Forbidden, message));
    }
    Ok(token)
}
