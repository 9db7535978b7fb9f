//! The errors of a call. The package turns each object with a `code` into a `TovanaError`.

use std::fmt::Display;
use std::str::FromStr;

use serde_json::{Value, json};
use tovana_bridge::DepositError;
use tovana_client::ClientError;
use tovana_wallet::json::ErrorFields;
use tovana_wallet::{Error as EngineError, StoreError};
use wasm_bindgen::JsValue;

use crate::convert::convert_value;

pub type Result<T> = std::result::Result<T, Error>;

pub enum Error {
    Fields(Value),
    /// The reason of an abort.
    Thrown(JsValue),
}

impl Error {
    pub fn new(code: &str, message: impl Display) -> Self {
        Self::Fields(json!({ "code": code, "message": message.to_string() }))
    }

    pub fn from_argument(name: &str, reason: impl Display) -> Self {
        Self::new("invalid_argument", format_args!("{name}: {reason}"))
    }
}

pub fn parse_argument<T: FromStr<Err: Display>>(name: &str, text: &str) -> Result<T> {
    text.parse().map_err(|error| Error::from_argument(&format!("{name} {text:.100?}"), error))
}

impl From<ClientError> for Error {
    fn from(error: ClientError) -> Self {
        Self::Fields(match error {
            ClientError::DroppedEntries { cursor: resume_from }
            | ClientError::DroppedPayments { after: resume_from } => json!({
                "code": "dropped_by_takeover",
                "message": error.to_string(),
                "resume_from": resume_from,
            }),
            error => json!(ErrorFields::from(&error)),
        })
    }
}

impl From<EngineError> for Error {
    fn from(error: EngineError) -> Self {
        let mut fields = json!(ErrorFields::from(&error));
        match error {
            EngineError::Unreported { id } => fields["earlier_key"] = id.into(),
            EngineError::Client(ClientError::Deposit(DepositError::SmallVault {
                valid_amount,
                ..
            })) => fields["valid_amount"] = json!(valid_amount),
            _ => {}
        }
        Self::Fields(fields)
    }
}

impl From<StoreError> for Error {
    fn from(error: StoreError) -> Self {
        EngineError::from(error).into()
    }
}

impl From<Error> for JsValue {
    fn from(error: Error) -> Self {
        match error {
            Error::Fields(fields) => convert_value(&fields),
            Error::Thrown(reason) => reason,
        }
    }
}
