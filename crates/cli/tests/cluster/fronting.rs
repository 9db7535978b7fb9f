//! When operators front a withdrawal, and what a watcher keeps from exits. The tests mine each block.

use std::time::Duration;

use anyhow::Result;
use tovana_chain::ToBitcoin;
use tovana_guard::health::Duty;
use tovana_harness::devnet::{BlockConsumer, DevnetConfig, NodeId};
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::wait_until;
use tovana_protocol::Amount;
use tovana_protocol::base::TxOut;

use crate::membership::wait_for_output;
use crate::payout_network::{Network, Request};
use crate::support::Fixture;

const TIMEOUT: Duration = Duration::from_secs(60);
const PAYER: NodeId = NodeId::Operator(0);

fn build_single_payer_config(fixture: &Fixture) -> DevnetConfig {
    let mut config = fixture.options.build_devnet_config();
    let others = config.list_members().into_iter().filter(|node| *node != PAYER);
    config.misbehaviours.extend(others.map(|node| (node, "without:payer".into())));
    config
}

/// Submits a withdrawal, and mines `block_count` blocks. Returns once it has a checkpoint, in one of
/// those blocks or in the mempool.
async fn submit_request(network: &Network, account: u64, block_count: u32) -> Result<Request> {
    let request = network.sign_request(account, 5_000).await?;
    network.mine_blocks(1).await?;
    let receipt = network.client.submit(&request.signed.clone().into()).await?;
    // An operator counts the blocks from its own first sight of the withdrawal.
    for operator in network.devnet.list_operators() {
        network.wait_for_execution(operator, &receipt).await?;
    }
    network.mine_blocks(block_count).await?;
    network.wait_for_checkpoint(&receipt).await?;
    Ok(request)
}

async fn check_payout_in_seventh_block(network: &Network, account: u64) -> Result<()> {
    let request = submit_request(network, account, 0).await?;
    network.mine_blocks(5).await?;
    assert_eq!(network.devnet.base.get_spend(request.get_connector()).await?, None);
    network.mine_blocks(1).await?;
    network.wait_for_payout(&request, None).await.map(drop)
}

async fn front_before_and_after_a_restart(fixture: Fixture) -> Result<()> {
    let network = Network::start(build_single_payer_config(&fixture)).await?;
    check_payout_in_seventh_block(&network, 0).await?;
    network.mine_blocks(network.devnet.config.parameters.availability_window).await?;
    check_payout_in_seventh_block(&network, 1).await?;
    network.mine_blocks(network.devnet.config.parameters.confirmations).await?;

    // No operator then knows its own state at the settled position, so each needs its stored cursor.
    let operators = network.devnet.list_operators();
    network.devnet.kill_nodes(&operators);
    operators.iter().try_for_each(|operator| network.devnet.start_node(*operator))?;
    check_payout_in_seventh_block(&network, 2).await?;

    // Without the cursor, the payer must find its state equal to the settled ledger.
    network.devnet.kill_nodes(&[PAYER]);
    std::fs::remove_dir_all(network.devnet.config.get_data_directory(PAYER).join("replica"))?;
    network.devnet.start_node(PAYER)?;
    network.mine_blocks(network.devnet.config.parameters.availability_window + 30).await?;
    check_payout_in_seventh_block(&network, 3).await
}

#[tokio::test(flavor = "multi_thread")]
async fn payout_is_in_the_seventh_block_also_after_a_restart() -> Result<()> {
    front_before_and_after_a_restart(Fixture::acquire().await).await
}

#[tokio::test(flavor = "multi_thread")]
async fn payout_is_in_the_seventh_block_in_era_1() -> Result<()> {
    front_before_and_after_a_restart(Fixture::acquire_era_1().await).await
}

#[tokio::test(flavor = "multi_thread")]
async fn one_honest_operator_fronts_by_the_tenth_block_whatever_its_turn() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let mut config = fixture.options.build_devnet_config();
    // The fifth operator of a ring has the second turn to pay.
    config.operator_count = 5;
    let faulty = (1..5).map(NodeId::Operator).chain([WATCHER]);
    config.misbehaviours.extend(faulty.map(|node| (node, "without:checkpoint,payer".into())));
    let network = Network::start(config).await?;
    // Each withdrawal takes 11 blocks, so five of them start at each position of the ring.
    for account in 0..5 {
        let request = submit_request(&network, account, 2).await?;
        network.mine_blocks(6).await?;
        network.devnet.wait_for_final_block(NodeId::Operator(0), &BlockConsumer::ALL).await?;
        network.mine_blocks(1).await?;
        network.wait_for_payout(&request, None).await?;
        network.mine_blocks(1).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn payer_that_lost_its_database_still_counts_its_unsettled_payouts() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let mut config = build_single_payer_config(&fixture);
    let (vault, stake) = (config.parameters.max_vault_amount, config.parameters.operator_stake);
    // The coins cover both withdrawals, and the cap covers one.
    let amount = Amount(vault.0 * 4 / 5);
    (config.account_count, config.starting_balance) = (2, vault);
    config.capital.insert(PAYER, Amount(stake.0 + 2 * vault.0));
    let network = Network::start(config).await?;
    let devnet = &network.devnet;
    // With no attestation, the first Payout stays unsettled for `availability_window` blocks.
    devnet.kill_nodes(&[WATCHER]);
    let first = Request::sign(devnet, 0, amount, 5_000).await?;
    network.checkpoint_request(&first).await?;
    network.wait_for_payout(&first, None).await?;
    network.mine_blocks(1).await?;

    devnet.kill_nodes(&[PAYER]);
    std::fs::remove_file(devnet.config.get_data_directory(PAYER).join("node.redb"))?;
    devnet.start_node(PAYER)?;
    let second = Request::sign(devnet, 1, amount, 5_000).await?;
    network.checkpoint_request(&second).await?;
    network.mine_blocks(devnet.config.parameters.fronting_timeout).await?;
    assert_eq!(devnet.base.get_spend(second.get_connector()).await?, None);
    network.mine_blocks(2 * devnet.config.parameters.availability_window).await?;
    network.wait_for_payout(&second, None).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn watcher_with_too_little_capital_cannot_join_or_fails_a_duty() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let mut config = fixture.options.build_devnet_config();
    let vault = config.parameters.max_vault_amount;
    let applicant = NodeId::Watcher(1);
    config.spare_watcher_count = 1;
    config.capital.insert(applicant, Amount(2 * vault.0));
    config.capital.insert(WATCHER, Amount(config.parameters.watcher_stake.0 + 2 * vault.0));
    let network = Network::start(config).await?;
    network.devnet.start_node(applicant)?;
    let join = format!("join --url {}", network.devnet.get_api_url(applicant));
    wait_for_output(&network.devnet, applicant, &join, "the watcher's capital is 20000000000")
        .await;

    let wait_for_duty = async |is_failure_expected| {
        wait_until("the payout duty follows the capital", TIMEOUT, async || {
            network.devnet.base_admin.mine_blocks(1).await?;
            let status = network.devnet.connect_admin(WATCHER).get_node_status().await?;
            let failure = status.failing_duties.get(&Duty::Payout);
            Ok(failure.is_some_and(|text| text.contains("capital")) == is_failure_expected)
        })
        .await
    };
    wait_for_duty(true).await?;
    let key = network.devnet.config.derive_keys(WATCHER).payout.get_output_key();
    let coin = TxOut::to_key(key, Amount(vault.0 * 7 / 6)).to_bitcoin();
    network.devnet.base_admin.request_coins(vec![coin]).await?;
    wait_for_duty(false).await
}
