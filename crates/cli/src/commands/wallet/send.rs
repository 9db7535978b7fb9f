//! `send`. A single transfer is a payroll of one row, which is forgotten once it is reported.

use std::io;
use std::path::PathBuf;

use anyhow::{Context as _, bail, ensure};
use futures::future::OptionFuture;
use futures::{StreamExt as _, stream};
use serde_json::json;
use tovana_client::api::Account;
use tovana_client::{Client, ClientError, PayrollEntry, TransferQuote, Wallet};
use tovana_keys::parse_recipient;
use tovana_protocol::{Address, Amount, Receipt};
use tovana_spreadsheet::parse_amount;

use super::FileOptions;
use super::history::mark_repeated_report;
use super::keyed_send::{pay_keyed_payroll, report_keyed_payroll};
use super::label::LabelOptions;
use super::nonces::{NonceSet, read_own_account, wait_for_free_nonce};
use super::payroll::{Payroll, read_payroll_file};
use super::payroll_identity::{check_signed_rows, check_superseded_rows, identify_payroll};
use super::payroll_store::{has_unfinished_record, list_unfinished_payrolls, save_payroll};
use super::receipts::save_receipt;
use super::refused_transfers::{check_refused_transfers, record_refusal};
use super::session::Session;
use super::spare::skip_nonces;
use super::store::{PAYROLLS, RECEIPTS, Store};

/// The command that starts a single transfer holds the origin lock of this name. No record has the
/// name, so the lock's file is never removed.
const TRANSFER_LOCK_NAME: &str = "new-transfer";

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
    #[arg(long, conflicts_with = "idempotency_key")]
    name: Option<String>,
    #[command(flatten)]
    label: LabelOptions,
    #[command(flatten)]
    file_options: FileOptions,
    /// Show what would be paid, and send nothing.
    #[arg(long)]
    dry_run: bool,
}

pub async fn send_transfers(session: &Session, arguments: Arguments) -> anyhow::Result<()> {
    session.load_key_file()?;
    let client = session.get_client()?;
    let (payroll, store) = (arguments.build_payroll(&client)?, session.open_store(&client));
    if let Some(name) = &payroll.name
        && !store.get_path(PAYROLLS, &payroll.get_file_name()).exists()
    {
        client.check_key_text(session.load_key_file()?.address, name).await?;
    }
    let result = send_payroll(session, &arguments, store.clone(), payroll.clone()).await;
    if result.is_err()
        && payroll.is_file()
        && let Ok(Some(stored)) = store.load::<Payroll>(PAYROLLS, &payroll.get_file_name())
        && stored.is_unfinished()
        && !stored.has_same_terms(&payroll)
    {
        return result.context(format!(
            "this file has not replaced the earlier rows of the {stored}, which `resume` would pay"
        ));
    }
    result
}

