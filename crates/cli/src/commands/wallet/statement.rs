//! `statement`, which needs no passphrase.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Context as _, ensure};
use serde_json::json;
use tovana_client::api::{BalanceChange, StatementEntry};
use tovana_client::{Statement, StatementCsv, StatementFilter, format_time, open_statement_file};
use tovana_keys::format_base_address;
use tovana_protocol::Address;
use tovana_protocol::base::Txid;

use super::account::resolve_address;
use super::console::Console;
use super::history::describe_reference;
use super::session::Session;
use crate::time_argument::parse_time_ms;

pub const DAY_MS: u64 = 86_400_000;

#[derive(clap::Args)]
pub struct Arguments {
    /// List this account's entries, not the wallet's.
    address: Option<Address>,
    /// List the entries of all accounts.
    #[arg(long, conflicts_with = "address")]
    all: bool,
    /// Start on this day or at this time, in UTC unless it has an offset: 2027-05-01 or 2027-05-01T08:00:00Z.
    #[arg(long = "from", value_name = "DATE", value_parser = |text: &str| parse_time_ms(text, 0))]
    start_ms: Option<u64>,
    /// End after this day, or before this time.
    #[arg(long = "to", value_name = "DATE", value_parser = |text: &str| parse_time_ms(text, DAY_MS))]
    end_ms: Option<u64>,
    /// Start at this cursor: an earlier statement's next one, or its last entry's plus 1.
    #[arg(long, default_value_t = 0)]
    cursor: u64,
    /// List only the entries of this base transaction.
    #[arg(long)]
    txid: Option<Txid>,
    /// Go on to print new entries as they become final.
    #[arg(long, conflicts_with = "end_ms")]
    follow: bool,
    /// Write CSV to this file, or to standard output for "-".
    #[arg(long, value_name = "FILE")]
    csv: Option<PathBuf>,
}

pub async fn show_statement(session: &Session, arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { address, all, start_ms, end_ms, cursor, txid, follow, csv } = arguments;
    if let Some((start_ms, end_ms)) = start_ms.zip(end_ms) {
        ensure!(start_ms < end_ms, "--from is {}, which is after --to", format_time(start_ms));
    }
    let account = (!all).then(|| resolve_address(session, address)).transpose()?;
    let filter = StatementFilter { account, txid, cursor, start_ms, end_ms };
    let mut statement = session.get_client()?.open_statement(filter).await?;
    let (mut csv, console) = (csv.map(create_csv).transpose()?, &session.console);
    print_position(console, &statement, "opening");
    loop {
        while let Some(entries) = statement.read_page().await? {
            match &mut csv {
                Some(csv) => csv.write_entries(&entries).context("cannot write the CSV")?,
                None => entries
                    .iter()
                    .try_for_each(|it| console.print_result(it, describe_entry(it)))?,
            }
        }
        if !follow {
            print_position(console, &statement, "closing");
            return Ok(());
        }
        statement.wait_for_blocks().await?;
    }
}

fn create_csv(path: PathBuf) -> anyhow::Result<StatementCsv<Box<dyn Write + Send>>> {
    let output: Box<dyn Write + Send> = match path.as_os_str() == "-" {
        true => Box::new(io::stdout()),
        false => Box::new(
            open_statement_file(&path)
                .with_context(|| format!("cannot create {}", path.display()))?,
        ),
    };
    Ok(StatementCsv::new(output)?)
}

fn print_position(console: &Console, statement: &Statement, event: &str) {
    let (balance, cursor) = (statement.get_balance(), statement.get_next_cursor());
    let text = match balance {
        Some(balance) => format!("The {event} balance is {balance}, at cursor {cursor}."),
        None => format!("The {event} cursor is {cursor}."),
    };
    console.print_progress(&json!({ "event": event, "balance": balance, "cursor": cursor }), text);
}

fn describe_entry(StatementEntry { timestamp_ms, change, cause, .. }: &StatementEntry) -> String {
    let BalanceChange { account, kind, credit, debit, fee, balance } = change;
    let (time, amount) = (format_time(*timestamp_ms), i128::from(credit.0) - i128::from(debit.0));
    let details = [
        cause.counterparty.map(|it| format!("{} {it}", if amount < 0 { "to" } else { "from" })),
        cause.destination.map(|key| format!("to {}", format_base_address(key))),
        cause.txid.map(|txid| format!("txid {txid}")),
    ];
    let details: String = details.iter().flatten().flat_map(|detail| ["  ", detail]).collect();
    let (account, details) = (account.to_string(), details + &describe_reference(&cause.reference));
    format!(
        "{time}  {account:.12}  {kind:<13} {amount:>+12}  fee {fee:<5} balance {balance}{details}"
    )
}
