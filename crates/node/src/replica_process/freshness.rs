//! The rule for every public route: its answer is current, is `unavailable`, or says how old it is.

use std::sync::LazyLock;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::HeaderValue;
use axum::middleware::Next;
use axum::response::{IntoResponse as _, Response};
use tovana_api::route::{self, Route, Visitor};
use tovana_api::{ACCEPT_STALE_HEADER, ApiError, CommitteeQuery, ErrorCode};

use super::{ReplicaContext, ledger_routes};
use crate::NodeKind;

/// A response with this header may be old. Its value names the state that the node has read.
pub const STALE_HEADER: &str = "tovana-stale";
/// Several idle block intervals.
const NEXT_BLOCK_TIMEOUT: Duration = Duration::from_secs(3);

/// What a route needs before it answers.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Requirement {
    /// A recent head. This is the default.
    RecentHead,
    /// A recent head, or the settled ledger. A watcher also answers from an old head, because exits
    /// need that while no quorum is up.
    Ledger,
    /// Like `Ledger`, for an answer that says whether a payment has happened.
    Payment,
    /// The certified header dates the proof, but the settled ledger may have replaced it.
    LedgerProof,
    /// A listed change proves itself, and receipts need it in an outage. An empty page needs a head
    /// as for `Ledger`.
    Committees,
    /// Clients merge the answers of all nodes, so an old one is safer than none.
    AnyHead,
    /// A current base chain, unless the request accepts a stale answer.
    Base,
    /// The handler refuses if the node has a reason to doubt its base chain.
    AnyBase,
    Nothing,
}

fn get_requirement(path: &str) -> Requirement {
    const EXCEPTIONS: &[(Requirement, &[&str])] = &[
        (
            Requirement::Ledger,
            &[
                route::LIST_PENDING_VAULTS.path,
                route::LIST_MEMBERS.path,
                route::LIST_STANDING_WATCHERS.path,
                route::GET_TOTALS.path,
                route::LIST_CLAIMS.path,
            ],
        ),
        (
            Requirement::Payment,
            &[
                route::GET_ACCOUNT.path,
                route::LIST_ACCOUNTS.path,
                route::LIST_WITHDRAWALS.path,
                route::GET_WITHDRAWAL.path,
                route::GET_CONNECTOR_USE.path,
                route::GET_PAYMENT_RECORD.path,
                route::GET_VAULT.path,
            ],
        ),
        (Requirement::LedgerProof, &[route::GET_ACCOUNT_PROOF.path]),
        (Requirement::Committees, &[route::LIST_COMMITTEE_CHANGES.path]),
        (Requirement::AnyHead, &[route::LIST_WATCHER_ACTIONS.path]),
        (
            Requirement::Base,
            &[
                route::GET_BASE_TRANSACTION.path,
                route::LIST_DISPUTES.path,
                route::GET_DISPUTE.path,
                route::LIST_CHANNELS.path,
            ],
        ),
        (Requirement::AnyBase, &[route::GET_ERA.path]),
        (
            Requirement::Nothing,
            &[
                // These never change.
                route::GET_GENESIS.path,
                route::GET_BASE_ADDRESS.path,
                // These have their height or time in the body.
                route::GET_STATUS.path,
                route::GET_BASE_STATUS.path,
                route::GET_SETTLEMENT.path,
                route::GET_PAYMENT_RECORD_PROOF.path,
                // These list only what this node has observed.
                route::LIST_EQUIVOCATIONS.path,
                route::LIST_SIGNER_FAULTS.path,
                // These are commands.
                route::SUBMIT_OPERATION.path,
                route::SUBMIT_CERTIFICATE.path,
                route::REQUEST_DEPOSIT.path,
                route::REQUEST_CONNECTOR.path,
                route::REQUEST_SPARE_CONNECTOR.path,
                route::RELAY_EXIT.path,
                // What is inside the log never changes. The handlers need a recent head for its end,
                // and for `not_found`.
                route::GET_RECEIPT.path,
                route::GET_RECEIPT_BY_NONCE.path,
                route::GET_STATE_PROOF.path,
                route::LIST_HISTORY.path,
                route::STREAM_PAYMENTS.path,
                route::LIST_STATEMENT_ENTRIES.path,
                route::GET_STATEMENT_DIGEST.path,
                route::GET_PAST_BALANCE.path,
                route::FIND_HEADER.path,
                // The handler waits for the base ledger's tip.
                route::LIST_EXIT_POSTS.path,
            ],
        ),
    ];
    let exception = EXCEPTIONS.iter().find(|(_, paths)| paths.contains(&path));
    exception.map_or(Requirement::RecentHead, |(requirement, _)| *requirement)
}

