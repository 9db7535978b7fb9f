//! The real base ledger behind the routes that a wallet uses, so that the client's own trackers run.
//!
//! The server shares the simulation's thread and clock. The seed decides every fault, but not the
//! txids, which are random.

use std::time::Duration;

use axum::body::Bytes;
use axum::extract::State;
use axum::http::{StatusCode, Uri};
use axum::response::{IntoResponse as _, Response};
use axum::serve::ListenerExt as _;
use axum::{Json, Router};
use bitcoin::consensus::{deserialize, serialize};
use bitcoin::hashes::{Hash as _, sha256};
use bitcoin::{OutPoint, Transaction, TxOut, Txid};
use rand::RngExt as _;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::time::sleep;
use tovana_base::{Ledger, Reorg, build_genesis_block};
use tovana_client::{Client, Network, NodeEntry};
use tovana_keys::ToBitcoin as _;
use tovana_protocol::base::OutputKey;
use tovana_protocol::{Amount, BaseHeight, FormatVersion, Genesis};

use crate::process::TIMEOUT;
use crate::world::SharedWorld;

const MAX_LATENCY_MS: u64 = 20;
/// The paused clock jumps to the next timer even while a socket has data.
const MAX_CLOCK_STEP: Duration = Duration::from_millis(2);

pub struct BaseLedger {
    pub ledger: Ledger,
    url: String,
    /// Every transaction that anyone has seen, and so can broadcast again, oldest first.
    pub seen_transactions: Vec<(Txid, Transaction)>,
    pub is_down: bool,
    /// Whether the blocks take no transaction, which stands for a long time between two.
    pub is_stalled: bool,
    /// The fee that the market asks. A package with a lower mean misses every block.
    pub market_fee: u64,
}

