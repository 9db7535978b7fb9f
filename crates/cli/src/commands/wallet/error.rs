//! Errors that tell the user a payment's state, and which command continues it.

use std::fmt::Display;

use tovana_client::ClientError;
use tovana_client::api::ErrorCode;
use tovana_wallet::{Error, Failure};

/// With `--json`, its fields are those of the error line.
#[derive(Debug, serde::Serialize, thiserror::Error)]
#[error("{message}")]
pub struct PaymentError {
    pub payment_id: String,
    pub state: PaymentState,
    pub code: Option<ErrorCode>,
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PaymentState {
    Open,
    Paid,
    Failed,
}

impl PaymentError {
    pub fn from_open(id: &str, payment: impl Display, cause: &Error) -> Self {
        let argument = quote_argument(id);
        let message = format!(
            "{payment} is unfinished, and may still be paid: {cause}. Do not pay it in another way \
             before `tovana wallet resume {argument}` or `tovana wallet cancel {argument}` has ended it"
        );
        Self::with_open_state(id, cause, message)
    }

    pub fn with_open_state(id: &str, cause: &Error, message: String) -> Self {
        // A program must not read this as a request that the network never received.
        let code = match cause.get_code() {
            Some(ErrorCode::Unavailable) => Some(ErrorCode::Timeout),
            code => code,
        };
        Self { payment_id: id.to_owned(), state: PaymentState::Open, code, message }
    }

    pub fn from_failure(id: &str, payment: impl Display, failure: &Failure) -> Self {
        let (code, message) =
            (Some(failure.get_code()), format!("{payment} has failed: {failure}"));
        Self { payment_id: id.to_owned(), state: PaymentState::Failed, code, message }
    }
}

/// For an error after which the command has signed no payment.
pub fn explain_refusal(error: Error) -> anyhow::Error {
    let advice = match &error {
        Error::Unreported { id } => {
            let argument = quote_argument(id);
            let message = format!(
                "nothing was sent: {error}. To finish it, run `tovana wallet resume {argument}`, \
                 with --fee FEE if it is a base payment that needs a higher fee. To make a second \
                 payment, pass --new"
            );
            let (payment_id, code) = (id.clone(), error.get_code());
            return PaymentError { payment_id, state: PaymentState::Open, code, message }.into();
        }
        Error::KeyReused { .. } => {
            "nothing was sent (to correct a payment, `cancel` it, and send what is unpaid under a \
             new name)"
        }
        Error::UnnamedRepeat { .. } => {
            "nothing was sent (if `tovana wallet statement` shows these rows as paid, remove them; if \
             the file is another payment, pass --new)"
        }
        Error::Client(ClientError::FeeExceedsAmount { .. }) => {
            "nothing was sent (try again later, or pass --fee)"
        }
        Error::Client(ClientError::RequiresEra2(_)) => {
            "nothing was sent (the network's members can run `tovana upgrade`)"
        }
        Error::AfterMerge { .. } => "the deposit was not sent",
        _ => "nothing was sent",
    };
    anyhow::Error::new(error).context(advice)
}

/// Returns `text` as one word of a POSIX shell.
pub fn quote_argument(text: &str) -> String {
    shlex::try_quote(text).map_or_else(|_| format!("{text:?}"), Into::into)
}
