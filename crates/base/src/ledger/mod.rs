//! The chain and the mempool, with no clock or socket. Only a mempool overflow writes to disk.

mod admission;
pub(crate) mod block;
pub(crate) mod candidate;
pub(crate) mod chain;
mod eviction;
mod mempool;
mod reorg;
pub(crate) mod rows;
mod selection;
mod spill;

use std::collections::VecDeque;
use std::path::PathBuf;

use bitcoin::consensus::serialize;
use bitcoin::hashes::{Hash, sha256};
use bitcoin::{Block, BlockHash, OutPoint, Transaction, TxOut, Txid};

pub use self::block::build_genesis_block;
use self::candidate::VerifiedPackage;
use self::chain::{Chain, Coin, ScriptHash, hash_script};
use self::mempool::Mempool;
pub use self::reorg::{Reorg, ReorgError};
use self::rows::Rows;
use crate::script::is_spendable;
use crate::{FeeMarket, Rejection};

const DEFAULT_MAX_MEMPOOL_BYTES: usize = 512 << 20;
const FEE_HISTORY_BLOCKS: usize = 64;

/// Deterministic: the same calls give the same blocks.
pub struct Ledger {
    pub(crate) chain: Chain,
    pub(crate) mempool: Mempool,
    max_mempool_bytes: usize,
    spill_directory: PathBuf,
    /// Each coinbase holds a fresh hash of this and `mined_count`, so branches never share a block
    /// hash. A node makes it secret: like proof of work, that makes future hashes unpredictable.
    pub(crate) salt_seed: [u8; 32],
    mined_count: u64,
    /// Newest first.
    recent_fees: VecDeque<(BlockHash, Vec<u64>)>,
}

impl Ledger {
    pub fn new(genesis: Block) -> Self {
        let mut ledger = Self::from_rows(Rows::default());
        ledger.connect_genesis(&genesis);
        ledger
    }

    /// The caller connects block 0 if `rows` is empty.
    pub(crate) fn from_rows(rows: Rows) -> Self {
        Self {
            chain: Chain::new(rows),
            mempool: Mempool::default(),
            max_mempool_bytes: DEFAULT_MAX_MEMPOOL_BYTES,
            spill_directory: std::env::temp_dir(),
            salt_seed: [0; 32],
            mined_count: 0,
            recent_fees: VecDeque::new(),
        }
    }

    /// Sets the capacity of the mempool and standby together, so that a simulation can fill it.
    pub fn set_max_mempool_bytes(&mut self, max_mempool_bytes: usize) {
        self.max_mempool_bytes = max_mempool_bytes;
    }

    /// Sets where a full mempool creates its spill file. The default is the temporary directory.
    pub fn set_spill_directory(&mut self, spill_directory: PathBuf) {
        self.spill_directory = spill_directory;
    }

    pub(crate) fn connect_genesis(&mut self, genesis: &Block) {
        let txids: Vec<_> = genesis.txdata.iter().map(Transaction::compute_txid).collect();
        self.chain.connect_block(genesis, &txids);
    }

    /// Disconnects the blocks from `height` on. The mempool must be empty.
    pub(crate) fn truncate_chain(&mut self, height: u32) {
        (height..self.chain.get_next_height()).for_each(|_| self.chain.disconnect_block());
    }

    /// Succeeds for a transaction that is already confirmed or in the mempool.
    pub fn submit_transaction(&mut self, transaction: Transaction) -> Result<Txid, Rejection> {
        let txid = transaction.compute_txid();
        self.submit_package(vec![transaction]).map(|()| txid)
    }

    /// Admits all of `transactions`, which are listed parents first, or none.
    pub fn submit_package(&mut self, transactions: Vec<Transaction>) -> Result<(), Rejection> {
        let candidates = self.resolve_package(attach_txids(transactions))?;
        self.admit_package(VerifiedPackage::verify(candidates)?)
    }

    /// Removes a mempool transaction and its descendants.
    pub fn drop_transaction(&mut self, txid: Txid) {
        self.mempool.remove_with_descendants(txid);
    }

    pub fn clear_mempool(&mut self) {
        self.mempool.drain();
    }

