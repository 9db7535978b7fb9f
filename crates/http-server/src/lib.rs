//! The connection loop of every HTTP listener.
//!
//! Connections and buffered bytes are bounded. Refusing newcomers at a bound would let whoever came
//! first lock out the rest, so the server closes connections of the source that holds the most.

mod eviction;
mod fair_semaphore;
mod meter;

use std::collections::HashMap;
use std::convert::Infallible;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::Request;
use axum::serve::Listener;
use axum::{BoxError, Router};
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use rustix::process::{Resource, getrlimit};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream, UnixStream};
use tokio::task::{self, AbortHandle, JoinSet};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tower_http::cors::CorsLayer;

use self::eviction::{Holder, select_victims};
pub use self::fair_semaphore::FairSemaphore;
use self::meter::ByteBudget;
pub use self::meter::{BodyOverhead, ConnectionMeter};

/// After an outage, thousands of requests may wait for an earlier nonce. If they took every stream,
/// the request with that nonce would queue behind them until their timeout.
const MAX_STREAMS_PER_CONNECTION: u32 = 16_384;
/// Bounds the headers of an HTTP/1 request, which the byte budget cannot see.
const MAX_READ_BUFFER_BYTES: usize = 32 * 1024;
const MAX_CONNECTION_COUNT: u64 = 8_192;
const MAX_BUFFERED_BYTES: usize = 512 << 20;
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);
const PREFLIGHT_LIFETIME: Duration = Duration::from_secs(86_400);
/// No HTTP request starts with this byte.
const TLS_HANDSHAKE_RECORD: u8 = 22;

/// The public key of an authenticated client.
pub type PeerId = [u8; 32];

#[derive(Clone, Copy, Debug)]
pub struct ServerLimits {
    pub connection_count: usize,
    /// Covers requests in progress, and responses that the client has not read.
    pub buffered_bytes: usize,
    /// The wait for the headers of a first request, and on HTTP/1 of each later one.
    pub header_timeout: Duration,
}

impl ServerLimits {
    /// For a port that only the node's owner can reach.
    pub const PRIVATE: Self =
        Self { connection_count: 64, buffered_bytes: 64 << 20, header_timeout: HEADER_TIMEOUT };
}

impl Default for ServerLimits {
    /// Leaves three quarters of the process's open files to its stores and its own requests.
    fn default() -> Self {
        let file_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let connection_count = (file_limit / 4).min(MAX_CONNECTION_COUNT) as usize;
        Self {
            connection_count,
            buffered_bytes: MAX_BUFFERED_BYTES,
            header_timeout: HEADER_TIMEOUT,
        }
    }
}

#[derive(Clone)]
enum Encryption {
    None,
    /// The first byte of a connection shows whether it uses TLS.
    Optional(TlsAcceptor),
    Required(TlsAcceptor),
}

/// Serves HTTP/1.1 and cleartext HTTP/2. Dropping the future closes every connection.
pub async fn serve_router(
    listener: TcpListener,
    router: Router,
    limits: ServerLimits,
) -> Infallible {
    accept_connections(listener, router, limits, Encryption::None).await
}

/// As [`serve_router`], for requests with credentials: it closes a connection that does not use TLS.
pub async fn serve_tls_router(
    listener: TcpListener,
    router: Router,
    tls: Arc<ServerConfig>,
) -> Infallible {
    let encryption = Encryption::Required(tls.into());
    accept_connections(listener, router, ServerLimits::default(), encryption).await
}

/// As [`serve_router`], with TLS on the same port, so that a published `http` URL stays valid.
pub async fn serve_public_router(
    listener: TcpListener,
    router: Router,
    tls: Arc<ServerConfig>,
) -> Infallible {
    // No public route takes a credential, so a page of any origin may call it.
    let router = router.layer(CorsLayer::permissive().max_age(PREFLIGHT_LIFETIME));
    let encryption = Encryption::Optional(tls.into());
    accept_connections(listener, router, ServerLimits::default(), encryption).await
}

async fn accept_connections(
    mut listener: TcpListener,
    router: Router,
    limits: ServerLimits,
    encryption: Encryption,
) -> Infallible {
    let budget = Arc::new(ByteBudget::new(limits.buffered_bytes));
    let (mut tasks, mut connections) = (JoinSet::new(), Connections::default());
    loop {
        tokio::select! {
            Some(result) = tasks.join_next_with_id() => {
                connections.0.remove(&result.map_or_else(|error| error.id(), |(id, ())| id));
            }
            () = budget.wait_for_excess() => {
                connections.shed_load(limits.buffered_bytes, ConnectionMeter::count_bytes);
            }
            // An evicted connection holds its file until its task has ended.
            (stream, address) = Listener::accept(&mut listener),
                if tasks.len() <= limits.connection_count =>
            {
                let meter = Arc::new(ConnectionMeter::new(budget.clone(), address.ip()));
                let (router, timeout) = (router.clone(), limits.header_timeout);
                let task = tasks.spawn(serve_connection(stream, encryption.clone(), router, meter.clone(), timeout));
                connections.0.insert(task.id(), Connection { meter, task });
                if connections.0.len() > limits.connection_count {
                    connections.shed_load(limits.connection_count, |_| 1);
                }
            }
        }
    }
}

