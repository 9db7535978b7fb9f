//! The HTTP client for other replicas.

use std::io::{self, Read};
use std::sync::Arc;
use std::time::Duration;

use borsh::BorshDeserialize;
use bytes::{Buf, Bytes};
use futures::{Stream, StreamExt as _};
use rand::seq::SliceRandom;
use reqwest::{Method, RequestBuilder};
use serde::Serialize;
use tokio::sync::{mpsc, watch};
use tovana_api::route::SUBMIT_BATCH_PATH;
use tovana_api::{BodyError, read_body};
use tovana_protocol::{Address, DecodeError, NetworkId, SecretKey, decode};
use tovana_transport::peer::{CREDENTIAL_HEADER, sign_credential};
use tovana_transport::{MemberClients, PageError, decode_prefix};

use super::frames::read_frames;
use super::messages::{CARRYOVER_PATH, EpochQuery, MAX_RESPONSE_BYTES, VOTES_PATH, VoteQuery};
use crate::consensus::guard::VoteReport;
use crate::mempool::MAX_CARRYOVER_BYTES;
use crate::runtime::{self, Instant};
use crate::{Peer, run_blocking};

/// TCP and TLS take two round trips, and each may take a second.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Longer than a server waits for a new block. The first read includes the connection's setup.
const READ_TIMEOUT: Duration = Duration::from_secs(3);
const KEEP_ALIVE_TIMEOUT: Duration = Duration::from_secs(2);
/// A read timeout would count the upload, so an upload has only this one.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(10);
/// About 10,000,000,000 records. Each chunk of a snapshot is verified as it arrives.
const MAX_STREAM_BYTES: usize = 1 << 40;
const MAX_QUEUED_CHUNKS: usize = 16;
const MIN_BYTES_PER_SECOND: usize = 1_000_000;
const CARRYOVER_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_REPORT_BYTES: usize = 4_096;
/// Above a certified header with the votes of the largest committee.
const MAX_VALUE_BYTES: usize = 8_192;

