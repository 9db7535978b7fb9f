//! `send-base` and `descriptor`, which need no node of the side ledger.

use anyhow::Context as _;
use bitcoin::{Address, Network, Transaction, TxOut};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tovana_client::{Client, Wallet};
use tovana_keys::{Keys, ToBitcoin as _};
use tovana_protocol::Amount;
use tovana_spreadsheet::parse_amount;

use super::deposit::list_reserved_coins;
use super::session::Session;
use super::store::{BASE_PAYMENTS, Store};
use crate::base_address::format_base_address;

#[derive(clap::Args)]
pub struct SendArguments {
    /// A base ledger address, bcrt1…
    #[arg(value_parser = parse_address)]
    address: Address,
    /// In minor units. The fee is paid on top.
    #[arg(value_parser = parse_amount)]
    amount: Amount,
    /// The base ledger fee [default: enough for the next block]
    #[arg(long, value_parser = parse_amount)]
    fee: Option<Amount>,
}

/// Stored from its signature until the base ledger has answered, so that a repeat pays once.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BasePayment {
    address: String,
    pub amount: Amount,
    fee: Amount,
    transaction: Transaction,
}

pub async fn send_coins(session: &Session, arguments: SendArguments) -> anyhow::Result<()> {
    let (wallet, store) = session.open_wallet()?;
    let (client, address, amount) =
        (wallet.get_client(), arguments.address.to_string(), arguments.amount);
    let _lock = session.lock_store(&store).await?;
    let mut unfinished = store.list::<BasePayment>(BASE_PAYMENTS)?.into_iter();
    if let Some(payment) = unfinished.find(|it| it.address == address && it.amount == amount) {
        return finish_payment(session, client, &store, &payment).await;
    }
    let fee = match arguments.fee {
        Some(fee) => fee,
        None => client.quote_base_fee().await?,
    };
    let output =
        TxOut { value: amount.to_bitcoin(), script_pubkey: arguments.address.script_pubkey() };
    let reserved = list_reserved_coins(&store)?;
    let transaction = wallet.sign_base_payment(vec![output], fee, &reserved).await?;
    session.console.confirm_payment(
        &json!({ "amount": amount, "fee": fee, "destination": address }),
        format!("Sending {amount} in base coins to {address}. Fee: {fee}."),
    )?;
    let payment = BasePayment { address, amount, fee, transaction };
    store.save(BASE_PAYMENTS, &payment.transaction.compute_txid().to_string(), &payment)?;
    finish_payment(session, client, &store, &payment).await
}

pub async fn resume_payments(
    session: &Session,
    wallet: &Wallet,
    store: &Store,
) -> anyhow::Result<()> {
    let _lock = session.lock_store(store).await?;
    for payment in store.list(BASE_PAYMENTS)? {
        finish_payment(session, wallet.get_client(), store, &payment).await?;
    }
    Ok(())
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

async fn finish_payment(
    session: &Session,
    client: &Client,
    store: &Store,
    BasePayment { address, amount, fee, transaction }: &BasePayment,
) -> anyhow::Result<()> {
    let txid = transaction.compute_txid();
    let result = client.broadcast_transaction(transaction).await;
    if result.as_ref().is_err_and(|error| error.is_transient()) {
        return result.context("the base payment is unfinished; run `tovana wallet resume`");
    }
    if result.is_ok() {
        session.console.print_result(
            &json!({ "txid": txid, "amount": amount, "fee": fee, "destination": address }),
            format!("Broadcast {amount} to {address} in transaction {txid}"),
        )?;
    }
    store.remove(BASE_PAYMENTS, &txid.to_string())?;
    Ok(result?)
}

fn parse_address(text: &str) -> anyhow::Result<Address> {
    let address = text.parse::<Address<_>>().ok();
    address
        .and_then(|address| address.require_network(Network::Regtest).ok())
        .context("expected a base ledger address that starts with bcrt1 and has a valid checksum")
}
