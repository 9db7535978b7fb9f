//! Logs that a colluding or retired quorum certifies beside the true one.

use tovana_ledger::Queries;
use tovana_ledger::schedule::LogPosition;
use tovana_ledger::testkit::{Actor, STARTING_BALANCE};
use tovana_protocol::{
    FormatVersion, Header, Parameters, Segment, SideHeight, StateCommitment, encode, merkle,
};
use tovana_replica::SubmitError;

use crate::cluster::{Cluster, fail_as_expected, wait_for, wait_until};
use crate::mock_peer::{MockPeer, certify_log};

/// Returns a log of one transfer in each segment.
fn build_log(cluster: &Cluster, amounts: &[u64]) -> Vec<Segment> {
    let transfers = (0..).zip(amounts).map(|(nonce, amount)| cluster.sign_transfer(nonce, *amount));
    transfers.map(|transfer| Segment::Operations(vec![encode(&transfer)])).collect()
}

fn accumulate_log(log: &[Segment]) -> merkle::Accumulator {
    let mut accumulator = merkle::Accumulator::default();
    log.iter().for_each(|segment| accumulator.append(segment.compute_digest()));
    accumulator
}

fn list_stored_segments(cluster: &Cluster, index: usize) -> Vec<Segment> {
    (0..).map_while(|offset| cluster.get_replica(index).get_segment(offset).unwrap()).collect()
}

/// Serves the snapshot after the first `segment_count` segments of `log`, and the rest of it.
fn serve_snapshot(cluster: &Cluster, peer: &MockPeer, log: &[Segment], segment_count: usize) {
    let (prefix, mut ledger) = (&log[..segment_count], cluster.ledger.clone());
    prefix.iter().for_each(|segment| ledger.execute_segment(segment.clone()).unwrap());
    let record = certify_log(cluster, log, |_, parent| {
        *parent = StateCommitment {
            tree_root: ledger.state.compute_root(),
            log_root: accumulate_log(prefix).compute_root(),
            segment_count: segment_count as u64,
        };
    });
    let byte_count = prefix.iter().map(Segment::count_bytes).sum::<usize>() as u64;
    let log_state = (accumulate_log(prefix), byte_count, segment_count as u64);
    let mut snapshot = peer.snapshot.lock();
    *snapshot = encode(&(FormatVersion::V1, &record, log_state));
    ledger.state.write_snapshot(&mut *snapshot).unwrap();
    peer.serve_commit(segment_count, &record, log);
}

#[tokio::test(flavor = "multi_thread")]
async fn backfill_accepts_only_the_segments_under_the_snapshot() {
    let mut cluster = Cluster::configure(Parameters::default(), 4).await;
    let log = build_log(&cluster, &[1; 9]);
    let peer = MockPeer::start(&cluster, log.clone()).await;
    serve_snapshot(&cluster, &peer, &log, 4);
    cluster.start_node(3).await;
    wait_until(|| cluster.read_counter(3, "installed_snapshots") == 1).await;

    // The forks end before, at and after the end of the gap.
    for segment_count in [2, 4, 6] {
        let fork = build_log(&cluster, &vec![7; segment_count]);
        peer.serve_commit(0, &certify_log(&cluster, &fork, |_, _| {}), &fork);
        let is_stored = || !list_stored_segments(&cluster, 3).is_empty();
        wait_until(|| peer.count_requests(0) > 1 || is_stored()).await;
        assert!(!is_stored(), "a fork of {segment_count} segments is stored");
    }
    peer.serve_commit(0, &certify_log(&cluster, &log[..4], |_, _| {}), &log[..4]);
    wait_until(|| list_stored_segments(&cluster, 3) == log).await;
}

