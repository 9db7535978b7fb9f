//! The base ledger, as many waiting users poll it through one client.

use std::time::Duration;

use futures::future::try_join_all;
use tokio::sync::{Mutex, Semaphore};
use tovana_base_client::wallet::sum_coins;
use tovana_base_client::{BaseClient, ClientError as BaseError, Coin, CoinSummary, Spend};
use tovana_keys::key_path::build_script;
use tovana_keys::{ToBitcoin as _, ToProtocol as _};
use tovana_platform::time::{Instant, sleep};
use tovana_protocol::base::{OutputKey, Txid};
use tovana_protocol::{Amount, BaseHeight};

use crate::directory::compute_retry_delay;
use crate::task_counter::{TaskCounter, TaskGuard};
use crate::{Client, ClientError};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(25);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// The poll interval is this fraction of the time waited, so it suits any block interval.
const POLL_INTERVAL_DIVISOR: u32 = 16;
/// Limits all waits of one client to 4,000 polls a second.
const INTERVAL_PER_WAIT: Duration = Duration::from_micros(250);
/// Each open request takes a connection, and a file has thousands of withdrawals.
const MAX_CONCURRENT_POLLS: usize = 128;

pub(crate) struct BaseLedger {
    client: BaseClient,
    /// The last tip, and when the request for it started.
    tip: Mutex<Option<(BaseHeight, Instant)>>,
    waits: TaskCounter,
    poll_permits: Semaphore,
}

/// The sum of some keys' base coins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct BaseBalance {
    /// The coins in final blocks, less those that a transaction in the mempool spends.
    pub confirmed: Amount,
    /// The coins that a replacement or a reorg can still remove, the wallet's own change included.
    pub unconfirmed: Amount,
}

/// The pace of one wait for the base ledger.
pub(crate) struct PollTimer {
    start: Instant,
    wait: TaskGuard,
}

impl BaseLedger {
    pub fn new(network: &crate::Network) -> Self {
        Self {
            client: BaseClient::with_key(&network.base_url, network.genesis.base_finality_key),
            tip: Mutex::new(None),
            waits: TaskCounter::default(),
            poll_permits: Semaphore::new(MAX_CONCURRENT_POLLS),
        }
    }
}

impl Client {
    pub fn get_base_client(&self) -> &BaseClient {
        &self.base.client
    }

    /// Returns the tip as of this call or later. Concurrent callers share one request.
    pub async fn get_base_tip(&self) -> Result<BaseHeight, ClientError> {
        self.retry_base_request(|| self.read_shared_tip()).await
    }

    async fn read_shared_tip(&self) -> Result<BaseHeight, BaseError> {
        let call_time = Instant::now();
        let mut tip = self.base.tip.lock().await;
        if let Some((height, _)) = tip.filter(|(_, request_time)| *request_time >= call_time) {
            return Ok(height);
        }
        let request_time = Instant::now();
        let height = self.base.client.get_tip_height().await?;
        *tip = Some((height, request_time));
        Ok(height)
    }

    /// Returns the base fee that gets one transaction into the next block.
    pub async fn quote_base_fee(&self) -> Result<Amount, ClientError> {
        self.retry_base_request(|| self.base.client.estimate_fee_rate()).await.map(Amount)
    }

    /// Lists the unspent outputs under `key`, those in the mempool included.
    pub async fn list_coins(&self, key: OutputKey) -> Result<Vec<Coin>, ClientError> {
        let (script, _permit) = (build_script(key), self.base.poll_permits.acquire().await);
        self.retry_base_request(|| self.base.client.list_coins(&script)).await
    }

    pub async fn read_base_balance(&self, keys: &[OutputKey]) -> Result<BaseBalance, ClientError> {
        let (mut balance, required_count) =
            (BaseBalance::default(), self.get_parameters().confirmations);
        let reads = Vec::from_iter(keys.iter().map(|&key| self.list_coins_after_tip(key)));
        for (tip, coins) in try_join_all(reads).await? {
            for coin in coins {
                let is_final = coin.height.is_some_and(|height| {
                    height <= tip && count_confirmations(height, tip) >= required_count
                });
                let sum = if is_final { &mut balance.confirmed } else { &mut balance.unconfirmed };
                *sum = sum.saturating_add(Amount(coin.amount.to_sat()));
            }
        }
        Ok(balance)
    }

