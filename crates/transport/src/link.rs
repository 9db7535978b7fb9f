//! Calls between the two processes of one node: HTTP/2 over a socket pair for each direction.
//!
//! A socket pair has no address, so no other process can connect, and it needs no disk.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, bail, ensure};
use axum::Router;
use axum::body::{Body, to_bytes};
use axum::extract::{DefaultBodyLimit, Request};
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderName, HeaderValue, Method, StatusCode};
use axum::middleware::map_response;
use axum::response::Response;
use axum::routing::post;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo};
use parking_lot::Mutex;
use tokio::io::{AsyncWrite, AsyncWriteExt as _};
use tokio::net::UnixStream;
use tovana_api::{ApiError, ErrorCode};
use tovana_http_server::ConnectionMeter;
use tovana_protocol::{Address, decode, encode};

use crate::peer::AuthenticatedPeer;

/// Precedes each forwarded path, so that no public request can name a [`LinkRequest`].
const PUBLIC_PREFIX: &str = "/public";
const PEER_HEADER: HeaderName = HeaderName::from_static("tovana-peer");
/// Limits a forwarded target and media type. Oversized headers would close the whole link.
const MAX_FIELD_BYTES: usize = 2_048;
const MIN_FRAME_BYTES: usize = 4_096;
const MAX_MESSAGE_BYTES: usize = 64 << 20;

/// Both processes run one executable, so these messages have no version.
pub trait LinkRequest: BorshSerialize + BorshDeserialize + Send + Sync + 'static {
    const PATH: &str;
    const TIMEOUT: Duration = Duration::from_secs(10);

    type Response: BorshSerialize + BorshDeserialize + Send + 'static;
}

#[derive(Clone)]
pub struct LinkClient(Arc<Mutex<SendRequest<Body>>>);

impl LinkClient {
    /// The returned future drives the calls, and completes when the other end closes.
    pub async fn connect(stream: UnixStream) -> anyhow::Result<(Self, impl Future<Output = ()>)> {
        let mut builder = Builder::new(TokioExecutor::new());
        // Public clients cancel forwarded requests at will.
        builder.max_local_error_reset_streams(None);
        let (sender, connection) = builder.handshake(TokioIo::new(stream)).await?;
        Ok((Self(Arc::new(sender.into())), async { drop(connection.await) }))
    }

    /// Like [`Self::connect`], but moves this client and all of its clones to `stream`.
    pub async fn reconnect(
        &self,
        stream: UnixStream,
    ) -> anyhow::Result<impl Future<Output = ()> + use<>> {
        let (client, connection) = Self::connect(stream).await?;
        *self.0.lock() = client.0.lock().clone();
        Ok(connection)
    }

    pub async fn call<R: LinkRequest>(&self, request: &R) -> anyhow::Result<R::Response> {
        let exchange = self.post_bytes(R::PATH, encode(request), MAX_MESSAGE_BYTES);
        let body = (tokio::time::timeout(R::TIMEOUT, exchange).await)
            .with_context(|| format!("{} has no response after {:?}", R::PATH, R::TIMEOUT))??;
        Ok(decode(&body)?)
    }

    async fn post_bytes(
        &self,
        path: &str,
        body: Vec<u8>,
        max_response_bytes: usize,
    ) -> anyhow::Result<Bytes> {
        let request = Request::post(format!("http://link{path}")).body(body.into())?;
        let response = self.send_request(request, max_response_bytes).await?;
        if !response.status().is_success() {
            bail!("{}", String::from_utf8_lossy(response.body()));
        }
        Ok(response.into_body())
    }

    /// Posts `body`, and writes a response of any length to `output`.
    pub async fn download_response(
        &self,
        path: &str,
        body: Vec<u8>,
        output: &mut (impl AsyncWrite + Unpin),
    ) -> anyhow::Result<()> {
        let request = Request::post(format!("http://link{path}")).body(body.into())?;
        let mut sender = self.0.lock().clone();
        let response = sender.send_request(request).await?;
        ensure!(response.status().is_success(), "{path} has status {}", response.status());
        let mut chunks = Body::new(response.into_body()).into_data_stream();
        while let Some(chunk) = chunks.try_next().await? {
            output.write_all(&chunk).await?;
        }
        Ok(output.flush().await?)
    }

