//! A base node with manual mining, and one party that follows it.

use std::path::Path;
use std::time::Duration;

use bitcoin::{Amount, OutPoint, Sequence, Transaction, TxIn, TxOut, Txid, absolute, transaction};
use tempfile::TempDir;
use tovana_base::{AdminClient, BaseConfig, BaseNode};
use tovana_broadcaster::{Broadcast, Broadcaster, Class};
use tovana_chain::{BaseClient, BaseKey, Follower};
use tovana_protocol::BaseHeight;
use tovana_protocol::base::OutputKey;

/// Only a hung test reaches it.
pub const TIMEOUT: Duration = Duration::from_secs(60);
pub const WALLET_COIN_COUNT: u32 = 16;
const MIN_RESERVE: Amount = Amount::from_sat(100_000_000);
const ROOT_COUNT: usize = 4;

pub fn get_wallet_key() -> BaseKey {
    BaseKey::from_secret(&[2; 32])
}

/// Owns the presigned transactions and their anchors.
pub fn get_graph_key() -> BaseKey {
    BaseKey::from_secret(&[3; 32])
}

pub fn build_output(key: &BaseKey, value: u64) -> TxOut {
    TxOut { value: Amount::from_sat(value), script_pubkey: key.build_script() }
}

/// Spends a zero-value output into `output_count` more, of which the first is the anchor.
pub fn presign(previous_output: OutPoint, delay_blocks: u16, output_count: usize) -> Broadcast {
    let (key, sequence) = (get_graph_key(), Sequence::from_height(delay_blocks));
    let mut transaction = Transaction {
        version: transaction::Version::TWO,
        lock_time: absolute::LockTime::ZERO,
        input: vec![TxIn { previous_output, sequence, ..TxIn::default() }],
        output: vec![build_output(&key, 0); output_count],
    };
    key.sign_input(&mut transaction, 0, &[build_output(&key, 0)]);
    Broadcast::new(Class::Routine, transaction).with_anchor(0, key)
}

pub async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, poll).await.expect("the condition holds before the timeout");
}

pub struct Fixture {
    pub config: BaseConfig,
    _node: BaseNode,
    pub admin: AdminClient,
    pub client: BaseClient,
    pub follower: Follower,
    pub directory: TempDir,
}

pub async fn start_follower(
    config: &BaseConfig,
    client: &BaseClient,
    directory: &Path,
) -> Follower {
    let finality_key = OutputKey(config.finality_key.get_public_key().serialize());
    let genesis_hash = config.genesis.block_hash();
    Follower::start_with(client.clone(), genesis_hash, finality_key, directory).await.unwrap()
}

impl Fixture {
    pub async fn start() -> Self {
        let directory = TempDir::new().unwrap();
        let mut config = BaseConfig::for_test(
            [
                vec![build_output(&get_wallet_key(), 1_000_000_000); WALLET_COIN_COUNT as usize],
                vec![build_output(&get_graph_key(), 0); ROOT_COUNT],
            ]
            .concat(),
        );
        config.data_directory = Some(directory.path().join("base"));
        let node = BaseNode::start(config.clone()).await.unwrap();
        config.listen = node.get_address();
        let (admin, client) = (node.get_admin(), BaseClient::new(&node.get_url()));
        let follower = start_follower(&config, &client, directory.path()).await;
        Self { config, _node: node, admin, client, follower, directory }
    }

    pub fn start_broadcaster(&self) -> Broadcaster {
        Broadcaster::start(
            self.follower.clone(),
            get_wallet_key(),
            MIN_RESERVE,
            self.directory.path(),
        )
        .unwrap()
    }

    pub fn get_root(&self, index: u32) -> OutPoint {
        OutPoint::new(self.config.genesis.txdata[0].compute_txid(), WALLET_COIN_COUNT + index)
    }

    pub async fn mine_blocks(&self, block_count: u32) -> BaseHeight {
        let tip = BaseHeight(self.admin.mine_blocks(block_count).await.unwrap());
        self.follower.wait_for_tip(tip).await;
        tip
    }

    /// Waits for a transaction that spends `outpoint`, other than `previous`.
    pub async fn wait_for_spender(&self, outpoint: OutPoint, previous: Option<Txid>) -> Txid {
        let get_spender =
            async || self.client.get_spend(outpoint).await.unwrap().map(|spend| spend.txid);
        wait_until(async || get_spender().await.is_some_and(|txid| Some(txid) != previous)).await;
        get_spender().await.unwrap()
    }

    pub fn get_height(&self, txid: &Txid) -> Option<BaseHeight> {
        self.follower.get_confirmation(txid).unwrap().map(|found| found.position.height)
    }
}
