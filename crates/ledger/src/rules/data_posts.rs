//! Repays the members that post the data of a paid demand.
//!
//! No base script can hold the price until data is posted, so it is burned, and the fee account
//! repays up to half as much. A demander that also posts therefore always loses.

use tovana_protocol::Amount;
use tovana_protocol::base::{Tag, Transaction};
use tovana_state::Store;

use super::FEE_ACCOUNT;
use crate::schedule::{self, Availability};
use crate::storage::{POSTING_BUDGETS, SEATS};
use crate::{EntryKind, Host, Ledger, Pool, Queries};

impl<S: Store, H: Host> Ledger<'_, S, H> {
    /// Returns 0 unless `tag` is a post that may be repaid.
    pub(crate) fn count_missing_segments(&self, tag: &Tag) -> u64 {
        let Tag::PostedSegments(post) = tag else { return 0 };
        let checkpoint = (self.config.rules.repays_posters())
            .then(|| schedule::get_checkpoint(self.store, post.checkpoint_index));
        match checkpoint.flatten().map(|checkpoint| checkpoint.availability) {
            Some(Availability::Demanded { missing_count }) => missing_count,
            _ => 0,
        }
    }

    /// The schedule has accepted `tag`, before which `missing_count` segments were missing.
    pub(crate) fn account_for_posting(
        &mut self,
        transaction: &Transaction,
        tag: &Tag,
        missing_count: u64,
    ) -> Option<()> {
        match tag {
            &Tag::PaidDemand { checkpoint_index } if self.config.rules.repays_posters() => {
                let price = schedule::get_checkpoint(self.store, checkpoint_index)?
                    .compute_demand_price(&self.config.rules, &self.config.parameters);
                POSTING_BUDGETS.set(self.store, &checkpoint_index, &Amount(price.burn.0 / 2));
            }
            Tag::PostedSegments(post) if missing_count > 0 => {
                let budget = POSTING_BUDGETS.get(self.store, &post.checkpoint_index)?;
                let new_count = missing_count - self.count_missing_segments(tag);
                let share =
                    u128::from(budget.0) * u128::from(new_count) / u128::from(missing_count);
                let share = Amount(share as u64);
                match budget.saturating_sub(share) {
                    Amount::ZERO => POSTING_BUDGETS.remove(self.store, &post.checkpoint_index),
                    budget => POSTING_BUDGETS.set(self.store, &post.checkpoint_index, &budget),
                }
                self.repay_poster(transaction, share)?;
            }
            _ => {}
        }
        Some(())
    }

    /// The poster is the seated member whose `payout_key` receives the change.
    fn repay_poster(&mut self, post: &Transaction, share: Amount) -> Option<()> {
        let (change_key, seats) = (post.outputs.first()?.get_key()?, SEATS.get(self.store));
        let poster = (seats.operators.iter().chain(&seats.cosigning_watchers))
            .filter_map(|address| Some(self.store.get_member(address)?.member))
            .find(|member| member.payout_key == change_key)?;
        let amount = share.min(self.store.get_account(&FEE_ACCOUNT).balance);
        if amount > Amount::ZERO {
            self.debit_account(&FEE_ACCOUNT, amount, Pool::Reserve, EntryKind::Fees).ok()?;
            self.credit_account(&poster.address, amount, Pool::Reserve, EntryKind::Fees);
        }
        Some(())
    }
}
