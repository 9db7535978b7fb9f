//! Repayment for the data of a paid demand.

use tovana_chain::ToProtocol;

use super::payments::FEE_ACCOUNT;
use super::{ChainTransaction, Model};

impl Model<'_> {
    pub(super) fn repay_poster(&mut self, entry: &ChainTransaction) {
        let repayment = self.schedule.post_repayments.get(&entry.txid).copied().unwrap_or(0);
        let amount = repayment.min(self.get_account(&FEE_ACCOUNT).balance);
        let change_key = entry.transaction.output[0].to_protocol().get_key();
        let is_poster = |it: &_| Some(self.members.claimants[it].member.payout_key) == change_key;
        if let Some(poster) = self.list_seated_members().into_iter().find(is_poster)
            && amount > 0
        {
            self.get_account_mut(FEE_ACCOUNT).balance -= amount;
            self.credit_account(poster, amount);
        }
    }
}