async fn send_payroll(
    session: &Session,
    arguments: &Arguments,
    store: Store,
    mut payroll: Payroll,
) -> anyhow::Result<()> {
    let is_file = arguments.file.is_some();
    let is_repeat = arguments.is_unkeyed_transfer() && is_interrupted_transfer(&store, &payroll)?;
    let _lock = session.lock_store(&store).await?;
    let is_stored = store.get_path(PAYROLLS, &payroll.get_file_name()).exists();
    ensure!(
        is_stored || !is_repeat,
        "nothing was sent: another command has just ended an equal interrupted transfer; see its \
         result"
    );
    let is_new_transfer = arguments.is_unkeyed_transfer() && !is_stored;
    let _origin_lock =
        is_new_transfer.then(|| store.lock_origin(PAYROLLS, TRANSFER_LOCK_NAME)).transpose()?;
    let is_unnamed_file = is_file && payroll.name.is_none();
    let checked_nonce = identify_payroll(session, &store, &mut payroll, is_unnamed_file).await?;
    ensure!(
        is_repeat || is_new_transfer || !arguments.is_unkeyed_transfer(),
        "nothing was sent: the transfer of another command is unfinished; run `tovana wallet \
         resume` first"
    );
    if arguments.dry_run {
        let (mut quote, text, _) = build_quote(session, &payroll, is_file).await?;
        let describe_row =
            |entry: &PayrollEntry| format!("{}  {}\n", entry.recipient, entry.amount);
        let rows: String = payroll.list_unpaid().map(describe_row).collect();
        quote["rows"] = json!(payroll.entries);
        return session.console.print_result(&quote, rows + &text);
    }
    if !payroll.is_unfinished() && !payroll.needs_key_marker() {
        NonceSet::record_paid(&store, &payroll)?;
        if payroll.is_keyed {
            return report_keyed_payroll(session, &store, &payroll, None, None).await;
        }
        save_payroll(&store, &payroll)?;
        return report_payroll(session, &payroll, 0);
    }
    let mut fee = None;
    let confirm_and_read = async {
        if payroll.count_unpaid() > 0 || payroll.is_keyed {
            let (quote, text, quoted_fee) = build_quote(session, &payroll, is_file).await?;
            session.console.confirm_payment(&quote, text)?;
            fee = payroll.has_unsigned_rows().then_some(quoted_fee);
        }
        let read = (!payroll.is_keyed).then(|| read_payer_account(session, &store, &payroll));
        OptionFuture::from(read).await.transpose()
    };
    let (wallet, account) = session.open_wallet_during(confirm_and_read).await?;
    let Some(account) = account else {
        return pay_keyed_payroll(session, wallet, &store, payroll, checked_nonce, fee).await;
    };
    // Rows that are in flight move the nonce too.
    ensure!(
        payroll.count_in_flight() > 0 || checked_nonce.is_none_or(|nonce| nonce == account.nonce),
        "nothing was sent: another device is using the account, perhaps to pay the same file"
    );
    check_refused_transfers(wallet.get_client(), &store, &account, &mut payroll).await?;
    pay_payroll(session, wallet, &store, account, payroll, fee).await
}

/// Whether the stored single transfer equals `transfer`, and its first command has ended. `resume`
/// may hold the store's lock until it is paid, after which a repeat would look like a new payment.
fn is_interrupted_transfer(store: &Store, transfer: &Payroll) -> anyhow::Result<bool> {
    if !store.get_path(PAYROLLS, &transfer.get_file_name()).exists() {
        return Ok(false);
    }
    let Some(_lock) = store.try_share_origin(PAYROLLS, TRANSFER_LOCK_NAME)? else {
        return Ok(false);
    };
    let stored = store.load::<Payroll>(PAYROLLS, &transfer.get_file_name())?;
    Ok(stored.is_some_and(|stored| stored.has_same_terms(transfer)))
}

/// A payroll that fails does not stop the others. Signed rows go first, since they hold nonces.
pub async fn resume_transfers(
    session: &Session,
    wallet: Wallet,
    store: &Store,
) -> anyhow::Result<()> {
    let _lock = session.lock_store(store).await?;
    let mut payrolls = list_unfinished_payrolls(store)?;
    payrolls.sort_by_cached_key(|payroll| {
        let first_nonce = payroll.list_unpaid().filter_map(|entry| entry.nonce).min();
        (payroll.has_unsigned_rows(), first_nonce.unwrap_or(u64::MAX))
    });
    let resume = |payroll| resume_payroll(session, wallet.clone(), store, payroll);
    session.console.merge_results(stream::iter(payrolls).then(resume)).await
}

async fn resume_payroll(
    session: &Session,
    wallet: Wallet,
    store: &Store,
    mut payroll: Payroll,
) -> anyhow::Result<()> {
    payroll.apply_key(wallet.get_client());
    if payroll.is_keyed {
        return pay_keyed_payroll(session, wallet, store, payroll, None, None).await;
    }
    let account = read_payer_account(session, store, &payroll).await?;
    check_superseded_rows(wallet.get_client(), store, &account, &mut payroll).await?;
    pay_payroll(session, wallet, store, account, payroll, None).await
}

