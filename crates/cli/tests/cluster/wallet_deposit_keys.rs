//! A deposit's key on several devices.

use tokio::sync::Notify;
use tovana_client::{Client, Wallet};
use tovana_harness::devnet::{Devnet, DevnetConfig, NodeId};
use tovana_keys::{Keys, ToBitcoin as _};
use tovana_protocol::Amount;
use tovana_protocol::base::TxOut;
use tovana_wallet::{
    ClientTransport, Engine, Error, Event, Failure, Kind, MemoryStore, Outcome, Payee, Request,
    Store as _, Terms,
};

use crate::support::Fixture;
use crate::wallet_user::TIMEOUT;

const BLOCK_INTERVAL: std::time::Duration = std::time::Duration::from_millis(300);
const AMOUNT: Amount = Amount(50_000);

/// Drops the payment of `request` at the first event for which `is_last` holds.
async fn interrupt_payment(
    device: &Engine<MemoryStore, ClientTransport, Keys>,
    request: Request,
    is_last: fn(&Event) -> bool,
) {
    let reached = Notify::new();
    let on_event = |event| {
        if is_last(&event) {
            reached.notify_one();
        }
    };
    tokio::select! {
        biased;
        () = reached.notified() => {}
        result = device.pay(request, &on_event) => panic!("the deposit ended with {result:?}"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn keyed_deposit_is_made_once_and_never_after_its_cancellation() -> anyhow::Result<()> {
    let fixture = Fixture::acquire().await;
    let devnet = Devnet::start(fixture.options.build_devnet_config()).await?;
    devnet.base_admin.set_block_interval(Some(BLOCK_INTERVAL)).await?;
    let (client, keys) = (
        Client::new(devnet.network.clone())?.with_timeout(TIMEOUT),
        devnet.config.get_accounts().derive_account_keys(0),
    );
    let coin = TxOut::to_key(keys.payout.get_output_key(), Amount(1_000_000)).to_bitcoin();
    devnet.base_admin.request_coins(vec![coin; 2]).await?;
    let start_device = || {
        // A paused call may hold a lock of its client.
        let client = Client::new(devnet.network.clone()).unwrap().with_timeout(TIMEOUT);
        let transport = ClientTransport::new(Wallet::new(client, keys.clone()));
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
    let report = first.execute(plan, &|_| {}).await?;
    assert!(matches!(report.outcome, Outcome::Failed(Failure::Cancelled)), "{report:?}");

    let balance = client.get_account(keys.get_address()).await?.balance;
    assert_eq!(balance.0, devnet.config.starting_balance.0 - 110);
    let report = first.pay(build_request("paid"), &|_| {}).await?;
    let repeat = start_device().pay(build_request("paid"), &|_| {}).await?;
    assert!(matches!((&report.outcome, &repeat.outcome), (Outcome::Paid, Outcome::Paid)));
    assert_eq!((report.is_repeat(), repeat.is_repeat()), (false, true));
    assert_eq!(repeat.record.get_txid(), report.record.get_txid());
    for kind in [Kind::Transfer, Kind::BasePayment] {
        let payee = match kind {
            Kind::Transfer => Payee::Account(keys.get_address()),
            _ => Payee::Base(keys.claim.get_output_key()),
        };
        let request =
            Request { kind, rows: vec![Terms::new(payee, AMOUNT)], ..build_request("paid") };
        let result = start_device().prepare_unquoted(request.clone()).await;
        assert!(matches!(result, Err(Error::KeyReused { .. })), "{kind}: {result:?}");
        let result = start_device().pay(request, &|_| {}).await;
        assert!(matches!(result, Err(Error::KeyReused { .. })), "{kind}: {result:?}");
    }
    assert_eq!(client.get_account(keys.get_address()).await?.balance.0, balance.0 + AMOUNT.0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "a transfer takes the deposit's key")]
async fn key_of_a_deposit_is_refused_while_the_base_ledger_is_unreachable() {
    let fixture = Fixture::acquire().await;
    let config = DevnetConfig {
        block_interval: None,
        has_challenging_operators: false,
        ..fixture.options.build_devnet_config()
    };
    let devnet = Devnet::start(config).await.unwrap();
    let keys = devnet.config.get_accounts().derive_account_keys(0);
    let coin = TxOut::to_key(keys.payout.get_output_key(), Amount(1_000_000)).to_bitcoin();
    devnet.base_admin.request_coins(vec![coin]).await.unwrap();
    let start_device = || {
        let client = Client::new(devnet.network.clone()).unwrap().with_timeout(TIMEOUT);
        let transport = ClientTransport::new(Wallet::new(client, keys.clone()));
        Engine::new(MemoryStore::default(), transport, keys.clone())
    };
    let rows = vec![Terms::new(Payee::Account(keys.get_address()), AMOUNT)];
    let request = Request { key: Some("may".to_owned()), ..Request::new(Kind::Deposit, rows) };
    let is_funded = |event: &Event| matches!(event, Event::Confirmed { .. });
    interrupt_payment(&start_device(), request.clone(), is_funded).await;

    devnet.kill_nodes(&[NodeId::Base]);
    let result = start_device().prepare(Request { kind: Kind::Transfer, ..request }).await;
    assert!(result.is_err(), "a transfer takes the deposit's key");
}

#[tokio::test(flavor = "multi_thread")]
async fn stored_deposit_that_the_base_ledger_dropped_obeys_its_key() -> anyhow::Result<()> {
    let fixture = Fixture::acquire().await;
    let devnet = Devnet::start(fixture.options.build_devnet_config()).await?;
    let (client, admin) = (Client::new(devnet.network.clone())?, &devnet.base_admin);
    // Each case has its own account, so that their coins are separate.
    let keys =
        [0, 1, 2, 3, 4, 5, 6].map(|index| devnet.config.get_accounts().derive_account_keys(index));
    let start_device = |index: usize| {
        let transport = ClientTransport::new(Wallet::new(client.clone(), keys[index].clone()));
        Engine::new(MemoryStore::default(), transport, keys[index].clone())
    };
    let build_request = |index: usize| {
        let rows = vec![Terms::new(Payee::Account(keys[index].get_address()), AMOUNT)];
        Request { key: Some("may".to_owned()), ..Request::new(Kind::Deposit, rows) }
    };
    let request_coin = async |index: usize, amount| {
        let coin = TxOut::to_key(keys[index].payout.get_output_key(), Amount(amount));
        admin.request_coins(vec![coin.to_bitcoin()]).await?;
        admin.mine_blocks(6).await.map(drop)
    };

    for index in 0..keys.len() {
        request_coin(index, 1_000_000).await?;
    }
    // Three devices stop with a signed deposit, and three after their funding.
    let devices = [0, 1, 2, 3, 4, 5].map(start_device);
    admin.set_block_interval(None).await?;
    for (index, device) in devices.iter().enumerate() {
        let is_funded = |event: &Event| matches!(event, Event::Confirmed { .. });
        interrupt_payment(device, build_request(index), is_funded).await;
        if index % 2 == 0 {
            admin.mine_blocks(6).await?;
            let is_signed = |event: &Event| matches!(event, Event::Registered { .. });
            interrupt_payment(device, build_request(index), is_signed).await;
        }
        admin.drop_transactions(None).await?;
    }
    // The last device is still running when its funding is dropped.
    let (last_device, funded) = (start_device(6), Notify::new());
    let report_funded = |event| {
        if matches!(event, Event::Confirmed { .. }) {
            funded.notify_one();
        }
    };
    let mut paused = Box::pin(last_device.pay(build_request(6), &report_funded));
    tokio::select! {
        biased;
        () = funded.notified() => {}
        result = &mut paused => panic!("the deposit ended with {result:?}"),
    }
    assert_eq!(last_device.get_store().list_unfinished().await?.len(), 1);
    admin.drop_transactions(None).await?;
    request_coin(0, 100_000_000).await?;
    admin.set_block_interval(Some(BLOCK_INTERVAL)).await?;

    let report = paused.await?;
    assert!(matches!(report.outcome, Outcome::Paid), "{report:?}");

    // Another device spends the input of the funding, and so the cancellation must fund again.
    let rows = vec![Terms::new(Payee::Base(keys[3].claim.get_output_key()), Amount(1))];
    let report = start_device(3).pay(Request::new(Kind::BasePayment, rows), &|_| {}).await?;
    assert!(matches!(report.outcome, Outcome::Paid), "{report:?}");
    let report = devices[3].lookup("may").await?;
    assert!(matches!(report.outcome, Outcome::Open(_)), "{report:?}");
    let cancellation = devices[3].cancel("may", &|_| {}).await?;
    for report in [cancellation, start_device(3).pay(build_request(3), &|_| {}).await?] {
        assert!(matches!(report.outcome, Outcome::Failed(Failure::Cancelled)), "{report:?}");
    }

    let report = start_device(0).pay(build_request(0), &|_| {}).await?;
    assert!(matches!(report.outcome, Outcome::Paid), "{report:?}");
    let report = devices[0].resume("may", Default::default(), &|_| {}).await?;
    assert!(matches!(report.outcome, Outcome::Paid), "{report:?}");

    let report = start_device(1).cancel("may", &|_| {}).await?;
    assert!(matches!(report.outcome, Outcome::Failed(Failure::Cancelled)), "{report:?}");
    let result = devices[1].resume("may", Default::default(), &|_| {}).await;
    assert!(!result.is_ok_and(|report| matches!(report.outcome, Outcome::Paid)));

    let report = devices[2].cancel("may", &|_| {}).await?;
    assert!(matches!(report.outcome, Outcome::Failed(Failure::Cancelled)), "{report:?}");

    // Another device cancels the name of a signed deposit.
    let cancellation = start_device(4).cancel("may", &|_| {}).await?;
    for report in [cancellation, devices[4].resume("may", Default::default(), &|_| {}).await?] {
        assert!(matches!(report.outcome, Outcome::Failed(Failure::Cancelled)), "{report:?}");
    }

    // Another device spends the input of the funding, and so `resume` must fund again.
    let rows = vec![Terms::new(Payee::Base(keys[5].claim.get_output_key()), Amount(1))];
    let payment = start_device(5).pay(Request::new(Kind::BasePayment, rows), &|_| {}).await?;
    for report in [payment, devices[5].resume("may", Default::default(), &|_| {}).await?] {
        assert!(matches!(report.outcome, Outcome::Paid), "{report:?}");
    }

    let start = devnet.config.starting_balance.0;
    let credited = start + AMOUNT.0;
    for (keys, expected) in
        keys.iter().zip([credited, start - 110, start, start, start, credited, credited])
    {
        assert_eq!(client.get_account(keys.get_address()).await?.balance.0, expected);
    }
    Ok(())
}
