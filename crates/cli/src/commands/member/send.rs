//! The commands with which the owner takes money out of a node, whose wallet engine makes the payments.

use anyhow::bail;
use tovana_keys::parse_recipient;
use tovana_node::NodeAdminClient;
use tovana_node::treasury::{
    PaymentCommand, PaymentOrder, PaymentReport, PaymentRequest, PaymentState,
};
use tovana_protocol::base::OutputKey;
use tovana_protocol::{Address, Amount};

use super::print_json;
use super::repeats::check_lost_payments;
use crate::base_address::{format_base_address, parse_base_address};
use crate::output::{confirm_on_terminal, print_result};

#[derive(clap::Args)]
pub struct SideArguments {
    /// A side address, such as that of your wallet.
    #[arg(value_parser = parse_recipient)]
    recipient: Address,
    #[command(flatten)]
    terms: Terms,
    /// Pay once under this key, which the ledger records, however often the command is repeated.
    #[arg(long, value_name = "KEY", conflicts_with_all = ["after", "new"])]
    idempotency_key: Option<String>,
}

#[derive(clap::Args)]
pub struct BaseArguments {
    /// A base address.
    #[arg(value_parser = parse_base_address)]
    destination: OutputKey,
    #[command(flatten)]
    terms: Terms,
}

#[derive(clap::Args)]
struct Terms {
    /// In minor units.
    #[arg(required_unless_present = "all", value_parser = clap::value_parser!(u64).range(1..))]
    amount: Option<u64>,
    /// Send as much as the node can spare.
    #[arg(long, conflicts_with = "amount")]
    all: bool,
    /// Make another payment although an equal one is unfinished.
    #[arg(long)]
    new: bool,
    /// Pay again after this equal payment, which the node has lost with its data.
    #[arg(long, value_name = "ID", conflicts_with = "all")]
    after: Option<String>,
    /// Do not ask for confirmation at a terminal.
    #[arg(long, short)]
    yes: bool,
}

pub async fn send_balance(
    admin: &NodeAdminClient,
    SideArguments { recipient, terms, idempotency_key }: SideArguments,
    is_json: bool,
) -> anyhow::Result<()> {
    let amount = terms.amount.map(Amount);
    if !terms.yes {
        let quantity = amount.map_or("all".into(), |amount| amount.to_string());
        confirm_on_terminal(&format!("Send {quantity} of the node's balance to {recipient}?"))?;
    }
    let request = PaymentRequest::Side { recipient, amount };
    send_payment(admin, request, idempotency_key, &terms, is_json).await
}

pub async fn send_coins(
    admin: &NodeAdminClient,
    BaseArguments { destination, terms }: BaseArguments,
    is_json: bool,
) -> anyhow::Result<()> {
    let (amount, address) = (terms.amount.map(Amount), format_base_address(destination));
    if !terms.yes {
        let quantity = amount.map_or("all spare".into(), |amount| amount.to_string());
        confirm_on_terminal(&format!("Send {quantity} base coins of the node to {address}?"))?;
    }
    eprintln!("Waiting until the payment is final, which takes 6 to 12 base blocks.");
    send_payment(admin, PaymentRequest::Base { destination, amount }, None, &terms, is_json).await
}

async fn send_payment(
    admin: &NodeAdminClient,
    request: PaymentRequest,
    idempotency_key: Option<String>,
    terms: &Terms,
    is_json: bool,
) -> anyhow::Result<()> {
    if idempotency_key.is_none() {
        check_lost_payments(admin, request, terms.after.as_deref()).await?;
    }
    let order = PaymentOrder { request, idempotency_key, allows_equal: terms.new };
    run_command(admin, PaymentCommand::Send(order), is_json).await
}

/// Fails unless the payment is in the state that `command` asks for. The node lists a payment as
/// unreported until its outcome has been printed.
pub async fn run_command(
    admin: &NodeAdminClient,
    command: PaymentCommand,
    is_json: bool,
) -> anyhow::Result<()> {
    let report = admin.run_payment_command(&command).await?;
    let expected_state = match command {
        PaymentCommand::Send(_) | PaymentCommand::Resume { .. } => PaymentState::Paid,
        PaymentCommand::Cancel { .. } => PaymentState::Failed,
        PaymentCommand::Lookup { .. } => return print_report(&report, is_json),
    };
    print_report(&report, is_json)?;
    let id = &report.id;
    if report.state == PaymentState::Open {
        bail!("payment {id:?} may still execute; run `member resume {id}` or `member cancel {id}`");
    }
    if let Err(error) = admin.acknowledge_payment(id).await {
        eprintln!("warning: the node still lists payment {id:?} as unreported: {error:#}");
    }
    match report.state {
        state if state == expected_state => Ok(()),
        PaymentState::Paid => bail!("payment {id:?} was paid, so it cannot be cancelled"),
        _ => bail!("payment {id:?} has failed"),
    }
}

fn print_report(report: &PaymentReport, is_json: bool) -> anyhow::Result<()> {
    if is_json {
        return print_json(report);
    }
    let PaymentReport { id, state, amount, payee, txid, .. } = report;
    let (payee, reason) =
        (payee.as_deref().unwrap_or_default(), report.reason.as_deref().unwrap_or_default());
    print_result(match state {
        PaymentState::Paid => {
            let transaction =
                txid.map(|txid| format!(" in transaction {txid}")).unwrap_or_default();
            let origin = if report.is_repeat { "An earlier command made" } else { "This is" };
            format!("Sent {amount} to {payee}{transaction}. {origin} payment {id}.")
        }
        PaymentState::Open => format!("Payment {id} is open: {reason}."),
        PaymentState::Failed => format!("Payment {id} will never be paid: {reason}."),
    })
}
