//! `lookup` and `cancel`, which take a payment's identifier, and work on any device.

use std::sync::atomic::{AtomicBool, Ordering};

use serde_json::{Value, json};
use tovana_client::api::ErrorCode;
use tovana_wallet::{
    Error, Event, Failure, Kind, Outcome, Report, ResumeOptions, Row, SqliteEngine, State,
    Store as _, Transport as _,
};

use super::error::{PaymentError, PaymentState, explain_refusal};
use super::progress::ProgressPrinter;
use super::report::{format_transfer_row, list_paid_rows};
use super::resume::resume_record;
use super::session::Session;

#[derive(clap::Args)]
pub struct Arguments {
    /// The payment's name or idempotency key, or the identifier that its command printed.
    #[arg(value_name = "PAYMENT")]
    id: String,
}

pub async fn show_payment(session: &Session, Arguments { id }: Arguments) -> anyhow::Result<()> {
    let engine = session.open_connected_engine().await?;
    let stored = engine.get_store().load_record(&id).await?;
    session.timer.extend_for_rows(stored.as_ref().map_or(0, |record| record.rows.len()));
    let report = session
        .timer
        .run_for_rows(Box::pin(engine.lookup(&id)), count_unlisted_rows(&engine, stored.is_some()))
        .await
        .flatten()?;
    let (mut value, rows) = describe_report(&report);
    let mut text = match &report.outcome {
        Outcome::Paid => format!("The {} is paid.", report.record),
        Outcome::Open(cause) => format!("The {} is open: {cause}.", report.record),
        Outcome::Failed(failure) => format!("The {} has failed: {failure}.", report.record),
    };
    value["is_stored"] = stored.is_some().into();
    if stored.is_none() {
        text += "\nThis directory does not hold it, so only rows that have executed are listed.";
    }
    session.console.print_result(&value, text + &rows)
}

/// A payment that is not stored here has at most as many paid rows as the account has used nonces.
async fn count_unlisted_rows(engine: &SqliteEngine, is_stored: bool) -> usize {
    match is_stored {
        true => 0,
        false => engine.get_transport().read_account(false).await.map_or(0, |it| it.nonce as usize),
    }
}

pub async fn cancel_payment(session: &Session, Arguments { id }: Arguments) -> anyhow::Result<()> {
    let (engine, client) = (session.open_connected_engine().await?, session.get_client()?);
    let stored = engine.get_store().load_record(&id).await?;
    let payment = stored.as_ref().map_or(format!("the payment {id:?}"), |it| format!("the {it}"));
    let spends_coins = stored
        .as_ref()
        .is_some_and(|it| matches!(it.get_kind(), Kind::Deposit | Kind::BasePayment));
    if !stored.as_ref().is_some_and(|record| record.is_finished()) {
        let fees = client.get_rules().get_fees();
        let fee = (!spends_coins).then(|| fees.transfer_fee.saturating_add(fees.record_fee));
        let cost = fee.map_or("one base ledger fee".to_owned(), |fee| format!("up to {fee}"));
        let text = format!("Cancelling what is unpaid of {payment}. Fee: {cost}.");
        session.console.confirm_payment(&json!({ "fee": fee }), text)?;
    }
    let row_count = stored.as_ref().map_or(0, |record| record.rows.len());
    session.timer.extend_for_rows(row_count);
    let printer = ProgressPrinter::from_row_count(session, row_count)?;
    let waits_for_blocks = AtomicBool::new(spends_coins);
    let on_event = |event| {
        waits_for_blocks.fetch_or(matches!(event, Event::Confirmed { .. }), Ordering::Relaxed);
        printer.print_event(event);
    };
    let build_error = |cause: &_| {
        PaymentError::from_open(
            &id,
            format_args!("the cancellation is not final, so {payment}"),
            cause,
        )
    };
    let result = {
        let mut cancel = Box::pin(engine.cancel(&id, &on_event));
        let count_rows = count_unlisted_rows(&engine, stored.is_some());
        match session.timer.run_for_rows(&mut cancel, count_rows).await {
            // A deposit or base payment, of any device, has no timeout.
            Err(_) if waits_for_blocks.load(Ordering::Relaxed) => Ok(cancel.await),
            result => result,
        }
    };
    match result {
        // The rows that executed first are waiting for their Payouts.
        Ok(Ok(Report { outcome: Outcome::Open(Error::Pending), record, .. }))
            if stored.is_some() =>
        {
            resume_record(session, &engine, &record, ResumeOptions::default()).await
        }
        // The marker is final, and only the file shows which rows it has ended.
        Ok(Ok(Report { outcome: Outcome::Open(cause @ Error::Unlisted), .. })) => {
            let payment = format_args!("no further row is ever paid, but on this device {payment}");
            Err(PaymentError::from_open(&id, payment, &cause).into())
        }
        Ok(Ok(Report { outcome: Outcome::Open(cause), .. })) | Err(cause) => {
            Err(build_error(&cause).into())
        }
        Ok(Ok(report)) => print_cancellation(session, &engine, report).await,
        Ok(Err(error)) => Err(explain_refusal(error)),
    }
}

