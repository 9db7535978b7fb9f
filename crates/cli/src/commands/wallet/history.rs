//! `history`: the account's operations in the log, and the base transactions that this wallet has
//! seen through. Deposits and forced exits have no position in the log.

use std::cmp::Reverse;
use std::time::UNIX_EPOCH;

use serde::{Deserialize, Serialize};
use serde_json::json;
use tovana_client::api::{HistoryPage, HistoryQuery, MAX_PAGE_ENTRIES};
use tovana_client::{Client, format_time};
use tovana_protocol::base::{OutputKey, Txid};
use tovana_protocol::{Address, Amount, Operation, SignedAction, Withdrawal};

use super::account::resolve_address;
use super::files::TRANSACTIONS;
use super::session::Session;
use crate::base_address::format_base_address;

#[derive(clap::Args)]
pub struct HistoryArguments {
    /// List this account's history, not the wallet's.
    address: Option<Address>,
    /// The most entries to list.
    #[arg(long, value_name = "N", default_value_t = 20)]
    limit: usize,
    /// List only entries below this position, to continue an earlier listing.
    #[arg(long, value_name = "POSITION")]
    before: Option<u64>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TransactionKind {
    Deposit,
    Payout {
        nonce: u64,
        /// Only the entries of one earlier release have it.
        #[serde(default)]
        connector_key: Option<OutputKey>,
    },
    BasePayment,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct BaseTransaction {
    kind: TransactionKind,
    txid: Txid,
    amount: Amount,
    /// When the wallet saw it become final.
    timestamp_ms: u64,
}

impl TransactionKind {
    fn format_name(self, txid: Txid, link_address: Option<Address>) -> String {
        match self {
            Self::Payout { nonce, .. } if let Some(address) = link_address => {
                format!("payout-{address}-{nonce}")
            }
            Self::Deposit => format!("deposit-{txid}"),
            // One Payout may pay several of the wallet's withdrawals.
            Self::Payout { nonce, .. } => format!("payout-{nonce}"),
            Self::BasePayment => format!("base-payment-{txid}"),
        }
    }
}

/// Keeps the time of a transaction's first report. A failure must not hide the payment. The exit of
/// a link has `link_address`, because its nonce is one of that account.
pub fn log_transaction(
    session: &Session,
    kind: TransactionKind,
    txid: Txid,
    amount: Amount,
    link_address: Option<Address>,
) {
    let save = || {
        let (files, name) =
            (session.get_files(&session.get_client()?), kind.format_name(txid, link_address));
        if files.get_path(TRANSACTIONS, &name).exists() {
            return Ok(());
        }
        let timestamp_ms = UNIX_EPOCH.elapsed()?.as_millis().try_into()?;
        files.save(TRANSACTIONS, &name, &BaseTransaction { kind, txid, amount, timestamp_ms })
    };
    session.console.warn_on_error(save());
}

pub async fn show_history(session: &Session, arguments: HistoryArguments) -> anyhow::Result<()> {
    let address = resolve_address(session, arguments.address)?;
    let client = session.get_client()?;
    let HistoryPage { entries, next_before } = read_pages(&client, address, &arguments).await?;
    let mut transactions: Vec<BaseTransaction> = match arguments.address {
        None => session.get_files(&client).list(TRANSACTIONS)?,
        Some(_) => Vec::new(),
    };
    // A listing has the transactions from its oldest entry up to the previous listing's oldest.
    let start_ms = next_before.and(entries.last()).map_or(0, |entry| entry.timestamp_ms);
    let end_ms = match arguments.before.filter(|_| !transactions.is_empty()) {
        Some(position) => read_timestamp_ms(&client, address, position).await?,
        None => u64::MAX,
    };
    transactions.retain(|transaction| (start_ms..end_ms).contains(&transaction.timestamp_ms));

    let operation_rows = entries.iter().map(|entry| {
        (
            entry.timestamp_ms,
            describe_operation(&entry.operation, Some(address)),
            format!("id {}", entry.id),
        )
    });
    let transaction_rows =
        transactions.iter().map(|BaseTransaction { kind, txid, amount, timestamp_ms }| {
            let description = match kind {
                TransactionKind::Deposit => format!("deposit of {amount} credited"),
                TransactionKind::Payout { .. } => format!("withdrawal of {amount} paid"),
                TransactionKind::BasePayment => format!("sent {amount} in base coins"),
            };
            (*timestamp_ms, description, format!("txid {txid}"))
        });
    let text = format_rows(operation_rows.chain(transaction_rows).collect(), next_before);
    let value = json!({
        "entries": entries,
        "base_transactions": transactions,
        "next_before": next_before,
    });
    session.console.print_result(&value, text)
}

async fn read_pages(
    client: &Client,
    address: Address,
    arguments: &HistoryArguments,
) -> anyhow::Result<HistoryPage> {
    let mut history = HistoryPage { entries: Vec::new(), next_before: arguments.before };
    while history.entries.len() < arguments.limit {
        let limit = Some(MAX_PAGE_ENTRIES.min(arguments.limit - history.entries.len()));
        let page = client
            .list_history(address, &HistoryQuery { before: history.next_before, limit })
            .await?;
        history.entries.extend(page.entries);
        history.next_before = page.next_before;
        if history.next_before.is_none() {
            break;
        }
    }
    Ok(history)
}

/// Returns the time of the account's newest entry at or below `position`.
async fn read_timestamp_ms(
    client: &Client,
    address: Address,
    position: u64,
) -> anyhow::Result<u64> {
    let query = HistoryQuery { before: position.checked_add(1), limit: Some(1) };
    Ok(client
        .list_history(address, &query)
        .await?
        .entries
        .first()
        .map_or(0, |entry| entry.timestamp_ms))
}

/// Each row is a time, a description and an identifier.
fn format_rows(mut rows: Vec<(u64, String, String)>, next_before: Option<u64>) -> String {
    rows.sort_by_key(|(timestamp_ms, ..)| Reverse(*timestamp_ms));
    let format_row = |(timestamp_ms, description, identifier)| {
        format!("{}  {description}\n{:22}{identifier}", format_time(timestamp_ms), "")
    };
    let mut lines: Vec<_> = rows.into_iter().map(format_row).collect();
    lines
        .extend(next_before.map(|position| format!("For older entries, pass --before {position}")));
    if lines.is_empty() { "No operations.".to_owned() } else { lines.join("\n") }
}

/// Describes an operation as `viewer` sees it, or as a third party does.
pub fn describe_operation(operation: &Operation, viewer: Option<Address>) -> String {
    match operation {
        Operation::Signed(signed) => describe_action(signed, viewer),
        Operation::RegisterVault(certificate) => {
            let vault = &certificate.vault;
            format!("deposit of {} registered as vault {}", vault.amount, vault.index)
        }
        Operation::SkipAction(signed) => {
            format!("nonce {} skipped, because its action failed", signed.nonce)
        }
        _ => "bridge operation".to_owned(),
    }
}

pub fn describe_action(signed: &SignedAction, viewer: Option<Address>) -> String {
    let sender = signed.sender;
    let text = match (signed.action.get_transfer(), signed.action.get_withdrawal()) {
        (Some((recipient, amount)), _) => match viewer {
            Some(_) if recipient == sender => format!("sent {amount} to the same account"),
            Some(viewer) if viewer == sender => format!("sent {amount} to {recipient}"),
            Some(_) => format!("received {amount} from {sender}"),
            None => format!("transfer of {amount} from {sender} to {recipient}"),
        },
        (_, Some(Withdrawal { amount, fee, destination, .. })) => {
            format!("withdrawal of {amount} to {} (fee {fee})", format_base_address(*destination))
        }
        _ => format!("member action by {sender}"),
    };
    text + &describe_reference(signed.action.get_reference())
}

/// The debug format escapes a stranger's terminal control characters.
pub fn describe_reference(reference: &str) -> String {
    if reference.is_empty() { String::new() } else { format!(", reference {reference:?}") }
}
