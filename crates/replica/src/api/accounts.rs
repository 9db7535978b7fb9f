//! Balances, history and incoming payments.

use std::time::Duration;

use axum::Extension;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::IntoResponse;
use axum::response::sse::{Event, KeepAlive, Sse};
use futures::{StreamExt as _, TryStreamExt, stream};
use tovana_api::server::{ApiResult, Json, Path, Query};
use tovana_api::{
    Account, ApiError, CustodyRequest, DEFAULT_PAGE_ENTRIES, ErrorCode, HistoryEntry, HistoryPage,
    HistoryQuery, MAX_LISTED_ACCOUNTS, MAX_PAGE_ENTRIES, PaymentQuery, PaymentRecord,
    ReceiptResponse,
};
use tovana_http_server::BodyOverhead;
use tovana_ledger::Queries;
use tovana_protocol::{Address, Digest, MAX_SEGMENT_OPERATIONS, Operation, Receipt};

use super::LedgerSource;
use super::event_id::EventId;
use crate::chain::Chain;
use crate::client_pools::{ARCHIVE_READS, HISTORY_PAGES, LOOKUPS, STREAM_PAGES};
use crate::payment_waiters::PaymentWaiter;
use crate::segment::Position;
use crate::store::{Direction, Index};
use crate::{Replica, StoreError, SubmitError, View};

/// Each stream holds this many receipts in memory at most.
const STREAM_PAGE_ENTRIES: usize = 32;
/// The size of such a page. The server's byte budget thus limits the streams, and closes those of
/// the source that has the most. A limit on their number would let one client take all.
const STREAM_OVERHEAD: BodyOverhead = BodyOverhead(256 * 1024);
/// A segment becomes irrevocable with no new view.
const REVOCABLE_POLL_INTERVAL: Duration = Duration::from_millis(500);

pub async fn get_account(
    State(source): State<LedgerSource>,
    Path(address): Path<Address>,
) -> ApiResult<Account> {
    Ok(Json(build_account_reader(&source)?(address)))
}

pub async fn list_accounts(
    State(source): State<LedgerSource>,
    Json(addresses): Json<Vec<Address>>,
) -> ApiResult<Vec<Account>> {
    let count = addresses.len();
    if count > MAX_LISTED_ACCOUNTS {
        let message = format!("request has {count} addresses; the limit is {MAX_LISTED_ACCOUNTS}");
        return Err(ApiError::new(ErrorCode::RequestTooLarge, message));
    }
    Ok(Json(addresses.into_iter().map(build_account_reader(&source)?).collect()))
}

pub async fn get_payment_record(
    State(source): State<LedgerSource>,
    Path((sender, key)): Path<(Address, Digest)>,
) -> ApiResult<Option<PaymentRecord>> {
    Ok(Json(source.get_ledger()?.0.get_payment_record(sender, key)))
}

/// Returns a function that reads accounts from one version of the current ledger.
fn build_account_reader(source: &LedgerSource) -> Result<impl Fn(Address) -> Account, ApiError> {
    let (ledger, height) = source.get_ledger()?;
    Ok(move |address| {
        let tovana_ledger::Account { balance, nonce } = ledger.get_account(&address);
        Account { address, balance, nonce, height }
    })
}

pub async fn get_receipt(
    State(replica): State<Replica>,
    Path((sender, nonce)): Path<(Address, u64)>,
    request: Option<CustodyRequest>,
) -> ApiResult<ReceiptResponse> {
    let find = move |chain: &Chain, index: &Index, view: &View| {
        let Some(position) = index.find_nonce(&sender, nonce, view.get_end_position())? else {
            return Ok(None);
        };
        let is_match =
            matches!(chain.read_operation(position)?, Operation::Signed(it) if it.sender == sender);
        Ok(is_match.then_some(position))
    };
    let message = format!("the log has no action by {sender} with nonce {nonce}");
    let is_old = move |_: &Chain, index: &Index, view: &View| {
        index.may_read_archive(&sender, nonce, view.get_end_position())
    };
    let is_old = replica.chain.read_index(&LOOKUPS, is_old).await?;
    let pool = if is_old { &ARCHIVE_READS } else { &LOOKUPS };
    let position = replica.find_in_log(|| replica.chain.read_index(pool, find), message).await?;
    let receipt = replica.chain.build_receipt(&LOOKUPS, position).await?;
    Ok(Json(replica.release_receipt(receipt, request.as_ref()).await?))
}

