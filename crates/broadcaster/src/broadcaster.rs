//! The handle through which a node's services submit transactions.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bitcoin::{Amount, Transaction, TxOut, Txid};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};
use tokio_util::task::AbortOnDropHandle;
use tovana_base_client::MAX_REORG_DEPTH;
use tovana_chain::{
    BaseKey, Follower, FundedTransaction, FundingError, StoreError, run_blocking,
    spawn_critical_task,
};

use crate::driver::{Driver, Request};
use crate::machine::{Event, FeeMachine, PostId};
use crate::store::Store;
use crate::{
    Broadcast, BroadcasterStatus, Outcome, Post, PostHandle, PostState, Reserves, SlotForecast,
    Weights,
};

/// A hung disk delays the caller's next move by no more than this.
const DISPUTE_WRITE_TIMEOUT: Duration = Duration::from_millis(250);

/// What the handles share with the driver.
pub(crate) struct Shared {
    pub follower: Follower,
    pub store: Store,
    /// A channel closes once it holds the outcome.
    pub outcomes: Mutex<HashMap<Txid, watch::Sender<Outcome>>>,
    pub status: watch::Sender<BroadcasterStatus>,
    /// The sum of all [`SlotForecast`]s.
    pub forecast: Arc<Mutex<Weights>>,
    post_count: AtomicU64,
}

impl Shared {
    fn register_txid(&self, txid: Txid) {
        self.outcomes.lock().entry(txid).or_insert_with(|| watch::Sender::new(Outcome::Conflicted));
    }
}

/// The only spender of one key's coins. Its task stops when the last clone is dropped.
#[derive(Clone)]
pub struct Broadcaster {
    shared: Arc<Shared>,
    /// Only the node's own services send requests, and each is moved into the machine's state.
    requests: mpsc::UnboundedSender<Request>,
    _task: Arc<AbortOnDropHandle<()>>,
}

impl Broadcaster {
    /// Resumes the broadcasts that are stored under `directory`. `min_reserve` is kept for moves
    /// and Rejects even while none is pending.
    pub fn start(
        follower: Follower,
        key: BaseKey,
        min_reserve: Amount,
        directory: &Path,
    ) -> Result<Self, StoreError> {
        let store = Store::open(directory)?;
        let machine = FeeMachine::new(key, min_reserve, store.get_coin_index());
        let (outcomes, status, forecast, post_count) = Default::default();
        let shared = Arc::new(Shared { follower, store, outcomes, status, forecast, post_count });
        let broadcasts = shared.store.list_broadcasts()?;
        for broadcast in &broadcasts {
            shared.register_txid(broadcast.transaction.compute_txid());
        }
        let (requests, receiver) = mpsc::unbounded_channel();
        let driver = Driver::new(Arc::clone(&shared), broadcasts);
        let task = Arc::new(spawn_critical_task(driver.run(machine, receiver)));
        Ok(Self { shared, requests, _task: task })
    }

    /// Each is sent when its parents and timelocks allow. Submitting a pending txid again can only
    /// raise its class and its fee cap.
    ///
    /// Sending does not wait for the disk. The call returns after the write, whose failure shows in
    /// the status.
    pub async fn submit(&self, broadcasts: Vec<Broadcast>) {
        let is_dispute = broadcasts.iter().all(|broadcast| broadcast.class.is_dispute());
        let (shared, submitted) = (Arc::clone(&self.shared), broadcasts.clone());
        let fresh: Vec<_> = run_blocking(move || {
            let pairs = submitted.into_iter().map(|item| (item.transaction.compute_txid(), item));
            pairs.filter(|(txid, _)| !shared.outcomes.lock().contains_key(txid)).collect()
        })
        .await;
        fresh.iter().for_each(|(txid, _)| self.shared.register_txid(*txid));
        self.send_request(Request::Event(Event::Submit(broadcasts)));
        if fresh.is_empty() {
            return;
        }
        let shared = Arc::clone(&self.shared);
        let write = run_blocking(move || shared.store.insert_broadcasts(&fresh));
        if is_dispute {
            tokio::time::timeout(DISPUTE_WRITE_TIMEOUT, write).await.ok();
        } else {
            write.await;
        }
    }

    /// Waits for the outcome of a transaction that was submitted.
    pub async fn wait_for_outcome(&self, txid: Txid) -> Outcome {
        let receiver = self.shared.outcomes.lock().get(&txid).map(watch::Sender::subscribe);
        if let Some(mut outcome) = receiver {
            while outcome.changed().await.is_ok() {}
            return *outcome.borrow();
        }
        let follower = &self.shared.follower;
        loop {
            match follower.get_confirmation(&txid) {
                Ok(Some(found)) if found.is_final => return Outcome::Finalized(found),
                Ok(_) => return Outcome::Conflicted,
                Err(error) => tracing::error!(%error, %txid, "cannot read a broadcast's outcome"),
            }
            follower.wait_for_tip(follower.get_tip_height().next()).await;
        }
    }

    /// The post waits for as long as the wallet cannot afford it. It does not survive a restart.
    pub fn post(&self, post: Post) -> PostHandle {
        let id = PostId(self.shared.post_count.fetch_add(1, Ordering::Relaxed));
        let (sender, state) = watch::channel(PostState::default());
        self.send_request(Request::Post(id, post, sender));
        PostHandle { id, state, requests: self.requests.clone() }
    }

