//! Upgrades from era 2, which has bonded channels, to a later program.

use anyhow::{Context as _, Result, ensure};
use tovana_chain::ToBitcoin as _;
use tovana_client::api::route;
use tovana_dispute::Outcome;
use tovana_harness::check::{Chain, Claim, list_games};
use tovana_harness::devnet::{BlockConsumer, DevnetConfig, NodeId};
use tovana_harness::scenarios::disputes::{
    GAME_INTERVAL_MS, WAITING_INTERVAL_MS, WATCHER, deposit_signed_vault, deposit_vaults,
    redeem_vault, set_game_schedule, wait_for_claims,
};
use tovana_harness::scenarios::{Run, upgrade};
use tovana_harness::wait::wait_until;
use tovana_node::genesis::build_era_parameters;
use tovana_protocol::{Amount, BaseHeight, Era};

use crate::support::{Fixture, assert_passed};
use crate::wallet_user::TIMEOUT;

async fn wait_until_signing(run: &Run, node: NodeId) -> Result<()> {
    let admin = run.devnet.connect_admin(node);
    wait_until(&format!("{node} signs in the newest era"), TIMEOUT, async || {
        let status = admin.get_node_status().await?;
        ensure!(status.is_ready && status.is_signing, "{status:?}");
        Ok(admin.get_network().await?.genesis == *run.get_genesis())
    })
    .await
}

/// The nodes' network file is still that of era 1, and the scenario's cheater stays down.
async fn restart_and_restore_nodes(run: &Run) -> Result<()> {
    run.set_block_interval(4 * WAITING_INTERVAL_MS).await?;
    let mut members = run.devnet.list_running_nodes();
    members.retain(|node| *node != NodeId::Base);
    run.devnet.restart_nodes(&members)?;
    for node in members {
        wait_until_signing(run, node).await?;
    }
    for node in [NodeId::Operator(3), WATCHER] {
        run.devnet.kill_nodes(&[node]);
        run.devnet.erase_data(node)?;
        run.devnet.start_node(node)?;
        wait_until_signing(run, node).await?;
    }
    Ok(())
}

/// Returns how many channel bonds from before `end_height` are unspent, and how many are spent. A
/// root transaction starts with outputs of `channel_bond`, and ends with a marker that is no tag.
fn count_locked_bonds(run: &Run, chain: &Chain, end_height: BaseHeight) -> [usize; 2] {
    let (bond, mut counts) = (run.get_parameters().channel_bond.0, [0; 2]);
    for entry in chain.list_transactions().iter().filter(|it| it.height < end_height) {
        let outputs = &entry.transaction.output;
        if entry.tag.is_none() && outputs.iter().any(|it| it.script_pubkey.is_op_return()) {
            for (_, vout) in outputs.iter().zip(0..).filter(|(it, _)| it.value.to_sat() == bond) {
                let is_spent =
                    chain.get_spender(&bitcoin::OutPoint::new(entry.txid, vout)).is_some();
                counts[usize::from(is_spent)] += 1;
            }
        }
    }
    counts
}

#[tokio::test(flavor = "multi_thread")]
async fn network_goes_through_every_era_and_its_nodes_restart_and_restore_there() -> Result<()> {
    let mut fixture = Fixture::acquire_era_1().await;
    // The least number that tolerates two faults: the cheater, and the operator with an erased disk.
    fixture.options.operator_count = 7;
    let report = upgrade::run_with_epilogue(&fixture.options, async |run| {
        assert_eq!(run.get_genesis().get_era(), Era::NEWEST);
        let network = run.client.find_upgraded_network().await?.context("no upgrade was found")?;
        assert_eq!(network.genesis.era_2, run.get_genesis().era_2);
        let chain = run.read_final_chain().await?;
        let [locked_count, spent_count] =
            count_locked_bonds(run, &chain, run.get_genesis().get_era_height());
        drop(chain);
        // Of the channels from before the last commit, only the new program's primary ones remain.
        let claimant_count = run.options.operator_count;
        assert!(locked_count <= claimant_count, "{locked_count} bonds are still locked");
        assert!(spent_count >= claimant_count, "only {spent_count} bonds have been recovered");
        restart_and_restore_nodes(run).await
    });
    let report = assert_passed(report.await?);
    assert!(report.true_claim_count >= Some(Era::ALL.len()), "{report}");
    Ok(())
}

