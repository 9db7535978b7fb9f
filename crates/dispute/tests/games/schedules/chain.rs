//! A model of the base ledger: outputs, relative timelocks, reorgs and finality, but no scripts.
//!
//! Every transaction comes from the channel's own builders, and a witness needs the real secrets.

use std::collections::HashMap;
use std::rc::Rc;

use bitcoin::Transaction;
use bitcoin::relative::LockTime;
use tovana_dispute::{ChainError, FinalizedChain, Inclusion};
use tovana_keys::ToProtocol;
use tovana_protocol::BaseHeight;
use tovana_protocol::base::{OutPoint, Txid};

use crate::support::{PARAMETERS, build_ledger};

/// A transaction with its txid, which two witnesses can share.
#[derive(Clone)]
pub struct Entry {
    pub txid: Txid,
    pub transaction: Rc<Transaction>,
}

impl Entry {
    pub fn new(transaction: Transaction) -> Self {
        Self { txid: transaction.compute_txid().to_protocol(), transaction: transaction.into() }
    }

    pub fn list_spent_outpoints(&self) -> impl Iterator<Item = OutPoint> {
        self.transaction.input.iter().map(|input| input.previous_output.to_protocol())
    }

    pub fn conflicts_with(&self, other: &Self) -> bool {
        self.list_spent_outpoints().any(|it| other.list_spent_outpoints().any(|other| other == it))
    }
}

pub struct ModelChain {
    /// From height 0. The last is the block being mined.
    blocks: Vec<Vec<Entry>>,
    heights: HashMap<Txid, u32>,
    spenders: HashMap<OutPoint, Inclusion>,
    /// The highest tip at which a transaction was added or removed.
    last_change_height: u32,
}

impl ModelChain {
    pub fn new() -> Self {
        let genesis = Entry::new(build_ledger().get_block(0).unwrap().txdata.remove(0));
        Self {
            heights: [(genesis.txid, 0)].into(),
            blocks: vec![vec![genesis]],
            spenders: HashMap::new(),
            last_change_height: 0,
        }
    }

    pub fn get_tip_height(&self) -> u32 {
        self.blocks.len() as u32 - 1
    }

    pub fn get_blocks(&self) -> &[Vec<Entry>] {
        &self.blocks
    }

    pub fn is_final(&self, height: u32) -> bool {
        height + PARAMETERS.get_finality_depth() <= self.get_tip_height()
    }

    /// Whether the last change is recent enough for a party to have anything new to do.
    pub fn is_active(&self) -> bool {
        self.get_tip_height() <= self.last_change_height + PARAMETERS.confirmations
    }

    pub fn list_unfinalized_entries(&self) -> impl Iterator<Item = (Inclusion, &Entry)> {
        let depth = PARAMETERS.get_finality_depth() as usize;
        let blocks = self.blocks.iter().enumerate().skip(self.blocks.len().saturating_sub(depth));
        blocks.flat_map(|(height, block)| {
            let height = BaseHeight(height as u32);
            block.iter().map(move |entry| (Inclusion { txid: entry.txid, height }, entry))
        })
    }

    /// Whether the transaction can be added to the last block.
    pub fn is_valid(&self, entry: &Entry) -> bool {
        entry.transaction.input.iter().all(|input| {
            let outpoint = input.previous_output.to_protocol();
            let timeout_blocks = match input.sequence.to_relative_lock_time() {
                Some(LockTime::Blocks(block_count)) => block_count.value().into(),
                _ => 0,
            };
            let is_mature = |height: &u32| height + timeout_blocks <= self.get_tip_height();
            self.heights.get(&outpoint.txid).is_some_and(is_mature)
                && !self.spenders.contains_key(&outpoint)
        })
    }

    pub fn start_block(&mut self) {
        self.blocks.push(Vec::new());
    }

    pub fn append_entry(&mut self, entry: Entry) {
        assert!(self.is_valid(&entry));
        let height = self.get_tip_height();
        let inclusion = Inclusion { txid: entry.txid, height: BaseHeight(height) };
        self.spenders.extend(entry.list_spent_outpoints().map(|outpoint| (outpoint, inclusion)));
        self.heights.insert(entry.txid, height);
        self.blocks[height as usize].push(entry);
        self.last_change_height = self.last_change_height.max(height);
    }

    pub fn remove_blocks(&mut self, block_count: u32) -> Vec<Entry> {
        assert!(block_count <= PARAMETERS.get_finality_depth());
        let tip_height = self.get_tip_height();
        let entries = self.blocks.split_off((tip_height + 1 - block_count) as usize).concat();
        for entry in &entries {
            self.heights.remove(&entry.txid);
            for outpoint in entry.list_spent_outpoints() {
                self.spenders.remove(&outpoint);
            }
            self.last_change_height = tip_height;
        }
        entries
    }
}

impl FinalizedChain for ModelChain {
    fn find_spender(&self, outpoint: OutPoint) -> Result<Option<Inclusion>, ChainError> {
        Ok(self.spenders.get(&outpoint).copied().filter(|it| self.is_final(it.height.0)))
    }

    fn get_transaction(&self, txid: Txid) -> Result<Transaction, ChainError> {
        let block = &self.blocks[self.heights[&txid] as usize];
        Ok(block.iter().find(|entry| entry.txid == txid).unwrap().transaction.as_ref().clone())
    }
}
