//! What the HTTP routes share: their state, their errors and package submission.

use std::fmt::Display;
use std::net::IpAddr;
use std::sync::Arc;

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bitcoin::Transaction;
use parking_lot::RwLock;
use tokio::sync::watch;
use tovana_base_client::TIP_HEIGHT_HEADER;
use tovana_http_server::{ConnectionMeter, FairSemaphore};

use super::feed::Feed;
use crate::ledger::attach_txids;
use crate::ledger::candidate::VerifiedPackage;
use crate::{FinalityKey, Ledger, Rejection};

/// A package of 20 full transactions, as hex.
pub(super) const MAX_BODY_BYTES: usize = 16 << 20;
/// Further submissions wait, and their sources take turns.
const MAX_CONCURRENT_SUBMISSIONS: usize = 64;
/// Further reads wait. One may hold a whole block in memory.
const MAX_CONCURRENT_QUERIES: usize = 16;

pub(super) type Connection = Extension<Arc<ConnectionMeter>>;

#[derive(Debug, thiserror::Error)]
pub(super) enum HttpError {
    #[error("{0}")]
    BadRequest(String),
    #[error("{0} not found")]
    NotFound(String),
    #[error("the base ledger is stopping")]
    Unavailable,
}

impl HttpError {
    pub fn from_display(error: impl Display) -> Self {
        Self::BadRequest(error.to_string())
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        let status = match self {
            Self::BadRequest(_) => StatusCode::BAD_REQUEST,
            Self::NotFound(_) => StatusCode::NOT_FOUND,
            Self::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        };
        (status, self.to_string()).into_response()
    }
}

#[derive(Clone)]
pub(super) struct PublicState {
    pub ledger: Arc<RwLock<Ledger>>,
    pub feed: watch::Receiver<Feed>,
    pub finality_key: FinalityKey,
    submissions: Arc<FairSemaphore>,
    queries: Arc<FairSemaphore>,
    /// Declared last, so that it drops after the ledger has released its files.
    _user: watch::Receiver<()>,
}

impl PublicState {
    pub fn new(
        ledger: Arc<RwLock<Ledger>>,
        feed: watch::Receiver<Feed>,
        finality_key: FinalityKey,
        user: watch::Receiver<()>,
    ) -> Self {
        Self {
            ledger,
            feed,
            finality_key,
            queries: Arc::new(FairSemaphore::new(MAX_CONCURRENT_QUERIES)),
            submissions: Arc::new(FairSemaphore::new(MAX_CONCURRENT_SUBMISSIONS)),
            _user: user,
        }
    }

    /// Like [`Ledger::submit_package`], but scripts are verified while the ledger is unlocked.
    pub async fn submit_package(
        &self,
        source: IpAddr,
        transactions: Vec<Transaction>,
    ) -> Result<Result<(), Rejection>, HttpError> {
        let permit = self.submissions.acquire_permit(source).await;
        let ledger = Arc::clone(&self.ledger);
        let submit = move || {
            let _permit = permit;
            let transactions = attach_txids(transactions);
            let candidates = ledger.read().resolve_package(transactions)?;
            let package = VerifiedPackage::verify(candidates)?;
            ledger.write().admit_package(package)
        };
        tokio::task::spawn_blocking(submit).await.map_err(|_| HttpError::Unavailable)
    }

    /// Runs `query` on a blocking thread, because it waits for the ledger's lock and the disk.
    pub async fn run_query<T: Send + 'static>(
        &self,
        source: IpAddr,
        query: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, HttpError> {
        let permit = self.queries.acquire_permit(source).await;
        let run = move || (query(), permit).0;
        tokio::task::spawn_blocking(run).await.map_err(|_| HttpError::Unavailable)
    }

    /// Like [`Self::run_query`], but returns only once every block that `query` can have read is on
    /// disk. A crash would otherwise take back a confirmation that a client has counted.
    async fn run_stored_query<T: Send + 'static>(
        &self,
        source: IpAddr,
        query: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, HttpError> {
        let (ledger, mut feed) = (Arc::clone(&self.ledger), self.feed.clone());
        let query = move || (query(), ledger.read().get_tip_height());
        let (result, height) = self.run_query(source, query).await?;
        let is_stored = feed.wait_for(|feed| feed.get_tip_height() >= height).await.is_ok();
        is_stored.then_some(result).ok_or(HttpError::Unavailable)
    }
}

/// Runs each `GET` handler as a query, and adds [`TIP_HEIGHT_HEADER`] to its response.
pub(super) async fn offload_queries(
    State(state): State<PublicState>,
    connection: Connection,
    request: Request,
    next: Next,
) -> Result<Response, HttpError> {
    if request.method() == Method::POST {
        return Ok(next.run(request).await);
    }
    let ledger = Arc::clone(&state.ledger);
    let query = move || {
        let tip_height = ledger.read().get_tip_height();
        let mut response = futures::executor::block_on(next.run(request));
        response.headers_mut().insert(TIP_HEIGHT_HEADER, tip_height.into());
        response
    };
    state.run_stored_query(connection.source, query).await
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt as _;

    use super::*;
    use crate::BaseConfig;

    #[tokio::test]
    async fn a_flood_of_submissions_keeps_no_other_out() {
        let BaseConfig { genesis, finality_key, .. } = BaseConfig::for_test(Vec::new());
        let ledger = Arc::new(RwLock::new(Ledger::new(genesis)));
        let (feed, user) = (watch::channel(Feed::default()).1, watch::channel(()).1);
        let state = PublicState::new(Arc::clone(&ledger), feed, finality_key, user);
        let start_submission = |host| {
            let submission = state.submit_package([192, 0, 2, host].into(), Vec::new());
            let mut submission = Box::pin(tokio::task::unconstrained(submission));
            let result = submission.as_mut().now_or_never();
            assert!(result.is_none(), "a flood made the base ledger refuse a submission");
            submission
        };
        let (_flood, other) = {
            // The lock stands in for slow verification.
            let _guard = ledger.write();
            (Vec::from_iter((0..2_000).map(|_| start_submission(1))), start_submission(2))
        };
        // The flood is not polled again, so a permit that it gets from here on is never released.
        let result = tokio::time::timeout(Duration::from_secs(60), other).await;
        result.expect("the submission waits for the whole flood").unwrap().unwrap();
    }

    #[tokio::test]
    async fn no_query_answers_from_a_block_that_is_not_stored() {
        let BaseConfig { genesis, finality_key, .. } = BaseConfig::for_test(Vec::new());
        let ledger = Arc::new(RwLock::new(Ledger::new(genesis)));
        let ((publisher, feed), user) = (watch::channel(Feed::default()), watch::channel(()).1);
        let state = PublicState::new(Arc::clone(&ledger), feed, finality_key, user);
        ledger.write().mine_block();
        let mut query = Box::pin(state.run_stored_query([192, 0, 2, 1].into(), || ()));
        assert!(tokio::time::timeout(Duration::from_millis(200), &mut query).await.is_err());
        publisher.send_replace(Feed::default().advance_to(&ledger.read().chain));
        query.await.unwrap();
    }
}
