//! `send`. A single transfer is a payroll of one row, which is forgotten once it is reported.

use std::io;
use std::path::PathBuf;

use anyhow::{Context as _, bail};
use serde_json::json;
use tovana_client::{ClientError, PayrollEntry, Wallet};
use tovana_protocol::{Address, Amount};
use tovana_spreadsheet::parse_amount;

use super::payroll::{Payroll, read_payroll_file};
use super::payroll_store::{find_copy, list_unfinished_payrolls, save_payroll};
use super::receipts::save_receipt;
use super::session::Session;
use super::spare::{load_spare, save_spare};
use super::store::{PAYROLLS, RECEIPTS, Store};
use super::withdraw::refresh_free_nonce;

#[derive(clap::Args)]
pub struct Arguments {
    /// A side ledger address, tov1…
    #[arg(required_unless_present = "file", requires = "amount")]
    recipient: Option<Address>,
    /// In minor units.
    #[arg(value_parser = parse_amount)]
    amount: Option<Amount>,
    /// Pay a CSV with the columns recipient and amount. Running it again pays nobody twice.
    #[arg(long, value_name = "FILE", conflicts_with = "recipient")]
    file: Option<PathBuf>,
    /// The payroll's name [default: the file's]. Rows are paid once under each name.
    #[arg(long, requires = "file")]
    name: Option<String>,
    /// Read "1,500" or "1.500" in the file as 1500. Without it, such an amount is an error.
    #[arg(long, value_name = "CHARACTER", requires = "file")]
    thousands_separator: Option<char>,
    /// Show what would be paid, and send nothing.
    #[arg(long)]
    dry_run: bool,
}

pub async fn send_transfers(session: &Session, arguments: Arguments) -> anyhow::Result<()> {
    let mut payroll = arguments.build_payroll()?;
    session.load_key_file()?;
    let store = session.open_store(&session.create_client()?);
    let _lock = store.lock().await?;
    match store.load(PAYROLLS, &payroll.get_file_name())? {
        Some(earlier) => payroll.merge_progress(&earlier)?,
        None if arguments.file.is_some() && arguments.name.is_none() => {
            check_is_no_copy(&payroll, &store)?
        }
        None => {}
    }
    let (mut quote, text) = build_quote(&payroll)?;
    if arguments.dry_run {
        let describe_row =
            |entry: &PayrollEntry| format!("{}  {}\n", entry.recipient, entry.amount);
        let rows: String = payroll.list_unpaid().map(describe_row).collect();
        quote["rows"] = json!(payroll.entries);
        return session.console.print_result(&quote, rows + &text);
    }
    if !payroll.is_unfinished() {
        return report_payroll(session, &payroll, 0);
    }
    if payroll.count_unpaid() > 0 {
        session.console.confirm_payment(&quote, text)?;
    }
    let (wallet, store) = session.open_wallet()?;
    pay_payroll(session, wallet, &store, payroll).await
}

pub async fn resume_transfers(
    session: &Session,
    wallet: Wallet,
    store: &Store,
) -> anyhow::Result<()> {
    let _lock = store.lock().await?;
    for payroll in list_unfinished_payrolls(store)? {
        pay_payroll(session, wallet.clone(), store, payroll).await?;
    }
    Ok(())
}

impl Arguments {
    fn build_payroll(&self) -> anyhow::Result<Payroll> {
        let Some(path) = &self.file else {
            let (recipient, amount) =
                self.recipient.zip(self.amount).context("expected RECIPIENT and AMOUNT")?;
            return Ok(Payroll { name: None, entries: vec![PayrollEntry::new(recipient, amount)] });
        };
        let file_name = || path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        Ok(Payroll {
            name: Some(self.name.clone().unwrap_or_else(file_name)),
            entries: read_payroll_file(path, self.thousands_separator)?,
        })
    }
}

/// A renamed copy of a paid file may be next month's payroll, or a mistake. The user must say.
fn check_is_no_copy(payroll: &Payroll, store: &Store) -> anyhow::Result<()> {
    if let Some(other) = find_copy(store, payroll)? {
        bail!(
            "the file has the same rows as {other}; pass --name with that name to finish it, or \
             with a new one to pay again"
        );
    }
    Ok(())
}

