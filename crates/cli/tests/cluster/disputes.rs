//! Disputes on real processes. The scenarios cover the base clock; here blocks wait for each move,
//! so that the tests pass at any speed.

use anyhow::{Context as _, ensure};
use bitcoin::OutPoint;
use tovana_chain::{ToBitcoin, ToProtocol as _};
use tovana_circuit::StageId;
use tovana_client::api::{Dispute, route};
use tovana_client::{Client, Wallet};
use tovana_dispute::graph::{assert, challenge};
use tovana_harness::devnet::{Devnet, DevnetConfig, NodeId};
use tovana_harness::history::HistoryWriter;
use tovana_harness::load::Users;
use tovana_harness::misbehaviour::FileFalseClaims;
use tovana_harness::scenarios::disputes::{
    WATCHER, deposit_vaults, file_false_claims, require_defeat, wait_for_claims,
};
use tovana_harness::scenarios::{Run, build_short_parameters};
use tovana_harness::wait::{wait_for, wait_until};
use tovana_protocol::Amount;
use tovana_protocol::base::Txid;
use tovana_protocol::graph::CLAIM_CONNECTOR_VOUT;

use crate::dispute_delays::wait_for_log;
use crate::dispute_steps::{
    BLOCK_INTERVAL, CHEATER, TIMEOUT, finalize_spend, find_challenge, restart_as, wait_for_spares,
};
use crate::membership::wait_for_output;
use crate::support::{EXECUTABLE, Fixture, assert_passed};

/// Reads the only dispute from an honest operator, once it satisfies `condition`.
async fn wait_for_dispute(
    devnet: &Devnet,
    condition: impl Fn(&Dispute) -> bool,
) -> anyhow::Result<Dispute> {
    let node = devnet.connect_node(NodeId::Operator(2))?;
    let poll =
        async || Ok(node.call(&route::LIST_DISPUTES, &[], &()).await?.pop().filter(&condition));
    wait_for("the dispute has advanced", TIMEOUT, poll).await
}

fn to_outpoint(txid: Txid, vout: u32) -> OutPoint {
    OutPoint::new(txid.to_bitcoin(), vout)
}

/// The first Assert is answered at one confirmation, and the watcher then loses its disk.
async fn lose_disk_after_early_select(run: &Run, challenge_txid: Txid) -> anyhow::Result<()> {
    let wait_for_spend = async |outpoint| {
        let get_spend = async || Ok(run.base.get_spend(outpoint).await?);
        wait_for("the next move is broadcast", TIMEOUT, get_spend).await
    };
    let commit_vout = challenge::get_commit_vouts(StageId::FIRST).start;
    let assert = wait_for_spend(to_outpoint(challenge_txid, commit_vout)).await?;
    run.devnet.base_admin.mine_blocks(1).await?;
    wait_for_spend(OutPoint::new(assert.txid, assert::SELECT_VOUT)).await?;
    run.devnet.kill_nodes(&[WATCHER]);
    run.devnet.erase_data(WATCHER)?;
    run.devnet.start_node(WATCHER)?;
    wait_for_log(&run.devnet, WATCHER, "recovered the labels of Asserts from a peer").await
}

