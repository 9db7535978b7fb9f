//! Logs that a colluding or retired quorum certifies beside the true one.

use tovana_protocol::{FormatVersion, Parameters, Segment, StateCommitment, encode, merkle};

use crate::cluster::{Cluster, wait_until};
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
