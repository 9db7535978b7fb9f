//! `withdraw` and `exit`.

use anyhow::{Context as _, ensure};
use futures::future::join_all;
use serde_json::json;
use tovana_client::api::Account;
use tovana_client::{ClientError, PendingWithdrawal, SpareConnector, Wallet, WithdrawalProgress};
use tovana_protocol::base::OutputKey;
use tovana_protocol::{Amount, Parameters};
use tovana_spreadsheet::parse_amount;

use super::history::{TransactionKind, record_transaction};
use super::session::Session;
use super::spare::{ensure_spare, load_spare, save_spare};
use super::store::{Store, WITHDRAWALS};
use crate::base_address::{format_base_address, parse_base_address};

#[derive(clap::Args)]
pub struct WithdrawArguments {
    /// In minor units. The fee is debited on top.
    #[arg(value_parser = parse_amount)]
    amount: Amount,
    #[command(flatten)]
    terms: Terms,
}

#[derive(clap::Args)]
pub struct ExitArguments {
    /// In minor units [default: the unfinished withdrawals, or else the whole balance]
    #[arg(value_parser = parse_amount)]
    amount: Option<Amount>,
    #[command(flatten)]
    terms: Terms,
}

#[derive(clap::Args)]
struct Terms {
    /// The base ledger address to pay, bcrt1p… [default: the wallet's]
    #[arg(long = "to", value_name = "ADDRESS", value_parser = parse_base_address)]
    destination: Option<OutputKey>,
    /// What the payer earns [default: the network's minimum]
    #[arg(long, value_parser = parse_amount)]
    fee: Option<Amount>,
}

struct Order {
    /// `None` for the whole balance.
    amount: Option<Amount>,
    terms: Terms,
    is_forced: bool,
}

pub async fn start_withdrawal(
    session: &Session,
    arguments: WithdrawArguments,
) -> anyhow::Result<()> {
    let (wallet, store) = session.open_wallet()?;
    let WithdrawArguments { amount, terms } = arguments;
    let order = Order { amount: Some(amount), terms, is_forced: false };
    make_withdrawal(session, wallet, &store, &order).await
}

pub async fn start_exit(session: &Session, arguments: ExitArguments) -> anyhow::Result<()> {
    let (wallet, store) = session.open_wallet()?;
    let wallet =
        Wallet::new(wallet.get_client().restrict_to_watchers()?, wallet.get_keys().clone());
    let unfinished = store.list::<PendingWithdrawal>(WITHDRAWALS)?;
    if arguments.amount.is_some() || unfinished.is_empty() {
        let order = Order { amount: arguments.amount, terms: arguments.terms, is_forced: true };
        return make_withdrawal(session, wallet, &store, &order).await;
    }
    for pending in unfinished {
        store.save(
            WITHDRAWALS,
            &pending.nonce.to_string(),
            &PendingWithdrawal { is_forced: true, ..pending },
        )?;
    }
    resume_withdrawals(session, &wallet, &store).await
}

pub async fn resume_withdrawals(
    session: &Session,
    wallet: &Wallet,
    store: &Store,
) -> anyhow::Result<()> {
    let withdrawals = store.list(WITHDRAWALS)?;
    let results = join_all(
        withdrawals.iter().map(|pending| finish_withdrawal(session, wallet, store, pending)),
    );
    results.await.into_iter().collect()
}

/// Reads the account, and fails if a withdrawal waits for its next nonce, because a new operation
/// would cancel that withdrawal.
pub async fn refresh_free_nonce(wallet: &mut Wallet, store: &Store) -> anyhow::Result<Account> {
    wallet.advance_nonce(store.load_next_nonce()?);
    let account = wallet.refresh_account().await?;
    let waiting = store.load::<PendingWithdrawal>(WITHDRAWALS, &account.nonce.to_string())?;
    ensure!(
        waiting.is_none(),
        "the withdrawal with nonce {} has not executed yet; wait for it, or run `tovana wallet \
         resume`",
        account.nonce
    );
    Ok(account)
}

async fn make_withdrawal(
    session: &Session,
    mut wallet: Wallet,
    store: &Store,
    order: &Order,
) -> anyhow::Result<()> {
    let pending = prepare_withdrawal(session, &mut wallet, store, order).await?;
    let finish = finish_withdrawal(session, &wallet, store, &pending);
    tokio::join!(finish, ensure_spare(&wallet, store)).0
}

