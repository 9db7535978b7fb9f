//! How many broadcasts share one fee child.
//!
//! Sharing saves slots, but a conflict with one parent invalidates the child of them all. A claimant
//! can cause that for every child of Rejects with one transaction a block, and can send it last.

use bitcoin::{Transaction, Txid};
use tovana_chain::StoreError;

use super::offer::Offer;
use super::queue::JobId;
use super::{ChainView, FeeMachine};
use crate::Class;

pub(crate) const MAX_PARENTS_PER_CHILD: usize = 8;
/// A claimant can waste at most one block in this many.
const UNSHARED_BLOCKS: u32 = 64;

/// Returns the block slots that `parent_count` transactions take with their fee children.
pub(super) fn count_slots(parent_count: usize, parents_per_child: usize) -> u64 {
    (parent_count + parent_count.div_ceil(parents_per_child)) as u64
}

impl FeeMachine {
    /// Moves share a child only for lack of coins.
    pub(super) fn get_parents_per_child(&self, class: Class) -> usize {
        match class {
            Class::Move => 1,
            Class::Reject if self.tip < self.reject_sharing_height => 1,
            Class::Reject | Class::Exit | Class::Routine => MAX_PARENTS_PER_CHILD,
        }
    }

    /// Stops the sharing among Rejects if a confirmed conflict with one has kept another out.
    pub(super) fn detect_invalidated_children(&mut self, chain: &dyn ChainView) {
        let is_shared = |offer: &Offer| offer.class == Class::Reject && offer.members.len() > 1;
        let is_invalidated = |offer: &Offer| {
            let states = offer.members.iter().filter_map(|id| {
                let JobId::Broadcast(txid) = *id else { return None };
                let transaction = &self.queue.get_broadcast(txid)?.transaction;
                self.output.check_read(read_parent_state(chain, txid, transaction))
            });
            let states: Vec<_> = states.collect();
            states.contains(&ParentState::Conflicted) && states.contains(&ParentState::Unconfirmed)
        };
        if self.offers.iter().filter(|offer| is_shared(offer)).any(is_invalidated) {
            self.reject_sharing_height = self.tip.add_blocks(UNSHARED_BLOCKS);
            self.offers.retain(|offer| !is_shared(offer));
        }
    }
}

#[derive(PartialEq, Eq)]
pub(super) enum ParentState {
    Unconfirmed,
    Confirmed,
    Conflicted,
}

pub(super) fn read_parent_state(
    chain: &dyn ChainView,
    txid: Txid,
    transaction: &Transaction,
) -> Result<ParentState, StoreError> {
    for input in &transaction.input {
        match chain.get_spend(&input.previous_output)? {
            Some(spend) if spend.txid == txid => return Ok(ParentState::Confirmed),
            Some(_) => return Ok(ParentState::Conflicted),
            None => {}
        }
    }
    Ok(ParentState::Unconfirmed)
}
