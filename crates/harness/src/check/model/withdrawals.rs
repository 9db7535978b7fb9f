//! Withdrawals, which the spend of their connector decides.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};

use tovana_chain::ToProtocol;
use tovana_client::api::WithdrawalState;
use tovana_protocol::base::{OutPoint, Tag, TransactionPosition, TxOut};
use tovana_protocol::{Address, BaseHeight, Era, Payment, Role, Withdrawal, encode};

use super::members::StakeLevel;
use super::proofs::find_input;
use super::{ChainTransaction, Model, Route, RuleResult, require};
use crate::history::WithdrawalRequest;

/// A sender and a nonce.
type WithdrawalId = (Address, u64);
/// By the order of creation.
type Queue = BTreeMap<usize, WithdrawalId>;

#[derive(Clone, Default)]
pub(super) struct Withdrawals {
    created_count: usize,
    states: HashMap<WithdrawalId, WithdrawalState>,
    pending: HashMap<WithdrawalId, Pending>,
    by_connector: HashMap<OutPoint, Queue>,
    /// Only those with an unverified connector. Era 2 never reads it.
    by_deadline: HashMap<BaseHeight, Queue>,
    /// Era 1: of the withdrawals that were not refunded.
    used_terms: HashSet<Vec<u8>>,
    /// Era 2: each sender's connectors, with the terms and label of an exit that has no logged copy.
    used_connectors: HashMap<(Address, OutPoint), Option<Vec<u8>>>,
    /// Era 2: the nonce under which the ledger lists each withdrawal, by sender and connector.
    listed_nonces: HashMap<(Address, OutPoint), u64>,
    /// Era 1: the connector of each withdrawal.
    connectors: HashMap<WithdrawalId, OutPoint>,
    /// Era 2: spent connectors that more than one withdrawal names.
    deferred_spends: VecDeque<(OutPoint, Spend)>,
    /// The payer and payment of each connector that a Payout spent, and in era 2 its height.
    payouts: HashMap<OutPoint, (Address, TxOut, Option<BaseHeight>)>,
    /// The connectors for which a payer was credited.
    credited_connectors: HashSet<OutPoint>,
}

/// What the transaction that spends a connector does for it.
#[derive(Clone)]
struct Spend {
    payment: Option<TxOut>,
    payer: Option<Address>,
}

#[derive(Clone)]
struct Pending {
    creation_index: usize,
    withdrawal: Withdrawal,
    /// The amount and the fee.
    total: u64,
    verified_height: Option<BaseHeight>,
}

impl Withdrawals {
    /// Identifies an exit that does not have its account's next nonce.
    pub fn get_substitute_nonce(&self) -> u64 {
        (1 << 52) + self.states.len() as u64
    }

    pub fn sum_pending(&self) -> u64 {
        self.pending.values().map(|pending| pending.total).sum()
    }

    fn find_oldest(&self, connector: OutPoint) -> Option<WithdrawalId> {
        self.by_connector.get(&connector)?.values().next().copied()
    }

    /// `id` must be pending.
    fn close_withdrawal(&mut self, id: WithdrawalId, state: WithdrawalState) -> Pending {
        let pending = self.pending.remove(&id).expect("id is pending");
        let (withdrawal, index) = (&pending.withdrawal, &pending.creation_index);
        self.by_connector.entry(withdrawal.connector.outpoint).or_default().remove(index);
        self.by_deadline.entry(withdrawal.connector_deadline).or_default().remove(index);
        self.states.insert(id, state);
        pending
    }
}

impl Spend {
    fn new(spender: &ChainTransaction, input_index: usize) -> Self {
        let payer = match spender.tag {
            Some(Tag::Payout { payer, payment_count }) if input_index < payment_count.into() => {
                Some(payer)
            }
            _ => None,
        };
        Self { payment: get_output(spender, input_index), payer }
    }
}

