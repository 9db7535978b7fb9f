//! Streams and HTTP requests between processes. No socket is opened.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::http::{Request, Response, StatusCode};
use borsh::BorshDeserialize;
use bytes::{Bytes, BytesMut};
use commonware_runtime::{Error, IoBufs};
use futures::{StreamExt as _, stream};
use rand::RngExt;
use reqwest::RequestBuilder;
use tokio::sync::{mpsc, oneshot};
use tovana_transport::{PageError, decode_prefix};
use tower::ServiceExt;

use super::facade::{Instant, get_rng, sleep, sleep_until, spawn, timeout};
use super::{Process, World};
use crate::runtime::{ACKNOWLEDGMENT_TIMEOUT, CONNECT_TIMEOUT, SILENCE_TIMEOUT};

const CONNECT_RETRY_DELAY: Duration = Duration::from_secs(1);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// Each pair is a sender and a recipient.
#[derive(Default)]
pub struct Links {
    /// The delay of each link that has one.
    pub latencies: BTreeMap<(u16, u16), Duration>,
    /// Each message takes up to this much longer.
    pub max_jitter: Duration,
    /// These drop what is sent. A connection that has lost data is reset once it could deliver
    /// again, or after [`ACKNOWLEDGMENT_TIMEOUT`].
    pub cut_streams: BTreeSet<(u16, u16)>,
    pub cut_requests: BTreeSet<(u16, u16)>,
    /// The host that answers in place of the recipient.
    pub redirections: BTreeMap<(u16, u16), u16>,
}

type Connection = (SocketAddr, Sink, Stream);
/// The chunks of a response, each with the time at which it was sent. `None` ends the response.
type Chunks = mpsc::UnboundedReceiver<(Instant, Option<Bytes>)>;
type Exchange = (Request<Body>, oneshot::Sender<Response<Chunks>>);

#[derive(Default)]
pub(super) struct Sockets {
    listeners: BTreeMap<u16, mpsc::UnboundedSender<Connection>>,
    servers: BTreeMap<u16, mpsc::UnboundedSender<Exchange>>,
}

pub struct Listener {
    address: SocketAddr,
    connections: mpsc::UnboundedReceiver<Connection>,
}

pub struct Sink {
    world: Arc<World>,
    link: (u16, u16),
    first_loss: Option<Instant>,
    packets: mpsc::UnboundedSender<(Instant, IoBufs)>,
}

pub struct Stream {
    buffer: BytesMut,
    packets: mpsc::UnboundedReceiver<(Instant, IoBufs)>,
}

#[derive(Clone, Default)]
pub struct PageReader {}

impl Process {
    fn resolve_host(&self, port: u16) -> u16 {
        self.world.links.lock().redirections.get(&(self.host, port)).copied().unwrap_or(port)
    }

    pub fn serve_router(self: &Arc<Self>, router: Router) {
        let (sender, mut exchanges) = mpsc::unbounded_channel::<Exchange>();
        self.world.sockets.lock().servers.insert(self.host, sender);
        self.spawn(async move {
            while let Some((request, sender)) = exchanges.recv().await {
                let response = router.clone().oneshot(request);
                spawn(async move {
                    let (parts, body) = response.await.unwrap().into_parts();
                    let (chunk_sender, chunks) = mpsc::unbounded_channel();
                    sender.send(Response::from_parts(parts, chunks)).ok();
                    let mut body = body.into_data_stream();
                    while !chunk_sender.is_closed()
                        && let Some(chunk) = body.next().await
                    {
                        chunk_sender.send((Instant::now(), Some(chunk.unwrap()))).ok();
                    }
                    chunk_sender.send((Instant::now(), None)).ok();
                });
            }
        });
    }
}

impl World {
    fn draw_latency(&self, link: (u16, u16)) -> Duration {
        let links = self.links.lock();
        let latency = links.latencies.get(&link).copied().unwrap_or_default();
        latency + links.max_jitter.mul_f64(get_rng().random())
    }

    fn open_pipe(self: &Arc<Self>, link: (u16, u16)) -> (Sink, Stream) {
        let (sender, packets) = mpsc::unbounded_channel();
        let sink = Sink { world: Arc::clone(self), link, first_loss: None, packets: sender };
        (sink, Stream { buffer: BytesMut::new(), packets })
    }
}

pub async fn bind(address: SocketAddr) -> Result<Listener, Error> {
    let (process, (sender, connections)) = (Process::get_current(), mpsc::unbounded_channel());
    process.world.sockets.lock().listeners.insert(process.host, sender);
    Ok(Listener { address, connections })
}

