//! `member send` and `member send-base`, with which the owner takes money out of a node.

use anyhow::ensure;
use serde_json::json;
use tovana_client::Client;
use tovana_keys::parse_recipient;
use tovana_node::NodeAdminClient;
use tovana_node::treasury::{BasePayment, SidePayment};
use tovana_protocol::base::OutputKey;
use tovana_protocol::{Address, Amount};

use super::print_json;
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
        None => find_max_transfer(admin, recipient).await?,
    };
    if !terms.yes {
        confirm_on_terminal(&format!("Send {amount} of the node's balance to {recipient}?"))?;
    }
    let receipt = admin.send_balance(SidePayment { recipient, amount }).await?;
    match is_json {
        true => print_json(&json!({ "amount": amount, "receipt": receipt })),
        false => print_result(format!("Sent {amount} to {recipient}.")),
    }
}

async fn find_max_transfer(admin: &NodeAdminClient, recipient: Address) -> anyhow::Result<Amount> {
    let client = Client::new(admin.get_network().await?)?;
    let fee = client.quote_transfers(&[recipient], false).await?.fee;
    let balance = admin.get_membership().await?.balance;
    ensure!(balance > fee, "the node's balance is {balance}, and the fee is {fee}");
    Ok(balance.saturating_sub(fee))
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
    let sent = admin.send_coins(BasePayment { destination, amount }).await?;
    if is_json {
        return print_json(&sent);
    }
    print_result(format!("Sent {} to {address} in transaction {}.", sent.amount, sent.txid))
}
