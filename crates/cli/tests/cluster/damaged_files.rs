//! A node that has lost or damaged any one file answers rightly or refuses, and then recovers.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use serde_json::Value;
use tovana_client::Client;
use tovana_client::api::route;
use tovana_harness::devnet::{Devnet, DevnetConfig, NodeId, is_process_running};
use tovana_harness::scenarios::build_short_parameters;
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::{wait_for, wait_until};
use tovana_protocol::{Action, Amount, Operation, SignedAction};

use crate::dispute_steps::BLOCK_INTERVAL;
use crate::stored_files::list_files;
use crate::support::{EXECUTABLE, Fixture};

const TIMEOUT: Duration = Duration::from_secs(120);

/// The body of each path.
type Answers = BTreeMap<String, Value>;

#[derive(Clone, Copy, Debug)]
enum Damage {
    Delete,
    FlipBit,
}

fn damage_file(path: &Path, damage: Damage) -> std::io::Result<()> {
    let mut bytes = fs::read(path)?;
    // Databases and journals have unused pages of zeros.
    let indexes: Vec<_> = (0..bytes.len()).filter(|index| bytes[*index] != 0).collect();
    match (damage, indexes.get(indexes.len() / 2)) {
        (Damage::FlipBit, Some(&index)) => bytes[index] ^= 1,
        _ => return fs::remove_file(path),
    }
    fs::write(path, bytes)
}

/// Lists the largest file of each kind. The names of one kind differ only in numbers.
fn list_targets(directory: &Path) -> Vec<PathBuf> {
    let mut paths = list_files(directory);
    paths.sort_by_key(|path| path.metadata().map_or(0, |metadata| metadata.len()));
    let get_kind = |path: &Path| {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        path.with_file_name(name.replace(|it: char| it.is_ascii_hexdigit(), ""))
    };
    let kinds: BTreeMap<_, _> = paths.into_iter().map(|path| (get_kind(&path), path)).collect();
    kinds.into_values().collect()
}

pub fn replace_directory(source: &Path, destination: &Path) -> Result<()> {
    fs::remove_dir_all(destination).ok();
    let status = Command::new("cp").arg("-a").args([source, destination]).status()?;
    ensure!(status.success(), "cannot copy {}: {status}", source.display());
    Ok(())
}

pub async fn kill_node(devnet: &Devnet, node: NodeId) -> Result<()> {
    let replica_pid = devnet.find_pids(node).and_then(|(_, pid)| pid);
    devnet.kill_nodes(&[node]);
    let has_exited = async || Ok(!replica_pid.is_some_and(is_process_running));
    wait_until("the replica process has exited", TIMEOUT, has_exited).await
}

/// Returns `None` if the node is down or answers `unavailable`.
async fn read_answer(http_client: &reqwest::Client, url: &str) -> Option<Value> {
    let mut body: Value = http_client.get(url).send().await.ok()?.json().await.ok()?;
    // Empty side blocks advance an account's height.
    if body.get("nonce").is_some() {
        body["height"].take();
    }
    // The rest of a receipt, of the settlement status and of the channel list changes too.
    if let Some(part) = body.get("operation").or(body.get("digest")) {
        return Some(part.clone());
    }
    if let Some(channels) = body.as_array_mut() {
        channels.retain(|channel| channel["is_spare"] != true);
    }
    (body["code"] != "unavailable").then_some(body)
}

/// Returns the first answer for each path. `ready_paths` describe the node itself, so they count
/// only once it is ready.
async fn read_answers(
    devnet: &Devnet,
    node: NodeId,
    (paths, ready_paths): (&[String], &[&str]),
) -> Result<Answers> {
    let http_client = reqwest::Client::builder().no_proxy().build()?;
    let read = async |path: &str| {
        let url = format!("{}{path}", devnet.get_api_url(node));
        let poll = async || Ok(read_answer(&http_client, &url).await);
        anyhow::Ok((path.to_owned(), wait_for(&format!("{url} answers"), TIMEOUT, poll).await?))
    };
    let mut answers = futures::future::try_join_all(paths.iter().map(|it| read(it))).await?;
    let tip = devnet.base.get_tip_height().await?;
    wait_until(&format!("{node} is ready"), TIMEOUT, async || {
        let status = devnet.connect_admin(node).get_node_status().await?;
        ensure!(status.is_ready, "{status:?}");
        let settlement = devnet.connect_node(node)?.call(&route::GET_SETTLEMENT, &[], &()).await?;
        Ok(tip.count_blocks_since(settlement.height) < devnet.config.parameters.confirmations)
    })
    .await?;
    for path in ready_paths {
        answers.push(read(path).await?);
    }
    Ok(answers.into_iter().collect())
}

