//! Outages of every operator.

use std::collections::HashSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::routing::get;
use futures::future::BoxFuture;
use tokio::sync::{Semaphore, watch};
use tovana_api::{ErrorCode, HeaderQuery, HistoryQuery, route};
use tovana_client::NodeError;
use tovana_ledger::testkit::{Actor, STARTING_BALANCE};
use tovana_protocol::base::Checkpoint;
use tovana_protocol::{Header, Operation, Parameters, Receipt, encode};
use tovana_replica::{Block, Interceptor, Peer, View};

use crate::cluster::{Cluster, wait_for, wait_until};
use crate::custody::{hide_operators, start_server};
use crate::damage::assert_unavailable;
use crate::resumption::broadcast_checkpoint;

const WATCHER: usize = 4;
/// A watcher that is this far behind prefers its follower to the streams.
const LAG_BLOCKS: u64 = 70;
const PROPOSALS_PATH: &str = "/v1/sync/proposals";
const CERTIFICATES_PATH: &str = "/v1/sync/certificates";

/// Proposes no operation, and never finishes its verdict on a block that has one, or on any
/// later block.
struct SlowVerifier {
    started_verdicts: Semaphore,
    header: OnceLock<Header>,
}

impl Interceptor for SlowVerifier {
    fn admits(&self, _: &Operation) -> bool {
        false
    }

    fn edit_verdict(&self, block: &Block, is_valid: bool) -> BoxFuture<'static, bool> {
        // The test imports nothing before the outage, so only the transfer adds a segment.
        if block.get_header().segment_count == 0 && self.header.get().is_none() {
            return Box::pin(std::future::ready(is_valid));
        }
        if !block.list_segments().is_empty() {
            self.header.get_or_init(|| block.get_header().clone());
            self.started_verdicts.add_permits(1);
        }
        Box::pin(std::future::pending())
    }
}

/// Also returns the header of a block with a transfer, which only two operators vote to finalize.
pub async fn stall_transfer() -> (Cluster, Header) {
    let mut cluster = Cluster::configure(Parameters::default(), 4).await;
    let verifier =
        Arc::new(SlowVerifier { started_verdicts: Semaphore::new(0), header: OnceLock::new() });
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
    (cluster, verifier.header.get().unwrap().clone())
}

