//! Typed requests to one node. Nothing here is verified.

use std::fmt::Display;
use std::future::ready;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::BytesMut;
use futures::{Stream, TryStreamExt as _, stream};
use reqwest::RequestBuilder;
use serde::Serialize;
use serde::de::DeserializeOwned;
use sse_stream::SseByteStream;
use tovana_platform::http::{self, Response};
use tovana_protocol::Receipt;
use tovana_tls::client::Identity;

use crate::api::batch::BatchEvent;
use crate::api::route::{self, Method, Route};
use crate::api::{
    ACCEPT_STALE_HEADER, ApiError, CUSTODY_HEADER, CustodyRequest, MAX_RESPONSE_BYTES,
    ReceiptResponse,
};
use crate::{NodeEntry, NodeError};

/// One task drives each connection, and a lost packet stalls all of its requests.
const CONNECTIONS_PER_NODE: usize = 4;
/// A wallet's whole command is fewer requests than this, and so pays for one handshake.
const SINGLE_CONNECTION_REQUESTS: usize = 32;

/// The values of a route's path parameters, in order.
pub type PathParameters<'a> = &'a [&'a (dyn Display + Sync)];

/// Each client holds one HTTP/2 connection. Most nodes of a network are never called.
#[derive(Default)]
struct Connections {
    clients: [OnceLock<reqwest::Client>; CONNECTIONS_PER_NODE],
    request_count: AtomicUsize,
}

/// Clones share their connections.
#[derive(Clone)]
pub struct NodeClient {
    entry: Arc<NodeEntry>,
    connections: Arc<Connections>,
}

impl NodeClient {
    /// Opens connections as requests need them.
    pub fn new(entry: NodeEntry) -> Self {
        Self { entry: Arc::new(entry), connections: Arc::default() }
    }

    fn select_pool(&self) -> &reqwest::Client {
        let request_count = self.connections.request_count.fetch_add(1, Ordering::Relaxed);
        let index = request_count.saturating_sub(SINGLE_CONNECTION_REQUESTS) % CONNECTIONS_PER_NODE;
        self.connections.clients[index].get_or_init(|| self.build_pool())
    }

    fn build_pool(&self) -> reqwest::Client {
        let builder = Identity::Member(self.entry.address).build_http2_client();
        #[cfg(not(target_family = "wasm"))]
        let builder = {
            use std::time::Duration;

            const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
            /// Detects a node that lost power, and so never closed its connections.
            const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(5);
            builder
                .http2_keep_alive_interval(KEEP_ALIVE_INTERVAL)
                .http2_keep_alive_timeout(KEEP_ALIVE_INTERVAL)
                .connect_timeout(CONNECT_TIMEOUT)
        };
        builder.build().expect("the options are constant")
    }

    pub fn get_entry(&self) -> &NodeEntry {
        &self.entry
    }

    /// Has no timeout, because routes differ in how long they take.
    pub async fn call<Request: Serialize, Body: DeserializeOwned>(
        &self,
        route: &Route<Request, Body>,
        parameters: PathParameters<'_>,
        request: &Request,
    ) -> Result<Body, NodeError> {
        let request = self.build_request(self.select_pool(), route, parameters, request);
        parse_json(&fetch_body(request).await?)
    }

    /// Like [`Self::call`], but asks for the receipt's custody too.
    pub async fn call_with_custody<Request: Serialize>(
        &self,
        route: &Route<Request, Receipt>,
        parameters: PathParameters<'_>,
        request: &Request,
        custody: &CustodyRequest,
    ) -> Result<ReceiptResponse, NodeError> {
        let request = self.build_request(self.select_pool(), route, parameters, request);
        parse_json(&fetch_body(request.header(CUSTODY_HEADER, custody.to_string())).await?)
    }

    /// Opens a route of server-sent events, on a connection of its own: unread events use up a
    /// connection's receive window, which would block its other requests.
    pub async fn subscribe<Request: Serialize, Event: DeserializeOwned>(
        &self,
        route: &Route<Request, Event>,
        parameters: PathParameters<'_>,
        request: &Request,
    ) -> Result<impl Stream<Item = Result<Event, NodeError>> + use<Request, Event>, NodeError> {
        open_events(self.build_request(&self.build_pool(), route, parameters, request)).await
    }

    /// Like [`Self::subscribe`], but asks for each receipt's custody too.
    pub async fn subscribe_with_custody<Request: Serialize>(
        &self,
        route: &Route<Request, Receipt>,
        parameters: PathParameters<'_>,
        request: &Request,
        custody: &CustodyRequest,
    ) -> Result<impl Stream<Item = Result<ReceiptResponse, NodeError>> + use<Request>, NodeError>
    {
        let request = self.build_request(&self.build_pool(), route, parameters, request);
        open_events(request.header(CUSTODY_HEADER, custody.to_string())).await
    }

    /// `body` is the encoded request of the [batch route](crate::api::batch).
    pub fn submit_batch(
        &self,
        body: Vec<u8>,
    ) -> impl Stream<Item = Result<BatchEvent, NodeError>> + use<> {
        self.submit_batch_with_custody(body, None)
    }

    /// With `custody`, the node answers with [`BatchEvent::IncludedWithCustody`].
    pub fn submit_batch_with_custody(
        &self,
        body: Vec<u8>,
        custody: Option<&CustodyRequest>,
    ) -> impl Stream<Item = Result<BatchEvent, NodeError>> + use<> {
        let mut request = self.select_pool().post(self.build_url(route::SUBMIT_BATCH_PATH));
        if let Some(custody) = custody {
            request = request.header(CUSTODY_HEADER, custody.to_string());
        }
        let read_frames = |response| stream::try_unfold((response, BytesMut::new()), read_frame);
        stream::once(send_request(request.body(body))).map_ok(read_frames).try_flatten()
    }

    fn build_request<Request: Serialize, Body>(
        &self,
        pool: &reqwest::Client,
        route: &Route<Request, Body>,
        parameters: PathParameters<'_>,
        request: &Request,
    ) -> RequestBuilder {
        let url = self.build_url(&fill_path(route.path, parameters));
        let builder = match route.method {
            Method::Get | Method::Subscribe => pool.get(url).query(request),
            Method::Post => pool.post(url).json(request),
            Method::Put => pool.put(url).json(request),
        };
        // A status ignores the header, which would cost a browser a preflight request.
        if route.path == route::GET_STATUS.path {
            return builder;
        }
        // A quorum that withholds its blocks could otherwise block every exit. The client takes
        // only a proved account for a current one.
        builder.header(ACCEPT_STALE_HEADER, "true")
    }

    fn build_url(&self, path: &str) -> String {
        format!("{}{path}", self.entry.api_url.trim_end_matches('/'))
    }
}

fn fill_path(template: &str, parameters: PathParameters<'_>) -> String {
    let mut parameters = parameters.iter();
    let fill_segment = |segment: &str| match segment.starts_with('{') {
        true => parameters.next().map(ToString::to_string).unwrap_or_default(),
        false => segment.to_owned(),
    };
    template.split('/').map(fill_segment).collect::<Vec<_>>().join("/")
}

async fn send_request(request: RequestBuilder) -> Result<Response, NodeError> {
    let response = http::send_request(request).await?;
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    let body = crate::read_body(response, MAX_RESPONSE_BYTES).await;
    Err(match parse_json::<ApiError>(&body.unwrap_or_default()) {
        Ok(error) => error.into(),
        Err(_) => NodeError::from_invalid(format_args!("HTTP status {status}")),
    })
}

async fn open_events<Event: DeserializeOwned>(
    request: RequestBuilder,
) -> Result<impl Stream<Item = Result<Event, NodeError>> + use<Event>, NodeError> {
    let response = send_request(request).await?;
    // The parser buffers until an event ends, so a stream that never ends one is cut off.
    let unparsed_byte_count = Arc::new(AtomicUsize::new(0));
    let counter = unparsed_byte_count.clone();
    let chunks = stream::try_unfold(response, async |mut response| {
        Ok(response.chunk().await?.map(|chunk| (chunk, response)))
    });
    let chunks = chunks.and_then(move |chunk| {
        let byte_count = counter.fetch_add(chunk.len(), Ordering::Relaxed);
        ready(check_response_size(byte_count).map(|()| chunk))
    });
    let events = SseByteStream::new(chunks).map_err(NodeError::from_invalid);
    Ok(events.try_filter_map(move |event| {
        unparsed_byte_count.store(0, Ordering::Relaxed);
        let event = event.data.as_deref().map(serde_json::from_str).transpose();
        ready(event.map_err(NodeError::from_invalid))
    }))
}

async fn fetch_body(request: RequestBuilder) -> Result<Vec<u8>, NodeError> {
    Ok(crate::read_body(send_request(request).await?, MAX_RESPONSE_BYTES).await?)
}

fn parse_json<Body: DeserializeOwned>(body: &[u8]) -> Result<Body, NodeError> {
    serde_json::from_slice(body).map_err(NodeError::from_invalid)
}

async fn read_frame(
    (mut response, mut buffer): (Response, BytesMut),
) -> Result<Option<(BatchEvent, (Response, BytesMut))>, NodeError> {
    loop {
        if let Some(event) =
            BatchEvent::decode_frame(&mut buffer).map_err(NodeError::from_invalid)?
        {
            return Ok(Some((event, (response, buffer))));
        }
        let Some(chunk) = response.chunk().await? else { return Ok(None) };
        buffer.extend_from_slice(&chunk);
    }
}

fn check_response_size(byte_count: usize) -> Result<(), NodeError> {
    if byte_count > MAX_RESPONSE_BYTES {
        return Err(NodeError::from_invalid(format_args!("over {MAX_RESPONSE_BYTES} bytes")));
    }
    Ok(())
}
