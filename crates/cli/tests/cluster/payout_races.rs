//! A Payout races a forced exit, a second payer, a refund, a reorg and a crash.
//!
//! The tests mine each block themselves, so a race is decided by the test and not by timing.

use std::time::Duration;

use anyhow::Result;
use bitcoin::{Transaction, TxIn};
use rustix::process::{Signal, kill_process};
use tovana_base::{Congestion, Reorg};
use tovana_chain::ToBitcoin;
use tovana_client::Wallet;
use tovana_client::api::WithdrawalState;
use tovana_harness::devnet::NodeId;
use tovana_harness::load::withdrawals::follow_withdrawal;
use tovana_harness::wait::wait_until;
use tovana_protocol::base::Tag;

use crate::payout_network::{AMOUNT, Network, STRANGER};
use crate::support::Fixture;

async fn race_a_forced_exit_and_a_reorg(network: &Network) -> Result<()> {
    let [request] = network.submit_requests([0]).await?;
    let (txid, _) = network.wait_for_payout(&request, None).await?;
    network.post_forced_exit(&request).await?;
    network.mine_blocks(5).await?;
    network
        .devnet
        .base_admin
        .reorganize(&Reorg { depth: 5, dropped: vec![txid], ..Reorg::default() })
        .await?;
    network.check_outcome(&request, WithdrawalState::Paid).await
}

async fn lose_a_reorg_to_a_second_payer(network: &Network) -> Result<()> {
    let [taken, other] = network.submit_requests([1, 2]).await?;
    network.wait_for_payout(&taken, None).await?;
    let replacements = vec![network.build_stranger_payout(&taken, 10).await?];
    network.mine_blocks(3).await?;
    network
        .devnet
        .base_admin
        .reorganize(&Reorg { depth: 3, replacements, ..Reorg::default() })
        .await?;
    network.check_outcome(&taken, WithdrawalState::Paid).await?;
    network.check_outcome(&other, WithdrawalState::Paid).await
}

async fn lose_a_reorg_to_a_refund(network: &Network) -> Result<()> {
    let [cancelled, other] = network.submit_requests([3, 4]).await?;
    network.wait_for_payout(&cancelled, None).await?;
    network.mine_blocks(5).await?;
    let spent = cancelled.withdrawal.connector.to_output().to_bitcoin();
    let mut double_spend = Transaction {
        version: bitcoin::transaction::Version::TWO,
        lock_time: bitcoin::absolute::LockTime::ZERO,
        input: vec![TxIn { previous_output: cancelled.get_connector(), ..TxIn::default() }],
        output: vec![spent.clone()],
    };
    cancelled.key.sign_input(&mut double_spend, 0, &[spent]);
    let reorg = Reorg { depth: 5, replacements: vec![double_spend], ..Reorg::default() };
    network.devnet.base_admin.reorganize(&reorg).await?;
    network.check_outcome(&cancelled, WithdrawalState::Refunded).await?;
    network.check_outcome(&other, WithdrawalState::Paid).await
}

async fn crash_after_fronting_and_force_the_exit(network: &Network) -> Result<()> {
    let [request] = network.submit_requests([5]).await?;
    let (_, payer) = network.wait_for_payout(&request, None).await?;
    let mut operators = network.devnet.list_operators().into_iter();
    let payer = operators.find(|operator| network.devnet.get_address(*operator) == payer).unwrap();
    network.devnet.kill_nodes(&[payer]);
    network.post_forced_exit(&request).await?;
    network.devnet.start_node(payer)?;
    network.check_outcome(&request, WithdrawalState::Paid).await
}

/// The Payout is final before any ledger has seen its withdrawal.
async fn pay_ahead_of_the_withdrawal(network: &Network) -> Result<()> {
    let request = network.sign_request(6, 5_000).await?;
    network.devnet.base.broadcast(&network.build_stranger_payout(&request, 10).await?).await?;
    network.mine_blocks(7).await?;
    network.client.submit(&request.signed.clone().into()).await?;
    network.check_outcome(&request, WithdrawalState::Paid).await
}

