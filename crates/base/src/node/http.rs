//! What the HTTP routes share: their state, their errors and package submission.

use std::fmt::Display;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bitcoin::Transaction;
use parking_lot::RwLock;
use tokio::sync::{Semaphore, watch};

use super::feed::Feed;
use crate::ledger::attach_txids;
use crate::ledger::candidate::VerifiedPackage;
use crate::{FinalityKey, Ledger, Rejection};

/// A package of 20 full transactions, as hex.
pub(super) const MAX_BODY_BYTES: usize = 16 << 20;
/// Submissions beyond this many in progress are refused with status 503.
const MAX_CONCURRENT_SUBMISSIONS: usize = 1_024;
/// Further reads wait. One may hold a whole block in memory.
const MAX_CONCURRENT_QUERIES: usize = 16;

#[derive(Debug, thiserror::Error)]
pub(super) enum HttpError {
    #[error("{0}")]
    BadRequest(String),
    #[error("{0} not found")]
    NotFound(String),
    #[error("the base ledger is overloaded or stopping")]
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
    submissions: Arc<Semaphore>,
    queries: Arc<Semaphore>,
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
            queries: Arc::new(Semaphore::new(MAX_CONCURRENT_QUERIES)),
            submissions: Arc::new(Semaphore::new(MAX_CONCURRENT_SUBMISSIONS)),
            _user: user,
        }
    }

    /// Like [`Ledger::submit_package`], but scripts are verified while the ledger is unlocked.
    pub async fn submit_package(
        &self,
        transactions: Vec<Transaction>,
    ) -> Result<Result<(), Rejection>, HttpError> {
        let permit = Arc::clone(&self.submissions).try_acquire_owned();
        let permit = permit.map_err(|_| HttpError::Unavailable)?;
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
}

/// Runs `GET` handlers on a blocking thread, because they wait for the ledger's lock and the disk.
pub(super) async fn offload_queries(
    State(state): State<PublicState>,
    request: Request,
    next: Next,
) -> Result<Response, HttpError> {
    if request.method() == Method::POST {
        return Ok(next.run(request).await);
    }
    let permit = state.queries.acquire_owned().await;
    let respond = move || {
        let _permit = permit;
        futures::executor::block_on(next.run(request))
    };
    tokio::task::spawn_blocking(respond).await.map_err(|_| HttpError::Unavailable)
}

#[cfg(test)]
mod tests {
    use futures::FutureExt as _;

    use super::*;
    use crate::BaseConfig;

    #[tokio::test]
    #[should_panic(expected = "a flood made the base ledger refuse a submission")]
    async fn a_flood_of_submissions_keeps_no_other_out() {
        let BaseConfig { genesis, finality_key, .. } = BaseConfig::for_test(Vec::new());
        let ledger = Arc::new(RwLock::new(Ledger::new(genesis)));
        let (feed, user) = (watch::channel(Feed::default()).1, watch::channel(()).1);
        let state = PublicState::new(Arc::clone(&ledger), feed, finality_key, user);
        // The lock stands in for slow verification.
        let _guard = ledger.write();
        for _ in 0..=MAX_CONCURRENT_SUBMISSIONS {
            let result = state.submit_package(Vec::new()).now_or_never();
            assert!(result.is_none(), "a flood made the base ledger refuse a submission");
        }
    }
}
