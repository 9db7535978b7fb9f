//! Withdraws from devnet account 0, then deposits half of the payment again. Running it again, also
//! after a crash, pays neither twice.
//!
//! `cargo run -p tovana-wallet --example withdraw -- devnet/network.toml STORE_DIRECTORY`

use anyhow::{Context as _, ensure};
use tovana_client::{Client, Network, Wallet};
use tovana_protocol::Amount;
use tovana_wallet::{Engine, Kind, Outcome, Payee, Request, SqliteStore, Terms};

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let mut arguments = std::env::args_os().skip(1);
    let network =
        Network::load(arguments.next().context("expected the path of network.toml")?.as_ref())?;
    let store = SqliteStore::open(arguments.next().context("expected a directory for the store")?)?;
    let keys = network.devnet.context("expected a devnet")?.derive_account_keys(0);
    let payments = [
        (Kind::Withdrawal, Terms::new(Payee::Base(keys.payout.get_output_key()), Amount(20_000))),
        (Kind::Deposit, Terms::new(Payee::Account(keys.get_address()), Amount(10_000))),
    ];
    let engine = Engine::open(store, Wallet::new(Client::new(network)?, keys));
    for (kind, terms) in payments {
        let request =
            Request { key: Some(format!("example {kind}")), ..Request::new(kind, vec![terms]) };
        let report = engine.pay(request, &|event| println!("{event:?}")).await?;
        ensure!(
            matches!(report.outcome, Outcome::Paid),
            "the {} is {:?}",
            report.record,
            report.outcome
        );
        println!("the {} is paid; repeat: {}", report.record, report.is_repeat());
    }
    Ok(())
}
