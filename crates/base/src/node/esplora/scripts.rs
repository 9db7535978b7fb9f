//! Esplora's routes for one output script, named by its address or by its hash.

use axum::Json;
use axum::extract::Path;
use bitcoin::address::NetworkUnchecked;
use bitcoin::{Address, TxOut, Txid};
use serde::Deserialize;
use serde_json::{Value, json};

use super::transactions::{describe_transactions, list_spent_outputs, sum_values};
use super::{HttpError, PAGE_LENGTH, Reply, State};
use crate::Ledger;
use crate::ledger::chain::{Position, ScriptHash, hash_script};

const MEMPOOL_PAGE_LENGTH: usize = 50;
/// Statistics read a script's whole history, while the miner waits for the ledger.
const MAX_STATISTICS_TRANSACTIONS: usize = 20_000;

#[derive(Deserialize)]
pub struct ScriptPath {
    address: Option<Address<NetworkUnchecked>>,
    script_hash: Option<ScriptHash>,
    last_seen: Option<Txid>,
}

impl ScriptPath {
    pub fn get_script_hash(&self) -> ScriptHash {
        let hash_address =
            |address: &Address<_>| hash_script(&address.assume_checked_ref().script_pubkey());
        let script_hash = self.script_hash.or(self.address.as_ref().map(hash_address));
        script_hash.expect("each script route has an address or a script hash")
    }
}

/// Returns the mempool transactions that fund or spend the script, newest first.
fn list_mempool_txids(ledger: &Ledger, script_hash: ScriptHash) -> Vec<Txid> {
    let candidates = ledger.mempool.list_active().filter(|candidate| {
        let mut outputs = candidate.spent.iter().chain(&candidate.transaction.output);
        outputs.any(|output| hash_script(&output.script_pubkey) == script_hash)
    });
    candidates.map(|candidate| candidate.txid).collect()
}

/// Returns the confirmed transactions of the script before `last_seen`, newest first.
fn list_chain_txids(ledger: &Ledger, path: &ScriptPath) -> impl Iterator<Item = Txid> {
    let first_position = Position { height: 0, index: 0 };
    let end = path.last_seen.map(|txid| ledger.chain.get_position(&txid).unwrap_or(first_position));
    ledger.chain.list_history(path.get_script_hash(), end)
}

fn summarize_transactions(ledger: &Ledger, script_hash: ScriptHash, txids: &[Txid]) -> Value {
    let is_match = |output: &TxOut| hash_script(&output.script_pubkey) == script_hash;
    let (mut funded, mut spent) = (Vec::new(), Vec::new());
    for transaction in txids.iter().filter_map(|txid| ledger.get_transaction(txid)) {
        spent.extend(list_spent_outputs(ledger, &transaction).into_iter().filter(is_match));
        funded.extend(transaction.output.into_iter().filter(is_match));
    }
    json!({
        "funded_txo_count": funded.len(),
        "funded_txo_sum": sum_values(&funded),
        "spent_txo_count": spent.len(),
        "spent_txo_sum": sum_values(&spent),
        "tx_count": txids.len(),
    })
}

pub async fn get_statistics(state: State, Path(path): Path<ScriptPath>) -> Reply<Json<Value>> {
    let (ledger, script_hash) = (state.ledger.read(), path.get_script_hash());
    let confirmed: Vec<_> =
        list_chain_txids(&ledger, &path).take(MAX_STATISTICS_TRANSACTIONS + 1).collect();
    if confirmed.len() > MAX_STATISTICS_TRANSACTIONS {
        return Err(HttpError::BadRequest(format!(
            "script has more than {MAX_STATISTICS_TRANSACTIONS} transactions, the limit for statistics"
        )));
    }
    Ok(Json(json!({
        "address": path.address,
        "scripthash": script_hash,
        "chain_stats": summarize_transactions(&ledger, script_hash, &confirmed),
        "mempool_stats": summarize_transactions(&ledger, script_hash, &list_mempool_txids(&ledger, script_hash)),
    })))
}

pub async fn list_history(state: State, Path(path): Path<ScriptPath>) -> Json<Vec<Value>> {
    let ledger = state.ledger.read();
    let unconfirmed = list_mempool_txids(&ledger, path.get_script_hash()).into_iter();
    let confirmed = list_chain_txids(&ledger, &path).take(PAGE_LENGTH);
    Json(describe_transactions(&ledger, unconfirmed.take(MEMPOOL_PAGE_LENGTH).chain(confirmed)))
}

pub async fn list_mempool_history(state: State, Path(path): Path<ScriptPath>) -> Json<Vec<Value>> {
    let ledger = state.ledger.read();
    let txids = list_mempool_txids(&ledger, path.get_script_hash());
    Json(describe_transactions(&ledger, txids.into_iter().take(MEMPOOL_PAGE_LENGTH)))
}

pub async fn list_chain_history(state: State, Path(path): Path<ScriptPath>) -> Json<Vec<Value>> {
    let ledger = state.ledger.read();
    Json(describe_transactions(&ledger, list_chain_txids(&ledger, &path).take(PAGE_LENGTH)))
}
