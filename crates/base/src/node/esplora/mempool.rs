//! Esplora's broadcast, mempool and fee routes.

use axum::Json;
use bitcoin::consensus::deserialize;
use bitcoin::{Transaction, Txid};
use serde_json::{Map, Value, json};

use super::transactions::sum_values;
use super::{Connection, HttpError, Reply, State};
use crate::{BLOCK_SLOT_COUNT, FeeMarket};

/// Esplora prices virtual bytes, not slots. Rates are converted at the size of the smallest keyed
/// transaction, so a wallet that multiplies by its own size never pays too little.
const SLOT_VBYTES: usize = 111;
const RECENT_COUNT: usize = 10;

fn convert_fee_rate(fee_rate: u64) -> f64 {
    fee_rate as f64 / SLOT_VBYTES as f64
}

fn decode_transaction(text: &str) -> Reply<Transaction> {
    let bytes = hex::decode(text.trim()).map_err(|error| error.to_string());
    let decoded = bytes.and_then(|bytes| deserialize(&bytes).map_err(|error| error.to_string()));
    decoded.map_err(|error| HttpError::BadRequest(format!("not a hex transaction: {error}")))
}

pub async fn submit_transaction(
    state: State,
    connection: Connection,
    body: String,
) -> Reply<String> {
    let transaction = decode_transaction(&body)?;
    let txid = transaction.compute_txid();
    state
        .submit_package(connection.source, vec![transaction])
        .await?
        .map_err(HttpError::from_display)?;
    Ok(txid.to_string())
}

/// The body is a JSON list of hex strings, which clients send without a content type.
pub async fn submit_package(
    state: State,
    connection: Connection,
    body: String,
) -> Reply<Json<Value>> {
    let texts: Vec<&str> = serde_json::from_str(&body).map_err(HttpError::from_display)?;
    let transactions: Vec<_> = texts.into_iter().map(decode_transaction).collect::<Reply<_>>()?;
    let identify =
        |transaction: &Transaction| (transaction.compute_wtxid(), transaction.compute_txid());
    let identifiers: Vec<_> = transactions.iter().map(identify).collect();
    let error = state
        .submit_package(connection.source, transactions)
        .await?
        .err()
        .map(|error| error.to_string());
    let results = (identifiers.into_iter())
        .map(|(wtxid, txid)| (wtxid.to_string(), json!({ "txid": txid, "error": error })));
    let results: Map<_, _> = results.collect();
    Ok(Json(json!({ "package_msg": error.as_deref().unwrap_or("success"), "tx-results": results })))
}

pub async fn get_statistics(state: State) -> Json<Value> {
    let ledger = state.ledger.read();
    let candidates = || ledger.mempool.list_active();
    let bands = ledger.get_fee_market().bands.into_iter();
    let histogram =
        bands.map(|band| (convert_fee_rate(band.fee_rate), band.slot_count * SLOT_VBYTES));
    Json(json!({
        "count": candidates().count(),
        "vsize": candidates().map(|candidate| candidate.transaction.vsize()).sum::<usize>(),
        "total_fee": candidates().map(|candidate| candidate.fee).fold(0, u64::saturating_add),
        "fee_histogram": histogram.collect::<Vec<_>>(),
    }))
}

pub async fn list_txids(state: State) -> Json<Vec<Txid>> {
    Json(state.ledger.read().mempool.list_active().map(|candidate| candidate.txid).collect())
}

pub async fn list_recent(state: State) -> Json<Value> {
    let ledger = state.ledger.read();
    let recent = ledger.mempool.list_active().take(RECENT_COUNT).map(|candidate| {
        json!({
            "txid": candidate.txid,
            "fee": candidate.fee,
            "vsize": candidate.transaction.vsize(),
            "value": sum_values(&candidate.spent),
        })
    });
    Json(recent.collect())
}

/// Maps a confirmation target in blocks to a fee per virtual byte.
pub async fn estimate_fees(state: State) -> Json<Map<String, Value>> {
    let market = state.ledger.read().get_fee_market();
    let estimates = (1..=25).chain([144, 504, 1_008]).map(|target| {
        // Targets beyond the known slots get the rate of the last one.
        let slot_count = FeeMarket::SLOT_COUNT.min(target * BLOCK_SLOT_COUNT);
        let last_rate = market.get_slot_rate(slot_count - 1).unwrap_or(0);
        (target.to_string(), convert_fee_rate(last_rate.saturating_add(1)).into())
    });
    Json(estimates.collect())
}
