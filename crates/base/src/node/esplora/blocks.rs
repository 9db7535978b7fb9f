//! Esplora's block routes. Blocks that a reorg replaced are not served.

use axum::Json;
use axum::body::Bytes;
use axum::extract::Path;
use bitcoin::consensus::encode::serialize_hex;
use bitcoin::{BlockHash, Txid};
use serde::Deserialize;
use serde_json::{Value, json};

use super::transactions::describe_transactions;
use super::{HttpError, PAGE_LENGTH, Reply, State};
use crate::ledger::block::compute_median_time;
use crate::ledger::chain::{BlockSummary, Chain};

const BLOCK_PAGE_LENGTH: u32 = 10;

#[derive(Deserialize)]
pub struct BlockPath {
    hash: BlockHash,
    #[serde(default)]
    index: usize,
}

fn read_block<T>(
    state: &State,
    hash: &BlockHash,
    read: impl FnOnce(&Chain, u32) -> Option<T>,
) -> Reply<T> {
    let chain = &state.ledger.read().chain;
    let value = chain.get_height(hash).and_then(|height| read(chain, height));
    value.ok_or_else(|| HttpError::NotFound(format!("block {hash}")))
}

fn read_txids(state: &State, hash: &BlockHash) -> Reply<Vec<Txid>> {
    read_block(state, hash, |chain, height| Some(chain.list_txids(height)))
}

fn describe_block(block: BlockSummary) -> Value {
    let height = block.height;
    json!({
        "id": block.hash,
        "height": height,
        "version": block.header.version,
        "timestamp": block.header.time,
        "tx_count": block.transaction_count,
        "size": block.byte_count,
        "weight": block.weight,
        "merkle_root": block.header.merkle_root,
        "previousblockhash": (height > 0).then_some(block.header.prev_blockhash),
        "mediantime": compute_median_time(height),
        "nonce": block.header.nonce,
        "bits": block.header.bits,
        "difficulty": block.header.difficulty_float(),
    })
}

pub async fn list_blocks(state: State, height: Option<Path<u32>>) -> Json<Vec<Value>> {
    let ledger = state.ledger.read();
    let last = height.map_or(u32::MAX, |height| *height).min(ledger.get_tip_height());
    let heights = (last.saturating_sub(BLOCK_PAGE_LENGTH - 1)..=last).rev();
    Json(
        heights.filter_map(|height| ledger.chain.get_summary(height)).map(describe_block).collect(),
    )
}

pub async fn get_tip_height(state: State) -> String {
    state.ledger.read().get_tip_height().to_string()
}

pub async fn get_tip_hash(state: State) -> String {
    state.ledger.read().chain.get_tip().hash.to_string()
}

pub async fn get_hash(state: State, Path(height): Path<u32>) -> Reply<String> {
    let hash = state.ledger.read().chain.get_summary(height).map(|block| block.hash.to_string());
    hash.ok_or_else(|| HttpError::NotFound(format!("block at height {height}")))
}

pub async fn get_summary(state: State, Path(hash): Path<BlockHash>) -> Reply<Json<Value>> {
    read_block(&state, &hash, Chain::get_summary).map(|block| Json(describe_block(block)))
}

pub async fn get_header(state: State, Path(hash): Path<BlockHash>) -> Reply<String> {
    read_block(&state, &hash, Chain::get_summary).map(|block| serialize_hex(&block.header))
}

pub async fn get_status(state: State, Path(hash): Path<BlockHash>) -> Json<Value> {
    let chain = &state.ledger.read().chain;
    let height = chain.get_height(&hash);
    let next_hash = height.and_then(|height| chain.get_summary(height + 1)).map(|block| block.hash);
    Json(json!({ "in_best_chain": height.is_some(), "height": height, "next_best": next_hash }))
}

pub async fn get_raw(state: State, Path(hash): Path<BlockHash>) -> Reply<Bytes> {
    read_block(&state, &hash, Chain::get_block_bytes)
}

pub async fn list_txids(state: State, Path(hash): Path<BlockHash>) -> Reply<Json<Vec<Txid>>> {
    read_txids(&state, &hash).map(Json)
}

pub async fn get_txid(
    state: State,
    Path(BlockPath { hash, index }): Path<BlockPath>,
) -> Reply<String> {
    let txid = read_txids(&state, &hash)?.get(index).map(Txid::to_string);
    txid.ok_or_else(|| HttpError::NotFound(format!("transaction {index} of block {hash}")))
}

pub async fn list_transactions(state: State, path: Path<BlockPath>) -> Reply<Json<Vec<Value>>> {
    let txids = read_txids(&state, &path.hash)?.into_iter().skip(path.index).take(PAGE_LENGTH);
    Ok(Json(describe_transactions(&state.ledger.read(), txids)))
}