/// The guard's routes have no `MatchedPath` in this process, so the rule matches paths itself.
#[derive(Default)]
struct RouteTable(matchit::Router<(&'static str, Requirement)>);

impl Visitor for RouteTable {
    fn visit_route<Request, Response>(&mut self, route: &Route<Request, Response>) {
        let result = self.0.insert(route.path, (route.path, get_requirement(route.path)));
        result.expect("each route has its own path");
    }
}

static ROUTES: LazyLock<RouteTable> = LazyLock::new(|| {
    let mut table = RouteTable::default();
    route::visit_routes(&mut table);
    table
});

pub(super) async fn enforce_freshness(
    State(context): State<ReplicaContext>,
    mut request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let Ok(matched) = ROUTES.0.at(request.uri().path()) else {
        return Ok(next.run(request).await);
    };
    let (path, requirement) = *matched.value;
    let accepts_stale = request.headers().contains_key(ACCEPT_STALE_HEADER);
    let (replica, is_payment) = (&context.replica, requirement == Requirement::Payment);
    let label = match requirement {
        Requirement::Nothing => None,
        Requirement::RecentHead => replica.wait_for_recent_view().await.map(|_| None)?,
        Requirement::Ledger | Requirement::Payment | Requirement::LedgerProof => {
            if is_payment && !accepts_stale && ledger_routes::lacks_certified_segments(&context) {
                replica.wait_for_recent_view().await?;
            }
            if ledger_routes::has_settled_precedence(&context)?
                && !(is_payment && replica.has_dropped_operations())
            {
                let height = context.guard_status.borrow().settled_position.side_height;
                if is_payment {
                    request =
                        ledger_routes::check_accounts_settled(&context, path, request).await?;
                }
                let response = context.guard.forward_request(request).await.into_response();
                return Ok(add_label(response, format!("source=settlement, height={height}")));
            }
            match requirement {
                Requirement::LedgerProof => None,
                // The body has no height by which a caller could see that it lacks a recent payment.
                _ if path == route::GET_PAYMENT_RECORD.path && !accepts_stale => {
                    check_next_head(&context).await?
                }
                _ => check_head(&context, is_payment).await?,
            }
        }
        Requirement::Committees if is_after_last_change(&context, &request) => {
            check_head(&context, false).await?
        }
        Requirement::Committees | Requirement::AnyHead => {
            (!replica.has_recent_view()).then(|| describe_head(&context))
        }
        Requirement::Base | Requirement::AnyBase => {
            check_base(&context, accepts_stale || requirement == Requirement::AnyBase)?
        }
    };
    Ok(label.into_iter().fold(next.run(request).await, add_label))
}

/// Returns the label of an old head that may answer. A payment also needs an operator to have
/// executed again what a takeover dropped.
async fn check_head(
    context: &ReplicaContext,
    is_payment: bool,
) -> Result<Option<String>, ApiError> {
    let is_recent = context.replica.has_recent_view();
    if context.kind == NodeKind::Watcher && !ledger_routes::is_guard_behind(context) {
        return Ok((!is_recent).then(|| describe_head(context)));
    }
    if is_payment || !is_recent {
        context.replica.wait_for_recent_view().await?;
    }
    Ok(None)
}

/// A block that was proposed after the request follows every block that was final before it.
async fn check_next_head(context: &ReplicaContext) -> Result<Option<String>, ApiError> {
    let label = check_head(context, true).await?;
    if label.is_some() {
        return Ok(label);
    }
    let result =
        tokio::time::timeout(NEXT_BLOCK_TIMEOUT, context.replica.wait_for_next_view()).await;
    Ok(result.is_err().then(|| describe_head(context)))
}

/// The handler refuses a query that does not parse.
fn is_after_last_change(context: &ReplicaContext, request: &Request) -> bool {
    axum::extract::Query::<CommitteeQuery>::try_from_uri(request.uri()).is_ok_and(|query| {
        context.replica.list_committee_changes(query.from_height, 1).is_ok_and(|it| it.is_empty())
    })
}

fn check_base(context: &ReplicaContext, allows_stale: bool) -> Result<Option<String>, ApiError> {
    if context.base.is_synced() && !ledger_routes::is_guard_behind(context) {
        return Ok(None);
    }
    if !allows_stale {
        return Err(ApiError::new(ErrorCode::Unavailable, "the node is behind the base ledger"));
    }
    Ok(Some(format!("source=base, base_height={}", context.base.get_tip_height())))
}

fn describe_head(context: &ReplicaContext) -> String {
    let header = &context.replica.get_view().header;
    format!("source=head, height={}, timestamp_ms={}", header.height, header.timestamp_ms)
}

fn add_label(mut response: Response, label: String) -> Response {
    let value = HeaderValue::try_from(label).expect("a label is ASCII");
    response.headers_mut().insert(STALE_HEADER, value);
    response
}
