//! What outlasts the restart of the guards at a commit.

use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tovana_client::api::route;
use tovana_harness::devnet::{Devnet, DevnetConfig, NodeId, is_process_running};
use tovana_harness::scenarios::Run;
use tovana_harness::scenarios::disputes::{WATCHER, deposit_signed_vaults, redeem_vault};
use tovana_harness::wait::{wait_for, wait_until};
use tovana_protocol::{Amount, Era};

use crate::payout_network::Network;
use crate::support::{Fixture, assert_passed};
use crate::wallet_user::TIMEOUT;

const OPERATOR: NodeId = NodeId::Operator(1);
const BLOCK_INTERVAL: Duration = Duration::from_millis(100);
const CLAIM_MESSAGE: &str = "claiming vaults";
const RESTART_MESSAGE: &str = "restarting the guard in the new era";

fn get_pids(devnet: &Devnet, node: NodeId) -> Result<(Pid, Pid)> {
    let (guard, replica) = devnet.find_pids(node).with_context(|| format!("{node} has exited"))?;
    Ok((guard, replica.with_context(|| format!("{node} has no replica process"))?))
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_run_through_two_upgrades_and_stay_supervised() -> Result<()> {
    let fixture = Fixture::acquire_era_1().await;
    let config = fixture.options.build_devnet_config();
    let devnet =
        Devnet::start(DevnetConfig { block_interval: Some(BLOCK_INTERVAL), ..config }).await?;
    let members = devnet.config.list_members();
    let list_pids = || members.iter().map(|it| get_pids(&devnet, *it)).collect::<Result<Vec<_>>>();
    let expected = list_pids()?;
    for _ in 0..2 {
        devnet.upgrade_network(Era::Two).await?;
        assert_eq!(list_pids()?, expected, "a replica has restarted");
    }

    let (_, replica) = get_pids(&devnet, OPERATOR)?;
    kill_process(replica, Signal::KILL)?;
    wait_until("the guard has replaced its replica", TIMEOUT, async || {
        let is_replaced = get_pids(&devnet, OPERATOR)?.1 != replica;
        Ok(is_replaced && devnet.connect_admin(OPERATOR).get_node_status().await?.is_ready)
    })
    .await?;

    let (guard, replica) = get_pids(&devnet, WATCHER)?;
    kill_process(replica, Signal::STOP)?;
    kill_process(guard, Signal::KILL)?;
    let has_exited = async || Ok(!is_process_running(replica));
    wait_until("a stopped replica ends with its guard", TIMEOUT, has_exited).await
}

#[tokio::test(flavor = "multi_thread")]
async fn open_claim_is_closed_by_its_sweep_and_its_claimant_is_repaid_once() -> Result<()> {
    const AMOUNT: Amount = Amount(5_000_000);
    let fixture = Fixture::acquire_era_1().await;
    let config = fixture.options.build_devnet_config();
    let report = Run::execute(&fixture.options, config, async |run| {
        run.devnet.base_admin.set_block_interval(Some(BLOCK_INTERVAL)).await?;
        let vaults = deposit_signed_vaults(run, &[OPERATOR], 1, |_| vec![(0, AMOUNT)]).await?;
        redeem_vault(run, 0, OPERATOR, &vaults[0][0]).await?;
        let node = run.devnet.connect_node(OPERATOR)?;
        let list_claims = async || node.call(&route::LIST_CLAIMS, &[], &()).await;
        let find_claim = async || Ok(list_claims().await?.pop());
        let claim = wait_for("the Claim is open", TIMEOUT, find_claim).await?;
        assert!(claim.is_true);
        let initial = node.call(&route::GET_TOTALS, &[], &()).await?;
        assert_eq!(initial.assigned_vaults, AMOUNT);

        run.upgrade_network(Era::Two).await?;
        wait_until("the sweep has returned the amount once", TIMEOUT, async || {
            let claims = list_claims().await?;
            ensure!(claims.iter().all(|it| it.txid != claim.txid), "the Claim is still listed");
            // The claimant redeems a new vault with that amount, and is then repaid.
            let account = node.call(&route::GET_ACCOUNT, &[&claim.claimant], &()).await?;
            let totals = node.call(&route::GET_TOTALS, &[], &()).await?;
            let repaid = initial.unspent_vaults.saturating_sub(totals.unspent_vaults);
            let amounts = [account.balance, totals.assigned_vaults, repaid];
            ensure!(Amount::checked_sum(amounts) == Some(AMOUNT), "the claimant has {amounts:?}");
            let status = run.devnet.connect_admin(OPERATOR).get_node_status().await?;
            ensure!(status.failing_duties.is_empty(), "{status:?}");
            Ok(true)
        })
        .await
    })
    .await?;
    assert_eq!(assert_passed(report).false_claim_count, Some(0));
    Ok(())
}

async fn has_left_first_era(devnet: &Devnet, node: NodeId) -> Result<bool> {
    let genesis = devnet.connect_admin(node).get_network().await?.genesis;
    Ok(genesis.get_era_height() > devnet.network.genesis.get_era_height())
}

/// Mining stops at the watcher's restart, so the operators' guards follow at intervals of 2 s.
#[tokio::test(flavor = "multi_thread")]
async fn guard_reports_its_turn_to_restart_and_then_gets_its_offers_again() -> Result<()> {
    let fixture = Fixture::acquire().await;
    // No block follows the withdrawal, so only an instant offer can precede the restart. The limit
    // covers the dropped Payout too.
    let mut config = fixture.options.build_devnet_config();
    config.instant_fronting_limit = crate::payout_network::AMOUNT.checked_mul(2);
    let network = Network::start(config).await?;
    let (devnet, request) = (&network.devnet, network.sign_request(0, 5_000).await?);
    let era_parameters = devnet.network.genesis.era_2.context("the devnet is in era 1")?;
    for node in devnet.config.list_members() {
        devnet.connect_admin(node).set_upgrade_consent(Some(era_parameters)).await?;
    }
    wait_until("the watcher restarts in the new era", TIMEOUT, async || {
        devnet.base_admin.mine_blocks(1).await?;
        tokio::time::sleep(3 * BLOCK_INTERVAL).await;
        Ok(std::fs::read_to_string(devnet.config.get_log_file(WATCHER))?.contains(RESTART_MESSAGE))
    })
    .await?;
    let wait_for_report = wait_until("a guard reports its turn", TIMEOUT, async || {
        for node in devnet.list_operators() {
            let status = devnet.connect_admin(node).get_upgrade_status(era_parameters).await;
            let expected = ["this guard's turn to restart in the new era"];
            if status.is_ok_and(|it| it.obstacles.is_empty() && it.waiting_for == expected) {
                return Ok(true);
            }
        }
        Ok(false)
    });
    let submit_request = async {
        network.client.submit(&request.signed.clone().into()).await?;
        network.wait_for_payout(&request, None).await
    };
    tokio::try_join!(wait_for_report, submit_request)?;

    for node in devnet.list_operators() {
        let has_restarted = async || has_left_first_era(devnet, node).await;
        wait_until("an operator restarts in the new era", TIMEOUT, has_restarted).await?;
    }
    // One block neither renews an offer nor starts the turn of another operator.
    devnet.base_admin.drop_transactions(None).await?;
    devnet.base_admin.mine_blocks(1).await?;
    network.wait_for_payout(&request, None).await.map(drop)
}

/// The replay starts under the rules of era 1, and passes an assignment that the sweep has ended.
#[tokio::test(flavor = "multi_thread")]
async fn operator_that_lost_its_era_claims_no_vault_during_its_replay() -> Result<()> {
    let fixture = Fixture::acquire_era_1().await;
    let config = fixture.options.build_devnet_config();
    let report = Run::execute(&fixture.options, config, async |run| {
        run.devnet.base_admin.set_block_interval(Some(BLOCK_INTERVAL)).await?;
        let plan_deposits = |_| vec![(0, Amount(5_000_000))];
        let vaults = deposit_signed_vaults(run, &[OPERATOR], 1, plan_deposits).await?;
        redeem_vault(run, 0, OPERATOR, &vaults[0][0]).await?;
        let log_path = run.devnet.config.get_log_file(OPERATOR);
        let read_log = || std::fs::read_to_string(&log_path);
        let has_claimed = async || Ok(read_log()?.contains(CLAIM_MESSAGE));
        wait_until("the operator claims the vault", TIMEOUT, has_claimed).await?;
        run.upgrade_network(Era::Two).await?;

        run.devnet.base_admin.set_block_interval(None).await?;
        run.devnet.kill_nodes(&[OPERATOR]);
        std::fs::remove_file(run.devnet.config.get_data_directory(OPERATOR).join("node.redb"))?;
        let log_offset = read_log()?.len();
        run.devnet.start_node(OPERATOR)?;
        let has_restarted = async || has_left_first_era(&run.devnet, OPERATOR).await;
        wait_until("the operator learns its era", TIMEOUT, has_restarted).await?;
        let log = read_log()?.split_off(log_offset);
        let (replay_log, _) = log.split_once(RESTART_MESSAGE).context("no restart is logged")?;
        ensure!(!replay_log.contains(CLAIM_MESSAGE), "the operator claimed during its replay");
        Ok(run.devnet.base_admin.set_block_interval(Some(BLOCK_INTERVAL)).await?)
    })
    .await?;
    assert_eq!(assert_passed(report).false_claim_count, Some(0));
    Ok(())
}