/// `report` is final. Fails if no row was cancelled, so that a script does not pay it again.
pub async fn print_cancellation(
    session: &Session,
    engine: &SqliteEngine,
    report: Report,
) -> anyhow::Result<()> {
    let (record, paid_count) = (&report.record, list_paid_rows(&report).count());
    let (mut value, rows) = describe_report(&report);
    let cancelled_count = record.rows.len() - paid_count;
    value["name"] = json!(record.id);
    value["cancelled_count"] = cancelled_count.into();
    let result = match &report.outcome {
        // Another version of the payment has its key, and the statement shows what that has paid.
        Outcome::Failed(failure @ (Failure::KeyReused { .. } | Failure::PossibleRepeat { .. })) => {
            Err(PaymentError::from_failure(&record.id, format_args!("the {record}"), failure)
                .into())
        }
        Outcome::Failed(_) => {
            let text = match paid_count {
                0 => format!("Cancelled the {record}. It is never paid."),
                _ => format!(
                    "Cancelled {cancelled_count} rows of the {record}. The other {paid_count} are \
                     paid.{rows}"
                ),
            };
            session.console.print_result(&value, text)
        }
        _ if let Some(link) = engine.get_link(record) => Err(PaymentError {
            payment_id: record.id.clone(),
            state: PaymentState::Paid,
            code: Some(ErrorCode::DuplicatePayment),
            message: format!(
                "the link of {} is funded; `tovana wallet link list` shows it, and `tovana wallet link \
                 cancel` takes it back",
                link.get_amount()
            ),
        }
        .into()),
        _ => Err(PaymentError {
            payment_id: record.id.clone(),
            state: PaymentState::Paid,
            code: Some(ErrorCode::DuplicatePayment),
            message: format!("too late to cancel: the {record} is paid; `lookup` lists its rows, and no other row is \
                 ever paid"),
        }
        .into()),
    };
    session.console.warn_on_error(engine.acknowledge(&record.id).await.map_err(Into::into));
    result
}

/// Returns the JSON of `report`, and a line of text for each row.
fn describe_report(Report { record, outcome, .. }: &Report) -> (Value, String) {
    let (state, reason) = match outcome {
        Outcome::Paid => (PaymentState::Paid, None),
        Outcome::Open(cause) => (PaymentState::Open, Some(cause.to_string())),
        Outcome::Failed(failure) => (PaymentState::Failed, Some(failure.to_string())),
    };
    let (mut rows, mut text) = (Vec::new(), String::new());
    for row @ Row { terms, state, .. } in &record.rows {
        let state = match state {
            State::Paid(_) => "paid",
            State::Failed(_) => "failed",
            _ => "open",
        };
        text += &format!("\n{state:<7} {}  {}", terms.payee, terms.amount);
        rows.push_mut(format_transfer_row(row))["state"] = state.into();
    }
    let kind = (!rows.is_empty()).then(|| record.get_kind());
    let value = json!({ "payment_id": record.id, "state": state, "reason": reason, "kind": kind, "rows": rows });
    (value, text)
}
