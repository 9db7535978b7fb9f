//! `balance` and `watch`, which need no passphrase.

use std::pin::pin;

use anyhow::Context as _;
use futures::TryStreamExt as _;
use serde_json::json;
use tovana_client::api::UnpaidWithdrawal;
use tovana_client::{AccountRead, BaseBalance, Client};
use tovana_protocol::{Address, Amount};
use tovana_wallet::{KnownWithdrawals, SqliteStore, Store as _};

use super::history::describe_reference;
use super::session::Session;

#[derive(clap::Args)]
pub struct BalanceArguments {
    /// Show this account's side balance, not the wallet's.
    address: Option<Address>,
    /// Show a balance that no node can prove, as when the side ledger has stopped. It may be wrong.
    #[arg(long)]
    allow_unproved: bool,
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
    let (address, client) = (resolve_address(session, arguments.address)?, session.get_client()?);
    if arguments.address.is_some() {
        let read = read_account(&client, address, arguments.allow_unproved).await?;
        return session.console.print_result(&read, describe_account(&read));
    }
    let (key_file, store) = (session.load_key_file()?, session.open_store().await?);
    let read_side_ledger = async {
        let client = session.connect().await?;
        let (read, listed) =
            tokio::try_join!(read_account(&client, address, arguments.allow_unproved), async {
                Ok(client.list_unpaid_withdrawals(address, 1).await)
            },)?;
        // The proved balance lacks each debited withdrawal, so a node that hides one hides no money.
        // While the side ledger runs, it executes a posted exit within a few blocks.
        let untracked = match read.is_proved && listed.is_ok_and(|it| it.is_empty()) {
            true => Vec::new(),
            false => list_untracked_withdrawals(session, &store, !read.is_proved).await?,
        };
        anyhow::Ok((read, untracked))
    };
    let base_keys = Vec::from_iter(key_file.list_base_keys());
    let (side, base) = tokio::join!(read_side_ledger, client.read_base_balance(&base_keys));
    let ((mut read, untracked), records) = (side?, store.list_unfinished().await?);
    if !read.is_proved {
        read.account.nonce = read.account.nonce.max(store.load_next_nonce().await?);
    }
    let mut unfinished = Vec::from_iter(records.iter().map(ToString::to_string));
    unfinished.extend(untracked.iter().map(|amount| format!("withdrawal of {amount}")));
    let sum_coins = |it: &BaseBalance| it.confirmed.saturating_add(it.unconfirmed);
    let mut value = json!(read);
    value["base_balance"] = json!(base.as_ref().ok().map(sum_coins));
    value["unconfirmed_base_balance"] = json!(base.as_ref().ok().map(|it| it.unconfirmed));
    value["unfinished"] = json!(unfinished);
    value["unfinished_ids"] = records.iter().map(|record| record.id.as_str()).collect();
    let base = match base {
        Ok(BaseBalance { confirmed, unconfirmed: Amount::ZERO }) => confirmed.to_string(),
        Ok(BaseBalance { confirmed, unconfirmed }) => {
            format!("{confirmed}, and {unconfirmed} unconfirmed")
        }
        Err(error) => format!("unknown: {error}"),
    };
    let mut text = format!("{}\nBase coins    {base}", describe_account(&read));
    text.extend(unfinished.iter().map(|work| format!("\nUnfinished    {work}")));
    if !unfinished.is_empty() {
        text += "\n`tovana wallet resume` finishes these, or reports that they are paid.";
    }
    session.console.print_result(&value, text)
}

async fn read_account(
    client: &Client,
    address: Address,
    allows_unproved: bool,
) -> anyhow::Result<AccountRead> {
    if allows_unproved {
        return Ok(client.read_account(address).await?);
    }
    let account = client.get_account(address).await;
    let account =
        account.context("no balance is shown (--allow-unproved shows what the nodes claim)")?;
    Ok(AccountRead { account, is_proved: true })
}

/// Lists the amounts of the unpaid withdrawals that only the network knows. It needs no keys.
pub async fn list_untracked_withdrawals(
    session: &Session,
    store: &SqliteStore,
    includes_posted: bool,
) -> anyhow::Result<Vec<Amount>> {
    let (address, client) = (session.load_key_file()?.address, session.get_client()?);
    // In this order, an exit that executes in between is not missed.
    let mut posted = Vec::new();
    if includes_posted {
        let result = client.list_signed_posts(address).await.map_err(Into::into);
        posted = session.console.warn_on_error(result).unwrap_or_default();
    }
    let unpaid = client.list_unpaid_withdrawals(address, client.get_honest_threshold()).await;
    let mut unpaid = unpaid.context("cannot ask the network for unpaid withdrawals")?;
    let debited_count = unpaid.len();
    unpaid.extend(posted.into_iter().filter_map(|it| {
        Some(UnpaidWithdrawal { nonce: it.nonce, withdrawal: it.action.get_withdrawal()?.clone() })
    }));
    if unpaid.is_empty() {
        return Ok(Vec::new());
    }
    let mut known = KnownWithdrawals::load(store).await?;
    let untracked = (unpaid.into_iter().enumerate()).filter(|(index, it)| {
        known.insert(&it.withdrawal, (*index < debited_count).then_some(it.nonce))
    });
    Ok(untracked.map(|(_, it)| it.withdrawal.amount).collect())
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
