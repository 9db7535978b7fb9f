//! An operator whose downloads are slow does not take its own lag for a stalled chain.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::http::Uri;
use axum::routing::get;
use tokio::sync::{Semaphore, watch};
use tovana_protocol::Parameters;

use crate::cluster::{Cluster, wait_for, wait_until};
use crate::custody::start_server;

const ERASED: usize = 3;
/// The operator asks at its start, and again after each stall timeout.
const REPORT_ROUND_COUNT: u32 = 3;

/// Forwards the vote reports and the certificates of the node at `url`, and no block.
async fn start_proxy(url: String, reports: Arc<Semaphore>) -> String {
    let forward = async move |uri: Uri| {
        reports.add_permits(usize::from(uri.path().ends_with("votes")));
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let Ok(response) =
            client.get(format!("{url}{}", uri.path_and_query().unwrap())).send().await
        else {
            return Body::empty();
        };
        Body::from_stream(response.bytes_stream())
    };
    let router = Router::new().route("/v1/sync/votes", get(forward.clone()));
    start_server(router.route("/v1/sync/certificates", get(forward))).await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_erased_operator_votes_only_after_it_has_caught_up_with_a_live_chain() {
    // No peer has a vote of this operator to show, as after a later restart of theirs.
    let mut cluster = Cluster::configure(Parameters::default(), 4).await;
    for index in 0..ERASED {
        cluster.start_node(index).await;
    }
    cluster.execute_transfers(0, 1).await;
    let (peers, reports) = (cluster.peers.borrow().clone(), Arc::new(Semaphore::new(0)));
    let mut proxies = peers.clone();
    for peer in &mut proxies {
        peer.url = start_proxy(peer.url.clone(), Arc::clone(&reports)).await;
    }
    let _directory = std::mem::replace(&mut cluster.peers, watch::Sender::new(proxies));
    cluster.start_node(ERASED).await;
    // An operator that has started its engine asks for no further report.
    wait_for(reports.acquire_many(REPORT_ROUND_COUNT * ERASED as u32)).await.unwrap().forget();
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(cluster.get_replica(ERASED).get_view().header.height.0, 0);

    cluster.peers.send_replace(peers);
    wait_until(|| cluster.get_replica(ERASED).is_voting()).await;
}
