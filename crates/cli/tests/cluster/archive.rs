//! A watcher moves its history to the archive through kills, and then serves and defends from there.

use std::fs;
use std::path::Path;

use anyhow::{Context as _, Result};
use tovana_client::NodeError;
use tovana_client::api::{ErrorCode, route};
use tovana_guard::health::Duty;
use tovana_harness::devnet::{BlockConsumer, Devnet, DevnetConfig, NodeId};
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::{wait_for, wait_until};
use tovana_node::NodeStatus;
use tovana_protocol::{Action, Amount, Era, Operation, Receipt, SignedAction};

use crate::dispute_steps::TIMEOUT;
use crate::release::Release;
use crate::stored_files::list_files;
use crate::support::{EXECUTABLE, Fixture};
use crate::watcher_disk_loss::*;

const ARCHIVE_OPTIONS: &str = "archive_window_blocks = 0\narchive_chunk_segments = 2\n";
const KILL_COUNT: usize = 3;

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_archives_through_kills_and_wins_from_its_mirror() -> Result<()> {
    let fixture = Fixture::acquire().await;
    archive_and_defend(build_config(&fixture)).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs TOVANA_RELEASED_DIRECTORY/c4f46e39/tovana"]
async fn files_from_release_c4f46e39_move_to_the_archive_through_kills() -> Result<()> {
    let release = Release::find("c4f46e39", Era::Two)?;
    let fixture = release.acquire_fixture().await;
    let (executable, config) = (release.executable, build_config(&fixture));
    archive_and_defend(DevnetConfig { executable, predates_custody: true, ..config }).await
}

async fn archive_and_defend(config: DevnetConfig) -> Result<()> {
    let config = DevnetConfig { snapshot_interval_operations: Some(200), ..config };
    let mut devnet = Devnet::start(config).await?;
    let mirror = configure_mirror(&devnet).await?;
    let receipt = submit_transfer(&devnet).await?;
    let vault = deposit_vault(&devnet).await?;
    settle_checkpoint(&devnet).await?;
    let data = devnet.config.get_data_directory(WATCHER);
    let pages =
        [data.join("records"), mirror.clone()].map(|it| list_files(&it.join("settlement-data")));
    assert!(pages.iter().all(|pages| !pages.is_empty()));
    devnet.base_admin.set_block_interval(None).await?;

    devnet.kill_nodes(&devnet.config.list_members());
    devnet.config.executable = EXECUTABLE.into();
    for node in devnet.config.list_members() {
        let path = devnet.config.get_node_directory(node).join("node.toml");
        fs::write(&path, format!("{ARCHIVE_OPTIONS}{}", fs::read_to_string(&path)?))?;
    }
    devnet.list_operators().into_iter().try_for_each(|node| devnet.start_node(node))?;
    let archives = [data.join("archive"), mirror.join("archive")];
    kill_during_moves(&devnet, &archives[0]).await?;

    devnet.start_node(WATCHER)?;
    mine_until(&devnet, "the old pages and segments have left the disk", async || {
        Ok(!pages.iter().flatten().any(|path| path.exists())
            && count_archived_segments(&devnet, WATCHER).await?
                > receipt.proof.segment_proof.leaf_index)
    })
    .await?;

    devnet.kill_nodes(&[WATCHER]);
    archives.iter().try_for_each(|path| fs::rename(path, path.with_extension("hidden")))?;
    // A file in its place keeps the node from creating the directory again.
    archives.iter().try_for_each(|path| fs::write(path, ""))?;
    devnet.start_node(WATCHER)?;
    let is_reported = |status: &NodeStatus| {
        [Duty::Archive, Duty::ReplicaArchive]
            .iter()
            .all(|it| status.failing_duties.contains_key(it))
            && !status.is_signing
    };
    wait_for_watcher_status(&devnet, "the archive is reported", is_reported).await?;
    let error = fetch_receipt(&devnet, &receipt).await?.expect_err("the archive is missing");
    assert!(
        matches!(&error, NodeError::Refused(it) if it.code == ErrorCode::Unavailable),
        "{error}"
    );

    for path in &archives {
        let link = path.with_extension("link");
        std::os::unix::fs::symlink(path.with_extension("hidden"), &link)?;
        fs::rename(link, path)?;
    }
    let has_recovered = |status: &NodeStatus| status.is_ready && status.is_signing;
    wait_for_watcher_status(&devnet, "the archive has recovered", has_recovered).await?;
    let served = wait_for("the receipt is served", TIMEOUT, async || {
        Ok(fetch_receipt(&devnet, &receipt).await?.ok())
    });
    assert_eq!(served.await?.proof.operation_proof, receipt.proof.operation_proof);

    let watcher = devnet.connect_node(WATCHER)?;
    wait_until("every checkpoint is stored", TIMEOUT, async || {
        let status = watcher.call(&route::GET_SETTLEMENT, &[], &()).await?;
        Ok(status.pending_checkpoints.iter().all(|checkpoint| checkpoint.is_stored))
    })
    .await?;
    devnet.kill_nodes(&[WATCHER]);
    devnet.erase_data(WATCHER)?;
    defeat_false_claim_alone(&devnet, vault).await
}

async fn submit_transfer(devnet: &Devnet) -> Result<Receipt> {
    let key = devnet.config.get_accounts().derive_account_key(0);
    let client = devnet.build_client()?;
    let nonce = client.get_account(key.get_address()).await?.nonce;
    let action = Action::Transfer { recipient: devnet.get_address(WATCHER), amount: Amount(1) };
    let network_id = devnet.network.genesis.compute_network_id();
    let operation = Operation::from(SignedAction::sign(&network_id, &key, nonce, action));
    Ok(client.submit(&operation).await?)
}

async fn fetch_receipt(devnet: &Devnet, receipt: &Receipt) -> Result<Result<Receipt, NodeError>> {
    let id = receipt.operation.compute_id();
    Ok(devnet.connect_node(WATCHER)?.call(&route::GET_RECEIPT, &[&id], &()).await)
}

/// Kills the watcher each time that its `archive` has gained a file.
async fn kill_during_moves(devnet: &Devnet, archive: &Path) -> Result<()> {
    for _ in 0..KILL_COUNT {
        let file_count = list_files(archive).len();
        devnet.start_node(WATCHER)?;
        mine_until(
            devnet,
            "the archive grows",
            async || Ok(list_files(archive).len() > file_count),
        )
        .await?;
        devnet.kill_nodes(&[WATCHER]);
    }
    Ok(())
}

/// Polls `condition` while it mines in lockstep, so it returns in the middle of a block's work.
async fn mine_until(
    devnet: &Devnet,
    description: &str,
    condition: impl AsyncFnMut() -> Result<bool>,
) -> Result<()> {
    let mine_blocks = async {
        loop {
            devnet.mine_in_lockstep(1, &BlockConsumer::ALL).await?;
        }
    };
    tokio::select! {
        result = wait_until(description, 4 * TIMEOUT, condition) => result,
        result = mine_blocks => result,
    }
}

pub async fn count_archived_segments(devnet: &Devnet, node: NodeId) -> Result<u64> {
    let url = format!("http://{}/metrics", devnet.get_listen_addresses(node).admin);
    let metrics = reqwest::get(url).await?.text().await?;
    let value =
        metrics.lines().find_map(|line| line.strip_prefix("tovana_side_archived_segments "));
    Ok(value.context("the replica has not started")?.parse()?)
}
