//! Signs and serves this node's settled history to nodes that lack it.

use std::io::{self, BufWriter, Write};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use axum::Router;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout};
use tovana_protocol::{Address, BaseHeight, Digest};
use tovana_prover::HeightResult;

use super::messages::{
    GetResults, PAGE_HEIGHTS, ReadState, STATE_CHUNK_BYTES, SignSnapshot, hash_results,
};
use crate::dispute::build_blocking_route;
use crate::{Guard, peer};

/// A call waits this long for the next chunk, and is then answered with none.
const CHUNK_TIMEOUT: Duration = Duration::from_secs(2);
/// An export ends if its receiver does not take a chunk for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// A watcher replays eight intervals at once, and may have few peers. So a large node exports several.
const CORES_PER_EXPORT: usize = 8;
const MAX_PEER_EXPORTS: usize = 4;
/// An export takes one permit for this many entries of the ledger, so large states go one at a time.
const ENTRIES_PER_PERMIT: u64 = 4_000_000;

/// The digest of each complete page of results, so that a signature hashes one page at most.
#[derive(Default)]
pub(super) struct PageDigests(Mutex<Vec<Digest>>);

/// Each export holds a thread and up to a whole state, so each kind of sender has its own limit.
#[derive(Clone, Copy)]
enum SenderKind {
    Peer,
    Borrower,
    Stranger,
}

struct Exports {
    /// For each [`SenderKind`], with their total.
    permits: [(Arc<Semaphore>, u64); 3],
    /// Those from which no call is reading.
    waiting: Mutex<Vec<Export>>,
}

struct Export {
    /// The receiver, the height, and the offset of the next chunk.
    position: (Address, BaseHeight, u64),
    chunks: mpsc::Receiver<Vec<u8>>,
    last_read_time: Instant,
    /// The replay shares it, because that cannot be cancelled.
    _permit: Arc<OwnedSemaphorePermit>,
}

pub(super) fn build_routes(guard: &Guard) -> Router {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let peer_export_count = (core_count / CORES_PER_EXPORT).clamp(1, MAX_PEER_EXPORTS);
    let permits =
        [peer_export_count, 1, 1].map(|count| (Arc::new(Semaphore::new(count)), count as u64));
    let exports = Arc::new(Exports { permits, waiting: Mutex::default() });
    let read_state = peer::route(guard, move |guard: Guard, sender, request| {
        let exports = exports.clone();
        async move { exports.read_chunk(&guard, sender, request).await }
    });
    build_blocking_route(guard, sign_snapshot)
        .merge(build_blocking_route(guard, |guard, _, page| read_results(guard, page)))
        .merge(read_state)
}

fn sign_snapshot(guard: &Guard, _: Address, request: SignSnapshot) -> anyhow::Result<Vec<Digest>> {
    let SignSnapshot { height, block_hash } = request;
    let settled_height = guard.settlement.get_view().height;
    ensure!(height <= settled_height, "settlement is at height {settled_height}, below {height}");
    let actual = guard.settlement.history.get_archive().get_finality(height)?.hash;
    ensure!(actual == block_hash, "base block {height} has hash {actual}, not {block_hash}");
    let mut known_digests = guard.joining.page_digests.0.lock();
    let hash_page = |page: GetResults| {
        let is_complete = page.get_heights().len() == PAGE_HEIGHTS as usize;
        if let Some(digest) = known_digests.get(page.page_index as usize).filter(|_| is_complete) {
            return Ok(*digest);
        }
        let digest = hash_results(&read_results(guard, page)?);
        known_digests.extend(is_complete.then_some(digest));
        Ok(digest)
    };
    GetResults::list_pages(height).map(hash_page).collect()
}

fn read_results(guard: &Guard, page: GetResults) -> anyhow::Result<Vec<HeightResult>> {
    let results = guard.settlement.history.list_results(page.get_heights());
    results.with_context(|| format!("this node lacks a result of heights {:?}", page.get_heights()))
}

fn find_sender_kind(guard: &Guard, sender: &Address) -> SenderKind {
    if guard.joining.borrowers.lock().contains(sender) {
        SenderKind::Borrower
    } else if guard.peers.get_api_url(sender).is_some() {
        SenderKind::Peer
    } else {
        SenderKind::Stranger
    }
}

impl Exports {
    async fn read_chunk(
        &self,
        guard: &Guard,
        sender: Address,
        ReadState { height, offset }: ReadState,
    ) -> anyhow::Result<Vec<u8>> {
        let position = (sender, height, offset);
        let waiting = {
            let mut waiting = self.waiting.lock();
            waiting.retain(|export| !export.has_ended());
            waiting.extract_if(.., |export| export.position == position).next()
        };
        let start_export = || {
            ensure!(offset == 0, "the export of height {height} has ended");
            let (permits, total) = self.permits[find_sender_kind(guard, &sender) as usize].clone();
            let entry_count = guard.settlement.get_view().ledger.len();
            let count = entry_count.div_ceil(ENTRIES_PER_PERMIT).clamp(1, total) as u32;
            let permit = permits
                .try_acquire_many_owned(count)
                .context("this node is exporting another state")?;
            Ok(Export::start(guard, position, permit.into()))
        };
        let mut export = waiting.map_or_else(start_export, Ok)?;
        let chunk = timeout(CHUNK_TIMEOUT, export.chunks.recv()).await.unwrap_or(Some(Vec::new()));
        let chunk = chunk.with_context(|| format!("this node cannot export height {height}"))?;
        (export.position.2, export.last_read_time) = (offset + chunk.len() as u64, Instant::now());
        self.waiting.lock().push(export);
        Ok(chunk)
    }
}

impl Export {
    fn start(
        guard: &Guard,
        position @ (_, height, _): (Address, BaseHeight, u64),
        permit: Arc<OwnedSemaphorePermit>,
    ) -> Self {
        let (history, (sender, chunks)) = (guard.settlement.history.clone(), mpsc::channel(1));
        let mut writer = BufWriter::with_capacity(STATE_CHUNK_BYTES, ChunkWriter(sender));
        let mut send_state = move || {
            history.export_state(height)?.send_snapshot(&mut writer)?;
            anyhow::Ok(writer.flush()?)
        };
        let replay_permit = permit.clone();
        spawn_blocking(move || {
            let _permit = replay_permit;
            send_state().inspect_err(|error| tracing::debug!(%height, "an export ended: {error:#}"))
        });
        Self { position, chunks, last_read_time: Instant::now(), _permit: permit }
    }

    fn has_ended(&self) -> bool {
        self.chunks.is_closed()
            && (self.chunks.is_empty() || self.last_read_time.elapsed() > IDLE_TIMEOUT)
    }
}

struct ChunkWriter(mpsc::Sender<Vec<u8>>);

impl Write for ChunkWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let length = bytes.len().min(STATE_CHUNK_BYTES);
        let send = self.0.send_timeout(bytes[..length].to_vec(), IDLE_TIMEOUT);
        Handle::current().block_on(send).map_err(|_| io::ErrorKind::TimedOut)?;
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
