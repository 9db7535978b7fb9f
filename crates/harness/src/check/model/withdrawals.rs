//! Withdrawals, which the spend of their connector decides.

use std::collections::{HashMap, HashSet};

use tovana_chain::ToProtocol;
use tovana_client::api::WithdrawalState;
use tovana_protocol::base::{OutPoint, Tag, TransactionPosition, TxOut};
use tovana_protocol::{Address, BaseHeight, Role, Withdrawal, encode};

use super::{ChainTransaction, Model, RuleResult, require};

const MAX_PROOFS_PER_HEIGHT: usize = 1_024;

/// A sender and a nonce.
type WithdrawalId = (Address, u64);

#[derive(Default)]
pub(super) struct Withdrawals {
    /// `ProveConnector` operations since the last import began, failed ones included.
    pub proof_count: usize,
    states: HashMap<WithdrawalId, WithdrawalState>,
    pending: HashMap<WithdrawalId, Pending>,
    /// These two indexes may list withdrawals that are no longer pending.
    by_connector: HashMap<OutPoint, Vec<WithdrawalId>>,
    by_deadline: HashMap<BaseHeight, Vec<WithdrawalId>>,
    /// Of the withdrawals that were not refunded.
    used_terms: HashSet<Vec<u8>>,
    /// The payer and payment of each connector that a Payout spent.
    payouts: HashMap<OutPoint, (Address, TxOut)>,
}

struct Pending {
    withdrawal: Withdrawal,
    /// The amount and the fee.
    total: u64,
    verified_height: Option<BaseHeight>,
}

impl Withdrawals {
    pub fn sum_pending(&self) -> u64 {
        self.pending.values().map(|pending| pending.total).sum()
    }
}