#[derive(Debug, thiserror::Error)]
pub enum RequestError {
    #[error(transparent)]
    Http(#[from] reqwest::Error),
    #[error(transparent)]
    Body(#[from] BodyError),
    #[error(transparent)]
    Page(#[from] PageError),
    #[error("the download is slower than {MIN_BYTES_PER_SECOND} bytes a second")]
    TooSlow,
    #[error(transparent)]
    Decode(#[from] DecodeError),
}

#[derive(Clone)]
pub struct Peers {
    clients: MemberClients,
    /// HTTP/2, so that a stream that is closed leaves its connection open for the next one.
    stream_clients: MemberClients,
    upload_clients: MemberClients,
    pages: runtime::PageReader,
    directory: watch::Receiver<Vec<Peer>>,
    network_id: NetworkId,
    identity_key: Arc<SecretKey>,
    own_address: Address,
    is_operator: bool,
}

impl Peers {
    pub fn new(
        directory: watch::Receiver<Vec<Peer>>,
        network_id: NetworkId,
        identity_key: SecretKey,
        is_operator: bool,
    ) -> Self {
        let clients = MemberClients::new(|identity| {
            identity.build_client().connect_timeout(CONNECT_TIMEOUT).read_timeout(READ_TIMEOUT)
        });
        let upload_clients = MemberClients::new(|identity| {
            identity.build_client().connect_timeout(CONNECT_TIMEOUT).timeout(UPLOAD_TIMEOUT)
        });
        let stream_clients = MemberClients::new(|identity| {
            (identity.build_http2_client())
                .read_timeout(READ_TIMEOUT)
                .http2_keep_alive_interval(KEEP_ALIVE_TIMEOUT)
                .http2_keep_alive_timeout(KEEP_ALIVE_TIMEOUT)
                .pool_idle_timeout(None)
        });
        let pages = runtime::PageReader::default();
        let (own_address, identity_key) = (identity_key.get_address(), identity_key.into());
        Self {
            clients,
            stream_clients,
            upload_clients,
            pages,
            directory,
            network_id,
            identity_key,
            own_address,
            is_operator,
        }
    }

    /// Every request carries a credential, or a flood of clients could evict its connection.
    fn start_request(
        &self,
        clients: &MemberClients,
        method: Method,
        peer: &Peer,
        path: &str,
    ) -> RequestBuilder {
        let url = format!("{}{path}", peer.url.trim_end_matches('/'));
        let credential = sign_credential(self.network_id, &self.identity_key, peer.address);
        clients.get_client(peer.address).request(method, url).header(CREDENTIAL_HEADER, credential)
    }

    fn build_request(&self, peer: &Peer, path: &str) -> RequestBuilder {
        self.start_request(&self.clients, Method::GET, peer, path)
    }

    /// Whether this node has a consensus key.
    pub fn is_operator(&self) -> bool {
        self.is_operator
    }

    pub fn get_own_address(&self) -> Address {
        self.own_address
    }

    pub fn watch_directory(&self) -> watch::Receiver<Vec<Peer>> {
        self.directory.clone()
    }

    pub fn find_peer(&self, address: &Address) -> Option<Peer> {
        self.directory.borrow().iter().find(|peer| peer.address == *address).cloned()
    }

    /// Whether `address` is this node or one of its peers.
    pub fn is_known(&self, address: &Address) -> bool {
        *address == self.own_address || self.find_peer(address).is_some()
    }

    /// Lists the other replicas in a random order, which spreads the load.
    pub fn list_shuffled(&self) -> Vec<Peer> {
        let mut peers = self.directory.borrow().clone();
        peers.retain(|peer| peer.address != self.own_address);
        peers.shuffle(&mut runtime::get_rng());
        peers
    }

    /// Returns a prefix of the list that `peer` serves.
    pub async fn fetch_page<T: BorshDeserialize + Send + 'static>(
        &self,
        peer: &Peer,
        path: &str,
        query: &impl Serialize,
    ) -> Result<Vec<T>, RequestError> {
        let request = self.build_request(peer, path).query(query);
        Ok(self.pages.fetch_page(request, MAX_RESPONSE_BYTES).await?)
    }

    /// Runs `read` on a blocking thread, with the response as it arrives. The download stops when
    /// `read` returns.
    pub async fn stream<T: Send + 'static>(
        &self,
        peer: &Peer,
        path: &str,
        query: &impl Serialize,
        read: impl FnOnce(&mut dyn Read) -> T + Send + 'static,
    ) -> Result<T, RequestError> {
        let request = self.build_request(peer, path).query(query);
        let response = runtime::send_request(request).await?.error_for_status()?;
        let (sender, chunks) = mpsc::channel(MAX_QUEUED_CHUNKS);
        let consume =
            run_blocking(move || read(&mut ChunkReader { chunks, current: Bytes::new() }));
        let (download, output) = tokio::join!(forward_chunks(response, sender), consume);
        download.map(|()| output)
    }

    /// Returns the reports of those of `addresses` that answer in time.
    pub async fn fetch_vote_reports(
        &self,
        addresses: &[Address],
        committee_index: u32,
        timeout: Duration,
    ) -> Vec<VoteReport> {
        let peers = self.list_shuffled();
        let fetch = async |address: &Address| {
            let peer = peers.iter().find(|peer| peer.address == *address)?;
            let query = VoteQuery { committee_index };
            let request = self.build_request(peer, VOTES_PATH).query(&query);
            let response = runtime::send_request(request.timeout(timeout)).await.ok()?;
            decode(&read_body(response.error_for_status().ok()?, MAX_REPORT_BYTES).await.ok()?).ok()
        };
        let requests: Vec<_> = addresses.iter().map(fetch).collect();
        futures::future::join_all(requests).await.into_iter().flatten().collect()
    }

    /// Returns the operations that `peer` carries over the takeover of `epoch`, if all arrive.
    pub async fn fetch_carryover(&self, peer: &Peer, epoch: u64) -> Option<Vec<Vec<u8>>> {
        let query = EpochQuery { start: epoch };
        let request = self.build_request(peer, CARRYOVER_PATH).query(&query);
        let response = runtime::send_request(request.timeout(CARRYOVER_TIMEOUT)).await.ok()?;
        let body = read_body(response.error_for_status().ok()?, MAX_CARRYOVER_BYTES).await.ok()?;
        run_blocking(move || decode_prefix(&body).ok()).await
    }

    /// Opens a response that does not end.
    pub async fn subscribe(&self, peer: &Peer, path: &str) -> reqwest::Result<reqwest::Response> {
        runtime::send_request(self.build_request(peer, path)).await?.error_for_status()
    }

    /// Opens a route of `address` that [`stream_latest`](super::stream_latest) serves. The stream
    /// ends when that node announces another URL.
    pub async fn subscribe_to_latest<T: BorshDeserialize>(
        &self,
        address: Address,
        path: &str,
    ) -> io::Result<impl Stream<Item = io::Result<T>> + use<T>> {
        let peer = self.find_peer(&address).ok_or_else(|| io::Error::other("no URL is known"))?;
        let request = self.start_request(&self.stream_clients, Method::GET, &peer, path);
        let response = runtime::send_request(request).await.and_then(|it| it.error_for_status());
        let frames = read_frames(response.map_err(io::Error::other)?, MAX_VALUE_BYTES);
        let mut directory = self.watch_directory();
        let url_change = async move {
            let has_moved = |it: &Peer| it.address == address && it.url != peer.url;
            drop(directory.wait_for(|peers| peers.iter().any(has_moved)).await);
        };
        Ok(frames.map(|frame| decode(&frame?).map_err(io::Error::other)).take_until(url_change))
    }

    /// Hands operations to `peer`, without waiting for their receipts.
    pub async fn submit_batch(&self, peer: &Peer, batch: Vec<u8>) -> Result<(), RequestError> {
        let request = self
            .start_request(&self.upload_clients, Method::POST, peer, SUBMIT_BATCH_PATH)
            .body(batch);
        runtime::send_request(request).await?.error_for_status()?;
        Ok(())
    }
}

/// Returns when the response ends, or when the receiver drops.
async fn forward_chunks(
    mut response: reqwest::Response,
    sender: mpsc::Sender<Bytes>,
) -> Result<(), RequestError> {
    let (start, mut byte_count) = (Instant::now(), 0);
    while let Some(chunk) = response.chunk().await? {
        byte_count += chunk.len();
        if byte_count > MAX_STREAM_BYTES {
            return Err(BodyError::TooLarge(MAX_STREAM_BYTES).into());
        }
        let allowance = Duration::from_secs((byte_count / MIN_BYTES_PER_SECOND) as u64);
        if start.elapsed() > READ_TIMEOUT + allowance {
            return Err(RequestError::TooSlow);
        }
        if sender.send(chunk).await.is_err() {
            break;
        }
    }
    Ok(())
}

/// Ends when the sender drops, so a cancelled download also frees the thread that reads it.
struct ChunkReader {
    chunks: mpsc::Receiver<Bytes>,
    current: Bytes,
}

impl Read for ChunkReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.current.is_empty()
            && let Some(chunk) = self.chunks.blocking_recv()
        {
            self.current = chunk;
        }
        (&mut self.current).reader().read(buffer)
    }
}
