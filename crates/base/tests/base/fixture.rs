//! Coins under one key, and transactions that spend them.

use bitcoin::key::TweakedPublicKey;
use bitcoin::secp256k1::{Keypair, Secp256k1};
use bitcoin::{
    Amount, Block, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, absolute, transaction,
};
use tovana_base::{BaseNode, Ledger, build_genesis_block, sign_key_spend};

pub const COIN_VALUE: u64 = 1_000_000;

pub fn get_keypair() -> Keypair {
    Keypair::from_seckey_slice(&Secp256k1::new(), &[7; 32]).unwrap()
}

pub fn build_output(value: u64) -> TxOut {
    let key = TweakedPublicKey::dangerous_assume_tweaked(get_keypair().x_only_public_key().0);
    TxOut { value: Amount::from_sat(value), script_pubkey: ScriptBuf::new_p2tr_tweaked(key) }
}

#[derive(Clone)]
pub struct Coin {
    pub outpoint: OutPoint,
    pub output: TxOut,
}

pub fn list_coins(transaction: &Transaction) -> Vec<Coin> {
    let txid = transaction.compute_txid();
    let outputs = transaction.output.iter().cloned().zip(0..);
    outputs.map(|(output, vout)| Coin { outpoint: OutPoint { txid, vout }, output }).collect()
}

pub fn get_coin(transaction: &Transaction) -> Coin {
    list_coins(transaction).swap_remove(0)
}

pub fn start_ledger_with(allocation: Vec<TxOut>) -> (Ledger, Vec<Coin>) {
    let genesis = build_genesis_block(allocation);
    let coins = list_coins(&genesis.txdata[0]);
    (Ledger::new(genesis), coins)
}

pub fn start_ledger(coin_count: usize) -> (Ledger, Vec<Coin>) {
    start_ledger_with(vec![build_output(COIN_VALUE); coin_count])
}

/// Spends `coins` into one output, less `fee`.
pub fn spend(coins: &[&Coin], fee: u64) -> Transaction {
    spend_with(coins, fee, |_| {})
}

/// Applies `edit` before signing.
pub fn spend_with(coins: &[&Coin], fee: u64, edit: impl FnOnce(&mut Transaction)) -> Transaction {
    let spent: Vec<_> = coins.iter().map(|coin| coin.output.clone()).collect();
    let total: u64 = spent.iter().map(|output| output.value.to_sat()).sum();
    let to_input = |coin: &&Coin| TxIn { previous_output: coin.outpoint, ..TxIn::default() };
    let mut transaction = Transaction {
        version: transaction::Version::TWO,
        lock_time: absolute::LockTime::ZERO,
        input: coins.iter().map(to_input).collect(),
        output: vec![build_output(total - fee)],
    };
    edit(&mut transaction);
    for input_index in 0..coins.len() {
        sign_key_spend(&get_keypair(), &mut transaction, input_index, &spent);
    }
    transaction
}

pub fn assert_well_formed(block: &Block) {
    assert!(block.check_merkle_root() && block.check_witness_commitment());
}

pub async fn fetch(node: &BaseNode, path: &str) -> reqwest::Response {
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    client.get(node.get_url() + path).send().await.unwrap()
}
