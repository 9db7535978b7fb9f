//! The confirmed chain and its indexes. Blocks that get here are already valid.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use bitcoin::hashes::{Hash, sha256};
use bitcoin::{Block, BlockHash, OutPoint, Script, Transaction, TxOut, Txid};

use super::block::StoredBlock;
use crate::script::is_spendable;

/// The SHA-256 of an output script, which is how Esplora names one.
pub(crate) type ScriptHash = sha256::Hash;

pub(crate) fn hash_script(script: &Script) -> ScriptHash {
    ScriptHash::hash(script.as_bytes())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Position {
    pub height: u32,
    pub index: u32,
}

#[derive(Clone, Debug)]
pub(crate) struct Coin {
    pub output: TxOut,
    /// `None` for the output of a mempool transaction.
    pub height: Option<u32>,
}

#[derive(Default)]
pub(crate) struct ScriptIndex {
    pub unspent: BTreeSet<OutPoint>,
    /// The transactions that fund or spend the script, oldest first.
    pub history: Vec<Position>,
}

impl ScriptIndex {
    fn push_position(&mut self, position: Position) {
        if self.history.last() != Some(&position) {
            self.history.push(position);
        }
    }

    fn pop_position(&mut self, position: Position) {
        self.history.pop_if(|last| *last == position);
    }
}

#[derive(Default)]
pub(crate) struct Chain {
    blocks: Vec<Arc<StoredBlock>>,
    heights: HashMap<BlockHash, u32>,
    positions: HashMap<Txid, Position>,
    spenders: HashMap<OutPoint, Position>,
    coins: HashMap<OutPoint, Coin>,
    scripts: HashMap<ScriptHash, ScriptIndex>,
}

impl Chain {
    pub fn list_blocks(&self) -> &[Arc<StoredBlock>] {
        &self.blocks
    }

    pub fn get_block(&self, height: u32) -> Option<&Arc<StoredBlock>> {
        self.blocks.get(height as usize)
    }

    pub fn get_next_height(&self) -> u32 {
        self.blocks.len() as u32
    }

    pub fn get_tip(&self) -> &Arc<StoredBlock> {
        self.blocks.last().expect("block 0 is never disconnected")
    }

    pub fn get_height(&self, hash: &BlockHash) -> Option<u32> {
        self.heights.get(hash).copied()
    }

    pub fn get_position(&self, txid: &Txid) -> Option<Position> {
        self.positions.get(txid).copied()
    }

    pub fn get_txid(&self, position: Position) -> Txid {
        self.blocks[position.height as usize].txids[position.index as usize]
    }

    pub fn get_spender(&self, outpoint: &OutPoint) -> Option<Txid> {
        self.spenders.get(outpoint).map(|position| self.get_txid(*position))
    }

    pub fn get_coin(&self, outpoint: &OutPoint) -> Option<&Coin> {
        self.coins.get(outpoint)
    }

    pub fn get_script_index(&self, script_hash: &ScriptHash) -> Option<&ScriptIndex> {
        self.scripts.get(script_hash)
    }

    pub fn get_transaction(&self, txid: &Txid) -> Option<Transaction> {
        let Position { height, index } = self.get_position(txid)?;
        Some(self.get_block(height)?.decode_transaction(index as usize))
    }

    pub fn connect_block(&mut self, block: &Block, txids: Vec<Txid>) {
        let height = self.get_next_height();
        for ((transaction, txid), index) in block.txdata.iter().zip(&txids).zip(0..) {
            let position = Position { height, index };
            self.positions.insert(*txid, position);
            for outpoint in list_spent_outpoints(transaction) {
                self.spenders.insert(outpoint, position);
                if let Some(script_index) = self.remove_coin(&outpoint) {
                    script_index.push_position(position);
                }
            }
            for (output, vout) in transaction.output.iter().zip(0..) {
                if is_spendable(&output.script_pubkey) {
                    let outpoint = OutPoint { txid: *txid, vout };
                    self.insert_coin(outpoint, output.clone(), height).push_position(position);
                }
            }
        }
        let stored = StoredBlock::new(block, txids);
        self.heights.insert(stored.hash, height);
        self.blocks.push(Arc::new(stored));
    }

    pub fn disconnect_block(&mut self) {
        let stored = Arc::clone(self.get_tip());
        let block = stored.decode_block();
        for (transaction, txid) in block.txdata.iter().zip(&stored.txids).rev() {
            let position = self.positions.remove(txid).expect("a connected transaction is indexed");
            for vout in 0..transaction.output.len() as u32 {
                if let Some(script_index) = self.remove_coin(&OutPoint { txid: *txid, vout }) {
                    script_index.pop_position(position);
                }
            }
            for outpoint in list_spent_outpoints(transaction) {
                self.spenders.remove(&outpoint);
                let Position { height, index } = self.positions[&outpoint.txid];
                let mut parent = self.blocks[height as usize].decode_transaction(index as usize);
                let output = parent.output.swap_remove(outpoint.vout as usize);
                self.insert_coin(outpoint, output, height).pop_position(position);
            }
        }
        self.heights.remove(&stored.hash);
        self.blocks.pop();
    }

    fn insert_coin(&mut self, outpoint: OutPoint, output: TxOut, height: u32) -> &mut ScriptIndex {
        let script_index = self.scripts.entry(hash_script(&output.script_pubkey)).or_default();
        script_index.unspent.insert(outpoint);
        self.coins.insert(outpoint, Coin { output, height: Some(height) });
        script_index
    }

    fn remove_coin(&mut self, outpoint: &OutPoint) -> Option<&mut ScriptIndex> {
        let coin = self.coins.remove(outpoint)?;
        let script_index = self.scripts.get_mut(&hash_script(&coin.output.script_pubkey))?;
        script_index.unspent.remove(outpoint);
        Some(script_index)
    }
}

pub(crate) fn list_spent_outpoints(transaction: &Transaction) -> impl Iterator<Item = OutPoint> {
    let outpoints = transaction.input.iter().map(|input| input.previous_output);
    outpoints.filter(|outpoint| !outpoint.is_null())
}
