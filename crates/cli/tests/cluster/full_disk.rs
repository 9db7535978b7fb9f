//! The only watcher's files, and its log output, are on a volume that becomes full.
//!
//! The volume is a real `tmpfs`. Each test runs again in a user and mount namespace of its own, so
//! it needs no privilege, and the host never sees the mount.

#![cfg(target_os = "linux")]

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read as _};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use bitcoin::OutPoint;
use tovana_chain::ToBitcoin as _;
use tovana_client::NodeClient;
use tovana_client::api::route;
use tovana_dispute::graph::challenge::VERDICT_VOUT;
use tovana_guard::health::Duty;
use tovana_harness::devnet::{Devnet, NodeId};
use tovana_harness::load::{Load, LoadOptions, Workload};
use tovana_harness::scenarios::disputes::{WATCHER, deposit_signed_vault, require_defeat};
use tovana_harness::scenarios::{Run, build_short_parameters};
use tovana_harness::wait::{wait_for, wait_until};
use tovana_node::NodeStatus;
use tovana_protocol::{Amount, Vault};

use crate::dispute_adversary::file_claims;
use crate::dispute_steps::{BLOCK_INTERVAL, CHEATER, TIMEOUT, build_config, finalize_spend};
use crate::replica_faults::{play_game, wait_for_challenge};
use crate::stored_files::list_files;
use crate::support::{EXECUTABLE, Fixture, assert_passed};
use crate::watcher_disk_loss::{configure_mirror, settle_checkpoint, wait_for_watcher_status};

const NAMESPACE_VARIABLE: &str = "TOVANA_TEST_HAS_MOUNT_NAMESPACE";
const VOLUME_OPTIONS: &str = "size=512m";
/// Each of the three fills takes up to a quarter of it, and the game needs the rest.
const RESERVE_MIB: u32 = 192;
/// The watcher's own files outgrow this within one load.
const MARGIN_BYTES: u64 = 256 << 10;
const ACCOUNT_COUNT: u64 = 20;

struct Volume {
    filler_path: PathBuf,
}

impl Volume {
    fn mount(directory: &Path) -> Result<Self> {
        fs::create_dir_all(directory)?;
        let arguments = ["--types", "tmpfs", "--options", VOLUME_OPTIONS, "tmpfs"];
        let status = Command::new("mount").args(arguments).arg(directory).status()?;
        ensure!(status.success(), "cannot mount {}: {status}", directory.display());
        Ok(Self { filler_path: directory.join("filler") })
    }

    /// Writes as another program would.
    fn write_filler(&self, byte_count: u64) -> io::Result<u64> {
        let mut file = File::options().create(true).append(true).open(&self.filler_path)?;
        io::copy(&mut io::repeat(0).take(byte_count), &mut file)
    }

    fn fill(&self) {
        assert_eq!(self.write_filler(u64::MAX).unwrap_err().kind(), ErrorKind::StorageFull);
    }
}

/// Runs the test `name` of this module in new namespaces, unless this process is that run.
async fn run_with_private_mounts(name: &str, test: impl Future<Output = Result<()>>) -> Result<()> {
    if std::env::var_os(NAMESPACE_VARIABLE).is_some() {
        return test.await;
    }
    // The inner run cannot remove its mount points, so its files are in this fixture's directory.
    let fixture = Fixture::acquire().await;
    let output = tokio::process::Command::new("unshare")
        .args(["--user", "--map-root-user", "--mount", "--"])
        .arg(std::env::current_exe()?)
        .args(["--exact", &format!("full_disk::{name}")])
        .env(NAMESPACE_VARIABLE, "1")
        .env("TMPDIR", &fixture.options.output_directory)
        .kill_on_drop(true)
        .output()
        .await
        .context("cannot run unshare")?;
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(stdout.contains("test result: ok. 1 passed"), "{stdout}{stderr}");
    Ok(())
}

async fn send_transfers(run: &Run) -> Result<()> {
    let accounts = run.devnet.config.get_accounts();
    let workload = Workload::new(&accounts, 300, Duration::from_secs(3));
    let options = LoadOptions { transfer_timeout: TIMEOUT, ..LoadOptions::default() };
    let requests = workload.generate_requests()?;
    Load::start(&run.client, &run.history, requests, options).await?.wait().await
}

async fn wait_for_stopped_replica(devnet: &Devnet) -> Result<NodeStatus> {
    let is_reported = |it: &NodeStatus| it.failing_duties.contains_key(&Duty::DiskSpace);
    let status = wait_for_watcher_status(devnet, "the disk is reported", is_reported).await?;
    let has_exited = async || Ok(matches!(devnet.find_pids(WATCHER), Some((_, None))));
    wait_until("the replica has exited", TIMEOUT, has_exited).await?;
    Ok(status)
}

