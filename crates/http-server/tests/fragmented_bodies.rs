//! This test has a process of its own, because it measures the resident memory.

#![cfg(target_os = "linux")]

use std::net::Ipv4Addr;
use std::sync::Arc;

use axum::Router;
use axum::body::{Body, HttpBody};
use axum::routing::post;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tovana_http_server::{ServerLimits, serve_router};

const BUFFERED_BYTES: usize = 16 << 20;
const CHUNK_COUNT: usize = 30_000;

fn read_resident_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    1024 * line.trim_end_matches("kB").trim().parse::<usize>().unwrap()
}

#[tokio::test]
async fn a_body_that_arrives_byte_by_byte_stays_within_the_byte_limit() {
    let arrivals = Arc::new(Semaphore::new(0));
    let signal = arrivals.clone();
    // Keeps every chunk until the body ends, as Axum's extractors do.
    let collect_body = async move |body: Body| {
        let (mut body, mut frames) = (Box::pin(body), Vec::new());
        while let Some(frame) = std::future::poll_fn(|cx| body.as_mut().poll_frame(cx)).await {
            frames.push(frame);
            signal.add_permits(1);
        }
    };
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let mut socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let limits = ServerLimits { buffered_bytes: BUFFERED_BYTES, ..ServerLimits::PRIVATE };
    tokio::spawn(serve_router(listener, Router::new().route("/", post(collect_body)), limits));

    socket.set_nodelay(true).unwrap();
    socket.write_all(b"POST / HTTP/1.1\r\ncontent-length: 1000000\r\n\r\n").await.unwrap();
    let initial_bytes = read_resident_bytes();
    for _ in 0..CHUNK_COUNT {
        socket.write_u8(0).await.unwrap();
        arrivals.acquire().await.unwrap().forget();
    }
    let growth = read_resident_bytes().saturating_sub(initial_bytes);
    assert!(growth <= BUFFERED_BYTES, "{CHUNK_COUNT} bytes of a body took {growth} of memory");
}
