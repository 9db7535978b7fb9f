//! The JSON in which the SDKs of other languages get the engine's results, events and errors.

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tovana_client::api::StatementEntry;
use tovana_client::{ClientError, Payment};
use tovana_keys::format_base_address;

use crate::{
    Error, Event, Failure, LinkReport, LinkState, LinkStatus, Outcome, PaymentRequest, Proof,
    Report, Row, State,
};

/// `code` is stable, and selects an SDK's exception class.
#[derive(Clone, Serialize, Deserialize)]
pub struct ErrorFields {
    pub code: String,
    pub message: String,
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

impl From<&Error> for ErrorFields {
    fn from(error: &Error) -> Self {
        let code = match error {
            Error::Client(error) => return error.into(),
            Error::AfterMerge { cause, .. } | Error::InvalidRow { cause, .. } => {
                &Self::from(&**cause).code
            }
            Error::Store(_) => "storage",
            Error::InvalidRequest(_) => "invalid_argument",
            Error::NonceHeld { .. } => "unfinished",
            Error::Unexecuted => "unexecuted",
            Error::Pending => "pending",
            Error::Unlisted => "unlisted",
            Error::Expired { .. } | Error::ConnectorUsed => "expired",
            _ => &error.get_code().map_or("internal".to_owned(), |code| code.to_string()),
        };
        Self { code: code.to_owned(), message: error.to_string() }
    }
}

/// The `error` of an open row says why the call stopped.
pub fn describe_report(report: &Report) -> Value {
    let (state, error) = describe_outcome(&report.outcome);
    let describe_row = |Row { terms, state, .. }: &Row| {
        let (state, Proof { nonce, operation_id, txid, .. }, error) = match state {
            State::Paid(proof) => ("paid", *proof, None),
            State::Failed(failure) => ("failed", Proof::default(), Some(describe_failure(failure))),
            _ => ("open", Proof::default(), error.clone()),
        };
        json!({
            "payee": terms.payee.to_string(),
            "amount": terms.amount,
            "reference": terms.reference,
            "state": state,
            "nonce": nonce,
            "operation_id": operation_id,
            "txid": txid,
            "error": error,
        })
    };
    let record = &report.record;
    json!({
        "idempotency_key": record.id,
        "kind": (!record.rows.is_empty()).then(|| record.get_kind()),
        "state": state,
        "rows": Vec::from_iter(record.rows.iter().map(describe_row)),
        "error": error,
    })
}

pub fn describe_link_status(LinkStatus { link, is_own, state }: &LinkStatus) -> Value {
    let (state, recipient) = match *state {
        LinkState::Unfunded => ("unfunded", None),
        LinkState::Open => ("open", None),
        LinkState::Collected { recipient } => ("collected", recipient),
        LinkState::Cancelled => ("cancelled", None),
    };
    json!({
        "link": link.to_string(),
        "address": link.get_address(),
        "amount": link.get_amount(),
        "state": state,
        "recipient": recipient,
        "is_own": is_own,
    })
}

pub fn describe_link_report(report: &LinkReport) -> Value {
    let ((state, error), status) =
        (describe_outcome(&report.outcome), describe_link_status(&report.status));
    json!({ "state": state, "error": error, "status": status, "is_repeat": report.is_repeat })
}

pub fn describe_request(request: &PaymentRequest) -> Value {
    json!({
        "uri": request.to_string(),
        "recipient": request.recipient,
        "amount": request.amount,
        "reference": request.reference,
        "idempotency_key": request.format_key(),
    })
}

pub fn describe_payment(
    Payment { position, sender, amount, reference, receipt }: &Payment,
) -> Value {
    json!({
        "position": position,
        "sender": sender,
        "amount": amount,
        "reference": reference,
        "operation_id": receipt.operation.compute_id(),
        "receipt": receipt,
    })
}

pub fn describe_entry(entry: &StatementEntry) -> Value {
    let mut value = json!(entry);
    value["cause"]["destination"] = json!(entry.cause.destination.map(format_base_address));
    value
}

/// Lifts the progress of a deposit or of a withdrawal's row, so that `event` names the step.
pub fn describe_event(event: Event) -> Value {
    let mut value = json!(event);
    if let Some(fields) = value.as_object_mut()
        && let Some(Value::Object(progress)) = fields.remove("progress")
    {
        fields.extend(progress);
    }
    value
}

fn describe_outcome(outcome: &Outcome) -> (&'static str, Option<ErrorFields>) {
    match outcome {
        Outcome::Paid => ("paid", None),
        Outcome::Open(error) => ("open", Some(error.into())),
        Outcome::Failed(failure) => ("failed", Some(describe_failure(failure))),
    }
}

fn describe_failure(failure: &Failure) -> ErrorFields {
    let code = match failure {
        Failure::Cancelled => "cancelled".to_owned(),
        Failure::LinkCollected => "collected".to_owned(),
        Failure::Refunded => "refunded".to_owned(),
        Failure::PossibleRepeat { .. } => "possible_repeat".to_owned(),
        _ => failure.get_code().to_string(),
    };
    ErrorFields { code, message: failure.to_string() }
}