/// Plays to the Disprove, and kills the watcher as each of several answers falls due.
async fn play_with_crashes(run: &Run, challenge_txid: Txid) -> anyhow::Result<()> {
    let mut next_stages = vec![StageId::FIRST];
    for round_count in 1.. {
        let get_commit = |stage: &StageId| {
            to_outpoint(challenge_txid, challenge::get_commit_vouts(*stage).start)
        };
        finalize_spend(&run.devnet, &next_stages.iter().map(get_commit).collect::<Vec<_>>())
            .await?;
        if round_count % 8 == 1 {
            run.devnet.kill_nodes(&[WATCHER]);
            if round_count == 17 {
                run.devnet.erase_data(WATCHER)?;
            }
            run.devnet.start_node(WATCHER)?;
        }
        let dispute =
            wait_for_dispute(&run.devnet, |game| game.rounds.len() == round_count).await?;
        let round = dispute.rounds.last().context("no round")?;
        let disprove_output = to_outpoint(challenge_txid, challenge::DISPROVE_VOUT);
        finalize_spend(
            &run.devnet,
            &[to_outpoint(round.assert.txid, assert::SELECT_VOUT), disprove_output],
        )
        .await?;
        if run.base.get_spend(disprove_output).await?.is_some() {
            break;
        }
        next_stages =
            StageId(round.stage_index).iterate_calls().map(|call| call.get_callee()).collect();
        next_stages.dedup();
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_wins_through_crashes_and_the_loss_of_its_disk() {
    defeat_false_claim(Fixture::acquire().await).await;
}

/// Each era's games execute its own guest image.
#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_wins_through_crashes_and_the_loss_of_its_disk_in_era_1() {
    defeat_false_claim(Fixture::acquire_era_1().await).await;
}

async fn defeat_false_claim(fixture: Fixture) {
    let mut config = DevnetConfig {
        block_interval: BLOCK_INTERVAL,
        has_challenging_operators: false,
        ..fixture.options.build_devnet_config()
    };
    config.misbehaviours.insert(CHEATER, "false-claims".into());
    let report = Run::execute(&fixture.options, config, async |run| {
        let vaults = deposit_vaults(run, &[(0, Amount(1_000_000))]).await?;
        run.devnet.kill_nodes(&[WATCHER]);
        file_false_claims(run, CHEATER, vaults).await?;
        let claim = wait_for_claims(run, "the claim is final", &[CHEATER], 1, |_| true).await?[0];
        run.devnet.base_admin.set_block_interval(None).await?;
        run.devnet.start_node(WATCHER)?;

        let find = async || find_challenge(&run.devnet).await;
        let challenge_txid =
            wait_for("the Challenge is broadcast", TIMEOUT, find).await?.to_protocol();
        run.devnet.base_admin.mine_blocks(run.get_parameters().confirmations).await?;
        lose_disk_after_early_select(run, challenge_txid).await?;
        play_with_crashes(run, challenge_txid).await?;

        let forfeit_height = wait_for_dispute(&run.devnet, |_| true).await?.forfeit_height;
        let block_count = forfeit_height.count_blocks_since(run.base.get_tip_height().await?);
        run.devnet.base_admin.mine_blocks(block_count).await?;
        finalize_spend(&run.devnet, &[to_outpoint(challenge_txid, challenge::VERDICT_VOUT)])
            .await?;
        finalize_spend(&run.devnet, &[OutPoint::new(claim.txid, CLAIM_CONNECTOR_VOUT)])
            .await
            .map(drop)
    });
    let mut report = report.await.unwrap();
    require_defeat(&mut report, 1, 1);
    assert_passed(report);
}

pub async fn bond_watcher(devnet: &Devnet, client: &Client, node: NodeId) -> anyhow::Result<()> {
    let mut wallet =
        Wallet::new(client.clone(), devnet.config.get_accounts().derive_account_keys(0));
    wallet.transfer(devnet.get_address(node), devnet.config.starting_balance).await?;
    devnet.start_node(node)?;
    let bond = format!("bond --url {}", devnet.get_api_url(node));
    wait_for_output(devnet, node, &bond, "standing watcher").await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn signers_exclude_a_claimant_until_it_serves_a_standing_watcher() -> anyhow::Result<()> {
    let fixture = Fixture::acquire().await;
    let (directory, standing_watcher) = (&fixture.options.output_directory, NodeId::Watcher(1));
    let mut devnet = Devnet::start(DevnetConfig {
        spare_watcher_count: 1,
        has_challenging_operators: false,
        account_count: 1,
        starting_balance: Amount(1_000_000_000),
        block_interval: BLOCK_INTERVAL,
        parameters: build_short_parameters(),
        misbehaviours: [(WATCHER, "without:challenger".into())].into(),
        ..DevnetConfig::new(directory, EXECUTABLE)
    })
    .await?;
    let client = Client::new(devnet.network.clone())?;
    let users = Users::new(&client, &HistoryWriter::create(directory)?)?;
    let cheater = devnet.get_address(CHEATER);
    let deposit_until = async |has_cheater| {
        wait_for("a deposit has the expected signers", TIMEOUT, async || {
            let record = users.deposit(0, Amount(1_000_000)).await?;
            ensure!(record.error.is_none(), "{record:?}");
            Ok((record.signers.contains(&cheater) == has_cheater).then_some(record.vaults))
        })
        .await
    };

    wait_for_spares(&devnet, CHEATER).await?;
    restart_as(&mut devnet, CHEATER, "without:channel-acceptor")?;
    deposit_until(true).await?;
    bond_watcher(&devnet, &client, standing_watcher).await?;
    deposit_until(false).await?;
    restart_as(&mut devnet, CHEATER, "false-claims")?;
    let vaults = deposit_until(true).await?;

    let node = devnet.connect_node(standing_watcher)?;
    wait_until("the standing watcher covers all 5 claimants", TIMEOUT, async || {
        let channels = node.call(&route::LIST_CHANNELS, &[], &()).await?;
        Ok(channels.iter().filter(|channel| channel.covers_all_vaults).count() == 5)
    })
    .await?;
    devnet.call_node(CHEATER, &FileFalseClaims(vaults), TIMEOUT).await?;
    let dispute = wait_for_dispute(&devnet, |game| game.rounds.len() >= 2).await?;
    let expected = (devnet.get_address(standing_watcher), Some(cheater));
    assert_eq!((dispute.challenger, dispute.claimant), expected);

    // The slashed operator still runs, and deposits go on without it.
    deposit_until(false).await?;
    Ok(())
}
