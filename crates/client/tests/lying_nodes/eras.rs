//! A client of era 1 that looks for an upgrade.

use std::time::Duration;

use tovana_client::ClientError;
use tovana_client::api::route;

use crate::mock::Behaviour::Honest;
use crate::mock::start_network;

#[tokio::test]
async fn era_is_unknown_until_the_watchers_or_enough_nodes_answer() {
    // A mock node refuses this route unless a response is set.
    for (answering_nodes, is_known) in [(0..0, false), (0..1, false), (0..2, true), (4..5, true)] {
        let (client, chain) = start_network(&[Honest; 5]).await;
        chain.lock().set_response(answering_nodes.clone(), route::GET_ERA.path, "null");
        let timeout = if is_known { Duration::from_secs(60) } else { Duration::ZERO };
        match client.with_timeout(timeout).find_upgraded_network().await {
            Ok(None) => assert!(is_known, "nodes {answering_nodes:?} decided the era"),
            Err(ClientError::Unavailable { .. }) => assert!(!is_known),
            result => panic!("unexpected result {result:?}"),
        }
    }
}
