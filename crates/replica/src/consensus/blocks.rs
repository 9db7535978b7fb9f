//! The recent blocks of an epoch. Each is in the journal before any caller sees it.
//!
//! A block that the broadcast did not bring is requested from other operators. They keep only
//! recent ones, so an operator that is further behind relies on the HTTP follower.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_codec::{DecodeExt, Encode, EncodeSize};
use commonware_consensus::types::View;
use commonware_cryptography::ed25519::PublicKey;
use commonware_cryptography::sha256;
use commonware_p2p::utils::mux::SubSender;
use commonware_p2p::{Recipients, Sender as _};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::sync::SetOnce;
use tovana_protocol::{Digest, Header, decode, encode};

use super::Block;
use super::broadcast::Broadcaster;
use super::channels::ChannelReceiver;
use super::inbox::Inbox;
use super::journal::{Journal, Record, RecordKind};
use super::network::Sender;
use crate::chain::Chain;
use crate::run_blocking;
use crate::runtime::{self, Instant};

/// The broadcast is usually just about to arrive.
const FIRST_REQUEST_DELAY: Duration = Duration::from_millis(40);
/// Each answer is the whole block, so frequent requests would divide a slow link among the copies.
const MAX_REQUEST_INTERVAL: Duration = Duration::from_millis(1_280);
const BRIEF_FETCH_TIMEOUT: Duration = Duration::from_millis(500);
const PEERS_PER_REQUEST: usize = 2;
/// The backlog is the stored blocks between the head and the last finalization. A quorum does not
/// wait for a slow operator, which would otherwise keep every block, and a state for each.
const MAX_BACKLOG_BLOCKS: usize = 64;
const MAX_BACKLOG_BYTES: usize = 64 << 20;

/// A proposal as consensus names it. A faulty leader may name a block of another view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct BlockId {
    pub view: u64,
    pub digest: Digest,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Message {
    Request(BlockId),
    Response(BlockId, Vec<u8>),
}

#[derive(Default)]
struct Entry {
    block: SetOnce<Arc<Block>>,
    arrival: OnceLock<Instant>,
    /// Held by the one waiter that sends requests.
    requester: tokio::sync::Mutex<()>,
    /// Shared by all responses. Copies would fill the send queue of a peer that never reads.
    response: OnceLock<Bytes>,
}

pub struct BlockStore {
    chain: Arc<Chain>,
    finalized_view: AtomicU64,
    journal: Arc<Journal>,
    broadcaster: Broadcaster,
    sender: SubSender<Sender>,
    peers: Vec<PublicKey>,
    entries: Mutex<BTreeMap<BlockId, Arc<Entry>>>,
}

impl BlockId {
    pub fn new(view: View, digest: sha256::Digest) -> Self {
        Self { view: view.get(), digest: Digest(digest.0) }
    }

    pub fn from_parent(child: &Header) -> Self {
        Self { view: child.parent_view, digest: child.parent }
    }
}

impl Entry {
    fn encode_response(&self, id: BlockId) -> Option<Bytes> {
        let block = self.block.get()?;
        let build = || encode(&Message::Response(id, block.encode().into())).into();
        Some(self.response.get_or_init(build).clone())
    }
}

impl BlockStore {
    pub fn new(
        chain: Arc<Chain>,
        journal: Arc<Journal>,
        broadcaster: Broadcaster,
        sender: SubSender<Sender>,
        peers: Vec<PublicKey>,
    ) -> Self {
        let (finalized_view, entries) = Default::default();
        Self { chain, finalized_view, journal, broadcaster, sender, peers, entries }
    }

    pub fn record_finalization(&self, view: u64) {
        self.finalized_view.fetch_max(view, Ordering::Relaxed);
    }

    /// Takes back the blocks among the journal's `records`. Blocks the thread.
    pub fn restore_blocks(&self, records: impl Iterator<Item = Record>) {
        for Record { view, payload, .. } in
            records.filter(|record| record.kind == RecordKind::Block)
        {
            if let Ok(block) = Block::decode(payload) {
                let entry = self.get_entry(BlockId { view, digest: block.get_digest() });
                entry.block.set(Arc::new(block)).ok();
            }
        }
    }

    pub fn get_block(&self, id: BlockId) -> Option<Arc<Block>> {
        self.entries.lock().get(&id)?.block.get().cloned()
    }

    pub fn insert_block(&self, view: u64, block: Arc<Block>) {
        let entry = self.get_entry(BlockId { view, digest: block.get_digest() });
        if !entry.block.initialized() {
            self.journal.append(Record { kind: RecordKind::Block, view, payload: block.encode() });
            entry.arrival.get_or_init(Instant::now);
            entry.block.set(block).ok();
        }
    }

    /// Returns the earliest arrival of a block whose view satisfies `predicate`.
    pub fn find_first_arrival(&self, predicate: impl Fn(u64) -> bool) -> Option<Instant> {
        let entries = self.entries.lock();
        let selected = entries.iter().filter(|(id, _)| predicate(id.view));
        selected.filter_map(|(_, entry)| entry.arrival.get().copied()).min()
    }

    pub fn remove_below(&self, view: u64) {
        let mut entries = self.entries.lock();
        entries.retain(|id, _| id.view >= view);
        self.chain.metrics.cached_block_count.set(entries.len() as i64);
    }