async fn prepare_withdrawal(
    session: &Session,
    wallet: &mut Wallet,
    store: &Store,
    Order { amount, terms, is_forced }: &Order,
) -> anyhow::Result<PendingWithdrawal> {
    let _lock = store.lock().await?;
    let Account { balance, nonce, .. } = refresh_free_nonce(wallet, store).await?;
    let fee = terms.fee.unwrap_or(wallet.get_client().get_parameters().min_withdrawal_fee);
    let amount = amount.unwrap_or(balance.saturating_sub(fee));
    let required = amount.max(Amount(1)).saturating_add(fee);
    ensure!(balance >= required, ClientError::InsufficientBalance { balance, required });
    let destination = terms.destination.unwrap_or(wallet.get_keys().payout.get_output_key());
    let address = format_base_address(destination);
    let text = format!("Withdrawing {amount} to {address}. Fee: {fee}. Total debit: {required}.");
    session
        .console
        .confirm_payment(&json!({ "amount": amount, "fee": fee, "destination": address }), text)?;

    let spare = load_spare(store)?.filter(|spare| spare.is_usable_at(nonce));
    let spare = spare.unwrap_or_else(|| SpareConnector::generate(nonce));
    if !wallet.is_spare_final(&spare).await? {
        let text = "Waiting up to 6 base blocks for the withdrawal connector to be final.";
        session.console.print_progress(&json!({ "event": "requesting_connector" }), text);
    }
    let pending = wallet.prepare_withdrawal_with_spare(destination, amount, fee, Some(spare)).await;
    let pending = PendingWithdrawal {
        is_forced: *is_forced,
        ..pending.context("the withdrawal was not made, and no money has moved")?
    };
    save_spare(store, &SpareConnector::generate(pending.nonce.saturating_add(1)))?;
    store.save(WITHDRAWALS, &pending.nonce.to_string(), &pending)?;
    let text = "Signed. If interrupted, run `tovana wallet resume`.";
    session.console.print_progress(&json!({ "event": "signed", "nonce": pending.nonce }), text);
    Ok(pending)
}

async fn finish_withdrawal(
    session: &Session,
    wallet: &Wallet,
    store: &Store,
    pending: &PendingWithdrawal,
) -> anyhow::Result<()> {
    let parameters = wallet.get_client().get_parameters();
    let print_progress = |progress| {
        session.console.print_progress(&progress, describe_progress(&progress, parameters))
    };
    let file_name = pending.nonce.to_string();
    let txid = match wallet.complete_withdrawal(pending, print_progress).await {
        Ok(txid) => txid,
        Err(error @ (ClientError::Refused(_) | ClientError::Refunded { .. })) => {
            store.remove(WITHDRAWALS, &file_name)?;
            return Err(error.into());
        }
        Err(error) => {
            return Err(error).context("the withdrawal is unfinished; run `tovana wallet resume`");
        }
    };
    let (amount, fee) = (pending.withdrawal.amount, pending.withdrawal.fee);
    let address = format_base_address(pending.withdrawal.destination);
    let value = json!({
        "txid": txid,
        "amount": amount,
        "fee": fee,
        "destination": address,
        "nonce": pending.nonce,
    });
    session
        .console
        .print_result(&value, format!("Paid {amount} to {address} in transaction {txid}"))?;
    record_transaction(store, TransactionKind::Payout { nonce: pending.nonce }, txid, amount)?;
    store.remove(WITHDRAWALS, &file_name)
}

fn describe_progress(progress: &WithdrawalProgress, parameters: &Parameters) -> String {
    match progress {
        WithdrawalProgress::Acknowledged { receipt } => {
            format!("Debited on the side ledger by operation {}", receipt.operation.compute_id())
        }
        WithdrawalProgress::Escalating { tip } => format!("Forcing the exit at base height {tip}"),
        WithdrawalProgress::Posted { txid } => format!(
            "The exit is final in base transaction {txid}. With no operator left, payment takes \
             about {} blocks.",
            parameters.inclusion_timeout
        ),
        WithdrawalProgress::Paid { confirmation_count: 0, .. } => {
            "A payment is in the base ledger's mempool".to_owned()
        }
        WithdrawalProgress::Paid { confirmation_count, .. } => {
            format!("Confirmation {confirmation_count} of {}", parameters.confirmations)
        }
    }
}
