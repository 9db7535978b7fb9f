//! The result of a command that pays or resumes.

use anyhow::Context as _;
use serde_json::{Value, json};
use tovana_protocol::{Address, Amount, PaymentIdentity};
use tovana_wallet::{
    AccountView, Kind, Method, Outcome, Payee, Plan, Proof, Quote, Report, Row, SqliteEngine, State,
};

use super::error::PaymentError;
use super::files::RECEIPTS;
use super::history::{TransactionKind, log_transaction};
use super::link::describe_funding;
use super::receipts::save_receipt;
use super::session::Session;

/// What the command knows beyond the report. `resume` has the default.
#[derive(Clone, Copy, Default)]
pub struct Context {
    pub is_file: bool,
    pub quote: Option<Quote>,
    pub account: Option<AccountView>,
}

impl Context {
    pub fn from_plan(plan: &Plan, is_file: bool) -> Self {
        Self { is_file, quote: Some(plan.quote), account: Some(plan.get_account()) }
    }
}

/// Prints what is paid, and fails unless all is.
pub async fn print_report(
    session: &Session,
    engine: &SqliteEngine,
    mut report: Report,
    context: Context,
) -> anyhow::Result<()> {
    match (report.record.get_kind(), &report.outcome) {
        (Kind::Withdrawal | Kind::Exit, _) => print_payouts(session, &report, None)?,
        (Kind::Transfer, Outcome::Paid) if let Some(link) = engine.get_link(&report.record) => {
            print_paid(
                session,
                &report,
                report.is_repeat(),
                describe_funding(&link, context.quote)?,
            )?
        }
        (Kind::Transfer, Outcome::Paid) => {
            print_transfers(session, engine, &mut report, context).await?
        }
        (Kind::Deposit | Kind::BasePayment, Outcome::Paid) => print_transaction(session, &report)?,
        _ => {}
    }
    let Report { record, outcome, .. } = &report;
    session.console.warn_on_error(engine.acknowledge(&record.id).await.map_err(Into::into));
    let payment = match (record.rows.len(), list_paid_rows(&report).count()) {
        (0 | 1, _) => format!("the {record}"),
        (_, paid_count) => format!("the {record}, of which {paid_count} are paid,"),
    };
    match outcome {
        Outcome::Paid => Ok(()),
        Outcome::Open(cause) => Err(PaymentError::from_open(&record.id, payment, cause).into()),
        Outcome::Failed(failure) => {
            Err(PaymentError::from_failure(&record.id, payment, failure).into())
        }
    }
}

/// `nonce` and `id` are null until the row is paid.
pub fn format_transfer_row(Row { terms, state, .. }: &Row) -> Value {
    let proof = if let State::Paid(proof) = state { *proof } else { Proof::default() };
    let mut value = json!({ "amount": terms.amount, "nonce": proof.nonce });
    match terms.payee {
        Payee::Account(address) => {
            (value["recipient"], value["id"]) = (json!(address), json!(proof.operation_id))
        }
        Payee::Base(_) => value["destination"] = terms.payee.to_string().into(),
    }
    if let Some(txid) = proof.txid {
        value["txid"] = json!(txid);
    }
    if !terms.reference.is_empty() {
        value["reference"] = json!(terms.reference);
    }
    value
}

pub fn list_paid_rows(report: &Report) -> impl Iterator<Item = (usize, &Row, Proof)> {
    report.record.rows.iter().enumerate().filter_map(|(index, row)| match row.state {
        State::Paid(proof) => Some((index, row, proof)),
        _ => None,
    })
}

fn print_paid(
    session: &Session,
    report: &Report,
    is_repeat: bool,
    (mut value, mut text): (Value, String),
) -> anyhow::Result<()> {
    (value["payment_id"], value["state"]) = (json!(report.record.id), json!("paid"));
    if is_repeat {
        value["is_repeat"] = true.into();
        text += "\nAn earlier command made this payment, and may have reported it already.";
    }
    session.console.print_result(&value, text)
}

/// A file of one row and a single transfer under a key are one payment, which has the fields of both.
async fn print_transfers(
    session: &Session,
    engine: &SqliteEngine,
    report: &mut Report,
    context: Context,
) -> anyhow::Result<()> {
    let (row_count, paid_count) = (report.record.rows.len(), report.paid_count);
    let (mut value, mut text) = match row_count {
        1 => describe_transfer(session, engine, report, context).await?,
        _ => (json!({}), String::new()),
    };
    let (name, skipped_count) = (&report.record.id, row_count - paid_count);
    if !matches!(report.record.method, Method::Salted { .. }) {
        value["name"] = json!(name);
        (value["paid_count"], value["skipped_count"]) = (paid_count.into(), skipped_count.into());
        value["rows"] = report.record.rows.iter().map(format_transfer_row).collect();
    }
    if context.is_file || row_count > 1 {
        value["is_repeat"] = false.into();
        text = format!(
            "All {row_count} rows of payroll {name:?} are paid, each once: {paid_count} now, and \
             {skipped_count} earlier."
        );
    }
    print_paid(session, report, report.is_repeat(), (value, text))
}

