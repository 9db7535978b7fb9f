//! The challenger's side: stores the labels of one game, and finds those of an earlier process.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tovana_circuit::StageId;
use tovana_dispute::setup::ChannelId;
use tovana_dispute::{AssertLabels, Challenger, Selector};
use tovana_ledger::Queries;
use tovana_protocol::{Address, BaseHeight};
use tovana_transport::run_blocking;

use super::holder::list_labels;
use super::store::{insert_labels, read_labels};
use super::{FetchLabels, LabelTracker, MAX_ASSERTS_PER_CHANNEL, StoreLabels};
use crate::dispute::ChainView;
use crate::dispute::messages::CALL_TIMEOUT;
use crate::dispute::tasks::retry_with_backoff;
use crate::{Guard, NodeKind};

const RELOAD_DELAY: Duration = Duration::from_secs(1);

enum Event {
    Stored(StageId),
    Restored(Vec<AssertLabels>),
}

/// Reads and writes labels in the background, so that no disk or peer can delay a move. Dropping it
/// stops that work.
pub struct LabelKeeper {
    guard: Guard,
    tasks: JoinSet<()>,
    events: Arc<Events>,
    tracker: LabelTracker,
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
    pub fn start(guard: &Guard, channel: ChannelId, wakeup: Arc<Notify>) -> Self {
        let events = Arc::new(Events { queue: parking_lot::Mutex::default(), wakeup });
        let mut tasks = JoinSet::new();
        tasks.spawn(load_labels(guard.clone(), channel, events.clone()));
        if stores_labels_on_peers(guard) {
            // A stale disk looks like a current one, so every start asks every peer.
            for peer in guard.peers.list_addresses() {
                tasks.spawn(fetch_labels(guard.clone(), peer, channel, events.clone()));
            }
        }
        Self { guard: guard.clone(), tasks, events, tracker: LabelTracker::new(channel) }
    }

    /// Shows `challenger` the new blocks that are not final, and what has been stored or restored.
    pub fn update_challenger(&mut self, challenger: &mut Challenger<impl Selector>) {
        while self.tasks.try_join_next().is_some() {}
        let blocks = self.guard.base.list_unfinalized_blocks();
        let requests =
            self.tracker.observe_blocks(challenger, &ChainView::new(&self.guard), &blocks);
        for request in requests {
            self.tasks.spawn(replicate_labels(self.guard.clone(), request, self.events.clone()));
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
}

/// An operator needs these copies only if it loses its disk and a reorg then replaces the Assert. No
/// vault relies on its game, and all operators together would store each stage 1,560 times.
fn stores_labels_on_peers(guard: &Guard) -> bool {
    guard.kind == NodeKind::Watcher
}

fn get_expiry_height(guard: &Guard) -> BaseHeight {
    guard.base.get_tip_height().add_blocks(guard.genesis.parameters.claim_timeout)
}

/// Reads again whenever records come back from the mirror.
async fn load_labels(guard: Guard, channel: ChannelId, events: Arc<Events>) {
    let mut restores = guard.store.subscribe_to_restores();
    restores.mark_changed();
    let read = move |guard: &Guard| {
        // Version 0.1.0 kept its own labels with those that it holds for others.
        let held = list_labels(guard, guard.keys.get_address(), channel).unwrap_or_default();
        Ok([held, read_labels(&guard.store, channel, get_expiry_height(guard))].concat())
    };
    while restores.changed().await.is_ok() {
        events.push(Event::Restored(run_blocking(&guard, read).await.unwrap_or_default()));
        tokio::time::sleep(RELOAD_DELAY).await;
    }
}

/// A quorum has more correct operators than there are faulty ones.
async fn replicate_labels(guard: Guard, request: StoreLabels, events: Arc<Events>) {
    let insert = move |guard: &Guard| {
        insert_labels(
            &guard.store,
            &request,
            guard.base.get_tip_height(),
            get_expiry_height(guard),
        )?;
        Ok(request)
    };
    let request = match run_blocking(&guard, insert).await {
        Ok(request) => request,
        Err(error) => return tracing::warn!("a Select waits for finality: {error:#}"),
    };
    if !stores_labels_on_peers(&guard) {
        return events.push(Event::Stored(request.labels.stage));
    }
    // The head's committee may be that of a fork, with one member.
    let committee = guard.settlement.get_view().ledger.get_committee();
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
