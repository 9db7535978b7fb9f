//! Corrupt files and a failing mirror cost no dispute, and are never silent.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use tovana_client::api::route;
use tovana_guard::health::Duty;
use tovana_harness::devnet::{Devnet, DevnetConfig};
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::wait_until;
use tovana_node::NodeStatus;

use crate::dispute_steps::{BLOCK_INTERVAL, TIMEOUT};
use crate::release::Release;
use crate::support::{EXECUTABLE, Fixture};
use crate::watcher_disk_loss::*;

fn flip_bit(mut bytes: Vec<u8>) -> Vec<u8> {
    // A database has unused pages of zeros.
    let indexes: Vec<_> = (0..bytes.len()).filter(|index| bytes[*index] != 0).collect();
    bytes[indexes[indexes.len() / 2]] ^= 1;
    bytes
}

fn truncate_half(bytes: Vec<u8>) -> Vec<u8> {
    bytes[..bytes.len() / 2].to_vec()
}

pub fn list_files(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().flat_map(|entry| list_files(&entry.path())).collect(),
        Err(_) if path.extension().is_some_and(|extension| extension == "partial") => Vec::new(),
        Err(_) => vec![path.to_owned()],
    }
}

/// Corrupts every file under `roots`, and returns the corrupt contents.
fn corrupt_files(
    roots: &[PathBuf],
    corrupt: fn(Vec<u8>) -> Vec<u8>,
) -> anyhow::Result<BTreeMap<PathBuf, Vec<u8>>> {
    let corrupt_file = |path: PathBuf| {
        let bytes = corrupt(fs::read(&path)?);
        fs::write(&path, &bytes)?;
        Ok((path, bytes))
    };
    roots.iter().flat_map(|root| list_files(root)).map(corrupt_file).collect()
}

/// Peers keep no backup of a spare.
fn is_spare_channel(devnet: &Devnet, path: &Path) -> bool {
    let path = path.to_string_lossy();
    let Some((table, id)) = path.rsplit_once("/record-") else { return false };
    let list_backups =
        |node| list_files(&devnet.config.get_data_directory(node).join("peer-records"));
    let mut backups = devnet.list_operators().into_iter().flat_map(list_backups);
    ["held-channel-records", "channel-acceptances"].iter().any(|name| table.ends_with(name))
        && !backups.any(|backup| {
            backup
                .to_string_lossy()
                .contains(&format!("{}{id}", hex::encode(devnet.get_address(WATCHER).0)))
        })
}

/// Peers keep no copy of a watcher's permits.
fn is_permit_record(path: &Path) -> bool {
    let table = path.parent().and_then(Path::file_name);
    table.is_some_and(|name| name.to_string_lossy().starts_with("permit-"))
}

async fn wait_for_repair(
    devnet: &Devnet,
    corrupt_contents: BTreeMap<PathBuf, Vec<u8>>,
) -> anyhow::Result<()> {
    for (path, corrupt) in corrupt_contents {
        let is_replaced = async || Ok(!fs::read(&path).is_ok_and(|bytes| bytes == corrupt));
        wait_until(&format!("{} is repaired", path.display()), TIMEOUT, is_replaced).await?;
    }
    let is_healthy = |status: &NodeStatus| status.is_signing && status.is_ready;
    wait_for_watcher_status(devnet, "the watcher is healthy", is_healthy).await.map(drop)
}

