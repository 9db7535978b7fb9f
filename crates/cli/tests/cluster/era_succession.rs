//! Upgrades from era 2, which has bonded channels, to a later program.

use anyhow::{Context as _, Result, ensure};
use tovana_dispute::Outcome;
use tovana_harness::check::{Chain, list_games};
use tovana_harness::devnet::NodeId;
use tovana_harness::scenarios::disputes::{
    WAITING_INTERVAL_MS, WATCHER, deposit_signed_vault, redeem_vault, set_game_schedule,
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

/// The nodes' network file is still that of era 1.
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
    let fixture = Fixture::acquire_era_1().await;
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