/// In era 1, an operator pays only after a proof has removed the near deadline.
async fn race_the_connector_deadline(network: &Network) -> Result<()> {
    let request = network.sign_request(7, 60).await?;
    network.checkpoint_request(&request).await?;
    if network.devnet.config.era_2.is_none() {
        network.mine_blocks(3).await?;
        assert_eq!(network.devnet.base.get_spend(request.get_connector()).await?, None);
    } else {
        // This mines no block, so the Payout is sent at the checkpoint's finality.
        network.wait_for_payout(&request, None).await?;
    }
    network.check_outcome(&request, WithdrawalState::Paid).await
}

async fn replace_a_payout_that_pays_no_fee(network: &Network) -> Result<()> {
    let request = network.sign_request(8, 5_000).await?;
    let pin = network.build_stranger_payout(&request, 0).await?;
    network.mine_blocks(1).await?;
    let congestion =
        Congestion { initial_fee_rate: 500, fee_rate_increase_per_block: 5, max_fee_rate: 900 };
    network.devnet.base_admin.set_congestion(Some(congestion)).await?;
    network.devnet.base.broadcast(&pin).await?;
    network.client.submit(&request.signed.clone().into()).await?;
    network.check_outcome(&request, WithdrawalState::Paid).await
}

#[tokio::test(flavor = "multi_thread")]
async fn races_never_pay_twice_or_leave_a_payer_uncredited() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let network = Network::start(fixture.options.build_devnet_config()).await?;
    race_a_forced_exit_and_a_reorg(&network).await?;
    lose_a_reorg_to_a_second_payer(&network).await?;
    lose_a_reorg_to_a_refund(&network).await?;
    crash_after_fronting_and_force_the_exit(&network).await?;
    pay_ahead_of_the_withdrawal(&network).await?;
    race_the_connector_deadline(&network).await?;
    replace_a_payout_that_pays_no_fee(&network).await?;
    assert_eq!(network.count_credits([STRANGER]).await?, 2);
    assert_eq!(network.count_credits(network.list_operators()).await?, 6);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn payout_waits_for_the_connector_proof_in_era_1() -> Result<()> {
    let fixture = Fixture::acquire_era_1().await;
    race_the_connector_deadline(&Network::start(fixture.options.build_devnet_config()).await?).await
}