pub async fn dial(address: SocketAddr) -> Result<(Sink, Stream), Error> {
    let process = Process::get_current();
    let (world, own, peer) = (&process.world, process.host, process.resolve_host(address.port()));
    let connect = async {
        while world.links.lock().cut_streams.contains(&(own, peer)) {
            sleep(CONNECT_RETRY_DELAY).await;
        }
        sleep(world.draw_latency((own, peer)) + world.draw_latency((peer, own))).await;
    };
    timeout(CONNECT_TIMEOUT, connect).await.map_err(|_| Error::Timeout)?;
    let ((sink, peer_stream), (peer_sink, stream)) =
        (world.open_pipe((own, peer)), world.open_pipe((peer, own)));
    let listener = world.sockets.lock().listeners.get(&peer).cloned();
    let connection = (SocketAddr::new(address.ip(), own), peer_sink, peer_stream);
    listener.and_then(|it| it.send(connection).ok()).ok_or(Error::ConnectionFailed)?;
    Ok((sink, stream))
}

/// An unreachable host answers 503.
pub async fn send_request(request: RequestBuilder) -> reqwest::Result<reqwest::Response> {
    let (process, request) = (Process::get_current(), request.build()?);
    let (world, peer) = (&process.world, process.resolve_host(request.url().port().unwrap()));
    let body = request.body().and_then(reqwest::Body::as_bytes).unwrap_or_default().to_vec();
    let builder = Request::builder().method(request.method()).uri(request.url().as_str());
    let (sender, receiver) = oneshot::channel();
    sleep(world.draw_latency((process.host, peer))).await;
    let is_cut = world.links.lock().cut_requests.contains(&(process.host, peer));
    let server = world.sockets.lock().servers.get(&peer).filter(|_| !is_cut).cloned();
    server.map(|server| server.send((builder.body(body.into()).unwrap(), sender)).ok());
    let response = timeout(REQUEST_TIMEOUT, receiver).await.ok().and_then(Result::ok);
    let latency = world.draw_latency((peer, process.host));
    sleep(latency).await;
    let Some(response) = response else {
        let failure = Response::builder().status(StatusCode::SERVICE_UNAVAILABLE);
        return Ok(failure.body(Bytes::new()).unwrap().into());
    };
    Ok(response.map(|chunks| receive_body(chunks, latency)).into())
}

/// The body fails if its server is killed.
fn receive_body(chunks: Chunks, latency: Duration) -> reqwest::Body {
    reqwest::Body::wrap_stream(stream::try_unfold(chunks, move |mut chunks| async move {
        let (send_time, chunk) = chunks.recv().await.ok_or(io::ErrorKind::ConnectionReset)?;
        sleep_until(send_time + latency).await;
        io::Result::Ok(chunk.map(|chunk| (chunk, chunks)))
    }))
}

impl PageReader {
    pub async fn fetch_page<T: BorshDeserialize>(
        &self,
        request: RequestBuilder,
        _: usize,
    ) -> Result<Vec<T>, PageError> {
        Ok(decode_prefix(&send_request(request).await?.error_for_status()?.bytes().await?)?)
    }
}

impl commonware_runtime::Listener for Listener {
    type Sink = Sink;
    type Stream = Stream;

    async fn accept(&mut self) -> Result<Connection, Error> {
        self.connections.recv().await.ok_or(Error::Closed)
    }

    fn local_addr(&self) -> std::io::Result<SocketAddr> {
        Ok(self.address)
    }
}

impl commonware_runtime::Sink for Sink {
    async fn send(&mut self, packet: impl Into<IoBufs> + Send) -> Result<(), Error> {
        let is_cut = self.world.links.lock().cut_streams.contains(&self.link);
        self.first_loss = self.first_loss.or(is_cut.then(Instant::now));
        if let Some(first_loss) = self.first_loss {
            let is_open = is_cut && first_loss.elapsed() < ACKNOWLEDGMENT_TIMEOUT;
            return is_open.then_some(()).ok_or(Error::SendFailed);
        }
        let arrival = Instant::now() + self.world.draw_latency(self.link);
        // A reset follows the peer's earlier packets, so only the stream reports a closed connection.
        self.packets.send((arrival, packet.into())).ok();
        Ok(())
    }
}

impl commonware_runtime::Stream for Stream {
    async fn recv(&mut self, length: usize) -> Result<IoBufs, Error> {
        while self.buffer.len() < length {
            let packet = timeout(SILENCE_TIMEOUT, self.packets.recv()).await;
            let (arrival, packet) = packet.map_err(|_| Error::Timeout)?.ok_or(Error::RecvFailed)?;
            sleep_until(arrival).await;
            self.buffer.extend_from_slice(packet.coalesce().as_ref());
        }
        Ok(self.buffer.split_to(length).freeze().into())
    }

    fn peek(&self, max_length: usize) -> &[u8] {
        &self.buffer[..max_length.min(self.buffer.len())]
    }
}
