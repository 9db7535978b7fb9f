//! The HTTP client for other replicas.

use std::io::{self, Read};
use std::time::Duration;

use borsh::BorshDeserialize;
use bytes::{Buf, Bytes};
use rand::seq::SliceRandom;
use reqwest::{Method, RequestBuilder};
use serde::Serialize;
use tokio::sync::{mpsc, watch};
use tovana_api::route::{SUBMIT_BATCH_PATH, SUBMIT_CERTIFICATE};
use tovana_api::{BodyError, read_body};
use tovana_protocol::{Address, CertifiedHeader, DecodeError, decode};
use tovana_transport::{MemberClients, PageError, decode_prefix};

use super::messages::{CARRYOVER_PATH, EpochQuery, MAX_RESPONSE_BYTES, VOTES_PATH, VoteQuery};
use crate::consensus::guard::VoteReport;
use crate::mempool::MAX_CARRYOVER_BYTES;
use crate::runtime::{self, Instant};
use crate::{Peer, run_blocking};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// Longer than a server waits for a new block.
const READ_TIMEOUT: Duration = Duration::from_secs(2);
/// About 70,000,000 accounts.
const MAX_STREAM_BYTES: usize = 4_000_000_000;
const MAX_QUEUED_CHUNKS: usize = 16;
const MIN_BYTES_PER_SECOND: usize = 1_000_000;
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
const CARRYOVER_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_REPORT_BYTES: usize = 4_096;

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
    pages: runtime::PageReader,
    directory: watch::Receiver<Vec<Peer>>,
    own_address: Address,
    is_operator: bool,
}

impl Peers {
    pub fn new(
        directory: watch::Receiver<Vec<Peer>>,
        own_address: Address,
        is_operator: bool,
    ) -> Self {
        let clients = MemberClients::new(|identity| {
            identity.build_client().connect_timeout(CONNECT_TIMEOUT).read_timeout(READ_TIMEOUT)
        });
        Self { clients, pages: runtime::PageReader::default(), directory, own_address, is_operator }
    }

    fn build_request(&self, method: Method, peer: &Peer, path: &str) -> RequestBuilder {
        let url = format!("{}{path}", peer.url.trim_end_matches('/'));
        self.clients.get_client(peer.address).request(method, url)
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
        let request = self.build_request(Method::GET, peer, path).query(query);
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
        let request = self.build_request(Method::GET, peer, path).query(query);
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
    ) -> Vec<VoteReport> {
        let peers = self.list_shuffled();
        let fetch = async |address: &Address| {
            let peer = peers.iter().find(|peer| peer.address == *address)?;
            let query = VoteQuery { committee_index };
            let request = self.build_request(Method::GET, peer, VOTES_PATH).query(&query);
            let response = runtime::send_request(request.timeout(REPORT_TIMEOUT)).await.ok()?;
            decode(&read_body(response.error_for_status().ok()?, MAX_REPORT_BYTES).await.ok()?).ok()
        };
        let requests: Vec<_> = addresses.iter().map(fetch).collect();
        futures::future::join_all(requests).await.into_iter().flatten().collect()
    }

    /// Returns the operations that `peer` carries over the takeover of `epoch`, if all arrive.
    pub async fn fetch_carryover(&self, peer: &Peer, epoch: u64) -> Option<Vec<Vec<u8>>> {
        let query = EpochQuery { start: epoch };
        let request = self.build_request(Method::GET, peer, CARRYOVER_PATH).query(&query);
        let response = runtime::send_request(request.timeout(CARRYOVER_TIMEOUT)).await.ok()?;
        let body = read_body(response.error_for_status().ok()?, MAX_CARRYOVER_BYTES).await.ok()?;
        run_blocking(move || decode_prefix(&body).ok()).await
    }

    /// Opens a response that does not end.
    pub async fn subscribe(&self, peer: &Peer, path: &str) -> reqwest::Result<reqwest::Response> {
        runtime::send_request(self.build_request(Method::GET, peer, path)).await?.error_for_status()
    }

    /// Returns whether `watcher` has stored the block of `certified`.
    pub async fn submit_certificate(&self, watcher: Address, certified: &CertifiedHeader) -> bool {
        let peer = self.directory.borrow().iter().find(|peer| peer.address == watcher).cloned();
        let Some(peer) = peer else { return false };
        let request = self.build_request(Method::POST, &peer, SUBMIT_CERTIFICATE.path);
        let Ok(response) = runtime::send_request(request.json(certified)).await else {
            return false;
        };
        // A response that is dropped unread closes its connection.
        response.status().is_success() && read_body(response, MAX_REPORT_BYTES).await.is_ok()
    }

    /// Hands operations to `peer`, without waiting for their receipts.
    pub async fn submit_batch(&self, peer: &Peer, batch: Vec<u8>) -> Result<(), RequestError> {
        let request = self.build_request(Method::POST, peer, SUBMIT_BATCH_PATH).body(batch);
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
