//! Checks the parameters of each request, and passes it to the gateway.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::routing::{get, post, put};
use axum::{Extension, Router};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::time::timeout;
use tovana_api::ErrorCode;
use tovana_api::route::Route;
use tovana_api::server::{Json, Path, Query};

use super::GatewayState;
use super::route::*;
use crate::Gateway;
use crate::customers::Customer;
use crate::error::{Error, Result};
use crate::events::Event;
use crate::joint::{Exchange, ExchangeResult, Proposal};
use crate::payments::{ATTEMPT_TIMEOUT, BaseAddress, Order, Payment, PaymentKind};
use crate::reconciliation::{Day, Reconciliation, ReconciliationEntry};
use crate::tokens::Token;

const MAX_ID_BYTES: usize = 255;
/// The time after [`ATTEMPT_TIMEOUT`] for reading the open payment, before the answer is an error.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_WAIT_SECONDS: u64 = 60;
const DEFAULT_PAGE_LENGTH: u32 = 100;
const MAX_PAGE_LENGTH: u32 = 1_000;

type JsonResult<T> = Result<Json<T>>;

/// A caller's identifier. It is ASCII, so no two that differ look the same.
#[derive(Deserialize)]
#[serde(try_from = "String")]
pub struct Id(String);

impl TryFrom<String> for Id {
    type Error = String;

    fn try_from(text: String) -> std::result::Result<Self, String> {
        if text.len() > MAX_ID_BYTES || !text.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(format!(
                "id is {text:.80?}; expected up to {MAX_ID_BYTES} printable ASCII characters with no space"
            ));
        }
        Ok(Self(text))
    }
}

/// Returns the four routes of one kind of payment. `GET` has the path of `PUT`.
pub fn build_payment_router<Body: DeserializeOwned + Into<Order> + Send + 'static>(
    kind: PaymentKind,
    put_route: &Route<Body, Payment>,
    cancel_route: &Route<(), Payment>,
    list_route: &Route<PaymentQuery, Page<Payment>>,
) -> Router<Arc<Gateway>> {
    let kind_routes = Router::new()
        .route(put_route.path, put(put_payment::<Body>).get(get_payment))
        .route(cancel_route.path, post(cancel_payment))
        .route(list_route.path, get(list_payments));
    kind_routes.layer(Extension(kind))
}

async fn put_payment<Body: Into<Order>>(
    State(gateway): GatewayState,
    Extension(token): Extension<Token>,
    Path(Id(id)): Path<Id>,
    Json(body): Json<Body>,
) -> JsonResult<Payment> {
    run_detached(gateway.put_payment(token, id, body.into())).await
}

async fn get_payment(
    State(gateway): GatewayState,
    Extension(token): Extension<Token>,
    Extension(kind): Extension<PaymentKind>,
    Path(Id(id)): Path<Id>,
    Query(WaitQuery { wait_seconds }): Query<WaitQuery>,
) -> JsonResult<Payment> {
    if wait_seconds > MAX_WAIT_SECONDS {
        let message = format!("wait_seconds is {wait_seconds}; the limit is {MAX_WAIT_SECONDS}");
        return Err(Error::from_malformed(message));
    }
    gateway.get_payment(token, kind, &id, Duration::from_secs(wait_seconds)).await.map(Json)
}

async fn cancel_payment(
    State(gateway): GatewayState,
    Extension(token): Extension<Token>,
    Extension(kind): Extension<PaymentKind>,
    Path(Id(id)): Path<Id>,
) -> JsonResult<Payment> {
    run_detached(gateway.cancel_payment(token, kind, id)).await
}

async fn list_payments(
    State(gateway): GatewayState,
    Extension(kind): Extension<PaymentKind>,
    Query(PaymentQuery { state, cursor, limit }): Query<PaymentQuery>,
) -> JsonResult<Page<Payment>> {
    let (before, limit) = (cursor.unwrap_or(u64::MAX), check_limit(limit)?);
    Ok(build_page(gateway.store.list_payments(kind, state, before, limit + 1).await?, limit))
}

pub async fn get_account(State(gateway): GatewayState) -> JsonResult<Account> {
    let account = gateway.get_client().get_account(gateway.get_address()).await?;
    let base_address = BaseAddress(gateway.get_wallet().get_base_key().get_output_key());
    Ok(Json(Account { address: account.address, base_address, balance: account.balance }))
}