/// Corrupts both copies of each permit record, and then deletes them as docs/storage.md says.
#[tokio::test(flavor = "multi_thread")]
async fn corrupt_permit_records_are_reported_until_they_are_deleted() -> anyhow::Result<()> {
    let fixture = Fixture::acquire().await;
    let devnet = &start_devnet(&fixture).await?;
    let vault = deposit_vault(devnet).await?;
    settle_checkpoint(devnet).await?;
    devnet.base_admin.set_block_interval(None).await?;
    devnet.kill_nodes(&[WATCHER]);
    let data = devnet.config.get_data_directory(WATCHER);
    let mut paths = Vec::new();
    for directory in [data.join("records"), data.with_added_extension("mirror")] {
        let mut records = list_files(&directory);
        records.retain(|path| is_permit_record(path));
        assert!(!records.is_empty(), "{} has no permit record", directory.display());
        paths.extend(records);
    }
    corrupt_files(&paths, flip_bit)?;

    devnet.start_node(WATCHER)?;
    let names_permit = |status: &NodeStatus| {
        status.failing_duties.get(&Duty::Store).is_some_and(|message| message.contains("/permit-"))
    };
    let status = wait_for_watcher_status(devnet, "a permit is reported", names_permit).await?;
    assert!(!status.is_signing && !status.is_ready, "{status:?}");

    paths.iter().try_for_each(fs::remove_file)?;
    devnet.base_admin.set_block_interval(BLOCK_INTERVAL).await?;
    let has_recovered = |status: &NodeStatus| {
        status.is_signing && status.is_ready && !status.failing_duties.contains_key(&Duty::Store)
    };
    wait_for_watcher_status(devnet, "the store duty recovers", has_recovered).await?;
    deposit_vault(devnet).await?;
    devnet.base_admin.set_block_interval(None).await?;
    devnet.kill_nodes(&[WATCHER]);
    defeat_false_claim_alone(devnet, vault).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_repairs_every_corrupt_file_and_then_wins() -> anyhow::Result<()> {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await?;
    let vault = deposit_vault(&devnet).await?;
    settle_checkpoint(&devnet).await?;
    devnet.base_admin.set_block_interval(None).await?;
    let data = devnet.config.get_data_directory(WATCHER);
    let has_results = async || Ok(data.join("settlement/results/0").exists());
    wait_until("the results of settlement are saved", TIMEOUT, has_results).await?;

    let caches = ["node.redb", "broadcasts", "peer-records", "settlement"].map(|it| data.join(it));
    for corrupt in [flip_bit, truncate_half] {
        for copy in [data.join("records"), data.with_added_extension("mirror")] {
            devnet.kill_nodes(&[WATCHER]);
            corrupt_files(&caches, corrupt)?;
            let corrupt_contents = corrupt_files(&[copy], corrupt)?;
            devnet.start_node(WATCHER)?;
            wait_for_repair(&devnet, corrupt_contents).await?;
        }
    }
    devnet.kill_nodes(&[WATCHER]);
    corrupt_files(&[data.join("records"), data.join("settlement")], flip_bit)?;
    defeat_false_claim_alone(&devnet, vault).await
}

#[tokio::test(flavor = "multi_thread")]
async fn records_without_a_good_copy_are_reported_until_a_peer_restores_them() -> anyhow::Result<()>
{
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await?;
    let vault = deposit_vault(&devnet).await?;
    settle_checkpoint(&devnet).await?;
    devnet.base_admin.set_block_interval(None).await?;
    devnet.kill_nodes(&devnet.config.list_members());
    let data = devnet.config.get_data_directory(WATCHER);
    fs::remove_dir_all(data.with_added_extension("mirror"))?;
    fs::remove_dir_all(data.join("replica"))?;
    let mut paths = list_files(&data.join("records"));
    paths.retain(|path| !is_spare_channel(&devnet, path) && !is_permit_record(path));
    let corrupt_contents = corrupt_files(&paths, flip_bit)?;

    devnet.start_node(WATCHER)?;
    let names_file = |status: &NodeStatus| {
        status.failing_duties.get(&Duty::Store).is_some_and(|message| message.contains("/records/"))
    };
    let status = wait_for_watcher_status(&devnet, "the loss is reported", names_file).await?;
    assert!(!status.is_signing && !status.is_ready, "{status:?}");

    devnet.list_operators().into_iter().try_for_each(|node| devnet.start_node(node))?;
    // A node looks for missing Reject signatures once a block.
    devnet.base_admin.set_block_interval(BLOCK_INTERVAL).await?;
    wait_for_repair(&devnet, corrupt_contents).await?;
    devnet.base_admin.set_block_interval(None).await?;
    devnet.kill_nodes(&[WATCHER]);
    defeat_false_claim_alone(&devnet, vault).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mirror_that_is_unmounted_or_unreadable_stops_only_signing() -> anyhow::Result<()> {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await?;
    let mirror = configure_mirror(&devnet).await?;
    let vault = deposit_vault(&devnet).await?;

    let volume = mirror.with_extension("unmounted");
    fs::rename(&mirror, &volume)?;
    fs::create_dir(&mirror)?;
    devnet.restart_nodes(&[WATCHER])?;
    let is_reported = |status: &NodeStatus| status.failing_duties.contains_key(&Duty::Mirror);
    let status = wait_for_watcher_status(&devnet, "the mirror is reported", is_reported).await?;
    assert!(!status.is_mirrored && !status.is_signing && !status.is_ready, "{status:?}");
    let list_pages = || -> anyhow::Result<Vec<_>> {
        let directory = devnet.config.get_data_directory(WATCHER).join("records");
        let paths = list_files(&directory.join("settlement-data")).into_iter();
        paths.map(|path| Ok(path.strip_prefix(&directory)?.to_owned())).collect()
    };
    settle_checkpoint(&devnet).await?;
    let misses_page = async || Ok(list_pages()?.iter().any(|name| !volume.join(name).exists()));
    wait_until("the mirror misses a checkpoint", TIMEOUT, misses_page).await?;
    devnet.base_admin.set_block_interval(None).await?;

    let expected_names = list_pages()?;
    // This fails if the node has written to the mount point.
    fs::rename(&volume, &mirror)?;
    let has_recovered = |status: &NodeStatus| status.is_mirrored && status.is_signing;
    wait_for_watcher_status(&devnet, "the mirror has caught up", has_recovered).await?;
    assert!(expected_names.iter().all(|name| mirror.join(name).exists()));

    devnet.kill_nodes(&[WATCHER]);
    fs::remove_dir_all(&mirror)?;
    // Every access now fails with ELOOP.
    std::os::unix::fs::symlink(&mirror, &mirror)?;
    fs::remove_dir_all(devnet.config.get_data_directory(WATCHER).join("replica"))?;
    defeat_false_claim_alone(&devnet, vault).await
}

/// The watcher starts from what a released one left: only its mirror, or only its data directory.
pub async fn defend_after_upgrade(release: Release, uses_mirror: bool) -> anyhow::Result<()> {
    let fixture = release.acquire_fixture().await;
    let mut devnet = Devnet::start(DevnetConfig {
        executable: release.executable,
        predates_custody: true,
        ..build_config(&fixture)
    })
    .await?;
    if uses_mirror {
        configure_mirror(&devnet).await?;
    }
    let vault = deposit_vault(&devnet).await?;
    settle_checkpoint(&devnet).await?;
    devnet.base_admin.set_block_interval(None).await?;
    let has_caught_up = |status: &NodeStatus| status.settlement_lag_blocks == 0;
    wait_for_watcher_status(&devnet, "settlement has caught up", has_caught_up).await?;
    let watcher = devnet.connect_node(WATCHER)?;
    wait_until("every checkpoint is stored", TIMEOUT, async || {
        let status = watcher.call(&route::GET_SETTLEMENT, &[], &()).await?;
        Ok(status.pending_checkpoints.iter().all(|checkpoint| checkpoint.is_stored))
    })
    .await?;
    devnet.kill_nodes(&[WATCHER]);
    if uses_mirror {
        devnet.erase_data(WATCHER)?;
    }
    devnet.config.executable = EXECUTABLE.into();
    defeat_false_claim_alone(&devnet, vault).await?;
    wait_for_watcher_status(&devnet, "the mirror is whole", |it| it.is_mirrored).await.map(drop)
}
