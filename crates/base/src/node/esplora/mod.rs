//! The Esplora HTTP API, so that existing Bitcoin wallets and tools work unmodified.

mod blocks;
mod coin_summary;
mod coins;
mod mempool;
mod scripts;
mod transactions;

use axum::Router;
use axum::routing::{get, post};

use super::http::{Connection, HttpError, PublicState};

type State = axum::extract::State<PublicState>;
type Reply<T> = Result<T, HttpError>;

/// Transactions in one page of a block or of a script's history.
const PAGE_LENGTH: usize = 25;

pub(super) fn build_router() -> Router<PublicState> {
    let script_routes = Router::new()
        .route("/", get(scripts::get_statistics))
        .route("/utxo", get(coins::stream_coins::<coins::ListEncoder>))
        .route("/txs", get(scripts::list_history))
        .route("/txs/mempool", get(scripts::list_mempool_history))
        .route("/txs/chain", get(scripts::list_chain_history))
        .route("/txs/chain/{last_seen}", get(scripts::list_chain_history));
    Router::new()
        .nest("/address/{address}", script_routes.clone())
        .nest("/scripthash/{script_hash}", script_routes)
        .route(
            "/tovana/coins/{script_hash}",
            get(coins::stream_coins::<coin_summary::SummaryEncoder>),
        )
        .route("/blocks", get(blocks::list_blocks))
        .route("/blocks/{height}", get(blocks::list_blocks))
        .route("/blocks/tip/height", get(blocks::get_tip_height))
        .route("/blocks/tip/hash", get(blocks::get_tip_hash))
        .route("/block-height/{height}", get(blocks::get_hash))
        .route("/block/{hash}", get(blocks::get_summary))
        .route("/block/{hash}/header", get(blocks::get_header))
        .route("/block/{hash}/status", get(blocks::get_status))
        .route("/block/{hash}/raw", get(blocks::get_raw))
        .route("/block/{hash}/txids", get(blocks::list_txids))
        .route("/block/{hash}/txid/{index}", get(blocks::get_txid))
        .route("/block/{hash}/txs", get(blocks::list_transactions))
        .route("/block/{hash}/txs/{index}", get(blocks::list_transactions))
        .route("/tx/{txid}", get(transactions::get_summary))
        .route("/tx/{txid}/raw", get(transactions::get_raw))
        .route("/tx/{txid}/hex", get(transactions::get_hex))
        .route("/tx/{txid}/status", get(transactions::get_status))
        .route("/tx/{txid}/outspends", get(transactions::list_spends))
        .route("/tx/{txid}/outspend/{vout}", get(transactions::get_spend))
        .route("/tx/{txid}/merkle-proof", get(transactions::get_merkle_proof))
        .route("/tx/{txid}/merkleblock-proof", get(transactions::get_merkle_block))
        .route("/tx", post(mempool::submit_transaction))
        .route("/txs/package", post(mempool::submit_package))
        .route("/mempool", get(mempool::get_statistics))
        .route("/mempool/txids", get(mempool::list_txids))
        .route("/mempool/recent", get(mempool::list_recent))
        .route("/fee-estimates", get(mempool::estimate_fees))
}