    /// Waits for a block without requesting it, because its leader may have sent it to nobody.
    pub async fn receive_block(&self, id: BlockId) -> Arc<Block> {
        self.wait_for_capacity(id).await;
        let entry = self.get_entry(id);
        runtime::select! {
            biased;
            block = entry.block.wait() => Arc::clone(block),
            block = self.broadcaster.wait_for_block(id.digest) => {
                self.insert_block(id.view, Arc::clone(&block));
                block
            }
        }
    }

    /// Waits for a block that some honest operator is known to hold.
    pub async fn fetch_block(&self, id: BlockId) -> Arc<Block> {
        self.wait_for_capacity(id).await;
        runtime::select! {
            biased;
            block = self.receive_block(id) => block,
            never = self.send_requests(id) => never,
        }
    }

    /// Starts to fetch a block that has a certificate. Delivery finds its ancestors one round trip
    /// at a time, so an operator that relied on that would fall further behind a distant leader.
    pub fn prefetch_block(self: &Arc<Self>, id: BlockId) {
        if self.get_block(id).is_none() && !self.is_backlog_full(&self.chain.get_view()) {
            let store = Arc::clone(self);
            runtime::spawn(async move { store.fetch_briefly(id).await });
        }
    }

    /// Gives up after a few requests, because peers keep only recent blocks.
    pub async fn fetch_briefly(&self, id: BlockId) -> Option<Arc<Block>> {
        runtime::timeout(BRIEF_FETCH_TIMEOUT, self.fetch_block(id)).await.ok()
    }

    pub async fn serve_peers(&self, receiver: ChannelReceiver) {
        let mut inbox = Inbox::new(receiver);
        while let Some((peer, bytes)) = inbox.receive_message().await {
            match decode(bytes.as_ref()) {
                Ok(Message::Request(id)) => {
                    let entry = self.entries.lock().get(&id).cloned();
                    if let Some(response) = entry.and_then(|entry| entry.encode_response(id)) {
                        self.sender.clone().send(Recipients::One(peer), response, false);
                    }
                }
                Ok(Message::Response(id, encoded)) if self.is_missing(id) => {
                    let decode_block = run_blocking(move || Block::decode(encoded).ok());
                    let block = inbox.buffer_until(decode_block).await;
                    if let Some(block) = block.filter(|block| block.get_digest() == id.digest) {
                        self.insert_block(id.view, Arc::new(block));
                    }
                }
                _ => {}
            }
        }
    }

    /// Delays a block above the last finalization while the backlog is full. The commits that
    /// empty the backlog need no such block.
    async fn wait_for_capacity(&self, id: BlockId) {
        if id.view > self.finalized_view.load(Ordering::Relaxed) {
            self.wait_for_backlog().await;
        }
    }

    /// Returns once the backlog is below its limits.
    pub async fn wait_for_backlog(&self) {
        self.chain.wait_for_view(|head| !self.is_backlog_full(head)).await;
    }

    fn is_backlog_full(&self, head: &crate::View) -> bool {
        let head_view = head.get_head_in_epoch().map_or(0, |it| it.header.view);
        let views = head_view.saturating_add(1)..=self.finalized_view.load(Ordering::Relaxed);
        let entries = self.entries.lock();
        let backlog = (entries.iter().filter(|(id, _)| views.contains(&id.view)))
            .filter_map(|(_, entry)| entry.block.get());
        backlog.clone().count() >= MAX_BACKLOG_BLOCKS
            || backlog.map(|block| block.encode_size()).sum::<usize>() >= MAX_BACKLOG_BYTES
    }

    async fn send_requests(&self, id: BlockId) -> ! {
        let entry = self.get_entry(id);
        let _requester = entry.requester.lock().await;
        let (mut peers, mut delay) = (self.peers.clone(), FIRST_REQUEST_DELAY);
        loop {
            runtime::sleep(delay).await;
            delay = MAX_REQUEST_INTERVAL.min(2 * delay);
            peers.shuffle(&mut runtime::get_rng());
            let recipients = peers.iter().take(PEERS_PER_REQUEST).cloned().collect();
            tracing::debug!(view = id.view, "requesting a block");
            let request = encode(&Message::Request(id));
            self.sender.clone().send(Recipients::Some(recipients), request, false);
        }
    }

    fn is_missing(&self, id: BlockId) -> bool {
        self.entries.lock().get(&id).is_some_and(|entry| !entry.block.initialized())
    }

    fn get_entry(&self, id: BlockId) -> Arc<Entry> {
        let mut entries = self.entries.lock();
        let entry = Arc::clone(entries.entry(id).or_default());
        self.chain.metrics.cached_block_count.set(entries.len() as i64);
        entry
    }
}

#[cfg(test)]
mod tests {
    use tovana_ledger::testkit::TestNetwork;
    use tovana_protocol::Era;

    use super::*;

    #[test]
    fn repeated_requests_for_a_block_share_one_response() {
        let header = Header::from_genesis(&TestNetwork::start(Era::NEWEST).genesis);
        let block = Block::new(header, 0, Vec::new(), Default::default()).unwrap();
        let (id, entry) = (BlockId { view: 1, digest: block.get_digest() }, Entry::default());
        assert_eq!(entry.encode_response(id), None);

        entry.block.set(Arc::new(block)).unwrap();
        let responses = [(); 2].map(|()| entry.encode_response(id).unwrap());
        assert_eq!(responses[0].as_ptr(), responses[1].as_ptr());
        let Ok(Message::Response(_, encoded)) = decode(&responses[0]) else {
            panic!("no response")
        };
        assert_eq!(Block::decode(encoded).unwrap().get_digest(), id.digest);
    }
}