pub async fn get_proposal(
    State(gateway): GatewayState,
    Path(Id(id)): Path<Id>,
) -> JsonResult<Proposal> {
    gateway.get_proposal(&id).await.map(Json)
}

pub async fn exchange_approval(
    State(gateway): GatewayState,
    Extension(token): Extension<Token>,
    Path(Id(id)): Path<Id>,
    Json(exchange): Json<Exchange>,
) -> JsonResult<ExchangeResult> {
    gateway.exchange_approval(token, &id, exchange).await.map(Json)
}

pub async fn put_customer(
    State(gateway): GatewayState,
    Path(Id(id)): Path<Id>,
) -> JsonResult<Customer> {
    gateway.put_customer(id).await.map(Json)
}

pub async fn get_customer(
    State(gateway): GatewayState,
    Path(Id(id)): Path<Id>,
) -> JsonResult<Customer> {
    gateway.get_customer(id).await.map(Json)
}

pub async fn list_customers(
    State(gateway): GatewayState,
    Query(PageQuery { cursor, limit }): Query<PageQuery>,
) -> JsonResult<Page<Customer>> {
    let (before, limit) = (cursor.unwrap_or(u64::MAX), check_limit(limit)?);
    Ok(build_page(gateway.store.list_customers(before, limit + 1).await?, limit))
}

pub async fn list_events(
    State(gateway): GatewayState,
    Query(PageQuery { cursor, limit }): Query<PageQuery>,
) -> JsonResult<Page<Event>> {
    let items = gateway.store.list_events(cursor.unwrap_or_default(), check_limit(limit)?).await?;
    Ok(Json(Page { next_cursor: items.last().map(|event| event.cursor), items }))
}

pub async fn replay_events(
    State(gateway): GatewayState,
    Json(Replay { cursor }): Json<Replay>,
) -> JsonResult<ReplayResult> {
    if gateway.webhook.is_none() {
        return Err(Error::new(ErrorCode::InvalidOperation, "the gateway has no --webhook-url"));
    }
    Ok(Json(ReplayResult { event_count: gateway.store.replay_events(cursor).await? }))
}

pub async fn get_reconciliation(
    State(gateway): GatewayState,
    Path(day): Path<Day>,
) -> JsonResult<Reconciliation> {
    gateway.reconcile_day(&day).await.map(Json)
}

pub async fn list_reconciliation_entries(
    State(gateway): GatewayState,
    Path(day): Path<Day>,
    Query(CursorQuery { cursor }): Query<CursorQuery>,
) -> JsonResult<Page<ReconciliationEntry>> {
    let (items, next_cursor) = gateway.list_day_entries(&day, cursor.unwrap_or_default()).await?;
    Ok(Json(Page { items, next_cursor }))
}

/// A stored payment must get its driver even if the caller closes the connection.
async fn run_detached(
    task: impl Future<Output = Result<Payment>> + Send + 'static,
) -> JsonResult<Payment> {
    let result = timeout(ATTEMPT_TIMEOUT + ANSWER_TIMEOUT, tokio::spawn(task)).await;
    let message =
        "the nodes have not answered in time, and the request may still take effect; repeat it";
    let result = result.map_err(|_| Error::new(ErrorCode::Unavailable, message))?;
    result.map_err(|error| Error::new(ErrorCode::Internal, error))?.map(Json)
}

fn check_limit(limit: Option<u32>) -> Result<u32> {
    match limit.unwrap_or(DEFAULT_PAGE_LENGTH) {
        limit @ 1..=MAX_PAGE_LENGTH => Ok(limit),
        limit => Err(Error::from_malformed(format_args!(
            "limit is {limit}; expected 1 to {MAX_PAGE_LENGTH}"
        ))),
    }
}

/// `rows` has the position of each item, and one more item than `limit` if another page follows.
fn build_page<T>(mut rows: Vec<(u64, T)>, limit: u32) -> Json<Page<T>> {
    let has_more = rows.len() > limit as usize;
    rows.truncate(limit as usize);
    let next_cursor = rows.last().filter(|_| has_more).map(|(position, _)| *position);
    Json(Page { items: rows.into_iter().map(|(_, item)| item).collect(), next_cursor })
}
