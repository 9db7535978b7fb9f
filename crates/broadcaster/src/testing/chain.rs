//! The real base ledger, and the outsiders who buy its slots.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::machine::{ChainView, Tip};
use bitcoin::{Amount, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Txid, absolute, transaction};
use tovana_base::{Ledger, build_genesis_block};
use tovana_base_client::{BLOCK_SLOT_COUNT, MAX_REORG_DEPTH};
use tovana_chain::{BaseBlock, Confirmation, StoreError};
use tovana_protocol::BaseHeight;
use tovana_protocol::base::TransactionPosition;

const OUTSIDE_COIN_COUNT: usize = 1_500;
const OUTSIDE_COIN_VALUE: u64 = 1_000_000_000_000_000;
const CONNECTOR_COUNT: usize = 22_000;

pub type OutsideCoin = (OutPoint, u64);

/// Anyone can spend it without a signature, which keeps full blocks cheap to simulate.
pub fn build_open_output(value: u64) -> TxOut {
    TxOut { value: Amount::from_sat(value), script_pubkey: ScriptBuf::new_p2a() }
}

pub fn build_transaction(
    inputs: impl IntoIterator<Item = OutPoint>,
    mut output: Vec<TxOut>,
) -> Transaction {
    // The base ledger refuses a transaction of exactly 64 bytes.
    output.push(build_open_output(0));
    let input =
        inputs.into_iter().map(|previous_output| TxIn { previous_output, ..TxIn::default() });
    let (version, lock_time) = (transaction::Version::TWO, absolute::LockTime::ZERO);
    Transaction { version, lock_time, input: input.collect(), output }
}

/// Returns each of `coins` to its owner, less `fee`, and also spends `connectors`.
pub fn build_spend(coins: &[OutsideCoin], connectors: &[OutPoint], fee: u64) -> Transaction {
    let mut outputs: Vec<_> = coins.iter().map(|(_, value)| build_open_output(*value)).collect();
    outputs[0].value -= Amount::from_sat(fee);
    build_transaction(
        coins.iter().map(|(outpoint, _)| outpoint).chain(connectors).copied(),
        outputs,
    )
}

pub struct Chain {
    pub ledger: Ledger,
    pub blocks: Vec<Arc<BaseBlock>>,
    /// The fee of every transaction that was ever mined.
    pub fees: BTreeMap<Txid, u64>,
    outside_coins: Vec<OutsideCoin>,
    /// Those that nobody has used since the last block, newest first; `None` until one is needed.
    free_coins: Option<Vec<OutsideCoin>>,
    used_connector_count: u32,
}

impl Chain {
    pub fn new(allocation: Vec<TxOut>) -> Self {
        let connectors = vec![build_open_output(0); CONNECTOR_COUNT];
        let coins = vec![build_open_output(OUTSIDE_COIN_VALUE); OUTSIDE_COIN_COUNT];
        let mut ledger = Ledger::new(build_genesis_block([connectors, coins, allocation].concat()));
        ledger.mine_blocks(MAX_REORG_DEPTH);
        let (blocks, fees, outside_coins, free_coins) = Default::default();
        let mut chain =
            Self { ledger, blocks, fees, outside_coins, free_coins, used_connector_count: 0 };
        chain.read_blocks();
        chain
    }

    pub fn get_height(&self) -> BaseHeight {
        BaseHeight(self.ledger.get_tip_height())
    }

    pub fn get_tip(&self) -> Tip {
        let block = Arc::clone(self.blocks.last().unwrap());
        let finalized_height = BaseHeight(block.height.0 - MAX_REORG_DEPTH);
        let (fees, server_height) = (self.ledger.get_block_fees(&block.hash), block.height);
        Tip { block, finalized_height, server_height, fees }
    }

    pub fn get_spend_height(&self, outpoint: &OutPoint) -> Option<BaseHeight> {
        self.get_spend(outpoint).unwrap().map(|spend| spend.position.height)
    }

    pub fn list_transactions(&self) -> impl Iterator<Item = (Txid, &Transaction)> {
        let transactions = self.blocks.iter().flat_map(|block| block.list_transactions().skip(1));
        transactions.map(|(txid, _, transaction)| (txid, transaction))
    }

    pub fn take_connector(&mut self) -> OutPoint {
        self.used_connector_count += 1;
        assert!(self.used_connector_count as usize <= CONNECTOR_COUNT);
        OutPoint::new(self.blocks[0].txids[0], self.used_connector_count - 1)
    }

