//! A wallet with only the genesis follows an honest change of the cosigning watcher.

use std::time::Duration;

use anyhow::Result;
use tovana_client::{Client, Wallet};
use tovana_harness::devnet::{Devnet, DevnetConfig, NodeId};
use tovana_harness::wait::wait_for;
use tovana_keys::ToBitcoin as _;
use tovana_protocol::base::TxOut;
use tovana_protocol::{Amount, Parameters};

use crate::membership::{run_member, wait_for_output};
use crate::support::{EXECUTABLE, Fixture};
use crate::wallet_user::TIMEOUT;

/// Only in era 1 does a wallet follow approvals. `watcher_registry` tests this change in era 2.
#[tokio::test(flavor = "multi_thread")]
async fn deposit_succeeds_after_the_only_watcher_is_replaced() -> Result<()> {
    let fixture = Fixture::acquire_era_1().await;
    let directory = &fixture.options.output_directory;
    // The lease outlasts the test, so only the leaver's signature can excuse it.
    let parameters =
        Parameters { epoch_length: 20, cosigner_lease: 100_000, ..Parameters::default() };
    let stake = parameters.watcher_stake;
    let devnet = Devnet::start(DevnetConfig {
        spare_watcher_count: 1,
        account_count: 1,
        starting_balance: stake,
        block_interval: Some(Duration::from_millis(200)),
        parameters,
        era_2: fixture.options.era_2,
        ..DevnetConfig::new(directory, EXECUTABLE)
    })
    .await?;
    let (leaver, successor) = (NodeId::Watcher(0), NodeId::Watcher(1));
    devnet.start_node(successor)?;
    let client = Client::new(devnet.network.clone())?.with_timeout(TIMEOUT);
    let mut wallet = Wallet::new(client, devnet.config.get_accounts().derive_account_keys(0));
    wallet.transfer(devnet.get_address(successor), stake).await?;

    let apply = async || run_member(&devnet, successor, "apply").await.map(Some);
    let application = wait_for("the successor applies", TIMEOUT, apply).await?;
    std::fs::write(directory.join("application.json"), application)?;
    let mut join = format!("join --url {} --approvals", devnet.get_api_url(successor));
    for approver in devnet.list_operators().into_iter().chain([leaver]) {
        let approval = run_member(&devnet, approver, "approve application.json").await?;
        std::fs::write(directory.join(format!("{approver}.json")), approval)?;
        join += &format!(" {approver}.json");
    }
    wait_for_output(&devnet, successor, &join, "seated").await;
    wait_for_output(&devnet, leaver, "leave", "left at base height").await;

    let coin = TxOut::to_key(wallet.get_base_key().get_output_key(), Amount(100_000));
    devnet.base_admin.request_coins(vec![coin.to_bitcoin()]).await?;
    let signers = wallet.deposit(Amount(50_000), |_| {}).await?.response.signers;
    let has_signed = |node| signers.iter().any(|signer| signer.address == devnet.get_address(node));
    assert_eq!([leaver, successor].map(has_signed), [false, true]);
    Ok(())
}
