//! A watcher reports a posted operation that base fees keep out of the blocks.

use anyhow::Result;
use tovana_base::Congestion;
use tovana_client::api::route;
use tovana_client::{Client, Wallet};
use tovana_guard::health::Duty;
use tovana_harness::devnet::{Devnet, DevnetConfig};
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::wait_until;
use tovana_protocol::{Amount, Receipt};

use crate::payout_network::Network;
use crate::support::Fixture;
use crate::wallet_user::TIMEOUT;

#[tokio::test(flavor = "multi_thread")]
async fn redeem_that_is_priced_out_fails_a_duty_until_it_confirms() -> Result<()> {
    // Era 1 settles no checkpoint early, so the congestion starts before the watcher posts.
    let fixture = Fixture::acquire_era_1().await;
    let parameters = &fixture.options.parameters;
    let fee_rate = 5 * parameters.challenge_reward.0;
    let devnet = Devnet::start(DevnetConfig {
        capital: [(WATCHER, Amount(parameters.watcher_stake.0 + fee_rate))].into(),
        account_count: 1,
        starting_balance: parameters.max_vault_amount,
        ..fixture.options.build_devnet_config()
    })
    .await?;
    devnet.base_admin.set_block_interval(None).await?;
    let client = Client::new(devnet.network.clone())?.with_timeout(TIMEOUT);
    let mut wallet = Wallet::new(client, devnet.config.get_accounts().derive_account_keys(0));
    let receipt = wallet.transfer(devnet.get_address(WATCHER), parameters.max_vault_amount).await?;
    check_duty_under_congestion(&devnet, &receipt, Duty::Redeem, fee_rate).await
}

#[tokio::test(flavor = "multi_thread")]
async fn connector_proof_that_is_priced_out_fails_a_duty_until_it_confirms() -> Result<()> {
    // Only in era 1 does an unpaid withdrawal need a proof.
    let fixture = Fixture::acquire_era_1().await;
    let mut config = fixture.options.build_devnet_config();
    let fee_rate = 5 * config.parameters.challenge_reward.0;
    config.capital = [(WATCHER, Amount(config.parameters.watcher_stake.0 + fee_rate))].into();
    let members = config.list_members().into_iter();
    config.misbehaviours =
        members.map(|node| (node, "without:payer,connector-proofs".into())).collect();
    let network = Network::start(config).await?;
    let request = network.sign_request(0, 5_000).await?;
    let receipt = network.client.submit(&request.signed.into()).await?;
    check_duty_under_congestion(&network.devnet, &receipt, Duty::Proofs, fee_rate).await
}

/// Fills the blocks at `fee_rate` from the checkpoint of `receipt` until `duty` fails.
async fn check_duty_under_congestion(
    devnet: &Devnet,
    receipt: &Receipt,
    duty: Duty,
    fee_rate: u64,
) -> Result<()> {
    let watcher = devnet.connect_node(WATCHER)?;
    wait_until("a checkpoint has the operation", TIMEOUT, async || {
        devnet.base_admin.mine_blocks(1).await?;
        let pending = watcher.call(&route::GET_SETTLEMENT, &[], &()).await?.pending_checkpoints;
        Ok(pending.iter().any(|it| it.segment_count > receipt.proof.segment_proof.leaf_index))
    })
    .await?;

    let congestion = Congestion {
        initial_fee_rate: fee_rate,
        fee_rate_increase_per_block: 0,
        max_fee_rate: fee_rate,
    };
    for (congestion, is_failure_expected) in [(Some(congestion), true), (None, false)] {
        devnet.base_admin.set_congestion(congestion).await?;
        wait_until(&format!("the duty's failure is {is_failure_expected}"), TIMEOUT, async || {
            devnet.base_admin.mine_blocks(1).await?;
            let duties = devnet.connect_admin(WATCHER).get_node_status().await?.failing_duties;
            Ok(duties.contains_key(&duty) == is_failure_expected)
        })
        .await?;
    }
    Ok(())
}
