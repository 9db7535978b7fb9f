//! Requests to the base ledger's public port.
//!
//! `None` always means that the ledger said "not found". A failed read is an error, never an
//! empty answer.

use std::fmt::Display;
use std::time::Duration;

use bitcoin::consensus::{Decodable, deserialize, serialize};
use bitcoin::hashes::{Hash, sha256};
use bitcoin::{Amount, Block, BlockHash, OutPoint, Script, Transaction, Txid};
use bytes::{Bytes, BytesMut};
use reqwest::{RequestBuilder, StatusCode};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tovana_platform::http::{Response, send_request};
use tovana_protocol::BaseHeight;
use tovana_protocol::base::OutputKey;
use tovana_tls::client::Identity;

use crate::stream::Frame;
use crate::{BLOCK_SLOT_COUNT, Coin, FeeMarket, FinalityRecord, Rejection, TIP_HEIGHT_HEADER};

/// The longest silence on a connection. The block stream has a heartbeat well within it.
const DEFAULT_IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// Socket buffers hide an upload's progress, so the kernel detects its silence. This rate only ends
/// the wait for a peer that acknowledges every byte and never answers.
const MIN_UPLOAD_BYTES_PER_SECOND: u64 = 2_048;

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error(transparent)]
    Rejected(#[from] Rejection),
    #[error("the base ledger is unreachable: {0}")]
    Transport(#[from] reqwest::Error),
    #[error("the base ledger sent nothing for {0:?}")]
    Timeout(Duration),
    #[error("the base ledger answered {status}: {message}")]
    Status { status: StatusCode, message: String },
    #[error("the base ledger's answer is malformed: {0}")]
    Malformed(String),
    #[error("a reorg removed transaction {0} while its script's history was being read")]
    Reorganized(Txid),
}

impl ClientError {
    fn from_malformed(cause: impl Display) -> Self {
        Self::Malformed(cause.to_string())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spend {
    pub txid: Txid,
    /// `None` while the spending transaction is in the mempool.
    pub height: Option<BaseHeight>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CoinSummary {
    /// The sum of all coins, including those that `coins` omits.
    pub balance: Amount,
    /// The 2,000 largest confirmed coins, the 2,000 largest unconfirmed ones, the oldest confirmed
    /// one, and the oldest confirmed one of value 0.
    pub coins: Vec<Coin>,
    /// The value of [`TIP_HEIGHT_HEADER`].
    pub tip: Option<BaseHeight>,
}

#[derive(Deserialize)]
struct CoinRow {
    txid: Txid,
    vout: u32,
    value: u64,
    status: Status,
}

impl From<CoinRow> for Coin {
    fn from(CoinRow { txid, vout, value, status }: CoinRow) -> Self {
        let (outpoint, amount) = (OutPoint { txid, vout }, Amount::from_sat(value));
        Self { outpoint, amount, height: status.block_height }
    }
}

#[derive(Default, Deserialize)]
struct Status {
    block_height: Option<BaseHeight>,
}

#[derive(Clone, Debug)]
pub struct BaseClient {
    http: reqwest::Client,
    url: String,
    idle_timeout: Duration,
}

impl BaseClient {
    /// An `https` URL needs a public certificate.
    pub fn new(url: &str) -> Self {
        Self::with_idle_timeout(url, DEFAULT_IDLE_TIMEOUT)
    }

    /// An `https` URL is also authenticated by `finality_key`.
    pub fn with_key(url: &str, finality_key: OutputKey) -> Self {
        Self::build_client(url, Identity::BaseLedger(finality_key), DEFAULT_IDLE_TIMEOUT)
    }

    /// A request fails once its connection makes no progress for `idle_timeout`.
    pub fn with_idle_timeout(url: &str, idle_timeout: Duration) -> Self {
        Self::build_client(url, Identity::Host, idle_timeout)
    }

    fn build_client(url: &str, identity: Identity, idle_timeout: Duration) -> Self {
        let builder = identity.build_client();
        #[cfg(not(target_family = "wasm"))]
        let builder = builder.connect_timeout(idle_timeout).pool_idle_timeout(idle_timeout);
        #[cfg(target_os = "linux")]
        let builder = builder.tcp_user_timeout(idle_timeout);
        let http = builder.build().expect("the options are constant");
        Self { http, url: url.trim_end_matches('/').into(), idle_timeout }
    }

    pub async fn get_tip_height(&self) -> Result<BaseHeight, ClientError> {
        self.fetch_json(self.get("/blocks/tip/height")).await
    }

    pub async fn get_block(&self, height: BaseHeight) -> Result<Option<Block>, ClientError> {
        let request = self.get(&format!("/block-height/{height}"));
        let Some(body) = self.fetch_optional(request).await? else { return Ok(None) };
        let hash: BlockHash =
            String::from_utf8_lossy(&body).parse().map_err(ClientError::from_malformed)?;
        self.fetch_optional_raw(self.get(&format!("/block/{hash}/raw"))).await
    }

    /// Returns a confirmed or mempool transaction.
    pub async fn get_transaction(&self, txid: Txid) -> Result<Option<Transaction>, ClientError> {
        self.fetch_optional_raw(self.get(&format!("/tx/{txid}/raw"))).await
    }

    pub async fn get_confirmation_height(
        &self,
        txid: Txid,
    ) -> Result<Option<BaseHeight>, ClientError> {
        let status: Status = self.fetch_json(self.get(&format!("/tx/{txid}/status"))).await?;
        Ok(status.block_height)
    }

    pub async fn get_spend(&self, outpoint: OutPoint) -> Result<Option<Spend>, ClientError> {
        #[derive(Deserialize)]
        struct Reply {
            txid: Option<Txid>,
            #[serde(default)]
            status: Status,
        }
        let request = self.get(&format!("/tx/{}/outspend/{}", outpoint.txid, outpoint.vout));
        let reply: Reply = self.fetch_json(request).await?;
        Ok(reply.txid.map(|txid| Spend { txid, height: reply.status.block_height }))
    }

    /// Returns the outputs under `script` that would be unspent if the whole mempool confirmed.
    /// Anyone can add to them, so prefer [`Self::summarize_coins`].
    pub async fn list_coins(&self, script: &Script) -> Result<Vec<Coin>, ClientError> {
        let script_hash = sha256::Hash::hash(script.as_bytes());
        let rows: Vec<CoinRow> =
            self.fetch_json(self.get(&format!("/scripthash/{script_hash}/utxo"))).await?;
        Ok(rows.into_iter().map(Coin::from).collect())
    }

    /// Like [`Self::list_coins`], with a response of bounded size.
    pub async fn summarize_coins(&self, script: &Script) -> Result<CoinSummary, ClientError> {
        #[derive(Deserialize)]
        struct Reply {
            balance: u64,
            coins: Vec<CoinRow>,
        }
        let script_hash = sha256::Hash::hash(script.as_bytes());
        let request = self.get(&format!("/tovana/coins/{script_hash}"));
        let Some(body) = self.send_optional(request).await? else {
            // An older base ledger lacks the route.
            let coins = self.list_coins(script).await?;
            let balance = coins.iter().map(|it| it.amount.to_sat()).fold(0, u64::saturating_add);
            return Ok(CoinSummary { balance: Amount::from_sat(balance), coins, tip: None });
        };
        let (Reply { balance, coins }, tip) = body.read_json_with_tip().await?;
        let coins = coins.into_iter().map(Coin::from).collect();
        Ok(CoinSummary { balance: Amount::from_sat(balance), coins, tip })
    }

    pub async fn get_fee_market(&self) -> Result<FeeMarket, ClientError> {
        self.fetch_json(self.get("/tovana/fee-market")).await
    }

    /// Returns the fee of each transaction after the coinbase. The base ledger keeps them for the last
    /// 64 blocks that it has mined since it started.
    pub async fn get_block_fees(&self, hash: BlockHash) -> Result<Option<Vec<u64>>, ClientError> {
        let request = self.get(&format!("/tovana/block-fees/{hash}"));
        self.fetch_optional(request).await?.as_deref().map(decode_json).transpose()
    }

    /// Returns the finality signature of a block, which the caller must verify.
    pub async fn get_finality(
        &self,
        height: BaseHeight,
    ) -> Result<Option<FinalityRecord>, ClientError> {
        let request = self.get(&format!("/tovana/finality/{height}"));
        self.fetch_optional(request).await?.as_deref().map(decode_json).transpose()
    }

    /// Returns a fee per slot that is in the better half of the next block, and at least 1.
    pub async fn estimate_fee_rate(&self) -> Result<u64, ClientError> {
        let market = self.get_fee_market().await?;
        // Just after a block, the mempool lacks most of the bids for the next one.
        Ok(market.compute_winning_rate(BLOCK_SLOT_COUNT / 2).max(market.last_median_fee).max(1))
    }

    /// Returns those of `txids` that are neither confirmed nor in the mempool.
    pub async fn list_unknown(&self, txids: &[Txid]) -> Result<Vec<Txid>, ClientError> {
        self.fetch_json(self.post("/tovana/unknown").json(txids)).await
    }

    /// Lists the mempool transactions that have `key` in an output script.
    pub async fn search_mempool(&self, key: &[u8; 32]) -> Result<Vec<Txid>, ClientError> {
        self.fetch_json(self.get(&format!("/tovana/mempool/{}", OutputKey(*key)))).await
    }

    pub async fn broadcast(&self, transaction: &Transaction) -> Result<(), ClientError> {
        self.broadcast_package(std::slice::from_ref(transaction)).await
    }

    /// Submits `transactions`, parents first, atomically. Known transactions are skipped.
    pub async fn broadcast_package(&self, transactions: &[Transaction]) -> Result<(), ClientError> {
        let body = serialize(&transactions.to_vec());
        match self.send(self.post("/tovana/package").body(body)).await {
            Err(ClientError::Status { status: StatusCode::UNPROCESSABLE_ENTITY, message }) => {
                Err(ClientError::Rejected(decode_json(message.as_bytes())?))
            }
            result => result.map(drop),
        }
    }

    pub async fn open_stream(&self, first_height: BaseHeight) -> Result<BlockStream, ClientError> {
        let body = self.send(self.get(&format!("/tovana/stream/{first_height}"))).await?;
        Ok(BlockStream { body, buffer: BytesMut::new() })
    }

    pub(crate) fn get(&self, path: &str) -> RequestBuilder {
        self.http.get(format!("{}{path}", self.url))
    }

    fn post(&self, path: &str) -> RequestBuilder {
        self.http.post(format!("{}{path}", self.url))
    }

    /// `reqwest`'s read timeout is not used, because it also counts the time of the upload.
    pub(crate) async fn send(&self, request: RequestBuilder) -> Result<ResponseBody, ClientError> {
        let request = request.build()?;
        let byte_count = request.body().and_then(|body| body.as_bytes()).map_or(0, <[u8]>::len);
        let max_upload_time = Duration::from_secs(byte_count as u64 / MIN_UPLOAD_BYTES_PER_SECOND);
        let response = send_request(RequestBuilder::from_parts(self.http.clone(), request));
        let response = run_with_timeout(self.idle_timeout + max_upload_time, response).await?;
        let status = response.status();
        let body = ResponseBody { response, idle_timeout: self.idle_timeout };
        if status.is_success() {
            return Ok(body);
        }
        let message = String::from_utf8_lossy(&body.read_to_end().await?).into_owned();
        Err(ClientError::Status { status, message })
    }

    async fn send_optional(
        &self,
        request: RequestBuilder,
    ) -> Result<Option<ResponseBody>, ClientError> {
        match self.send(request).await {
            Err(ClientError::Status { status: StatusCode::NOT_FOUND, .. }) => Ok(None),
            result => result.map(Some),
        }
    }

    async fn fetch_optional(
        &self,
        request: RequestBuilder,
    ) -> Result<Option<Vec<u8>>, ClientError> {
        let Some(body) = self.send_optional(request).await? else { return Ok(None) };
        body.read_to_end().await.map(Some)
    }

    async fn fetch_json<T: DeserializeOwned>(
        &self,
        request: RequestBuilder,
    ) -> Result<T, ClientError> {
        decode_json(&self.send(request).await?.read_to_end().await?)
    }

    async fn fetch_optional_raw<T: Decodable>(
        &self,
        request: RequestBuilder,
    ) -> Result<Option<T>, ClientError> {
        let body = self.fetch_optional(request).await?;
        body.as_deref().map(deserialize).transpose().map_err(ClientError::from_malformed)
    }
}

pub(crate) struct ResponseBody {
    response: Response,
    idle_timeout: Duration,
}

impl ResponseBody {
    async fn read_chunk(&mut self) -> Result<Option<Bytes>, ClientError> {
        run_with_timeout(self.idle_timeout, self.response.chunk()).await
    }

    /// Also returns the value of [`TIP_HEIGHT_HEADER`].
    pub async fn read_json_with_tip<T: DeserializeOwned>(
        self,
    ) -> Result<(T, Option<BaseHeight>), ClientError> {
        let tip = self.response.headers().get(TIP_HEIGHT_HEADER);
        let tip = tip.map(|value| decode_json(value.as_bytes())).transpose()?;
        Ok((decode_json(&self.read_to_end().await?)?, tip))
    }

    async fn read_to_end(mut self) -> Result<Vec<u8>, ClientError> {
        let mut bytes = Vec::new();
        while let Some(chunk) = self.read_chunk().await? {
            bytes.extend_from_slice(&chunk);
        }
        Ok(bytes)
    }
}

/// The frames of [`crate::stream`], unverified.
pub struct BlockStream {
    body: ResponseBody,
    buffer: BytesMut,
}

impl BlockStream {
    /// Waits for at least one frame. The end of the stream is an error.
    pub async fn read_frames(&mut self) -> Result<Vec<Frame>, ClientError> {
        let mut frames = Vec::new();
        while frames.is_empty() {
            let chunk = self.body.read_chunk().await?;
            let chunk =
                chunk.ok_or_else(|| ClientError::from_malformed("the block stream ended"))?;
            self.buffer.extend_from_slice(&chunk);
            while let Some(frame) =
                Frame::decode_from(&mut self.buffer).map_err(ClientError::from_malformed)?
            {
                frames.push(frame);
            }
        }
        Ok(frames)
    }
}

async fn run_with_timeout<T>(
    timeout: Duration,
    operation: impl Future<Output = reqwest::Result<T>>,
) -> Result<T, ClientError> {
    let result = tovana_platform::time::timeout(timeout, operation).await;
    Ok(result.map_err(|_| ClientError::Timeout(timeout))??)
}

fn decode_json<T: DeserializeOwned>(body: &[u8]) -> Result<T, ClientError> {
    serde_json::from_slice(body).map_err(ClientError::from_malformed)
}