/// Returns the paths that describe the transfers, once those have settled.
async fn settle_transfers(devnet: &Devnet) -> Result<Vec<String>> {
    let client = Client::new(devnet.network.clone())?;
    let [key, recipient] = [0, 1].map(|it| devnet.config.get_accounts().derive_account_key(it));
    let (sender, mut segment_count) = (key.get_address(), 0);
    let mut paths = ["/v1/totals", "/v1/vaults/0", "/v1/committees"].map(String::from).to_vec();
    for nonce in 0..3 {
        let action = Action::Transfer { recipient: recipient.get_address(), amount: Amount(7) };
        let transfer =
            Operation::from(SignedAction::sign(client.get_network_id(), &key, nonce, action));
        segment_count = client.submit(&transfer).await?.certified_header.header.segment_count;
        paths.push(format!("/v1/operations/{}", transfer.compute_id()));
    }
    paths.extend(["", "/history", "/operations/0"].map(|it| format!("/v1/accounts/{sender}{it}")));
    paths.push(format!("/v1/statement?account={sender}"));
    let watcher = devnet.connect_node(WATCHER)?;
    wait_until("the transfers have settled", TIMEOUT, async || {
        Ok(watcher.call(&route::GET_SETTLEMENT, &[], &()).await?.segment_count >= segment_count)
    })
    .await?;
    Ok(paths)
}

async fn check_each_file(
    node: NodeId,
    damages: &[Damage],
    is_target: fn(&Path) -> bool,
) -> Result<()> {
    let fixture = Fixture::acquire().await;
    let config = DevnetConfig {
        account_count: 1,
        block_interval: BLOCK_INTERVAL,
        has_challenging_operators: false,
        snapshot_interval_operations: Some(500),
        parameters: build_short_parameters(),
        era_2: fixture.options.era_2,
        ..DevnetConfig::new(&fixture.options.output_directory, EXECUTABLE)
    };
    let devnet = Devnet::start(config).await?;
    let paths = settle_transfers(&devnet).await?;
    let paths = (paths.as_slice(), ["/v1/settlement", "/v1/channels"].as_slice());
    devnet.base_admin.set_block_interval(None).await?;
    let (tip, client) = (devnet.base.get_tip_height().await?, devnet.connect_node(node)?);
    wait_until("the last final block is imported", TIMEOUT, async || {
        let height = client.call(&route::GET_TOTALS, &[], &()).await?.base_height;
        Ok(tip.count_blocks_since(height) < devnet.config.parameters.confirmations)
    })
    .await?;
    let expected = read_answers(&devnet, node, paths).await?;
    kill_node(&devnet, node).await?;
    let directory = devnet.config.get_data_directory(node);
    let backup = devnet.config.directory.join("backup");
    replace_directory(&directory, &backup)?;
    for path in list_targets(&directory).into_iter().filter(|path| is_target(path)) {
        for &damage in damages {
            replace_directory(&backup, &directory)?;
            damage_file(&path, damage)?;
            devnet.start_node(node)?;
            let description = format!("after {damage:?} of {}", path.display());
            let actual = read_answers(&devnet, node, paths).await.context(description.clone())?;
            assert_eq!(actual, expected, "{description}");
            kill_node(&devnet, node).await?;
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_recovers_from_the_loss_of_any_file() -> Result<()> {
    check_each_file(WATCHER, &[Damage::Delete], |_| true).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_recovers_from_damage_to_any_file() -> Result<()> {
    check_each_file(WATCHER, &[Damage::FlipBit], |_| true).await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_recovers_from_damage_to_any_file() -> Result<()> {
    // An operator needs seconds to vote again, so this skips the databases that a watcher has too.
    let is_target = |path: &Path| {
        !path.iter().any(|it| ["base-blocks", "index", "log"].map(OsStr::new).contains(&it))
    };
    check_each_file(NodeId::Operator(0), &[Damage::Delete, Damage::FlipBit], is_target).await
}
