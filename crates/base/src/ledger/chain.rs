//! The confirmed chain and its indexes, as [`Rows`]. Blocks that get here are already valid.

use std::ops::Range;

use bitcoin::block::Header;
use bitcoin::consensus::{Decodable, Encodable, deserialize, serialize};
use bitcoin::hashes::{Hash, sha256};
use bitcoin::{Block, BlockHash, OutPoint, Script, Transaction, TxOut, Txid, VarInt};
use bytes::Bytes;

use super::rows::Rows;
use crate::script::is_spendable;

/// A serialized block is stored in pages, so that reading part of it never costs all of it.
const PAGE_BYTES: usize = 16 << 10;
/// Sorts after the rest of any key.
const KEY_SUFFIX_BOUND: [u8; 8] = [0xff; 8];

/// The first byte of a key. Changing a table needs a new version of the index.
#[derive(Clone, Copy)]
enum Table {
    /// Height to [`BlockSummary`].
    Summaries,
    /// Height to txids.
    Txids,
    /// Height and page index to bytes.
    Pages,
    /// Block hash to height.
    Heights,
    /// Txid to position, and byte range in the block.
    Transactions,
    /// Outpoint to output and height, spent or not.
    Outputs,
    /// Outpoint to the txid of its spender.
    Spenders,
    /// Script hash, height and outpoint to an unspent output.
    ScriptCoins,
    /// Script hash and position to the txid that funds or spends the script.
    ScriptHistory,
}

impl Table {
    fn build_key(self, key: impl Encodable) -> Vec<u8> {
        serialize(&(self as u8, key))
    }
}

/// The SHA-256 of an output script, which is how Esplora names one.
pub(crate) type ScriptHash = sha256::Hash;