async fn check_reports(devnet: &Devnet, has_mirror_volume: bool) -> Result<()> {
    let address = devnet.get_listen_addresses(WATCHER).admin;
    let metrics = reqwest::get(format!("http://{address}/metrics")).await?.text().await?;
    for expected in [
        "tovana_disk_available_bytes{volume=\"data\"} 0\n",
        "tovana_disk_remaining_reserve_bytes ",
        "tovana_duty_failing{duty=\"disk_space\"} 1\n",
    ] {
        ensure!(metrics.contains(expected), "the metrics lack {expected}");
    }
    let has_mirror_metric = metrics.contains("tovana_disk_available_bytes{volume=\"mirror\"}");
    ensure!(has_mirror_metric == has_mirror_volume, "{metrics}");
    let output = Command::new(EXECUTABLE).args(["status", &address.to_string()]).output()?;
    let text = String::from_utf8(output.stdout)?;
    ensure!(text.contains("FAILING DUTY disk_space") && text.contains("0 MiB available"), "{text}");
    Ok(())
}

/// The watcher starts twice with no free byte: before its Challenge, and before its first Select.
async fn defeat_claim_across_restarts(
    devnet: &Devnet,
    vault: &Vault,
    challenge_txids: &[bitcoin::Txid],
    fill_volumes: impl Fn(),
) -> Result<()> {
    let (admin, parameters) = (&devnet.base_admin, &devnet.config.parameters);
    admin.set_block_interval(None).await?;
    devnet.kill_nodes(&[WATCHER]);
    fill_volumes();
    let [connector] = file_claims(devnet, [vault.index]).await?;
    devnet.start_node(WATCHER)?;
    let challenge_txid = wait_for_challenge(devnet, challenge_txids).await?;
    let end_height = admin.mine_blocks(parameters.confirmations).await? + parameters.game_timeout;

    devnet.kill_nodes(&[WATCHER]);
    fill_volumes();
    devnet.start_node(WATCHER)?;
    play_game(devnet, challenge_txid).await?;
    let tip_height = devnet.base.get_tip_height().await?;
    admin.mine_blocks(end_height.saturating_sub(tip_height.0).max(1)).await?;
    finalize_spend(devnet, &[OutPoint::new(challenge_txid, VERDICT_VOUT)]).await?;
    admin.set_block_interval(BLOCK_INTERVAL).await?;
    finalize_spend(devnet, &[connector]).await?;
    ensure!(devnet.base.get_spend(vault.outpoint.to_bitcoin()).await?.is_none(), "a lost vault");
    Ok(())
}

/// The watcher must serve every receipt as an operator does, with both copies whole.
async fn check_recovery(devnet: &Devnet) -> Result<()> {
    let is_whole = |it: &NodeStatus| it.is_ready && it.is_signing && it.is_mirrored;
    wait_for_watcher_status(devnet, "the watcher has recovered", is_whole).await?;
    let (watcher, operator) =
        (devnet.connect_node(WATCHER)?, devnet.connect_node(NodeId::Operator(1))?);
    let mut receipt_count = 0;
    for index in 0..ACCOUNT_COUNT {
        let address = devnet.config.get_accounts().derive_account_key(index).get_address();
        let read = async || Ok(Some(operator.call(&route::GET_ACCOUNT, &[&address], &()).await?));
        for nonce in 0..wait_for("an operator serves an account", TIMEOUT, read).await?.nonce {
            let route = &route::GET_RECEIPT_BY_NONCE;
            let read_operation = async |node: &NodeClient| {
                let read = async || Ok(Some(node.call(route, &[&address, &nonce], &()).await?));
                wait_for("a node serves a receipt", TIMEOUT, read).await.map(|it| it.operation)
            };
            let is_equal = read_operation(&watcher).await? == read_operation(&operator).await?;
            ensure!(is_equal, "the operations with nonce {nonce} of {address} differ");
            receipt_count += 1;
        }
    }
    ensure!(receipt_count >= 2_700, "the loads have only {receipt_count} receipts");
    Ok(())
}

