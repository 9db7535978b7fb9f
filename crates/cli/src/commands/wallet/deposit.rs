//! `deposit` and `faucet`.

use anyhow::{Context as _, ensure};
use futures::stream::FuturesUnordered;
use serde_json::json;
use tokio::sync::Notify;
use tovana_base::AdminClient;
use tovana_client::api::ErrorCode;
use tovana_client::{DepositProgress, PendingDeposit, Wallet};
use tovana_keys::ToBitcoin as _;
use tovana_protocol::base::{OutputKey, TxOut, Txid};
use tovana_protocol::{Address, Amount, DepositPurpose};
use tovana_spreadsheet::parse_amount;

use super::base_coins::list_reserved_coins;
use super::fee::select_fee;
use super::history::{TransactionKind, report_transaction};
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
    #[command(flatten)]
    limits: Limits,
}

#[derive(clap::Args)]
pub struct Limits {
    /// The most that a deposit pays in base fees [default: 4 times its fee, or 1% of its amount]
    #[arg(long, value_name = "FEE", value_parser = parse_amount)]
    max_fee: Option<Amount>,
    /// Let this cosigning watcher guard a deposit, although no earlier watcher approved it.
    #[arg(long, value_name = "ADDRESS")]
    trust_watcher: Option<Address>,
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
        None => session.load_key_file()?.get_receiving_key(),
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
    let (client, amount) = (wallet.get_client(), arguments.amount);
    wallet.check_deposit_amount(amount)?;
    let fee = select_fee(client, arguments.fee, client.quote_base_fee(), amount).await?;
    let max_fee = arguments.limits.max_fee.unwrap_or(PendingDeposit::compute_max_fee(amount, fee));
    ensure!(fee <= max_fee, "the base ledger fee is {fee}, which exceeds --max-fee {max_fee}");
    arguments.limits.apply_trust(&wallet).await;

    let lock = session.lock_store(&store).await?;
    let reserved = list_reserved_coins(&store)?;
    let (wallet, merge) = wallet.select_funding(amount.saturating_add(fee), fee, &reserved).await?;
    let mut text = format!(
        "Depositing {amount}. Base ledger fee: {fee}, raised up to {max_fee} if it does not confirm."
    );
    let merge_fee = merge.as_ref().map(|_| fee);
    text.extend(merge_fee.map(|fee| format!(" Merging the coins first costs another {fee}.")));
    let quote = json!({ "amount": amount, "fee": fee, "max_fee": max_fee, "merge_fee": merge_fee });
    session.console.confirm_payment(&quote, text)?;
    if let Some(merge) = &merge {
        wallet.get_client().broadcast_transaction(merge).await?;
    }
    let text = "Waiting for a quorum of operators and every cosigning watcher to sign the vault.";
    session.console.print_progress(&json!({ "event": "certifying" }), text);
    let coins = wallet.list_free_coins(&reserved).await?;
    let deposit = wallet.certify_deposit(amount, fee, DepositPurpose::Balance, &coins).await;
    let deposit = PendingDeposit {
        max_fee: Some(max_fee),
        ..deposit.context("the deposit was not made, and no money has moved")?
    };
    store.save(DEPOSITS, &get_txid(&deposit)?.to_string(), &deposit)?;

    let signer_count = deposit.response.signers.len();
    let text = format!(
        "Certified by {signer_count} signers, and registered. If interrupted, run `tovana wallet \
         resume`."
    );
    session
        .console
        .print_progress(&json!({ "event": "registered", "signer_count": signer_count }), text);
    // The next command needs this one's change, which exists from the first broadcast on.
    let has_progress = Notify::new();
    let unlock_store = async {
        tokio::time::timeout(session.get_timeout(), has_progress.notified()).await.ok();
        drop(lock);
        ensure_spare(&wallet, &store).await;
    };
    let finish = async {
        let notify = || has_progress.notify_one();
        finish_deposit(session, &wallet, &store, &deposit, notify).await.inspect_err(|_| notify())
    };
    tokio::join!(finish, unlock_store).0
}

pub async fn resume_deposits(
    session: &Session,
    wallet: &Wallet,
    store: &Store,
    limits: &Limits,
) -> anyhow::Result<()> {
    limits.apply_trust(wallet).await;
    let mut deposits = store.list::<PendingDeposit>(DEPOSITS)?;
    for deposit in &mut deposits {
        deposit.max_fee = limits.max_fee.or(deposit.max_fee);
    }
    let results = FuturesUnordered::from_iter(
        deposits.iter().map(|deposit| finish_deposit(session, wallet, store, deposit, || {})),
    );
    session.console.merge_results(results).await
}

async fn finish_deposit(
    session: &Session,
    wallet: &Wallet,
    store: &Store,
    deposit: &PendingDeposit,
    on_progress: impl Fn(),
) -> anyhow::Result<()> {
    let required_count = wallet.get_client().get_parameters().confirmations;
    let print_progress = |progress| {
        on_progress();
        let text = match &progress {
            DepositProgress::Broadcast { txid } => format!("Broadcast transaction {txid}"),
            DepositProgress::FeeLimited { max_fee } => format!(
                "Waiting for base fees to fall: they exceed the limit of {max_fee}, or the \
                 wallet's coins. `tovana wallet resume --max-fee FEE` sets another limit."
            ),
            DepositProgress::Cancelling { reason } => {
                format!("Cancelling the deposit on the base ledger: {reason}")
            }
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
        Ok(()) => {}
        Err(error) if error.get_code() == Some(ErrorCode::InvalidDeposit) => {
            store.remove(DEPOSITS, &txid.to_string())?;
            return Err(error)
                .context("the deposit was not made; run `tovana wallet deposit` again");
        }
        Err(error) => {
            return Err(error).context("the deposit is unfinished; run `tovana wallet resume`");
        }
    }
    let (value, text) = (json!({ "txid": txid, "amount": amount }), format!("Credited {amount}"));
    report_transaction(session, store, TransactionKind::Deposit, txid, amount, value, text)?;
    store.remove(DEPOSITS, &txid.to_string())
}

impl Limits {
    async fn apply_trust(&self, wallet: &Wallet) {
        if let Some(watcher) = self.trust_watcher {
            wallet.get_client().trust_watcher(watcher).await;
        }
    }
}

fn get_txid(deposit: &PendingDeposit) -> anyhow::Result<Txid> {
    Ok(deposit.list_vaults().next().context("the saved deposit has no vault")?.outpoint.txid)
}
