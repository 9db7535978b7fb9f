//! `link`: payments to someone who has no account yet.

use serde_json::{Value, json};
use tovana_protocol::Amount;
use tovana_protocol::base::OutputKey;
use tovana_spreadsheet::parse_amount;
use tovana_wallet::json::describe_link_status;
use tovana_wallet::{
    Error, Link, LinkReport, LinkRequest, LinkState, LinkStatus, Outcome, Quote, SqliteEngine,
};

use super::error::{PaymentError, PaymentState, explain_refusal};
use super::options::IdentityOptions;
use super::payment::{execute_plan, explain_failed_plan};
use super::progress::ProgressPrinter;
use super::qr_code::{QrFileOption, format_for_terminal};
use super::report::{Context, print_payouts};
use super::session::Session;
use crate::base_address::parse_base_address;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Fund a link, and print it. Whoever gets the link can collect its amount.
    Create {
        /// What the collector receives, in minor units. The fees are debited on top.
        #[arg(value_parser = parse_amount)]
        amount: Amount,
        #[command(flatten)]
        identity: IdentityOptions,
    },
    /// Move a link's amount to this wallet.
    Collect(LinkArgument),
    /// Take back a link of this wallet that nobody has collected.
    Cancel(LinkArgument),
    /// Show a link's amount, and whether it is open, collected or cancelled.
    Show {
        #[command(flatten)]
        link: LinkArgument,
        #[command(flatten)]
        qr_file: QrFileOption,
    },
    /// List the uncollected links of this account, from any of its devices.
    List {
        /// Also list those that are collected or cancelled.
        #[arg(long)]
        all: bool,
    },
    /// Withdraw a link's funds with only the base ledger and a watcher.
    Exit {
        #[command(flatten)]
        link: LinkArgument,
        /// The base ledger address to pay, bcrt1p… [default: the wallet's]
        #[arg(long = "to", value_name = "ADDRESS", value_parser = parse_base_address)]
        destination: Option<OutputKey>,
    },
}

#[derive(clap::Args)]
pub struct LinkArgument {
    /// The link, as `link create` or the web wallet has shown it.
    // `clap` would print the secret of a mistyped link.
    link: String,
}

impl LinkArgument {
    fn parse_link(&self) -> Result<Link, Error> {
        self.link.parse()
    }
}

pub async fn run_command(session: &Session, command: Command) -> anyhow::Result<()> {
    let (engine, timer) = (&session.open_connected_engine().await?, &session.timer);
    match command {
        Command::Create { amount, identity } => {
            let (key, allows_equal) = (identity.idempotency_key, identity.new);
            create_link(session, engine, LinkRequest { amount, key, allows_equal }).await
        }
        Command::Collect(argument) => {
            let link = argument.parse_link()?;
            let result = timer.run_if(true, engine.collect_link(&link)).await;
            let _report = print_spend(session, &link, result, "collect")?;
            session.console.warn_on_error(engine.acknowledge_link(&link).await.map_err(Into::into));
            Ok(())
        }
        Command::Cancel(argument) => {
            let link = argument.parse_link()?;
            let result = timer.run_if(true, engine.cancel_link(&link)).await;
            print_spend(session, &link, result, "cancel").map(drop)
        }
        Command::Show { link, qr_file } => {
            let link = link.parse_link()?;
            let status = timer.run_if(true, engine.read_link(&link)).await.flatten()?;
            qr_file.write_code(&link.to_string())?;
            session.console.print_result(&describe_link_status(&status), format_status(&status))
        }
        Command::List { all } => {
            let mut statuses = engine.list_links().await?;
            statuses.retain(|status| all || status.state == LinkState::Open);
            let links: Value = statuses.iter().map(describe_link_status).collect();
            let lines = statuses.iter().map(|it| format!("{}\n{}", format_status(it), it.link));
            let text = lines.reduce(|left, right| format!("{left}\n\n{right}"));
            session
                .console
                .print_result(&json!({ "links": links }), text.unwrap_or("No links.".into()))
        }
        Command::Exit { link, destination } => {
            let destination = destination.unwrap_or(session.load_key_file()?.get_receiving_key());
            exit_link(session, engine, &link.parse_link()?, destination).await
        }
    }
}

async fn create_link(
    session: &Session,
    engine: &SqliteEngine,
    request: LinkRequest,
) -> anyhow::Result<()> {
    let key = request.key.clone();
    let plan = match session.timer.run_if(true, engine.prepare_link(request)).await.flatten() {
        Ok(plan) => plan,
        Err(error) => return Err(explain_failed_plan(engine, key, error).await?),
    };
    let Quote { due_count, amount, fee, total, .. } = plan.quote;
    if due_count > 0 {
        let text =
            format!("Creating a payment link of {amount}. Fee: {fee}. Total debit: {total}.");
        session
            .console
            .confirm_payment(&json!({ "amount": amount, "fee": fee, "total": total }), text)?;
    }
    let context = Context::from_plan(&plan, false);
    execute_plan(session, engine, plan, key, context).await
}

