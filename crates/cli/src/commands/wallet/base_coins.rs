//! `send-base` and `descriptor`, which need no node of the side ledger.

use std::fs::File;

use anyhow::{Context as _, ensure};
use bitcoin::{OutPoint, Transaction, TxOut};
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tovana_client::{ClientError, PendingDeposit, Wallet};
use tovana_keys::key_path::build_script;
use tovana_keys::{Keys, ToBitcoin as _, ToProtocol as _};
use tovana_protocol::Amount;
use tovana_protocol::base::{OutputKey, Txid};
use tovana_spreadsheet::parse_amount;

use super::fee::select_fee;
use super::history::{TransactionKind, has_record, report_transaction};
use super::session::Session;
use super::store::{BASE_PAYMENTS, DEPOSITS, LoadedRecord, Store};
use crate::base_address::{format_base_address, parse_base_address};

#[derive(clap::Args)]
pub struct SendArguments {
    /// A base ledger address, bcrt1p…
    #[arg(value_parser = parse_base_address)]
    address: OutputKey,
    /// In minor units. The fee is paid on top.
    #[arg(value_parser = parse_amount)]
    amount: Amount,
    /// The base ledger fee [default: enough for the next block]
    #[arg(long, value_parser = parse_amount)]
    fee: Option<Amount>,
}

/// Stored from its signature until it is final, so that a repeat pays once. The process that follows
/// it holds the record's lock.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BasePayment {
    address: String,
    pub amount: Amount,
    fee: Amount,
    transaction: Transaction,
    #[serde(default)]
    ancestors: Vec<Transaction>,
}

impl BasePayment {
    fn compute_txid(&self) -> Txid {
        self.transaction.compute_txid().to_protocol()
    }
}

pub async fn send_coins(session: &Session, arguments: SendArguments) -> anyhow::Result<()> {
    let (wallet, store) = session.open_wallet()?;
    let (payment, _locks) = prepare_payment(session, &wallet, &store, arguments).await?;
    finish_payment(session, &wallet, &store, &payment).await
}

pub async fn resume_payments(
    session: &Session,
    wallet: &Wallet,
    store: &Store,
) -> anyhow::Result<()> {
    let lock = session.lock_store(store).await?;
    let payments = lock_interrupted_payments(store)?;
    drop(lock);
    let results =
        payments.iter().map(|(payment, _)| finish_payment(session, wallet, store, payment));
    session.console.merge_results(FuturesUnordered::from_iter(results)).await
}

/// Lists the inputs of unfinished deposits and payments, which no other transaction may spend.
pub fn list_reserved_coins(store: &Store) -> anyhow::Result<Vec<OutPoint>> {
    let deposits = store.list::<PendingDeposit>(DEPOSITS)?.into_iter();
    let payments = store.list::<BasePayment>(BASE_PAYMENTS)?.into_iter();
    let deposit_inputs = deposits.flat_map(|it| it.terms.inputs).map(|input| input.to_bitcoin());
    let payment_inputs = payments.flat_map(|it| it.transaction.input);
    Ok(deposit_inputs.chain(payment_inputs.map(|input| input.previous_output)).collect())
}

pub fn show_descriptor(session: &Session) -> anyhow::Result<()> {
    let key_file = session.load_key_file()?;
    let keys = Keys::from_seed(session.unlock_seed(&key_file)?);
    let key = keys.get_descriptor_key().get_output_key();
    let (descriptor, address) = (keys.format_descriptor(), format_base_address(key));
    if key != key_file.get_receiving_key() {
        let text = format!(
            "No descriptor can express this wallet's base address. The descriptor spends what \
             `send-base`, `withdraw --to` and `exit --to` pay to {address}."
        );
        session.console.print_warning(text);
    }
    let value = json!({ "descriptor": descriptor, "base_address": address });
    session.console.print_result(&value, descriptor)
}

