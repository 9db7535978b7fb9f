//! Releases between real guards, and the Claim that replaces one.

use anyhow::{Context as _, Result};
use tokio::process::Command;
use tovana_bridge::SignerSet;
use tovana_chain::{Coin, ToBitcoin as _, ToProtocol as _, fund_transaction};
use tovana_harness::check::list_claims;
use tovana_harness::devnet::{BlockConsumer, NodeId};
use tovana_harness::scenarios::Run;
use tovana_harness::scenarios::disputes::{
    deposit_signed_vaults, list_vault_outpoints, redeem_vault,
};
use tovana_harness::wait::wait_until;
use tovana_protocol::base::Tag;
use tovana_protocol::{Amount, Parameters, Vault};

use crate::dispute_steps::{TIMEOUT, get_member};
use crate::support::{EXECUTABLE, Fixture, assert_passed};

const ASSIGNEE: NodeId = NodeId::Operator(0);
const FAULTY: NodeId = NodeId::Operator(3);

async fn deposit_vault(run: &Run, account: u64, signers: &[NodeId]) -> Result<Vault> {
    // The assignee takes the largest vault that it can afford.
    let plan_deposits = |_| vec![(account, Amount(100_000 * (account + 1)))];
    loop {
        let mut vaults = deposit_signed_vaults(run, signers, 1, plan_deposits).await?;
        if vaults.iter().all(|signed| *signed == vaults[0]) {
            return Ok(vaults.remove(0).remove(0));
        }
    }
}

/// Redeems `vault`, and mines until its leaf is spent. Returns whether that was by a Release.
async fn collect_vault(run: &Run, account: u64, vault: &Vault) -> Result<bool> {
    redeem_vault(run, account, ASSIGNEE, vault).await?;
    let tree = get_member(&run.devnet, ASSIGNEE)?.get_claim_tree();
    let leaf = tree.compute_leaf(vault.index).unwrap().to_bitcoin();
    wait_until("the vault is released or claimed", TIMEOUT, async || {
        run.devnet.mine_in_lockstep(1, &BlockConsumer::ALL).await?;
        Ok(run.base.get_spend(leaf).await?.is_some())
    })
    .await?;
    Ok(run.base.get_spend(vault.outpoint.to_bitcoin()).await?.is_some())
}

/// Spends an input of the assignee's unconfirmed deposit. Returns false if it has none.
async fn replace_pending_deposit(run: &Run) -> Result<bool> {
    let key = run.devnet.config.derive_keys(ASSIGNEE).payout;
    let url = format!("{}/mempool/txids", run.devnet.network.base_url);
    for txid in reqwest::get(url).await?.json::<Vec<_>>().await? {
        let Some(deposit) = run.base.get_transaction(txid).await? else { continue };
        if let Some(Tag::Deposit { .. }) = Tag::from_transaction(&deposit.to_protocol()) {
            let outpoint = deposit.input[0].previous_output;
            let parent = run.base.get_transaction(outpoint.txid).await?.context("no parent")?;
            let amount = parent.output[outpoint.vout as usize].value;
            let (coins, fee) = ([Coin { outpoint, amount, height: None }], amount / 100);
            let conflict = fund_transaction(&key, &coins, Vec::new(), fee)?;
            run.base.broadcast(&conflict.transaction).await?;
            return Ok(true);
        }
    }
    Ok(false)
}

#[tokio::test(flavor = "multi_thread")]
async fn vault_of_a_vanished_signer_is_claimed_and_a_newer_one_is_released() {
    let mut fixture = Fixture::acquire().await;
    fixture.options.parameters =
        Parameters { availability_window: 120, ..fixture.options.parameters.clone() };
    let mut config = fixture.options.build_devnet_config();
    config.has_challenging_operators = false;
    // With no spare capital, the operators drain no vault by themselves.
    let capital = config.parameters.max_vault_amount;
    config
        .capital
        .extend((0..config.operator_count).map(|index| (NodeId::Operator(index), capital)));
    let report = Run::execute(&fixture.options, config, async |run| {
        run.set_block_interval(200).await?;
        let old_vault = deposit_vault(run, 1, &[ASSIGNEE, FAULTY]).await?;
        run.devnet.kill_nodes(&[FAULTY]);
        let new_vault = deposit_vault(run, 0, &[ASSIGNEE]).await?;
        run.devnet.base_admin.set_block_interval(None).await?;
        assert!(collect_vault(run, 0, &new_vault).await?);
        assert!(!collect_vault(run, 1, &old_vault).await?);
        let admin_address = run.devnet.get_listen_addresses(ASSIGNEE).admin.to_string();
        let expected = format!("\nclaimed          {} returns between", old_vault.amount);
        wait_until("the status shows the claimed vault", TIMEOUT, async || {
            run.devnet.mine_in_lockstep(1, &BlockConsumer::ALL).await?;
            let output = Command::new(EXECUTABLE).args(["status", &admin_address]).output().await?;
            Ok(String::from_utf8(output.stdout)?.contains(&expected))
        })
        .await?;
        run.devnet.mine_in_lockstep(1, &BlockConsumer::ALL).await.map(drop)
    });
    let report = assert_passed(report.await.unwrap());
    assert_eq!([report.released_vault_count, report.true_claim_count], [Some(1); 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn refusing_operator_is_left_out_of_the_vaults_that_replace_its_own() {
    let mut fixture = Fixture::acquire().await;
    let silence_timeout = 120;
    fixture.options.parameters = Parameters { silence_timeout, ..Parameters::default() };
    let mut config = fixture.options.build_devnet_config();
    config.has_challenging_operators = false;
    config.misbehaviours.insert(FAULTY, "without:release-signer".into());
    let report = Run::execute(&fixture.options, config, async |run| {
        run.set_block_interval(200).await?;
        let vault = deposit_vault(run, 0, &[ASSIGNEE, FAULTY]).await?;
        run.devnet.base_admin.set_block_interval(None).await?;
        let earliest_drain_height = run.base.get_tip_height().await?.add_blocks(silence_timeout);
        assert!(!collect_vault(run, 0, &vault).await?);
        let status = run.devnet.connect_admin(ASSIGNEE).get_node_status().await?;
        assert!(status.unavailable_signers.contains(&run.devnet.get_address(FAULTY)));
        assert!(
            status.drained_signers.is_empty() || status.base_tip_height >= earliest_drain_height
        );
        let mut has_conflict = false;
        wait_until("the assignee claims a vault with its spare capital", TIMEOUT, async || {
            // Its first deposit can never confirm, as after the revocation of a permit.
            has_conflict = has_conflict || replace_pending_deposit(run).await?;
            run.devnet.mine_in_lockstep(1, &BlockConsumer::ALL).await?;
            Ok(list_claims(&*run.read_final_chain().await?).len() > 1)
        })
        .await?;
        let chain = run.read_final_chain().await?;
        let replacement = chain.get_output(list_vault_outpoints(&chain).last().unwrap()).unwrap();
        let mut signers = run.devnet.network.genesis.members.clone();
        signers.retain(|member| member.address != run.devnet.get_address(FAULTY));
        signers.sort_by_key(|member| member.address);
        assert_eq!(
            replacement.to_protocol().get_key(),
            Some(SignerSet::new(signers)?.get_vault_key())
        );
        Ok(())
    });
    assert_eq!(assert_passed(report.await.unwrap()).released_vault_count, Some(0));
}
