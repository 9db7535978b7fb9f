//! Counts the bytes that each connection makes the server hold.

use std::convert::Infallible;
use std::net::IpAddr;
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};

use axum::Router;
use axum::body::Body;
use axum::extract::Request;
use axum::response::Response;
use bytes::Bytes;
use hyper::body::{Body as HttpBody, Frame, SizeHint};
use tokio::sync::Notify;
use tower::ServiceExt;

use crate::PeerId;

/// A request's task and stream state, roughly.
const REQUEST_OVERHEAD_BYTES: usize = 4_096;
/// The allocation of a chunk of a request's body, and its entry in a growing list.
const CHUNK_OVERHEAD_BYTES: usize = 96;

pub(super) struct ByteBudget {
    limit: usize,
    byte_count: AtomicUsize,
    excess: Notify,
    /// A logical clock, which orders the uses of connections.
    use_count: AtomicU64,
}

impl ByteBudget {
    pub fn new(limit: usize) -> Self {
        Self { limit, byte_count: 0.into(), excess: Notify::new(), use_count: 0.into() }
    }

    pub async fn wait_for_excess(&self) {
        self.excess.notified().await;
    }
}

/// As an extension of a response: the bytes that its body holds besides the chunks that it yields.
#[derive(Clone, Copy)]
pub struct BodyOverhead(pub usize);

/// Each request has that of its connection as an extension.
pub struct ConnectionMeter {
    pub source: IpAddr,
    budget: Arc<ByteBudget>,
    byte_count: AtomicUsize,
    last_use: AtomicU64,
    peer: OnceLock<PeerId>,
}

impl ConnectionMeter {
    pub(super) fn new(budget: Arc<ByteBudget>, source: IpAddr) -> Self {
        let last_use = budget.use_count.fetch_add(1, Relaxed).into();
        Self { source, budget, byte_count: 0.into(), last_use, peer: OnceLock::new() }
    }

    /// Moves the connection to the capacity that is reserved for `peer`, who signed a request on it.
    pub fn set_peer(&self, peer: PeerId) {
        self.peer.get_or_init(|| peer);
    }

    pub fn get_peer(&self) -> Option<PeerId> {
        self.peer.get().copied()
    }

    pub(super) fn count_bytes(&self) -> usize {
        self.byte_count.load(Relaxed)
    }

    pub(super) fn get_last_use(&self) -> u64 {
        self.last_use.load(Relaxed)
    }

    /// A request is charged until its response has ended, and a response until the socket takes it.
    pub(super) async fn serve_request(
        self: Arc<Self>,
        router: Router,
        mut request: Request,
    ) -> Result<Response, Infallible> {
        self.last_use.store(self.budget.use_count.fetch_add(1, Relaxed), Relaxed);
        request.extensions_mut().insert(self.clone());
        let charge = Arc::new(Charge::new(&self, count_head_bytes(&request)));
        let body_charge = charge.clone();
        let request = request.map(|body| {
            map_chunks(body, move |chunk| {
                body_charge.add_bytes(CHUNK_OVERHEAD_BYTES + chunk.len());
                // A slice of one byte would keep a whole read buffer.
                Bytes::copy_from_slice(&chunk)
            })
        });
        let response = router.oneshot(request).await?;
        charge.add_bytes(response.extensions().get::<BodyOverhead>().map_or(0, |it| it.0));
        let charge_chunk = move |chunk: Bytes| {
            let _charge = Charge::new(&charge.meter, chunk.len());
            Bytes::from_owner(ChargedChunk { chunk, _charge })
        };
        Ok(response.map(|body| map_chunks(body, charge_chunk)))
    }
}

fn count_head_bytes(request: &Request) -> usize {
    let headers = request.headers().iter().map(|(name, value)| name.as_str().len() + value.len());
    let target = request.uri().path_and_query().map_or(0, |target| target.as_str().len());
    REQUEST_OVERHEAD_BYTES + target + headers.sum::<usize>()
}

/// Counts toward its connection and the server until it drops.
struct Charge {
    meter: Arc<ConnectionMeter>,
    byte_count: AtomicUsize,
}

impl Charge {
    fn new(meter: &Arc<ConnectionMeter>, byte_count: usize) -> Self {
        let charge = Self { meter: meter.clone(), byte_count: 0.into() };
        charge.add_bytes(byte_count);
        charge
    }

    fn add_bytes(&self, byte_count: usize) {
        let budget = &self.meter.budget;
        self.byte_count.fetch_add(byte_count, Relaxed);
        self.meter.byte_count.fetch_add(byte_count, Relaxed);
        if budget.byte_count.fetch_add(byte_count, Relaxed) + byte_count > budget.limit {
            budget.excess.notify_one();
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let byte_count = *self.byte_count.get_mut();
        self.meter.byte_count.fetch_sub(byte_count, Relaxed);
        self.meter.budget.byte_count.fetch_sub(byte_count, Relaxed);
    }
}

struct ChargedChunk {
    chunk: Bytes,
    _charge: Charge,
}

impl AsRef<[u8]> for ChargedChunk {
    fn as_ref(&self) -> &[u8] {
        &self.chunk
    }
}

/// Unlike `BodyExt::map_frame`, keeps the size hint, from which Hyper writes `Content-Length`.
fn map_chunks(inner: Body, map: impl Fn(Bytes) -> Bytes + Send + Unpin + 'static) -> Body {
    Body::new(MappedBody { inner, map })
}

struct MappedBody<F> {
    inner: Body,
    map: F,
}

impl<F: Fn(Bytes) -> Bytes + Unpin> HttpBody for MappedBody<F> {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let frame = Pin::new(&mut self.inner).poll_frame(context);
        frame.map_ok(|frame| frame.map_data(&self.map))
    }

    fn is_end_stream(&self) -> bool {
        self.inner.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.inner.size_hint()
    }
}
