//! Gets transactions confirmed before their deadlines, whatever happens to the mempool.
//!
//! After each block the broadcaster takes the transactions that the next block could hold, earliest
//! deadline first, and offers the fee that wins their slots. A [`Broadcast`] is presigned and pays
//! no fee, so one child pays for up to 8 of them through their anchors. A [`Post`] is funded and
//! signed here. Whatever misses a block is sent again with a higher offer, until it is final.
//!
//! Each round starts from the follower's chain and the base ledger's mempool, so eviction, reorgs
//! and restarts need no special case.

mod bid;
mod broadcast;
mod class;
mod forecast;
mod package;
mod post;
mod queue;
mod registry;
mod round;
mod worker;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use bitcoin::{Amount, Transaction, TxOut, Txid};
use tokio::sync::{mpsc, oneshot, watch};

pub use self::broadcast::{Anchor, Broadcast, Outcome};
pub use self::class::Class;
pub use self::forecast::SlotForecast;
use self::post::PostJob;
pub use self::post::{Post, PostError, PostHandle};
use self::registry::Registry;
use self::worker::{Request, Worker};
use tovana_chain::{BaseKey, Follower, FundedTransaction, FundingError, StoreError};
use tovana_chain::{TaskGuard, run_blocking};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BroadcasterStatus {
    /// The coins of the wallet, as they will be once the mempool confirms.
    pub balance: Amount,
    /// What everything pending or forecast would cost if the fee rate rose fourfold.
    pub required_fee_reserve: Amount,
    /// The last offers for the transactions that became final since this process started.
    pub fees_paid: Amount,
    /// The lowest fee per slot that wins the next block.
    pub fee_rate: u64,
    /// Transactions that are not final yet.
    pub pending_count: usize,
    /// The fewest blocks that were left when a transaction confirmed; negative if one was late.
    pub min_deadline_margin_blocks: Option<i64>,
}

/// The only spender of one key's coins. Its task stops when the last clone is dropped.
#[derive(Clone)]
pub struct Broadcaster {
    follower: Follower,
    registry: Arc<Registry>,
    /// Only the party's own services send requests, and each is moved into the worker's state.
    requests: mpsc::UnboundedSender<Request>,
    status: watch::Receiver<BroadcasterStatus>,
    forecast_slot_count: Arc<AtomicU64>,
    _task: Arc<TaskGuard>,
}

impl Broadcaster {
    /// Resumes the broadcasts that are stored under `directory`.
    pub fn start(follower: Follower, key: BaseKey, directory: &Path) -> Result<Self, StoreError> {
        let (registry, broadcasts) = Registry::open(directory)?;
        let registry = Arc::new(registry);
        let (requests, receiver) = mpsc::unbounded_channel();
        let (status_sender, status) = watch::channel(BroadcasterStatus::default());
        let mut worker = Worker::new(follower.clone(), key, Arc::clone(&registry), status_sender);
        for (txid, broadcast) in broadcasts {
            worker.queue.insert(txid, broadcast);
        }
        let forecast_slot_count = Arc::clone(&worker.forecast_slot_count);
        let task = Arc::new(TaskGuard::spawn(worker.run(receiver)));
        Ok(Self { follower, registry, requests, status, forecast_slot_count, _task: task })
    }

    /// Completes when the store has failed. The broadcaster then accepts no more transactions.
    pub async fn wait_for_failure(&self) -> &str {
        self.registry.database.wait_for_failure().await
    }

    /// Returns once `broadcasts` are on disk. Each is sent when its parents and timelocks allow.
    /// A txid that is pending or final is ignored, so the first submission sets its deadline.
    ///
    /// After an error the transactions are still sent, but a restart forgets them.
    pub async fn submit(&self, broadcasts: Vec<Broadcast>) {
        if let Err(error) = self.store_broadcasts(broadcasts).await {
            tracing::error!(%error, "cannot store broadcasts");
        }
    }

