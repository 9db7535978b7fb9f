//! Which bids the last block outbid.
//!
//! The order of the fees in a block is the choice of whoever sent its packages, so it can understate
//! the price of a slot by any factor. A valid package that the base ledger held, and for which the
//! block had no room, proves that price.

use std::cmp::Reverse;

use bitcoin::Txid;
use tovana_protocol::BaseHeight;

use super::offer::Offer;
use super::queue::JobId;
use super::sharing::{ParentState, read_parent_state};
use super::{ChainView, FeeMachine};
use crate::Class;

/// The first reply which showed that the base ledger holds one version of a package.
#[derive(Clone, Copy)]
pub(super) struct Delivery {
    pub payment_txid: Option<Txid>,
    /// The package can have missed only later blocks.
    pub server_height: BaseHeight,
    /// A reply that arrives together with a block may be younger than that block.
    pub round_index: u64,
}

impl FeeMachine {
    /// The offers must still be those of the last round.
    pub(super) fn detect_outbid_offers(&mut self, chain: &dyn ChainView) {
        for offer in self.offers.iter().filter(|offer| offer.height != self.tip) {
            let rate = offer.get_paid_rate().unwrap_or(0);
            let was_held = offer.delivery.is_some_and(|delivery| {
                delivery.payment_txid == offer.get_payment_txid()
                    && delivery.server_height < self.tip
                    && delivery.round_index < self.round_index
            });
            if was_held
                && !self.market.has_room(offer.slot_count)
                && !self.market.has_outbid(rate)
                && self.is_still_valid(offer, chain)
            {
                self.market.record_outbid_rate(rate);
            }
        }
    }

    /// A conflict with one member keeps the others out at any rate.
    fn is_still_valid(&self, offer: &Offer, chain: &dyn ChainView) -> bool {
        offer.members.iter().all(|id| match *id {
            JobId::Broadcast(txid) => self.queue.get_broadcast(txid).is_some_and(|broadcast| {
                let state = read_parent_state(chain, txid, &broadcast.transaction);
                matches!(state, Ok(ParentState::Unconfirmed))
            }),
            JobId::Consolidation | JobId::Post(_) => {
                self.queue.get_post(*id).is_some_and(|post| post.is_unconfirmed())
            }
        })
    }

    /// `ready` must still be that of the last round, because other Rejects may displace its own.
    pub(super) fn detect_outbid_rejects(&mut self, chain: &dyn ChainView) {
        // While the node catches up, no block can have outbid it.
        if self.tip != self.server_height {
            return;
        }
        let rejects = || self.ready.iter().filter(|ready| ready.terms.class == Class::Reject);
        let outbid_rates = rejects().filter_map(|ready| {
            let (JobId::Broadcast(txid), bid) = (ready.id, &self.queue.get_job(ready.id)?.bid)
            else {
                return None;
            };
            let rate = bid.rate.filter(|rate| self.market.has_outbid(*rate))?;
            (bid.height? < self.tip && matches!(chain.get_confirmation(&txid), Ok(None)))
                .then_some(rate)
        });
        let mut outbid_rates: Vec<_> = outbid_rates.collect();
        outbid_rates.sort_unstable_by_key(|rate| Reverse(*rate));
        // The number of Paddings allows for the loss of a sixteenth of the Rejects in each block.
        if let Some(rate) = outbid_rates.get(rejects().count() / 16) {
            self.reject_floor.record_block(self.tip, *rate);
        }
        let is_new_tip = std::mem::replace(&mut self.checked_height, self.tip) != self.tip;
        if !outbid_rates.is_empty() {
            self.outbid_height = Some(self.tip);
        } else if is_new_tip {
            self.queue.uncontested_block_count += 1;
        }
    }
}
