//! Requests between replicas that take over a second, as on a new connection to a distant peer.

use std::net::SocketAddr;
use std::time::Duration;

use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};
use tokio::net::{TcpListener, TcpStream};

use crate::cluster::{Cluster, wait_until};

const DELAY: Duration = Duration::from_millis(1_300);
const DELAYED_REQUESTS: [&[u8]; 2] = [b"POST ", b"GET /v1/sync/votes"];

/// Delays [`DELAYED_REQUESTS`], and drops one whose client closes the connection meanwhile.
async fn forward_connection(client: TcpStream, address: SocketAddr) -> std::io::Result<()> {
    let (mut responses, mut server) = TcpStream::connect(address).await?.into_split();
    let (mut requests, mut client) = client.into_split();
    tokio::spawn(async move { tokio::io::copy(&mut responses, &mut client).await });
    let mut buffer = [0; 4_096];
    while let length @ 1.. = requests.read(&mut buffer).await? {
        let mut chunk = buffer[..length].to_vec();
        if DELAYED_REQUESTS.iter().any(|prefix| chunk.starts_with(prefix))
            && tokio::time::timeout(DELAY, requests.read_to_end(&mut chunk)).await.is_ok()
        {
            break;
        }
        server.write_all(&chunk).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_forwards_to_distant_operators_and_a_restarted_one_votes_again() {
    let mut cluster = Cluster::start().await;
    let mut peers = cluster.peers.borrow().clone();
    for peer in &mut peers {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = peer.url.trim_start_matches("http://").parse().unwrap();
        peer.url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(forward_connection(client, address));
            }
        });
    }
    cluster.peers.send_replace(peers);
    // The forwarder keeps a list of URLs for one second for each operator.
    cluster.stop_node(4).await;
    cluster.start_node(4).await;
    wait_until(|| cluster.get_replica(4).is_synced()).await;
    for _ in 0..3 {
        cluster.execute_transfers(4, 1).await;
    }

    cluster.stop_node(0).await;
    cluster.start_node(0).await;
    wait_until(|| cluster.get_replica(0).is_voting()).await;
}