/// Returns an equal interrupted payment, or else a new one, with its record's locks.
async fn prepare_payment(
    session: &Session,
    wallet: &Wallet,
    store: &Store,
    arguments: SendArguments,
) -> anyhow::Result<(BasePayment, Vec<File>)> {
    let (client, address, amount) =
        (wallet.get_client(), format_base_address(arguments.address), arguments.amount);
    // This command repeats only a payment whose own command had ended before the wait for the lock.
    let mut ended_names = store.list_names(BASE_PAYMENTS)?;
    ended_names.retain(|name| matches!(store.try_share_origin(BASE_PAYMENTS, name), Ok(Some(_))));
    let _lock = session.lock_store(store).await?;
    let is_repeated = |record: &LoadedRecord<BasePayment>| {
        record.is_interrupted && record.value.address == address && record.value.amount == amount
    };
    if let Some(record) = store.lock_records(BASE_PAYMENTS)?.into_iter().find(is_repeated) {
        ensure!(
            ended_names.contains(&record.name),
            "nothing was sent: another command with an equal payment has been interrupted; run \
             `tovana wallet resume` first"
        );
        let (payment, lock) = (record.value, record.lock);
        let lock = lock.context(
            "nothing was sent: another process is finishing an equal interrupted payment; wait for \
             its result",
        )?;
        ensure!(
            !has_record(store, TransactionKind::BasePayment, payment.compute_txid()),
            "nothing was sent: an interrupted command made an equal payment, and may have reported \
             it; run `tovana wallet resume` first"
        );
        return Ok((payment, vec![lock]));
    }
    let fee = select_fee(client, arguments.fee, client.quote_base_fee(), amount).await?;
    let output =
        TxOut { value: amount.to_bitcoin(), script_pubkey: build_script(arguments.address) };
    let reserved = list_reserved_coins(store)?;
    let transaction = wallet.sign_base_payment(vec![output], fee, &reserved).await?;
    session.console.confirm_payment(
        &json!({ "amount": amount, "fee": fee, "destination": address }),
        format!("Sending {amount} in base coins to {address}. Fee: {fee}."),
    )?;
    let ancestors = wallet.list_unsettled_ancestors(&transaction).await?;
    let payment = BasePayment { address, amount, fee, transaction, ancestors };
    let name = payment.compute_txid().to_string();
    let lock = store.try_lock_record(BASE_PAYMENTS, &name)?;
    let lock = lock.with_context(|| format!("another process is sending transaction {name}"))?;
    let locks = vec![lock, store.lock_origin(BASE_PAYMENTS, &name)?];
    store.save(BASE_PAYMENTS, &name, &payment)?;
    // The next command needs this one's change. `finish_payment` handles every failure.
    wallet.get_client().broadcast_transaction(&payment.transaction).await.ok();
    Ok((payment, locks))
}

/// The caller holds the store's lock.
fn lock_interrupted_payments(store: &Store) -> anyhow::Result<Vec<(BasePayment, File)>> {
    let records = store.lock_records(BASE_PAYMENTS)?.into_iter();
    Ok(records.filter_map(|record| Some((record.value, record.lock?))).collect())
}

async fn finish_payment(
    session: &Session,
    wallet: &Wallet,
    store: &Store,
    payment: &BasePayment,
) -> anyhow::Result<()> {
    let (BasePayment { address, amount, fee, transaction, ancestors }, txid) =
        (payment, payment.compute_txid());
    let required_count = wallet.get_client().get_parameters().confirmations;
    let print_progress = |count| {
        session.console.print_progress(
            &json!({ "event": "confirmed", "txid": txid, "confirmation_count": count }),
            format!("Transaction {txid} has {count} of {required_count} confirmations"),
        )
    };
    let result = wallet.complete_stored_payment(transaction, ancestors, print_progress).await;
    if matches!(result, Err(ClientError::MissingParent { .. })) {
        return result.context("the base payment is unfinished; run `tovana wallet resume` later");
    }
    if result.is_ok() {
        let value = json!({ "txid": txid, "amount": amount, "fee": fee, "destination": address });
        let text = format!("Paid {amount} to {address} in transaction {txid}");
        report_transaction(
            session,
            store,
            TransactionKind::BasePayment,
            txid,
            *amount,
            value,
            text,
        )?;
    }
    store.remove(BASE_PAYMENTS, &txid.to_string())?;
    Ok(result?)
}