pub async fn list_history(
    State(replica): State<Replica>,
    Path(address): Path<Address>,
    Query(query): Query<HistoryQuery>,
) -> ApiResult<HistoryPage> {
    let limit = query.limit.unwrap_or(DEFAULT_PAGE_ENTRIES);
    if !(1..=MAX_PAGE_ENTRIES).contains(&limit) {
        let message = format!("limit is {limit}; expected 1 to {MAX_PAGE_ENTRIES}");
        return Err(ApiError::new(ErrorCode::MalformedRequest, message));
    }
    // No later block changes a page that ends inside the log.
    let end_position = replica.get_view().get_end_position();
    if query.before.is_none_or(|before| before > end_position.0) {
        replica.wait_for_recent_view().await?;
    }
    let read = move |chain: &Chain, index: &Index, view: &View| {
        chain.check_headers()?;
        let end = view.get_end_position().0.min(query.before.unwrap_or(u64::MAX));
        chain.check_irrevocable(view, end.div_ceil(MAX_SEGMENT_OPERATIONS as u64))?;
        read_history(chain, index, &address, end, limit)
    };
    Ok(Json(replica.chain.read_index(&HISTORY_PAGES, read).await?))
}

fn read_history(
    chain: &Chain,
    index: &Index,
    address: &Address,
    end: u64,
    limit: usize,
) -> Result<HistoryPage, StoreError> {
    let list_newest =
        |direction| index.list_newest_positions(address, direction, end).take(limit + 1);
    let positions = list_newest(Direction::Sent).chain(list_newest(Direction::Received));
    let mut positions: Vec<Position> = positions.collect::<Result<_, _>>()?;
    positions.sort_unstable_by(|left, right| right.cmp(left));
    positions.dedup();
    let next_before = (positions.len() > limit).then(|| positions[limit - 1].0);
    positions.truncate(limit);
    let mut entries = Vec::new();
    for run in positions.chunk_by(|a, b| a.get_segment_index() == b.get_segment_index()) {
        let segment_index = run[0].get_segment_index();
        let missing = StoreError::Missing { kind: "header of segment", index: segment_index };
        let header = chain.log.list_headers(segment_index).next().ok_or(missing)??.certified.header;
        for (position, operation) in run.iter().zip(chain.read_operations(run)?) {
            let directions = [Direction::Sent, Direction::Received];
            if directions
                .into_iter()
                .any(|direction| involves_account(&operation, address, direction))
            {
                entries.push(HistoryEntry {
                    position: position.0,
                    id: operation.compute_id(),
                    height: header.height,
                    timestamp_ms: header.timestamp_ms,
                    operation,
                });
            }
        }
    }
    Ok(HistoryPage { entries, next_before })
}

/// The index knows only a prefix of each address.
fn involves_account(operation: &Operation, address: &Address, direction: Direction) -> bool {
    match (operation, direction) {
        (Operation::Signed(signed), Direction::Sent) => signed.sender == *address,
        (Operation::SkipAction(signed), Direction::Sent) => signed.sender == *address,
        (Operation::Signed(signed), Direction::Received) => {
            signed.action.get_transfer().is_some_and(|(it, _)| it == *address)
        }
        _ => false,
    }
}

