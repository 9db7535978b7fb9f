//! The JSON of the engine's reports and events.

use serde_json::{Value, json, to_string};
use tovana_wallet::{Event, Failure, Outcome, Proof, Report, Row, State};

use crate::error::{ErrorFields, Result};

/// Returns the fields of `tovana.Operation`. The `error` of an open row says why the call stopped.
pub fn describe_report(report: Report) -> Result<String> {
    let (state, error) = match &report.outcome {
        Outcome::Paid => ("paid", None),
        Outcome::Open(error) => ("open", Some(ErrorFields::from(error))),
        Outcome::Failed(failure) => ("failed", Some(describe_failure(failure))),
    };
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
    Ok(to_string(&json!({
        "idempotency_key": record.id,
        "kind": (!record.rows.is_empty()).then(|| record.get_kind()),
        "state": state,
        "rows": Vec::from_iter(record.rows.iter().map(describe_row)),
        "error": error,
    }))?)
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

fn describe_failure(failure: &Failure) -> ErrorFields {
    let code = match failure {
        Failure::Cancelled => "cancelled".to_owned(),
        Failure::Refunded => "refunded".to_owned(),
        Failure::PossibleRepeat { .. } => "possible_repeat".to_owned(),
        _ => failure.get_code().to_string(),
    };
    ErrorFields { code, message: failure.to_string() }
}
