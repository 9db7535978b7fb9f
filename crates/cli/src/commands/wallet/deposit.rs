//! `deposit` and `faucet`.

use anyhow::{Context as _, ensure};
use serde_json::json;
use tovana_base::AdminClient;
use tovana_client::Client;
use tovana_keys::ToBitcoin as _;
use tovana_protocol::base::{OutputKey, TxOut};
use tovana_protocol::{Address, Amount};
use tovana_spreadsheet::parse_amount;
use tovana_wallet::{Kind, Payee, Record, Request, Terms};

use super::options::IdentityOptions;
use super::payment::pay_request;
use super::session::Session;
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
    #[command(flatten)]
    identity: IdentityOptions,
}

#[derive(clap::Args)]
pub struct Limits {
    /// The most that a deposit pays in base fees [default: 4 times its fee, or 1% of its amount]
    #[arg(long, value_name = "FEE", value_parser = parse_amount)]
    pub max_fee: Option<Amount>,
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
    let admin = AdminClient::new(&admin_url);
    let txid = session.timer.run_if(true, admin.request_coins(vec![output.to_bitcoin()])).await??;
    let text = format!("Received {} in base coins in transaction {txid}", arguments.amount);
    session.console.print_result(&json!({ "txid": txid, "amount": arguments.amount }), text)
}

pub async fn start_deposit(session: &Session, arguments: DepositArguments) -> anyhow::Result<()> {
    let DepositArguments { amount, fee, limits, identity } = arguments;
    let rows = vec![Terms::new(Payee::Account(session.load_key_file()?.address), amount)];
    let request =
        Request { fee, max_fee: limits.max_fee, ..identity.build_request(Kind::Deposit, rows) };
    limits.apply_trust(&session.get_client()?).await;
    pay_request(session, &session.open_engine().await?, request, false).await
}

impl Limits {
    /// Fails if an option is given, and none of the `records` to resume is a deposit.
    pub fn check_records(&self, records: &[Record]) -> anyhow::Result<()> {
        let has_deposit = records.iter().any(|record| record.get_kind() == Kind::Deposit);
        let options = [
            ("--max-fee", self.max_fee.is_some()),
            ("--trust-watcher", self.trust_watcher.is_some()),
        ];
        for (option, is_given) in options {
            ensure!(!is_given || has_deposit, "{option} applies to a deposit, and none is resumed");
        }
        Ok(())
    }

    pub async fn apply_trust(&self, client: &Client) {
        if let Some(watcher) = self.trust_watcher {
            client.trust_watcher(watcher).await;
        }
    }
}
