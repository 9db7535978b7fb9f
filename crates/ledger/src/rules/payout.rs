//! The outcome of a withdrawal. The finalized spend of its connector decides it: the payer is
//! credited if the output at the same index is the payment, and otherwise the sender is refunded.
//!
//! Anyone can name any connector. So a connector has a list of withdrawals, and a Payout's record
//! is never consumed: a stranger's withdrawal can neither block the owner's nor take its Payout.

use tovana_protocol::base::{OutPoint, Tag, TxOut, Txid};
use tovana_protocol::{Address, Amount, BaseHeight};
use tovana_state::Store;

use super::withdrawal::hash_terms;
use crate::import::TaggedTransaction;
use crate::storage::{
    DEFERRED_SPEND_LIST, DEFERRED_SPENDS, PAYOUTS, PENDING_WITHDRAWALS, WITHDRAWAL_TERMS,
    WITHDRAWALS, WITHDRAWALS_BY_CONNECTOR, WITHDRAWALS_BY_DEADLINE,
};
use crate::{
    ConnectorSpend, EntryKind, Event, FEE_ACCOUNT, Host, Ledger, PayoutRecord, PendingWithdrawal,
    Pool, Queries, RefundReason, WithdrawalState,
};

impl ConnectorSpend {
    pub(super) fn new(tagged: &TaggedTransaction, input_index: usize) -> Self {
        let output = tagged.transaction.outputs.get(input_index);
        let payment = output.and_then(|output| Some((output.get_key()?, output.amount)));
        let payer = match tagged.tag {
            Some(Tag::Payout { payer, payment_count }) if input_index < payment_count.into() => {
                Some(payer)
            }
            _ => None,
        };
        Self { txid: tagged.get_txid(), payment, payer }
    }
}

