//! The broadcaster's task. It runs a round after each block and after each request.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bitcoin::{Amount, OutPoint, TxOut, Txid};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::Instant;
use tovana_protocol::BaseHeight;

use super::bid::Bid;
use super::package::count_slots;
use super::post::PostJob;
use super::queue::Queue;
use super::registry::Registry;
use super::{Broadcast, BroadcasterStatus, Outcome};
use tovana_chain::run_blocking;
use tovana_chain::wallet::{sum_amounts, sum_coins};
use tovana_chain::{
    BaseKey, ClientError, Coin, Confirmation, Follower, FundedTransaction, FundingError,
    StoreError, fund_transaction,
};

/// With their fee children, these take 90% of a block. More would only outbid each other.
const MAX_READY_TRANSACTIONS: usize = 240;
/// The reserve covers everything pending at this multiple of the current fee rate.
const RESERVE_FACTOR: u64 = 4;
/// An idle worker refreshes its status this often, and a failed round is retried no later.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

pub(super) enum Request {
    Submit(Vec<(Txid, Broadcast)>),
    Post(Box<PostJob>),
    Fund(Vec<TxOut>, oneshot::Sender<Result<FundedTransaction, FundingError>>),
    Release(Vec<OutPoint>),
}

#[derive(Debug, thiserror::Error)]
pub(super) enum WorkerError {
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error(transparent)]
    Store(#[from] StoreError),
}

pub(super) struct Worker {
    pub follower: Follower,
    pub key: BaseKey,
    pub queue: Queue,
    pub posts: Vec<PostJob>,
    /// Jobs to remove before the next round.
    pub finished: Vec<(Txid, Outcome)>,
    pub is_round_requested: bool,
    /// The sum of all [`SlotForecast`](super::SlotForecast)s.
    pub forecast_slot_count: Arc<AtomicU64>,
    registry: Arc<Registry>,
    /// The inputs of transactions that `fund` returned and that are not submitted yet.
    reserved: HashSet<OutPoint>,
    status: watch::Sender<BroadcasterStatus>,
    refresh_time: Instant,
}

impl Worker {
    pub fn new(
        follower: Follower,
        key: BaseKey,
        registry: Arc<Registry>,
        status: watch::Sender<BroadcasterStatus>,
    ) -> Self {
        let (queue, posts, finished, reserved) = Default::default();
        let refresh_time = Instant::now();
        Self {
            follower,
            key,
            queue,
            posts,
            finished,
            is_round_requested: false,
            forecast_slot_count: Arc::default(),
            registry,
            reserved,
            status,
            refresh_time,
        }
    }

    pub async fn run(mut self, mut requests: mpsc::UnboundedReceiver<Request>) {
        let mut heights = self.follower.subscribe();
        loop {
            while let Ok(request) = requests.try_recv() {
                self.handle_request(request).await;
            }
            let tip = heights.borrow_and_update().tip;
            match self.run_round(tip).await {
                Ok(()) => {}
                Err(WorkerError::Client(error)) => {
                    tracing::debug!(%error, "broadcast round failed")
                }
                Err(WorkerError::Store(error)) => tracing::error!(%error, "broadcast round failed"),
            }
            if std::mem::take(&mut self.is_round_requested) {
                continue;
            }
            tokio::select! {
                Some(request) = requests.recv() => self.handle_request(request).await,
                _ = heights.changed() => {}
                () = tokio::time::sleep(REFRESH_INTERVAL) => {}
            }
        }
    }

    async fn handle_request(&mut self, request: Request) {
        match request {
            Request::Submit(broadcasts) => {
                for (txid, broadcast) in broadcasts {
                    for input in &broadcast.transaction.input {
                        self.reserved.remove(&input.previous_output);
                    }
                    self.queue.insert(txid, broadcast);
                }
            }

            Request::Post(job) => self.posts.push(*job),
            Request::Fund(outputs, reply) => {
                let result = self.fund_outputs(outputs).await;
                let inputs = result.iter().flat_map(|funded| &funded.transaction.input);
                let outpoints: Vec<_> = inputs.map(|input| input.previous_output).collect();
                if reply.send(result).is_ok() {
                    self.reserved.extend(outpoints);
                }
            }
            Request::Release(outpoints) => {
                self.reserved.retain(|outpoint| !outpoints.contains(outpoint))
            }
        }
    }

