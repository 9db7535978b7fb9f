//! The guard process meets its deadlines whatever happens to the replica process.

#![cfg(target_os = "linux")]

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context as _, Result};
use bitcoin::{OutPoint, Txid};
use rustix::process::{Pid, Signal, kill_process};
use tovana_chain::ToBitcoin as _;
use tovana_circuit::StageId;
use tovana_client::api::route;
use tovana_dispute::graph::{assert, challenge};
use tovana_guard::health::Duty;
use tovana_harness::devnet::{Devnet, NodeId, is_process_running};
use tovana_harness::scenarios::build_short_parameters;
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::{wait_for, wait_until};
use tovana_node::NodeStatus;
use tovana_protocol::base::Tag;

use crate::custody::sign_transfer;
use crate::dispute_adversary::file_claims;
use crate::dispute_steps::{
    BLOCK_INTERVAL, CHEATER, TIMEOUT, build_config, deposit_vault, finalize_spend,
};
use crate::payout_network::Network;
use crate::support::Fixture;
use crate::watcher_disk_loss::wait_for_watcher_status;

const OBSERVER: NodeId = NodeId::Operator(2);

fn get_pids(devnet: &Devnet) -> Result<(Pid, Option<Pid>)> {
    devnet.find_pids(WATCHER).context("the watcher is not running")
}

async fn wait_until_ready(devnet: &Devnet) -> Result<()> {
    wait_for_watcher_status(devnet, "the watcher is ready", |it: &NodeStatus| it.is_ready)
        .await
        .map(drop)
}

