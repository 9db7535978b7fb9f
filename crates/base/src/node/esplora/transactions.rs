//! Esplora's transaction routes.

use axum::Json;
use axum::extract::Path;
use bitcoin::consensus::encode::{serialize, serialize_hex};
use bitcoin::hashes::Hash;
use bitcoin::{Address, MerkleBlock, Network, OutPoint, ScriptBuf, Transaction, TxOut, Txid};
use serde_json::{Value, json};

use super::{HttpError, Reply, State};
use crate::Ledger;
use crate::ledger::chain::{BlockSummary, Position, list_spent_outpoints};

fn build_not_found_error(txid: &Txid) -> HttpError {
    HttpError::NotFound(format!("transaction {txid}"))
}

fn find_transaction(ledger: &Ledger, txid: &Txid) -> Reply<Transaction> {
    ledger.get_transaction(txid).ok_or_else(|| build_not_found_error(txid))
}

fn find_block(ledger: &Ledger, txid: &Txid) -> Reply<(Position, BlockSummary)> {
    let position = ledger.chain.get_position(txid).ok_or_else(|| build_not_found_error(txid))?;
    Ok((position, ledger.chain.get_summary(position.height).expect("a position names a block")))
}

pub fn describe_status(ledger: &Ledger, txid: &Txid) -> Value {
    match find_block(ledger, txid) {
        Ok((position, block)) => json!({
            "confirmed": true,
            "block_height": position.height,
            "block_hash": block.hash,
            "block_time": block.header.time,
        }),
        Err(_) => json!({ "confirmed": false }),
    }
}

pub fn sum_values<'a>(outputs: impl IntoIterator<Item = &'a TxOut>) -> u64 {
    outputs.into_iter().fold(0, |total, output| total.saturating_add(output.value.to_sat()))
}

/// Returns one output for each input, or none for a coinbase.
pub fn list_spent_outputs(ledger: &Ledger, transaction: &Transaction) -> Vec<TxOut> {
    let coins =
        list_spent_outpoints(transaction).filter_map(|outpoint| ledger.get_output(&outpoint));
    coins.map(|coin| coin.output).collect()
}

pub fn describe_transactions(ledger: &Ledger, txids: impl IntoIterator<Item = Txid>) -> Vec<Value> {
    txids.into_iter().filter_map(|txid| describe_transaction(ledger, &txid).ok()).collect()
}

fn describe_output(output: &TxOut) -> Value {
    let script = &output.script_pubkey;
    let script_type = match script {
        script if script.is_p2tr() => "v1_p2tr",
        script if script.is_op_return() => "op_return",
        script if *script == ScriptBuf::new_p2a() => "anchor",
        _ => "unknown",
    };
    let mut description = json!({
        "scriptpubkey": script,
        "scriptpubkey_asm": script.to_asm_string(),
        "scriptpubkey_type": script_type,
        "value": output.value.to_sat(),
    });
    if let Ok(address) = Address::from_script(script, Network::Regtest) {
        description["scriptpubkey_address"] = address.to_string().into();
    }
    description
}

fn describe_transaction(ledger: &Ledger, txid: &Txid) -> Reply<Value> {
    let transaction = find_transaction(ledger, txid)?;
    let spent = list_spent_outputs(ledger, &transaction);
    let inputs = transaction.input.iter().enumerate().map(|(index, input)| {
        json!({
            "txid": input.previous_output.txid,
            "vout": input.previous_output.vout,
            "prevout": spent.get(index).map(describe_output),
            "scriptsig": input.script_sig,
            "scriptsig_asm": input.script_sig.to_asm_string(),
            "witness": input.witness,
            "sequence": input.sequence,
            "is_coinbase": input.previous_output.is_null(),
        })
    });
    Ok(json!({
        "txid": txid,
        "version": transaction.version,
        "locktime": transaction.lock_time,
        "vin": inputs.collect::<Value>(),
        "vout": transaction.output.iter().map(describe_output).collect::<Value>(),
        "size": transaction.total_size(),
        "weight": transaction.weight(),
        "fee": sum_values(&spent).saturating_sub(sum_values(&transaction.output)),
        "status": describe_status(ledger, txid),
    }))
}

fn describe_spend(ledger: &Ledger, outpoint: OutPoint) -> Value {
    let spender = ledger.get_spender(&outpoint).or(ledger.mempool.get_spender(&outpoint));
    let Some(txid) = spender else { return json!({ "spent": false }) };
    let input_index = ledger.get_transaction(&txid).and_then(|transaction| {
        list_spent_outpoints(&transaction).position(|input| input == outpoint)
    });
    let status = describe_status(ledger, &txid);
    json!({ "spent": true, "txid": txid, "vin": input_index, "status": status })
}

pub async fn get_summary(state: State, Path(txid): Path<Txid>) -> Reply<Json<Value>> {
    describe_transaction(&state.ledger.read(), &txid).map(Json)
}

pub async fn get_raw(state: State, Path(txid): Path<Txid>) -> Reply<Vec<u8>> {
    Ok(serialize(&find_transaction(&state.ledger.read(), &txid)?))
}

pub async fn get_hex(state: State, Path(txid): Path<Txid>) -> Reply<String> {
    Ok(serialize_hex(&find_transaction(&state.ledger.read(), &txid)?))
}

pub async fn get_status(state: State, Path(txid): Path<Txid>) -> Json<Value> {
    Json(describe_status(&state.ledger.read(), &txid))
}

pub async fn get_spend(state: State, Path((txid, vout)): Path<(Txid, u32)>) -> Json<Value> {
    Json(describe_spend(&state.ledger.read(), OutPoint { txid, vout }))
}

pub async fn list_spends(state: State, Path(txid): Path<Txid>) -> Reply<Json<Value>> {
    let ledger = state.ledger.read();
    let vouts = 0..find_transaction(&ledger, &txid)?.output.len() as u32;
    Ok(Json(vouts.map(|vout| describe_spend(&ledger, OutPoint { txid, vout })).collect()))
}

pub async fn get_merkle_proof(state: State, Path(txid): Path<Txid>) -> Reply<Json<Value>> {
    let ledger = state.ledger.read();
    let (position, _) = find_block(&ledger, &txid)?;
    let (mut level, mut index, mut branch) =
        (ledger.chain.list_txids(position.height), position.index as usize, vec![]);
    while level.len() > 1 {
        // Bitcoin pairs the last node of an odd level with itself.
        branch.push(*level.get(index ^ 1).unwrap_or(&level[index]));
        let hash_pair = |pair: &[Txid]| Txid::hash(&serialize(&(pair[0], pair[pair.len() - 1])));
        level = level.chunks(2).map(hash_pair).collect();
        index /= 2;
    }
    Ok(Json(json!({ "block_height": position.height, "merkle": branch, "pos": position.index })))
}

pub async fn get_merkle_block(state: State, Path(txid): Path<Txid>) -> Reply<String> {
    let ledger = state.ledger.read();
    let (_, block) = find_block(&ledger, &txid)?;
    let txids = ledger.chain.list_txids(block.height);
    let is_match = |other: &Txid| *other == txid;
    let proof = MerkleBlock::from_header_txids_with_predicate(&block.header, &txids, is_match);
    Ok(serialize_hex(&proof))
}