fn build_quote(payroll: &Payroll) -> anyhow::Result<(serde_json::Value, String)> {
    let total = Amount::checked_sum(payroll.list_unpaid().map(|entry| entry.amount));
    let total = total.with_context(|| format!("the amounts add up to more than {}", u64::MAX))?;
    let (unpaid_count, row_count) = (payroll.count_unpaid(), payroll.entries.len());
    let mut text = match payroll.name {
        None => format!("Sending a {payroll}. Fee: 0."),
        Some(_) => format!(
            "Paying {total} to {unpaid_count} of the {row_count} rows of {payroll}. Fee: 0."
        ),
    };
    let in_flight_count = payroll.count_in_flight();
    if in_flight_count > 0 {
        text += &format!(
            "\nAn interrupted run signed {in_flight_count} of these transfers. Those that it \
             paid are not paid again."
        );
    }
    let value = json!({
        "total": total,
        "fee": 0,
        "unpaid_count": unpaid_count,
        "in_flight_count": in_flight_count,
        "row_count": row_count,
    });
    Ok((value, text))
}

async fn pay_payroll(
    session: &Session,
    mut wallet: Wallet,
    store: &Store,
    mut payroll: Payroll,
) -> anyhow::Result<()> {
    let (name, file_name, unpaid_count) =
        (payroll.name.clone(), payroll.get_file_name(), payroll.count_unpaid());
    if payroll.entries.iter().any(|entry| entry.nonce.is_none()) {
        refresh_free_nonce(&mut wallet, store).await?;
    }
    let save = |entries: &[PayrollEntry]| {
        let saved = Payroll { name: name.clone(), entries: entries.to_vec() };
        print_payroll_progress(session, &saved);
        save_payroll(store, &saved).map_err(io::Error::other)
    };
    match wallet.pay_payroll(&mut payroll.entries, save).await {
        Ok(()) => {
            store.advance_nonce(wallet.get_next_nonce().await?)?;
            if let Some(spare) = load_spare(store)? {
                save_spare(store, &spare.skip_transfers(unpaid_count as u64))?;
            }
        }
        // The next operation takes the refused transfer's nonce, which cancels it.
        Err(error @ (ClientError::Refused(_) | ClientError::InsufficientBalance { .. }))
            if name.is_none() =>
        {
            store.remove(PAYROLLS, &file_name)?;
            return Err(error.into());
        }
        Err(error) if payroll.entries.iter().all(|entry| entry.nonce.is_none()) => {
            return Err(error.into());
        }
        Err(error) => {
            return Err(error)
                .context(format!("the {payroll} is unfinished; run `tovana wallet resume`"));
        }
    }
    match name {
        None => report_transfer(session, &wallet, store, &payroll).await,
        Some(_) => report_payroll(session, &payroll, unpaid_count),
    }
}

fn print_payroll_progress(session: &Session, payroll: &Payroll) {
    let row_count = payroll.entries.len();
    let paid_count = row_count - payroll.count_unpaid();
    if (1..row_count).contains(&paid_count) {
        let value = json!({ "event": "paying", "paid_count": paid_count, "row_count": row_count });
        session.console.print_progress(&value, format!("Paid {paid_count} of {row_count} rows"));
    }
}

async fn report_transfer(
    session: &Session,
    wallet: &Wallet,
    store: &Store,
    payroll: &Payroll,
) -> anyhow::Result<()> {
    let [PayrollEntry { recipient, amount, nonce, id: Some(id) }] = payroll.entries[..] else {
        bail!("the saved {payroll} is not one paid transfer");
    };
    let path = store.get_path(RECEIPTS, &id.to_string());
    // The payment is final, so it is reported even if its receipt cannot be saved now.
    let path = save_receipt(wallet.get_client(), id, &path).await.is_ok().then_some(path);
    let value = json!({
        "id": id,
        "recipient": recipient,
        "amount": amount,
        "fee": 0,
        "nonce": nonce,
        "receipt_file": path,
    });
    let receipt =
        path.map_or(format!("run `tovana wallet receipt {id}`"), |path| path.display().to_string());
    session.console.print_result(
        &value,
        format!("Sent {amount} to {recipient}\nId            {id}\nReceipt       {receipt}"),
    )?;
    store.remove(PAYROLLS, &payroll.get_file_name())
}

fn report_payroll(session: &Session, payroll: &Payroll, paid_count: usize) -> anyhow::Result<()> {
    let row_count = payroll.entries.len();
    let skipped_count = row_count - paid_count;
    let value = json!({
        "name": payroll.name,
        "paid_count": paid_count,
        "skipped_count": skipped_count,
        "rows": payroll.entries,
    });
    let text = match paid_count {
        0 => format!(
            "All {row_count} rows of {payroll} were paid earlier. To pay them again, pass a new \
             --name."
        ),
        _ => format!("All {row_count} rows of {payroll} are paid, each once."),
    };
    session.console.print_result(&value, text)
}
