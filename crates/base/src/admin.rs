//! The test controls of the admin port, and their client. None of them favours a party.

use std::time::Duration;

use bitcoin::{TxOut, Txid};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Reorg;

/// When blocks are mined. It is fixed in advance, so the clock never waits for a party to move.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Schedule {
    /// The interval before the first phase. With `None`, blocks are mined on request only.
    pub interval_ms: Option<u64>,
    pub phases: Vec<Phase>,
    pub triggers: Vec<Trigger>,
}

/// The interval before each block from `start_height` on, until a later phase starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    pub start_height: u32,
    pub interval_ms: u64,
}

/// The interval for `block_count` blocks after one in which the data of an `OP_RETURN` output
/// starts with `tag_prefix`. It overrides the phases. Of several triggers, the slowest applies.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Trigger {
    #[serde(with = "hex")]
    pub tag_prefix: Vec<u8>,
    pub block_count: u32,
    pub interval_ms: u64,
}

impl Schedule {
    pub fn from_interval(interval: Option<Duration>) -> Self {
        let to_milliseconds = |interval: Duration| interval.as_millis().try_into();
        let interval_ms = interval.map(|interval| to_milliseconds(interval).unwrap_or(u64::MAX));
        Self { interval_ms, ..Self::default() }
    }
}

/// Outside traffic that fills every block. It offers 75% to 100% of a rate that rises linearly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Congestion {
    pub initial_fee_rate: u64,
    pub fee_rate_increase_per_block: u64,
    pub max_fee_rate: u64,
}

#[derive(Debug, thiserror::Error)]
pub enum AdminError {
    #[error("the base ledger's admin port is unreachable: {0}")]
    Transport(#[from] reqwest::Error),
    #[error("the base ledger's admin port refused {route}: {message}")]
    Refused { route: &'static str, message: String },
}

#[derive(Clone, Debug)]
pub struct AdminClient {
    http: reqwest::Client,
    url: String,
}

impl AdminClient {
    pub fn new(url: &str) -> Self {
        // The server closes an idle connection after 30 s.
        let http = reqwest::Client::builder()
            .no_proxy()
            .tls_certs_only([])
            .pool_idle_timeout(Duration::from_secs(10))
            .build();
        let http = http.expect("the options are constant");
        Self { http, url: url.trim_end_matches('/').into() }
    }

    /// Returns the new tip height, once the blocks are on disk.
    pub async fn mine_blocks(&self, block_count: u32) -> Result<u32, AdminError> {
        self.call("/mine", &block_count).await
    }

    pub async fn set_block_interval(&self, interval: Option<Duration>) -> Result<(), AdminError> {
        self.set_schedule(&Schedule::from_interval(interval)).await
    }

    pub async fn set_schedule(&self, schedule: &Schedule) -> Result<(), AdminError> {
        self.call("/schedule", schedule).await
    }

    /// Returns the new tip height.
    pub async fn reorganize(&self, reorg: &Reorg) -> Result<u32, AdminError> {
        self.call("/reorg", reorg).await
    }

    /// With `None`, no more traffic arrives, and the backlog confirms within two blocks.
    pub async fn set_congestion(&self, congestion: Option<Congestion>) -> Result<(), AdminError> {
        self.call("/congestion", &congestion).await
    }

    /// Drops these mempool transactions and their descendants, or with `None` the whole mempool.
    pub async fn drop_transactions(&self, txids: Option<Vec<Txid>>) -> Result<(), AdminError> {
        self.call("/drop", &txids).await
    }

    /// Broadcasts a faucet transaction whose first outputs are `outputs`.
    pub async fn request_coins(&self, outputs: Vec<TxOut>) -> Result<Txid, AdminError> {
        self.call("/faucet", &outputs).await
    }

    async fn call<T: DeserializeOwned>(
        &self,
        route: &'static str,
        body: &impl Serialize,
    ) -> Result<T, AdminError> {
        let response = self.http.post(format!("{}{route}", self.url)).json(body).send().await?;
        if response.status().is_success() {
            return Ok(response.json().await?);
        }
        Err(AdminError::Refused { route, message: response.text().await? })
    }
}