    /// Passes a request from the public port to the other process's public routes. The request
    /// stays charged to its connection meanwhile, so that port's limits bound both processes.
    pub async fn forward_request(&self, request: Request) -> Result<Response, ApiError> {
        let (parts, body) = request.into_parts();
        let target = parts.uri.path_and_query().map_or("", |target| target.as_str());
        if ![Method::GET, Method::HEAD, Method::POST].contains(&parts.method)
            || target.len() > MAX_FIELD_BYTES
        {
            let message = format!("there is no route {} {:.200}", parts.method, parts.uri.path());
            return Err(ApiError::new(ErrorCode::NotFound, message));
        }
        let uri = format!("http://link{PUBLIC_PREFIX}{target}");
        let mut builder = Request::builder().method(parts.method).uri(uri);
        if let Some(media_type) = parts.headers.get(CONTENT_TYPE)
            && media_type.len() <= MAX_FIELD_BYTES
        {
            builder = builder.header(CONTENT_TYPE, media_type);
        }
        let exchange = async {
            self.send_request(builder.body(coalesce_chunks(body))?, MAX_MESSAGE_BYTES).await
        };
        let mut response = exchange.await.map_err(|error| {
            ApiError::new(ErrorCode::Unavailable, format!("the guard did not answer: {error}"))
        })?;
        let peer = response.headers_mut().remove(PEER_HEADER);
        if let Some(peer) = peer.and_then(|value| value.to_str().ok()?.parse::<Address>().ok())
            && let Some(meter) = parts.extensions.get::<Arc<ConnectionMeter>>()
        {
            meter.set_peer(peer.0);
        }
        Ok(response.map(Body::from))
    }

    /// Reads the whole response, because an unread one would hold the link's flow control window.
    async fn send_request(
        &self,
        request: Request,
        max_response_bytes: usize,
    ) -> anyhow::Result<Response<Bytes>> {
        let mut sender = self.0.lock().clone();
        let (parts, body) = sender.send_request(request).await?.into_parts();
        Ok(Response::from_parts(parts, to_bytes(Body::new(body), max_response_bytes).await?))
    }
}

/// The HTTP/2 library closes a connection that carries many tiny frames.
fn coalesce_chunks(body: Body) -> Body {
    Body::from_stream(futures::stream::try_unfold(
        body.into_data_stream().fuse(),
        async |mut chunks| {
            let mut frame = Vec::new();
            while frame.len() < MIN_FRAME_BYTES
                && let Some(chunk) = chunks.try_next().await?
            {
                frame.extend_from_slice(&chunk);
            }
            Ok::<_, axum::Error>((!frame.is_empty()).then_some((frame, chunks)))
        },
    ))
}

/// Returns the route of `R`. The caller gets the text of an error of `handler`.
pub fn route<C, R, F>(
    context: &C,
    handler: impl Fn(C, R) -> F + Clone + Send + Sync + 'static,
) -> Router
where
    C: Clone + Send + Sync + 'static,
    R: LinkRequest,
    F: Future<Output = anyhow::Result<R::Response>> + Send + 'static,
{
    let context = context.clone();
    let serve = move |body: Bytes| async move {
        let answer = async move { anyhow::Ok(encode(&handler(context, decode(&body)?).await?)) };
        answer.await.map_err(|error| (StatusCode::CONFLICT, format!("{error:#}")))
    };
    Router::new().route(R::PATH, post(serve).layer(DefaultBodyLimit::max(MAX_MESSAGE_BYTES)))
}

/// Returns the routes that answer [`LinkClient::forward_request`] with `public_routes`.
pub fn nest_public_routes(public_routes: Router) -> Router {
    let add_peer_header = async |mut response: Response| {
        if let Some(AuthenticatedPeer(peer)) = response.extensions_mut().remove()
            && let Ok(value) = HeaderValue::try_from(peer.to_string())
        {
            response.headers_mut().insert(PEER_HEADER, value);
        }
        response
    };
    Router::new().nest_service(PUBLIC_PREFIX, public_routes.layer(map_response(add_peer_header)))
}
