//! The stable error code of each failure.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use futures::FutureExt as _;
use tovana_api::{ApiError, ErrorCode};
use tovana_ledger::LedgerError;
use tovana_state::ColdError;

use crate::{Replica, StoreError, SubmitError, View, get_unix_time_ms};

impl From<SubmitError> for ApiError {
    fn from(error: SubmitError) -> Self {
        let code = match &error {
            SubmitError::Rejected(error) => get_code(error),
            SubmitError::ExecutedOnBase(_) => ErrorCode::ExecutedOnBase,
            SubmitError::Malformed(_) => ErrorCode::MalformedRequest,
            SubmitError::NonceTooFarAhead { .. } => ErrorCode::NonceTooHigh,
            SubmitError::NoncePending { .. } => ErrorCode::RateLimited,
            SubmitError::Evicted(_) | SubmitError::Timeout => ErrorCode::Timeout,
            SubmitError::Overloaded | SubmitError::Throttled => ErrorCode::Overloaded,
            SubmitError::NotSynced
            | SubmitError::ReceiptsSuspended(_)
            | SubmitError::NoCustody(_) => ErrorCode::Unavailable,
            SubmitError::Store(error) => return error.clone().into(),
        };
        Self::new(code, error)
    }
}

impl From<StoreError> for ApiError {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::IndexBehind { .. }
            | StoreError::IndexDamaged
            | StoreError::Revocable { .. }
            | StoreError::HeadersMissing => Self::new(ErrorCode::Unavailable, error),
            StoreError::Overloaded => Self::new(ErrorCode::Overloaded, error),
            // The cause names paths and hosts, so only the node's own status has it.
            StoreError::Archive(_) => Self::new(
                ErrorCode::Unavailable,
                "this node cannot read its archive of old history now; retry, or ask another node",
            ),
            StoreError::ColdRead(_) => Self::new(
                ErrorCode::Unavailable,
                "this node cannot read its old records now; retry, or ask another node",
            ),
            StoreError::Database(_) | StoreError::Index(_) => {
                Self::new(ErrorCode::Unavailable, error)
            }
            _ => Self::new(ErrorCode::Internal, error),
        }
    }
}

/// Answers `unavailable` for a route whose read of a cold record has failed.
pub async fn catch_cold_errors(request: Request, next: Next) -> Result<Response, ApiError> {
    let result = AssertUnwindSafe(next.run(request)).catch_unwind().await;
    result.map_err(|panic| StoreError::from(ColdError::from_panic(panic)).into())
}

fn get_code(error: &LedgerError) -> ErrorCode {
    match error {
        LedgerError::MalformedOperation(_) => ErrorCode::MalformedRequest,
        LedgerError::WrongNetwork { .. } => ErrorCode::WrongNetwork,
        LedgerError::InvalidSignature(_) => ErrorCode::InvalidSignature,
        LedgerError::NonceUsed { .. } => ErrorCode::NonceUsed,
        LedgerError::NonceGap { .. } => ErrorCode::NonceTooHigh,
        LedgerError::InsufficientBalance { .. } => ErrorCode::InsufficientBalance,
        LedgerError::ZeroAmount | LedgerError::AmountOverflow => ErrorCode::InvalidAmount,
        LedgerError::DuplicatePayment { .. } => ErrorCode::DuplicatePayment,
        LedgerError::IdempotencyKeyReused { .. } => ErrorCode::IdempotencyKeyReused,
        LedgerError::FeeTooLow { .. } => ErrorCode::FeeTooLow,
        LedgerError::NotOpen | LedgerError::HeightNotImported { .. } => ErrorCode::Unavailable,
        _ => ErrorCode::InvalidOperation,
    }
}

impl Replica {
    /// A node that is catching up gives no answer that a client cannot verify.
    pub fn get_synced_view(&self) -> Result<Arc<View>, ApiError> {
        let view = self.get_view();
        self.chain.check_view_irrevocable(&view)?;
        self.chain.is_synced(&view).then_some(view).ok_or_else(|| SubmitError::NotSynced.into())
    }

    /// Nor does a node whose head is old say that something is absent, or that a list is complete.
    pub async fn wait_for_recent_view(&self) -> Result<Arc<View>, ApiError> {
        self.chain.check_view_irrevocable(&self.get_view())?;
        self.chain.wait_for_recent_view().await.ok_or_else(|| SubmitError::NotSynced.into())
    }

    pub fn has_recent_view(&self) -> bool {
        self.chain.is_recent(&self.get_view())
    }

    /// Waits for a block whose time is after this call.
    pub async fn wait_for_next_view(&self) {
        let start_ms = get_unix_time_ms();
        self.wait_for_view(|view| view.header.timestamp_ms > start_ms).await;
    }

    /// Returns what `find` finds at any time, and `not_found` only if it ran on a recent view.
    pub(super) async fn find_in_log<T, F: Future<Output = Result<Option<T>, StoreError>>>(
        &self,
        find: impl Fn() -> F,
        message: String,
    ) -> Result<T, ApiError> {
        let is_recent = self.has_recent_view();
        let mut found = find().await?;
        if found.is_none() && (!is_recent || self.chain.carryover.is_pending()) {
            self.wait_for_recent_view().await?;
            found = find().await?;
        }
        found.ok_or_else(|| ApiError::new(ErrorCode::NotFound, message))
    }
}
