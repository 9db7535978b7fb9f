//! An index of the recorded base chain.

use std::collections::HashMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context as _, ensure};
use bitcoin::consensus::deserialize;
use bitcoin::hex::FromHex as _;
use bitcoin::{Block, BlockHash, OutPoint, Transaction, TxOut, Txid};
use tovana_protocol::base::Tag;
use tovana_protocol::{Amount, BaseHeight, Era};

pub const BASE_BLOCKS_FILE_NAME: &str = "base-blocks.hex";

#[derive(Clone, Debug)]
pub struct ChainTransaction {
    pub txid: Txid,
    pub height: BaseHeight,
    pub transaction: Transaction,
    pub tag: Option<Tag>,
}

#[derive(Clone, Debug, Default)]
pub struct Chain {
    /// In chain order.
    transactions: Vec<ChainTransaction>,
    indexes: HashMap<Txid, usize>,
    spenders: HashMap<OutPoint, usize>,
    /// The indexes of each block's transactions, by height.
    blocks: Vec<Range<usize>>,
    pub(super) genesis_hash: Option<BlockHash>,
    tip_hash: Option<BlockHash>,
    /// Outputs that the chain spends more than once. A valid chain has none.
    pub double_spends: Vec<OutPoint>,
}

impl ChainTransaction {
    /// A tag of a later era is malformed in `era`.
    pub(super) fn get_tag(&self, era: Era) -> Option<&Tag> {
        self.tag.as_ref().filter(|tag| tag.get_first_era() <= era)
    }
}

impl Chain {
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        let mut chain = Self::default();
        for (line, line_number) in BufReader::new(file).lines().zip(1u64..) {
            // `deserialize_hex` stops at 4 MB, and a base block may be larger.
            let append = || chain.append_block(deserialize(&Vec::from_hex(line?.trim())?)?);
            append().with_context(|| {
                format!("invalid block on line {line_number} of {}", path.display())
            })?;
        }
        Ok(chain)
    }

    pub fn append_block(&mut self, block: Block) -> anyhow::Result<()> {
        let parent = block.header.prev_blockhash;
        ensure!(
            self.tip_hash.is_none_or(|tip| tip == parent),
            "its parent {parent} is not the previous block"
        );
        ensure!(
            block.check_merkle_root() && block.check_witness_commitment(),
            "its transactions do not match its header"
        );
        let height = BaseHeight(self.blocks.len().try_into()?);
        self.tip_hash = Some(block.block_hash());
        self.genesis_hash = self.genesis_hash.or(self.tip_hash);
        self.blocks.push(self.transactions.len()..self.transactions.len() + block.txdata.len());
        for transaction in block.txdata {
            self.append_transaction(height, transaction);
        }
        Ok(())
    }

    /// Adds a transaction with no check. Tests use it to plant a fault.
    pub fn append_transaction(&mut self, height: BaseHeight, transaction: Transaction) {
        let (index, txid) = (self.transactions.len(), transaction.compute_txid());
        for outpoint in transaction.input.iter().map(|input| input.previous_output) {
            if !outpoint.is_null() && self.spenders.insert(outpoint, index).is_some() {
                self.double_spends.push(outpoint);
            }
        }
        let tag = transaction
            .output
            .last()
            .and_then(|output| Tag::from_script(output.script_pubkey.as_bytes()));
        self.indexes.insert(txid, index);
        self.transactions.push(ChainTransaction { txid, height, transaction, tag });
    }

    pub fn get_tip_height(&self) -> BaseHeight {
        BaseHeight(self.blocks.len().saturating_sub(1) as u32)
    }

    pub fn list_transactions(&self) -> &[ChainTransaction] {
        &self.transactions
    }

    /// Leaves the indexes as they are. Tests use it to plant a fault.
    pub fn list_transactions_mut(&mut self) -> &mut [ChainTransaction] {
        &mut self.transactions
    }

    /// Leaves out the coinbase.
    pub fn count_transactions(&self, height: BaseHeight) -> usize {
        self.get_block(height).len().saturating_sub(1)
    }

    /// Starts with the coinbase. It is empty above the tip.
    pub fn get_block(&self, height: BaseHeight) -> &[ChainTransaction] {
        self.blocks.get(height.0 as usize).map_or(&[], |range| &self.transactions[range.clone()])
    }

    pub fn get_transaction(&self, txid: &Txid) -> Option<&ChainTransaction> {
        self.indexes.get(txid).map(|index| &self.transactions[*index])
    }

    pub fn get_spender(&self, outpoint: &OutPoint) -> Option<&ChainTransaction> {
        self.spenders.get(outpoint).map(|index| &self.transactions[*index])
    }

    pub fn get_output(&self, outpoint: &OutPoint) -> Option<&TxOut> {
        self.get_transaction(&outpoint.txid)?.transaction.output.get(outpoint.vout as usize)
    }

    pub fn compute_fee(&self, transaction: &Transaction) -> Amount {
        let spent =
            transaction.input.iter().filter_map(|input| self.get_output(&input.previous_output));
        sum_outputs(spent).saturating_sub(sum_outputs(&transaction.output))
    }
}

fn sum_outputs<'a>(outputs: impl IntoIterator<Item = &'a TxOut>) -> Amount {
    outputs
        .into_iter()
        .map(|output| Amount(output.value.to_sat()))
        .fold(Amount::ZERO, Amount::saturating_add)
}

#[cfg(test)]
mod tests {
    use bitcoin::ScriptBuf;
    use bitcoin::consensus::encode::serialize_hex;

    use super::*;

    #[test]
    fn loads_a_block_over_four_megabytes() {
        let output = TxOut {
            value: bitcoin::Amount::ZERO,
            script_pubkey: ScriptBuf::from_bytes(vec![0; 400_000]),
        };
        let block = tovana_base::build_genesis_block(vec![output; 11]);
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(file.path(), serialize_hex(&block)).unwrap();
        assert_eq!(
            Chain::load(file.path()).unwrap().list_transactions()[0].transaction,
            block.txdata[0]
        );
    }
}