/// Serves HTTP/2 to the other process of this node, until it closes `stream` or makes this process
/// buffer more than a public port can forward.
pub async fn serve_link(stream: UnixStream, router: Router) {
    let budget = Arc::new(ByteBudget::new(2 * MAX_BUFFERED_BYTES));
    let meter = Arc::new(ConnectionMeter::new(budget.clone(), Ipv4Addr::LOCALHOST.into()));
    let service = service_fn(|request: Request<Incoming>| {
        meter.clone().serve_request(router.clone(), request.map(Body::new))
    });
    // All public clients share this connection, so none may reach a limit that closes it.
    let mut builder = hyper::server::conn::http2::Builder::new(TokioExecutor::new());
    builder
        .initial_connection_window_size(MAX_BUFFERED_BYTES as u32)
        .max_concurrent_streams(None)
        .max_pending_accept_reset_streams(usize::MAX)
        .max_local_error_reset_streams(None);
    tokio::select! {
        _ = builder.serve_connection(TokioIo::new(stream), service) => {}
        () = budget.wait_for_excess() => tracing::error!("the link exceeded its byte budget"),
    }
}

async fn serve_connection(
    stream: TcpStream,
    encryption: Encryption,
    router: Router,
    meter: Arc<ConnectionMeter>,
    header_timeout: Duration,
) {
    // Nagle's algorithm would hold back small frames of a receipt stream.
    let _ = stream.set_nodelay(true);
    let mut connection = std::pin::pin!(async {
        let mut first_byte = [0];
        stream.peek(&mut first_byte).await?;
        match (encryption, first_byte) {
            (Encryption::Required(tls), _)
            | (Encryption::Optional(tls), [TLS_HANDSHAKE_RECORD]) => {
                serve_http(tls.accept(stream).await?, router, &meter, header_timeout).await
            }
            _ => serve_http(stream, router, &meter, header_timeout).await,
        }
    });
    // Hyper's own timeout starts only once the first bytes have revealed the HTTP version.
    let initial_use = meter.get_last_use();
    if tokio::time::timeout(header_timeout, &mut connection).await.is_err()
        && meter.get_last_use() != initial_use
    {
        let _ = connection.await;
    }
}

async fn serve_http(
    stream: impl AsyncRead + AsyncWrite + Unpin + 'static,
    router: Router,
    meter: &Arc<ConnectionMeter>,
    header_timeout: Duration,
) -> Result<(), BoxError> {
    let mut builder = auto::Builder::new(TokioExecutor::new());
    builder.http1().timer(TokioTimer::new()).max_buf_size(MAX_READ_BUFFER_BYTES);
    builder.http1().header_read_timeout(header_timeout);
    // Otherwise Hyper may copy a response to a buffer of its own, which has no charge.
    builder.http1().writev(true);
    // Clients cancel a request once another node has answered. By default, 20 cancellations that a
    // busy server has not read yet would close the connection, with all its other requests.
    builder
        .http2()
        .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION)
        .max_pending_accept_reset_streams(MAX_STREAMS_PER_CONNECTION as usize);
    let service = service_fn(|request: Request<Incoming>| {
        meter.clone().serve_request(router.clone(), request.map(Body::new))
    });
    builder.serve_connection(TokioIo::new(stream), service).await
}

struct Connection {
    meter: Arc<ConnectionMeter>,
    task: AbortHandle,
}

#[derive(Default)]
struct Connections(HashMap<task::Id, Connection>);

impl Connections {
    /// Frees a sixteenth of `limit` beyond the excess, so that one scan serves many arrivals.
    fn shed_load(&mut self, limit: usize, measure_usage: impl Fn(&ConnectionMeter) -> usize) {
        let holders = self.0.iter().map(|(id, Connection { meter, .. })| Holder {
            id: *id,
            source: meter.source,
            peer: meter.get_peer(),
            usage: measure_usage(meter),
            is_busy: meter.count_bytes() > 0,
            last_use: meter.get_last_use(),
        });
        for id in select_victims(holders.collect(), limit - limit / 16) {
            if let Some(connection) = self.0.remove(&id) {
                tracing::debug!(source = %connection.meter.source, "closing a connection at a limit");
                connection.task.abort();
            }
        }
    }
}
