//! The connection loop of every HTTP listener.

use std::convert::Infallible;

use axum::Router;
use axum::serve::Listener;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio::task::JoinSet;

/// After an outage, thousands of requests may wait for an earlier nonce. If they took every stream,
/// the request with that nonce would queue behind them until their timeout.
const MAX_STREAMS_PER_CONNECTION: u32 = 16_384;

/// Serves HTTP/1.1 and cleartext HTTP/2. Dropping the future closes every connection.
pub async fn serve_router(mut listener: TcpListener, router: Router) -> Infallible {
    let mut builder = auto::Builder::new(TokioExecutor::new());
    builder.http1().timer(TokioTimer::new());
    // Clients cancel a request once another node has answered. By default, 20 cancellations that a
    // busy server has not read yet would close the connection, with all its other requests.
    builder
        .http2()
        .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION)
        .max_pending_accept_reset_streams(MAX_STREAMS_PER_CONNECTION as usize);
    let mut connections = JoinSet::new();
    loop {
        let (stream, _) = Listener::accept(&mut listener).await;
        // Nagle's algorithm would hold back small frames of a receipt stream.
        let _ = stream.set_nodelay(true);
        let (builder, service) = (builder.clone(), TowerToHyperService::new(router.clone()));
        connections
            .spawn(async move { builder.serve_connection(TokioIo::new(stream), service).await });
        while connections.try_join_next().is_some() {}
    }
}
