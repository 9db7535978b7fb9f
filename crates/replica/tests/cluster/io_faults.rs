//! Each file operation of a start fails in turn, once, while no other node is up.

use std::fs;
use std::time::Duration;

use tovana_protocol::{Header, Parameters};
use tovana_replica::list_retained_logs;
use tovana_simulation::faults::FaultInjector;

use crate::cluster::{Cluster, wait_for};
use crate::recovery::copy_directory;
use crate::retained_logs::stop_nodes_after_resumption;

/// The first and the last call of each kind on each file.
const MAX_FAULTS_PER_FILE: u64 = 2;
const REPLACEABLE_STORES: [&str; 2] = ["base-blocks", "index"];

/// Returns whether the node has reached `head` again, and stops it.
async fn run_node(cluster: &mut Cluster, index: usize, head: &Header) -> bool {
    if cluster.try_start_node(index).await.is_err() {
        return false;
    }
    let replica = cluster.get_replica(index).clone();
    let has_head = async {
        replica.wait_for_view(|view| view.header.height >= head.height).await;
        replica.follows_log(head.log_root, head.segment_count).unwrap_or(false)
    };
    let has_head = tokio::select! {
        result = tokio::time::timeout(Duration::from_secs(30), has_head) => result == Ok(true),
        _ = replica.wait_for_failure() => false,
    };
    drop(replica);
    cluster.stop_node(index).await;
    has_head
}

/// The node at `index` must be stopped. Only the faults whose pattern contains `name` are injected.
async fn check_each_fault(
    injector: &FaultInjector,
    cluster: &mut Cluster,
    (index, head): (usize, &Header),
    name: &str,
) {
    let (directory, backup) = (cluster.get_directory(index), cluster.get_directory(99));
    copy_directory(&directory, &backup);
    injector.start_recording(&directory);
    assert!(run_node(cluster, index, head).await);
    let mut faults = injector.list_faults(MAX_FAULTS_PER_FILE);
    faults.retain(|fault| fault.pattern.contains(name));
    let mut fired_count = 0;
    for fault in &faults {
        fs::remove_dir_all(&directory).unwrap();
        copy_directory(&backup, &directory);
        // A store that is deleted and created again lacks its marker.
        let stores = REPLACEABLE_STORES.iter().map(|name| directory.join(name));
        let markers = Vec::from_iter(stores.filter(|it| it.exists()).map(|it| it.join("marker")));
        markers.iter().for_each(|path| fs::write(path, []).unwrap());
        injector.arm_fault(fault);
        run_node(cluster, index, head).await;
        fired_count += usize::from(injector.disarm_fault());
        assert!(run_node(cluster, index, head).await, "{fault} has lost blocks");
        assert!(list_retained_logs(&directory).unwrap().is_empty(), "{fault} counts as damage");
        assert!(markers.iter().all(|path| path.exists()), "{fault} has deleted a store");
    }
    println!("{fired_count} of {} faults have fired", faults.len());
    assert!(fired_count > faults.len() / 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_failed_call_at_the_start_of_a_watcher_loses_a_block() {
    let name = "io_faults::no_failed_call_at_the_start_of_a_watcher_loses_a_block";
    let Some(injector) = FaultInjector::preload(name) else { return };
    let (mut cluster, head) = stop_nodes_after_resumption().await;
    check_each_fault(&injector, &mut cluster, (1, &head), "").await;
}

/// The log is deleted, so only the journal has the votes and their blocks.
#[tokio::test(flavor = "multi_thread")]
async fn no_failed_call_at_the_start_of_an_operator_loses_a_vote() {
    let name = "io_faults::no_failed_call_at_the_start_of_an_operator_loses_a_vote";
    let Some(injector) = FaultInjector::preload(name) else { return };
    let mut cluster = Cluster::configure(Parameters::default(), 1).await;
    cluster.start_node(0).await;
    let head = wait_for(cluster.execute_transfers(0, 1)).await.remove(0).certified_header.header;
    cluster.stop_node(0).await;
    for name in ["log", "index"] {
        fs::remove_dir_all(cluster.get_directory(0).join(name)).unwrap();
    }
    check_each_fault(&injector, &mut cluster, (0, &head), "/consensus").await;
}
