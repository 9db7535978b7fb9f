//! The deposits and sweeps that can never confirm, and whose vaults therefore need no sweep.

use std::collections::BTreeMap;

use tovana_protocol::base::{Transaction, Txid};

use crate::View;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct UnfundableDeposits(BTreeMap<Txid, Transaction>);

impl UnfundableDeposits {
    /// Adds `deposit` if another final transaction spends one of its inputs, or if an input is an
    /// output of a transaction in this set. Returns whether it did.
    pub fn insert_if_conflicted(&mut self, view: View, deposit: Transaction) -> bool {
        let txid = deposit.compute_txid();
        let is_conflicted = deposit.inputs.iter().map(|it| it.previous_output).any(|outpoint| {
            self.contains(outpoint.txid)
                || (view.find_spender)(outpoint).is_some_and(|spender| spender != txid)
        });
        if is_conflicted {
            self.0.insert(txid, deposit);
        }
        is_conflicted
    }

    /// Takes results of [`Self::encode_proof`], and ignores each transaction that has no conflict.
    pub fn insert_proofs(&mut self, view: View, proofs: &[Vec<u8>]) {
        for deposit in proofs.iter().flat_map(|it| Transaction::decode(it)) {
            self.insert_if_conflicted(view, deposit);
        }
    }

    pub fn contains(&self, txid: Txid) -> bool {
        self.0.contains_key(&txid)
    }

    /// Returns the transactions whose insertion, in this order, adds `txid` to another set.
    pub fn encode_proof(&self, txid: Txid) -> Vec<Vec<u8>> {
        let find_parent = |child: &&Transaction| {
            child.inputs.iter().find_map(|input| self.0.get(&input.previous_output.txid))
        };
        let chain: Vec<_> = std::iter::successors(self.0.get(&txid), find_parent).collect();
        chain.into_iter().rev().map(Transaction::encode).collect()
    }
}
