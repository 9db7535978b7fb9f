//! Public clients share the link with the node's own calls, and must not reach or close it.

use std::time::Duration;

use axum::Router;
use axum::body::{Body, Bytes, to_bytes};
use axum::extract::Request;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use tokio::net::UnixStream;
use tokio::time::timeout;
use tovana_transport::link::{LinkClient, LinkRequest, nest_public_routes, route};
use tovana_transport::serve_link;

#[derive(BorshSerialize, BorshDeserialize)]
struct Increment(u8);

impl LinkRequest for Increment {
    const PATH: &str = "/increment";
    const TIMEOUT: Duration = Duration::from_secs(120);
    type Response = u8;
}

async fn open_link() -> LinkClient {
    let public_routes = Router::new()
        .route("/echo", post(async |body: Bytes| body))
        .route("/stall", post(async |_: Bytes| std::future::pending::<()>().await));
    let router = route(&(), async |(), Increment(value)| Ok(value + 1));
    let (client_stream, server_stream) = UnixStream::pair().unwrap();
    tokio::spawn(serve_link(server_stream, router.merge(nest_public_routes(public_routes))));
    let (client, connection) = LinkClient::connect(client_stream).await.unwrap();
    tokio::spawn(connection);
    client
}

async fn forward_post(client: &LinkClient, path: &str, body: impl Into<Body>) -> Response {
    client.forward_request(Request::post(path).body(body.into()).unwrap()).await.into_response()
}

#[tokio::test]
async fn forwarded_request_reaches_only_public_routes() {
    let client = open_link().await;
    let echo = forward_post(&client, "/echo", "text").await.into_body();
    assert_eq!(to_bytes(echo, 4).await.unwrap(), "text");
    for path in ["/increment", "/../increment", "//link/increment", "*", &"/a".repeat(15_000)] {
        assert_eq!(forward_post(&client, path, vec![1]).await.status(), StatusCode::NOT_FOUND);
    }
    assert_eq!(client.call(&Increment(1)).await.unwrap(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn cancelled_oversized_unfinished_and_unread_requests_leave_the_link_usable() {
    let client = open_link().await;
    let mut unread_responses = Vec::new();
    for _ in 0..10 {
        let cancel_request = |index: u64| {
            timeout(Duration::from_millis(index % 20), forward_post(&client, "/stall", "text"))
        };
        join_all((0..2_000).map(cancel_request)).await;
        for client in std::iter::repeat_n(client.clone(), 100) {
            let body = Body::from_stream(futures::stream::pending::<std::io::Result<Bytes>>());
            tokio::spawn(async move { forward_post(&client, "/echo", body).await });
        }
        let status = forward_post(&client, "/echo", vec![0; 8 << 20]).await.status();
        assert_eq!(status, StatusCode::PAYLOAD_TOO_LARGE);
        unread_responses.push(forward_post(&client, "/echo", vec![0; 1 << 20]).await);
        assert_eq!(client.call(&Increment(1)).await.unwrap(), 2);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn bodies_of_tiny_chunks_leave_the_link_usable() {
    let client = open_link().await;
    for (path, chunk) in [("/echo", "a"), ("/echo", ""), ("/unknown", "a")] {
        let build_body = || {
            Body::from_stream(futures::stream::iter(
                (0..2_000).map(move |_| std::io::Result::Ok(chunk)),
            ))
        };
        join_all((0..100).map(|_| forward_post(&client, path, build_body()))).await;
        assert_eq!(client.call(&Increment(1)).await.unwrap(), 2, "{path} with chunk {chunk:?}");
    }
}
