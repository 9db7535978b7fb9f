//! A node is ready only with every copy complete, so that erasing the next one loses nothing.

use std::collections::BTreeSet;
use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context as _, Result};
use bitcoin::OutPoint;
use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tovana_bridge::compute_claim_txid;
use tovana_chain::ToBitcoin as _;
use tovana_circuit::StageId;
use tovana_client::NodeError;
use tovana_client::api::{ErrorCode, route};
use tovana_dispute::graph::{assert, challenge};
use tovana_guard::peer_requests::ListSweeps;
use tovana_harness::devnet::{BlockConsumer, Devnet, DevnetConfig, Links, NodeAddresses, NodeId};
use tovana_harness::misbehaviour::FileFalseClaims;
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::{wait_for, wait_until};
use tovana_node::NodeStatus;
use tovana_node::genesis::build_era_parameters;
use tovana_protocol::Era;

use crate::archive::count_archived_segments;
use crate::dispute_delays::wait_for_log;
use crate::dispute_steps::{CHEATER, TIMEOUT, finalize_spend, get_cheater, restart_as};
use crate::eras::{run_upgrade, sign_deposit};
use crate::stored_files::list_files;
use crate::support::Fixture;
use crate::watcher_disk_loss::{build_config, configure_mirror, deposit_vault};

const VAULT_COUNT: usize = 12;
const PEER_DELAY: Duration = Duration::from_millis(200);
const SLOW_BLOCK_INTERVAL: Option<Duration> = Some(Duration::from_secs(1));

fn list_relative_paths(root: &Path) -> BTreeSet<PathBuf> {
    let files = if root.exists() { list_files(root) } else { Vec::new() };
    files.iter().filter_map(|path| Some(path.strip_prefix(root).ok()?.to_owned())).collect()
}

/// Returns at the first answer that satisfies `condition`.
async fn wait_for_status(
    devnet: &Devnet,
    node: NodeId,
    condition: impl Fn(&NodeStatus) -> bool,
) -> Result<()> {
    let admin = devnet.connect_admin(node);
    wait_until(&format!("{node} has the expected status"), TIMEOUT, async || {
        Ok(condition(&admin.get_node_status().await?))
    })
    .await
}

/// Forwards connections to `target`, and delays each request.
async fn start_slow_proxy(
    tasks: &mut JoinSet<Result<()>>,
    target: SocketAddr,
) -> Result<SocketAddr> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    let address = listener.local_addr()?;
    let forward_connection = move |mut client: TcpStream| async move {
        let mut server = TcpStream::connect(target).await?;
        let ((mut requests, mut client), (mut responses, mut server)) =
            (client.split(), server.split());
        let forward_requests = async {
            let mut buffer = vec![0; 1 << 20];
            while requests.readable().await.is_ok() {
                tokio::time::sleep(PEER_DELAY).await;
                match requests.read(&mut buffer).await? {
                    0 => break,
                    byte_count => server.write_all(&buffer[..byte_count]).await?,
                }
            }
            anyhow::Ok(())
        };
        tokio::select! {
            result = forward_requests => result,
            result = tokio::io::copy(&mut responses, &mut client) => Ok(result.map(drop)?),
        }
    };
    tasks.spawn(async move {
        let mut connections = JoinSet::new();
        loop {
            connections.spawn(forward_connection(listener.accept().await?.0));
        }
    });
    Ok(address)
}