async fn guard_with_full_disk(has_mirror_volume: bool) -> Result<()> {
    let fixture = Fixture::acquire().await;
    let mut config = build_config(&fixture);
    (config.parameters, config.account_count) = (build_short_parameters(), ACCOUNT_COUNT);
    (config.starting_balance, config.disk_reserve_mib) = (Amount(10_000_000), RESERVE_MIB);
    config.misbehaviours.insert(CHEATER, "false-claims".into());
    let directory = config.get_node_directory(WATCHER);
    let mut volumes = vec![Volume::mount(&directory)?];
    if has_mirror_volume {
        volumes.push(Volume::mount(&directory.join("mirror"))?);
    }
    let fill_volumes = || volumes.iter().for_each(Volume::fill);

    // A guard that exits ends the run, because nothing supervises it.
    let mut report = Run::execute(&fixture.options, config, async |run| {
        let devnet = &run.devnet;
        if has_mirror_volume {
            configure_mirror(devnet).await?;
        }
        let vault = deposit_signed_vault(run, CHEATER, 0..ACCOUNT_COUNT, Amount(1_000_000)).await?;
        send_transfers(run).await?;
        let channels = devnet.connect_node(WATCHER)?.call(&route::LIST_CHANNELS, &[], &()).await?;
        let txids: Vec<_> = channels.iter().map(|it| it.challenge_txid.to_bitcoin()).collect();

        // The node's own growth stops the replica, and fails no write.
        let status = wait_for_watcher_status(devnet, "the watcher is ready", |it| it.is_ready);
        volumes[0].write_filler(status.await?.disk.available_bytes - MARGIN_BYTES)?;
        send_transfers(run).await?;
        let disk = wait_for_stopped_replica(devnet).await?.disk;
        ensure!(4 * disk.remaining_reserve_bytes > 3 * disk.reserve_bytes, "{disk:?}");
        let log = fs::read_to_string(devnet.config.get_log_file(WATCHER))?;
        ensure!(!log.contains("No space left"), "a write failed before the replica stopped");

        // Another program takes every free byte, while checkpoint data and base blocks arrive.
        fill_volumes();
        send_transfers(run).await?;
        wait_for_stopped_replica(devnet).await?;
        check_reports(devnet, has_mirror_volume).await?;
        let acceptances =
            devnet.config.get_data_directory(WATCHER).join("records/channel-acceptances");
        let channel_count = fs::read_dir(&acceptances)?.count();
        defeat_claim_across_restarts(devnet, &vault, &txids, fill_volumes).await?;
        wait_for_stopped_replica(devnet).await?;
        ensure!(
            fs::read_dir(&acceptances)?.count() <= channel_count,
            "new channels use the reserve"
        );

        volumes.iter().try_for_each(|volume| fs::remove_file(&volume.filler_path))?;
        check_recovery(devnet).await
    })
    .await?;
    require_defeat(&mut report, 1, 1);
    assert_eq!(assert_passed(report).timeout_count, Some(0));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn watcher_defeats_a_claim_on_a_full_volume_and_recovers() -> Result<()> {
    let name = "watcher_defeats_a_claim_on_a_full_volume_and_recovers";
    run_with_private_mounts(name, guard_with_full_disk(false)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn watcher_defeats_a_claim_while_its_mirror_is_full_too() -> Result<()> {
    let name = "watcher_defeats_a_claim_while_its_mirror_is_full_too";
    run_with_private_mounts(name, guard_with_full_disk(true)).await
}

async fn archive_from_full_disk() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let config = build_config(&fixture);
    let (directory, archive) = (config.get_node_directory(WATCHER), config.directory.join("bulk"));
    let volume = Volume::mount(&directory)?;
    fs::create_dir(&archive)?;
    let devnet = Devnet::start(config).await?;
    let options = fs::read_to_string(directory.join("node.toml"))?;
    let options =
        format!("archive_chunk_segments = 2\n{options}[[archive]]\ndirectory = {archive:?}\n");
    fs::write(directory.join("node.toml"), options)?;
    devnet.restart_nodes(&[WATCHER])?;
    settle_checkpoint(&devnet).await?;
    let status = wait_for_watcher_status(&devnet, "the watcher is ready", |it| it.is_ready).await?;
    let pages = list_files(&directory.join("data/records/settlement-data"));
    assert!(!pages.is_empty() && list_files(&archive).is_empty());

    volume.write_filler(status.disk.available_bytes + status.disk.reserve_bytes / 16)?;
    let has_moved = async || Ok(!pages.iter().any(|path| path.exists()));
    wait_until("the pages within the window are archived", TIMEOUT, has_moved).await
}

#[tokio::test(flavor = "multi_thread")]
async fn full_volume_moves_recent_history_to_an_archive_elsewhere() -> Result<()> {
    let name = "full_volume_moves_recent_history_to_an_archive_elsewhere";
    run_with_private_mounts(name, archive_from_full_disk()).await
}
