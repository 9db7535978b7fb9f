//! What a watcher reports about its coins.

use std::time::Duration;

use anyhow::{Context as _, Result};
use tovana_chain::ToBitcoin;
use tovana_client::Wallet;
use tovana_guard::health::Duty;
use tovana_harness::scenarios::build_short_parameters;
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::wait_until;
use tovana_node::NodeStatus;
use tovana_protocol::Amount;
use tovana_protocol::base::TxOut;

use crate::payout_network::{AMOUNT, Network};
use crate::support::Fixture;

const TIMEOUT: Duration = Duration::from_secs(180);

async fn mine_until_status(
    network: &Network,
    description: &str,
    is_expected: impl Fn(&NodeStatus) -> bool,
) -> Result<NodeStatus> {
    let admin = network.devnet.connect_admin(WATCHER);
    wait_until(description, TIMEOUT, async || {
        network.devnet.mine_without_absence(1).await?;
        Ok(is_expected(&admin.get_node_status().await?))
    })
    .await?;
    admin.get_node_status().await
}

#[tokio::test(flavor = "multi_thread")]
async fn watcher_with_too_few_coins_for_the_vaults_names_the_amount_and_stays_ready() -> Result<()>
{
    let fixture = Fixture::acquire().await;
    let mut config = fixture.options.build_devnet_config();
    let vault = config.parameters.max_vault_amount.0;
    config.capital.insert(WATCHER, Amount(7 * vault / 2));
    let network = Network::start(config).await?;
    let (admin, keys) =
        (&network.devnet.base_admin, network.devnet.config.get_accounts().derive_account_keys(0));
    let coin = TxOut::to_key(keys.payout.get_output_key(), Amount(81 * vault));
    admin.request_coins(vec![coin.to_bitcoin()]).await?;
    admin.set_block_interval(Some(Duration::from_millis(500))).await?;
    let wallet = Wallet::new(network.client.clone(), keys);
    for _ in 0..2 {
        wallet.deposit(Amount(40 * vault), |_| {}).await?;
    }
    admin.set_block_interval(None).await?;
    let is_failing =
        |status: &NodeStatus| status.failing_duties.contains_key(&Duty::DisputeCapital);

    let is_reported = |status: &NodeStatus| {
        let required = status.dispute_capital.unwrap_or_default();
        let message = status.failing_duties.get(&Duty::DisputeCapital);
        status.is_ready && message.is_some_and(|it| it.contains(&format!("below {required};")))
    };
    let status = mine_until_status(&network, "the duty fails", is_reported).await?;
    let key = network.devnet.config.derive_keys(WATCHER).payout.get_output_key();
    let coin = TxOut::to_key(key, status.dispute_capital.context("dispute_capital is missing")?);
    admin.request_coins(vec![coin.to_bitcoin()]).await?;
    mine_until_status(&network, "the duty recovers", |status| !is_failing(status)).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn status_shows_the_credit_for_an_exit_of_forced_progress() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let mut config = fixture.options.build_devnet_config();
    config.parameters = build_short_parameters();
    let network = Network::start(config).await?;
    let (devnet, request) = (&network.devnet, network.sign_request(0, 5_000).await?);
    devnet.kill_nodes(&devnet.list_operators());
    network.post_forced_exit(&request).await?;
    devnet.mine_without_absence(devnet.config.parameters.inclusion_timeout).await?;
    mine_until_status(&network, "the status shows the credit", |status| {
        let capital: u64 = status.capital_in_use.values().map(|part| part.amount.0).sum();
        status.side_balance >= AMOUNT && capital >= AMOUNT.0
    })
    .await
    .map(drop)
}
