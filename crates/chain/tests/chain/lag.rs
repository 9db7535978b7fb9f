//! The block stream stays connected and delivers heartbeats, but they are old.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use tempfile::TempDir;
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tovana_chain::BaseClient;

use crate::fixture::{Fixture, start_follower, wait_until};

/// While a connection's first request starts with `throttled_prefix`, its responses arrive at 2 bytes
/// a second. That is enough to prevent a timeout of the stream.
async fn relay_connection(
    mut client: TcpStream,
    upstream: SocketAddr,
    throttled_prefix: watch::Receiver<Option<&str>>,
) -> io::Result<()> {
    let (mut server, mut request) = (TcpStream::connect(upstream).await?, [0; 20]);
    client.read_exact(&mut request).await?;
    server.write_all(&request).await?;
    let ((mut requests, mut to_client), (mut responses, mut to_server)) =
        (client.split(), server.split());
    let relay_responses = async {
        loop {
            let byte = responses.read_u8().await?;
            if throttled_prefix
                .borrow()
                .is_some_and(|prefix| request.starts_with(prefix.as_bytes()))
            {
                tokio::time::sleep(Duration::from_millis(500)).await;
            }
            to_client.write_u8(byte).await?;
        }
    };
    tokio::select! {
        result = io::copy(&mut requests, &mut to_server) => result.map(drop),
        result = relay_responses => result,
    }
}

#[tokio::test]
async fn delayed_view_is_not_synced() {
    let fixture = Fixture::start().await;
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let client = BaseClient::new(&format!("http://{}", listener.local_addr().unwrap()));
    let ((throttled_prefix, receiver), upstream) =
        (watch::channel(None), fixture.node.get_address());
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(relay_connection(client, upstream, receiver.clone()));
        }
    });
    let directory = TempDir::new().unwrap();
    let follower = start_follower(&fixture.config, &client, directory.path()).await;
    follower.wait_until_synced().await;

    throttled_prefix.send_replace(Some("GET /tovana/stream"));
    let tip = fixture.mine_blocks(20).await;
    wait_until(async || follower.get_status().lag_blocks == 20).await;
    assert!(!follower.is_synced());
    throttled_prefix.send_replace(None);
    wait_until(async || follower.is_synced() && follower.get_tip_height() == tip).await;

    throttled_prefix.send_replace(Some("GET /blocks/tip"));
    wait_until(async || !follower.is_synced()).await;
    let status = follower.get_status();
    assert!(status.view_age >= Duration::from_secs(10) && status.lag_blocks == 0, "{status:?}");
}
