//! Signs and serves this node's settled history to nodes that lack it.

use std::io::{self, BufWriter, Write};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use axum::Router;
use tokio::runtime::Handle;
use tokio::sync::{Mutex, mpsc};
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

/// The digest of each complete page of results, so that a signature hashes one page at most.
#[derive(Default)]
pub(super) struct PageDigests(parking_lot::Mutex<Vec<Digest>>);

/// Each export holds a thread and up to a whole state, so each kind of sender has one.
#[derive(Clone, Copy)]
enum SenderKind {
    Peer,
    Borrower,
    Stranger,
}

struct Export {
    /// The receiver, the height, and the offset of the next chunk.
    position: (Address, BaseHeight, u64),
    chunks: mpsc::Receiver<Vec<u8>>,
    last_read_time: Instant,
}

pub(super) fn build_routes(guard: &Guard) -> Router {
    let exports = Arc::new(<[Mutex<Option<Export>>; 3]>::default());
    let read_state = peer::route(guard, move |guard: Guard, sender, request| {
        let exports = exports.clone();
        async move {
            let mut export = exports[find_sender_kind(&guard, &sender) as usize].lock().await;
            read_chunk(&guard, &mut export, sender, request).await
        }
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

async fn read_chunk(
    guard: &Guard,
    slot: &mut Option<Export>,
    sender: Address,
    ReadState { height, offset }: ReadState,
) -> anyhow::Result<Vec<u8>> {
    let position = (sender, height, offset);
    slot.take_if(|export| export.has_ended());
    ensure!(slot.is_some() || offset == 0, "the export of height {height} has ended");
    let export = slot.get_or_insert_with(|| Export::start(guard, position));
    ensure!(export.position == position, "this node is exporting another state");
    let chunk = timeout(CHUNK_TIMEOUT, export.chunks.recv()).await.unwrap_or(Some(Vec::new()));
    let chunk = chunk.with_context(|| format!("this node cannot export height {height}"))?;
    (export.position.2, export.last_read_time) = (offset + chunk.len() as u64, Instant::now());
    Ok(chunk)
}

impl Export {
    fn start(guard: &Guard, position @ (_, height, _): (Address, BaseHeight, u64)) -> Self {
        let (history, (sender, chunks)) = (guard.settlement.history.clone(), mpsc::channel(1));
        let mut writer = BufWriter::with_capacity(STATE_CHUNK_BYTES, ChunkWriter(sender));
        let mut send_state = move || {
            history.export_state(height)?.send_snapshot(&mut writer)?;
            anyhow::Ok(writer.flush()?)
        };
        spawn_blocking(move || {
            send_state().inspect_err(|error| tracing::debug!(%height, "an export ended: {error:#}"))
        });
        Self { position, chunks, last_read_time: Instant::now() }
    }

    /// A replay cannot be cancelled, so it keeps its slot even if its receiver has gone.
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