    pub fn take_coins(&mut self, count: usize) -> Vec<OutsideCoin> {
        let coins = self.free_coins.take().unwrap_or_else(|| self.find_free_coins());
        let coins = self.free_coins.insert(coins);
        coins.split_off(coins.len() - count)
    }

    /// A transaction that loses a conflict goes on standby, so a rejection is no error.
    pub fn submit_transaction(&mut self, transaction: Transaction) {
        self.ledger.submit_transaction(transaction).ok();
    }

    /// Bids `rate` for every slot of the next block, and returns the coins of the bids.
    pub fn bid_for_block(&mut self, rate: u64) -> Vec<OutsideCoin> {
        let coins = self.take_coins(BLOCK_SLOT_COUNT);
        coins.iter().for_each(|coin| self.submit_transaction(build_spend(&[*coin], &[], rate)));
        coins
    }

    /// Replaces the transactions that spend `coins` at `rate`, for the price of one slot in 100.
    pub fn withdraw_bids(&mut self, coins: &[OutsideCoin], rate: u64) {
        for coins in coins.chunks(100) {
            self.submit_transaction(build_spend(coins, &[], rate + 1));
        }
    }

    /// Returns the coin that pays for the conflict.
    pub fn spend_connectors(&mut self, connectors: &[OutPoint], rate: u64) -> Vec<OutsideCoin> {
        let coins = self.take_coins(1);
        self.submit_transaction(build_spend(&coins, connectors, rate));
        coins
    }

    pub fn pay_outputs(&mut self, outputs: Vec<TxOut>, fee: u64) {
        let total: u64 = outputs.iter().map(|output| output.value.to_sat()).sum();
        let mut transaction = build_spend(&self.take_coins(1), &[], fee + total);
        transaction.output.extend(outputs);
        self.submit_transaction(transaction);
    }

    pub fn mine_block(&mut self) {
        self.ledger.mine_block();
        self.read_blocks();
    }

    pub fn reorganize(&mut self, reorg: &tovana_base::Reorg) {
        self.ledger.reorganize(reorg).unwrap();
        self.blocks.truncate(self.blocks.len() - reorg.depth as usize);
        self.read_blocks();
    }

    fn read_blocks(&mut self) {
        self.free_coins = None;
        while let Some(block) = self.ledger.get_block(self.blocks.len() as u32) {
            let txids: Vec<_> = block.txdata.iter().map(Transaction::compute_txid).collect();
            let (height, hash) = (BaseHeight(self.blocks.len() as u32), block.block_hash());
            let fees = self.ledger.get_block_fees(&hash).unwrap_or_default();
            self.fees.extend(txids.iter().copied().skip(1).zip(fees));
            for (txid, transaction) in txids.iter().zip(&block.txdata) {
                let values = transaction.output.iter().map(|output| output.value.to_sat()).zip(0..);
                let coins = values.filter(|(value, _)| *value > OUTSIDE_COIN_VALUE / 2);
                self.outside_coins
                    .extend(coins.map(|(value, vout)| (OutPoint::new(*txid, vout), value)));
            }
            self.blocks.push(Arc::new(BaseBlock { height, hash, block, txids }));
        }
    }

    fn find_free_coins(&mut self) -> Vec<OutsideCoin> {
        let (mut coins, mut listed) =
            (std::mem::take(&mut self.outside_coins), std::collections::HashSet::new());
        coins.retain(|(outpoint, _)| {
            listed.insert(*outpoint)
                && !self.get_spend(outpoint).unwrap().is_some_and(|spend| spend.is_final)
        });
        self.outside_coins = coins;
        let coins = self.outside_coins.iter().rev().copied();
        coins.filter(|(outpoint, _)| self.ledger.get_unspent_output(outpoint).is_some()).collect()
    }
}

impl ChainView for Chain {
    fn get_block(&self, height: BaseHeight) -> Result<Option<Arc<BaseBlock>>, StoreError> {
        Ok(self.blocks.get(height.0 as usize).cloned())
    }

    fn get_confirmation(&self, txid: &Txid) -> Result<Option<Confirmation>, StoreError> {
        Ok(self.ledger.get_confirmation_height(txid).map(|height| {
            let index = self.blocks[height as usize].txids.iter().position(|other| other == txid);
            let position =
                TransactionPosition { height: BaseHeight(height), index: index.unwrap() as u32 };
            Confirmation {
                txid: *txid,
                position,
                is_final: height + MAX_REORG_DEPTH <= self.get_height().0,
            }
        }))
    }

    fn get_spend(&self, outpoint: &OutPoint) -> Result<Option<Confirmation>, StoreError> {
        self.ledger.get_spender(outpoint).map_or(Ok(None), |txid| self.get_confirmation(&txid))
    }
}