/// Anyone with a receipt can do this.
async fn finalize_checkpoint(cluster: &Cluster, header: &Header) {
    let mut quorum = cluster.ledger.quorum.clone();
    quorum.header = header.clone();
    let checkpoint = cluster.ledger.quorum.sign_checkpoint(0);
    let checkpoint = Checkpoint {
        certified_header: quorum.certify_header(header.view, header.parent_view),
        ..checkpoint
    };
    broadcast_checkpoint(cluster, checkpoint).await;
    cluster.base.get_admin().mine_blocks(Parameters::default().confirmations + 1).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn survivors_commit_a_block_whose_certificate_is_only_in_a_checkpoint() {
    let (mut cluster, header) = stall_transfer().await;
    for index in 2..5 {
        cluster.stop_node(index).await;
    }
    finalize_checkpoint(&cluster, &header).await;
    wait_for(cluster.get_replica(0).wait_for_view(|view| view.header == header)).await;
}

/// The watcher may have been unreachable, so only the operators' journals hold the block.
#[tokio::test(flavor = "multi_thread")]
async fn a_surviving_operator_commits_a_block_whose_certificate_a_client_posts() {
    let (mut cluster, header) = stall_transfer().await;
    for index in 2..5 {
        cluster.stop_node(index).await;
    }
    let mut quorum = cluster.ledger.quorum.clone();
    quorum.header = header.clone();
    let certified = quorum.certify_header(header.view, header.parent_view);
    let node = cluster.build_client([0]).get_nodes()[0].clone();
    wait_for(async {
        while node.call(&route::SUBMIT_CERTIFICATE, &[], &certified).await.is_err() {}
    })
    .await;
    assert_eq!(cluster.get_replica(0).get_view().header, header);
}

/// Forced exits may have taken the balances that these operators still see.
#[tokio::test(flavor = "multi_thread")]
async fn operators_that_restart_without_the_base_ledger_issue_no_receipt() {
    let mut cluster = Cluster::start().await;
    // A follower with no stored block would wait for the base ledger.
    cluster.base.get_admin().mine_blocks(Parameters::default().confirmations).await.unwrap();
    for index in 0..WATCHER {
        let has_imported = |view: &View| view.header.base_height > cluster.ledger.get_height();
        wait_for(cluster.get_replica(index).wait_for_view(has_imported)).await;
    }
    let silent_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    cluster.base_url = format!("http://{}", silent_listener.local_addr().unwrap());
    for index in 0..WATCHER {
        cluster.stop_node(index).await;
        cluster.start_node(index).await;
    }
    let replica = cluster.get_replica(3);
    wait_for(replica.wait_until_synced()).await;
    // Every operator leads a term by then.
    let last_height = replica.get_view().header.height.0 + 48;
    tokio::select! {
        result = replica.execute(cluster.sign_transfer(0, 1)) => assert!(result.is_err(), "the transfer has a receipt"),
        _ = wait_for(replica.wait_for_view(|view| view.header.height.0 >= last_height)) => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_that_half_had_certified_is_final_after_a_long_outage() {
    let outage_blocks = Parameters::default().availability_window / 8 + 10;
    let (mut cluster, _) = stall_transfer().await;
    for index in 0..5 {
        cluster.stop_node(index).await;
        cluster.nodes[index].interceptor = None;
    }
    cluster.base.get_admin().mine_blocks(outage_blocks).await.unwrap();
    cluster.start_all().await;
    let receipts = cluster.execute_transfers(2, 1).await;
    cluster.assert_proved(4, &receipts).await;
}

/// The watcher cannot tell this outage from a partition.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_with_an_old_head_denies_nothing_that_a_later_block_may_hold() {
    let mut cluster = Cluster::configure(Parameters::default(), 1).await;
    cluster.start_all().await;
    let receipts = cluster.execute_transfers(0, 1).await;
    cluster.assert_proved(1, &receipts).await;
    cluster.stop_node(0).await;
    let node = cluster.build_client([1]).get_nodes()[0].clone();
    let (id, sender) = (cluster.sign_transfer(1, 1).compute_id(), Actor::User(0).get_address());
    let error = wait_for(async {
        loop {
            match node.call(&route::GET_RECEIPT, &[&id], &()).await.unwrap_err() {
                NodeError::Refused(error) if error.code == ErrorCode::NotFound => {}
                error => return error,
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    });
    assert_unavailable(&error.await);

    let query = HistoryQuery { before: None, limit: None };
    assert_unavailable(&node.call(&route::LIST_HISTORY, &[&sender], &query).await.unwrap_err());
    let query = HistoryQuery { before: Some(1), limit: None };
    assert_eq!(node.call(&route::LIST_HISTORY, &[&sender], &query).await.unwrap().entries.len(), 1);
    let unaffordable = cluster.sign_transfer(1, 2 * STARTING_BALANCE.0);
    assert_unavailable(&node.call(&route::SUBMIT_OPERATION, &[], &unaffordable).await.unwrap_err());
    let head_ms = cluster.get_replica(1).get_view().header.timestamp_ms;
    let find_header =
        async |before_ms| node.call(&route::FIND_HEADER, &[], &HeaderQuery { before_ms }).await;
    assert_unavailable(&find_header(Some(head_ms + 1)).await.unwrap_err());
    assert_unavailable(&find_header(None).await.unwrap_err());
    assert!(find_header(Some(head_ms)).await.unwrap().is_some());
    assert_eq!(node.call(&route::GET_ACCOUNT, &[&sender], &()).await.unwrap().nonce, 1);
    node.call(&route::GET_RECEIPT, &[&receipts[0].operation.compute_id()], &()).await.unwrap();
}

/// Forwards only the streams at `paths` of the node at `url`. Returns its own URL.
async fn start_stream_proxy(url: &str, paths: &[&str], subscriptions: Arc<Semaphore>) -> String {
    let mut router = Router::new();
    for path in paths {
        let (url, subscriptions) = (format!("{url}{path}"), Arc::clone(&subscriptions));
        let forward = async move || {
            let client = reqwest::Client::builder().no_proxy().build().unwrap();
            let Ok(response) = client.get(url).send().await else { return Body::empty() };
            subscriptions.add_permits(1);
            Body::from_stream(response.bytes_stream())
        };
        router = router.route(path, get(forward));
    }
    start_server(router).await
}

/// Returns a cluster whose watcher gets only the streams at `paths`, and the operators' peer directory.
async fn start_without_follower(paths: &[&str]) -> (Cluster, watch::Sender<Vec<Peer>>) {
    let mut cluster = Cluster::configure(Parameters::default(), 4).await;
    for index in 0..WATCHER {
        cluster.start_node(index).await;
    }
    let (mut proxies, subscriptions) =
        (cluster.peers.borrow().clone(), Arc::new(Semaphore::new(0)));
    for peer in &mut proxies {
        peer.url = start_stream_proxy(&peer.url, paths, Arc::clone(&subscriptions)).await;
    }
    // This operator leads every fourth term, and withholds all blocks from the watcher.
    proxies[3].url += "/absent";
    // With no follower to catch up through, the watcher must use the streams at any lag.
    if paths.contains(&CERTIFICATES_PATH) {
        wait_for(cluster.get_replica(0).wait_for_view(|view| view.header.height.0 > LAG_BLOCKS))
            .await;
    }
    let directory = std::mem::replace(&mut cluster.peers, watch::Sender::new(proxies));
    cluster.start_node(WATCHER).await;
    wait_for(subscriptions.acquire_many(3 * paths.len() as u32)).await.unwrap().forget();
    (cluster, directory)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_commits_blocks_from_the_streams_of_shards_and_certificates() {
    let (cluster, _directory) = start_without_follower(&[PROPOSALS_PATH, CERTIFICATES_PATH]).await;
    let (client, watcher) = (cluster.build_client(0..WATCHER), cluster.get_replica(WATCHER));
    for nonce in 0..20 {
        let receipt = client.submit(&cluster.sign_transfer(nonce, 1)).await.unwrap();
        let height = receipt.certified_header.header.height;
        wait_for(watcher.wait_for_view(|view| view.header.height >= height)).await;
    }
}

/// The watcher gets the streams late, and no operator is left to follow.
#[tokio::test(flavor = "multi_thread")]
async fn a_lagging_watcher_commits_the_last_certificate_that_the_operators_streamed() {
    let mut cluster = Cluster::configure(Parameters::default(), 1).await;
    cluster.start_node(0).await;
    let (url, client) = (
        cluster.peers.borrow()[0].url.clone(),
        reqwest::Client::builder().no_proxy().build().unwrap(),
    );
    let mut feed = client.get(format!("{url}{PROPOSALS_PATH}")).send().await.unwrap();
    let (receipt, mut shards) = (cluster.execute_transfers(0, 1).await.remove(0), Vec::new());
    let last_height = receipt.certified_header.header.height.0 + LAG_BLOCKS;
    let view = cluster.get_replica(0).wait_for_view(|view| view.header.height.0 >= last_height);
    let read_until = async |shards: &mut Vec<u8>, feed: &mut reqwest::Response, digest: &[u8]| {
        while memchr::memmem::find_iter(shards, digest).count() < 2 {
            shards.extend(feed.chunk().await.unwrap().unwrap());
        }
    };
    let certified = tokio::select! {
        view = wait_for(view) => view.certified.clone().unwrap(),
        () = read_until(&mut shards, &mut feed, &[u8::MAX; 32]) => unreachable!(),
    };
    wait_for(read_until(&mut shards, &mut feed, &certified.header.compute_digest().0)).await;
    cluster.stop_node(0).await;

    let certificate = encode(&encode(&certified));
    let router = (Router::new().route(PROPOSALS_PATH, get(async || shards)))
        .route(CERTIFICATES_PATH, get(async || certificate));
    let url = start_server(router).await;
    cluster.peers.send_modify(|peers| peers[0].url = url);
    cluster.start_node(1).await;
    wait_for(cluster.get_replica(1).wait_for_view(|view| view.header == certified.header)).await;
}

/// The operators cannot reach each other's statements, so only the watcher can give custody.
#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_has_the_block_of_a_receipt_that_a_plain_http_client_holds() {
    let (cluster, directory) = start_without_follower(&[PROPOSALS_PATH, CERTIFICATES_PATH]).await;
    for index in 0..WATCHER {
        wait_until(|| cluster.get_replica(index).is_voting()).await;
    }
    hide_operators(&directory);
    wait_for(cluster.get_replica(0).wait_until_synced()).await;
    let node = cluster.build_client([0]).get_nodes()[0].clone();
    let http_client = reqwest::Client::builder().no_proxy().build().unwrap();
    let (sender, api_url) = (Actor::User(0).get_address(), &node.get_entry().api_url);
    let fetch_receipt = async |route_index, nonce| {
        let transfer = cluster.sign_transfer(nonce, 1);
        let id = transfer.compute_id();
        if (2..5).contains(&route_index) {
            cluster.execute_transfers(0, 1).await;
        }
        match route_index {
            0 => drop(node.call(&route::SUBMIT_OPERATION, &[], &transfer).await.unwrap()),
            1 => {
                let request = http_client.post(format!("{api_url}{}", route::SUBMIT_BATCH_PATH));
                let response = request.body(encode(&vec![encode(&transfer)])).send().await;
                response.unwrap().bytes().await.unwrap();
            }
            2 => drop(node.call(&route::GET_RECEIPT, &[&id], &()).await.unwrap()),
            3 => drop(node.call(&route::GET_STATE_PROOF, &[&id], &()).await.unwrap()),
            // This SDK client does not know the watcher.
            5 => drop(cluster.build_client([0]).submit(&transfer).await.unwrap()),
            _ => drop(
                node.call(&route::GET_RECEIPT_BY_NONCE, &[&sender, &nonce], &()).await.unwrap(),
            ),
        }
    };
    for (nonce, route_index) in (0..).zip((0..6).cycle().take(18)) {
        fetch_receipt(route_index, nonce).await;
        let watcher = cluster.get_replica(WATCHER);
        let receipt = watcher.get_receipt(cluster.sign_transfer(nonce, 1).compute_id()).await;
        let receipt = receipt.unwrap().expect("the watcher lacks the block of the receipt");
        assert!(watcher.count_durable_segments() > receipt.proof.segment_proof.leaf_index);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_syncs_a_block_before_it_confirms_the_certificate() {
    let mut cluster = Cluster::configure(Parameters::default(), 1).await;
    cluster.start_all().await;
    let watcher = cluster.build_client([1]).get_nodes()[0].clone();
    for _ in 0..5 {
        let certified = cluster.execute_transfers(0, 1).await.remove(0).certified_header;
        let Header { height, segment_count, .. } = certified.header;
        wait_for(cluster.get_replica(1).wait_for_view(|view| view.header.height >= height)).await;
        watcher.call(&route::SUBMIT_CERTIFICATE, &[], &certified).await.unwrap();
        assert!(cluster.get_replica(1).count_durable_segments() >= segment_count);
    }
}

/// Returns a cluster with no operator left, whose watcher has only the shards of the receipts' blocks.
async fn stop_operators_after_receipts() -> (Cluster, Vec<Receipt>) {
    let (mut cluster, _directory) = start_without_follower(&[PROPOSALS_PATH]).await;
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
    (cluster, receipts)
}

#[tokio::test(flavor = "multi_thread")]
async fn watcher_commits_blocks_whose_certificate_is_only_in_a_checkpoint() {
    let (cluster, receipts) = stop_operators_after_receipts().await;
    let header = &receipts[receipts.len() - 1].certified_header.header;
    finalize_checkpoint(&cluster, header).await;
    wait_for(cluster.get_replica(WATCHER).wait_for_view(|view| view.header == *header)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_last_receipt_lets_a_watcher_commit_blocks_that_no_operator_served() {
    let (cluster, receipts) = stop_operators_after_receipts().await;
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

#[tokio::test(flavor = "multi_thread")]
async fn watcher_commits_a_checkpointed_block_whose_shards_arrive_after_its_scan() {
    let mut cluster = Cluster::configure(Parameters::default(), 1).await;
    cluster.start_node(0).await;
    let url = format!("{}{PROPOSALS_PATH}", cluster.peers.borrow()[0].url);
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let (mut feed, mut frames) = (client.get(url).send().await.unwrap(), Vec::new());
    let header = cluster.execute_transfers(0, 1).await.remove(0).certified_header.header;
    // The next block's frame names it too, so its own frame is then complete.
    while memchr::memmem::find_iter(&frames, &header.compute_digest().0).count() < 2 {
        frames.extend(feed.chunk().await.unwrap().unwrap());
    }
    cluster.stop_node(0).await;
    finalize_checkpoint(&cluster, &header).await;
    cluster.start_node(1).await;
    // The scan starts after a stall of 2 s.
    tokio::time::sleep(Duration::from_secs(4)).await;

    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(
        axum::serve(listener, Router::new().route(PROPOSALS_PATH, get(async || frames)))
            .into_future(),
    );
    cluster.peers.send_modify(|peers| peers[0].url = url);
    wait_for(cluster.get_replica(1).wait_for_view(|view| view.header == header)).await;
}