impl<S: Store, H: Host> Ledger<'_, S, H> {
    pub(crate) fn record_payout(
        &mut self,
        payer: Address,
        tagged: &TaggedTransaction,
        index: usize,
    ) {
        let transaction = &tagged.transaction;
        if let Some(input) = transaction.inputs.get(index)
            && let Some(output) = transaction.outputs.get(index)
            && let Some(destination) = output.get_key()
        {
            let has_height = self.config.rules.identifies_withdrawals_by_connector();
            let (txid, height) = (tagged.get_txid(), has_height.then_some(tagged.position.height));
            let record = PayoutRecord { payer, txid, destination, amount: output.amount, height };
            PAYOUTS.set(self.store, &input.previous_output, &record);
        }
    }

    /// Resolves one withdrawal that names `outpoint`. Returns `false` if there is none.
    ///
    /// A metered import defers all but the first.
    pub(crate) fn handle_connector_spend(
        &mut self,
        outpoint: OutPoint,
        tagged: &TaggedTransaction,
        input_index: usize,
    ) -> bool {
        let Some(pending) = self.find_first_withdrawal(outpoint) else { return false };
        if DEFERRED_SPENDS.contains(self.store, &outpoint) {
            return false;
        }
        let spend = ConnectorSpend::new(tagged, input_index);
        let premium = self.compute_premium(&pending, tagged.position.height);
        self.resolve_withdrawal(&pending, &spend, premium);
        if self.config.rules.meters_settlement() && self.find_first_withdrawal(outpoint).is_some() {
            DEFERRED_SPENDS.set(self.store, &outpoint, &spend);
            DEFERRED_SPEND_LIST.push_back(self.store, (), outpoint);
        }
        true
    }

    /// Resolves one withdrawal of the oldest deferred spend. Returns `false` if no spend is deferred.
    pub(super) fn resolve_deferred_spend(&mut self) -> bool {
        let Some(outpoint) = DEFERRED_SPEND_LIST.get_first(self.store, ()) else { return false };
        if let Some(pending) = self.find_first_withdrawal(outpoint)
            && let Some(spend) = DEFERRED_SPENDS.get(self.store, &outpoint)
        {
            self.resolve_withdrawal(&pending, &spend, Amount::ZERO);
        } else {
            DEFERRED_SPENDS.remove(self.store, &outpoint);
            DEFERRED_SPEND_LIST.remove(self.store, (), outpoint);
        }
        true
    }

    fn find_first_withdrawal(&self, connector: OutPoint) -> Option<PendingWithdrawal> {
        self.store
            .get_pending_withdrawal(&WITHDRAWALS_BY_CONNECTOR.get_first(self.store, connector)?)
    }

    /// Refunds one unverified withdrawal whose deadline is `height`. Returns `false` if there is none.
    pub(crate) fn expire_next_withdrawal(&mut self, height: BaseHeight) -> bool {
        WITHDRAWALS_BY_DEADLINE
            .get_first(self.store, height)
            .and_then(|id| self.store.get_pending_withdrawal(&id))
            .inspect(|pending| self.refund_withdrawal(pending, RefundReason::Expired))
            .is_some()
    }

    pub(super) fn resolve_withdrawal(
        &mut self,
        pending: &PendingWithdrawal,
        spend: &ConnectorSpend,
        premium: Amount,
    ) {
        let payment = spend.payment.map(|(key, amount)| TxOut::to_key(key, amount));
        if payment == pending.withdrawal.build_payment() {
            self.credit_payer(pending, spend.payer, spend.txid, premium);
        } else {
            self.refund_withdrawal(pending, RefundReason::ConnectorSpent);
        }
    }

    /// Operators owe nothing for a withdrawal that they could not have paid: one whose connector
    /// is unverified, or that exceeds the working capital expected of them.
    pub(super) fn compute_premium(
        &self,
        pending: &PendingWithdrawal,
        payout_height: BaseHeight,
    ) -> Amount {
        let parameters = &self.config.parameters;
        let is_payable = self.config.rules.pays_premiums()
            && pending.withdrawal.amount <= parameters.max_vault_amount;
        let Some(verified_height) = pending.verified_height.filter(|_| is_payable) else {
            return Amount::ZERO;
        };
        let due_height = verified_height.add_blocks(parameters.fronting_timeout);
        let late_blocks = u64::from(payout_height.count_blocks_since(due_height));
        let premium = parameters.exit_premium_per_block.0.saturating_mul(late_blocks);
        Amount(premium).min(parameters.max_exit_premium)
    }

    pub(super) fn credit_payer(
        &mut self,
        pending: &PendingWithdrawal,
        payer: Option<Address>,
        txid: Txid,
        premium: Amount,
    ) {
        let (id, amount) = (pending.id, pending.get_total());
        self.close_withdrawal(pending, &WithdrawalState::Paid { payer, txid });
        let premium = if let Some(payer) = &payer {
            self.credit_account(payer, amount, Pool::PendingWithdrawals, EntryKind::Reimbursement);
            self.pay_premium(payer, premium)
        } else {
            self.move_funds(Pool::PendingWithdrawals, Pool::Reserve, amount);
            Amount::ZERO
        };
        self.host.emit_event(Event::WithdrawalPaid { id, payer, txid, amount, premium });
    }

    fn refund_withdrawal(&mut self, pending: &PendingWithdrawal, reason: RefundReason) {
        let fee = self.config.rules.get_fees().refund_fee.min(pending.withdrawal.fee);
        let (id, amount) = (pending.id, pending.get_total().saturating_sub(fee));
        self.close_withdrawal(pending, &WithdrawalState::Refunded { reason });
        WITHDRAWAL_TERMS.remove(self.store, &hash_terms(&id.sender, &pending.withdrawal));
        self.credit_account(&id.sender, amount, Pool::PendingWithdrawals, EntryKind::Refund);
        self.credit_account(&FEE_ACCOUNT, fee, Pool::PendingWithdrawals, EntryKind::Fees);
        self.host.emit_event(Event::WithdrawalRefunded { id, amount, reason });
    }

    fn close_withdrawal(&mut self, pending: &PendingWithdrawal, outcome: &WithdrawalState) {
        let (id, withdrawal) = (pending.id, &pending.withdrawal);
        WITHDRAWALS.set(self.store, &id, outcome);
        PENDING_WITHDRAWALS.remove(self.store, (), id);
        WITHDRAWALS_BY_CONNECTOR.remove(self.store, withdrawal.connector.outpoint, id);
        WITHDRAWALS_BY_DEADLINE.remove(self.store, withdrawal.connector_deadline, id);
    }
}
