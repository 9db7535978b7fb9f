//! `send`. A single transfer is a payroll of one row, which is forgotten once it is reported.

use std::io;
use std::path::PathBuf;

use anyhow::{Context as _, bail, ensure};
use serde_json::json;
use tovana_client::api::Account;
use tovana_client::{ClientError, PayrollEntry, Wallet};
use tovana_keys::parse_recipient;
use tovana_protocol::{Address, Amount, Receipt};
use tovana_spreadsheet::parse_amount;

use super::FileOptions;
use super::history::mark_repeated_report;
use super::nonces::{NonceSet, read_own_account, wait_for_free_nonce};
use super::payroll::{Payroll, read_payroll_file};
use super::payroll_identity::{check_superseded_rows, identify_payroll};
use super::payroll_store::{list_unfinished_payrolls, save_payroll};
use super::receipts::save_receipt;
use super::refused_transfers::{check_refused_transfers, record_refusal};
use super::session::Session;
use super::spare::skip_nonces;
use super::store::{PAYROLLS, RECEIPTS, Store};

#[derive(clap::Args)]
pub struct Arguments {
    /// A side ledger address, tov1…
    #[arg(required_unless_present = "file", requires = "amount", value_parser = parse_recipient)]
    recipient: Option<Address>,
    /// In minor units.
    #[arg(value_parser = parse_amount)]
    amount: Option<Amount>,
    /// Pay a CSV with the columns recipient and amount. Running it again pays nobody twice.
    #[arg(long, value_name = "FILE", conflicts_with = "recipient")]
    file: Option<PathBuf>,
    /// A name for the payroll, such as its month. Rows are paid once under each name.
    #[arg(long, requires = "file")]
    name: Option<String>,
    #[command(flatten)]
    file_options: FileOptions,
    /// Show what would be paid, and send nothing.
    #[arg(long)]
    dry_run: bool,
}

pub async fn send_transfers(session: &Session, arguments: Arguments) -> anyhow::Result<()> {
    let mut payroll = arguments.build_payroll()?;
    session.load_key_file()?;
    let store = session.open_store(&session.get_client()?);
    let _lock = session.lock_store(&store).await?;
    let (is_named, from_nonce) = (arguments.name.is_some(), arguments.file_options.from_nonce);
    let checked_nonce =
        identify_payroll(session, &store, &mut payroll, is_named, from_nonce).await?;
    let (mut quote, text) = build_quote(&payroll)?;
    if arguments.dry_run {
        let describe_row =
            |entry: &PayrollEntry| format!("{}  {}\n", entry.recipient, entry.amount);
        let rows: String = payroll.list_unpaid().map(describe_row).collect();
        quote["rows"] = json!(payroll.entries);
        return session.console.print_result(&quote, rows + &text);
    }
    if !payroll.is_unfinished() {
        if checked_nonce.is_some() {
            NonceSet::record_paid(&store, &payroll)?;
            save_payroll(&store, &payroll)?;
        }
        return report_payroll(session, &payroll, 0);
    }
    if payroll.count_unpaid() > 0 {
        session.console.confirm_payment(&quote, text)?;
    }
    let (wallet, account) =
        session.open_wallet_during(read_payer_account(session, &store, &payroll)).await?;
    // Rows that are in flight move the nonce too.
    ensure!(
        payroll.count_in_flight() > 0 || checked_nonce.is_none_or(|nonce| nonce == account.nonce),
        "nothing was sent: another device is using the account, perhaps to pay the same file"
    );
    check_refused_transfers(wallet.get_client(), &store, &account, &payroll).await?;
    pay_payroll(session, wallet, &store, account, payroll).await
}

pub async fn resume_transfers(
    session: &Session,
    wallet: Wallet,
    store: &Store,
) -> anyhow::Result<()> {
    let _lock = session.lock_store(store).await?;
    for mut payroll in list_unfinished_payrolls(store)? {
        check_superseded_rows(session, store, &mut payroll).await?;
        let account = read_payer_account(session, store, &payroll).await?;
        pay_payroll(session, wallet.clone(), store, account, payroll).await?;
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
        let entries = read_payroll_file(path, self.file_options.thousands_separator)?;
        let payroll = Payroll { name: None, entries };
        let name = self.name.clone().unwrap_or_else(|| format!("{:.16}", payroll.hash_rows()));
        Ok(Payroll { name: Some(name), ..payroll })
    }
}

