//! Restarts with an intact, a stale and an empty disk.

use std::fs;
use std::path::Path;
use std::time::Duration;

use commonware_codec::DecodeExt;
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types::Vote;
use commonware_cryptography::sha256::Digest;
use tovana_protocol::{Parameters, decode};

use crate::cluster::{Cluster, wait_for, wait_until};

pub fn copy_directory(source: &Path, destination: &Path) {
    fs::create_dir_all(destination).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        let target = destination.join(entry.file_name());
        if entry.file_type().unwrap().is_dir() {
            copy_directory(&entry.path(), &target);
        } else {
            fs::copy(entry.path(), target).unwrap();
        }
    }
}

/// Waits until the node at `observer` has seen `voter` vote to skip a view above its head.
async fn wait_for_open_vote(cluster: &Cluster, observer: usize, voter: usize) {
    let replica = cluster.get_replica(observer);
    let address = cluster.nodes[voter].actor.get_address();
    let index = replica.get_view().committee.get_operators().binary_search(&address).unwrap();
    let url =
        format!("{}/v1/sync/votes?committee_index={index}", cluster.peers.borrow()[observer].url);
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    loop {
        let report = client.get(&url).send().await.unwrap().bytes().await.unwrap();
        let (_, _, mut votes): (u64, Option<Vec<u8>>, Vec<Vec<u8>>) = decode(&report).unwrap();
        let vote = votes.pop().map(|bytes| Vote::<Scheme, Digest>::decode(bytes).unwrap());
        let floor = replica.get_view().header.view;
        if matches!(vote, Some(Vote::Nullify(vote)) if vote.round.view().get() > floor) {
            return;
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_whole_cluster_restarts_from_snapshots_and_keeps_every_receipt() {
    let mut cluster = Cluster::configure(Parameters::default(), 4).await;
    cluster.tuning.snapshot_interval_operations = 1;
    cluster.start_all().await;
    let mut receipts = Vec::new();
    for _ in 0..2 {
        receipts.extend(cluster.execute_transfers(0, 300).await.into_iter().step_by(60));
        wait_until(|| cluster.get_directory(0).join("snapshot").exists()).await;
        for index in 0..5 {
            cluster.stop_node(index).await;
        }
        fs::write(cluster.get_directory(1).join("snapshot"), b"damaged").unwrap();
        cluster.start_all().await;
    }
    receipts.extend(cluster.execute_transfers(1, 1).await);
    for index in 0..5 {
        cluster.assert_proved(index, &receipts).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_with_an_empty_disk_catches_up_and_votes_again() {
    let mut cluster = Cluster::start().await;
    let mut receipts = cluster.execute_transfers(0, 10).await;
    cluster.stop_node(3).await;
    fs::remove_dir_all(cluster.get_directory(3)).unwrap();
    receipts.extend(cluster.execute_transfers(0, 10).await);
    cluster.start_node(3).await;
    wait_until(|| cluster.get_replica(3).is_voting()).await;

    // Without operator 0, the quorum needs the recovered one.
    cluster.stop_node(0).await;
    receipts.extend(cluster.execute_transfers(3, 10).await);
    cluster.assert_proved(3, &receipts).await;
    assert_eq!(cluster.read_counter(1, "conflicting_votes"), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stale_operator_does_not_vote_in_a_view_where_it_already_did() {
    let mut cluster = Cluster::start().await;
    let (directory, backup) = (cluster.get_directory(3), cluster.get_directory(99));
    cluster.stop_node(3).await;
    copy_directory(&directory, &backup);
    cluster.start_node(3).await;
    wait_until(|| cluster.get_replica(3).is_voting()).await;
    let mut receipts = cluster.execute_transfers(3, 5).await;

    // With two operators down the view stays open, and operator 3 votes to skip it.
    cluster.stop_node(0).await;
    cluster.stop_node(1).await;
    wait_for(wait_for_open_vote(&cluster, 2, 3)).await;
    cluster.stop_node(3).await;
    fs::remove_dir_all(&directory).unwrap();
    fs::rename(&backup, &directory).unwrap();
    cluster.start_node(1).await;
    cluster.start_node(3).await;
    wait_until(|| cluster.read_counter(3, "withheld_resumptions") > 0).await;
    assert!(!cluster.get_replica(3).is_voting());
    assert!(!cluster.get_replica(3).is_synced());

    cluster.start_node(0).await;
    wait_until(|| cluster.get_replica(3).is_voting()).await;
    receipts.extend(cluster.execute_transfers(3, 5).await);
    cluster.assert_proved(3, &receipts).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_that_was_down_for_long_restores_a_lost_quorum() {
    let mut cluster = Cluster::start().await;
    cluster.stop_node(3).await;
    let mut receipts = cluster.execute_transfers(0, 5).await;
    let height = cluster.get_replica(0).get_view().header.height.0 + 20;
    wait_for(cluster.get_replica(0).wait_for_view(|view| view.header.height.0 > height)).await;
    cluster.stop_node(2).await;
    cluster.start_node(3).await;
    receipts.extend(cluster.execute_transfers(3, 5).await);
    cluster.assert_proved(3, &receipts).await;
}

/// The log is deleted, as if a power loss had dropped it.
#[tokio::test(flavor = "multi_thread")]
async fn a_sole_operator_commits_the_blocks_of_its_journal_again() {
    let mut cluster = Cluster::configure(Parameters::default(), 1).await;
    cluster.start_node(0).await;
    let receipts = cluster.execute_transfers(0, 6).await;
    cluster.stop_node(0).await;
    fs::remove_dir_all(cluster.get_directory(0).join("log")).unwrap();
    cluster.start_node(0).await;
    cluster.assert_proved(0, &receipts).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_task_keeps_the_state_from_which_a_node_started() {
    let mut cluster = Cluster::configure(Parameters::default(), 4).await;
    let mut first_views = Vec::new();
    for index in 0..5 {
        cluster.start_node(index).await;
        first_views.push(std::sync::Arc::downgrade(&cluster.get_replica(index).get_view()));
    }
    wait_until(|| (0..4).all(|index| cluster.get_replica(index).is_voting())).await;
    wait_until(|| first_views.iter().all(|view| view.strong_count() == 0)).await;
}