    async fn store_broadcasts(&self, broadcasts: Vec<Broadcast>) -> Result<(), StoreError> {
        let broadcaster = self.clone();
        run_blocking(move || {
            let mut fresh = Vec::new();
            for broadcast in broadcasts {
                let txid = broadcast.transaction.compute_txid();
                let confirmation = broadcaster.follower.get_confirmation(&txid)?;
                if !confirmation.is_some_and(|found| found.is_final)
                    && !broadcaster.registry.contains(&txid)
                {
                    fresh.push((txid, broadcast));
                }
            }
            if fresh.is_empty() {
                return Ok(());
            }
            let result = broadcaster.registry.insert(&fresh);
            broadcaster.send_request(Request::Submit(fresh));
            result
        })
        .await
    }

    /// Waits for the outcome of a transaction that was submitted.
    pub async fn wait_for_outcome(&self, txid: Txid) -> Outcome {
        if let Some(mut outcome) = self.registry.subscribe(&txid) {
            while outcome.changed().await.is_ok() {}
            return *outcome.borrow();
        }
        loop {
            match self.follower.get_confirmation(&txid) {
                Ok(Some(found)) if found.is_final => return Outcome::Finalized(found),
                Ok(_) => return Outcome::Conflicted,
                Err(error) => tracing::error!(%error, %txid, "cannot read a broadcast's outcome"),
            }
            self.follower.wait_for_tip(self.follower.get_tip_height().next()).await;
        }
    }

    /// The post waits for as long as the wallet cannot afford it. It does not survive a restart.
    pub fn post(&self, post: Post) -> PostHandle {
        let (job, handle) = PostJob::new(post);
        self.send_request(Request::Post(Box::new(job)));
        handle
    }

    /// Builds a transaction with a fixed txid and no fee, to be submitted with its change as the
    /// anchor. Its coins stay reserved until it is submitted or released. If they are not final
    /// yet, this waits until they are, so that no reorg can invalidate the transaction.
    pub async fn fund(&self, outputs: Vec<TxOut>) -> Result<FundedTransaction, FundingError> {
        let to_funding_error = |error: &dyn ToString| FundingError::Unavailable(error.to_string());
        loop {
            let (sender, receiver) = oneshot::channel();
            self.send_request(Request::Fund(outputs.clone(), sender));
            let funded = receiver.await.map_err(|error| to_funding_error(&error))??;
            match self.wait_for_final_inputs(&funded.transaction).await {
                Ok(true) => return Ok(funded),
                result => {
                    self.release(&funded.transaction);
                    result.map_err(|error| to_funding_error(&error))?;
                }
            }
        }
    }

    /// Returns false if an input is still not final after twice the usual number of blocks.
    async fn wait_for_final_inputs(&self, transaction: &Transaction) -> Result<bool, StoreError> {
        for _ in 0..2 * tovana_base_client::MAX_REORG_DEPTH {
            let next_height = self.follower.get_finalized_height().next();
            let mut is_final = true;
            for input in &transaction.input {
                let confirmation = self.follower.get_confirmation(&input.previous_output.txid)?;
                is_final &= confirmation.is_some_and(|found| found.is_final);
            }
            if is_final {
                return Ok(true);
            }
            self.follower.wait_for_finalized_block(next_height).await?;
        }
        Ok(false)
    }

    /// Frees the coins of a transaction from [`Self::fund`] that will never be broadcast.
    pub fn release(&self, transaction: &Transaction) {
        let outpoints = transaction.input.iter().map(|input| input.previous_output);
        self.send_request(Request::Release(outpoints.collect()));
    }

    pub fn start_forecast(&self) -> SlotForecast {
        SlotForecast::new(Arc::clone(&self.forecast_slot_count))
    }

    /// Returns figures that are at most a second old while the base ledger is reachable.
    pub fn get_status(&self) -> BroadcasterStatus {
        *self.status.borrow()
    }

    fn send_request(&self, request: Request) {
        // The worker outlives every handle unless the runtime is shutting down.
        let _ = self.requests.send(request);
    }
}
