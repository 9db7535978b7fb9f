//! Carries proposals from the leader to the other operators, in the cheapest of three forms.
//!
//! - A block whose operations were spread in advance goes out as a [`Manifest`]. An operator that
//!   lacks one of its batches asks the leader for the block.
//! - Otherwise a small block goes to each operator whole.
//! - A large one would saturate the leader's link, so each operator gets one shard and relays it
//!   to all. Every link then carries about `3 / n` of the block.
//!
//! This is best effort, and the block store fetches whatever is missing. So only what the leader of
//! a nearby view sent is kept, which bounds the memory and the relaying that a peer can cause.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::{DecodeExt, Encode, EncodeSize};
use commonware_consensus::types::View;
use commonware_cryptography::certificate::Scheme as _;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::utils::mux::SubSender;
use commonware_p2p::{Recipients, Sender as _};
use commonware_utils::ordered::Quorum;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tovana_protocol::{Digest, decode, encode};

use super::channels::ChannelReceiver;
use super::convert::to_address;
use super::exclusions::count_tolerated_faults;
use super::inbox::Inbox;
use super::leaders::Leaders;
use super::manifest::Manifest;
use super::network::Sender;
use super::shards::{Coding, Commitment, ShardSets};
use super::{Block, MAX_BLOCK_BYTES};
use crate::chain::Chain;
use crate::run_blocking;
use crate::runtime::{self, Instant};

/// A leader may propose this far ahead of the view that this node is in.
const MAX_VIEWS_AHEAD: u64 = 32;
const MAX_VIEWS_BEHIND: u64 = 10;
/// A leader may replace the first proposal of its term once, and follow a manifest with the block.
const MAX_MESSAGES_PER_VIEW: usize = 4;
/// The tolerated faulty operators share this. Each peer may fill an equal part with cached views.
const MAX_FAULTY_BYTES: usize = 416 << 20;
/// Manifests and shards expand, so the decoded blocks have a limit of their own. Four views fit.
const MAX_DECODED_BYTES: usize = 4 * MAX_MESSAGES_PER_VIEW * MAX_BLOCK_BYTES;
/// A block of this size is decoded faster than two thread switches.
const MAX_INLINE_BYTES: usize = 32 * 1024;
const MAX_CONCURRENT_REBUILDS: usize = 4;
/// The time to wait for a batch that a manifest names. The batch takes a shorter network path than
/// the manifest, so it rarely arrives later.
const BATCH_TIMEOUT: Duration = Duration::from_millis(40);
/// A batch that is this late was withheld, and not delayed by load.
const REPORT_DELAY: Duration = Duration::from_millis(500);
const MAX_REPORTED_BATCHES: usize = 256;
/// The next request makes the leader send shards to all. So an operator that spreads a batch only
/// to the leader cannot make it send the whole block to each of the others.
const MAX_WHOLE_BLOCK_REPLIES: usize = 2;