    /// Builds a transaction with a fixed txid and no fee, to be submitted with its change as the
    /// anchor. Its coins stay reserved until it is submitted or released. If they are not final
    /// yet, this waits until they are, so that no reorg can invalidate the transaction.
    pub async fn fund(&self, outputs: Vec<TxOut>) -> Result<FundedTransaction, FundingError> {
        loop {
            self.shared.follower.wait_until_synced().await;
            let funded = self.call_driver(|reply| Request::Fund(outputs.clone(), reply)).await?;
            match self.wait_for_final_inputs(&funded.transaction).await {
                Ok(true) => return Ok(funded),
                result => {
                    self.release(&funded.transaction);
                    result.map_err(|error| FundingError::Unavailable(error.to_string()))?;
                }
            }
        }
    }

    /// Returns false if an input is still not final after twice the usual number of blocks.
    async fn wait_for_final_inputs(&self, transaction: &Transaction) -> Result<bool, StoreError> {
        let follower = &self.shared.follower;
        for _ in 0..2 * MAX_REORG_DEPTH {
            let next_height = follower.get_finalized_height().next();
            let mut is_final = true;
            for input in &transaction.input {
                let confirmation = follower.get_confirmation(&input.previous_output.txid)?;
                is_final &= confirmation.is_some_and(|found| found.is_final);
            }
            if is_final {
                return Ok(true);
            }
            follower.wait_for_finalized_block(next_height).await?;
        }
        Ok(false)
    }

    /// Frees the coins of a transaction from [`Self::fund`] that will never be broadcast.
    pub fn release(&self, transaction: &Transaction) {
        self.send_request(Request::Event(Event::Release(transaction.clone())));
    }

    pub fn set_reserves(&self, reserves: Reserves) {
        self.send_request(Request::Event(Event::Reserves(reserves)));
    }

    pub fn start_forecast(&self) -> SlotForecast {
        SlotForecast::new(Arc::clone(&self.shared.forecast))
    }

    /// Returns the figures of the last round, which is at most a second old.
    pub fn get_status(&self) -> BroadcasterStatus {
        self.shared.status.borrow().clone()
    }

    /// Fires after each round.
    pub fn watch_status(&self) -> watch::Receiver<BroadcasterStatus> {
        self.shared.status.subscribe()
    }

    /// Returns the status once the follower's tip and every earlier call have been applied.
    pub async fn fetch_status(&self) -> BroadcasterStatus {
        self.call_driver(Request::Status).await
    }

    async fn call_driver<T>(&self, build_request: impl FnOnce(oneshot::Sender<T>) -> Request) -> T {
        let (sender, receiver) = oneshot::channel();
        self.send_request(build_request(sender));
        match receiver.await {
            Ok(reply) => reply,
            // The runtime is shutting down, and will drop the caller.
            Err(_) => std::future::pending().await,
        }
    }

    fn send_request(&self, request: Request) {
        // The driver outlives every handle unless the runtime is shutting down.
        self.requests.send(request).ok();
    }
}

#[cfg(test)]
mod tests {
    use std::io::ErrorKind;

    use bitcoin::OutPoint;
    use tovana_base::{BaseConfig, BaseNode};
    use tovana_chain::{BaseClient, Coin, fund_transaction};
    use tovana_protocol::base::OutputKey;

    use super::*;
    use crate::{BroadcastFailure, Class};

    #[tokio::test]
    async fn move_is_sent_while_the_disk_hangs_and_a_failed_write_is_reported() {
        let (key, directory) = (BaseKey::from_secret(&[1; 32]), tempfile::tempdir().unwrap());
        let output = TxOut { value: Amount::ONE_SAT, script_pubkey: key.build_script() };
        let config = BaseConfig::for_test(vec![output]);
        let node = BaseNode::start(config.clone()).await.unwrap();
        let (client, hash) = (BaseClient::new(&node.get_url()), config.genesis.block_hash());
        let finality_key = OutputKey(config.finality_key.get_public_key().serialize());
        let follower = Follower::start_with(client.clone(), hash, finality_key, directory.path());
        let broadcaster =
            Broadcaster::start(follower.await.unwrap(), key, Amount::ZERO, directory.path())
                .unwrap();

        let (shared, (sender, receiver)) = (Arc::clone(&broadcaster.shared), oneshot::channel());
        std::thread::spawn(move || {
            shared.store.write_batch(|_| {
                let (release, released) = oneshot::channel::<()>();
                sender.send(release).unwrap();
                released.blocking_recv().ok();
                Err(std::io::Error::from(ErrorKind::StorageFull).into())
            });
        });
        let hung_write = receiver.await.unwrap();

        let outpoint = OutPoint::new(config.genesis.txdata[0].compute_txid(), 0);
        let coin = Coin { outpoint, amount: Amount::ONE_SAT, height: None };
        let funded = fund_transaction(&key, &[coin], Vec::new(), Amount::ZERO).unwrap();
        let check = async {
            broadcaster.submit(vec![Broadcast::new(Class::Move, funded.transaction)]).await;
            let mut statuses = broadcaster.watch_status();
            while client.get_spend(outpoint).await.unwrap().is_none() {
                statuses.changed().await.unwrap();
            }
            drop(hung_write);
            let is_reported = |status: &BroadcasterStatus| {
                matches!(status.failure, Some(BroadcastFailure::Store(_)))
            };
            statuses.wait_for(is_reported).await.unwrap();
        };
        tokio::time::timeout(Duration::from_secs(60), check).await.unwrap();
    }
}
