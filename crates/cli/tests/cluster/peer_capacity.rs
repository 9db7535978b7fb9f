//! Clients that fill a public port's byte budget evict no connection of a peer.

use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use axum::http::HeaderMap;
use futures::future::{join_all, select_all};
use reqwest::Response;
use tovana_harness::devnet::NodeId;
use tovana_protocol::SecretKey;
use tovana_transport::Identity;
use tovana_transport::peer::{CREDENTIAL_HEADER, sign_credential};

use crate::gateway::Company;
use crate::support::Fixture;

const TIMEOUT: Duration = Duration::from_secs(120);
const SERVER: NodeId = NodeId::Operator(0);
const PEER: NodeId = NodeId::Operator(1);
/// Each of the first connections holds more than any client of the flood, as a snapshot does.
const HEAVY_STREAM_COUNT: usize = 48;
const CLIENT_STREAM_COUNT: usize = 24;
/// Their streams exceed the budget of 512 MiB, at 256 KiB each.
const CLIENT_COUNT: u8 = 100;

/// Opens `count` streams on one connection, from a loopback address of its own.
async fn open_streams(url: &str, source: u8, credential: &str, count: usize) -> Vec<Response> {
    let source = IpAddr::from(Ipv4Addr::new(127, 0, 1, source));
    let client = Identity::Host.build_http2_client().local_address(source).build().unwrap();
    let open_stream = |_| client.get(url).header(CREDENTIAL_HEADER, credential).send();
    let first = open_stream(0).await;
    let others = join_all((1..count).map(open_stream)).await;
    [first].into_iter().chain(others).flat_map(|it| it?.error_for_status()).collect()
}

async fn wait_for_eviction(streams: &mut [Response]) {
    let read_to_end = async |stream: &mut Response| while let Ok(Some(_)) = stream.chunk().await {};
    select_all(streams.iter_mut().map(|it| Box::pin(read_to_end(it)))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_valid_credential_keeps_a_connection_through_a_flood_of_streams() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let company = Company::start(&fixture).await;
    let (devnet, account) = (&company.devnet, company.get_address(0));
    let url = format!("{}/v1/accounts/{account}/payments", devnet.get_api_url(SERVER));
    let sign = |key: &SecretKey, recipient| {
        let network_id = devnet.network.genesis.compute_network_id();
        sign_credential(network_id, key, devnet.get_address(recipient))
    };
    let peer_key = devnet.config.derive_keys(PEER).identity;
    // Of a peer, of a stranger, and of a peer for another node.
    let credentials = [
        sign(&peer_key, SERVER),
        sign(&SecretKey::from_seed([9; 32]), SERVER),
        sign(&peer_key, PEER),
    ];
    let mut holders = Vec::new();
    for (credential, source) in credentials.iter().zip(201..) {
        let streams = open_streams(&url, source, credential, HEAVY_STREAM_COUNT).await;
        ensure!(streams.len() == HEAVY_STREAM_COUNT, "only {} streams opened", streams.len());
        holders.push(streams);
    }
    let mut flood = Vec::new();
    for source in 1..=CLIENT_COUNT {
        flood.push(open_streams(&url, source, "", CLIENT_STREAM_COUNT).await);
    }
    for streams in &mut holders[1..] {
        let eviction = tokio::time::timeout(TIMEOUT, wait_for_eviction(streams));
        eviction.await.context("an invalid credential has protected its connection")?;
    }
    let eviction = tokio::time::timeout(Duration::from_secs(1), wait_for_eviction(&mut holders[0]));
    ensure!(eviction.await.is_err(), "the peer's connection was evicted");
    Ok(())
}

/// Takes the port of a stopped operator, to read what the other replicas send there.
#[tokio::test(flavor = "multi_thread")]
async fn replicas_send_their_credentials_with_sync_requests() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let devnet = &Company::start(&fixture).await.devnet;
    devnet.kill_nodes(&[SERVER]);
    let (sender, mut credentials) = tokio::sync::mpsc::unbounded_channel();
    let record_credential =
        async move |headers: HeaderMap| drop(sender.send(headers.get(CREDENTIAL_HEADER).cloned()));
    let routes =
        axum::Router::new().route("/v1/sync/{name}", axum::routing::get(record_credential));
    let listener = tokio::net::TcpListener::bind(devnet.get_listen_addresses(SERVER).api).await?;
    tokio::spawn(axum::serve(listener, routes).into_future());
    devnet.restart_nodes(&[PEER])?;

    let network_id = devnet.network.genesis.compute_network_id();
    let key = devnet.config.derive_keys(PEER).identity;
    let expected = sign_credential(network_id, &key, devnet.get_address(SERVER));
    let wait_for_peer = async {
        while credentials.recv().await.flatten().context("a request has no credential")? != expected
        {
        }
        Ok(())
    };
    tokio::time::timeout(TIMEOUT, wait_for_peer).await?
}