impl Model<'_> {
    /// Returns the identifier and the state of the withdrawal that `request` created. In era 2 that
    /// need not have the signed nonce, which another withdrawal may have.
    pub fn find_withdrawal(
        &self,
        sender: Address,
        request: &WithdrawalRequest,
    ) -> Option<(WithdrawalId, WithdrawalState)> {
        let (withdrawals, connector) = (&self.withdrawals, request.withdrawal.connector.outpoint);
        let is_of_era_1 = withdrawals.connectors.get(&(sender, request.nonce)) == Some(&connector);
        let listed_nonce = withdrawals.listed_nonces.get(&(sender, connector)).copied();
        let id = (sender, listed_nonce.or(is_of_era_1.then_some(request.nonce))?);
        Some((id, withdrawals.states[&id]))
    }

    /// Sums the payments in the imported Payouts of `payer` for which it has no credit.
    pub fn sum_uncredited_payments(&self, payer: Address) -> u64 {
        let Withdrawals { payouts, credited_connectors, .. } = &self.withdrawals;
        (payouts.iter())
            .filter(|(connector, payout)| {
                payout.0 == payer && !credited_connectors.contains(connector)
            })
            .map(|(_, (_, payment, _))| payment.amount.0)
            .sum()
    }

    pub(super) fn has_used_connector(&self, sender: Address, withdrawal: &Withdrawal) -> bool {
        self.withdrawals.used_connectors.contains_key(&(sender, withdrawal.connector.outpoint))
    }

    pub(super) fn has_payout(&self, withdrawal: &Withdrawal) -> bool {
        self.withdrawals.payouts.contains_key(&withdrawal.connector.outpoint)
    }

    pub(super) fn create_withdrawal(
        &mut self,
        id: WithdrawalId,
        withdrawal: Withdrawal,
        payment: Option<&Payment>,
    ) -> RuleResult {
        let label = payment.map(|payment| (payment.identity, &payment.reference));
        let request = [encode_terms(id.0, &withdrawal), encode(&label)].concat();
        let Withdrawal { amount, fee, connector, connector_deadline, .. } = withdrawal;
        match self.withdrawals.used_connectors.get_mut(&(id.0, connector.outpoint)) {
            // The logged copy of an exit only uses its nonce.
            Some(exit) if self.route == Route::Logged && exit.as_ref() == Some(&request) => {
                *exit = None;
                return Ok(());
            }
            Some(_) => return Err("duplicate_withdrawal"),
            None => {}
        }
        self.check_withdrawal(id.0, &withdrawal)?;
        let total = amount.0.checked_add(fee.0).ok_or("amount_overflow")?;
        let terms = encode_terms(id.0, &withdrawal);
        let payout = self.withdrawals.payouts.get(&connector.outpoint).cloned();
        self.debit_account(id.0, total)?;

        let withdrawals = &mut self.withdrawals;
        if self.era == Era::One {
            withdrawals.used_terms.insert(terms);
            withdrawals.connectors.insert(id, connector.outpoint);
        } else {
            withdrawals.listed_nonces.insert((id.0, connector.outpoint), id.1);
            withdrawals.used_connectors.insert(
                (id.0, connector.outpoint),
                (self.route == Route::Posted).then_some(request),
            );
        }
        if let Some((payer, ..)) = payout {
            withdrawals.states.insert(id, WithdrawalState::Paid);
            withdrawals.credited_connectors.insert(connector.outpoint);
            self.credit_account(payer, total);
        } else {
            withdrawals.states.insert(id, WithdrawalState::Pending);
            let creation_index = withdrawals.created_count;
            withdrawals.created_count += 1;
            withdrawals
                .pending
                .insert(id, Pending { creation_index, withdrawal, total, verified_height: None });
            withdrawals
                .by_connector
                .entry(connector.outpoint)
                .or_default()
                .insert(creation_index, id);
            withdrawals
                .by_deadline
                .entry(connector_deadline)
                .or_default()
                .insert(creation_index, id);
        }
        Ok(())
    }

    /// The checks that need no balance.
    pub(super) fn check_withdrawal(&self, sender: Address, withdrawal: &Withdrawal) -> RuleResult {
        let Withdrawal { amount, fee, connector, connector_deadline, .. } = *withdrawal;
        require(amount.0 > 0, "zero_amount")?;
        let is_payable = self.era == Era::One || amount <= self.parameters.max_vault_amount;
        require(is_payable, "withdrawal_too_large")?;
        require(fee >= self.parameters.min_withdrawal_fee, "fee_too_low")?;
        let payment = withdrawal.build_payment().ok_or("amount_overflow")?;
        let terms = encode_terms(sender, withdrawal);
        require(!self.withdrawals.used_terms.contains(&terms), "duplicate_withdrawal")?;
        match self.withdrawals.payouts.get(&connector.outpoint) {
            Some((_, output, height)) => {
                require(*output == payment, "connector_spent")?;
                let era = self.schedule.get_active_era(self.era, self.height.next());
                let needs_nonce =
                    era == Era::One || (era == Era::Two && self.route == Route::Logged);
                let is_in_time = height.unwrap_or(self.height).min(self.get_execution_height())
                    <= connector_deadline;
                require(needs_nonce || is_in_time, "deadline_passed")?
            }
            None => require(connector_deadline > self.get_execution_height(), "deadline_passed")?,
        }
        Ok(())
    }

    pub(super) fn prove_connector(
        &mut self,
        id: WithdrawalId,
        position: TransactionPosition,
    ) -> RuleResult {
        self.count_connector_proof()?;
        require(self.withdrawals.pending.contains_key(&id), "withdrawal_not_pending")?;
        let entry = self.read_proved_transaction(position)?;
        let pending = &self.withdrawals.pending[&id];
        let Withdrawal { connector, connector_deadline, .. } = pending.withdrawal;
        if let Some(input_index) = find_input(entry, connector.outpoint) {
            let premium = self.compute_premium(id, entry.height);
            self.resolve_withdrawal(id, &Spend::new(entry, input_index), premium);
            return Ok(());
        }
        let is_creator = entry.txid.to_protocol() == connector.outpoint.txid
            && get_output(entry, connector.outpoint.vout as usize) == Some(connector.to_output());
        require(is_creator, "unrelated_transaction")?;
        require(pending.verified_height.is_none(), "connector_already_verified")?;
        require(pending.withdrawal.verify_connector_signature(), "invalid_connector_signature")?;
        self.withdrawals
            .by_deadline
            .entry(connector_deadline)
            .or_default()
            .remove(&pending.creation_index);
        self.withdrawals.pending.entry(id).and_modify(|it| it.verified_height = Some(self.height));
        Ok(())
    }

    pub(super) fn import_payout(
        &mut self,
        payout: &ChainTransaction,
        payer: Address,
        payment_count: usize,
    ) {
        let height = (self.era > Era::One).then_some(payout.height);
        for (index, input) in payout.transaction.input.iter().enumerate().take(payment_count) {
            if let Some(payment) = get_output(payout, index).filter(|it| it.get_key().is_some()) {
                self.withdrawals
                    .payouts
                    .insert(input.previous_output.to_protocol(), (payer, payment, height));
            }
        }
    }

    pub(super) fn spend_connector(
        &mut self,
        outpoint: OutPoint,
        spender: &ChainTransaction,
        input_index: usize,
    ) {
        while let Some(id) = self.withdrawals.find_oldest(outpoint) {
            let spend = Spend::new(spender, input_index);
            self.resolve_withdrawal(id, &spend, self.compute_premium(id, spender.height));
            if self.era > Era::One && self.withdrawals.find_oldest(outpoint).is_some() {
                return self.withdrawals.deferred_spends.push_back((outpoint, spend));
            }
        }
    }

    /// Resolves one withdrawal of the oldest deferred spend, or drops that spend if it has no more.
    /// Returns `false` if no spend is deferred.
    pub(super) fn resolve_deferred_spend(&mut self) -> bool {
        let Some((connector, spend)) = self.withdrawals.deferred_spends.pop_front() else {
            return false;
        };
        if let Some(id) = self.withdrawals.find_oldest(connector) {
            self.resolve_withdrawal(id, &spend, 0);
            self.withdrawals.deferred_spends.push_front((connector, spend));
        }
        true
    }

    /// Refunds one unverified withdrawal with this `deadline`. Returns `false` if there is none.
    pub(super) fn expire_withdrawal(&mut self, deadline: BaseHeight) -> bool {
        let queue = self.withdrawals.by_deadline.get(&deadline);
        let id = queue.and_then(|queue| queue.values().next().copied());
        id.map(|id| self.refund_withdrawal(id)).is_some()
    }

    fn resolve_withdrawal(&mut self, id: WithdrawalId, spend: &Spend, premium: u64) {
        if spend.payment != self.withdrawals.pending[&id].withdrawal.build_payment() {
            return self.refund_withdrawal(id);
        }
        let Pending { total, withdrawal, .. } =
            self.withdrawals.close_withdrawal(id, WithdrawalState::Paid);
        self.withdrawals.credited_connectors.insert(withdrawal.connector.outpoint);
        let Some(payer) = spend.payer else {
            self.reserve += total;
            return;
        };
        self.credit_account(payer, total);
        if self.era == Era::One {
            let operators = self.list_seated(Role::Operator);
            self.charge_stakes(&operators, payer, premium, StakeLevel::Retained);
        }
    }

    fn compute_premium(&self, id: WithdrawalId, payout_height: BaseHeight) -> u64 {
        let (parameters, pending) = (&self.parameters, &self.withdrawals.pending[&id]);
        let is_payable = pending.withdrawal.amount <= parameters.max_vault_amount;
        let start = pending.verified_height.filter(|_| is_payable).unwrap_or(payout_height);
        let late_blocks =
            payout_height.count_blocks_since(start.add_blocks(parameters.fronting_timeout));
        let premium = parameters.exit_premium_per_block.0.saturating_mul(late_blocks.into());
        premium.min(parameters.max_exit_premium.0)
    }

    fn refund_withdrawal(&mut self, id: WithdrawalId) {
        let pending = self.withdrawals.close_withdrawal(id, WithdrawalState::Refunded);
        let fee = self.fees.refund_fee.min(pending.withdrawal.fee).0;
        self.withdrawals.used_terms.remove(&encode_terms(id.0, &pending.withdrawal));
        self.credit_account(id.0, pending.total - fee);
        self.collect_fee(id.0, fee);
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
