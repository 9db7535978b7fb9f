//! Results go to standard output. Progress and questions go to standard error.

use std::fmt::Display;
use std::io::{self, Write as _};
use std::pin::pin;

use futures::{Stream, StreamExt as _};
use serde::Serialize;
use serde_json::json;
use tovana_client::ClientError;

use super::error::PaymentError;
use crate::output::{self, SilentError};

pub struct Console {
    pub uses_json: bool,
    pub skips_confirmation: bool,
}

impl Console {
    pub fn print_result(&self, value: &impl Serialize, text: impl Display) -> anyhow::Result<()> {
        output::print_result(self.format_line(value, text))
    }

    /// A closed standard error must not interrupt a payment, so write errors are ignored.
    pub fn print_progress(&self, value: &impl Serialize, text: impl Display) {
        let _ = writeln!(io::stderr(), "{}", self.format_line(value, text));
    }

    pub fn print_warning(&self, text: impl Display) {
        self.print_progress(&json!({ "event": "warning", "message": text.to_string() }), text);
    }

    /// For bookkeeping after money has moved, whose failure must not hide the payment.
    pub fn warn_on_error<T>(&self, result: anyhow::Result<T>) -> Option<T> {
        result.inspect_err(|error| self.print_warning(format_args!("Warning: {error:#}"))).ok()
    }

    /// Returns the last error of `results`, which has an exact size. Any but the last result is printed
    /// at once if it is an error: its work may have ended, and the command may be interrupted.
    pub async fn merge_results(
        &self,
        results: impl Stream<Item = anyhow::Result<()>>,
    ) -> anyhow::Result<()> {
        let (mut results, mut merged) = (pin!(results), Ok(()));
        while let Some(result) = results.next().await {
            if let Err(error) = &result
                && results.size_hint().0 > 0
            {
                self.print_warning(format_args!("{error:#}"));
            }
            merged = result.and(merged);
        }
        merged
    }

    /// Shows what is about to be paid. At a terminal, fails unless the user agrees.
    pub fn confirm_payment(
        &self,
        quote: &impl Serialize,
        text: impl Display,
    ) -> anyhow::Result<()> {
        self.print_progress(&json!({ "event": "quote", "quote": quote }), text);
        if self.skips_confirmation { Ok(()) } else { output::confirm_on_terminal("Continue?") }
    }

    /// With `--json`, prints the error as a JSON line that has the network's error code.
    pub fn report_error(&self, error: anyhow::Error) -> anyhow::Error {
        if !self.uses_json || error.is::<SilentError>() {
            return error;
        }
        let code = match error.downcast_ref() {
            Some(error) => tovana_wallet::Error::get_code(error),
            None => error.downcast_ref().and_then(ClientError::get_code),
        };
        let mut value =
            error.downcast_ref::<PaymentError>().map_or(json!({ "code": code }), |it| json!(it));
        (value["event"], value["message"]) = ("error".into(), format!("{error:#}").into());
        self.print_progress(&value, "");
        SilentError.into()
    }

    fn format_line(&self, value: &impl Serialize, text: impl Display) -> String {
        match self.uses_json {
            true => json!(value).to_string(),
            false => text.to_string(),
        }
    }
}