async fn read_payer_account(
    session: &Session,
    store: &Store,
    payroll: &Payroll,
) -> anyhow::Result<Account> {
    let client = session.connect().await?;
    match payroll.has_unsigned_rows() {
        true => wait_for_free_nonce(session, &client, store).await,
        false => read_own_account(session, &client, store).await,
    }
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
    wallet: Wallet,
    store: &Store,
    account: Account,
    mut payroll: Payroll,
) -> anyhow::Result<()> {
    let (name, unpaid_count) = (payroll.name.clone(), payroll.count_unpaid());
    let (console, first_nonce) = (&session.console, account.nonce);
    let receipt = match submit_rows(session, wallet, store, account, &mut payroll).await? {
        Ok(receipt) => receipt,
        Err(error @ (ClientError::Refused(_) | ClientError::InsufficientBalance { .. }))
            if name.is_none() =>
        {
            record_refusal(store, &payroll)?;
            return Err(error.into());
        }
        Err(error) if payroll.entries.iter().all(|entry| entry.nonce.is_none()) => {
            return Err(error.into());
        }
        Err(error) => {
            return Err(error)
                .context(format!("the {payroll} is unfinished; run `tovana wallet resume`"));
        }
    };
    console.warn_on_error(NonceSet::record_paid(store, &payroll));
    let new_nonces = || payroll.list_paid_nonces().filter(|nonce| *nonce >= first_nonce);
    let end_nonce = first_nonce + new_nonces().count() as u64;
    if new_nonces().all(|nonce| nonce < end_nonce) {
        console.warn_on_error(skip_nonces(store, first_nonce..end_nonce));
    }
    if name.is_none() {
        return report_transfer(session, store, &payroll, receipt, unpaid_count == 0).await;
    }
    console.warn_on_error(save_payroll(store, &payroll));
    report_payroll(session, &payroll, unpaid_count)
}

/// The inner result is the network's answer.
async fn submit_rows(
    session: &Session,
    mut wallet: Wallet,
    store: &Store,
    mut account: Account,
    payroll: &mut Payroll,
) -> anyhow::Result<Result<Option<Receipt>, ClientError>> {
    loop {
        let mut is_superseded = false;
        let save = |entries: &[PayrollEntry]| {
            let saved = Payroll { name: payroll.name.clone(), entries: entries.to_vec() };
            print_payroll_progress(session, &saved);
            // Once all is paid, a failed write must not hide that, so the caller does the last one.
            if saved.count_unpaid() > 0 {
                save_payroll(store, &saved).map_err(io::Error::other)?;
            }
            // The error keeps superseded rows from being signed again before they are checked.
            is_superseded = saved.name.is_some() && saved.has_unsigned_rows();
            if is_superseded { Err(io::ErrorKind::Interrupted.into()) } else { Ok(()) }
        };
        let result = wallet.pay_payroll_from(Some(account), &mut payroll.entries, save).await;
        if !is_superseded {
            return Ok(result);
        }
        account = read_payer_account(session, store, payroll).await?;
        check_superseded_rows(session, store, payroll).await?;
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
    store: &Store,
    payroll: &Payroll,
    receipt: Option<Receipt>,
    is_repeat: bool,
) -> anyhow::Result<()> {
    let [PayrollEntry { recipient, amount, nonce, id: Some(id) }] = payroll.entries[..] else {
        bail!("the saved {payroll} is not one paid transfer");
    };
    let path = store.get_path(RECEIPTS, &id.to_string());
    // The payment is final, so it is reported even if its receipt cannot be saved now.
    let saved = save_receipt(&session.get_client()?, id, receipt, &path).await;
    let path = session.console.warn_on_error(saved).map(|()| path);
    let mut value = json!({
        "id": id,
        "recipient": recipient,
        "amount": amount,
        "fee": 0,
        "nonce": nonce,
        "receipt_file": path,
    });
    let receipt =
        path.map_or(format!("run `tovana wallet receipt {id}`"), |path| path.display().to_string());
    let mut text =
        format!("Sent {amount} to {recipient}\nId            {id}\nReceipt       {receipt}");
    if is_repeat {
        mark_repeated_report(&mut value, &mut text);
    }
    // A stored transfer with an `id` may have been reported, so no later `send` claims it.
    session.console.warn_on_error(save_payroll(store, payroll));
    session.console.print_result(&value, text)?;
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
             --name or --from-nonce."
        ),
        _ => format!(
            "All {row_count} rows of {payroll} are paid, each once: {paid_count} now, and \
             {skipped_count} earlier."
        ),
    };
    session.console.print_result(&value, text)
}
