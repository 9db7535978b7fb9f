use std::net::Ipv4Addr;
use std::time::Duration;

use axum::Router;
use axum::routing::get;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tovana_http_server::{ServerLimits, serve_router};

const HEADER_TIMEOUT: Duration = Duration::from_millis(500);

#[tokio::test]
async fn header_timeout_closes_incomplete_requests_but_not_slow_responses() {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let address = listener.local_addr().unwrap();
    let router = Router::new().route("/", get(|| tokio::time::sleep(2 * HEADER_TIMEOUT)));
    let limits = ServerLimits { header_timeout: HEADER_TIMEOUT, ..ServerLimits::PRIVATE };
    tokio::spawn(serve_router(listener, router, limits));
    for request in ["", "PRI *", "GET / HTTP/1.1\r\n", "GET / HTTP/1.1\r\n\r\n"] {
        let (mut socket, mut response) =
            (TcpStream::connect(address).await.unwrap(), String::new());
        socket.write_all(request.as_bytes()).await.unwrap();
        let read = socket.read_to_string(&mut response);
        tokio::time::timeout(Duration::from_secs(20), read).await.unwrap().unwrap();
        assert_eq!(response.contains("200 OK"), request.ends_with("\r\n\r\n"), "{request:?}");
    }
}
