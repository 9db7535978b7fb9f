//! `balance` and `watch`, which need no passphrase.

use std::pin::pin;

use futures::StreamExt as _;
use futures::future::try_join_all;
use serde_json::json;
use tovana_client::Client;
use tovana_client::api::HistoryQuery;
use tovana_keys::ToProtocol as _;
use tovana_keys::key_path::build_script;
use tovana_protocol::{Address, Amount};

use super::key_file::KeyFile;
use super::session::Session;

#[derive(clap::Args)]
pub struct BalanceArguments {
    /// Show this account's side balance, not the wallet's.
    address: Option<Address>,
}

#[derive(clap::Args)]
pub struct WatchArguments {
    /// Watch this account, not the wallet's.
    address: Option<Address>,
    /// Also print the earlier payments above this position. 0 prints all of them.
    #[arg(long, value_name = "POSITION")]
    after: Option<u64>,
}

pub async fn show_balance(session: &Session, arguments: BalanceArguments) -> anyhow::Result<()> {
    let address = resolve_address(session, arguments.address)?;
    let client = session.create_client()?;
    let account = client.get_account(address).await?;
    let mut value = json!(account);
    let mut text = format!("Address       {address}\nBalance       {}", account.balance);
    if arguments.address.is_none() {
        let base_balance = read_base_balance(&client, &session.load_key_file()?).await;
        value["base_balance"] = json!(base_balance.as_ref().ok());
        let base_balance = base_balance
            .map_or_else(|error| format!("unknown: {error}"), |amount| amount.to_string());
        text += &format!("\nBase coins    {base_balance}");
        let unfinished = session.open_store(&client).list_unfinished()?;
        text.extend(unfinished.iter().map(|work| format!("\nUnfinished    {work}")));
        value["unfinished"] = json!(unfinished);
    }
    session.console.print_result(&value, text)
}

pub async fn watch_payments(session: &Session, arguments: WatchArguments) -> anyhow::Result<()> {
    let address = resolve_address(session, arguments.address)?;
    let client = session.create_client()?;
    let after = match arguments.after {
        Some(position) => position,
        None => {
            let page = client
                .list_history(address, &HistoryQuery { before: None, limit: Some(1) })
                .await?;
            page.entries.first().map_or(0, |entry| entry.position)
        }
    };
    session.console.print_progress(
        &json!({ "event": "watching", "after": after }),
        format!("Watching {address}"),
    );
    let mut payments = pin!(client.stream_payments(address, after));
    while let Some(payment) = payments.next().await {
        let (id, sender, amount) =
            (payment.receipt.operation.compute_id(), payment.sender, payment.amount);
        let value =
            json!({ "position": payment.position, "id": id, "sender": sender, "amount": amount });
        session.console.print_result(&value, format!("Received {amount} from {sender}  {id}"))?;
    }
    Ok(())
}

pub fn resolve_address(session: &Session, address: Option<Address>) -> anyhow::Result<Address> {
    address.map_or_else(|| Ok(session.load_key_file()?.address), Ok)
}

async fn read_base_balance(client: &Client, key_file: &KeyFile) -> anyhow::Result<Amount> {
    let list_coins = async |key| client.get_base_client().list_coins(&build_script(key)).await;
    let coins = try_join_all(key_file.list_base_keys().map(list_coins)).await?;
    Ok(coins
        .iter()
        .flatten()
        .map(|coin| coin.amount.to_protocol())
        .fold(Amount::ZERO, Amount::saturating_add))
}
