//! `member send` and `member send-base`, with which the owner takes money out of a node.

use anyhow::ensure;
use tovana_client::Client;
use tovana_keys::parse_recipient;
use tovana_node::NodeAdminClient;
use tovana_node::treasury::{PaymentProof, PaymentRequest, UnreportedPayment};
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
    /// Pay again after this equal payment, which the node has lost with its data.
    #[arg(long, value_name = "ID")]
    after: Option<String>,
    /// Do not ask for confirmation at a terminal.
    #[arg(long, short)]
    yes: bool,
}

pub async fn send_balance(
    admin: &NodeAdminClient,
    SideArguments { recipient, terms }: SideArguments,
    is_json: bool,
) -> anyhow::Result<()> {
    let amount = match terms.amount {
        Some(amount) => Amount(amount),
        None => {
            // The balance no longer shows the amount of an earlier `--all`.
            let mut has_resumed = false;
            for UnreportedPayment { request, .. } in admin.list_known_payments().await?.unreported {
                if matches!(request, PaymentRequest::Side { recipient: it, .. } if it == recipient)
                {
                    send_payment(admin, request, &terms, &recipient.to_string(), is_json).await?;
                    has_resumed = true;
                }
            }
            let (balance, fee) = read_balance_and_fee(admin, recipient).await?;
            if balance <= fee && has_resumed {
                return Ok(());
            }
            ensure!(balance > fee, "the node's balance is {balance}, and the fee is {fee}");
            balance.saturating_sub(fee)
        }
    };
    if !terms.yes {
        confirm_on_terminal(&format!("Send {amount} of the node's balance to {recipient}?"))?;
    }
    send_payment(
        admin,
        PaymentRequest::Side { recipient, amount },
        &terms,
        &recipient.to_string(),
        is_json,
    )
    .await
}

async fn read_balance_and_fee(
    admin: &NodeAdminClient,
    recipient: Address,
) -> anyhow::Result<(Amount, Amount)> {
    let client = Client::new(admin.get_network().await?)?;
    let fee = client.quote_transfers(&[recipient], false).await?.fee;
    Ok((admin.get_membership().await?.balance, fee))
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
    send_payment(admin, PaymentRequest::Base { destination, amount }, &terms, &address, is_json)
        .await
}

/// The node forgets the payment only once it is printed, so no failure lets a repeat pay again.
async fn send_payment(
    admin: &NodeAdminClient,
    request: PaymentRequest,
    terms: &Terms,
    address: &str,
    is_json: bool,
) -> anyhow::Result<()> {
    check_lost_payments(admin, request, terms.after.as_deref()).await?;
    let sent = admin.send_payment(request).await?;
    let amount = sent.amount;
    match sent.proof {
        _ if is_json => print_json(&sent),
        PaymentProof::Receipt(_) => print_result(format!("Sent {amount} to {address}.")),
        PaymentProof::Txid(txid) => {
            print_result(format!("Sent {amount} to {address} in transaction {txid}."))
        }
    }?;
    if sent.is_repeat {
        eprintln!(
            "That is the payment of an earlier command that did not finish. To make a second \
             one, run the command again."
        );
    }
    if let Err(error) = admin.acknowledge_payment(request).await {
        eprintln!(
            "warning: the node may answer the next equal command with this payment: {error:#}"
        );
    }
    Ok(())
}