    async fn run_round(&mut self, tip: BaseHeight) -> Result<(), WorkerError> {
        self.remove_finished().await;
        let scan = self.queue.scan(&self.follower, tip, MAX_READY_TRANSACTIONS)?;
        self.finished = scan.finished;
        for job in &self.posts {
            job.update_progress(&self.follower)?;
        }
        // Sending comes before the disk write, which no deadline depends on.
        let result = self.send_round(tip, scan.ready).await;
        self.remove_finished().await;
        result?;
        if self.refresh_time <= Instant::now() {
            let client = self.follower.get_client();
            let (coins, market) = tokio::try_join!(self.fetch_coins(), client.get_fee_market())?;
            self.update_status(&coins, market.compute_winning_rate(1));
        }
        Ok(())
    }

    async fn remove_finished(&mut self) {
        let mut finished = std::mem::take(&mut self.finished);
        self.queue.add_orphans(&mut finished);
        for (txid, outcome) in &finished {
            if let (Some(job), Outcome::Finalized(confirmation)) =
                (self.queue.remove(txid), outcome)
            {
                record_confirmation(&self.status, &job.bid, confirmation, job.broadcast.deadline);
            }
        }
        for job in self.posts.extract_if(.., |job| job.is_finished()) {
            if let Ok(Some(confirmation)) = &*job.progress.borrow() {
                record_confirmation(&self.status, &job.bid, confirmation, job.post.deadline);
            }
        }
        if !finished.is_empty() {
            let registry = Arc::clone(&self.registry);
            if let Err(error) = run_blocking(move || registry.finish(&finished)).await {
                tracing::error!(%error, "cannot remove finished broadcasts from disk");
            }
        }
    }

    /// The transaction pays no fee: its fee child does, at the rate of the time that it is sent.
    async fn fund_outputs(&self, outputs: Vec<TxOut>) -> Result<FundedTransaction, FundingError> {
        let coins = self
            .fetch_coins()
            .await
            .map_err(|error| FundingError::Unavailable(error.to_string()))?;
        let coins = self.list_free_coins(coins);
        let finalized_height = Some(self.follower.get_finalized_height());
        let final_coins: Vec<_> =
            coins.iter().copied().filter(|coin| coin.height <= finalized_height).collect();
        fund_transaction(&self.key, &final_coins, outputs.clone(), Amount::ZERO)
            .or_else(|_| fund_transaction(&self.key, &coins, outputs, Amount::ZERO))
    }

    pub async fn fetch_coins(&self) -> Result<Vec<Coin>, ClientError> {
        self.follower.get_client().list_coins(&self.key.build_script()).await
    }

    /// Keeps the confirmed coins that no transaction of this party spends or plans to spend.
    pub fn list_free_coins(&self, mut coins: Vec<Coin>) -> Vec<Coin> {
        let bids = self
            .queue
            .jobs
            .values()
            .map(|job| &job.bid)
            .chain(self.posts.iter().map(|job| &job.bid));
        let bid_coins: HashSet<_> =
            bids.flat_map(|bid| &bid.coins).map(|coin| coin.outpoint).collect();
        coins.retain(|Coin { outpoint, height, .. }| {
            let is_taken = self.reserved.contains(outpoint)
                || self.queue.has_input(outpoint)
                || bid_coins.contains(outpoint);
            height.is_some() && !is_taken
        });
        coins
    }

    pub fn count_pending_slots(&self) -> u64 {
        (count_slots(self.queue.jobs.len()) + self.posts.len()) as u64
    }

    /// Returns the balance.
    pub fn update_status(&mut self, coins: &[Coin], fee_rate: u64) -> Amount {
        self.refresh_time = Instant::now() + REFRESH_INTERVAL;
        let balance = sum_coins(coins);
        let forecast_slot_count = self.forecast_slot_count.load(Ordering::Relaxed);
        let slot_count = (self.count_pending_slots() + forecast_slot_count) * RESERVE_FACTOR;
        self.status.send_modify(|status| {
            status.balance = balance;
            status.fee_rate = fee_rate;
            status.required_fee_reserve =
                Amount::from_sat(fee_rate.max(1).saturating_mul(slot_count));
            status.pending_count = self.queue.jobs.len() + self.posts.len();
        });
        balance
    }
}

fn record_confirmation(
    status: &watch::Sender<BroadcasterStatus>,
    bid: &Bid,
    confirmation: &Confirmation,
    deadline: Option<BaseHeight>,
) {
    let height = i64::from(confirmation.position.height.0);
    let margin_blocks = deadline.map(|deadline| i64::from(deadline.0) - height);
    status.send_modify(|status| {
        status.fees_paid = sum_amounts([status.fees_paid, Amount::from_sat(bid.fee_share)]);
        status.min_deadline_margin_blocks =
            status.min_deadline_margin_blocks.into_iter().chain(margin_blocks).min();
    });
}