impl BaseLedger {
    /// Gives the wallet of `world` a final coin of each of `amounts`.
    pub async fn start(world: &SharedWorld, amounts: &[u64]) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let listener = listener.tap_io(|stream| stream.set_nodelay(true).unwrap());
        let router = Router::new().fallback(answer_request).with_state(world.clone());
        tokio::spawn(axum::serve(listener, router).into_future());
        tokio::spawn(async {
            loop {
                sleep(MAX_CLOCK_STEP).await;
            }
        });
        let world = &mut *world.lock();
        let owner = world.keys.get_descriptor_key().get_output_key();
        let build_coin = |&amount| tovana_protocol::base::TxOut::to_key(owner, Amount(amount));
        let genesis =
            build_genesis_block(amounts.iter().map(|it| build_coin(it).to_bitcoin()).collect());
        let seen_transactions =
            Vec::from_iter(genesis.txdata.iter().map(|it| (it.compute_txid(), it.clone())));
        let ledger = Ledger::new(genesis);
        world.base = Some(Self {
            ledger,
            url,
            seen_transactions,
            is_down: false,
            is_stalled: false,
            market_fee: 1,
        });
        (0..world.genesis.parameters.confirmations).for_each(|_| world.mine_block());
    }

    /// The client reaches only the base ledger.
    pub fn connect_client(&self, genesis: &Genesis) -> Client {
        let nodes = genesis.members.iter().map(|member| NodeEntry {
            address: member.address,
            role: member.role,
            api_url: String::new(),
            p2p_address: None,
        });
        let network = Network {
            version: FormatVersion::V1,
            base_url: self.url.clone(),
            base_admin_url: None,
            currency: None,
            devnet: None,
            nodes: nodes.collect(),
            genesis: genesis.clone(),
        };
        Client::new(network).unwrap().with_timeout(TIMEOUT)
    }

    pub fn mine_until(&mut self, height: BaseHeight) {
        let waiting = Vec::from_iter(self.list_unconfirmed().map(|it| it.1.clone()));
        let packages = waiting.iter().map(|it| self.list_package(it)).filter(|package| {
            let fee: u64 = package.iter().map(|it| self.compute_fee(it)).sum();
            !self.is_stalled && fee / package.len() as u64 >= self.market_fee
        });
        let selected = Vec::from_iter(packages.flatten());
        if self.is_stalled || self.market_fee > 1 {
            self.ledger.clear_mempool();
            selected.into_iter().for_each(|it| drop(self.ledger.submit_transaction(it)));
        }
        self.ledger.mine_blocks(height.0.saturating_sub(self.ledger.get_tip_height()));
        waiting.into_iter().for_each(|it| drop(self.ledger.submit_transaction(it)));
    }

    /// Replaces the last `depth` blocks by one more, which lack all of their transactions.
    pub fn reorganize_chain(&mut self, depth: u32) {
        let dropped = self.seen_transactions.iter().map(|(txid, _)| *txid).collect();
        self.ledger.reorganize(&Reorg { depth, dropped, ..Reorg::default() }).unwrap();
    }

    /// Broadcasts the seen transactions from `first_index` on.
    pub fn replay_transactions(&mut self, first_index: usize) {
        for (_, transaction) in &self.seen_transactions[first_index..] {
            self.ledger.submit_transaction(transaction.clone()).ok();
        }
    }

    /// Lists the confirmed transactions that pay `key`.
    pub fn list_payments(&self, key: OutputKey) -> Vec<Txid> {
        let script = tovana_keys::key_path::build_script(key);
        let is_payment = |(txid, transaction): &&(Txid, Transaction)| {
            transaction.output[0].script_pubkey == script
                && self.ledger.get_confirmation_height(txid).is_some()
        };
        self.seen_transactions.iter().filter(is_payment).map(|(txid, _)| *txid).collect()
    }

    pub fn find_spender(&self, outpoint: OutPoint) -> Option<Txid> {
        let spends =
            |it: &Transaction| it.input.iter().any(|input| input.previous_output == outpoint);
        let unconfirmed = || self.list_unconfirmed().find(|(_, it)| spends(it)).map(|it| it.0);
        self.ledger.get_spender(&outpoint).or_else(unconfirmed)
    }

    pub fn submit_package(&mut self, package: Vec<Transaction>) -> Response {
        for (txid, transaction) in package.iter().map(|it| (it.compute_txid(), it.clone())) {
            if self.seen_transactions.iter().all(|(other, _)| *other != txid) {
                self.seen_transactions.push((txid, transaction));
            }
        }
        match self.ledger.submit_package(package) {
            Ok(()) => ().into_response(),
            Err(rejection) => (StatusCode::UNPROCESSABLE_ENTITY, Json(rejection)).into_response(),
        }
    }

    /// Lists the unconfirmed ancestors of `transaction`, parents first, and then `transaction`.
    fn list_package(&self, transaction: &Transaction) -> Vec<Transaction> {
        let mut package = vec![transaction.clone()];
        for (txid, candidate) in Vec::from_iter(self.list_unconfirmed()).into_iter().rev() {
            if package.iter().flat_map(|it| &it.input).any(|it| it.previous_output.txid == *txid) {
                package.insert(0, candidate.clone());
            }
        }
        package
    }

    fn list_unconfirmed(&self) -> impl Iterator<Item = &(Txid, Transaction)> {
        self.seen_transactions.iter().filter(|(txid, _)| {
            self.ledger.is_known(txid) && self.ledger.get_confirmation_height(txid).is_none()
        })
    }

    fn compute_fee(&self, transaction: &Transaction) -> u64 {
        let read_value = |OutPoint { txid, vout }| {
            self.ledger.get_transaction(&txid).unwrap().output[vout as usize].value.to_sat()
        };
        let total: u64 = transaction.input.iter().map(|it| read_value(it.previous_output)).sum();
        total - transaction.output.iter().map(|it| it.value.to_sat()).sum::<u64>()
    }

    fn describe_status(&self, txid: Txid) -> Value {
        json!({ "block_height": self.ledger.get_confirmation_height(&txid) })
    }

    fn list_coins(&self, script_hash: sha256::Hash) -> Value {
        let known = self.seen_transactions.iter().filter(|(txid, _)| self.ledger.is_known(txid));
        let outputs = known.flat_map(|(txid, it)| {
            it.output.iter().zip(0..).map(|(output, vout)| (OutPoint::new(*txid, vout), output))
        });
        let is_listed = |&(outpoint, output): &(OutPoint, &TxOut)| {
            sha256::Hash::hash(output.script_pubkey.as_bytes()) == script_hash
                && self.find_spender(outpoint).is_none()
        };
        let describe_coin = |(OutPoint { txid, vout }, output): (OutPoint, &TxOut)| {
            let (value, status) = (output.value.to_sat(), self.describe_status(txid));
            json!({ "txid": txid, "vout": vout, "value": value, "status": status })
        };
        outputs.filter(is_listed).map(describe_coin).collect()
    }

    fn route_request(&mut self, path: &str, body: &[u8]) -> Response {
        let value = match Vec::from_iter(path.split('/').skip(1))[..] {
            ["blocks", "tip", "height"] => json!(self.ledger.get_tip_height()),
            ["tx", txid, "raw"]
                if let Some(it) = self.ledger.get_transaction(&txid.parse().unwrap()) =>
            {
                return serialize(&it).into_response();
            }
            ["tx", txid, "status"] => self.describe_status(txid.parse().unwrap()),
            ["tx", txid, "outspend", vout] => {
                let txid = self.find_spender(format!("{txid}:{vout}").parse().unwrap());
                txid.map_or(
                    json!({}),
                    |txid| json!({ "txid": txid, "status": self.describe_status(txid) }),
                )
            }
            ["scripthash", hash, "utxo"] => self.list_coins(hash.parse().unwrap()),
            ["tovana", "fee-market"] => {
                let market = self.ledger.get_fee_market();
                json!(tovana_base::FeeMarket { last_median_fee: self.market_fee, ..market })
            }
            ["tovana", "unknown"] => {
                let txids: Vec<Txid> = serde_json::from_slice(body).unwrap();
                json!(Vec::from_iter(txids.into_iter().filter(|it| !self.ledger.is_known(it))))
            }
            ["tovana", "package"] => return self.submit_package(deserialize(body).unwrap()),
            _ => return StatusCode::NOT_FOUND.into_response(),
        };
        Json(value).into_response()
    }
}

async fn answer_request(State(world): State<SharedWorld>, uri: Uri, body: Bytes) -> Response {
    let latency_ms = world.lock().rng.random_range(1..=MAX_LATENCY_MS);
    sleep(Duration::from_millis(latency_ms)).await;
    match world.lock().base.as_mut().filter(|base| !base.is_down) {
        Some(base) => base.route_request(uri.path(), &body),
        None => StatusCode::SERVICE_UNAVAILABLE.into_response(),
    }
}
