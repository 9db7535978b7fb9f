//! The public port: Esplora, and under `/tovana` what Esplora has no route for.
//!
//! | Route under `/tovana` | Response |
//! |---|---|
//! | `GET /stream/{height}` | Blocks and finality signatures, from `height` on |
//! | `GET /finality/{height}` | The hash, transaction count and signature of a final block |
//! | `GET /fee-market` | The rates of the next 900 slots, and the median fee of the last block |
//! | `GET /block-fees/{hash}` | The fee of each transaction, for the last 64 blocks mined |
//! | `GET /coins/{script_hash}` | A script's balance, and at most 4,002 of its coins |
//! | `GET /mempool/{key}` | The unconfirmed txids that have `key` in an output script |
//! | `POST /package` | 422 with `{txid, reason}` if the serialized transactions are refused |
//! | `POST /unknown` | Those of a JSON list of txids that are neither confirmed nor in the mempool |
//!
//! Esplora's fee rates are per virtual byte, so they are the slot rate divided by 111, the size of
//! the smallest keyed transaction.

use axum::body::{Body, Bytes};
use axum::extract::{DefaultBodyLimit, Path, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router, middleware};
use bitcoin::consensus::deserialize;
use bitcoin::{BlockHash, Txid};
use hex::FromHex as _;

use super::http::{Connection, HttpError, MAX_BODY_BYTES, PublicState, offload_queries};
use super::{esplora, feed};
use crate::{FeeMarket, FinalityRecord};

pub(super) fn build_router(state: PublicState) -> Router {
    esplora::build_router()
        .route("/tovana/stream/{height}", get(stream_blocks))
        .route("/tovana/finality/{height}", get(get_finality))
        .route("/tovana/fee-market", get(get_fee_market))
        .route("/tovana/block-fees/{hash}", get(get_block_fees))
        .route("/tovana/mempool/{key}", get(search_mempool))
        .route("/tovana/package", post(submit_package))
        .route("/tovana/unknown", post(list_unknown))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .layer(middleware::from_fn_with_state(state.clone(), offload_queries))
        .with_state(state)
}

async fn stream_blocks(State(state): State<PublicState>, Path(height): Path<u32>) -> Body {
    Body::from_stream(feed::stream_frames(state, height))
}

async fn get_finality(
    State(state): State<PublicState>,
    Path(height): Path<u32>,
) -> Result<Json<FinalityRecord>, HttpError> {
    let feed = state.feed.borrow().clone();
    let record = feed.sign_block(&state, height);
    record.map(Json).ok_or_else(|| HttpError::NotFound(format!("finalized block {height}")))
}

async fn get_fee_market(State(state): State<PublicState>) -> Json<FeeMarket> {
    Json(state.ledger.read().get_fee_market())
}

async fn get_block_fees(
    State(state): State<PublicState>,
    Path(hash): Path<BlockHash>,
) -> Result<Json<Vec<u64>>, HttpError> {
    let fees = state.ledger.read().get_block_fees(&hash);
    fees.map(Json).ok_or_else(|| HttpError::NotFound(format!("recent block {hash}")))
}

/// Takes a Bitcoin-serialized list of transactions. A rejection is JSON, with status 422.
async fn submit_package(
    State(state): State<PublicState>,
    connection: Connection,
    body: Bytes,
) -> Result<Response, HttpError> {
    let transactions = deserialize(&body).map_err(|error| {
        HttpError::BadRequest(format!("body is not a transaction list: {error}"))
    })?;
    Ok(match state.submit_package(connection.source, transactions).await? {
        Ok(()) => StatusCode::NO_CONTENT.into_response(),
        Err(rejection) => (StatusCode::UNPROCESSABLE_ENTITY, Json(rejection)).into_response(),
    })
}

/// Returns the txids that are neither confirmed nor in the mempool, which need a rebroadcast.
async fn search_mempool(
    State(state): State<PublicState>,
    Path(key): Path<String>,
) -> Result<Json<Vec<Txid>>, HttpError> {
    let key = <[u8; 32]>::from_hex(key).map_err(HttpError::from_display)?;
    let (finder, ledger) = (memchr::memmem::Finder::new(&key), state.ledger.read());
    let candidates = ledger.mempool.list_active().filter(|candidate| {
        let mut outputs = candidate.transaction.output.iter();
        outputs.any(|output| finder.find(output.script_pubkey.as_bytes()).is_some())
    });
    Ok(Json(candidates.map(|candidate| candidate.txid).collect()))
}

async fn list_unknown(
    State(state): State<PublicState>,
    Json(mut txids): Json<Vec<Txid>>,
) -> Json<Vec<Txid>> {
    let ledger = state.ledger.read();
    txids.retain(|txid| !ledger.is_known(txid));
    Json(txids)
}