impl Arguments {
    /// Whether it is the same operation in every era.
    pub fn is_plain_transfer(&self) -> bool {
        self.is_unkeyed_transfer() && self.label.reference.is_none()
    }

    fn is_unkeyed_transfer(&self) -> bool {
        self.file.is_none() && self.get_name().is_none()
    }

    fn get_name(&self) -> Option<String> {
        self.name.clone().or_else(|| self.label.idempotency_key.clone())
    }

    fn build_payroll(&self, client: &Client) -> anyhow::Result<Payroll> {
        let reference = self.label.build_label(client)?.reference;
        let Some(path) = &self.file else {
            let (recipient, amount) =
                self.recipient.zip(self.amount).context("expected RECIPIENT and AMOUNT")?;
            let entry = PayrollEntry { reference, ..PayrollEntry::new(recipient, amount) };
            let (name, is_keyed_transfer) = (self.get_name(), self.get_name().is_some());
            return Ok(Payroll { is_keyed_transfer, ..Payroll::new(name, vec![entry]) });
        };
        let entries = read_payroll_file(client, path, &self.file_options, &reference)?;
        let from_nonce = self.file_options.from_nonce;
        Ok(Payroll { from_nonce, ..Payroll::new(self.get_name(), entries) })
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

async fn build_quote(
    session: &Session,
    payroll: &Payroll,
    is_file: bool,
) -> anyhow::Result<(serde_json::Value, String, Amount)> {
    let total = Amount::checked_sum(payroll.list_unpaid().map(|entry| entry.amount));
    let total = total.with_context(|| format!("the amounts add up to more than {}", u64::MAX))?;
    let (unpaid_count, row_count) = (payroll.count_unpaid(), payroll.entries.len());
    let recipients: Vec<_> = payroll.list_unpaid().map(|entry| entry.recipient).collect();
    let has_new_key =
        payroll.is_keyed && payroll.entries.iter().all(|it| it.id.is_none() || it.is_outside_key);
    let TransferQuote { mut fee, new_account_count } =
        session.connect().await?.quote_transfers(&recipients, has_new_key).await?;
    if payroll.needs_revocation() || payroll.needs_key_marker() {
        fee = fee.saturating_add(session.get_client()?.get_rules().get_fees().transfer_fee);
    }
    let mut text = match is_file {
        false => format!(
            "Sending a transfer of {total} to {}. Fee: {fee}.",
            payroll.entries[0].recipient
        ),
        true => format!(
            "Paying {total} to {unpaid_count} of the {row_count} rows of {payroll}. Fee: {fee}."
        ),
    };
    match new_account_count {
        0 => {}
        _ if !is_file => {
            text += "\nThis address has never been paid. Check that it is the right one."
        }
        _ => text += &format!("\n{new_account_count} of the addresses have never been paid."),
    }
    let in_flight_count = payroll.count_in_flight();
    if in_flight_count > 0 {
        text += &format!(
            "\nAn interrupted run signed {in_flight_count} of these transfers. Those that it \
             paid are not paid again."
        );
    }
    let value = json!({
        "total": total,
        "fee": fee,
        "new_account_count": new_account_count,
        "unpaid_count": unpaid_count,
        "in_flight_count": in_flight_count,
        "row_count": row_count,
    });
    Ok((value, text, fee))
}

async fn pay_payroll(
    session: &Session,
    wallet: Wallet,
    store: &Store,
    account: Account,
    mut payroll: Payroll,
    fee: Option<Amount>,
) -> anyhow::Result<()> {
    let (name, unpaid_count) = (payroll.name.clone(), payroll.count_unpaid());
    let (console, first_nonce) = (&session.console, account.nonce);
    let receipt = match submit_rows(session, wallet, store, account, &mut payroll).await? {
        Ok(receipt) => receipt,
        Err(
            error @ (ClientError::Refused(_)
            | ClientError::InsufficientBalance { .. }
            | ClientError::PossibleRepeat { .. }),
        ) if name.is_none() => {
            record_refusal(store, &payroll)?;
            return Err(error.into());
        }
        Err(error) if !has_unfinished_record(store, &payroll)? => {
            return Err(error.into());
        }
        Err(error) => {
            return Err(error)
                .context(format!("the {payroll} is unfinished; run `tovana wallet resume`"));
        }
    };
    record_nonces(session, store, &payroll, first_nonce);
    if name.is_none() {
        return report_transfer(session, store, &payroll, receipt, unpaid_count == 0, fee).await;
    }
    console.warn_on_error(save_payroll(store, &payroll));
    report_payroll(session, &payroll, unpaid_count)
}

/// `first_nonce` was the account's next nonce before this command paid.
pub fn record_nonces(session: &Session, store: &Store, payroll: &Payroll, first_nonce: u64) {
    session.console.warn_on_error(NonceSet::record_paid(store, payroll));
    let new_nonces = || payroll.list_paid_nonces().filter(|nonce| *nonce >= first_nonce);
    let end_nonce = first_nonce + new_nonces().count() as u64;
    if new_nonces().all(|nonce| nonce < end_nonce) {
        session.console.warn_on_error(skip_nonces(store, first_nonce..end_nonce));
    }
}

/// The inner result is the network's answer.
async fn submit_rows(
    session: &Session,
    mut wallet: Wallet,
    store: &Store,
    mut account: Account,
    payroll: &mut Payroll,
) -> anyhow::Result<Result<Option<Receipt>, ClientError>> {
    let mut saved = payroll.clone();
    loop {
        check_signed_rows(wallet.get_client(), store, &account, payroll).await?;
        let mut is_superseded = false;
        let save = |entries: &[PayrollEntry]| {
            saved.entries = entries.to_vec();
            saved.collect_superseded_nonces();
            print_payroll_progress(session, entries.len() - saved.count_unpaid(), entries.len());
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
        payroll.collect_superseded_nonces();
        account = read_payer_account(session, store, payroll).await?;
        check_superseded_rows(wallet.get_client(), store, &account, payroll).await?;
    }
}

pub fn print_payroll_progress(session: &Session, paid_count: usize, row_count: usize) {
    if (1..row_count).contains(&paid_count) {
        let value = json!({ "event": "paying", "paid_count": paid_count, "row_count": row_count });
        session.console.print_progress(&value, format!("Paid {paid_count} of {row_count} rows"));
    }
}

pub async fn report_transfer(
    session: &Session,
    store: &Store,
    payroll: &Payroll,
    receipt: Option<Receipt>,
    is_repeat: bool,
    fee: Option<Amount>,
) -> anyhow::Result<()> {
    let [PayrollEntry { recipient, amount, nonce, id: Some(id), ref reference, .. }] =
        payroll.entries[..]
    else {
        bail!("the saved {payroll} is not one paid transfer");
    };
    // Only a command that has just quoted the fee knows it.
    let fee = fee.or((!session.get_client()?.has_payment_identities()).then_some(Amount::ZERO));
    let path = store.get_path(RECEIPTS, &id.to_string());
    // The payment is final, so it is reported even if its receipt cannot be saved now.
    let saved = save_receipt(&session.get_client()?, id, receipt, &path).await;
    let path = session.console.warn_on_error(saved).map(|()| path);
    let mut value = json!({
        "id": id,
        "recipient": recipient,
        "amount": amount,
        "fee": fee,
        "reference": reference,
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
    if payroll.is_keyed {
        return session.console.print_result(&value, text);
    }
    // A stored transfer with an `id` may have been reported, so no later `send` claims it.
    session.console.warn_on_error(save_payroll(store, payroll));
    session.console.print_result(&value, text)?;
    store.remove(PAYROLLS, &payroll.get_file_name())
}

pub fn report_payroll(
    session: &Session,
    payroll: &Payroll,
    paid_count: usize,
) -> anyhow::Result<()> {
    let row_count = payroll.entries.len();
    let skipped_count = row_count - paid_count;
    let value = json!({
        "name": payroll.name,
        "is_repeat": paid_count == 0,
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