/// Sends `signal` to each replica process of the watcher, long before it could catch up.
async fn signal_replicas(devnet: &Devnet, signal: Signal) -> Result<()> {
    loop {
        if let (_, Some(replica)) = get_pids(devnet)? {
            kill_process(replica, signal).ok();
        }
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

async fn check_admin_port(devnet: &Devnet) -> Result<()> {
    let is_reported = |status: &NodeStatus| status.failing_duties.contains_key(&Duty::Replica);
    let status = wait_for_watcher_status(devnet, "the replica's duty fails", is_reported).await?;
    assert!(!status.is_ready);
    let url = format!("http://{}/metrics", devnet.get_listen_addresses(WATCHER).admin);
    let metrics = reqwest::get(url).await?.text().await?;
    for expected in
        ["tovana_settlement_height ", "tovana_duty_failing{duty=\"replica\"} 1", "# EOF"]
    {
        assert!(metrics.contains(expected), "the metrics lack {expected}");
    }
    Ok(())
}

/// Returns the first of `challenge_txids` that is broadcast. It needs no replica of the watcher.
pub async fn wait_for_challenge(devnet: &Devnet, challenge_txids: &[Txid]) -> Result<Txid> {
    wait_for("the watcher challenges", TIMEOUT, async || {
        for txid in challenge_txids {
            if devnet.base.get_transaction(*txid).await?.is_some() {
                return Ok(Some(*txid));
            }
        }
        Ok(None)
    })
    .await
}

/// Finalizes each move up to the watcher's Disprove.
pub async fn play_game(devnet: &Devnet, challenge_txid: Txid) -> Result<()> {
    let observer = devnet.connect_node(OBSERVER)?;
    let disprove_output = OutPoint::new(challenge_txid, challenge::DISPROVE_VOUT);
    let get_commit =
        |stage| OutPoint::new(challenge_txid, challenge::get_commit_vouts(stage).start);
    let mut commits = vec![get_commit(StageId::FIRST)];
    while devnet.base.get_spend(disprove_output).await?.is_none() {
        let assert_txid = finalize_spend(devnet, &commits).await?;
        let select_output = OutPoint::new(assert_txid, assert::SELECT_VOUT);
        finalize_spend(devnet, &[select_output, disprove_output]).await?;
        let round = wait_for("an operator lists the Assert", TIMEOUT, async || {
            let games = observer.call(&route::LIST_DISPUTES, &[], &()).await?;
            let mut rounds = games.into_iter().flat_map(|game| game.rounds);
            Ok(rounds.find(|round| round.assert.txid.to_bitcoin() == assert_txid))
        });
        let calls = StageId(round.await?.stage_index).iterate_calls();
        commits = calls.map(|call| get_commit(call.get_callee())).collect();
        commits.dedup();
    }
    Ok(())
}

/// While `inject_fault` runs, the watcher must defeat a faulty node in a whole game and pay a
/// forced exit. Afterwards its guard must be the same process, and bring a replica back.
async fn check_guarding(
    inject_fault: impl AsyncFnOnce(&Devnet) -> Result<()>,
    end_fault: impl FnOnce(&Devnet) -> Result<()>,
) -> Result<()> {
    let fixture = Fixture::acquire().await;
    let mut config = build_config(&fixture);
    config.parameters = build_short_parameters();
    config
        .misbehaviours
        .extend((1..4).map(|index| (NodeId::Operator(index), "without:payer".into())));
    config.misbehaviours.insert(CHEATER, "false-claims".into());
    let network = Network::start(config).await?;
    let (devnet, admin) = (&network.devnet, &network.devnet.base_admin);
    admin.set_block_interval(BLOCK_INTERVAL).await?;
    let vault = deposit_vault(devnet).await?;
    admin.set_block_interval(None).await?;
    let channels = devnet.connect_node(WATCHER)?.call(&route::LIST_CHANNELS, &[], &()).await?;
    let txids: Vec<_> = channels.iter().map(|it| it.challenge_txid.to_bitcoin()).collect();
    let (guard_pid, _) = get_pids(devnet)?;

    let script = async {
        check_admin_port(devnet).await?;
        let [connector] = file_claims(devnet, [vault.index]).await?;
        let challenge_txid = wait_for_challenge(devnet, &txids).await?;
        let parameters = &devnet.config.parameters;
        let end_height =
            admin.mine_blocks(parameters.confirmations).await? + parameters.game_timeout;
        play_game(devnet, challenge_txid).await?;

        devnet.kill_nodes(&[CHEATER]);
        let request = network.sign_request(1, 5_000).await?;
        network.post_forced_exit(&request).await?;
        devnet.mine_without_absence(parameters.inclusion_timeout).await?;
        admin.set_block_interval(BLOCK_INTERVAL).await?;
        assert_eq!(network.wait_for_payout(&request, None).await?.1, devnet.get_address(WATCHER));

        admin.set_block_interval(None).await?;
        admin
            .mine_blocks(end_height.saturating_sub(devnet.base.get_tip_height().await?.0).max(1))
            .await?;
        finalize_spend(devnet, &[OutPoint::new(challenge_txid, challenge::VERDICT_VOUT)]).await?;
        admin.set_block_interval(BLOCK_INTERVAL).await?;
        finalize_spend(devnet, &[connector]).await?;
        assert!(devnet.base.get_spend(vault.outpoint.to_bitcoin()).await?.is_none());
        check_admin_port(devnet).await
    };
    // A panic keeps the devnet's files.
    tokio::select! {
        result = inject_fault(devnet) => panic!("the fault ended early with {result:?}"),
        result = script => result.unwrap(),
    }
    end_fault(devnet)?;
    let watcher = devnet.connect_node(WATCHER)?;
    let is_serving = async || Ok(watcher.call(&route::GET_STATUS, &[], &()).await?.is_synced);
    wait_until("the replica has caught up", TIMEOUT, is_serving).await.unwrap();
    let has_recovered = |status: &NodeStatus| !status.failing_duties.contains_key(&Duty::Replica);
    wait_for_watcher_status(devnet, "the replica's duty recovers", has_recovered).await?;
    assert!(is_process_running(guard_pid));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn watcher_guards_while_each_replica_is_killed() -> Result<()> {
    check_guarding(async |devnet| signal_replicas(devnet, Signal::KILL).await, |_| Ok(())).await
}

#[tokio::test(flavor = "multi_thread")]
async fn watcher_guards_while_its_replica_hangs_and_then_replaces_it() -> Result<()> {
    check_guarding(async |devnet| signal_replicas(devnet, Signal::STOP).await, |_| Ok(())).await
}

/// Returns the first height from `start` on with a tag that satisfies `predicate`.
pub async fn find_tag_height(
    network: &Network,
    start: u32,
    predicate: impl Fn(&Tag) -> bool,
) -> Result<Option<u32>> {
    for height in start..=network.devnet.base.get_tip_height().await?.0 {
        if network.list_tags(height).await?.iter().any(&predicate) {
            return Ok(Some(height));
        }
    }
    Ok(None)
}

/// Every replica crashes before a checkpoint of the last receipt, and only the watcher's guard stays up.
#[tokio::test(flavor = "multi_thread")]
async fn guard_settles_the_last_receipt_without_its_replica_before_it_seals() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let mut config = fixture.options.build_devnet_config();
    (config.parameters, config.has_challenging_operators) = (build_short_parameters(), false);
    let network = Network::start(config).await?;
    let (devnet, parameters) = (&network.devnet, &network.devnet.network.genesis.parameters);
    let client = network.client.clone().with_timeout(TIMEOUT);
    let receipt = client.submit(&sign_transfer(devnet, 0, 0).into()).await?;
    network.wait_for_execution(WATCHER, &receipt).await?;
    devnet.kill_nodes(&devnet.list_operators());
    let signed = client.restrict_to_watchers()?.get_receipt(receipt.operation.compute_id()).await?;
    let index = signed.context("the watcher lacks the receipt")?.proof.segment_proof.leaf_index;
    let has_receipt = |tag: &Tag| matches!(tag, Tag::Checkpoint(it) if it.certified_header.header.segment_count > index);

    let script = async {
        check_admin_port(devnet).await?;
        devnet.base_admin.drop_transactions(None).await?;
        devnet.broadcast_tag(&Tag::Operations(Vec::new())).await?;
        let start = devnet.base_admin.mine_blocks(1).await?;
        let margin_blocks = parameters.get_settlement_delay() - parameters.confirmations;
        devnet.mine_without_absence(parameters.inclusion_timeout - margin_blocks).await?;
        wait_until("the guard checkpoints the receipt", TIMEOUT, async || {
            Ok(devnet.list_mempool_tags().await?.iter().any(has_receipt)
                || find_tag_height(&network, start, has_receipt).await?.is_some())
        })
        .await?;
        let (is_seal, mut next_height) = (|tag: &Tag| matches!(tag, Tag::Seal(_)), start);
        let seal_height = wait_for("the guard seals", TIMEOUT, async || {
            devnet.mine_without_absence(parameters.confirmations).await?;
            let seal_height = find_tag_height(&network, next_height, is_seal).await?;
            next_height = devnet.base.get_tip_height().await?.0;
            Ok(seal_height)
        });
        let seal_height = seal_height.await?;
        let checkpoint_height = find_tag_height(&network, start, has_receipt).await?;
        assert!(checkpoint_height.is_some_and(|height| height < seal_height));
        devnet.mine_without_absence(parameters.confirmations).await?;
        anyhow::Ok(())
    };
    tokio::select! {
        result = signal_replicas(devnet, Signal::KILL) => panic!("the fault ended with {result:?}"),
        result = script => result.unwrap(),
    }
    let watcher = devnet.connect_node(WATCHER)?;
    wait_until("the receipt has settled", TIMEOUT, async || {
        Ok(watcher.call(&route::GET_SETTLEMENT, &[], &()).await?.segment_count > index)
    })
    .await
}

/// Leaves a file in place of each directory too, which no repair of the replica expects.
fn corrupt_directory(directory: &Path) -> Result<()> {
    for entry in fs::read_dir(directory)?.collect::<Result<Vec<_>, _>>()? {
        fs::remove_dir_all(entry.path()).ok();
        fs::write(entry.path(), "corrupt")?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn watcher_guards_with_a_corrupt_replica_directory_and_recovers_once_it_is_deleted()
-> Result<()> {
    let get_directory = |devnet: &Devnet| devnet.config.get_data_directory(WATCHER).join("replica");
    let corrupt_replica = async |devnet: &Devnet| {
        let replica = get_pids(devnet)?.1.context("the watcher has no replica")?;
        devnet.pause_node(WATCHER)?;
        kill_process(replica, Signal::KILL)?;
        wait_until("the replica exits", TIMEOUT, async || Ok(!is_process_running(replica))).await?;
        corrupt_directory(&get_directory(devnet))?;
        devnet.resume_node(WATCHER)?;
        std::future::pending().await
    };
    check_guarding(corrupt_replica, |devnet| Ok(fs::remove_dir_all(get_directory(devnet))?)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn replica_ends_with_its_guard_and_the_node_restarts_at_once() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let devnet = Devnet::start(build_config(&fixture)).await?;
    for (replica_signal, guard_signal) in
        [(Signal::CONT, Signal::KILL), (Signal::STOP, Signal::KILL), (Signal::CONT, Signal::TERM)]
    {
        let (guard, replica) = get_pids(&devnet)?;
        let replica = replica.context("the watcher has no replica")?;
        let score =
            fs::read_to_string(format!("/proc/{}/oom_score_adj", replica.as_raw_nonzero()))?;
        assert_eq!(score.trim(), "1000");
        kill_process(replica, replica_signal)?;
        kill_process(guard, guard_signal)?;
        // The devnet does not signal the process group of a guard that has exited.
        wait_until("the guard exits", TIMEOUT, async || Ok(!is_process_running(guard))).await?;
        devnet.restart_nodes(&[WATCHER])?;
        wait_until_ready(&devnet).await?;
        assert!(!is_process_running(replica));
    }
    Ok(())
}