#[tokio::test(flavor = "multi_thread")]
async fn guard_that_lags_behind_its_replica_fronts_within_the_block() -> Result<()> {
    let fixture = Fixture::acquire().await;
    // Only an instant offer can reach a guard that is behind, because the guard finds the checkpoints.
    let mut config = fixture.options.build_devnet_config();
    config.instant_fronting_limit = Some(AMOUNT);
    let network = Network::start(config).await?;
    let signal_guards = |signal| {
        let mut operators = network.devnet.list_operators().into_iter();
        operators
            .try_for_each(|node| kill_process(network.devnet.find_pids(node).unwrap().0, signal))
    };
    signal_guards(Signal::STOP)?;
    network.mine_blocks(20).await?;
    let request = network.sign_request(0, 5_000).await?;
    network.mine_blocks(1).await?;
    network.client.submit(&request.signed.clone().into()).await?;
    signal_guards(Signal::CONT)?;
    network.wait_for_payout(&request, None).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn operator_without_coins_hands_over_within_the_block() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let mut config = fixture.options.build_devnet_config();
    // Under a checkpoint, all four operators would have the first turn.
    config.instant_fronting_limit = AMOUNT.checked_mul(4);
    let capital = config.parameters.operator_stake.saturating_add(AMOUNT);
    config.capital.extend((1..4).map(|index| (NodeId::Operator(index), capital)));
    let network = Network::start(config).await?;
    // Consecutive heights start at each of the four operators. No block follows a request, so no
    // turn ends by timeout.
    for account in 0..4 {
        let request = network.sign_request(account, 5_000).await?;
        network.mine_blocks(1).await?;
        network.client.submit(&request.signed.clone().into()).await?;
        let (_, payer) = network.wait_for_payout(&request, None).await?;
        assert_eq!(payer, network.devnet.get_address(NodeId::Operator(0)));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn payout_that_confirms_after_the_deadline_is_credited_without_a_watcher() -> Result<()> {
    delay_payout_past_deadline(Fixture::acquire().await).await
}

/// Here the payer must prove the connector, or the withdrawal expires.
#[tokio::test(flavor = "multi_thread")]
async fn payout_that_confirms_after_the_deadline_is_credited_in_era_1() -> Result<()> {
    delay_payout_past_deadline(Fixture::acquire_era_1().await).await
}

async fn delay_payout_past_deadline(fixture: Fixture) -> Result<()> {
    let mut config = fixture.options.build_devnet_config();
    config.parameters.challenge_window = 30;
    let network = Network::start(config).await?;
    network.devnet.kill_nodes(&[NodeId::Watcher(0)]);
    let request = network.sign_request(0, 46).await?;
    network.mine_blocks(1).await?;
    network.checkpoint_request(&request).await?;
    // No payer can afford this fee rate.
    let fee_rate = 100_000_000_000;
    let congestion = Congestion {
        initial_fee_rate: fee_rate,
        fee_rate_increase_per_block: 0,
        max_fee_rate: fee_rate,
    };
    network.devnet.base_admin.set_congestion(Some(congestion)).await?;
    network.wait_for_payout(&request, None).await?;
    network.mine_blocks(50).await?;
    let spend = network.devnet.base.get_spend(request.get_connector()).await?;
    assert_eq!(spend.map(|spend| spend.height), Some(None));

    network.devnet.base_admin.set_congestion(None).await?;
    network.devnet.start_node(NodeId::Watcher(0))?;
    network.check_outcome(&request, WithdrawalState::Paid).await?;
    assert_eq!(network.count_credits(network.list_operators()).await?, 1);
    Ok(())
}

/// Only in era 1 do operators subsidize the base fee.
#[tokio::test(flavor = "multi_thread")]
async fn lone_withdrawal_at_the_minimum_fee_is_fronted_in_full_blocks() -> Result<()> {
    let fixture = Fixture::acquire_era_1().await;
    let network = Network::start(fixture.options.build_devnet_config()).await?;
    let request = network.sign_request(0, 5_000).await?;
    network.mine_blocks(1).await?;
    let congestion = Congestion {
        initial_fee_rate: 9_000,
        fee_rate_increase_per_block: 100,
        max_fee_rate: 20_000,
    };
    network.devnet.base_admin.set_congestion(Some(congestion)).await?;
    network.mine_blocks(3).await?;
    let timeout_blocks = network.devnet.config.parameters.fronting_timeout;
    let deadline = network.devnet.base.get_tip_height().await?.add_blocks(timeout_blocks);
    network.checkpoint_request(&request).await?;
    network.wait_for_payout(&request, None).await?;
    network.mine_blocks(timeout_blocks).await?;
    let spend = network.devnet.base.get_spend(request.get_connector()).await?;
    let height = spend.and_then(|spend| spend.height);
    assert!(height.is_some_and(|height| height <= deadline), "{height:?} is not by {deadline}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn operator_relays_an_exit_within_the_block_while_the_watcher_is_down() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let network = Network::start(fixture.options.build_devnet_config()).await?;
    let (devnet, withdrawal) = (&network.devnet, network.sign_request(0, 5_000).await?.withdrawal);
    devnet.kill_nodes(&[NodeId::Watcher(0)]);
    let signed_height = devnet.base.get_tip_height().await?;
    let exit = tovana_wallet::legacy::SignedWithdrawal {
        label: Default::default(),
        lock: None,
        nonce: 0,
        withdrawal,
        signed_height,
        is_forced: true,
        is_watch_only: false,
    };
    let wallet =
        Wallet::new(network.client.clone(), devnet.config.get_accounts().derive_account_keys(0));
    let is_posted = async || {
        Ok(devnet.list_mempool_tags().await?.iter().any(|tag| matches!(tag, Tag::Operations(_))))
    };
    tokio::select! {
        result = follow_withdrawal(&wallet, exit, |_| {}) => panic!("the exit ended: {result:?}"),
        result = wait_until("the exit is posted", Duration::from_secs(30), is_posted) => result,
    }
}
