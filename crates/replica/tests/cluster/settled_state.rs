//! A replica continues from the settled ledger of its own guard, and downloads the log afterwards.

use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use axum::Router;
use axum::body::Body;
use axum::http::{StatusCode, Uri};
use tovana_api::route;
use tovana_ledger::Queries;
use tovana_ledger::schedule::{LogPosition, TakeoverRecord, build_takeover_state, weigh_log};
use tovana_ledger::testkit::Actor;
use tovana_protocol::base::Takeover;
use tovana_protocol::{Header, Parameters, SideHeight, merkle};
use tovana_replica::{Replica, SettledState};
use tovana_state::Tree;

use crate::cluster::{Cluster, wait_for, wait_until};
use crate::custody::start_server;

const WATCHER: usize = 4;
const EPOCH: u64 = 360;

pub fn read_position(replica: &Replica, header: &Header) -> LogPosition {
    let mut log = merkle::Accumulator::default();
    for index in 0..header.segment_count {
        log.append(replica.get_segment(index).unwrap().unwrap().compute_digest());
    }
    let (side_height, next_committee) = (header.height, header.next_committee);
    LogPosition { log, weight: weigh_log(header), side_height, next_committee }
}

/// The settled ledger is `takeover_state` at the takeover, and `state` at any later height.
fn set_settlement(replica: &Replica, record: &TakeoverRecord, takeover_state: &Tree, state: &Tree) {
    let (states, takeover_height) = ([state.clone(), takeover_state.clone()], record.height);
    replica.set_settled_ledger(Arc::new(move |height| {
        Box::pin(ready(states[usize::from(height == takeover_height)].clone()))
    }));
    replica.set_takeovers(vec![record.clone()]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_jumps_past_a_takeover_to_its_settled_ledger_and_backfills_the_log() {
    let mut cluster = Cluster::configure(Parameters::default(), 4).await;
    cluster.tuning.snapshot_interval_operations = 1;
    for index in 0..WATCHER {
        cluster.start_node(index).await;
    }
    let mut receipts = cluster.execute_transfers(0, 3).await;
    let before = cluster.get_replica(0).get_view();
    let Header { log_root, segment_count, .. } = before.header;
    let header = Header {
        height: SideHeight(EPOCH << 24),
        epoch: EPOCH,
        segment_count,
        byte_count: before.header.byte_count,
        log_root,
        parent_state_root: build_takeover_state(log_root, segment_count).compute_root(),
        ..Header::from_genesis(&cluster.ledger.genesis)
    };
    let takeover = Takeover::new(header, before.state.get_committee());
    let record = TakeoverRecord { height: cluster.ledger.get_height().next(), takeover };
    for replica in (0..WATCHER).map(|index| cluster.get_replica(index)) {
        wait_for(replica.wait_for_view(|view| view.header.segment_count >= segment_count)).await;
        set_settlement(replica, &record, &before.state, &before.state);
    }
    wait_for(cluster.get_replica(0).wait_for_view(|view| view.epoch > EPOCH)).await;
    receipts.extend(cluster.execute_transfers(0, 3).await);
    let settled = cluster.get_replica(0).get_view();
    let position = read_position(cluster.get_replica(0), &settled.header);
    receipts.extend(cluster.execute_transfers(0, 1).await);

    // By itself, the watcher stops at the takeover.
    cluster.start_node(WATCHER).await;
    let watcher = cluster.get_replica(WATCHER);
    let (height, ledger_root) = (record.height.next(), settled.state.compute_root());
    watcher.set_settled_position(position.clone());
    watcher.offer_settled_state(SettledState { height, ledger_root, position });
    set_settlement(watcher, &record, &before.state, &settled.state);
    let view = wait_for(watcher.wait_for_view(|view| view.epoch > EPOCH)).await;
    assert_eq!(cluster.read_counter(WATCHER, "installed_snapshots"), 1);
    assert!(view.state.get_account(&Actor::User(0).get_address()).nonce >= 6);
    drop((view, before, settled));

    wait_until(|| watcher.has_valid_signatures(segment_count).unwrap()).await;
    wait_until(|| {
        watcher.has_valid_signatures(receipts[5].proof.segment_proof.leaf_index).unwrap()
    })
    .await;
    cluster.assert_proved(WATCHER, &receipts).await;
    cluster.stop_node(WATCHER).await;
    cluster.start_node(WATCHER).await;
    receipts.extend(cluster.execute_transfers(0, 1).await);
    cluster.assert_proved(WATCHER, &receipts).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_that_has_jumped_counts_the_operations_of_the_whole_log() {
    let mut cluster = Cluster::configure(Parameters::default(), 1).await;
    cluster.tuning.snapshot_interval_operations = 1;
    cluster.start_node(0).await;
    cluster.execute_transfers(0, 3).await;
    let settled = cluster.get_replica(0).get_view();
    let position = read_position(cluster.get_replica(0), &settled.header);
    let mut receipts = cluster.execute_transfers(0, 1).await;

    // The watcher gets no block from genesis on until it has jumped.
    let directory = std::mem::take(&mut cluster.peers);
    cluster.start_node(1).await;
    let (watcher, state) = (cluster.get_replica(1), settled.state.clone());
    let (height, ledger_root) = (cluster.ledger.get_height(), state.compute_root());
    watcher.set_settled_ledger(Arc::new(move |_| Box::pin(ready(state.clone()))));
    watcher.offer_settled_state(SettledState { height, ledger_root, position });
    let (mut peers, url) = (directory.borrow().clone(), directory.borrow()[0].url.clone());
    let has_jumped = Arc::new(AtomicBool::new(false));
    let serves_old_blocks = Arc::clone(&has_jumped);
    let forward = async move |uri: Uri| {
        let is_first_page =
            uri.path().ends_with("commits") && uri.query().unwrap().contains("height=0&");
        if is_first_page && !serves_old_blocks.load(Ordering::Relaxed) {
            return Err(StatusCode::SERVICE_UNAVAILABLE);
        }
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let response = client.get(format!("{url}{uri}")).send().await;
        Ok(Body::from_stream(response.map_err(|_| StatusCode::BAD_GATEWAY)?.bytes_stream()))
    };
    peers[0].url = start_server(Router::new().fallback(forward)).await;
    cluster.peers.send_replace(peers);
    wait_until(|| cluster.read_counter(1, "installed_snapshots") == 1).await;
    has_jumped.store(true, Ordering::Relaxed);
    wait_until(|| watcher.has_valid_signatures(0).unwrap()).await;

    for expected_count in [5, 6] {
        receipts.extend(cluster.execute_transfers(0, 1).await);
        cluster.assert_proved(1, &receipts).await;
        let node = cluster.build_client([1]).get_nodes()[0].clone();
        let status = node.call(&route::GET_STATUS, &[], &()).await.unwrap();
        assert_eq!(status.operation_count, expected_count);
        cluster.stop_node(1).await;
        cluster.start_node(1).await;
    }
}
