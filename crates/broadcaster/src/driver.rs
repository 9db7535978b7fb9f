//! The broadcaster's task: it feeds events to the machine, and performs its actions.
//!
//! It never waits for an upload or a disk write, so neither can delay a move.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::{BlockHash, TxOut};
use tokio::sync::{Semaphore, mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, timeout};
use tovana_chain::{ClientError, FundedTransaction, FundingError, Heights, run_blocking};

use crate::broadcaster::Shared;
use crate::class::ByClass;
use crate::machine::{Action, Event, FeeMachine, Package, PostId, Reply, Tip};
use crate::store::Store;
use crate::{Broadcast, BroadcastFailure, BroadcasterStatus, Post, PostState};

const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// After this, the round uses the previous estimate.
const FEE_REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_UPLOADS_PER_CLASS: usize = 16;

type FundReply = oneshot::Sender<Result<FundedTransaction, FundingError>>;

pub(crate) enum Request {
    Event(Event),
    Post(PostId, Post, watch::Sender<PostState>),
    Fund(Vec<TxOut>, FundReply),
    Status(oneshot::Sender<BroadcasterStatus>),
}

pub(crate) struct Driver {
    shared: Arc<Shared>,
    events: Vec<Event>,
    tip_hash: Option<BlockHash>,
    posts: HashMap<PostId, watch::Sender<PostState>>,
    fund_requests: Vec<(Vec<TxOut>, FundReply)>,
    status_requests: Vec<oneshot::Sender<BroadcasterStatus>>,
    uploads: JoinSet<Event>,
    upload_permits: ByClass<Arc<Semaphore>>,
}

impl Driver {
    pub fn new(shared: Arc<Shared>, stored: Vec<Broadcast>) -> Self {
        Self {
            shared,
            events: vec![Event::Submit(stored)],
            tip_hash: None,
            posts: HashMap::new(),
            fund_requests: Vec::new(),
            status_requests: Vec::new(),
            uploads: JoinSet::new(),
            upload_permits: ByClass::from_fn(|_| Arc::new(Semaphore::new(MAX_UPLOADS_PER_CLASS))),
        }
    }

    pub async fn run(
        mut self,
        mut machine: FeeMachine,
        mut requests: mpsc::UnboundedReceiver<Request>,
    ) {
        let mut heights = self.shared.follower.subscribe();
        let mut retries = tokio::time::interval(RETRY_INTERVAL);
        retries.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            while let Ok(request) = requests.try_recv() {
                self.accept_request(request);
            }
            let current_heights = *heights.borrow_and_update();
            self.collect_events(current_heights).await;

            let (events, follower) =
                (std::mem::take(&mut self.events), self.shared.follower.clone());
            let actions;
            (actions, machine) =
                run_blocking(move || (machine.process_events(events, &follower), machine)).await;
            self.perform_actions(actions);
            self.answer_requests(&mut machine);
            if machine.is_scanning() {
                continue;
            }
            tokio::select! {
                Some(request) = requests.recv() => self.accept_request(request),
                Some(reply) = self.uploads.join_next() => self.events.extend(reply),
                _ = heights.changed() => {}
                _ = retries.tick() => self.events.push(Event::Retry),
            }
        }
    }

    fn accept_request(&mut self, request: Request) {
        match request {
            Request::Event(event) => self.events.push(event),
            Request::Post(id, post, sender) => {
                self.posts.insert(id, sender);
                self.events.push(Event::Post(id, post));
            }
            Request::Fund(outputs, reply) => self.fund_requests.push((outputs, reply)),
            Request::Status(reply) => self.status_requests.push(reply),
        }
    }

    async fn collect_events(&mut self, heights: Heights) {
        let tip = self.fetch_new_tip(heights).await;
        self.events.extend(std::iter::from_fn(|| self.uploads.try_join_next()).flatten());
        let dropped = self.posts.extract_if(|_, sender| sender.is_closed());
        self.events.extend(dropped.map(|(id, _)| Event::Cancel(id)));
        self.events.push(Event::Forecast(*self.shared.forecast.lock()));
        self.events.extend(tip.map(Event::Tip));
    }

    async fn fetch_new_tip(&mut self, heights: Heights) -> Option<Tip> {
        let follower = &self.shared.follower;
        // The tip is in memory. It is missing only during a reorg, which changes the heights again.
        let block = follower.get_block(heights.tip).ok()??;
        if self.tip_hash.replace(block.hash) == Some(block.hash) {
            return None;
        }
        let server_height = follower.estimate_server_tip();
        let mut tip = Tip { block, finalized_height: heights.finalized, server_height, fees: None };
        if tip.needs_fees() {
            let request = follower.get_client().get_block_fees(tip.block.hash);
            tip.fees =
                timeout(FEE_REQUEST_TIMEOUT, request).await.ok().and_then(|reply| reply.ok()?);
        }
        Some(tip)
    }

    fn perform_actions(&mut self, actions: Vec<Action>) {
        let mut finished = Vec::new();
        for action in actions {
            match action {
                Action::Send(package) => self.start_upload(package),
                Action::Finish(txid, outcome) => {
                    finished.push(txid);
                    if let Some(sender) = self.shared.outcomes.lock().remove(&txid) {
                        sender.send_replace(outcome);
                    }
                }
                Action::UpdatePost(id, state) => {
                    if let Some(sender) = self.posts.get(&id) {
                        sender.send_replace(state);
                    }
                }
                Action::SaveCoinIndex(index) => {
                    self.start_write(move |store| store.put_coin_index(&index))
                }
            }
        }
        if !finished.is_empty() {
            self.start_write(move |store| store.remove_broadcasts(&finished));
        }
    }

    fn start_upload(&mut self, Package { id, class, transactions }: Package) {
        let client = self.shared.follower.get_client().clone();
        let permits = Arc::clone(&self.upload_permits[class]);
        self.uploads.spawn(async move {
            let _permit = permits.acquire().await;
            let reply = match client.broadcast_package(&transactions).await {
                Ok(()) => Reply::Admitted,
                Err(ClientError::Rejected(rejection)) => Reply::Rejected(rejection),
                Err(error) => Reply::Failed(error.to_string()),
            };
            tracing::debug!(
                ?class,
                transaction_count = transactions.len(),
                ?reply,
                "sent a package"
            );
            Event::Reply(id, reply)
        });
    }

    fn start_write(&self, write: impl FnOnce(&Store) + Send + 'static) {
        let shared = Arc::clone(&self.shared);
        tokio::task::spawn_blocking(move || write(&shared.store));
    }

    fn answer_requests(&mut self, machine: &mut FeeMachine) {
        let mut status = machine.get_status();
        // A wallet that is still loading would report insufficient funds.
        if status.is_wallet_loaded {
            for (outputs, reply) in self.fund_requests.drain(..) {
                if let Err(Ok(funded)) = reply.send(machine.fund_outputs(outputs)) {
                    self.events.push(Event::Release(funded.transaction));
                }
            }
        }
        let store_failure = self.shared.store.poll_failure();
        if store_failure.is_some() {
            self.start_write(Store::retry_writes);
        }
        status.failure = status.failure.or(store_failure.map(BroadcastFailure::Store));
        self.status_requests.drain(..).for_each(|reply| drop(reply.send(status.clone())));
        self.shared.status.send_replace(status);
    }
}