pub(crate) fn hash_script(script: &Script) -> ScriptHash {
    ScriptHash::hash(script.as_bytes())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Position {
    pub height: u32,
    pub index: u32,
}

impl Position {
    fn to_key(self) -> [u8; 8] {
        (u64::from(self.height) << 32 | u64::from(self.index)).to_be_bytes()
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Coin {
    pub output: TxOut,
    /// `None` for the output of a mempool transaction.
    pub height: Option<u32>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct BlockSummary {
    pub height: u32,
    pub header: Header,
    pub hash: BlockHash,
    pub transaction_count: u32,
    pub byte_count: u32,
    pub weight: u64,
}

impl BlockSummary {
    fn decode(row: Bytes) -> Self {
        let (height, header, hash, transaction_count, byte_count, weight) = decode_row(row);
        Self { height, header, hash, transaction_count, byte_count, weight }
    }
}

pub(crate) struct Chain {
    pub rows: Rows,
    next_height: u32,
}

impl Chain {
    pub fn new(rows: Rows) -> Self {
        let keys =
            Table::Summaries.build_key([0u8; 4])..Table::Summaries.build_key(KEY_SUFFIX_BOUND);
        let tip = rows.scan_backward(keys).next().map(BlockSummary::decode);
        Self { rows, next_height: tip.map_or(0, |tip| tip.height + 1) }
    }

    fn get_row<T: Decodable>(&self, table: Table, key: impl Encodable) -> Option<T> {
        self.rows.get(&table.build_key(key)).map(decode_row)
    }

    pub fn get_next_height(&self) -> u32 {
        self.next_height
    }

    pub fn get_summary(&self, height: u32) -> Option<BlockSummary> {
        self.rows.get(&Table::Summaries.build_key(height.to_be_bytes())).map(BlockSummary::decode)
    }

    pub fn get_tip(&self) -> BlockSummary {
        self.get_summary(self.next_height - 1).expect("a ledger's chain has block 0")
    }

    pub fn get_height(&self, hash: &BlockHash) -> Option<u32> {
        self.get_row(Table::Heights, hash)
    }

    /// Returns no txids for a height above the tip.
    pub fn list_txids(&self, height: u32) -> Vec<Txid> {
        let row = self.rows.get(&Table::Txids.build_key(height.to_be_bytes())).unwrap_or_default();
        row.as_chunks().0.iter().copied().map(Txid::from_byte_array).collect()
    }

    /// `range` must lie within the serialized block at `height`.
    pub fn read_block_range(&self, height: u32, range: Range<usize>) -> Bytes {
        let (first_page, mut bytes) = (range.start / PAGE_BYTES, Vec::new());
        for index in first_page..range.end.div_ceil(PAGE_BYTES) {
            let key = Table::Pages.build_key(Position { height, index: index as u32 }.to_key());
            bytes.extend_from_slice(&self.rows.get(&key).expect("a block has all its pages"));
        }
        let start = range.start % PAGE_BYTES;
        Bytes::from(bytes).slice(start..start + range.len())
    }

    pub fn get_block_bytes(&self, height: u32) -> Option<Bytes> {
        Some(self.read_block_range(height, 0..self.get_summary(height)?.byte_count as usize))
    }

    pub fn get_block(&self, height: u32) -> Option<Block> {
        self.get_block_bytes(height).map(decode_row)
    }

    fn locate_transaction(&self, txid: &Txid) -> Option<(Position, Range<usize>)> {
        let (height, index, start, end): (_, _, u32, u32) =
            self.get_row(Table::Transactions, txid)?;
        Some((Position { height, index }, start as usize..end as usize))
    }

    pub fn get_position(&self, txid: &Txid) -> Option<Position> {
        self.locate_transaction(txid).map(|(position, _)| position)
    }

    pub fn get_transaction(&self, txid: &Txid) -> Option<Transaction> {
        let (position, range) = self.locate_transaction(txid)?;
        Some(decode_row(self.read_block_range(position.height, range)))
    }

    pub fn get_spender(&self, outpoint: &OutPoint) -> Option<Txid> {
        self.get_row(Table::Spenders, outpoint)
    }

    /// Returns a spendable output and its height, whether it is spent or not.
    pub fn get_output(&self, outpoint: &OutPoint) -> Option<(TxOut, u32)> {
        self.get_row(Table::Outputs, outpoint)
    }

    /// Returns the unspent outputs under a script, newest first.
    pub fn list_coins(&self, script_hash: ScriptHash) -> impl Iterator<Item = (OutPoint, Coin)> {
        self.list_coins_before(script_hash, None)
    }

    /// Like [`Self::list_coins`], for those whose height and outpoint sort before `end`.
    pub fn list_coins_before(
        &self,
        script_hash: ScriptHash,
        end: Option<(u32, OutPoint)>,
    ) -> impl Iterator<Item = (OutPoint, Coin)> {
        let (height, outpoint) = end.unwrap_or((u32::MAX, OutPoint::null()));
        let rows =
            self.scan_script(Table::ScriptCoins, script_hash, (height.to_be_bytes(), outpoint));
        rows.map(|(outpoint, output, height)| (outpoint, Coin { output, height: Some(height) }))
    }

    /// Returns the transactions before `end` that fund or spend a script, newest first.
    pub fn list_history(
        &self,
        script_hash: ScriptHash,
        end: Option<Position>,
    ) -> impl Iterator<Item = Txid> {
        self.scan_script(
            Table::ScriptHistory,
            script_hash,
            end.map_or(KEY_SUFFIX_BOUND, Position::to_key),
        )
    }

    fn scan_script<T: Decodable>(
        &self,
        table: Table,
        script_hash: ScriptHash,
        end: impl Encodable,
    ) -> impl Iterator<Item = T> {
        let keys = table.build_key(script_hash)..table.build_key((script_hash, end));
        self.rows.scan_backward(keys).map(decode_row)
    }

    pub fn connect_block(&mut self, block: &Block, txids: &[Txid]) {
        let (height, mut start) =
            (self.next_height, Header::SIZE + VarInt::from(txids.len()).size());
        let mut writer = Writer { chain: self, is_connected: true };
        for ((transaction, txid), index) in block.txdata.iter().zip(txids).zip(0..) {
            let range = start..start + transaction.total_size();
            start = range.end;
            writer.write_transaction(transaction, *txid, Position { height, index }, range);
        }
        writer.write_block(block, txids, height);
        self.next_height += 1;
    }

    pub fn disconnect_block(&mut self) {
        self.next_height -= 1;
        let (height, txids) = (self.next_height, self.list_txids(self.next_height));
        let block = self.get_block(height).expect("the tip is connected");
        let mut writer = Writer { chain: self, is_connected: false };
        for (index, transaction) in block.txdata.iter().enumerate().rev() {
            let position = Position { height, index: index as u32 };
            writer.write_transaction(transaction, txids[index], position, Range::default());
        }
        writer.write_block(&block, &txids, height);
    }
}

/// Adds or removes the rows of one block. Both directions share this code, so they cannot disagree.
struct Writer<'a> {
    chain: &'a mut Chain,
    is_connected: bool,
}

impl Writer<'_> {
    fn write_row(&mut self, table: Table, key: impl Encodable, value: impl Into<Bytes>) {
        self.chain.rows.set(table.build_key(key), self.is_connected.then(|| value.into()));
    }

    fn write_block(&mut self, block: &Block, txids: &[Txid], height: u32) {
        let (bytes, hash) = (Bytes::from(serialize(block).into_boxed_slice()), block.block_hash());
        for (page, index) in bytes.chunks(PAGE_BYTES).zip(0..) {
            self.write_row(
                Table::Pages,
                Position { height, index }.to_key(),
                bytes.slice_ref(page),
            );
        }
        let summary = (
            height,
            block.header,
            hash,
            txids.len() as u32,
            bytes.len() as u32,
            block.weight().to_wu(),
        );
        self.write_row(Table::Summaries, height.to_be_bytes(), serialize(&summary));
        let txids: Vec<_> = txids.iter().flat_map(|txid| txid.to_byte_array()).collect();
        self.write_row(Table::Txids, height.to_be_bytes(), txids);
        self.write_row(Table::Heights, hash, serialize(&height));
    }

    fn write_transaction(
        &mut self,
        transaction: &Transaction,
        txid: Txid,
        position: Position,
        range: Range<usize>,
    ) {
        let location = (position.height, position.index, range.start as u32, range.end as u32);
        self.write_row(Table::Transactions, txid, serialize(&location));
        for outpoint in list_spent_outpoints(transaction) {
            let (output, height) = self.chain.get_output(&outpoint).expect("the block is valid");
            self.write_row(Table::Spenders, outpoint, serialize(&txid));
            let script_hash = self.write_coin(outpoint, &output, height, !self.is_connected);
            self.write_row(
                Table::ScriptHistory,
                (script_hash, position.to_key()),
                serialize(&txid),
            );
        }
        let outputs = transaction.output.iter().zip(0..);
        for (output, vout) in outputs.filter(|(output, _)| is_spendable(&output.script_pubkey)) {
            let outpoint = OutPoint { txid, vout };
            self.write_row(Table::Outputs, outpoint, serialize(&(output, position.height)));
            let script_hash = self.write_coin(outpoint, output, position.height, self.is_connected);
            self.write_row(
                Table::ScriptHistory,
                (script_hash, position.to_key()),
                serialize(&txid),
            );
        }
    }

    fn write_coin(
        &mut self,
        outpoint: OutPoint,
        output: &TxOut,
        height: u32,
        is_unspent: bool,
    ) -> ScriptHash {
        let script_hash = hash_script(&output.script_pubkey);
        let key = Table::ScriptCoins.build_key((script_hash, height.to_be_bytes(), outpoint));
        self.chain.rows.set(key, is_unspent.then(|| serialize(&(outpoint, output, height)).into()));
        script_hash
    }
}

fn decode_row<T: Decodable>(row: Bytes) -> T {
    deserialize(&row).expect("the row was serialized from this type")
}

pub(crate) fn list_spent_outpoints(transaction: &Transaction) -> impl Iterator<Item = OutPoint> {
    let outpoints = transaction.input.iter().map(|input| input.previous_output);
    outpoints.filter(|outpoint| !outpoint.is_null())
}
