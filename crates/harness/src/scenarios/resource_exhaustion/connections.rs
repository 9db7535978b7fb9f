//! Connections that hold a node's files and buffers. The limits that they test do not shrink with
//! the scenario's scale, so neither do they.

use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};
use tokio::net::{TcpSocket, TcpStream};
use tovana_node::peer_requests::OpenChannel;
use tovana_transport::peer::PeerRequest;

use super::limits::OPEN_FILE_LIMIT;
use super::requests::{CONNECTION_TARGET_COUNT, Strangers};
use super::traffic::{Pace, Traffic};

const HOLD_TIME: Duration = Duration::from_secs(30);
const RECEIVE_BUFFER_BYTES: u32 = 4_096;

pub(super) fn start_traffic(traffic: &mut Traffic) {
    let max_open_requests = CONNECTION_TARGET_COUNT * (OPEN_FILE_LIMIT as usize + 100);
    traffic.repeat_request(
        "idle_connections",
        Pace { requests_per_second: 1_000.0, max_open_requests },
        hold_idle_connection,
    );
    let pace = Pace { requests_per_second: 20.0, max_open_requests: 600 };
    traffic.repeat_request("unread_responses", pace, leave_response_unread);
    traffic.repeat_request(
        "unfinished_bodies",
        Pace { requests_per_second: 4.0, ..pace },
        leave_body_unfinished,
    );
}

async fn open_connection(strangers: &Strangers, index: usize) -> std::io::Result<TcpStream> {
    let socket = TcpSocket::new_v4()?;
    socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
    socket.connect(strangers.connection_targets[index % CONNECTION_TARGET_COUNT]).await
}

async fn wait_until_closed(mut stream: TcpStream) {
    tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.ok();
}

async fn hold_idle_connection(strangers: Arc<Strangers>, index: usize) -> anyhow::Result<()> {
    wait_until_closed(open_connection(&strangers, index).await?).await;
    Ok(())
}

async fn leave_response_unread(strangers: Arc<Strangers>, index: usize) -> anyhow::Result<()> {
    let height = if index.is_multiple_of(5) { u64::MAX } else { 0 };
    let request = format!(
        "GET /v1/sync/commits?height={height}&segment_count=0 HTTP/1.1\r\nhost: devnet\r\n\r\n"
    );
    let mut stream = open_connection(&strangers, index).await?;
    stream.write_all(request.as_bytes()).await?;
    tokio::time::sleep(HOLD_TIME).await;
    Ok(())
}

async fn leave_body_unfinished(strangers: Arc<Strangers>, index: usize) -> anyhow::Result<()> {
    let (name, length) = (OpenChannel::NAME, OpenChannel::MAX_BYTES as u64);
    let head = format!(
        "POST /v1/peer/{name} HTTP/1.1\r\nhost: devnet\r\ncontent-length: {length}\r\n\r\n"
    );
    let mut stream = open_connection(&strangers, index).await?;
    tokio::io::copy(&mut head.as_bytes().chain(tokio::io::repeat(0).take(length - 1)), &mut stream)
        .await?;
    wait_until_closed(stream).await;
    Ok(())
}
