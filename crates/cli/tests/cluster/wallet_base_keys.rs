//! `send-base` under a name, on several devices.

use serde_json::json;
use tovana_client::Client;
use tovana_keys::{BaseKey, format_base_address};

use crate::support::Fixture;
use crate::wallet_user::{User, start_devnet};

#[tokio::test(flavor = "multi_thread")]
async fn named_base_payment_is_made_once_and_never_after_its_cancellation() -> anyhow::Result<()> {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let client = Client::new(devnet.network.clone())?;
    let first = User::restore_funded(&devnet, "first").await;
    let second = User::restore_funded(&devnet, "second").await;
    let key = BaseKey::from_secret(&[1; 32]).get_output_key();
    let (address, block_interval) = (&format_base_address(key), devnet.config.block_interval);
    let count_payments = async || client.list_coins(key).await.map(|coins| coins.len());
    let build_command = |name| ["send-base", address, "5000", "--name", name];
    for _ in 0..2 {
        first.run_wallet(&["faucet", "1000000"]).await;
    }
    devnet.base_admin.mine_blocks(1).await?;

    // The first device is killed after its funding, and again while its payment is unconfirmed.
    devnet.base_admin.set_block_interval(None).await?;
    first.kill_at_event(&build_command("may"), "confirmed").await;
    assert_eq!(second.run_wallet(&["lookup", "may"]).await["state"], "open");
    devnet.base_admin.mine_blocks(6).await?;
    first.kill_at_event(&["resume", "may"], "confirmed").await;
    assert_eq!(count_payments().await?, 1, "the payment is in the mempool");
    first.kill_at_event(&["resume", "may", "--fee=900"], "confirmed").await;
    devnet.base_admin.set_block_interval(block_interval).await?;
    let repeat = second.run_wallet(&build_command("may")).await;
    let paid = first.run_wallet(&build_command("may")).await;
    assert_eq!(
        (&repeat["txid"], &repeat["is_repeat"], &paid["fee"]),
        (&paid["txid"], &json!(true), &json!(900))
    );
    let third = User::restore_funded(&devnet, "third").await;
    assert_eq!(third.run_wallet(&["lookup", "may"]).await["kind"], "base_payment");
    assert_eq!(third.read_error(&["cancel", "may"]).await["state"], "paid");
    let error = third.read_error(&["send-base", address, "5001", "--name=may"]).await;
    assert_eq!((&error["code"], count_payments().await?), (&json!("idempotency_key_reused"), 1));

    // One device cancels an unconfirmed payment, and another a name that has no funding.
    devnet.base_admin.set_block_interval(None).await?;
    first.kill_at_event(&build_command("june"), "confirmed").await;
    devnet.base_admin.mine_blocks(6).await?;
    first.kill_at_event(&["resume", "june"], "confirmed").await;
    assert_eq!(count_payments().await?, 2, "the payment is in the mempool");
    first.kill_at_event(&["cancel", "june"], "confirmed").await;
    devnet.base_admin.set_block_interval(block_interval).await?;
    second.run_wallet(&["cancel", "july"]).await;
    for (device, name) in [(&first, "june"), (&third, "june"), (&third, "july")] {
        assert_eq!(device.read_error(&build_command(name)).await["state"], "failed", "{name}");
    }

    let close = ["send-base", address, "--all", "--name=close"];
    let paid = first.run_wallet(&close).await;
    first.wait_for_balance("base_balance", 0).await;
    first.run_wallet(&["faucet", "1000000"]).await;
    assert_eq!(second.run_wallet(&close).await["txid"], paid["txid"]);
    assert_eq!(count_payments().await?, 2);
    Ok(())
}
