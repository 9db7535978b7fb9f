//! A chain of which exactly one read fails, so that a caller that ignores the error goes on.

use std::cell::Cell;

use bitcoin::Transaction;
use tovana_dispute::{ChainError, FinalizedChain, Inclusion};
use tovana_protocol::base::{OutPoint, Txid};

pub struct UnreliableChain<'a, C> {
    chain: &'a C,
    failing_index: Option<u32>,
    read_count: Cell<u32>,
}

impl<'a, C> UnreliableChain<'a, C> {
    pub fn new(chain: &'a C, failing_index: Option<u32>) -> Self {
        Self { chain, failing_index, read_count: Cell::new(0) }
    }

    pub fn has_failed(&self) -> bool {
        self.failing_index.is_some_and(|index| index < self.read_count.get())
    }

    fn count_read(&self) -> Result<(), ChainError> {
        let index = self.read_count.replace(self.read_count.get() + 1);
        (Some(index) != self.failing_index).then_some(()).ok_or_else(|| ChainError::new("injected"))
    }
}

impl<C: FinalizedChain> FinalizedChain for UnreliableChain<'_, C> {
    fn find_spender(&self, outpoint: OutPoint) -> Result<Option<Inclusion>, ChainError> {
        self.count_read().and_then(|()| self.chain.find_spender(outpoint))
    }

    fn get_transaction(&self, txid: Txid) -> Result<Transaction, ChainError> {
        self.count_read().and_then(|()| self.chain.get_transaction(txid))
    }
}
