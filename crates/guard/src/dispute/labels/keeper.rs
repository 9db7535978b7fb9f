//! The challenger's side: stores the labels of one game, and finds those of an earlier process.

use std::sync::Arc;

use bitcoin::BlockHash;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tovana_chain::{BaseBlock, ToProtocol};
use tovana_circuit::StageId;
use tovana_dispute::setup::ChannelId;
use tovana_dispute::{AssertLabels, Challenger, Inclusion, Selector};
use tovana_ledger::Queries;
use tovana_protocol::{Address, BaseHeight, Digest};

use super::holder::{list_labels, store_labels};
use super::{FetchLabels, MAX_ASSERTS_PER_CHANNEL, StoreLabels};
use crate::Guard;
use crate::dispute::messages::CALL_TIMEOUT;
use crate::dispute::tasks::retry_with_backoff;
use crate::mirror::MirrorTable;

const MIRRORED_LABELS: MirrorTable<ChannelId, Vec<AssertLabels>> =
    MirrorTable::new("assert-labels");

enum Event {
    Stored(StageId),
    Restored(Vec<AssertLabels>),
}

/// Calls block. Dropping it stops its calls to peers.
pub struct LabelKeeper {
    guard: Guard,
    channel: ChannelId,
    tasks: JoinSet<()>,
    /// Holds at most one event for each stage and one for each peer.
    events: Arc<Events>,
    observed_hashes: Vec<BlockHash>,
    /// The digest of each stored Assert, and its block, until that height is final.
    stored: Vec<(Digest, BaseHeight, BlockHash)>,
    /// All are sent with each request, for a peer that missed an earlier one.
    final_digests: Vec<Digest>,
}

struct Events {
    queue: parking_lot::Mutex<Vec<Event>>,
    wakeup: Arc<Notify>,
}

impl Events {
    fn push(&self, event: Event) {
        self.queue.lock().push(event);
        self.wakeup.notify_one();
    }
}

impl LabelKeeper {
    /// Notifies `wakeup` whenever [`Self::update_challenger`] has more to pass on.
    pub fn start(guard: &Guard, channel: ChannelId, wakeup: Arc<Notify>) -> anyhow::Result<Self> {
        let events = Arc::new(Events { queue: parking_lot::Mutex::default(), wakeup });
        events.push(Event::Restored(list_labels(guard, guard.keys.get_address(), channel)?));
        let mirrored = guard.mirror.get(&MIRRORED_LABELS, &channel)?;
        events.push(Event::Restored(mirrored.unwrap_or_default()));
        // A stale disk looks like a current one, so every start asks every peer.
        let mut tasks = JoinSet::new();
        for peer in guard.peers.list_addresses() {
            tasks.spawn(fetch_labels(guard.clone(), peer, channel, events.clone()));
        }
        let (observed_hashes, stored, final_digests) = Default::default();
        Ok(Self {
            guard: guard.clone(),
            channel,
            tasks,
            events,
            observed_hashes,
            stored,
            final_digests,
        })
    }

    /// Shows `challenger` the new blocks that are not final, and what has been stored or restored.
    pub fn update_challenger(&mut self, challenger: &mut Challenger<impl Selector>) {
        while self.tasks.try_join_next().is_some() {}
        let blocks = self.guard.base.list_unfinalized_blocks();
        let hashes = blocks.iter().map(|block| block.hash).collect();
        let observed_hashes = std::mem::replace(&mut self.observed_hashes, hashes);
        for block in blocks.iter().filter(|block| !observed_hashes.contains(&block.hash)) {
            for (txid, _, transaction) in block.list_transactions() {
                let inclusion = Inclusion { txid: txid.to_protocol(), height: block.height };
                if let Some(labels) = challenger.observe_transaction(inclusion, transaction)
                    && let Err(error) = self.store_labels(labels, block)
                {
                    tracing::warn!(channel = %self.channel, "cannot store labels: {error:#}");
                }
            }
        }
        let events = std::mem::take(&mut *self.events.queue.lock());
        for event in events {
            match event {
                Event::Stored(stage) => challenger.mark_stored(stage),
                Event::Restored(all) => {
                    all.iter().for_each(|labels| challenger.restore_labels(labels))
                }
            }
        }
    }

    fn store_labels(&mut self, labels: AssertLabels, block: &BaseBlock) -> anyhow::Result<()> {
        let (guard, channel) = (&self.guard, self.channel);
        let finalized_height = guard.base.get_finalized_height();
        for (digest, height, hash) in
            self.stored.extract_if(.., |(_, height, _)| *height <= finalized_height)
        {
            let final_block = guard.base.get_finalized_block(height)?;
            self.final_digests
                .extend(final_block.filter(|found| found.hash == hash).map(|_| digest));
        }
        self.stored.push((labels.compute_digest(), block.height, block.hash));
        let final_digests = self.final_digests.clone();
        let request = StoreLabels { channel, labels, final_digests };
        let mirrored = request.apply(guard.mirror.get(&MIRRORED_LABELS, &channel)?)?;
        guard.mirror.put(&MIRRORED_LABELS, &channel, &mirrored)?;
        store_labels(guard, guard.keys.get_address(), &request)?;
        self.tasks.spawn(replicate_labels(guard.clone(), request, self.events.clone()));
        Ok(())
    }
}

/// A quorum has more correct operators than there are faulty ones.
async fn replicate_labels(guard: Guard, request: StoreLabels, events: Arc<Events>) {
    let committee = guard.side_chain.get_head().ledger.get_committee();
    let call = |operator| guard.peers.call(operator, &request, CALL_TIMEOUT);
    let mut responses: FuturesUnordered<_> = committee.get_operators().iter().map(call).collect();
    let mut copy_count = 0;
    while let Some(response) = responses.next().await {
        copy_count += usize::from(response.is_ok());
        if response.is_ok() && copy_count == committee.get_quorum() {
            events.push(Event::Stored(request.labels.stage));
        }
    }
}

async fn fetch_labels(guard: Guard, peer: Address, channel: ChannelId, events: Arc<Events>) {
    let fetch = async || Ok(guard.peers.call(&peer, &FetchLabels(channel), CALL_TIMEOUT).await?);
    let mut labels = retry_with_backoff("fetching labels", fetch).await;
    labels.truncate(MAX_ASSERTS_PER_CHANNEL);
    if !labels.is_empty() {
        tracing::info!(%channel, %peer, "recovered the labels of Asserts from a peer");
        events.push(Event::Restored(labels));
    }
}
