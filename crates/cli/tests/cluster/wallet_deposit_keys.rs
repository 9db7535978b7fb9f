//! A deposit's key on several devices.

use tokio::sync::Notify;
use tovana_client::{Client, Wallet};
use tovana_keys::ToBitcoin as _;
use tovana_protocol::Amount;
use tovana_protocol::base::TxOut;
use tovana_wallet::{
    ClientTransport, Engine, Error, Event, Failure, Kind, MemoryStore, Outcome, Payee, Request,
    Terms,
};

use crate::support::Fixture;

const BLOCK_INTERVAL: std::time::Duration = std::time::Duration::from_millis(300);
const AMOUNT: Amount = Amount(50_000);

#[tokio::test(flavor = "multi_thread")]
async fn keyed_deposit_is_made_once_and_never_after_its_cancellation() -> anyhow::Result<()> {
    let fixture = Fixture::acquire().await;
    let devnet =
        tovana_harness::devnet::Devnet::start(fixture.options.build_devnet_config()).await?;
    devnet.base_admin.set_block_interval(Some(BLOCK_INTERVAL)).await?;
    let (client, keys) =
        (Client::new(devnet.network.clone())?, devnet.config.get_accounts().derive_account_keys(0));
    let coin = TxOut::to_key(keys.payout.get_output_key(), Amount(1_000_000)).to_bitcoin();
    devnet.base_admin.request_coins(vec![coin; 2]).await?;
    let start_device = || {
        let transport = ClientTransport::new(Wallet::new(client.clone(), keys.clone()));
        Engine::new(MemoryStore::default(), transport, keys.clone())
    };
    let build_request = |key: &str| {
        let rows = vec![Terms::new(Payee::Account(keys.get_address()), AMOUNT)];
        Request { key: Some(key.to_owned()), ..Request::new(Kind::Deposit, rows) }
    };

    // The first device stops after its funding, and another cancels.
    let (first, certifying) = (start_device(), Notify::new());
    let report_certifying = |event| {
        if event == Event::Certifying {
            certifying.notify_one();
        }
    };
    let mut paused = Box::pin(first.pay(build_request("funded"), &report_certifying));
    tokio::select! {
        result = &mut paused => panic!("the deposit ended with {result:?}"),
        () = certifying.notified() => {}
    }
    let cancellation = start_device().cancel("funded", &|_| {}).await?;
    for report in
        [cancellation, paused.await?, start_device().pay(build_request("funded"), &|_| {}).await?]
    {
        assert!(matches!(report.outcome, Outcome::Failed(Failure::Cancelled)), "{report:?}");
    }

    // It is cancelled between its checks and its funding.
    let plan = first.prepare(build_request("planned")).await?;
    let cancellation = start_device().cancel("planned", &|_| {}).await?;
    assert!(matches!(cancellation.outcome, Outcome::Failed(Failure::Cancelled)));
    assert!(matches!(first.execute(plan, &|_| {}).await, Err(Error::KeyReused { .. })));

    let balance = client.get_account(keys.get_address()).await?.balance;
    assert_eq!(balance.0, devnet.config.starting_balance.0 - 110);
    let report = first.pay(build_request("paid"), &|_| {}).await?;
    let repeat = start_device().pay(build_request("paid"), &|_| {}).await?;
    assert!(matches!((&report.outcome, &repeat.outcome), (Outcome::Paid, Outcome::Paid)));
    assert_eq!((report.is_repeat(), repeat.is_repeat()), (false, true));
    assert_eq!(repeat.record.get_txid(), report.record.get_txid());
    assert_eq!(client.get_account(keys.get_address()).await?.balance.0, balance.0 + AMOUNT.0);
    Ok(())
}