#[derive(BorshSerialize, BorshDeserialize)]
struct Message {
    view: u64,
    content: Content,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Content {
    Block(Vec<u8>),
    /// From the leader, it is the recipient's shard. From anyone else, it is the sender's.
    Shard(Commitment, Vec<u8>),
    Manifest(Box<Manifest>),
    /// Asks the leader for the block of its manifest.
    Request,
    /// Tells the leader which batches of its manifest never arrived.
    MissingBatches(Vec<Digest>),
}

#[derive(Default)]
struct ViewEntry {
    blocks: Vec<Arc<Block>>,
    shards: ShardSets,
    /// The length of each admitted message, by peer.
    message_lengths: HashMap<PublicKey, Vec<usize>>,
    /// This leader's block while others may request it, and the number of requests so far.
    requestable: Option<(Arc<Block>, usize)>,
}

#[derive(Clone)]
pub struct Broadcaster {
    chain: Arc<Chain>,
    leaders: Arc<Leaders>,
    sender: SubSender<Sender>,
    coding: Option<Coding>,
    views: Arc<Mutex<BTreeMap<u64, ViewEntry>>>,
    arrivals: Arc<Notify>,
    rebuild_permits: Arc<Semaphore>,
}

impl Broadcaster {
    pub fn new(chain: Arc<Chain>, leaders: Arc<Leaders>, sender: SubSender<Sender>) -> Self {
        let coding = Coding::new(leaders.scheme.participants().len() as u16);
        Self {
            chain,
            leaders,
            sender,
            coding,
            views: Arc::default(),
            arrivals: Arc::default(),
            rebuild_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_REBUILDS)),
        }
    }

    pub fn send_block(&self, view: u64, block: Arc<Block>) {
        let Some(manifest) = self.encode_manifest(view, &block) else {
            return self.send_data(view, block);
        };
        let mut views = self.views.lock();
        views.retain(|cached, _| *cached + MAX_VIEWS_AHEAD >= view);
        views.entry(view).or_default().requestable = Some((block, 0));
        self.sender.clone().send(Recipients::All, manifest, false);
    }

    pub async fn wait_for_block(&self, digest: Digest) -> Arc<Block> {
        loop {
            let arrival = self.arrivals.notified();
            if let Some(block) = self.find_block(digest) {
                return block;
            }
            arrival.await;
        }
    }

    pub async fn receive_messages(self, receiver: ChannelReceiver) {
        let mut inbox = Inbox::new(receiver);
        while let Some((peer, bytes)) = inbox.receive_message().await {
            let Ok(Message { view, content }) = decode(bytes.as_ref()) else { continue };
            // Candidates are connected too, and the bound on faults does not cover them.
            if self.leaders.scheme.participants().index(&peer).is_none() {
                continue;
            }
            if let Content::MissingBatches(digests) = content {
                // Its view has passed.
                self.accept_report(&peer, &digests);
            } else if self.admit(&peer, view, bytes.len()) {
                self.accept_content(peer, view, content);
            }
        }
    }

    fn accept_content(&self, peer: PublicKey, view: u64, content: Content) {
        let this = self.clone();
        match content {
            Content::Block(encoded) if self.is_leader(&peer, view) => {
                let is_small = encoded.len() <= MAX_INLINE_BYTES;
                let insert = move || this.insert_block(view, Block::decode(encoded).ok());
                if is_small {
                    insert()
                } else {
                    runtime::spawn_blocking(insert);
                }
            }
            Content::Manifest(manifest) if self.is_leader(&peer, view) => {
                runtime::spawn(this.accept_manifest(peer, view, *manifest));
            }
            Content::Shard(commitment, shard) => {
                self.accept_shard(&peer, view, commitment, shard);
            }
            Content::Request => {
                self.answer_request(peer, view);
            }
            Content::Block(_) | Content::Manifest(_) | Content::MissingBatches(_) => {}
        }
    }

    fn is_leader(&self, peer: &PublicKey, view: u64) -> bool {
        let participants = self.leaders.scheme.participants();
        view > 0 && participants.index(peer) == Some(self.leaders.get_leader(View::new(view)))
    }

    /// Counts a message against its sender's allowance, and forgets past views.
    fn admit(&self, peer: &PublicKey, view: u64, length: usize) -> bool {
        let current = self.leaders.current_view.borrow().get();
        let window = current.saturating_sub(MAX_VIEWS_BEHIND)..current + MAX_VIEWS_AHEAD;
        let mut views = self.views.lock();
        views.retain(|view, _| *view >= window.start);
        let max_bytes = MAX_FAULTY_BYTES / self.get_fault_count().max(1);
        window.contains(&view) && record_message(&mut views, (peer, view), length, max_bytes)
    }

    fn get_fault_count(&self) -> usize {
        count_tolerated_faults(self.leaders.scheme.participants().len())
    }

    fn find_block(&self, digest: Digest) -> Option<Arc<Block>> {
        let views = self.views.lock();
        let mut blocks = views.values().flat_map(|entry| &entry.blocks);
        blocks.find(|block| block.get_digest() == digest).cloned()
    }

    fn insert_block(&self, view: u64, block: Option<Block>) {
        let Some(block) = block else { return };
        let current = self.leaders.current_view.borrow().get();
        cache_block(&mut self.views.lock(), view, Arc::new(block), current);
        self.arrivals.notify_waiters();
    }

    async fn accept_manifest(self, leader: PublicKey, view: u64, manifest: Manifest) {
        let batches = self.chain.mempool.batches.wait_for_batches(&manifest.batch_digests);
        let Ok(batches) = runtime::timeout(BATCH_TIMEOUT, batches).await else {
            self.chain.metrics.fetched_proposals.inc();
            self.send_content(Recipients::One(leader.clone()), view, Content::Request);
            return self.report_missing(leader, view, &manifest.batch_digests).await;
        };
        let _permit = Arc::clone(&self.rebuild_permits).acquire_owned().await;
        run_blocking(move || self.insert_block(view, manifest.rebuild_block(&batches))).await;
    }

    async fn report_missing(&self, leader: PublicKey, view: u64, digests: &[Digest]) {
        runtime::sleep(REPORT_DELAY).await;
        let mut missing = self.chain.mempool.batches.list_missing(digests);
        missing.truncate(MAX_REPORTED_BATCHES);
        if !missing.is_empty() {
            self.send_content(Recipients::One(leader), view, Content::MissingBatches(missing));
        }
    }

    fn accept_report(&self, voter: &PublicKey, digests: &[Digest]) {
        let fault_count = self.get_fault_count();
        let (voter, now) = (to_address(voter), Instant::now());
        for digest in digests.iter().take(MAX_REPORTED_BATCHES) {
            self.chain.mempool.batches.report_missing(digest, voter, fault_count, now);
        }
    }

    fn answer_request(&self, peer: PublicKey, view: u64) -> Option<()> {
        let (block, request_count) = self.views.lock().get_mut(&view)?.requestable.take()?;
        if request_count < MAX_WHOLE_BLOCK_REPLIES {
            self.send_content(Recipients::One(peer), view, Content::Block(block.encode().into()));
            self.views.lock().get_mut(&view)?.requestable = Some((block, request_count + 1));
        } else {
            self.send_data(view, block);
        }
        Some(())
    }

    fn accept_shard(
        &self,
        peer: &PublicKey,
        view: u64,
        commitment: Commitment,
        shard: Vec<u8>,
    ) -> Option<()> {
        let (scheme, coding) = (&self.leaders.scheme, self.coding?);
        let is_direct = self.is_leader(peer, view);
        if !is_direct && self.views.lock().get(&view)?.shards.is_complete(&commitment) {
            return None;
        }
        let owner =
            if is_direct { scheme.me()?.index() } else { scheme.participants().index(peer)? };
        let checked = coding.check_shard(commitment, owner.get() as u16, shard.clone())?;
        if is_direct {
            let others = scheme.participants().iter().filter(|key| *key != peer).cloned().collect();
            self.send_content(Recipients::Some(others), view, Content::Shard(commitment, shard));
        }
        let shards =
            self.views.lock().get_mut(&view)?.shards.insert(coding, commitment, checked)?;
        let this = self.clone();
        runtime::spawn_blocking(move || {
            let encoded = coding.join_shards(commitment, &shards);
            this.insert_block(view, encoded.and_then(|encoded| Block::decode(encoded).ok()));
        });
        Some(())
    }

    /// Returns the manifest's message, if sending it to all costs less than sending the block.
    fn encode_manifest(&self, view: u64, block: &Block) -> Option<Vec<u8>> {
        let may_name = |digest: &_| self.chain.mempool.batches.may_name(digest, Instant::now());
        let content = Content::Manifest(Box::new(Manifest::describe_block(block, may_name)?));
        let message = encode(&Message { view, content });
        let shard_bytes = 3 * block.encode_size() / self.leaders.scheme.participants().len();
        let limit = shard_bytes.max(self.chain.tuning.min_coded_block_bytes);
        (message.len() < limit.min(block.encode_size())).then_some(message)
    }

    /// Sends the block to all, whole or in shards.
    fn send_data(&self, view: u64, block: Arc<Block>) {
        let is_large = block.encode_size() >= self.chain.tuning.min_coded_block_bytes;
        let Some(coding) = self.coding.filter(|_| is_large) else {
            return self.send_content(Recipients::All, view, Content::Block(block.encode().into()));
        };
        let this = self.clone();
        runtime::spawn_blocking(move || {
            let Some((commitment, shards)) = coding.split_block(&block.encode()) else { return };
            for (recipient, shard) in this.leaders.scheme.participants().iter().zip(shards) {
                let recipients = Recipients::One(recipient.clone());
                this.send_content(recipients, view, Content::Shard(commitment, shard));
            }
        });
    }

    fn send_content(&self, recipients: Recipients<PublicKey>, view: u64, content: Content) {
        self.sender.clone().send(recipients, encode(&Message { view, content }), false);
    }
}