/// The sweeps make the game irrelevant for the vaults, but its winner takes the channel's bond.
#[tokio::test(flavor = "multi_thread")]
async fn claimant_wins_the_bond_of_a_game_that_began_before_the_commit() -> Result<()> {
    let mut fixture = Fixture::acquire().await;
    fixture.options.era_2 = build_era_parameters(Era::Two);
    let mut config = fixture.options.build_bridge_config();
    config.has_challenging_operators = false;
    let claimant = NodeId::Operator(0);
    config.misbehaviours.insert(claimant, "late-defender".into());
    config.misbehaviours.insert(WATCHER, "frivolous-challenges:1".into());
    let report = Run::execute(&fixture.options, config, async |run| {
        let parameters = run.get_parameters();
        set_game_schedule(run, WAITING_INTERVAL_MS, parameters.select_timeout).await?;
        let vault = deposit_signed_vault(run, claimant, 0..1, Amount(5_000_000)).await?;
        redeem_vault(run, 0, claimant, &vault).await?;
        let has_game = |chain: &Chain| !list_games(chain).is_empty();
        run.wait_for_chain("a game has begun", parameters.claim_timeout, has_game).await?;

        run.upgrade_network(Era::Three).await?;
        // The claimant wins once a Select is overdue.
        run.devnet.kill_nodes(&[WATCHER]);
        let is_dismissed = |chain: &Chain| {
            matches!(list_games(chain)[0].transcript.outcome, Some(Outcome::Dismissed(_)))
        };
        let max_block_count = parameters.game_timeout / 4;
        run.wait_for_chain("the Challenge is dismissed", max_block_count, is_dismissed).await
    });
    assert_passed(report.await?);
    Ok(())
}

/// Redeems a swept vault while one of its signers is down. Its Repay must confirm in the first
/// block in which it is valid.
async fn repay_without_signer(run: &Run, account_index: u64) -> Result<()> {
    const CLAIMANT: NodeId = NodeId::Operator(0);
    const ABSENT_SIGNER: NodeId = NodeId::Operator(1);
    let genesis = run.devnet.fetch_genesis().await?;
    let vault = upgrade::find_free_vault(run, genesis.get_first_vault_index()).await?;
    run.devnet.kill_nodes(&[ABSENT_SIGNER]);
    redeem_vault(run, account_index, CLAIMANT, &vault).await?;
    let is_complete =
        |claim: &Claim| claim.vault_index == vault.index && claim.completion_height.is_some();
    let claim =
        wait_for_claims(run, "the Claim is complete", &[CLAIMANT], 1, is_complete).await?[0];
    // The Claim excludes a Release, and the next upgrade needs this signer.
    run.devnet.restart_nodes(&[ABSENT_SIGNER])?;

    run.devnet.base_admin.set_block_interval(None).await?;
    let repay_height = claim.find_repay_height(&genesis).context("the Claim has no timeout")?;
    assert!(repay_height < claim.height.add_blocks(genesis.parameters.claim_timeout / 3));
    let block_count = repay_height.count_blocks_since(run.base.get_tip_height().await?);
    run.devnet.mine_without_absence(block_count - 1).await?;
    let is_spent = async || Ok(run.base.get_spend(vault.outpoint.to_bitcoin()).await?.is_some());
    wait_until("the Repay is in the mempool", TIMEOUT, is_spent).await?;

    // Blocks this fast can start forced progress. The totals, which `BlockConsumer::SideLedger` reads,
    // then come from the settled ledger, which stays a block behind. The status has the replica's head.
    let confirmations = genesis.parameters.confirmations;
    run.devnet.mine_in_lockstep(confirmations, &[BlockConsumer::Settlement]).await?;
    for node in run.devnet.list_running_nodes().into_iter().filter(|node| *node != NodeId::Base) {
        let client = run.devnet.connect_node(node)?;
        let has_imported = async || {
            Ok(client.call(&route::GET_STATUS, &[], &()).await?.base_height == repay_height)
        };
        wait_until("the replica has imported the Repay", TIMEOUT, has_imported).await?;
    }
    let chain = run.read_final_chain().await?;
    let repay = chain.get_spender(&vault.outpoint.to_bitcoin()).context("the vault is unspent")?;
    assert_eq!(repay.height, repay_height);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn padded_claim_repays_without_a_signer_after_an_upgrade_and_after_a_renewal() -> Result<()> {
    let mut fixture = Fixture::acquire().await;
    fixture.options.era_2 = build_era_parameters(Era::Two);
    let config =
        DevnetConfig { has_challenging_operators: false, ..fixture.options.build_bridge_config() };
    let report = Run::execute(&fixture.options, config, async |run| {
        for account_index in 0..2 {
            run.set_block_interval(GAME_INTERVAL_MS).await?;
            deposit_vaults(run, &[(account_index, upgrade::VAULT_AMOUNT)]).await?;
            run.upgrade_network(Era::Three).await?;
            repay_without_signer(run, account_index).await?;
        }
        Ok(())
    });
    assert!(assert_passed(report.await?).true_claims_repaid >= Some(2));
    Ok(())
}
