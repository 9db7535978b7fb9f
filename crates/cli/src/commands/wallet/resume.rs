//! `resume`, and the part of `exit` that finishes earlier withdrawals.

use anyhow::Context as _;
use futures::FutureExt as _;
use futures::stream::{self, FuturesUnordered, StreamExt as _};
use tovana_protocol::Amount;
use tovana_spreadsheet::parse_amount;
use tovana_wallet::{Kind, Plan, Record, ResumeOptions, SqliteEngine, Store as _};

use super::account::list_untracked_withdrawals;
use super::deposit::Limits;
use super::error::PaymentError;
use super::lookup::print_cancellation;
use super::progress::ProgressPrinter;
use super::report::{Context, print_report};
use super::session::Session;

#[derive(clap::Args)]
pub struct Arguments {
    /// Finish only this payment, and sign it again if it is an expired withdrawal.
    #[arg(value_name = "PAYMENT")]
    id: Option<String>,
    /// Replace the unconfirmed transaction of that `send-base` by one with this higher fee.
    #[arg(long, requires = "id", value_parser = parse_amount)]
    fee: Option<Amount>,
    #[command(flatten)]
    limits: Limits,
}

pub async fn resume_payments(session: &Session, arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { id, fee, limits } = arguments;
    let (store, max_fee) = (session.open_store().await?, limits.max_fee);
    limits.apply_trust(&session.get_client()?).await;
    if let Some(id) = id {
        let record = store.load_record(&id).await?.ok_or(tovana_wallet::Error::UnknownId(id))?;
        limits.check_records(std::slice::from_ref(&record))?;
        let options =
            ResumeOptions { renews: is_withdrawal(&record), fee, max_fee, is_forced: false };
        return resume_record(session, &session.open_engine().await?, &record, options).await;
    }
    let records = store.list_unfinished().await?;
    limits.check_records(&records)?;
    // An idle wallet needs no passphrase.
    if records.is_empty() && list_untracked_withdrawals(session, &store, true).await?.is_empty() {
        return session.console.print_result(&serde_json::json!({}), "Nothing to resume.");
    }
    let (engine, mut idle_records) = (&session.open_engine().await?, Vec::new());
    for record in &records {
        match engine.is_running(&record.id).await? {
            true => {
                session.console.print_warning(format_args!("Another process runs the {record}."))
            }
            false => idle_records.push(record),
        }
    }
    let resume = |record: &Record| {
        let max_fee = max_fee.filter(|_| record.get_kind() == Kind::Deposit);
        let (record, options) = (record.clone(), ResumeOptions { max_fee, ..Default::default() });
        async move { resume_record(session, engine, &record, options).await }
    };
    // Transfers take turns, oldest first, because each may hold a nonce that the next one needs.
    let (transfers, others): (Vec<_>, Vec<_>) =
        idle_records.into_iter().partition(|record| record.get_kind() == Kind::Transfer);
    let resume_untracked = async {
        let is_optional = !records.is_empty();
        let plans = engine.list_untracked(false).await;
        let plans = match plans.context("cannot ask the network for unpaid withdrawals") {
            result if is_optional => session.console.warn_on_error(result).unwrap_or_default(),
            result => result?,
        };
        let results = stream::iter(plans).then(|plan| follow_plan(session, engine, plan));
        session.console.merge_results(results).await
    };
    let mut results = FuturesUnordered::from_iter([
        session.console.merge_results(stream::iter(transfers).then(resume)).boxed_local(),
        resume_untracked.boxed_local(),
    ]);
    results.extend(others.into_iter().map(|record| resume(record).boxed_local()));
    session.console.merge_results(results).await
}

pub fn is_withdrawal(record: &Record) -> bool {
    matches!(record.get_kind(), Kind::Withdrawal | Kind::Exit)
}

pub async fn resume_record(
    session: &Session,
    engine: &SqliteEngine,
    record: &Record,
    options: ResumeOptions,
) -> anyhow::Result<()> {
    let printer = ProgressPrinter::new(session, record)?;
    let (on_event, is_bounded) =
        (|it| printer.print_event(it), record.get_kind() == Kind::Transfer);
    session.timer.extend_for_rows(record.rows.len());
    let resume = engine.resume(&record.id, options, &on_event);
    let report = session.timer.run_if(is_bounded, resume).await.flatten();
    let report = report
        .map_err(|it| PaymentError::from_open(&record.id, format_args!("the {record}"), &it))?;
    if is_bounded && report.record.is_finished() {
        session.timer.reset();
    }
    match report.outcome {
        _ if report.record.is_cancelling && report.record.is_finished() => {
            print_cancellation(session, engine, report).await
        }
        _ => print_report(session, engine, report, Context::default()).await,
    }
}

/// Follows withdrawals that another device or an earlier directory has signed.
pub async fn follow_plan(
    session: &Session,
    engine: &SqliteEngine,
    plan: Plan,
) -> anyhow::Result<()> {
    let printer = ProgressPrinter::new(session, plan.get_record())?;
    let report = engine.execute(plan, &|event| printer.print_event(event)).await?;
    print_report(session, engine, report, Context::default()).await
}
