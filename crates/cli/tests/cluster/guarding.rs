//! A false claim is defeated whatever its claimant did before, and whoever is left to challenge.

use std::collections::{HashMap, HashSet};
use std::process::Command;

use anyhow::{Result, ensure};
use bitcoin::{OutPoint, Txid};
use tokio::task::block_in_place;
use tovana_chain::{Keys, ToBitcoin as _};
use tovana_circuit::StageId;
use tovana_client::api::route;
use tovana_dispute::graph::{assert, challenge, forfeit};
use tovana_dispute::setup::{Acceptance, ChannelId};
use tovana_guard::peer_requests::{ConfirmChannel, ListBackups, OpenChannel};
use tovana_harness::devnet::{Devnet, DevnetConfig, NodeId};
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::{wait_for, wait_until};
use tovana_protocol::VaultIndex;
use tovana_transport::peer;

use crate::dispute_adversary::{certify_hidden_vault, file_claims};
use crate::dispute_steps::{CHEATER, TIMEOUT, build_config, deposit_vault, finalize_spend};
use crate::stored_files::list_files;
use crate::support::Fixture;

/// Returns the Challenge of the primary channel that `challenger` holds against `claimant`.
async fn wait_for_channel(devnet: &Devnet, challenger: NodeId, claimant: NodeId) -> Result<Txid> {
    let (node, address) = (devnet.connect_node(challenger)?, devnet.get_address(claimant));
    wait_for(&format!("{challenger} has a channel against {claimant}"), TIMEOUT, async || {
        let mut channels = node.call(&route::LIST_CHANNELS, &[], &()).await?;
        channels.retain(|it| it.claimant == address && !it.is_spare && it.covers_all_vaults);
        Ok(channels.pop().map(|channel| channel.challenge_txid.to_bitcoin()))
    })
    .await
}

async fn wait_for_broadcast(devnet: &Devnet, txid: Txid) -> Result<()> {
    let is_known = async || Ok(devnet.base.get_transaction(txid).await?.is_some());
    wait_until(&format!("{txid} is broadcast"), TIMEOUT, is_known).await
}

/// Lets these games time out, and returns their final Forfeits.
async fn forfeit_games(devnet: &Devnet, challenge_txids: &[Txid]) -> Result<Vec<Txid>> {
    for txid in challenge_txids {
        wait_for_broadcast(devnet, *txid).await?;
    }
    let parameters = &devnet.network.genesis.parameters;
    devnet.base_admin.mine_blocks(parameters.game_timeout + 1).await?;
    let mut forfeit_txids = Vec::new();
    for txid in challenge_txids {
        let verdict_output = OutPoint::new(*txid, challenge::VERDICT_VOUT);
        let get_spend = async || Ok(devnet.base.get_spend(verdict_output).await?);
        forfeit_txids.push(wait_for("the Forfeit is broadcast", TIMEOUT, get_spend).await?.txid);
    }
    devnet.base_admin.mine_blocks(parameters.confirmations).await?;
    Ok(forfeit_txids)
}

