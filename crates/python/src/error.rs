//! Conversion of the SDK's errors to the exceptions of `tovana.errors`.

use std::fmt::Display;

use pyo3::prelude::*;
use tovana_client::ClientError;
pub use tovana_wallet::json::ErrorFields;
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
