//! Requests to the base ledger's public port.
//!
//! `None` always means that the ledger said "not found". A failed read is an error, never an
//! empty answer.

use std::fmt::Display;
use std::time::Duration;

use bitcoin::consensus::{Decodable, deserialize, serialize};
use bitcoin::hashes::{Hash, sha256};
use bitcoin::{Amount, Block, BlockHash, OutPoint, Script, Transaction, Txid};
use reqwest::{RequestBuilder, Response, StatusCode};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tovana_protocol::BaseHeight;

use crate::{BLOCK_SLOT_COUNT, Coin, FeeMarket, Rejection};

/// The longest silence on a connection. The block stream has a heartbeat well within it.
const READ_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error(transparent)]
    Rejected(#[from] Rejection),
    #[error("the base ledger is unreachable: {0}")]
    Transport(#[from] reqwest::Error),
    #[error("the base ledger answered {status}: {message}")]
    Status { status: StatusCode, message: String },
    #[error("the base ledger's answer is malformed: {0}")]
    Malformed(String),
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

#[derive(Default, Deserialize)]
struct Status {
    block_height: Option<BaseHeight>,
}

#[derive(Clone, Debug)]
pub struct BaseClient {
    http: reqwest::Client,
    url: String,
}

impl BaseClient {
    pub fn new(url: &str) -> Self {
        let builder = reqwest::Client::builder().no_proxy().connect_timeout(READ_TIMEOUT);
        let http = builder.read_timeout(READ_TIMEOUT).build();
        let http = http.expect("a client without TLS always builds");
        Self { http, url: url.trim_end_matches('/').into() }
    }

    pub async fn get_tip_height(&self) -> Result<BaseHeight, ClientError> {
        fetch_json(self.get("/blocks/tip/height")).await
    }

    pub async fn get_block(&self, height: BaseHeight) -> Result<Option<Block>, ClientError> {
        let request = self.get(&format!("/block-height/{height}"));
        let Some(response) = send_optional(request).await? else { return Ok(None) };
        let hash: BlockHash =
            response.text().await?.parse().map_err(ClientError::from_malformed)?;
        fetch_optional_raw(self.get(&format!("/block/{hash}/raw"))).await
    }

    /// Returns a confirmed or mempool transaction.
    pub async fn get_transaction(&self, txid: Txid) -> Result<Option<Transaction>, ClientError> {
        fetch_optional_raw(self.get(&format!("/tx/{txid}/raw"))).await
    }

    pub async fn get_confirmation_height(
        &self,
        txid: Txid,
    ) -> Result<Option<BaseHeight>, ClientError> {
        let status: Status = fetch_json(self.get(&format!("/tx/{txid}/status"))).await?;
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
        let reply: Reply = fetch_json(request).await?;
        Ok(reply.txid.map(|txid| Spend { txid, height: reply.status.block_height }))
    }

    /// Returns the outputs under `script` that would be unspent if the whole mempool confirmed.
    pub async fn list_coins(&self, script: &Script) -> Result<Vec<Coin>, ClientError> {
        #[derive(Deserialize)]
        struct Row {
            txid: Txid,
            vout: u32,
            value: u64,
            status: Status,
        }
        let script_hash = sha256::Hash::hash(script.as_bytes());
        let rows: Vec<Row> =
            fetch_json(self.get(&format!("/scripthash/{script_hash}/utxo"))).await?;
        let to_coin = |row: Row| Coin {
            outpoint: OutPoint { txid: row.txid, vout: row.vout },
            amount: Amount::from_sat(row.value),
            height: row.status.block_height,
        };
        Ok(rows.into_iter().map(to_coin).collect())
    }

    pub async fn get_fee_market(&self) -> Result<FeeMarket, ClientError> {
        fetch_json(self.get("/tovana/fee-market")).await
    }

    /// Returns the fee of each transaction after the coinbase. The base ledger keeps them for the last
    /// 64 blocks that it has mined since it started.
    pub async fn get_block_fees(&self, hash: BlockHash) -> Result<Option<Vec<u64>>, ClientError> {
        let request = self.get(&format!("/tovana/block-fees/{hash}"));
        let Some(response) = send_optional(request).await? else { return Ok(None) };
        Ok(Some(response.json().await?))
    }

    /// Returns a fee per slot that is in the better half of the next block, and at least 1.
    pub async fn estimate_fee_rate(&self) -> Result<u64, ClientError> {
        Ok(self.get_fee_market().await?.compute_winning_rate(BLOCK_SLOT_COUNT / 2).max(1))
    }

    /// Returns those of `txids` that are neither confirmed nor in the mempool.
    pub async fn list_unknown(&self, txids: &[Txid]) -> Result<Vec<Txid>, ClientError> {
        fetch_json(self.post("/tovana/unknown").json(txids)).await
    }

    pub async fn broadcast(&self, transaction: &Transaction) -> Result<(), ClientError> {
        self.broadcast_package(std::slice::from_ref(transaction)).await
    }

    /// Submits `transactions`, parents first, atomically. Known transactions are skipped.
    pub async fn broadcast_package(&self, transactions: &[Transaction]) -> Result<(), ClientError> {
        let body = serialize(&transactions.to_vec());
        let response = self.post("/tovana/package").body(body).send().await?;
        if response.status() == StatusCode::UNPROCESSABLE_ENTITY {
            return Err(ClientError::Rejected(response.json().await?));
        }
        check_status(response).await.map(drop)
    }

    pub async fn open_stream(&self, first_height: BaseHeight) -> Result<Response, ClientError> {
        check_status(self.get(&format!("/tovana/stream/{first_height}")).send().await?).await
    }

    fn get(&self, path: &str) -> RequestBuilder {
        self.http.get(format!("{}{path}", self.url))
    }

    fn post(&self, path: &str) -> RequestBuilder {
        self.http.post(format!("{}{path}", self.url))
    }
}

async fn check_status(response: Response) -> Result<Response, ClientError> {
    match response.status() {
        status if status.is_success() => Ok(response),
        status => Err(ClientError::Status { status, message: response.text().await? }),
    }
}

async fn send_optional(request: RequestBuilder) -> Result<Option<Response>, ClientError> {
    match request.send().await? {
        response if response.status() == StatusCode::NOT_FOUND => Ok(None),
        response => check_status(response).await.map(Some),
    }
}

async fn fetch_json<T: DeserializeOwned>(request: RequestBuilder) -> Result<T, ClientError> {
    Ok(check_status(request.send().await?).await?.json().await?)
}

async fn fetch_optional_raw<T: Decodable>(
    request: RequestBuilder,
) -> Result<Option<T>, ClientError> {
    let Some(response) = send_optional(request).await? else { return Ok(None) };
    deserialize(&response.bytes().await?).map(Some).map_err(ClientError::from_malformed)
}
