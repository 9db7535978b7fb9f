//! Takes a request through the engine: the quote, the confirmation, the payment and its report.

use serde_json::json;
use tovana_wallet::{Kind, Plan, Quote, Request, Row, SqliteEngine, State, Store as _};

use super::error::{PaymentError, explain_refusal};
use super::import::check_imported_payments;
use super::progress::ProgressPrinter;
use super::report::{Context, format_transfer_row, print_report};
use super::session::Session;

pub async fn pay_request(
    session: &Session,
    engine: &SqliteEngine,
    request: Request,
    is_dry_run: bool,
) -> anyhow::Result<()> {
    // Every other kind waits for base blocks, or for a watcher that does not answer.
    let is_bounded = request.kind == Kind::Transfer;
    session.timer.extend_for_rows(request.rows.len());
    check_imported_payments(engine.get_store(), &request).await?;
    let (key, is_file) = (request.key.clone(), request.is_file);
    let plan = match session.timer.run_if(is_bounded, engine.prepare(request)).await.flatten() {
        Ok(plan) => plan,
        Err(error) => return Err(explain_failed_plan(engine, key, error).await?),
    };
    let (mut value, text) = describe_plan(&plan);
    if is_dry_run {
        let due_rows = plan.get_rows().iter().filter(|row| row.state.is_due());
        let lines =
            due_rows.map(|Row { terms, .. }| format!("{}  {}\n", terms.payee, terms.amount));
        value["rows"] = plan.get_rows().iter().map(format_transfer_row).collect();
        return session.console.print_result(&value, String::from_iter(lines) + &text);
    }
    if plan.quote.due_count > 0 {
        session.console.confirm_payment(&value, text)?;
    }
    let context = Context::from_plan(&plan, is_file);
    execute_plan(session, engine, plan, key, context).await
}

/// `key` is the identifier that the user has given.
pub async fn execute_plan(
    session: &Session,
    engine: &SqliteEngine,
    plan: Plan,
    key: Option<String>,
    context: Context,
) -> anyhow::Result<()> {
    let is_bounded = plan.get_record().get_kind() == Kind::Transfer;
    let printer = ProgressPrinter::new(session, plan.get_record())?;
    let on_event = |event| printer.print_event(event);
    match session.timer.run_if(is_bounded, engine.execute(plan, &on_event)).await {
        Ok(Ok(report)) => print_report(session, engine, report, context).await,
        Ok(Err(error)) => Err(explain_failed_plan(engine, key, error).await?),
        Err(timeout) => match printer.get_stored_id() {
            Some(id) => Err(PaymentError::from_open(&id, "the payment", &timeout).into()),
            None => Err(explain_failed_plan(engine, key, timeout).await?),
        },
    }
}

/// An earlier command under `key` may still pay, although this one has sent nothing.
pub async fn explain_failed_plan(
    engine: &SqliteEngine,
    key: Option<String>,
    error: tovana_wallet::Error,
) -> anyhow::Result<anyhow::Error> {
    if let Some(key) = key
        && let Some(record) = engine.get_store().load_record(&key).await?
        && !record.is_finished()
    {
        return Ok(PaymentError::from_open(&key, format_args!("the {record}"), &error).into());
    }
    Ok(explain_refusal(error))
}

fn describe_plan(plan: &Plan) -> (serde_json::Value, String) {
    let Quote { due_count, amount, fee, total, new_account_count, max_fee, merge_fee } = plan.quote;
    let (rows, record) = (plan.get_rows(), plan.get_record());
    let payee = rows[0].terms.payee.to_string();
    let merge_note =
        merge_fee.map(|it| format!(" Preparing the coins costs another {it}.")).unwrap_or_default();
    match record.get_kind() {
        Kind::Transfer => {
            let row_count = rows.len();
            let mut text = match row_count {
                1 => format!("Sending a transfer of {amount} to {payee}. Fee: {fee}."),
                _ => format!(
                    "Paying {amount} to {due_count} of the {row_count} rows of payroll {:?}. Fee: \
                     {fee}.",
                    record.id
                ),
            };
            text += &match (new_account_count, row_count) {
                (0, _) => String::new(),
                (_, 1) => {
                    "\nThis address has never been paid. Check that it is the right one.".to_owned()
                }
                _ => format!("\n{new_account_count} of the addresses have never been paid."),
            };
            let is_in_flight =
                |row: &&Row| matches!(row.state, State::Legacy { nonce: Some(_), .. });
            let value = json!({
                "total": amount,
                "fee": fee,
                "new_account_count": new_account_count,
                "unpaid_count": due_count,
                "in_flight_count": rows.iter().filter(is_in_flight).count(),
                "row_count": row_count,
            });
            (value, text)
        }
        Kind::Withdrawal | Kind::Exit if rows.len() == 1 => (
            json!({ "amount": amount, "fee": fee, "destination": payee }),
            format!("Withdrawing {amount} to {payee}. Fee: {fee}. Total debit: {total}."),
        ),
        Kind::Withdrawal | Kind::Exit => {
            let fee = fee.0.checked_div(due_count as u64).unwrap_or_default();
            (
                json!({ "row_count": due_count, "fee": fee, "total": total }),
                format!("Making {due_count} withdrawals. Fee: {fee} each. Total debit: {total}."),
            )
        }
        Kind::Deposit => {
            let text = format!(
                "Depositing {amount}. Base ledger fee: {fee}, raised up to {} if it does not \
                 confirm.{merge_note}",
                max_fee.unwrap_or(fee)
            );
            (
                json!({ "amount": amount, "fee": fee, "max_fee": max_fee, "merge_fee": merge_fee }),
                text,
            )
        }
        Kind::BasePayment => {
            let mut value = json!({ "amount": amount, "fee": fee, "merge_fee": merge_fee, "destination": payee });
            let mut limit_note = String::new();
            if let Some(max_fee) = max_fee {
                value["max_fee"] = json!(max_fee);
                limit_note = format!(", or up to {max_fee} if base fees rise");
            }
            (
                value,
                format!(
                    "Sending {amount} in base coins to {payee}. Fee: {fee}{limit_note}.{merge_note}"
                ),
            )
        }
    }
}