pub async fn stream_payments(
    State(replica): State<Replica>,
    Path(address): Path<Address>,
    Query(query): Query<PaymentQuery>,
    request: Option<CustodyRequest>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, ApiError> {
    let last_id = headers.get("last-event-id").map(EventId::parse_header).transpose()?;
    let takeovers = replica.chain.list_takeover_headers();
    let start = match (last_id, query.after) {
        (Some(id), _) => id.check_takeovers(&takeovers).map(|()| id.start)?,
        (None, Some(position)) => position.saturating_add(1),
        (None, None) => replica.wait_for_recent_view().await?.get_end_position().0,
    };
    let id = EventId { start, takeover_count: takeovers.len() };
    // A client that reconnects with neither an id nor `after` would miss the payments in between.
    let first_event = (last_id.is_none() && query.after.is_none())
        .then(|| Ok(Event::default().id(id.to_string())));
    let waiter = PaymentWaiter::register(&replica.chain, address);
    let unread_end = replica.get_view().get_end_position().0;
    let reader = PaymentReader { replica: replica.clone(), address, waiter, id, unread_end };
    let pages = stream::try_unfold(reader, async |mut reader| {
        let payments = reader.read_page().await?;
        Ok::<_, ApiError>(payments.map(|payments| (stream::iter(payments).map(Ok), reader)))
    });
    let events = pages.try_flatten().and_then(move |(position, receipt)| {
        let id = EventId { start: position.0 + 1, ..id };
        build_payment_event(replica.clone(), request.clone(), id, receipt)
    });
    let events = stream::iter(first_event).chain(events);
    Ok((Extension(STREAM_OVERHEAD), Sse::new(events).keep_alive(KeepAlive::default())))
}

struct PaymentReader {
    replica: Replica,
    address: Address,
    waiter: PaymentWaiter,
    id: EventId,
    /// `waiter` reports any payment from this position on.
    unread_end: u64,
}

impl PaymentReader {
    /// Returns `None` after a takeover, so that the client's id is checked when it reconnects.
    async fn read_page(&mut self) -> Result<Option<Vec<(Position, Receipt)>>, StoreError> {
        let (chain, takeover_count) = (&self.replica.chain, self.id.takeover_count);
        let is_same_log = || chain.list_takeover_headers().len() == takeover_count;
        while self.id.start >= self.unread_end {
            if !is_same_log() {
                return Ok(None);
            }
            self.waiter.wait_for_change().await;
            self.unread_end = chain.get_view().get_end_position().0;
        }
        let payments;
        (payments, self.id.start) =
            read_payments(&self.replica, self.address, self.id.start).await?;
        Ok(is_same_log().then_some(payments))
    }
}

/// The stream pauses for as long as `receipt` has no custody.
async fn build_payment_event(
    replica: Replica,
    request: Option<CustodyRequest>,
    id: EventId,
    receipt: Receipt,
) -> Result<Event, ApiError> {
    let response = loop {
        match replica.release_receipt(receipt.clone(), request.as_ref()).await {
            Err(SubmitError::NoCustody(_)) => {}
            result => break result?,
        }
    };
    let event = Event::default().id(id.to_string()).json_data(response);
    event.map_err(|error| ApiError::new(ErrorCode::Internal, error))
}

/// Waits until the log reaches `start`. Returns a page of payments, and the start of the next page.
async fn read_payments(
    replica: &Replica,
    address: Address,
    start: u64,
) -> Result<(Vec<(Position, Receipt)>, u64), StoreError> {
    let get_end = |chain: &Chain, view: &View| {
        chain.count_irrevocable_segments(view).map(|count| Position::new(count, 0).0)
    };
    let has_start = |view: &View| view.get_end_position().0 > start;
    while get_end(&replica.chain, &*replica.wait_for_view(has_start).await)? <= start {
        tokio::time::sleep(REVOCABLE_POLL_INTERVAL).await;
    }
    let read_page = move |chain: &Chain, index: &Index, view: &View| {
        let end = get_end(chain, view)?.max(start);
        let positions = index.list_positions(&address, Direction::Received, start..end);
        let positions: Vec<_> = positions.take(STREAM_PAGE_ENTRIES).collect::<Result<_, _>>()?;
        let next_start =
            positions.get(STREAM_PAGE_ENTRIES - 1).map_or(end, |last: &Position| last.0 + 1);
        let receipts = chain.build_receipts(&positions)?;
        let payments = (positions.into_iter().zip(receipts))
            .filter(|(_, it)| involves_account(&it.operation, &address, Direction::Received));
        Ok((payments.collect(), next_start))
    };
    let archived_count = replica.chain.log.count_archived_segments();
    let pool = STREAM_PAGES.select_for_position(Position(start), archived_count);
    replica.chain.read_index(pool, read_page).await
}