impl Model<'_> {
    pub fn get_withdrawal_state(&self, id: WithdrawalId) -> Option<WithdrawalState> {
        self.withdrawals.states.get(&id).copied()
    }

    pub(super) fn create_withdrawal(
        &mut self,
        id: WithdrawalId,
        withdrawal: Withdrawal,
    ) -> RuleResult {
        let Withdrawal { amount, fee, connector, connector_deadline, .. } = withdrawal;
        require(amount.0 > 0, "zero_amount")?;
        require(fee >= self.parameters.min_withdrawal_fee, "fee_too_low")?;
        let payment = withdrawal.build_payment().ok_or("amount_overflow")?;
        let total = amount.0.checked_add(fee.0).ok_or("amount_overflow")?;
        let terms = encode_terms(id.0, &withdrawal);
        require(!self.withdrawals.used_terms.contains(&terms), "duplicate_withdrawal")?;
        let payout = self.withdrawals.payouts.get(&connector.outpoint).cloned();
        match &payout {
            Some((_, output)) => require(*output == payment, "connector_spent")?,
            None => require(connector_deadline > self.height, "deadline_passed")?,
        }
        self.debit_account(id.0, total)?;

        let withdrawals = &mut self.withdrawals;
        withdrawals.used_terms.insert(terms);
        if let Some((payer, _)) = payout {
            withdrawals.states.insert(id, WithdrawalState::Paid);
            self.credit_account(payer, total);
        } else {
            withdrawals.states.insert(id, WithdrawalState::Pending);
            withdrawals.pending.insert(id, Pending { withdrawal, total, verified_height: None });
            withdrawals.by_connector.entry(connector.outpoint).or_default().push(id);
            withdrawals.by_deadline.entry(connector_deadline).or_default().push(id);
        }
        Ok(())
    }

    pub(super) fn prove_connector(
        &mut self,
        id: WithdrawalId,
        position: TransactionPosition,
    ) -> RuleResult {
        self.withdrawals.proof_count += 1;
        require(self.withdrawals.proof_count <= MAX_PROOFS_PER_HEIGHT, "limit_reached")?;
        let pending = self.withdrawals.pending.get_mut(&id).ok_or("withdrawal_not_pending")?;
        require(position.height <= self.height, "height_not_imported")?;
        let entry = self.chain.get_block(position.height).get(position.index as usize);
        let (entry, connector) =
            (entry.ok_or("unrelated_transaction")?, pending.withdrawal.connector);
        let mut inputs = entry.transaction.input.iter().map(|it| it.previous_output.to_protocol());
        if let Some(input_index) = inputs.position(|outpoint| outpoint == connector.outpoint) {
            self.resolve_withdrawal(id, entry, input_index);
            return Ok(());
        }
        let is_creator = entry.txid.to_protocol() == connector.outpoint.txid
            && get_output(entry, connector.outpoint.vout as usize) == Some(connector.to_output());
        require(is_creator, "unrelated_transaction")?;
        require(pending.verified_height.is_none(), "connector_already_verified")?;
        require(pending.withdrawal.verify_connector_signature(), "invalid_connector_signature")?;
        pending.verified_height = Some(self.height);
        Ok(())
    }

    pub(super) fn import_payout(
        &mut self,
        payout: &ChainTransaction,
        payer: Address,
        payment_count: usize,
    ) {
        for (index, input) in payout.transaction.input.iter().enumerate().take(payment_count) {
            if let Some(payment) = get_output(payout, index).filter(|it| it.get_key().is_some()) {
                self.withdrawals
                    .payouts
                    .insert(input.previous_output.to_protocol(), (payer, payment));
            }
        }
    }

    pub(super) fn spend_connector(
        &mut self,
        outpoint: OutPoint,
        spender: &ChainTransaction,
        input_index: usize,
    ) {
        for id in self.withdrawals.by_connector.remove(&outpoint).unwrap_or_default() {
            self.resolve_withdrawal(id, spender, input_index);
        }
    }

    pub(super) fn expire_withdrawals(&mut self) {
        for id in self.withdrawals.by_deadline.remove(&self.height).unwrap_or_default() {
            if self.withdrawals.pending.get(&id).is_some_and(|it| it.verified_height.is_none()) {
                self.refund_withdrawal(id);
            }
        }
    }

    fn resolve_withdrawal(
        &mut self,
        id: WithdrawalId,
        spender: &ChainTransaction,
        input_index: usize,
    ) {
        let Some(pending) = self.withdrawals.pending.get(&id) else { return };
        if get_output(spender, input_index) != pending.withdrawal.build_payment() {
            return self.refund_withdrawal(id);
        }
        let (total, premium) = (pending.total, self.compute_premium(pending, spender.height));
        self.withdrawals.pending.remove(&id);
        self.withdrawals.states.insert(id, WithdrawalState::Paid);
        match spender.tag {
            Some(Tag::Payout { payer, payment_count }) if input_index < payment_count.into() => {
                self.credit_account(payer, total);
                let operators = self.list_seated(Role::Operator);
                self.charge_stakes(&operators, payer, premium, Self::get_retained_stake);
            }
            _ => self.reserve += total,
        }
    }

    fn compute_premium(&self, pending: &Pending, payout_height: BaseHeight) -> u64 {
        let parameters = self.parameters;
        let is_payable = pending.withdrawal.amount <= parameters.max_vault_amount;
        let start = pending.verified_height.filter(|_| is_payable).unwrap_or(payout_height);
        let late_blocks =
            payout_height.count_blocks_since(start.add_blocks(parameters.fronting_timeout));
        let premium = parameters.exit_premium_per_block.0.saturating_mul(late_blocks.into());
        premium.min(parameters.max_exit_premium.0)
    }

    fn refund_withdrawal(&mut self, id: WithdrawalId) {
        let Some(pending) = self.withdrawals.pending.remove(&id) else { return };
        self.withdrawals.states.insert(id, WithdrawalState::Refunded);
        self.withdrawals.used_terms.remove(&encode_terms(id.0, &pending.withdrawal));
        self.credit_account(id.0, pending.total);
    }
}

fn get_output(entry: &ChainTransaction, index: usize) -> Option<TxOut> {
    entry.transaction.output.get(index).map(ToProtocol::to_protocol)
}

/// Identifies a withdrawal whatever its nonce.
fn encode_terms(sender: Address, withdrawal: &Withdrawal) -> Vec<u8> {
    encode(&(
        sender,
        withdrawal.connector,
        withdrawal.destination,
        withdrawal.amount,
        withdrawal.fee,
    ))
}
