//! Conversion of the SDK's errors to the exceptions of `tovana.errors`.

use std::fmt::Display;

use pyo3::prelude::*;
use serde::{Deserialize, Serialize};
use tovana_client::ClientError;
use tovana_wallet::{Error as EngineError, StoreError};

pub type Result<T> = std::result::Result<T, Error>;

pub enum Error {
    Sdk(ErrorFields),
    Takeover {
        message: String,
        resume_from: u64,
    },
    /// The exception of a callback or of a signal handler.
    Python(PyErr),
}

/// `code` selects the exception class.
#[derive(Clone, Serialize, Deserialize)]
pub struct ErrorFields {
    pub code: String,
    pub message: String,
}

impl Error {
    pub fn new(code: &str, message: impl Display) -> Self {
        Self::Sdk(ErrorFields { code: code.to_owned(), message: message.to_string() })
    }

    pub fn from_argument(name: &str, reason: impl Display) -> Self {
        Self::new("invalid_argument", format_args!("{name}: {reason}"))
    }

    pub fn from_file(path: &std::path::Path, reason: impl Display) -> Self {
        Self::new("storage", format_args!("{}: {reason}", path.display()))
    }
}

pub fn format_causes(error: &dyn std::error::Error) -> String {
    let causes = std::iter::successors(Some(error), |cause| cause.source());
    Vec::from_iter(causes.map(ToString::to_string)).join(": ")
}

impl From<&ClientError> for ErrorFields {
    fn from(error: &ClientError) -> Self {
        let code = match error {
            ClientError::RequiresEra2(_) => "requires_era_2",
            ClientError::InvalidLength { .. }
            | ClientError::Recipient(_)
            | ClientError::Destination(_)
            | ClientError::KeySpelling(_)
            | ClientError::DecomposedKey(_) => "invalid_argument",
            ClientError::InconsistentStatement { .. } => "inconsistent_statement",
            ClientError::FeeExceedsAmount { .. } => "fee_exceeds_amount",
            ClientError::Unproved { .. } => "unproved",
            ClientError::UnknownAction { .. } => "unavailable",
            _ if error.is_transient() && error.get_code().is_none() => "unavailable",
            _ => &error.get_code().map_or("internal".to_owned(), |code| code.to_string()),
        };
        Self { code: code.to_owned(), message: format_causes(error) }
    }
}

impl From<&EngineError> for ErrorFields {
    fn from(error: &EngineError) -> Self {
        let code = match error {
            EngineError::Client(error) => return error.into(),
            EngineError::Store(_) => "storage",
            EngineError::InvalidRequest(_) => "invalid_argument",
            EngineError::NonceHeld { .. } => "unfinished",
            EngineError::Unexecuted => "unexecuted",
            EngineError::Pending => "pending",
            EngineError::Unlisted => "unlisted",
            EngineError::Expired { .. } | EngineError::ConnectorUsed => "expired",
            _ => &error.get_code().map_or("internal".to_owned(), |code| code.to_string()),
        };
        Self { code: code.to_owned(), message: error.to_string() }
    }
}

impl From<ClientError> for Error {
    fn from(error: ClientError) -> Self {
        match error {
            ClientError::DroppedEntries { cursor: resume_from }
            | ClientError::DroppedPayments { after: resume_from } => {
                Self::Takeover { message: error.to_string(), resume_from }
            }
            error => Self::Sdk((&error).into()),
        }
    }
}

impl From<EngineError> for Error {
    fn from(error: EngineError) -> Self {
        Self::Sdk((&error).into())
    }
}

impl From<StoreError> for Error {
    fn from(error: StoreError) -> Self {
        EngineError::from(error).into()
    }
}

impl From<serde_json::Error> for Error {
    fn from(error: serde_json::Error) -> Self {
        Self::new("internal", format_args!("cannot encode the result as JSON: {error}"))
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
            Error::Sdk(ErrorFields { code, message }) => {
                build_exception("build_error", code, message)
            }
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
