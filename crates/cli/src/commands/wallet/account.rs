//! `balance` and `watch`, which need no passphrase.

use std::pin::pin;

use futures::TryStreamExt as _;
use serde_json::json;
use tovana_client::api::UnpaidWithdrawal;
use tovana_client::{AccountRead, Client};
use tovana_keys::ToProtocol as _;
use tovana_keys::key_path::build_script;
use tovana_protocol::{Address, Amount};

use super::history::describe_reference;
use super::key_file::KeyFile;
use super::nonces::load_min_nonce;
use super::session::Session;
use super::withdrawal_store::select_untracked;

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
    let client = session.get_client()?;
    if arguments.address.is_some() {
        let read = client.read_account(address).await?;
        return session.console.print_result(&read, describe_account(&read));
    }
    let (key_file, store) = (session.load_key_file()?, session.open_store(&client));
    let read_side_ledger = async {
        let client = session.connect().await?;
        let unpaid = client.list_unpaid_withdrawals(address, client.get_honest_threshold());
        anyhow::Ok(tokio::try_join!(client.read_account(address), unpaid)?)
    };
    let (side, base_balance) =
        tokio::join!(read_side_ledger, read_base_balance(&client, &key_file));
    let (mut read, mut unpaid) = side?;
    // As `--from-nonce`, a stale nonce would count the last batch's payments as the next one's rows.
    read.account.nonce = read.account.nonce.max(load_min_nonce(&store)?);
    let mut unfinished = store.list_unfinished()?;
    // While the side ledger runs, it executes a posted exit within a few blocks.
    if !read.is_proved {
        let posted = client.list_posted_exits(address).await.map_err(Into::into);
        for exit in session.console.warn_on_error(posted).unwrap_or_default() {
            if unpaid.iter().all(|it| it.withdrawal.connector != exit.withdrawal.connector) {
                unpaid.push(UnpaidWithdrawal { nonce: exit.nonce, withdrawal: exit.withdrawal });
            }
        }
    }
    let untracked = select_untracked(&store, unpaid, |it| (it.nonce, &it.withdrawal))?.into_iter();
    unfinished.extend(untracked.map(|it| format!("withdrawal of {}", it.withdrawal.amount)));

    let mut value = json!(read);
    value["base_balance"] = json!(base_balance.as_ref().ok());
    value["unfinished"] = json!(unfinished);
    let base_balance =
        base_balance.map_or_else(|error| format!("unknown: {error}"), |amount| amount.to_string());
    let mut text = format!("{}\nBase coins    {base_balance}", describe_account(&read));
    text.extend(unfinished.iter().map(|work| format!("\nUnfinished    {work}")));
    session.console.print_result(&value, text)
}

fn describe_account(AccountRead { account, is_proved }: &AccountRead) -> String {
    let note = match is_proved {
        true => "",
        false => " (unproved: the side ledger has stopped, or this device's clock is wrong)",
    };
    format!("Address       {}\nBalance       {}{note}", account.address, account.balance)
}

pub async fn watch_payments(session: &Session, arguments: WatchArguments) -> anyhow::Result<()> {
    let address = resolve_address(session, arguments.address)?;
    let client = session.get_client()?;
    let after = match arguments.after {
        Some(position) => position,
        None => client.find_last_position(address).await?,
    };
    session.console.print_progress(
        &json!({ "event": "watching", "after": after }),
        format!("Watching {address}"),
    );
    let mut payments = pin!(client.stream_payments(address, after));
    while let Some(payment) = payments.try_next().await? {
        let (id, sender, amount) =
            (payment.receipt.operation.compute_id(), payment.sender, payment.amount);
        let value = json!({
            "position": payment.position,
            "id": id,
            "sender": sender,
            "amount": amount,
            "reference": payment.reference,
        });
        let reference = describe_reference(&payment.reference);
        session
            .console
            .print_result(&value, format!("Received {amount} from {sender}{reference}  {id}"))?;
    }
    Ok(())
}

pub fn resolve_address(session: &Session, address: Option<Address>) -> anyhow::Result<Address> {
    address.map_or_else(|| Ok(session.load_key_file()?.address), Ok)
}

async fn read_base_balance(client: &Client, key_file: &KeyFile) -> anyhow::Result<Amount> {
    let mut balance = Amount::ZERO;
    for key in key_file.list_base_keys() {
        let summary = client.get_base_client().summarize_coins(&build_script(key)).await?;
        balance = balance.saturating_add(summary.balance.to_protocol());
    }
    Ok(balance)
}