    /// Returns all coins under `key`, and a tip from before them, which counts none as final too early.
    async fn list_coins_after_tip(
        &self,
        key: OutputKey,
    ) -> Result<(BaseHeight, Vec<Coin>), ClientError> {
        let CoinSummary { balance, coins, tip } = self.summarize_coins(key).await?;
        match tip {
            Some(tip) if sum_coins(&coins) == balance => Ok((tip, coins)),
            _ => Ok((self.get_base_tip().await?, self.list_coins(key).await?)),
        }
    }

    /// Like [`Self::list_coins`], with a response of bounded size.
    pub(crate) async fn summarize_coins(&self, key: OutputKey) -> Result<CoinSummary, ClientError> {
        let (script, _permit) = (build_script(key), self.base.poll_permits.acquire().await);
        self.retry_base_request(|| self.base.client.summarize_coins(&script)).await
    }

    pub async fn get_spend(
        &self,
        outpoint: bitcoin::OutPoint,
    ) -> Result<Option<Spend>, ClientError> {
        let _permit = self.base.poll_permits.acquire().await;
        Ok(self.base.client.get_spend(outpoint).await?)
    }

    /// Returns a transaction that the base ledger has just named. One that it has dropped since is a
    /// transient error.
    pub async fn read_transaction(&self, txid: Txid) -> Result<bitcoin::Transaction, ClientError> {
        let (txid, _permit) = (txid.to_bitcoin(), self.base.poll_permits.acquire().await);
        let transaction =
            self.retry_base_request(|| self.base.client.get_transaction(txid)).await?;
        Ok(transaction.ok_or(BaseError::Reorganized(txid))?)
    }

    pub async fn is_transaction_final(&self, txid: Txid) -> Result<bool, ClientError> {
        // In this order, a reorg in between cannot overstate the confirmations.
        let (tip, txid) = (self.get_base_tip().await?, txid.to_bitcoin());
        let height =
            self.retry_base_request(|| self.base.client.get_confirmation_height(txid)).await?;
        Ok(height
            .is_some_and(|it| count_confirmations(it, tip) >= self.get_parameters().confirmations))
    }

    /// Returns the final transaction that spends `outpoint`.
    pub async fn find_final_spender(
        &self,
        outpoint: bitcoin::OutPoint,
    ) -> Result<Option<Txid>, ClientError> {
        let Some(spend) = self.get_spend(outpoint).await? else { return Ok(None) };
        let txid = spend.txid.to_protocol();
        Ok(self.is_transaction_final(txid).await?.then_some(txid))
    }

    pub async fn broadcast_transaction(
        &self,
        transaction: &bitcoin::Transaction,
    ) -> Result<(), ClientError> {
        self.retry_base_request(|| self.base.client.broadcast(transaction)).await
    }

    /// Repeats `request` until the client's timeout, while the base ledger is unreachable.
    pub(crate) async fn retry_base_request<T, Response: Future<Output = Result<T, BaseError>>>(
        &self,
        request: impl Fn() -> Response,
    ) -> Result<T, ClientError> {
        let (start, mut failure_count) = (Instant::now(), 0);
        loop {
            match request().await {
                Err(
                    BaseError::Transport(_) | BaseError::Timeout(_) | BaseError::Reorganized(_),
                ) if start.elapsed() < self.get_timeout() => failure_count += 1,
                result => return Ok(result?),
            }
            sleep(compute_retry_delay(failure_count)).await;
        }
    }
}

impl PollTimer {
    pub fn start(client: &Client) -> Self {
        Self { start: Instant::now(), wait: client.base.waits.start_task() }
    }

    /// Takes the result of one poll. Returns its value, or sleeps until the next poll is due. An
    /// unreachable server only delays the wait.
    pub async fn finish_poll<T>(
        &self,
        result: Result<Option<T>, ClientError>,
    ) -> Result<Option<T>, ClientError> {
        match result {
            Ok(None) => {}
            Err(error) if error.is_transient() => tracing::debug!(%error, "poll failed"),
            result => return result,
        }
        let interval = self.start.elapsed() / POLL_INTERVAL_DIVISOR;
        let shared_interval = INTERVAL_PER_WAIT * self.wait.counter.count_tasks();
        sleep(interval.clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL).max(shared_interval)).await;
        Ok(None)
    }
}

pub(crate) fn count_confirmations(height: BaseHeight, tip: BaseHeight) -> u32 {
    tip.count_blocks_since(height) + 1
}