pub fn settle_log(cluster: &Cluster, index: usize, log: &[Segment]) {
    let Header { height, byte_count, next_committee, .. } =
        certify_log(cluster, log, |_, _| {}).0.header;
    cluster.get_replica(index).set_settled_position(LogPosition {
        log: accumulate_log(log),
        weight: byte_count,
        side_height: height,
        next_committee,
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_on_a_fork_returns_to_the_settled_log() {
    // An operator or a watcher, on a fork that is longer, shorter, or differs only in its height.
    let cases: [(usize, &[u64], u64); 4] =
        [(0, &[7; 8], 10), (4, &[7; 8], 10), (4, &[7], 3), (4, &[], 1_000)];
    for (index, amounts, height) in cases {
        let mut cluster = Cluster::configure(Parameters::default(), 4).await;
        let log = build_log(&cluster, &[1; 6]);
        let fork = build_log(&cluster, &[&[1, 1], amounts].concat());
        let peer = MockPeer::start(&cluster, log.clone()).await;
        peer.serve_commit(0, &certify_log(&cluster, &log[..2], |_, _| {}), &log[..2]);
        let record = certify_log(&cluster, &fork, |header, _| header.height = SideHeight(height));
        peer.serve_commit(2, &record, &fork);
        cluster.start_node(index).await;
        settle_log(&cluster, index, &log[..2]);
        let replica = cluster.get_replica(index);
        wait_for(replica.wait_for_view(|view| view.header.height.0 == height)).await;
        // This makes the index cover the fork.
        let true_id = cluster.sign_transfer(2, 1).compute_id();
        assert_eq!(replica.get_receipt(true_id).await.unwrap(), None);

        settle_log(&cluster, index, &log);
        wait_until(|| cluster.read_counter(index, "rollbacks") > 0).await;
        let request_count = peer.count_requests(2);
        wait_until(|| peer.count_requests(2) > request_count + 2).await;
        peer.serve_commit(2, &certify_log(&cluster, &log, |_, _| {}), &log);
        wait_until(|| list_stored_segments(&cluster, index) == log).await;
        assert_eq!(cluster.read_counter(index, "rollbacks"), 1);

        cluster.stop_node(index).await;
        cluster.start_node(index).await;
        let replica = cluster.get_replica(index);
        let balance = replica.get_view().state.get_account(&Actor::User(1).get_address()).balance;
        assert_eq!(balance.0, STARTING_BALANCE.0 + 6);
        let receipt = replica.get_receipt(true_id).await.unwrap().unwrap();
        let committee = cluster.ledger.genesis.get_committee();
        receipt.verify(&cluster.ledger.config.network_id, &committee).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_with_a_gap_and_no_snapshot_is_downloaded_again() {
    let mut cluster = Cluster::configure(Parameters::default(), 4).await;
    let log = build_log(&cluster, &[1; 9]);
    let peer = MockPeer::start(&cluster, log.clone()).await;
    serve_snapshot(&cluster, &peer, &log, 4);
    cluster.start_node(3).await;
    wait_for(cluster.get_replica(3).wait_for_view(|view| view.header.segment_count == 9)).await;
    cluster.stop_node(3).await;
    std::fs::write(cluster.get_directory(3).join("snapshot"), b"damaged").unwrap();
    peer.serve_commit(0, &certify_log(&cluster, &log[..4], |_, _| {}), &log[..4]);
    cluster.start_node(3).await;
    wait_until(|| list_stored_segments(&cluster, 3) == log).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_passes_over_certified_blocks_that_it_cannot_follow() {
    let parameters = Parameters { max_availability_delay: 0, ..Parameters::default() };
    let mut cluster = Cluster::configure(Parameters::default(), 1).await;
    // No valid genesis has a limit on unsettled data that is small enough for a test.
    cluster.ledger.genesis.parameters = parameters;
    let peer = MockPeer::start(&cluster, Vec::new()).await;
    cluster.start_node(1).await;
    let small = vec![Segment::Operations(vec![vec![0; 100]])];
    let oversized = vec![Segment::Operations(vec![vec![0; 16_000]; 7]); 100];
    let heights = (1..100).map(|offset| cluster.ledger.get_height().add_blocks(offset));
    let future_imports = heights.map(Segment::Import).collect();
    for (log, height) in [(oversized, 1), (future_imports, 1), (small.clone(), u64::MAX)] {
        let record = certify_log(&cluster, &log, |header, _| header.height = SideHeight(height));
        peer.serve_commit(0, &record, &log);
        wait_until(|| peer.count_requests(0) > 1).await;
    }
    peer.serve_commit(0, &certify_log(&cluster, &small, |_, _| {}), &small);
    wait_until(|| list_stored_segments(&cluster, 1) == small).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_leaves_its_own_fork_once_a_peer_follows_the_settled_log() {
    let mut cluster = Cluster::configure(Parameters::default(), 1).await;
    cluster.start_node(0).await;
    let receipts = cluster.execute_transfers(0, 1).await;
    let (replica, log) = (cluster.get_replica(0), build_log(&cluster, &[7]));
    replica.wait_for_custody(&receipts[0]).await.unwrap();
    settle_log(&cluster, 0, &log);
    wait_until(|| cluster.read_metric(0, "is_forked") == 1).await;
    let error = replica.submit(cluster.sign_transfer(1, 1)).await.unwrap_err();
    assert!(matches!(error, SubmitError::ReceiptsSuspended(_)) && !replica.is_current());
    cluster.assert_proved(0, &receipts).await;

    let peer = MockPeer::start(&cluster, log.clone()).await;
    wait_until(|| cluster.read_counter(0, "rollbacks") > 0).await;
    // Long enough for the engine to resume from its journal.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    peer.serve_commit(0, &certify_log(&cluster, &log, |_, _| {}), &log);
    wait_until(|| list_stored_segments(&cluster, 0) == log).await;
    assert_eq!(cluster.read_counter(0, "rollbacks"), 1);
}

/// Only a faulty quorum certifies such a commit.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the watcher cannot download the commit")]
async fn a_watcher_downloads_a_commit_of_over_256_mib() {
    let mut cluster = Cluster::configure(Parameters::default(), 1).await;
    let log = vec![Segment::Operations(vec![vec![0; 8_192]; 4]); 8_192];
    let peer = MockPeer::start(&cluster, Vec::new()).await;
    peer.serve_commit(0, &certify_log(&cluster, &log, |_, _| {}), &log);
    drop(log);
    cluster.start_node(1).await;
    let has_commit = || cluster.get_replica(1).get_view().header.segment_count > 0;
    wait_until(|| has_commit() || peer.count_requests(0) > 2).await;
    if !has_commit() {
        fail_as_expected("the watcher cannot download the commit");
    }
}
