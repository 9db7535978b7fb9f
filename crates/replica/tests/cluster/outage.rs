//! Outages of every operator.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::routing::get;
use futures::future::BoxFuture;
use tokio::sync::{Semaphore, watch};
use tovana_api::route;
use tovana_protocol::{Operation, Parameters};
use tovana_replica::{Block, Interceptor};

use crate::cluster::{Cluster, wait_for, wait_until};

/// Proposes no operation, and never finishes its verdict on a block that has one, or on its
/// descendants.
struct SlowVerifier {
    started_verdicts: Semaphore,
}

impl Interceptor for SlowVerifier {
    fn admits(&self, _: &Operation) -> bool {
        false
    }

    fn edit_verdict(&self, block: &Block, is_valid: bool) -> BoxFuture<'static, bool> {
        // The test imports nothing before the outage, so only the transfer adds a segment.
        if block.get_header().segment_count == 0 {
            return Box::pin(std::future::ready(is_valid));
        }
        self.started_verdicts.add_permits(block.list_segments().len());
        Box::pin(std::future::pending())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_that_half_had_certified_is_final_after_a_long_outage() {
    let parameters = Parameters::default();
    let outage_blocks = parameters.availability_window / 8 + 10;
    let mut cluster = Cluster::configure(parameters, 4).await;
    let verifier = Arc::new(SlowVerifier { started_verdicts: Semaphore::new(0) });
    for index in 2..4 {
        cluster.nodes[index].interceptor = Some(verifier.clone());
    }
    cluster.start_all().await;
    let (replica, transfer) = (cluster.get_replica(0).clone(), cluster.sign_transfer(0, 1));
    let submission = tokio::spawn(async move { replica.execute(transfer).await });
    wait_for(verifier.started_verdicts.acquire_many(2)).await.unwrap().forget();
    // Operators 0 and 1 now vote to finalize, after which they may not vote to skip the block.
    tokio::time::sleep(Duration::from_millis(500)).await;
    submission.abort();
    submission.await.unwrap_err();

    for index in 0..5 {
        cluster.stop_node(index).await;
        cluster.nodes[index].interceptor = None;
    }
    cluster.base.get_admin().mine_blocks(outage_blocks).await.unwrap();
    cluster.start_all().await;
    let receipts = cluster.execute_transfers(2, 1).await;
    cluster.assert_proved(4, &receipts).await;
}

/// Forwards only the proposals of the node at `url`. Returns its own URL.
async fn start_proposal_proxy(url: &str, subscriptions: Arc<Semaphore>) -> String {
    const PATH: &str = "/v1/sync/proposals";
    let url = format!("{url}{PATH}");
    let forward = async move || {
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let Ok(response) = client.get(url).send().await else { return Body::empty() };
        subscriptions.add_permits(1);
        Body::from_stream(response.bytes_stream())
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let own_url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, Router::new().route(PATH, get(forward))).into_future());
    own_url
}

#[tokio::test(flavor = "multi_thread")]
async fn the_last_receipt_lets_a_watcher_commit_blocks_that_no_operator_served() {
    const WATCHER: usize = 4;
    let mut cluster = Cluster::configure(Parameters::default(), 4).await;
    for index in 0..WATCHER {
        cluster.start_node(index).await;
    }
    let (mut proxies, subscriptions) =
        (cluster.peers.borrow().clone(), Arc::new(Semaphore::new(0)));
    for peer in &mut proxies {
        peer.url = start_proposal_proxy(&peer.url, Arc::clone(&subscriptions)).await;
    }
    // This operator leads every fourth term, and withholds all blocks from the watcher.
    proxies[3].url += "/absent";
    let _directory = std::mem::replace(&mut cluster.peers, watch::Sender::new(proxies));
    cluster.start_node(WATCHER).await;
    wait_for(subscriptions.acquire_many(3)).await.unwrap().forget();
    let mut receipts = Vec::new();
    let mut leaders = HashSet::new();
    while receipts.len() < 60 || leaders.len() < WATCHER {
        receipts.extend(cluster.execute_transfers(0, 3).await);
        leaders.extend(receipts.last().map(|receipt| receipt.certified_header.header.leader));
    }
    for index in 0..WATCHER {
        cluster.stop_node(index).await;
    }
    wait_until(|| cluster.get_directory(WATCHER).join("proposals").exists()).await;
    cluster.stop_node(WATCHER).await;
    cluster.start_node(WATCHER).await;
    let (client, watcher) = (cluster.build_client([WATCHER]), cluster.get_replica(WATCHER));
    let submit =
        async |header| client.get_nodes()[0].call(&route::SUBMIT_CERTIFICATE, &[], header).await;

    let last = &receipts[receipts.len() - 1].certified_header;
    let mut forged = last.clone();
    forged.certificate.votes[0].1.0[0] ^= 1;
    submit(&forged).await.unwrap_err();
    assert_eq!(watcher.get_view().header.segment_count, 0);
    for header in [&receipts[9].certified_header, last, &receipts[0].certified_header] {
        submit(header).await.unwrap();
    }
    for receipt in &receipts {
        assert!(watcher.get_receipt(receipt.operation.compute_id()).await.unwrap().is_some());
    }
}
