//! A watcher that receives the operators' streams, and can commit nothing until they are gone.

use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::http::Uri;
use axum::routing::get;
use tokio::sync::{Semaphore, watch};
use tovana_protocol::Parameters;

use crate::cluster::{Cluster, wait_for, wait_until};
use crate::custody::start_server;

const WATCHER: usize = 4;
/// The memory of a watcher holds 1,024 blocks.
const LAG_BLOCKS: u64 = 2_200;

/// Forwards only the streams of the node at `url`, and reports when a feed of shards has begun.
async fn start_proxy(url: String, feeds: Arc<Semaphore>) -> String {
    let forward = async move |uri: Uri| {
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let Ok(response) = client.get(format!("{url}{}", uri.path())).send().await else {
            return Body::empty();
        };
        feeds.add_permits(usize::from(uri.path().ends_with("proposals")));
        Body::from_stream(response.bytes_stream())
    };
    let router = Router::new().route("/v1/sync/proposals", get(forward.clone()));
    start_server(router.route("/v1/sync/certificates", get(forward))).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_that_lags_beyond_its_memory_keeps_every_block_through_a_restart() {
    let mut cluster = Cluster::configure(Parameters::default(), 4).await;
    (cluster.tuning.block_interval_ms, cluster.tuning.idle_interval_ms) = (1, 1);
    cluster.start_all().await;
    cluster.assert_proved(WATCHER, &cluster.execute_transfers(0, 1).await).await;
    cluster.stop_node(WATCHER).await;
    let (mut proxies, feeds) = (cluster.peers.borrow().clone(), Arc::new(Semaphore::new(0)));
    for peer in &mut proxies {
        peer.url = start_proxy(peer.url.clone(), Arc::clone(&feeds)).await;
    }
    let _directory = std::mem::replace(&mut cluster.peers, watch::Sender::new(proxies));
    // The watcher cannot execute an import while it lacks the base block.
    let silent_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let base_url = std::mem::replace(
        &mut cluster.base_url,
        format!("http://{}", silent_listener.local_addr().unwrap()),
    );
    cluster.start_node(WATCHER).await;
    wait_for(feeds.acquire_many(WATCHER as u32)).await.unwrap().forget();
    cluster.base.get_admin().mine_blocks(Parameters::default().confirmations + 1).await.unwrap();

    let get_height =
        |cluster: &Cluster, index| cluster.get_replica(index).get_view().header.height.0;
    let mut receipts = Vec::new();
    while get_height(&cluster, 0) < get_height(&cluster, WATCHER) + LAG_BLOCKS {
        receipts.extend(cluster.execute_transfers(0, 1).await);
        let height = get_height(&cluster, 0) + 100;
        wait_until(|| get_height(&cluster, 0) >= height).await;
        assert!(receipts.len() < 100, "the watcher does not lag");
    }
    for index in 0..=WATCHER {
        cluster.stop_node(index).await;
    }

    cluster.base_url = base_url;
    cluster.start_node(WATCHER).await;
    cluster.assert_proved(WATCHER, &receipts).await;
    let spill_directory = cluster.get_directory(WATCHER).join("proposals.spill");
    wait_until(|| spill_directory.read_dir().unwrap().count() == 0).await;
}
