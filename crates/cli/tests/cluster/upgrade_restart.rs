//! What outlasts the restart of the guards at a commit.

use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tovana_client::api::route;
use tovana_harness::devnet::{Devnet, DevnetConfig, NodeId, is_process_running};
use tovana_harness::scenarios::Run;
use tovana_harness::scenarios::disputes::{WATCHER, deposit_signed_vaults, redeem_vault};
use tovana_harness::wait::{wait_for, wait_until};
use tovana_node::genesis::build_era_2_parameters;
use tovana_protocol::Amount;

use crate::support::{Fixture, assert_passed};
use crate::wallet_user::TIMEOUT;

const OPERATOR: NodeId = NodeId::Operator(1);
const BLOCK_INTERVAL: Duration = Duration::from_millis(100);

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
        devnet.upgrade_network(build_era_2_parameters()).await?;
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

        run.upgrade_network(build_era_2_parameters()).await?;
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