/// Past [`MAX_DECODED_BYTES`], drops the blocks of views before `current`, and then the latest.
fn cache_block(views: &mut BTreeMap<u64, ViewEntry>, view: u64, block: Arc<Block>, current: u64) {
    views.entry(view).or_default().blocks.push(block);
    let mut byte_count = 0;
    let mut trim_entry = |(_, entry): (&u64, &mut ViewEntry)| {
        entry.blocks.retain(|block| {
            byte_count += block.encode_size();
            byte_count <= MAX_DECODED_BYTES
        });
    };
    views.range_mut(current..).for_each(&mut trim_entry);
    views.range_mut(..current).rev().for_each(trim_entry);
}

/// Returns `false` if `peer` has sent enough messages for `view`, or would exceed `max_bytes` in all.
fn record_message(
    views: &mut BTreeMap<u64, ViewEntry>,
    (peer, view): (&PublicKey, u64),
    length: usize,
    max_bytes: usize,
) -> bool {
    let byte_count: usize =
        views.values().filter_map(|entry| entry.message_lengths.get(peer)).flatten().sum();
    let lengths = views.entry(view).or_default().message_lengths.entry(peer.clone()).or_default();
    let is_admitted = lengths.len() < MAX_MESSAGES_PER_VIEW && byte_count + length <= max_bytes;
    lengths.extend(is_admitted.then_some(length));
    is_admitted
}

