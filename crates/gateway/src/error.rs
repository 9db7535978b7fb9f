//! The body of every response whose status is not 200, and the reason of an unpaid payment.

use axum::http::header::WWW_AUTHENTICATE;
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tovana_api::ErrorCode;
use tovana_client::ClientError;
use tovana_wallet::{Error as EngineError, Failure, StoreError};

pub type Result<T> = std::result::Result<T, Error>;

/// Programs match on `code`. `message` names the field and value, and may change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Error {
    pub code: Code,
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    /// The request has no valid token.
    Unauthorized,
    /// The token may only read, or has a limit and has not created the payment.
    Forbidden,
    /// The payment is above the token's `max_amount` or `daily_limit`.
    LimitExceeded,
    /// The payment was cancelled.
    Cancelled,
    /// Too few signers of the joint account approve the payment.
    ApprovalRequired,
    /// A code of the nodes' API.
    #[serde(untagged)]
    Api(ErrorCode),
}

impl Error {
    pub fn new(code: impl Into<Code>, message: impl ToString) -> Self {
        Self { code: code.into(), message: message.to_string() }
    }

    pub fn needs_approval(&self) -> bool {
        self.code == Code::ApprovalRequired
    }

    pub fn from_malformed(message: impl ToString) -> Self {
        Self::new(ErrorCode::MalformedRequest, message)
    }
}

impl From<ErrorCode> for Code {
    fn from(code: ErrorCode) -> Self {
        Self::Api(code)
    }
}

impl From<EngineError> for Error {
    fn from(error: EngineError) -> Self {
        use ClientError::{Destination, InvalidLength, KeySpelling, Recipient, UnknownAction};
        let cause =
            if let EngineError::InvalidRow { cause, .. } = &error { &**cause } else { &error };
        let code = match cause {
            EngineError::Unapproved(_) => return Self::new(Code::ApprovalRequired, error),
            EngineError::Store(_) | EngineError::Client(UnknownAction { .. }) => {
                ErrorCode::Unavailable
            }
            EngineError::Client(
                Destination(_) | InvalidLength { .. } | KeySpelling(_) | Recipient(_),
            ) => ErrorCode::MalformedRequest,
            EngineError::Client(cause) if cause.is_transient() => {
                cause.get_code().unwrap_or(ErrorCode::Unavailable)
            }
            _ => error.get_code().unwrap_or(ErrorCode::InvalidOperation),
        };
        Self::new(code, error)
    }
}

impl From<ClientError> for Error {
    fn from(error: ClientError) -> Self {
        EngineError::from(error).into()
    }
}

impl From<StoreError> for Error {
    fn from(error: StoreError) -> Self {
        EngineError::from(error).into()
    }
}

impl From<&Failure> for Error {
    fn from(failure: &Failure) -> Self {
        match failure {
            Failure::Cancelled => Self::new(Code::Cancelled, failure),
            _ => Self::new(failure.get_code(), failure),
        }
    }
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let status = match self.code {
            Code::Unauthorized => StatusCode::UNAUTHORIZED,
            Code::Forbidden | Code::LimitExceeded | Code::ApprovalRequired => StatusCode::FORBIDDEN,
            Code::Cancelled => StatusCode::CONFLICT,
            Code::Api(code) => StatusCode::from_u16(code.get_http_status()).unwrap_or_default(),
        };
        let mut response = (status, axum::Json(self)).into_response();
        if status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}