#[tokio::test(flavor = "multi_thread")]
async fn erasing_every_node_as_soon_as_the_last_is_ready_loses_nothing() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let devnet = Devnet::start(build_config(&fixture)).await?;
    for _ in 0..VAULT_COUNT {
        deposit_vault(&devnet).await?;
    }
    devnet.base_admin.set_block_interval(SLOW_BLOCK_INTERVAL).await?;
    let (mut tasks, mut links, mut proxies) = (JoinSet::new(), Links::default(), Vec::new());
    for node in devnet.config.list_members() {
        let api = start_slow_proxy(&mut tasks, devnet.get_listen_addresses(node).api).await?;
        proxies.push((node, api));
    }
    let locate = |node| {
        let addresses = devnet.get_listen_addresses(node);
        let proxy = proxies.iter().find(|(member, _)| *member == node);
        NodeAddresses { api: proxy.map_or(addresses.api, |(_, api)| *api), ..addresses }
    };
    for node in devnet.config.list_members() {
        links.route_node(&devnet, node, locate).await?;
    }
    let list_graphs = |node| {
        list_relative_paths(&devnet.config.get_data_directory(node).join("records/batch-graphs"))
    };
    let watcher = devnet.connect_node(WATCHER)?;
    let list_channels = async || {
        let channels = watcher.call(&route::LIST_CHANNELS, &[], &()).await?.into_iter();
        anyhow::Ok(BTreeSet::from_iter(
            channels.filter(|it| !it.is_spare).map(|it| it.challenge_txid),
        ))
    };
    let channels = list_channels().await?;
    assert!(list_graphs(WATCHER).len() >= VAULT_COUNT && !channels.is_empty());

    // A presigning round that times out leaves a graph of no vault, which no node fetches again.
    let mut unregistered = BTreeSet::new();
    for path in BTreeSet::from_iter(devnet.config.list_members().into_iter().flat_map(list_graphs))
    {
        let key = path.to_str().and_then(|name| name.strip_prefix("record-")?.get(..8));
        let index =
            u32::from_str_radix(key.context("a graph's file has no index")?, 16)?.swap_bytes();
        if let Err(NodeError::Refused(error)) =
            watcher.call(&route::GET_VAULT, &[&index], &()).await
            && error.code == ErrorCode::NotFound
        {
            unregistered.insert(path);
        }
    }
    assert!((&list_graphs(WATCHER) - &unregistered).len() >= VAULT_COUNT);

    // The watcher's second turn needs the backups that the restored operators hold.
    for node in [WATCHER].into_iter().chain(devnet.list_operators()).chain([WATCHER]) {
        let expected = &list_graphs(node) - &unregistered;
        devnet.kill_nodes(&[node]);
        devnet.erase_data(node)?;
        devnet.start_node(node)?;
        wait_for_status(&devnet, node, |status| status.is_ready).await?;
        let missing_count = expected.difference(&list_graphs(node)).count();
        assert_eq!(missing_count, 0, "{node} is ready without all of its graphs");
        if node == WATCHER {
            assert!(list_channels().await?.is_superset(&channels), "the watcher lacks a channel");
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_mirror_and_a_new_archive_copy_are_complete_when_the_node_is_ready() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let mut devnet = Devnet::start(build_config(&fixture)).await?;
    restart_as(&mut devnet, WATCHER, "eager-archive")?;
    let mirror = configure_mirror(&devnet).await?;
    let (directory, data) =
        (devnet.config.get_node_directory(WATCHER), devnet.config.get_data_directory(WATCHER));
    let list_snapshots = || {
        let mut files = list_files(&data.join("settlement/snapshots"));
        files.retain(|path| path.extension().is_some_and(|it| it == "archived"));
        files
    };
    devnet.base_admin.set_block_interval(None).await?;
    while list_snapshots().len() < 2 {
        devnet.mine_in_lockstep(10, &BlockConsumer::ALL).await?;
    }
    // A running node looks for snapshots to move only once a minute.
    devnet.restart_nodes(&[WATCHER])?;
    let is_moved =
        |path: &PathBuf| fs::read(path).is_ok_and(|it| it.starts_with(b"tovana archive"));
    wait_until("the snapshots have moved", TIMEOUT, async || {
        Ok(list_snapshots().iter().filter(|path| is_moved(path)).count() >= 2)
    })
    .await?;
    devnet.base_admin.set_block_interval(SLOW_BLOCK_INTERVAL).await?;
    wait_for_status(&devnet, WATCHER, |status| status.is_ready).await?;
    // Unlike those of the index and the markers, these files are never deleted.
    let list_log_files = |archive: &Path| {
        let mut files = list_relative_paths(archive);
        files.retain(|path| path.iter().any(|name| name == "log"));
        files
    };

    let expected = list_log_files(&mirror.join("archive"));
    fs::rename(&mirror, directory.join("failed-volume"))?;
    fs::create_dir(&mirror)?;
    wait_for_status(&devnet, WATCHER, |status| !status.is_mirrored).await?;
    fs::write(mirror.join("INITIALIZE"), "")?;
    wait_for_status(&devnet, WATCHER, |status| status.is_ready).await?;
    let missing_count = expected.difference(&list_log_files(&mirror.join("archive"))).count();
    assert_eq!(missing_count, 0, "the new mirror is incomplete");

    // The default archive is the only source of the replica's files.
    devnet.kill_nodes(&[WATCHER]);
    let (expected, bulk) = (list_log_files(&data.join("archive")), directory.join("bulk"));
    fs::create_dir(&bulk)?;
    let config = fs::read_to_string(directory.join("node.toml"))?;
    fs::write(directory.join("node.toml"), config + "\n[[archive]]\ndirectory = \"bulk\"\n")?;
    devnet.start_node(WATCHER)?;
    wait_for_status(&devnet, WATCHER, |status| status.is_ready).await?;
    let has_files = async || Ok(list_log_files(&bulk).is_superset(&expected));
    // A kill can leave the files of one chunk for each process unnamed, until it is archived again.
    assert!(expected.difference(&list_log_files(&bulk)).count() <= 4, "the new copy is incomplete");
    wait_until("the interrupted chunks are archived", TIMEOUT, has_files).await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_that_loses_its_disk_after_its_challenge_continues_the_game() -> Result<()> {
    let (fixture, challenger) = (Fixture::acquire().await, NodeId::Operator(1));
    let config = DevnetConfig { has_challenging_operators: true, ..build_config(&fixture) };
    let devnet = Devnet::start(config).await?;
    let (vault, claimant) = (deposit_vault(&devnet).await?, devnet.get_address(CHEATER));
    let node = devnet.connect_node(challenger)?;
    let channel = wait_for("the operator has a channel against the cheater", TIMEOUT, async || {
        let mut channels = node.call(&route::LIST_CHANNELS, &[], &()).await?.into_iter();
        Ok(channels.find(|channel| channel.claimant == claimant))
    })
    .await?;
    devnet.base_admin.set_block_interval(None).await?;
    devnet.call_node(CHEATER, &FileFalseClaims(vec![vault.clone()]), TIMEOUT).await?;
    let claim_tree = get_cheater(&devnet)?.get_claim_tree();
    let claim_txid = compute_claim_txid(&claim_tree, vault.index).context("no such index")?;
    let confirmations = devnet.network.genesis.parameters.confirmations;
    let challenge_txid = channel.challenge_txid.to_bitcoin();
    for txid in [claim_txid.to_bitcoin(), challenge_txid] {
        let is_known = async || Ok(devnet.base.get_transaction(txid).await?.is_some());
        wait_until(&format!("{txid} is broadcast"), TIMEOUT, is_known).await?;
        devnet.mine_in_lockstep(confirmations + 1, &[BlockConsumer::Settlement]).await?;
    }
    let commit = OutPoint::new(challenge_txid, challenge::get_commit_vouts(StageId::FIRST).start);
    let get_assert = async || Ok(devnet.base.get_spend(commit).await?);
    wait_for("the first Assert is broadcast", TIMEOUT, get_assert).await?;

    devnet.kill_nodes(&[challenger]);
    devnet.erase_data(challenger)?;
    let assert_txid = finalize_spend(&devnet, &[commit]).await?;
    devnet.kill_nodes(&[CHEATER]);
    devnet.start_node(challenger)?;
    finalize_spend(&devnet, &[OutPoint::new(assert_txid, assert::SELECT_VOUT)]).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_does_not_restore_a_consent_that_was_withdrawn() -> Result<()> {
    let (fixture, member) = (Fixture::acquire_era_1().await, NodeId::Operator(1));
    let devnet = Devnet::start(build_config(&fixture)).await?;
    let (admin, era_parameters) = (devnet.connect_admin(member), build_era_parameters(Era::Two));
    let address = devnet.get_address(member).to_string();
    let wait_for_consent = async |is_expected: bool| {
        wait_until("the member has the expected consent", TIMEOUT, async || {
            let status = admin.get_upgrade_status(era_parameters.context("era 1")?).await?;
            let reasons = [status.obstacles, status.waiting_for].concat();
            let own_reason = reasons.iter().find(|reason| reason.contains(&address));
            Ok(match is_expected {
                true => !status.is_era_stale && own_reason.is_none(),
                false => own_reason.is_some_and(|reason| reason.contains("has not run")),
            })
        })
        .await
    };
    admin.set_upgrade_consent(era_parameters).await?;
    wait_for_consent(true).await?;
    devnet.kill_nodes(&[member]);
    let database = devnet.config.get_data_directory(member).join("node.redb");
    let backup = fs::read(&database)?;
    devnet.start_node(member)?;
    wait_for_consent(true).await?;
    run_upgrade(&devnet, member, &["--cancel"]).await?;
    wait_for_log(&devnet, member, "the withdrawal of a consent to an upgrade is final").await?;

    devnet.kill_nodes(&[member]);
    fs::write(&database, backup)?;
    devnet.start_node(member)?;
    wait_for_consent(false).await?;
    admin.set_upgrade_consent(era_parameters).await?;
    wait_for_consent(true).await
}

/// The asker would refuse such a sweep, and drop the rest of the answer with it.
#[tokio::test(flavor = "multi_thread")]
async fn a_peer_serves_no_sweep_without_the_graph_that_verifies_it() -> Result<()> {
    let (fixture, holder) = (Fixture::acquire_era_1().await, NodeId::Operator(1));
    let config =
        DevnetConfig { account_count: 2, misbehaviours: [].into(), ..build_config(&fixture) };
    let devnet = Devnet::start(config).await?;
    sign_deposit(&devnet).await?;
    devnet.upgrade_network(Era::Two).await?;
    let peers = devnet.connect_peers(devnet.config.derive_keys(WATCHER).identity)?;
    let wait_for_sweeps = async |expected_count: usize| {
        wait_until(&format!("the holder serves {expected_count} sweeps"), TIMEOUT, async || {
            let sweeps = peers.call(&devnet.get_address(holder), &ListSweeps, TIMEOUT).await?;
            Ok(sweeps.len() == expected_count)
        })
        .await
    };
    wait_for_status(&devnet, holder, |status| status.is_ready).await?;
    wait_for_sweeps(1).await?;

    devnet.kill_nodes(&devnet.config.list_members());
    let graphs = list_files(&devnet.config.get_data_directory(holder).join("records/batch-graphs"));
    graphs.iter().try_for_each(|path| fs::write(path, [0; 64]))?;
    devnet.start_node(holder)?;
    wait_for_sweeps(0).await
}

/// A backup of a running node has that state, if it copies the archive first.
#[tokio::test(flavor = "multi_thread")]
async fn chunks_that_the_archive_lacks_are_downloaded_again() -> Result<()> {
    let (fixture, node) = (Fixture::acquire().await, NodeId::Operator(1));
    let config = DevnetConfig { snapshot_interval_operations: Some(100), ..build_config(&fixture) };
    let devnet = Devnet::start(config).await?;
    let path = devnet.config.get_node_directory(node).join("node.toml");
    let options = "archive_window_blocks = 0\narchive_chunk_segments = 2\n";
    fs::write(&path, format!("{options}{}", fs::read_to_string(&path)?))?;
    devnet.restart_nodes(&[node])?;
    // The replica then has a file that lists its first 64 chunks.
    let trees = devnet.config.get_data_directory(node).join("records/settlement-archive");
    wait_until("140 segments are archived", 4 * TIMEOUT, async || {
        let archived_count = count_archived_segments(&devnet, node).await?;
        Ok(archived_count >= 140 && !list_files(&trees).is_empty())
    })
    .await?;
    devnet.base_admin.set_block_interval(SLOW_BLOCK_INTERVAL).await?;
    let url = format!("{}/v1/sync/commits?height=0&segment_count=0", devnet.get_api_url(node));

    devnet.kill_nodes(&[node]);
    let archive = devnet.config.get_data_directory(node).join("archive");
    for (index, path) in list_relative_paths(&archive).into_iter().enumerate() {
        if index % 2 == 0 || path.iter().any(|name| name == "markers") {
            fs::remove_file(archive.join(path))?;
        }
    }
    devnet.start_node(node)?;
    wait_for_status(&devnet, node, |status| status.is_ready).await?;
    assert!(reqwest::get(url).await?.error_for_status()?.bytes().await?.len() > 1_000);
    Ok(())
}
