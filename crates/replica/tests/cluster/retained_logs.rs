//! A log that the replica cannot use stays on disk until peers have supplied all that can settle.

use std::fs;
use std::sync::Arc;

use tovana_archive::Archive;
use tovana_protocol::{Header, Parameters};
use tovana_replica::{CertifiedLog as _, StoredLog, View, list_retained_logs};

use crate::carryover::apply_takeover;
use crate::cluster::{Cluster, wait_for, wait_until};
use crate::resumption::{RESUMPTION_HEIGHT, configure_resumption, start_with_settlement};
use crate::settled_state::read_position;

const WATCHER: usize = 1;

/// Also returns the watcher's head. Its log can be replayed only from its snapshot.
pub async fn stop_nodes_after_resumption() -> (Cluster, Header) {
    let mut cluster = configure_resumption().await;
    cluster.tuning.snapshot_interval_operations = 1;
    for index in [0, WATCHER] {
        start_with_settlement(&mut cluster, index).await;
    }
    let is_resumed = |view: &View| view.header.base_height >= RESUMPTION_HEIGHT;
    wait_for(cluster.get_replica(WATCHER).wait_for_view(is_resumed)).await;
    let path = cluster.get_directory(WATCHER).join(format!("resumption-{RESUMPTION_HEIGHT}"));
    wait_for(async {
        while path.exists() {
            cluster.base.get_admin().mine_blocks(1).await.unwrap();
            cluster.get_replica(WATCHER).watch_view().changed().await.unwrap();
        }
    })
    .await;
    let head = cluster.get_replica(WATCHER).get_view().header.clone();
    for index in [0, WATCHER] {
        cluster.stop_node(index).await;
    }
    (cluster, head)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_cannot_be_replayed_remains_readable_for_the_guard() {
    let (mut cluster, head) = stop_nodes_after_resumption().await;
    let directory = cluster.get_directory(WATCHER);
    fs::write(directory.join("snapshot"), "damaged").unwrap();
    cluster.start_node(WATCHER).await;
    let replica = cluster.get_replica(WATCHER);
    assert!(replica.get_view().header.segment_count < head.segment_count);
    assert_eq!(replica.get_stored_log().count_rollbacks().unwrap(), 0);

    let [path] = list_retained_logs(&directory).unwrap().try_into().unwrap();
    let genesis = Arc::new(cluster.ledger.genesis.clone());
    let archive = Archive::open(&cluster.archive, genesis.compute_network_id(), &directory, None);
    let copy =
        StoredLog::open_copy_of(&path, &cluster.get_directory(99), &archive.unwrap(), genesis);
    assert!(copy.unwrap().follows_log(head.log_root, head.segment_count).unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn each_damaged_log_is_retained_until_a_later_block_has_settled() {
    let mut cluster = Cluster::configure(Parameters::default(), 1).await;
    cluster.start_all().await;
    let receipts = cluster.execute_transfers(0, 1).await;
    let directory = cluster.get_directory(WATCHER);
    for _ in 0..2 {
        cluster.stop_node(WATCHER).await;
        fs::write(directory.join("log/keyspaces/0/current"), "damaged").unwrap();
        cluster.start_node(WATCHER).await;
        cluster.assert_proved(WATCHER, &receipts).await;
    }
    let count_retained = || list_retained_logs(&directory).unwrap().len();
    assert_eq!(count_retained(), 2);

    wait_for(async {
        while count_retained() > 0 {
            let header = cluster.execute_transfers(0, 1).await.remove(0).certified_header.header;
            let position = read_position(cluster.get_replica(0), &header);
            cluster.get_replica(WATCHER).set_settled_position(position);
        }
    })
    .await;
    cluster.assert_proved(WATCHER, &receipts).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_takeover_that_drops_blocks_counts_as_a_rollback() {
    let mut cluster = Cluster::configure(Parameters::default(), 1).await;
    cluster.start_node(0).await;
    cluster.execute_transfers(0, 1).await;
    apply_takeover(&cluster, 0, &[]).await;
    wait_until(|| cluster.get_replica(0).get_stored_log().count_rollbacks().unwrap() == 1).await;
}