/// Returns the result of the payment that has funded `link`. A repeat has no `quote` with a fee.
pub fn describe_funding(link: &Link, quote: Option<Quote>) -> anyhow::Result<(Value, String)> {
    let (url, amount) = (link.to_string(), link.get_amount());
    let fee = quote.filter(|it| it.due_count > 0).map(|it| it.fee);
    let value = json!({ "link": url, "amount": amount, "fee": fee, "address": link.get_address() });
    let code = format_for_terminal(&url)?;
    let text =
        format!("{code}{url}\nWhoever has this link can collect {amount}, until you cancel it.");
    Ok((value, text))
}

/// `result` is `Err` after the timeout. `verb` is the subcommand. Returns the report of a success.
fn print_spend(
    session: &Session,
    link: &Link,
    result: Result<Result<LinkReport, Error>, Error>,
    verb: &str,
) -> anyhow::Result<LinkReport> {
    let (payment_id, amount) = (link.get_address().to_string(), link.get_amount());
    let report = match result {
        Ok(Err(error)) => return Err(explain_refusal(error)),
        Err(cause) | Ok(Ok(LinkReport { outcome: Outcome::Open(cause), .. })) => {
            let message = format!(
                "the link of {amount} is undecided, and this command may still take effect: {cause}. \
                 Run `tovana wallet link {verb}` again"
            );
            return Err(PaymentError::with_open_state(&payment_id, &cause, message).into());
        }
        Ok(Ok(LinkReport { outcome: Outcome::Failed(failure), .. })) => {
            let message = format!("too late to {verb} the link of {amount}: {failure}");
            let (state, code) = (PaymentState::Failed, Some(failure.get_code()));
            return Err(PaymentError { payment_id, state, code, message }.into());
        }
        Ok(Ok(report)) => report,
    };
    let LinkReport { ref status, is_repeat, ref receipt, .. } = report;
    let mut value = describe_link_status(status);
    value["id"] = json!(receipt.as_ref().map(|it| it.operation.compute_id()));
    value["is_repeat"] = is_repeat.into();
    let text = match (status.state, is_repeat) {
        (LinkState::Cancelled, _) => {
            format!("Cancelled the link. Its {amount} are back in this wallet.")
        }
        (_, false) => format!("Collected {amount}."),
        (_, true) => format!(
            "Nothing new was collected: an earlier command has moved the link's {amount} to this account."
        ),
    };
    session.console.print_result(&value, text).map(|()| report)
}

/// The balance lacks the funds of the account's open links. A slow search for them is given up.
pub async fn warn_about_open_links(session: &Session, engine: &SqliteEngine) {
    let statuses = tokio::time::timeout(session.timer.timeout, engine.list_links()).await;
    let Ok(Ok(mut statuses)) = statuses else { return };
    statuses.retain(|status| status.state == LinkState::Open);
    let amounts = statuses.iter().map(|status| status.link.get_amount());
    if let Some(total) = amounts.reduce(Amount::saturating_add) {
        session.console.print_warning(format_args!(
            "This exit leaves out the {total} in open payment links. `tovana wallet link list` \
             shows them, and `tovana wallet link exit LINK` withdraws one."
        ));
    }
}

async fn exit_link(
    session: &Session,
    engine: &SqliteEngine,
    link: &Link,
    destination: OutputKey,
) -> anyhow::Result<()> {
    let (amount, fee) =
        (link.get_amount(), session.get_client()?.get_parameters().min_withdrawal_fee);
    let text =
        format!("Withdrawing the link of {amount}, which pays a fee of {fee} from its funds.");
    session.console.confirm_payment(&json!({ "amount": amount, "fee": fee }), text)?;
    let printer = ProgressPrinter::from_row_count(session, 1)?;
    // The directory does not store this payment, so `resume` cannot continue it.
    let on_event = |event| {
        if matches!(event, tovana_wallet::Event::Withdrawal { .. }) {
            printer.print_event(event);
        }
    };
    let mut report =
        engine.exit_link(link, destination, &on_event).await.map_err(explain_refusal)?;
    report.record.id = link.get_address().to_string();
    print_payouts(session, &report, Some(link.get_address()))?;
    match &report.outcome {
        Outcome::Paid => Ok(()),
        Outcome::Open(cause) => {
            let message =
                format!("the link's exit may still be paid: {cause}. Run this command again");
            Err(PaymentError::with_open_state(&report.record.id, cause, message).into())
        }
        Outcome::Failed(failure) => {
            Err(PaymentError::from_failure(&report.record.id, "the link's exit", failure).into())
        }
    }
}

fn format_status(LinkStatus { link, state, .. }: &LinkStatus) -> String {
    let state = match state {
        LinkState::Unfunded => "unfunded, so it cannot be collected".to_owned(),
        LinkState::Open => "open".to_owned(),
        LinkState::Collected { recipient: Some(recipient) } => format!("collected by {recipient}"),
        LinkState::Collected { recipient: None } => "collected".to_owned(),
        LinkState::Cancelled => "cancelled".to_owned(),
    };
    format!("The link of {} is {state}.", link.get_amount())
}