#[tokio::test(flavor = "multi_thread")]
async fn honest_operators_defeat_a_false_claim_with_every_watcher_dead() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let config = DevnetConfig { has_challenging_operators: true, ..build_config(&fixture) };
    let devnet = Devnet::start(config).await?;
    let vault = deposit_vault(&devnet).await?;
    let (operators, mut challenge_txids) = ([1, 2, 3].map(NodeId::Operator), Vec::new());
    for operator in operators {
        challenge_txids.push(wait_for_channel(&devnet, operator, CHEATER).await?);
    }
    devnet.base_admin.set_block_interval(None).await?;
    devnet.kill_nodes(&[WATCHER, CHEATER]);
    let [connector] = file_claims(&devnet, [vault.index]).await?;
    let forfeit_txids = forfeit_games(&devnet, &challenge_txids).await?;

    // The operator with the first turn fails after its game, so the next one must take over.
    let mut turn_order = devnet.list_operators();
    turn_order.sort_by_key(|operator| devnet.get_address(*operator));
    let honest: Vec<_> = (1..).zip(turn_order).filter(|(_, node)| *node != CHEATER).collect();
    devnet.kill_nodes(&[honest[0].1]);
    let (turn_number, rejecter) = honest[1];
    let turn_blocks = devnet.network.genesis.parameters.select_timeout;
    devnet.base_admin.mine_blocks(turn_number * turn_blocks).await?;
    finalize_spend(&devnet, &[connector]).await?;
    for (operator, txid) in operators.into_iter().zip(forfeit_txids) {
        let spend = devnet.base.get_spend(OutPoint::new(txid, forfeit::REJECT_ROOT_VOUT)).await?;
        assert_eq!(spend.is_some(), operator == rejecter, "the reject tree of {operator}");
    }
    assert!(devnet.base.get_spend(vault.outpoint.to_bitcoin()).await?.is_none());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_rejects_exactly_the_claims_that_could_release_a_vault() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let devnet = Devnet::start(build_config(&fixture)).await?;
    let vault = deposit_vault(&devnet).await?;
    let challenge_txid = wait_for_channel(&devnet, WATCHER, CHEATER).await?;
    devnet.base_admin.set_block_interval(None).await?;
    // It is past the prefetched signatures, and its graph names the claimant by another address.
    let hidden_index = certify_hidden_vault(&devnet, vault.index, 512).await?;
    devnet.kill_nodes(&devnet.list_operators());

    // The watcher has prefetched a signature for the middle index, which has no vault.
    let [registered, empty, hidden] =
        file_claims(&devnet, [vault.index, VaultIndex(200), hidden_index]).await?;
    forfeit_games(&devnet, &[challenge_txid]).await?;
    finalize_spend(&devnet, &[registered]).await?;
    finalize_spend(&devnet, &[hidden]).await?;
    assert!(devnet.base.get_spend(empty).await?.is_none());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_watcher_moves_with_no_peer_and_no_new_block() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let mut config = build_config(&fixture);
    config.misbehaviours.insert(CHEATER, "false-claims".into());
    let devnet = Devnet::start(config).await?;
    let vault = deposit_vault(&devnet).await?;
    let challenge_txid = wait_for_channel(&devnet, WATCHER, CHEATER).await?;
    devnet.base_admin.set_block_interval(None).await?;
    file_claims(&devnet, [vault.index]).await?;
    wait_for_broadcast(&devnet, challenge_txid).await?;
    devnet.kill_nodes(&[WATCHER]);
    devnet.base_admin.mine_blocks(devnet.network.genesis.parameters.confirmations).await?;
    let commit_vout = challenge::get_commit_vouts(StageId::FIRST).start;
    let assert_txid =
        finalize_spend(&devnet, &[OutPoint::new(challenge_txid, commit_vout)]).await?;

    // Paused peers accept connections, and never answer.
    devnet.list_operators().into_iter().try_for_each(|node| devnet.pause_node(node))?;
    let start = std::time::Instant::now();
    devnet.start_node(WATCHER)?;
    finalize_spend(&devnet, &[OutPoint::new(assert_txid, assert::SELECT_VOUT)]).await?;
    println!("from the start of the process to a final Select: {:?}", start.elapsed());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_closes_and_replaces_a_channel_whose_acceptance_is_lost() -> Result<()> {
    let (fixture, operator) = (Fixture::acquire().await, NodeId::Operator(1));
    let config = DevnetConfig { has_challenging_operators: true, ..build_config(&fixture) };
    let devnet = Devnet::start(config).await?;
    let lost_txid = wait_for_channel(&devnet, operator, WATCHER).await?;
    devnet.kill_nodes(&[operator]);
    let store_directory = devnet.config.get_data_directory(operator).join("records");
    std::fs::remove_dir_all(store_directory.join("channel-acceptances"))?;
    devnet.start_node(operator)?;
    let node = devnet.connect_node(operator)?;
    wait_until("the damaged channel is deleted", TIMEOUT, async || {
        let channels = node.call(&route::LIST_CHANNELS, &[], &()).await?;
        Ok(channels.iter().all(|channel| channel.challenge_txid.to_bitcoin() != lost_txid))
    })
    .await?;
    wait_for_channel(&devnet, operator, WATCHER).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_has_a_channel_after_as_many_disk_losses_as_its_channel_limit() -> Result<()> {
    let (fixture, operator) = (Fixture::acquire().await, NodeId::Operator(1));
    let config = DevnetConfig { has_challenging_operators: true, ..build_config(&fixture) };
    let devnet = Devnet::start(config).await?;
    let node = devnet.connect_node(operator)?;
    let peers = devnet.connect_peers(devnet.config.derive_keys(operator).identity)?;
    let (claimant, mut lost_txids) = (devnet.get_address(WATCHER), HashSet::new());
    for loss_count in 0.. {
        wait_until(&format!("a channel is new after {loss_count} losses"), TIMEOUT, async || {
            let mut channels = node.call(&route::LIST_CHANNELS, &[], &()).await?;
            channels.retain(|channel| channel.claimant == claimant && channel.is_unused);
            Ok(channels.iter().any(|channel| lost_txids.insert(channel.challenge_txid)))
        })
        .await?;
        if loss_count == 2 {
            break;
        }
        let directory =
            devnet.config.get_data_directory(operator).join("records/held-channel-records");
        wait_until("the claimant has a backup of the only channel", TIMEOUT, async || {
            let channels = node.call(&route::LIST_CHANNELS, &[], &()).await?;
            let ids = peers.call(&claimant, &ListBackups, TIMEOUT).await?;
            Ok(channels.iter().filter(|channel| channel.claimant == claimant).count() == 1
                && ids.iter().any(|id| directory.join(format!("record-{id}")).exists()))
        })
        .await?;
        devnet.kill_nodes(&[operator]);
        devnet.erase_data(operator)?;
        devnet.start_node(operator)?;
    }
    Ok(())
}

/// Answers in the cheater's place, with other labels than its node would use, until the watcher has
/// confirmed a channel of each kind. Returns the identifiers of all that it has confirmed.
async fn accept_with_other_labels(devnet: &Devnet) -> Result<Vec<ChannelId>> {
    let keys = devnet.config.derive_keys(CHEATER);
    let network_id = devnet.network.genesis.compute_network_id();
    let mut label_keys = Keys::from_seed([9; 32]);
    label_keys.claim = keys.claim;
    let sign = move |offer: &_| block_in_place(|| Acceptance::sign(offer, &label_keys));
    let (sign_again, kinds) = (sign.clone(), tokio::sync::watch::Sender::new(HashMap::new()));
    let mut confirmed_kinds = kinds.subscribe();
    let peers = std::sync::Arc::new(devnet.connect_peers(keys.identity.clone())?);
    let open = move |_, _, OpenChannel { offer }| {
        std::future::ready(sign(&offer).map(|answer| answer.0).map_err(Into::into))
    };
    let confirm = move |_, _, request: ConfirmChannel| {
        let graph = sign_again(&request.offer).unwrap().1;
        let accepted = request.verify(&network_id, keys.get_address(), &graph).unwrap();
        kinds.send_modify(|kinds| kinds.extend([(accepted.channel.id, accepted.channel.kind)]));
        std::future::ready(Ok(accepted.sign_receipt(&network_id, &keys)))
    };
    let routes = peer::route(&peers, open).merge(peer::route(&peers, confirm));
    let listener = tokio::net::TcpListener::bind(devnet.get_listen_addresses(CHEATER).api).await?;
    tokio::spawn(axum::serve(listener, routes).into_future());
    let confirmation =
        confirmed_kinds.wait_for(|kinds| kinds.values().collect::<HashSet<_>>().len() == 2);
    Ok(tokio::time::timeout(TIMEOUT, confirmation).await??.keys().copied().collect())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_restored_from_before_a_setup_keeps_that_channel() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let config = build_config(&fixture);
    let data_directory = config.get_data_directory(WATCHER);
    let backup_directory = data_directory.with_extension("backup");
    {
        let devnet = Devnet::prepare(config.clone()).await?;
        let nodes = std::iter::once(NodeId::Base).chain(config.list_members());
        nodes.filter(|node| *node != CHEATER).try_for_each(|node| devnet.start_node(node))?;
        wait_for_channel(&devnet, WATCHER, NodeId::Operator(1)).await?;
        devnet.kill_nodes(&[WATCHER]);
        let mut copy = Command::new("cp");
        let status = copy.arg("-a").arg(&data_directory).arg(&backup_directory).status()?;
        ensure!(status.success(), "cp ended with {status}");
    }
    let mut devnet = Devnet::start(config).await?;
    let vault = deposit_vault(&devnet).await?;
    let challenge_txid = wait_for_channel(&devnet, WATCHER, CHEATER).await?;
    let held_directory = data_directory.join("records/held-channel-records");
    let build_held_path = |id: &ChannelId| held_directory.join(format!("record-{id}"));
    wait_until("a peer has the watcher's backup of that channel", TIMEOUT, async || {
        let peers = devnet.connect_peers(devnet.config.derive_keys(WATCHER).identity)?;
        let holder = devnet.get_address(NodeId::Operator(1));
        // It stores the watcher's channels against all other operators, and their pages.
        let ids = peers.call(&holder, &ListBackups, TIMEOUT).await?;
        Ok(ids.iter().filter(|id| build_held_path(id).exists()).count() >= 3)
    })
    .await?;

    devnet.kill_nodes(&[WATCHER, CHEATER]);
    // Only peers have the channel now, and they return it after the claimant has answered. They
    // serve the log meanwhile, because the watcher opens no channel before it has settled that.
    let peers = [1, 2, 3].map(NodeId::Operator);
    devnet.config.misbehaviours.extend(peers.map(|peer| (peer, "without:channel-backup".into())));
    devnet.restart_nodes(&peers)?;
    let lost_paths = list_files(&held_directory);
    devnet.erase_data(WATCHER)?;
    std::fs::rename(backup_directory, data_directory)?;
    devnet.start_node(WATCHER)?;
    // With one identifier, the first record to be stored would displace the other.
    for id in accept_with_other_labels(&devnet).await? {
        assert!(!lost_paths.contains(&build_held_path(&id)), "channel {id} was offered twice");
    }
    devnet.config.misbehaviours.retain(|node, _| !peers.contains(node));
    devnet.restart_nodes(&peers)?;

    devnet.base_admin.set_block_interval(None).await?;
    let [connector] = file_claims(&devnet, [vault.index]).await?;
    forfeit_games(&devnet, &[challenge_txid]).await?;
    finalize_spend(&devnet, &[connector]).await.map(drop)
}
