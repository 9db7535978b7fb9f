//! `deposit` and `faucet`.

use anyhow::Context as _;
use futures::future::join_all;
use serde_json::json;
use tovana_base::AdminClient;
use tovana_chain::{ToBitcoin as _, ToProtocol as _};
use tovana_client::{ClientError, DepositProgress, PendingDeposit, Wallet};
use tovana_protocol::base::{OutputKey, TxOut, Txid};
use tovana_protocol::{Amount, DepositPurpose};
use tovana_spreadsheet::parse_amount;

use super::history::{TransactionKind, record_transaction};
use super::session::Session;
use super::spare::ensure_spare;
use super::store::{DEPOSITS, Store};
use crate::base_address::parse_base_address;

#[derive(clap::Args)]
pub struct DepositArguments {
    /// In minor units.
    #[arg(value_parser = parse_amount)]
    amount: Amount,
    /// The base ledger fee [default: enough for the next block]
    #[arg(long, value_parser = parse_amount)]
    fee: Option<Amount>,
}

#[derive(clap::Args)]
pub struct FaucetArguments {
    /// In minor units.
    #[arg(value_parser = parse_amount)]
    amount: Amount,
    /// The base ledger address to pay, bcrt1p… [default: the wallet's]
    #[arg(long = "to", value_name = "ADDRESS", value_parser = parse_base_address)]
    destination: Option<OutputKey>,
}

pub async fn request_coins(session: &Session, arguments: FaucetArguments) -> anyhow::Result<()> {
    let key = match arguments.destination {
        Some(key) => key,
        None => session.load_key_file()?.base_key,
    };
    let output = TxOut::to_key(key, arguments.amount);
    let admin_url = session.load_network()?.base_admin_url;
    let admin_url =
        admin_url.context("only a devnet has a faucet; the network file has no base_admin_url")?;
    let txid = AdminClient::new(&admin_url).request_coins(vec![output.to_bitcoin()]).await?;
    let text = format!("Received {} in base coins in transaction {txid}", arguments.amount);
    session.console.print_result(&json!({ "txid": txid, "amount": arguments.amount }), text)
}

pub async fn start_deposit(session: &Session, arguments: DepositArguments) -> anyhow::Result<()> {
    let (wallet, store) = session.open_wallet()?;
    let amount = arguments.amount;
    let fee = match arguments.fee {
        Some(fee) => fee,
        None => wallet.get_client().quote_base_fee().await?,
    };
    let text =
        format!("Depositing {amount}. Base ledger fee: {fee}, raised if it does not confirm.");
    session.console.confirm_payment(&json!({ "amount": amount, "fee": fee }), text)?;

    let lock = store.lock().await?;
    let (mut coins, unfinished) =
        (wallet.list_coins().await?, store.list::<PendingDeposit>(DEPOSITS)?);
    coins.retain(|coin| {
        !unfinished
            .iter()
            .any(|deposit| deposit.terms.inputs.contains(&coin.outpoint.to_protocol()))
    });
    let deposit = wallet.certify_deposit(amount, fee, DepositPurpose::Balance, &coins).await;
    let deposit = deposit.context("the deposit was not made, and no money has moved")?;
    store.save(DEPOSITS, &get_txid(&deposit)?.to_string(), &deposit)?;
    drop(lock);

    let signer_count = deposit.response.signers.len();
    let text = format!(
        "Certified by {signer_count} signers, and registered. If interrupted, run `tovana wallet \
         resume`."
    );
    session
        .console
        .print_progress(&json!({ "event": "registered", "signer_count": signer_count }), text);
    let finish = finish_deposit(session, &wallet, &store, &deposit);
    tokio::join!(finish, ensure_spare(&wallet, &store)).0
}

pub async fn resume_deposits(
    session: &Session,
    wallet: &Wallet,
    store: &Store,
) -> anyhow::Result<()> {
    let deposits = store.list(DEPOSITS)?;
    let results =
        join_all(deposits.iter().map(|deposit| finish_deposit(session, wallet, store, deposit)));
    results.await.into_iter().collect()
}

async fn finish_deposit(
    session: &Session,
    wallet: &Wallet,
    store: &Store,
    deposit: &PendingDeposit,
) -> anyhow::Result<()> {
    let required_count = wallet.get_client().get_parameters().confirmations;
    let print_progress = |progress| {
        let text = match progress {
            DepositProgress::Broadcast { txid } => format!("Broadcast transaction {txid}"),
            DepositProgress::FeeBumped { fee } => format!("Added a fee of {fee}"),
            DepositProgress::Confirmed { confirmation_count } => {
                format!("Confirmation {confirmation_count} of {required_count}")
            }
            DepositProgress::Credited { .. } => return,
        };
        session.console.print_progress(&progress, text);
    };
    let (txid, amount) = (get_txid(deposit)?, deposit.terms.amount);
    match wallet.complete_deposit(deposit, print_progress).await {
        Ok(()) => session.console.print_result(
            &json!({ "txid": txid, "amount": amount }),
            format!("Credited {amount}"),
        )?,
        Err(error @ ClientError::DepositConflict { .. }) => {
            store.remove(DEPOSITS, &txid.to_string())?;
            return Err(error.into());
        }
        Err(error) => {
            return Err(error).context("the deposit is unfinished; run `tovana wallet resume`");
        }
    }
    record_transaction(store, TransactionKind::Deposit, txid, amount)?;
    store.remove(DEPOSITS, &txid.to_string())
}

fn get_txid(deposit: &PendingDeposit) -> anyhow::Result<Txid> {
    Ok(deposit.list_vaults().next().context("the saved deposit has no vault")?.outpoint.txid)
}
