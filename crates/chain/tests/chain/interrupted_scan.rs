//! The connection to the base ledger fails again and again in the middle of a scan.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tempfile::TempDir;
use tokio::io::{self, AsyncReadExt};
use tokio::net::{TcpListener, TcpStream};
use tovana_chain::BaseClient;
use tovana_protocol::BaseHeight;

use crate::fixture::{Fixture, TIMEOUT, start_follower};

const BLOCK_COUNT: u32 = 300;
const MIN_RESPONSE_BYTES: u64 = 16_000;

/// Closes each connection after a different number of response bytes.
async fn run_proxy(listener: TcpListener, upstream: SocketAddr, connection_count: Arc<AtomicU64>) {
    loop {
        let (mut client, _) = listener.accept().await.unwrap();
        let limit = MIN_RESPONSE_BYTES + 101 * connection_count.fetch_add(1, Ordering::Relaxed);
        tokio::spawn(async move {
            let mut server = TcpStream::connect(upstream).await.unwrap();
            let ((mut requests, mut to_client), (responses, mut to_server)) =
                (client.split(), server.split());
            let mut responses = responses.take(limit);
            tokio::select! {
                _ = io::copy(&mut requests, &mut to_server) => {}
                _ = io::copy(&mut responses, &mut to_client) => {}
            }
        });
    }
}

#[tokio::test]
async fn a_broken_stream_is_never_taken_for_the_tip() {
    let fixture = Fixture::start().await;
    let tip = fixture.mine_blocks(BLOCK_COUNT).await;
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let client = BaseClient::new(&format!("http://{}", listener.local_addr().unwrap()));
    let connection_count = Arc::new(AtomicU64::new(0));
    tokio::spawn(run_proxy(listener, fixture.node.get_address(), connection_count.clone()));

    let directory = TempDir::new().unwrap();
    let follower = start_follower(&fixture.config, &client, directory.path()).await;
    tokio::time::timeout(TIMEOUT, follower.wait_until_synced()).await.unwrap();
    assert_eq!(follower.get_tip_height(), tip);
    assert!(connection_count.load(Ordering::Relaxed) > 2, "the scan was not interrupted");
    for height in (0..=tip.0).map(BaseHeight) {
        assert_eq!(
            follower.get_block(height).unwrap(),
            fixture.follower.get_block(height).unwrap()
        );
    }
}