#[cfg(test)]
mod tests {
    use commonware_cryptography::Signer as _;
    use commonware_cryptography::ed25519::PrivateKey;
    use tovana_ledger::testkit::TestNetwork;
    use tovana_protocol::{Era, Header, Segment};

    use super::*;
    use crate::segment::HashedSegment;

    #[test]
    fn blocks_of_other_views_are_bounded_and_evict_none_of_the_current_view() {
        let header = Header::from_genesis(&TestNetwork::start(Era::NEWEST).genesis);
        let segment = Segment::Operations(vec![vec![0; MAX_BLOCK_BYTES - 4_096]]);
        let block = Arc::new(
            Block::new(header, 0, vec![HashedSegment::new(segment)], Default::default()).unwrap(),
        );
        let (mut views, current) = (BTreeMap::new(), MAX_VIEWS_BEHIND);
        for view in (0..MAX_MESSAGES_PER_VIEW).flat_map(|_| 0..current + MAX_VIEWS_AHEAD) {
            cache_block(&mut views, view, Arc::clone(&block), current);
        }
        let block_count: usize = views.values().map(|entry| entry.blocks.len()).sum();
        assert_eq!((block_count, views[&current].blocks.len()), (16, MAX_MESSAGES_PER_VIEW));
    }

    #[test]
    fn each_of_40_operators_can_cache_four_full_blocks() {
        let mut views = BTreeMap::new();
        for peer in [1, 2].map(|seed| PrivateKey::from_seed(seed).public_key()) {
            let is_admitted = |view: &u64| {
                record_message(&mut views, (&peer, *view), MAX_BLOCK_BYTES, MAX_FAULTY_BYTES / 13)
            };
            assert_eq!((0..MAX_VIEWS_AHEAD).filter(is_admitted).count(), 4);
        }
    }
}
