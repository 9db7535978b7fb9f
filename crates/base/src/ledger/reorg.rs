//! Reorgs on request: the last blocks are replaced by a branch that is one block longer.

use std::collections::HashSet;

use bitcoin::{Transaction, Txid};
use serde::{Deserialize, Serialize};

use super::candidate::{Candidate, VerifiedPackage};
use super::chain::list_spent_outpoints;
use super::{Ledger, attach_txids};
use crate::{MAX_REORG_DEPTH, Rejection};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Reorg {
    /// How many blocks are replaced: 1 to [`MAX_REORG_DEPTH`].
    pub depth: u32,
    /// These are forgotten, and so are their descendants.
    pub dropped: Vec<Txid>,
    /// These take precedence over any transaction with a common input, whatever its fee. One may
    /// have the txid of a replaced transaction and another witness.
    pub replacements: Vec<Transaction>,
    /// Whether the other transactions confirm in the new branch, or wait in the mempool.
    pub confirm_again: bool,
}

impl Default for Reorg {
    fn default() -> Self {
        Self { depth: 1, dropped: Vec::new(), replacements: Vec::new(), confirm_again: true }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReorgError {
    #[error("depth is {depth}; expected 1 to {max_depth}")]
    Depth { depth: u32, max_depth: u32 },
    #[error("a replacement is invalid: {0}")]
    Replacement(#[from] Rejection),
}

impl Ledger {
    /// An error changes nothing.
    pub fn reorganize(&mut self, reorg: &Reorg) -> Result<(), ReorgError> {
        let max_depth = MAX_REORG_DEPTH.min(self.get_tip_height());
        if !(1..=max_depth).contains(&reorg.depth) {
            return Err(ReorgError::Depth { depth: reorg.depth, max_depth });
        }
        let replacements = attach_txids(reorg.replacements.clone()).into_iter();
        let mut queue = VerifiedPackage::verify(self.resolve_transactions(replacements)?)?.0;

        let fork_height = self.chain.get_next_height() - reorg.depth;
        let mut displaced = self.resolve_blocks(fork_height)?;
        displaced.extend(self.mempool.drain());
        let replaced_inputs: HashSet<_> =
            reorg.replacements.iter().flat_map(list_spent_outpoints).collect();
        displaced.retain(|Candidate { txid, transaction, .. }| {
            !reorg.dropped.contains(txid)
                && !list_spent_outpoints(transaction).any(|input| replaced_inputs.contains(&input))
        });

        self.truncate_chain(fork_height);
        if reorg.confirm_again {
            queue.append(&mut displaced);
        }
        for _ in 0..=reorg.depth {
            self.admit_queue(&mut queue);
            self.mine_block();
        }
        queue.append(&mut displaced);
        self.admit_queue(&mut queue);
        Ok(())
    }

    fn resolve_blocks(&self, first_height: u32) -> Result<Vec<Candidate>, Rejection> {
        let blocks = (first_height..).map_while(|height| self.chain.get_block(height));
        self.resolve_transactions(
            blocks.flat_map(|mut block| attach_txids(block.txdata.split_off(1))),
        )
    }

    /// Admits what it can, and keeps the candidates that wait for a parent or a timelock.
    fn admit_queue(&mut self, queue: &mut Vec<Candidate>) {
        let mut previous_length = usize::MAX;
        while queue.len() < previous_length {
            previous_length = queue.len();
            queue.retain(|candidate| {
                self.admit_package(VerifiedPackage::from_trusted(candidate.clone())).is_err()
            });
        }
    }
}