async fn describe_transfer(
    session: &Session,
    engine: &SqliteEngine,
    report: &mut Report,
    Context { quote, account, .. }: Context,
) -> anyhow::Result<(Value, String)> {
    let (_, row, proof) = list_paid_rows(report).next().context("the transfer is not paid")?;
    let (terms, id) = (row.terms.clone(), proof.operation_id.context("the transfer has no id")?);
    let (client, receipt) = (session.get_client()?, report.receipt.take());
    let receipt = receipt.filter(|receipt| receipt.operation.compute_id() == id);
    // The payment is final, so it is reported even if its receipt or its fee cannot be read now.
    let path = session.get_files(&client).get_path(RECEIPTS, &id.to_string());
    let saved = session.timer.run_if(true, save_receipt(&client, id, receipt, &path)).await;
    let receipt = session.console.warn_on_error(saved.map_err(Into::into).flatten());
    // Another payment may have created the recipient's account since the quote.
    let quote = quote.filter(|quote| quote.due_count > 0);
    let fee = match (quote.filter(|it| it.new_account_count == 0 && !report.is_repeat()), &receipt)
    {
        (Some(quote), _) => Some(quote.fee),
        (None, Some(receipt)) => {
            let read =
                engine.get_transport().read_fee(receipt, account.zip(quote.map(|it| it.fee)));
            session.timer.run_if(true, read).await.ok().flatten()
        }
        (None, None) => None,
    };
    let path = receipt.map(|_| path);
    let mut value = json!({
        "id": id,
        "recipient": terms.payee.to_string(),
        "amount": terms.amount,
        "fee": fee,
        "reference": terms.reference,
        "nonce": proof.nonce,
        "receipt_file": path,
    });
    if let (None, Some(quote)) = (fee, quote) {
        value["max_fee"] = json!(quote.fee);
    }
    let receipt =
        path.map_or(format!("run `tovana wallet receipt {id}`"), |path| path.display().to_string());
    let (amount, payee) = (terms.amount, terms.payee);
    Ok((value, format!("Sent {amount} to {payee}\nId            {id}\nReceipt       {receipt}")))
}

/// `link_address` is the account of a link's exit.
pub fn print_payouts(
    session: &Session,
    report: &Report,
    link_address: Option<Address>,
) -> anyhow::Result<()> {
    let record_fee = session.get_client()?.get_rules().get_fees().record_fee;
    // The report does not say which rows are new, so any of them may have been printed before.
    let is_repeat = report.paid_count < list_paid_rows(report).count();
    for (index, Row { terms, identity, .. }, Proof { nonce, txid, fee, .. }) in
        list_paid_rows(report)
    {
        let has_key = identity.and_then(PaymentIdentity::get_chain_link).is_some();
        let fee =
            fee.map(|fee| fee.saturating_add(if has_key { record_fee } else { Amount::ZERO }));
        let (amount, destination) = (terms.amount, terms.payee.to_string());
        let value = json!({
            "index": index,
            "txid": txid,
            "amount": amount,
            "fee": fee,
            "destination": destination,
            "nonce": nonce,
            "reference": terms.reference,
        });
        let mut text = format!("Paid {amount} to {destination}");
        if let Some((txid, nonce)) = txid.zip(nonce) {
            text += &format!(" in transaction {txid}");
            log_transaction(
                session,
                TransactionKind::Payout { nonce, connector_key: None },
                txid,
                amount,
                link_address,
            );
        }
        print_paid(session, report, is_repeat, (value, text))?;
    }
    Ok(())
}

fn print_transaction(session: &Session, report: &Report) -> anyhow::Result<()> {
    let (record, terms) = (&report.record, &report.record.rows[0].terms);
    let (txid, amount) = (record.get_txid().context("the payment has no txid")?, terms.amount);
    let mut value = json!({ "txid": txid, "amount": amount });
    let (kind, text) = match terms.payee {
        Payee::Account(_) => (TransactionKind::Deposit, format!("Credited {amount}")),
        payee @ Payee::Base(_) => {
            // A device that has not signed the payment does not know its fee.
            let is_signed = matches!(record.method, Method::BasePayment { funding: Some(_), .. });
            value["fee"] = json!(record.get_base_fee().filter(|_| is_signed));
            value["destination"] = payee.to_string().into();
            (
                TransactionKind::BasePayment,
                format!("Paid {amount} to {payee} in transaction {txid}"),
            )
        }
    };
    log_transaction(session, kind, txid, amount, None);
    print_paid(session, report, report.is_repeat(), (value, text))
}
