//! Each file operation of a guard's start fails in turn, once, while no other node is up.

#![cfg(target_os = "linux")]

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tovana_client::api::route;
use tovana_harness::devnet::{Devnet, is_process_running};
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::wait_until;
use tovana_protocol::OperationId;
use tovana_simulation::faults::FaultInjector;

use crate::custody::sign_transfer;
use crate::damaged_files::kill_node;
use crate::dispute_steps::{TIMEOUT, build_config, deposit_vault};
use crate::stored_files::list_files;
use crate::support::Fixture;

/// The replica's own tests cover these, or they hold copies of the base chain.
const SKIPPED_DIRECTORIES: [&str; 2] = ["/replica", "/base-blocks"];
/// A start may make fewer calls than the recorded one.
const FAULT_TIMEOUT: Duration = Duration::from_secs(2);

/// Lists the records in both copies, and the files that the node has given up as damaged.
fn list_stored_files(node_directory: &Path) -> (BTreeSet<PathBuf>, Vec<PathBuf>) {
    let paths = list_files(node_directory).into_iter();
    let (damaged, mut paths): (Vec<_>, Vec<_>) =
        paths.partition(|path| path.to_string_lossy().contains(".corrupt"));
    paths.retain(|path| {
        path.extension().is_none()
            && path.iter().any(|name| name == "records" || name == "data.mirror")
    });
    (paths.into_iter().collect(), damaged)
}

/// Starts the watcher again if a fault has ended it.
async fn wait_for_receipt(devnet: &Devnet, id: OperationId) -> Result<()> {
    let node = devnet.connect_node(WATCHER)?;
    wait_until("the watcher serves the receipt", TIMEOUT, async || {
        if !devnet.find_pids(WATCHER).is_some_and(|(guard, _)| is_process_running(guard)) {
            devnet.restart_nodes(&[WATCHER])?;
        }
        node.call(&route::GET_RECEIPT, &[&id], &()).await?;
        Ok(true)
    })
    .await
}

/// Of the files whose paths differ only in numbers, it selects one.
async fn check_each_fault(injector: FaultInjector) -> Result<()> {
    let fixture = Fixture::acquire().await;
    let devnet = Devnet::start(build_config(&fixture)).await?;
    deposit_vault(&devnet).await?;
    devnet.base_admin.set_block_interval(None).await?;
    let transfer = sign_transfer(&devnet, 0, 0).into();
    let id = devnet
        .build_client()?
        .with_timeout(TIMEOUT)
        .submit(&transfer)
        .await?
        .operation
        .compute_id();
    wait_for_receipt(&devnet, id).await?;
    devnet.kill_nodes(&devnet.list_operators());

    let data_directory = devnet.config.get_data_directory(WATCHER);
    kill_node(&devnet, WATCHER).await?;
    injector.start_recording(&data_directory);
    wait_for_receipt(&devnet, id).await?;
    let (mut faults, mut kinds) = (injector.list_faults(1), BTreeSet::new());
    faults.retain(|fault| {
        let kind = fault.pattern.replace(|it: char| it.is_ascii_hexdigit(), "");
        let is_skipped = SKIPPED_DIRECTORIES.iter().any(|name| fault.pattern.contains(name));
        !is_skipped && kinds.insert(kind)
    });
    let node_directory = data_directory.parent().expect("it is in the node's directory");
    let (records, mut fired_count) = (list_stored_files(node_directory).0, 0);
    ensure!(!records.is_empty(), "the watcher has no record");
    for fault in &faults {
        kill_node(&devnet, WATCHER).await?;
        injector.arm_fault(fault);
        wait_for_receipt(&devnet, id).await.map_err(|error| error.context(fault.to_string()))?;
        let deadline = Instant::now() + FAULT_TIMEOUT;
        let is_over = async || Ok(injector.has_fired() || Instant::now() >= deadline);
        wait_until("the fault fires", TIMEOUT, is_over).await?;
        fired_count += usize::from(injector.disarm_fault());
        kill_node(&devnet, WATCHER).await?;
        let (remaining, damaged) = list_stored_files(node_directory);
        let lost = Vec::from_iter(records.difference(&remaining));
        ensure!(lost.is_empty() && damaged.is_empty(), "{fault} loses {lost:?} {damaged:?}");
    }
    println!("{fired_count} of {} faults have fired", faults.len());
    ensure!(fired_count > faults.len() / 2);
    wait_for_receipt(&devnet, id).await
}

#[tokio::test(flavor = "multi_thread")]
async fn no_failed_call_of_a_guard_loses_a_record() -> Result<()> {
    let name = "start_faults::no_failed_call_of_a_guard_loses_a_record";
    let Some(injector) = FaultInjector::preload(name) else { return Ok(()) };
    check_each_fault(injector).await
}
