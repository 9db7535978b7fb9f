//! `withdraw` and `exit`.

use anyhow::{Context as _, bail};
use futures::FutureExt as _;
use futures::future::join_all;
use tovana_protocol::Amount;
use tovana_protocol::base::OutputKey;
use tovana_spreadsheet::parse_amount;
use tovana_wallet::{
    Kind, Method, Payee, Record, Request, ResumeOptions, Row, SqliteEngine, State, Store as _,
    Terms,
};

use super::error::{PaymentError, PaymentState};
use super::link::warn_about_open_links;
use super::options::{FileOptions, IdentityOptions, ReferenceOption};
use super::payment::pay_request;
use super::receipts::load_newest_receipt;
use super::resume::{follow_plan, is_withdrawal, resume_record};
use super::session::Session;
use crate::base_address::parse_base_address;

#[derive(clap::Args)]
pub struct WithdrawArguments {
    /// In minor units. The fee is debited on top.
    #[arg(value_parser = parse_amount, required_unless_present_any = ["file", "all"])]
    amount: Option<Amount>,
    /// Withdraw the whole balance, less the fees.
    #[arg(long, conflicts_with = "amount")]
    all: bool,
    #[command(flatten)]
    file: FileOptions,
    /// The base ledger address to pay, bcrt1p… [default: the wallet's]
    #[arg(long = "to", value_name = "ADDRESS", conflicts_with = "file", value_parser = parse_base_address)]
    destination: Option<OutputKey>,
    #[command(flatten)]
    options: SharedOptions,
    /// Make every check, show what would be paid, and send nothing.
    #[arg(long)]
    dry_run: bool,
}

#[derive(clap::Args)]
pub struct ExitArguments {
    /// In minor units [default: the unfinished withdrawals, or else the whole balance]
    #[arg(value_parser = parse_amount)]
    amount: Option<Amount>,
    /// The base ledger address to pay, bcrt1p… [default: the wallet's]
    #[arg(long = "to", value_name = "ADDRESS", value_parser = parse_base_address)]
    destination: Option<OutputKey>,
    #[command(flatten)]
    options: SharedOptions,
}

#[derive(clap::Args)]
struct SharedOptions {
    /// What the payer of each withdrawal earns [default: the least that gets it paid]
    #[arg(long, value_parser = parse_amount)]
    fee: Option<Amount>,
    #[command(flatten)]
    identity: IdentityOptions,
    #[command(flatten)]
    reference: ReferenceOption,
}

pub async fn start_withdrawal(
    session: &Session,
    arguments: WithdrawArguments,
) -> anyhow::Result<()> {
    let WithdrawArguments { amount, all, file, destination, options, dry_run } = arguments;
    let mut request = options.build_request(session, Kind::Withdrawal, destination, amount)?;
    let parse_payee = |text: &str| Ok(Payee::Base(parse_base_address(text)?));
    let label = (&options.identity, &options.reference);
    let rows = file.read_payments(&session.get_client()?, label, "destination", parse_payee)?;
    request.is_file = rows.is_some();
    (request.rows, request.is_whole_balance) = (rows.unwrap_or(request.rows), all);
    pay_request(session, &session.open_engine().await?, request, dry_run).await
}

pub async fn start_exit(session: &Session, arguments: ExitArguments) -> anyhow::Result<()> {
    let ExitArguments { amount, destination, options } = &arguments;
    let mut request = options.build_request(session, Kind::Exit, *destination, *amount)?;
    let (engine, client) = (session.open_engine().await?, session.get_client()?);
    let receipt = load_newest_receipt(&session.get_files(&client));
    if let Some(receipt) = session.console.warn_on_error(receipt).flatten() {
        client.restrict_to_watchers()?.offer_certificate(&receipt.certified_header).await;
    }
    let exit = async {
        if amount.is_none() && request.key.is_none() {
            if force_withdrawals(session, &engine, &arguments).await? {
                return Ok(());
            }
            request.allows_equal = true;
        }
        pay_request(session, &engine, request, false).await
    };
    let warn = async {
        if amount.is_none() {
            warn_about_open_links(session, &engine).await;
        }
        std::future::pending().await
    };
    tokio::select! {
        result = Box::pin(exit) => result,
        result = Box::pin(warn) => result,
    }
}

/// Posts the unfinished withdrawals. Returns `false` if there is none, or if all stay open: ending
/// one takes a quorum, and the exit of the balance must not need one.
async fn force_withdrawals(
    session: &Session,
    engine: &SqliteEngine,
    arguments: &ExitArguments,
) -> anyhow::Result<bool> {
    let mut records = engine.get_store().list_unfinished().await?;
    // A cancellation comes too late for a row that the ledger has debited.
    let is_debited = |row: &Row| matches!(row.state, State::Executed { .. });
    records.retain(|it| is_withdrawal(it) && (!it.is_cancelling || it.rows.iter().any(is_debited)));
    let plans = engine.list_untracked(true).await;
    let plans = match plans.context("cannot ask the watchers for unpaid withdrawals") {
        result if records.is_empty() => result?,
        result => session.console.warn_on_error(result).unwrap_or_default(),
    };
    let mut all_records = records.iter().chain(plans.iter().map(|plan| plan.get_record()));
    let differing = all_records.find(|it| !arguments.matches_record(it)).map(Record::to_string);
    let options = ResumeOptions { is_forced: true, ..Default::default() };
    let stored = records.iter().map(|it| resume_record(session, engine, it, options).boxed_local());
    let untracked = plans.into_iter().map(|plan| follow_plan(session, engine, plan).boxed_local());
    let results = join_all(stored.chain(untracked)).await;
    let is_open = |error: &anyhow::Error| {
        error.downcast_ref().is_some_and(|it: &PaymentError| it.state == PaymentState::Open)
    };
    if results.iter().all(|result| result.as_ref().is_err_and(is_open)) {
        for result in results {
            session.console.warn_on_error(result);
        }
        return Ok(false);
    }
    session.console.merge_results(futures::stream::iter(results)).await?;
    if let Some(record) = differing {
        bail!(
            "`exit` has finished the earlier {record}, which --to, --fee and --reference cannot \
             change; repeat it for the rest of the balance"
        );
    }
    Ok(true)
}

impl ExitArguments {
    pub fn needs_era_2(&self) -> bool {
        let SharedOptions { identity, reference, .. } = &self.options;
        identity.idempotency_key.is_some() || !reference.get_text().is_empty()
    }

    fn matches_record(&self, record: &Record) -> bool {
        let has_fee =
            |given| matches!(record.method, Method::Withdrawal { fee, .. } if fee == given);
        let matches_terms = |terms: &Terms| {
            self.destination.is_none_or(|key| terms.payee == Payee::Base(key))
                && terms.reference.starts_with(&self.options.reference.get_text())
        };
        self.options.fee.is_none_or(has_fee)
            && record.rows.iter().all(|row| matches_terms(&row.terms))
    }
}

impl SharedOptions {
    /// Without an `amount`, it requests the whole balance.
    fn build_request(
        &self,
        session: &Session,
        kind: Kind,
        destination: Option<OutputKey>,
        amount: Option<Amount>,
    ) -> anyhow::Result<Request> {
        let payee =
            Payee::Base(destination.unwrap_or(session.load_key_file()?.get_receiving_key()));
        let terms = Terms {
            payee,
            amount: amount.unwrap_or_default(),
            reference: self.reference.get_text(),
        };
        let request = self.identity.build_request(kind, vec![terms]);
        Ok(Request { fee: self.fee, is_whole_balance: amount.is_none(), ..request })
    }
}