    pub fn mine_block(&mut self) -> Block {
        self.mined_count += 1;
        let salt =
            sha256::Hash::hash(&serialize(&(self.salt_seed, self.mined_count))).to_byte_array();
        let selected = self.mempool.take_block();
        let fees = selected.iter().map(|candidate| candidate.fee).collect();
        let transactions =
            selected.into_iter().map(|candidate| (candidate.txid, candidate.transaction));
        let (height, parent) = (self.chain.get_next_height(), self.chain.get_tip().hash);
        let (block, txids) = block::build_block(height, parent, salt, transactions.collect());
        self.chain.connect_block(&block, &txids);
        self.recent_fees.push_front((block.block_hash(), fees));
        self.recent_fees.truncate(FEE_HISTORY_BLOCKS);
        block
    }

    pub fn mine_blocks(&mut self, block_count: u32) {
        (0..block_count).for_each(|_| drop(self.mine_block()));
    }

    pub fn get_tip_height(&self) -> u32 {
        self.chain.get_next_height() - 1
    }

    pub fn get_block(&self, height: u32) -> Option<Block> {
        self.chain.get_block(height)
    }

    /// Returns a confirmed or mempool transaction.
    pub fn get_transaction(&self, txid: &Txid) -> Option<Transaction> {
        let unconfirmed =
            self.mempool.get_active(txid).map(|candidate| candidate.transaction.clone());
        unconfirmed.or_else(|| self.chain.get_transaction(txid))
    }

    /// Whether the transaction is confirmed or in the mempool.
    pub fn is_known(&self, txid: &Txid) -> bool {
        self.mempool.get_active(txid).is_some() || self.chain.get_position(txid).is_some()
    }

    pub fn get_confirmation_height(&self, txid: &Txid) -> Option<u32> {
        self.chain.get_position(txid).map(|position| position.height)
    }

    /// Returns the confirmed transaction that spends `outpoint`.
    pub fn get_spender(&self, outpoint: &OutPoint) -> Option<Txid> {
        self.chain.get_spender(outpoint)
    }

    /// Returns a confirmed output that no confirmed transaction spends.
    pub fn get_unspent_output(&self, outpoint: &OutPoint) -> Option<TxOut> {
        let (output, _) = self.chain.get_output(outpoint)?;
        self.get_spender(outpoint).is_none().then_some(output)
    }

    /// Returns the fee of each transaction after the coinbase, for the last 64 blocks that this ledger
    /// has mined.
    pub fn get_block_fees(&self, hash: &BlockHash) -> Option<Vec<u64>> {
        self.recent_fees.iter().find(|(other, _)| other == hash).map(|(_, fees)| fees.clone())
    }

    pub fn get_fee_market(&self) -> FeeMarket {
        let mut fees = self.get_block_fees(&self.chain.get_tip().hash).unwrap_or_default();
        fees.sort_unstable();
        let last_median_fee = fees.into_iter().nth_back(crate::BLOCK_SLOT_COUNT / 2).unwrap_or(0);
        FeeMarket { last_median_fee, ..self.mempool.get_fee_market(self.get_tip_height()) }
    }

    /// Returns a spendable output of a confirmed, mempool or standby transaction, spent or not.
    pub(crate) fn get_output(&self, outpoint: &OutPoint) -> Option<Coin> {
        let Some(candidate) = self.mempool.get_active_or_standby(&outpoint.txid) else {
            let (output, height) = self.chain.get_output(outpoint)?;
            return Some(Coin { output, height: Some(height) });
        };
        candidate.get_output(outpoint.vout).map(|output| Coin { output, height: None })
    }

    /// Returns the outputs under a script that would be unspent if the whole mempool confirmed.
    pub(crate) fn list_coins(&self, script_hash: &ScriptHash) -> Vec<(OutPoint, Coin)> {
        let coins =
            self.chain.list_coins(*script_hash).chain(self.list_unconfirmed_outputs(*script_hash));
        coins.filter(|(outpoint, _)| self.mempool.get_spender(outpoint).is_none()).collect()
    }

    /// Returns the mempool's outputs under a script, spent or not.
    pub(crate) fn list_unconfirmed_outputs(
        &self,
        script_hash: ScriptHash,
    ) -> Vec<(OutPoint, Coin)> {
        let mut coins = Vec::new();
        for candidate in self.mempool.list_active() {
            for (output, vout) in candidate.transaction.output.iter().zip(0..) {
                let script = &output.script_pubkey;
                if is_spendable(script) && hash_script(script) == script_hash {
                    let coin = Coin { output: output.clone(), height: None };
                    coins.push((OutPoint { txid: candidate.txid, vout }, coin));
                }
            }
        }
        coins
    }
}

pub(crate) fn attach_txids(transactions: Vec<Transaction>) -> Vec<(Txid, Transaction)> {
    transactions.into_iter().map(|transaction| (transaction.compute_txid(), transaction)).collect()
}
