//! A script's unspent outputs. Anyone can lengthen that list, and a truncated one could hide a
//! connector, so it is streamed. Each chunk is one query, after which the miner gets the ledger.

use axum::Extension;
use axum::body::Body;
use axum::extract::Path;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use bitcoin::hashes::Hash as _;
use bitcoin::{OutPoint, Txid};
use futures::{StreamExt as _, stream};
use serde_json::json;
use tovana_http_server::BodyOverhead;

use super::scripts::ScriptPath;
use super::transactions::describe_status;
use super::{Connection, HttpError, State};
use crate::Ledger;
use crate::ledger::chain::{Coin, ScriptHash};

/// A list of fewer outputs is read under one lock.
const CHUNK_COIN_COUNT: usize = 4_096;
/// The memory of an outpoint and its coin, roughly.
const COIN_BYTES: usize = 128;

/// Reads the outputs that existed at its start, without those that are spent before their chunk.
struct CoinCursor<E> {
    script_hash: ScriptHash,
    /// The confirmed outputs below this height and outpoint remain.
    last_key: Option<(u32, OutPoint)>,
    unconfirmed: std::vec::IntoIter<(OutPoint, Coin)>,
    encoder: E,
}

/// Writes a JSON value in parts.
pub trait CoinEncoder: Default + Send + 'static {
    const PREFIX: &str;

    fn append_coin(&mut self, ledger: &Ledger, outpoint: OutPoint, coin: &Coin, chunk: &mut String);
    fn encode_suffix(self) -> String;
}

/// Esplora's array of every coin.
#[derive(Default)]
pub struct ListEncoder {
    has_elements: bool,
}

impl CoinEncoder for ListEncoder {
    const PREFIX: &str = "[";

    fn append_coin(
        &mut self,
        ledger: &Ledger,
        outpoint: OutPoint,
        coin: &Coin,
        chunk: &mut String,
    ) {
        let element = json!({
            "txid": outpoint.txid,
            "vout": outpoint.vout,
            "value": coin.output.value.to_sat(),
            "status": describe_status(ledger, &outpoint.txid),
        });
        chunk.extend(std::mem::replace(&mut self.has_elements, true).then_some(','));
        chunk.push_str(&element.to_string());
    }

    fn encode_suffix(self) -> String {
        "]".to_owned()
    }
}

impl<E: CoinEncoder> CoinCursor<E> {
    /// Appends the next part of the JSON value to `chunk`. Returns no cursor after the last.
    fn encode_chunk(mut self, ledger: &Ledger, mut chunk: String) -> (String, Option<Self>) {
        let confirmed = ledger.chain.list_coins_before(self.script_hash, self.last_key);
        let confirmed = confirmed.inspect(|(outpoint, coin)| {
            self.last_key = coin.height.map(|height| (height, *outpoint));
        });
        let coins: Vec<_> = confirmed.chain(&mut self.unconfirmed).take(CHUNK_COIN_COUNT).collect();
        for (outpoint, coin) in &coins {
            let is_spent = ledger.mempool.get_spender(outpoint).is_some()
                || (coin.height.is_none() && ledger.get_spender(outpoint).is_some());
            if !is_spent {
                self.encoder.append_coin(ledger, *outpoint, coin, &mut chunk);
            }
        }
        match coins.len() < CHUNK_COIN_COUNT {
            true => (chunk + &self.encoder.encode_suffix(), None),
            // An empty chunk would not reset the client's idle timeout.
            false => (chunk + " ", Some(self)),
        }
    }
}

pub async fn stream_coins<E: CoinEncoder>(
    state: State,
    connection: Connection,
    Path(path): Path<ScriptPath>,
) -> impl IntoResponse {
    let (ledger, script_hash) = (state.ledger.read(), path.get_script_hash());
    let unconfirmed = ledger.list_unconfirmed_outputs(script_hash).into_iter();
    let overhead = BodyOverhead(COIN_BYTES * unconfirmed.len());
    // An output that confirms from here on is among the unconfirmed ones, or is left out.
    let last_key = Some((ledger.chain.get_next_height(), OutPoint::new(Txid::all_zeros(), 0)));
    let cursor = CoinCursor { script_hash, last_key, unconfirmed, encoder: E::default() };
    let (first_chunk, cursor) = cursor.encode_chunk(&ledger, E::PREFIX.to_owned());
    drop(ledger);
    let later_chunks = stream::try_unfold(cursor, move |cursor| {
        let (state, source) = (state.clone(), connection.source);
        async move {
            let (Some(cursor), ledger) = (cursor, state.ledger.clone()) else { return Ok(None) };
            let encode_chunk = move || cursor.encode_chunk(&ledger.read(), String::new());
            state.run_query(source, encode_chunk).await.map(Some)
        }
    });
    let chunks = stream::iter([Ok::<_, HttpError>(first_chunk)]).chain(later_chunks);
    ([(CONTENT_TYPE, "application/json")], Extension(overhead), Body::from_stream(chunks))
}
