//! The routes of statements.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::routing::get;
use tokio::time::timeout;
use tovana_api::server::{ApiResult, Json, Path, Query};
use tovana_api::{
    ApiError, BalanceQuery, CURSORS_PER_SEGMENT, ErrorCode, HeaderQuery, StatementDigest,
    StatementPage, StatementQuery, route,
};
use tovana_protocol::{Address, Amount, CertifiedHeader};

use crate::chain::Chain;
use crate::client_pools::STATEMENT_PAGES;
use crate::store::Index;
use crate::{Replica, StoreError, View, get_unix_time_ms, statements};

const WAIT_TIMEOUT: Duration = Duration::from_secs(3);

pub fn build_router() -> Router<Replica> {
    Router::new()
        .route(route::LIST_STATEMENT_ENTRIES.path, get(list_entries))
        .route(route::GET_STATEMENT_DIGEST.path, get(get_digest))
        .route(route::GET_PAST_BALANCE.path, get(get_balance))
        .route(route::FIND_HEADER.path, get(find_header))
}

async fn list_entries(
    State(replica): State<Replica>,
    Query(query): Query<StatementQuery>,
) -> ApiResult<StatementPage> {
    let end = match query.end {
        Some(end) => end,
        None => replica.wait_for_recent_view().await?.header.segment_count * CURSORS_PER_SEGMENT,
    };
    read_at_cursor(&replica.chain, end, move |chain, index, _| {
        statements::read_page(chain, index, &query, end)
    })
    .await
}

async fn get_digest(
    state: State<Replica>,
    query: Query<StatementQuery>,
) -> ApiResult<StatementDigest> {
    Ok(Json(list_entries(state, query).await?.0.compute_digest()))
}

async fn get_balance(
    State(replica): State<Replica>,
    Path(address): Path<Address>,
    Query(BalanceQuery { cursor }): Query<BalanceQuery>,
) -> ApiResult<Amount> {
    let read = move |chain: &Chain, index: &Index, view: &View| {
        statements::read_balance(chain, index, view, address, cursor)
    };
    read_at_cursor(&replica.chain, cursor, read).await
}

async fn find_header(
    State(replica): State<Replica>,
    Query(HeaderQuery { before_ms }): Query<HeaderQuery>,
) -> ApiResult<Option<CertifiedHeader>> {
    let before_ms = before_ms.unwrap_or(u64::MAX);
    // Only a later block shows that a past period has no further one.
    let min_timestamp_ms = if before_ms <= get_unix_time_ms() {
        before_ms
    } else {
        replica.wait_for_recent_view().await?.header.timestamp_ms
    };
    let is_complete = |view: &View| view.header.timestamp_ms >= min_timestamp_ms;
    timeout(WAIT_TIMEOUT, replica.wait_for_view(is_complete)).await.map_err(|_| {
        let message = format!("this node has no block from {before_ms} ms or later");
        ApiError::new(ErrorCode::Unavailable, message)
    })?;
    let read = move |chain: &Chain, _: &Index, view: &View| {
        let found = statements::find_header(chain, view, before_ms)?;
        // The answer depends on the time of the next block too.
        let segment_count = found.as_ref().map_or(0, |it| it.header.segment_count);
        chain.check_irrevocable(view, segment_count + 1).map(|()| found)
    };
    read_at_cursor(&replica.chain, 0, read).await
}

/// Runs `read` with a view that reaches `cursor`, once the statements cover that view.
async fn read_at_cursor<T: Send + 'static>(
    chain: &Arc<Chain>,
    cursor: u64,
    read: impl FnOnce(&Chain, &Index, &View) -> Result<T, StoreError> + Send + 'static,
) -> ApiResult<T> {
    let segment_count = cursor.div_ceil(CURSORS_PER_SEGMENT);
    let wait_for_entries = async {
        let view = chain.wait_for_view(|view| view.header.segment_count >= segment_count).await;
        chain.statements.wait_for_count(view.header.segment_count).await;
        view
    };
    let view = timeout(WAIT_TIMEOUT, wait_for_entries).await.map_err(|_| {
        let (count, total) = (chain.statements.get_count(), chain.get_view().header.segment_count);
        let message = format!(
            "cursor {cursor} needs {segment_count} segments; this node has {total}, and the \
             statements of {count}"
        );
        ApiError::new(ErrorCode::Unavailable, message)
    })?;
    let read = move |chain: &Chain, index: &Index, _: &View| {
        chain.check_headers()?;
        chain.check_irrevocable(&view, segment_count)?;
        // The index may have been replaced meanwhile.
        chain.statements.check_count(view.header.segment_count)?;
        read(chain, index, &view)
    };
    Ok(Json(chain.read_index(&STATEMENT_PAGES, read).await?))
}
