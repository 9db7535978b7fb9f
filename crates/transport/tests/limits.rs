//! What a stranger can make a server hold, and what a slow server can make a client wait for.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::routing::{get, post};
use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tovana_protocol::encode;
use tovana_transport::{
    Identity, PageError, PageReader, ServerLimits, decode_prefix, serve_router,
};

const MEBIBYTE: usize = 1 << 20;
const TIMEOUT: Duration = Duration::from_secs(20);

async fn start_server(router: Router, buffered_bytes: usize) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let router = router.route("/health", get(async || "ok"));
    let limits = ServerLimits { connection_count: 64, buffered_bytes, ..ServerLimits::PRIVATE };
    tokio::spawn(serve_router(listener, router, limits));
    address
}

fn build_request(address: SocketAddr, path: &str) -> reqwest::RequestBuilder {
    Identity::Host.build_client().build().unwrap().get(format!("http://{address}{path}"))
}

async fn assert_serving(address: SocketAddr) {
    let response = build_request(address, "/health").timeout(TIMEOUT).send().await.unwrap();
    assert_eq!(response.content_length(), Some(2));
}

async fn wait_for_closures(connections: &mut [TcpStream], expected_count: usize) {
    let closures: FuturesUnordered<_> =
        connections.iter_mut().map(|connection| connection.read_u8()).collect();
    let results = timeout(TIMEOUT, closures.take(expected_count).collect::<Vec<_>>()).await;
    assert!(results.expect("too many connections stay open").iter().all(Result::is_err));
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_connections_are_bounded_and_lock_out_nobody() {
    let address = start_server(Router::new(), MEBIBYTE).await;
    let mut connections = Vec::new();
    for _ in 0..300 {
        connections.push(TcpStream::connect(address).await.unwrap());
    }
    wait_for_closures(&mut connections, 300 - 64).await;
    assert_serving(address).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn unfinished_request_bodies_are_bounded() {
    let router = Router::new().route("/", post(async |_: Bytes| ()));
    let address = start_server(router, 8 * MEBIBYTE).await;
    let mut request = b"POST / HTTP/1.1\r\nhost: node\r\ncontent-length: 2000000\r\n\r\n".to_vec();
    request.resize(request.len() + MEBIBYTE, 0);
    let mut connections = Vec::new();
    for _ in 0..40 {
        let mut connection = TcpStream::connect(address).await.unwrap();
        // The server may already have closed it.
        let _ = connection.write_all(&request).await;
        connections.push(connection);
    }
    wait_for_closures(&mut connections, 40 - 8).await;
    assert_serving(address).await;
}

/// Adds a permit when the server frees it.
struct Page(Bytes, Arc<Semaphore>);

impl AsRef<[u8]> for Page {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Page {
    fn drop(&mut self) {
        self.1.add_permits(1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_responses_are_bounded() {
    for use_http2 in [false, true] {
        // The kernel's socket buffers cannot take a page of this size.
        let (page, freed) = (Bytes::from(vec![0; 32 * MEBIBYTE]), Arc::new(Semaphore::new(0)));
        let signal = freed.clone();
        let router =
            Router::new().route("/", get(async move || Bytes::from_owner(Page(page, signal))));
        let address = start_server(router, 128 * MEBIBYTE).await;
        let mut responses = Vec::new();
        for index in 0..20 {
            let builder = Identity::Host.build_client();
            let client = if use_http2 { builder.http2_prior_knowledge() } else { builder };
            responses.push(client.build().unwrap().get(format!("http://{address}")).send().await);
            assert!(index >= 3 || freed.available_permits() == 0, "a page was freed early");
        }
        timeout(TIMEOUT, freed.acquire_many(20 - 4)).await.unwrap().unwrap().forget();
        assert_serving(address).await;
    }
}

/// Sends 100 bytes every 10 ms.
async fn start_slow_server(items: &[Vec<u8>]) -> SocketAddr {
    let chunks: Vec<_> = encode(items).chunks(100).map(Bytes::copy_from_slice).collect();
    let delay_chunk = async |chunk| {
        sleep(Duration::from_millis(10)).await;
        std::io::Result::Ok(chunk)
    };
    let send_items = async move || Body::from_stream(stream::iter(chunks).then(delay_chunk));
    start_server(Router::new().route("/", get(send_items)), MEBIBYTE).await
}

#[tokio::test]
async fn a_slow_link_makes_progress_on_a_page_of_any_size() {
    // The first item takes 300 ms, and the page a minute.
    let items: Vec<_> = (0..200).map(|index| vec![index; 3_000]).collect();
    let address = start_slow_server(&items).await;
    let reader = PageReader::new(Duration::from_millis(50));
    for _ in 0..10 {
        match reader.fetch_page::<Vec<u8>>(build_request(address, "/"), MEBIBYTE).await {
            Err(PageError::Timeout(_)) => {}
            result => {
                let prefix = result.unwrap();
                assert!((1..items.len()).contains(&prefix.len()) && items.starts_with(&prefix));
                return;
            }
        }
    }
    panic!("the timeout did not grow");
}

#[test]
fn a_page_of_empty_operations_is_refused_before_it_takes_memory() {
    let decode = |operation: Vec<u8>| {
        decode_prefix::<Vec<Vec<u8>>>(&encode(&vec![vec![operation; 200_000]])).is_ok()
    };
    assert_eq!([Vec::new(), vec![1; 44]].map(decode), [false, true]);
}
