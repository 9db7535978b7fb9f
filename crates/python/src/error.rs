//! Conversion of the SDK's errors to the exceptions of `tovana.errors`.

use std::fmt::Display;

use pyo3::prelude::*;
use serde::{Deserialize, Serialize};
use tovana_client::ClientError;

pub type Result<T> = std::result::Result<T, Error>;

pub enum Error {
    Sdk(Failure),
    Takeover { message: String, resume_from: u64 },
    Python(PyErr),
}

/// `code` selects the exception class.
#[derive(Clone, Serialize, Deserialize)]
pub struct Failure {
    code: String,
    message: String,
}

impl Error {
    pub fn new(code: &str, message: impl Display) -> Self {
        Self::Sdk(Failure { code: code.to_owned(), message: message.to_string() })
    }

    pub fn from_argument(name: &str, reason: impl Display) -> Self {
        Self::new("invalid_argument", format_args!("{name}: {reason}"))
    }
}

pub fn format_causes(error: &dyn std::error::Error) -> String {
    let causes = std::iter::successors(Some(error), |cause| cause.source());
    Vec::from_iter(causes.map(ToString::to_string)).join(": ")
}

impl From<ClientError> for Failure {
    fn from(error: ClientError) -> Self {
        let fallback_code = match error {
            ClientError::RequiresEra2(_) => "requires_era_2",
            ClientError::InvalidLength { .. }
            | ClientError::Recipient(_)
            | ClientError::Destination(_)
            | ClientError::KeySpelling(_)
            | ClientError::DecomposedKey(_) => "invalid_argument",
            ClientError::InconsistentStatement { .. } => "inconsistent_statement",
            ClientError::FeeExceedsAmount { .. } => "fee_exceeds_amount",
            ClientError::Refunded { .. } => "refunded",
            ClientError::Blocked { .. } => "blocked",
            ClientError::UnknownAction { .. } => "unavailable",
            _ if error.is_transient() => "unavailable",
            _ => "internal",
        };
        let code = match (&error, error.get_code()) {
            // Unlike other operations that the balance does not cover, it may still execute.
            (ClientError::Unfunded { .. }, _) => "unfunded".to_owned(),
            (_, Some(code)) => code.to_string(),
            (_, None) => fallback_code.to_owned(),
        };
        Self { code, message: format_causes(&error) }
    }
}

impl From<ClientError> for Error {
    fn from(error: ClientError) -> Self {
        match error {
            ClientError::Save(error) => error.into(),
            ClientError::DroppedEntries { cursor: resume_from }
            | ClientError::DroppedPayments { after: resume_from } => {
                Self::Takeover { message: error.to_string(), resume_from }
            }
            error => Self::Sdk(error.into()),
        }
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        Self::Python(error.into())
    }
}

impl From<serde_json::Error> for Error {
    fn from(error: serde_json::Error) -> Self {
        Self::new("internal", format_args!("invalid JSON record: {error}"))
    }
}

impl From<PyErr> for Error {
    fn from(error: PyErr) -> Self {
        Self::Python(error)
    }
}

impl From<Error> for PyErr {
    fn from(error: Error) -> Self {
        match error {
            Error::Python(error) => error,
            Error::Sdk(Failure { code, message }) => build_exception("build_error", code, message),
            Error::Takeover { message, resume_from } => {
                build_exception("TakeoverError", message, resume_from)
            }
        }
    }
}

/// Calls the function or class `name` of `tovana.errors`.
fn build_exception(name: &str, first: String, second: impl for<'py> IntoPyObject<'py>) -> PyErr {
    Python::attach(|py| {
        py.import("tovana.errors")
            .and_then(|module| module.call_method1(name, (first, second)))
            .map_or_else(|error| error, PyErr::from_value)
    })
}
