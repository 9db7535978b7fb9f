//! Transfers, idempotency keys and fees.

use std::collections::HashMap;

use tovana_protocol::{
    Action, Address, Amount, Digest, MAX_REFERENCE_BYTES, Payment, PaymentIdentity, PaymentKind,
    SignedAction,
};

use super::{Model, Route, RuleResult, require};

pub(super) const FEE_ACCOUNT: Address = Address([2; 32]);

/// A sender and an idempotency key.
type Key = (Address, Digest);

#[derive(Clone, Default)]
pub(super) struct Payments {
    /// The end of each key's hash chain.
    chains: HashMap<Key, Digest>,
}

impl Model<'_> {
    pub(super) fn transfer_funds(
        &mut self,
        sender: Address,
        recipient: Address,
        amount: Amount,
        extra_fee: u64,
    ) -> RuleResult {
        require(amount.0 > 0, "zero_amount")?;
        let is_new = !self.has_account(&recipient);
        let fee = self.fees.transfer_fee.0 + extra_fee + u64::from(is_new) * self.fees.record_fee.0;
        self.debit_account(sender, amount.0.checked_add(fee).ok_or("amount_overflow")?)?;
        self.credit_account(recipient, amount.0);
        self.collect_fee(sender, fee);
        Ok(())
    }

    pub(super) fn execute_payment(
        &mut self,
        sender: Address,
        nonce: u64,
        payment: Payment,
        extra_fee: u64,
    ) -> RuleResult {
        require(payment.reference.len() <= MAX_REFERENCE_BYTES, "reference_too_long")?;
        if let PaymentKind::Withdraw(withdrawal) = &payment.kind
            && self.has_used_connector(sender, withdrawal)
        {
            return self.create_withdrawal((sender, nonce), (**withdrawal).clone(), Some(&payment));
        }
        let (mut key_fee, mut key_result, mut lock_result) = (0, Ok(()), Ok(()));
        let link = payment.identity.get_chain_link();
        if let Some((key, previous)) = link {
            let end = self.payments.chains.get(&(sender, key)).copied();
            key_result = require(end != Some(payment.compute_chain_digest()), "duplicate_payment")
                .and(require(end.unwrap_or(Digest::ZERO) == previous, "idempotency_key_reused"));
            key_fee = u64::from(end.is_none()) * self.fees.record_fee.0;
        }
        if let PaymentIdentity::Locked { lock, owner, .. } = payment.identity {
            let record = self.payments.chains.get(&(sender, lock));
            lock_result =
                require(matches!(payment.kind, PaymentKind::Withdraw(_)), "locked_transfer")
                    .and(require(record.is_none_or(|end| *end == owner), "idempotency_key_reused"));
        }
        let is_overtaken_and_paid = self.route == Route::Logged
            && (self.logged_height < self.height || self.retry_height.is_some())
            && link.is_none_or(|(_, previous)| previous == Digest::ZERO)
            && matches!(&payment.kind, PaymentKind::Withdraw(it) if self.has_payout(it) && self.check_withdrawal(sender, it).is_ok());
        if !is_overtaken_and_paid {
            key_result.and(lock_result)?;
        }
        match payment.kind.clone() {
            PaymentKind::Transfer { recipient, amount } => {
                self.transfer_funds(sender, recipient, amount, key_fee + extra_fee)?
            }
            PaymentKind::Withdraw(withdrawal) => {
                let total =
                    Amount::checked_sum([withdrawal.amount, withdrawal.fee, Amount(key_fee)]);
                let balance = self.get_account(&sender).balance;
                require(total.ok_or("amount_overflow")?.0 <= balance, "insufficient_balance")?;
                self.create_withdrawal((sender, nonce), *withdrawal, Some(&payment))?;
                self.debit_account(sender, key_fee)?;
                self.collect_fee(sender, key_fee);
            }
        }
        if lock_result.is_ok()
            && let PaymentIdentity::Locked { lock, owner, .. } = payment.identity
        {
            self.payments.chains.insert((sender, lock), owner);
        }
        if key_result.is_ok()
            && let Some((key, _)) = payment.identity.get_chain_link()
        {
            let digest = payment.compute_chain_digest();
            self.payments.chains.insert((sender, key), digest);
        }
        Ok(())
    }

    pub(super) fn has_account(&self, address: &Address) -> bool {
        self.changed_accounts.contains_key(address) || self.initial_balances.contains_key(address)
    }

    /// Executes and keeps the transfers among `payments` that together overdraw no account. Returns
    /// the cost in due tasks.
    pub(super) fn net_transfers<T>(&mut self, payments: &mut Vec<(T, SignedAction, u64)>) -> u64 {
        payments.retain(|(_, signed, _)| {
            let is_locked = matches!(&signed.action, Action::Pay(it) if matches!(it.identity, PaymentIdentity::Locked { .. }));
            !is_locked && signed.action.get_transfer().is_some_and(|(_, amount)| amount.0 > 0)
        });
        if payments.is_empty() {
            return 0;
        }
        let (total, mut checked_count) = (self.compute_totals().balances, 0);
        let (balances, fees) = loop {
            checked_count += payments.len() as u64;
            let (mut balances, fees) = self.simulate_transfers(payments, total);
            if balances.values().all(|balance| *balance >= 0) {
                break (balances, fees);
            }
            for (position, fee) in fees.into_iter().enumerate().rev() {
                let balance = balances.entry(payments[position].1.sender).or_default();
                if *balance < 0
                    && let Some((_, amount)) = payments.remove(position).1.action.get_transfer()
                {
                    *balance += i128::from(amount.0) + i128::from(fee);
                }
            }
        };
        for (address, balance) in balances {
            self.get_account_mut(address).balance = balance as u64;
        }
        for ((_, signed, _), fee) in payments.iter().zip(fees) {
            self.collect_fee(signed.sender, fee);
            if let Action::Pay(payment) = &signed.action
                && let Some((key, _)) = payment.identity.get_chain_link()
            {
                let (key, digest) = ((signed.sender, key), payment.compute_chain_digest());
                self.payments.chains.insert(key, digest);
            }
        }
        checked_count.div_ceil(4)
    }

    /// Returns the balances after `transfers` with overdrafts allowed, and each one's fee. Removes
    /// those that fail for their key, or whose amounts overflow `total`.
    fn simulate_transfers<T>(
        &self,
        transfers: &mut Vec<(T, SignedAction, u64)>,
        mut total: Amount,
    ) -> (HashMap<Address, i128>, Vec<u64>) {
        let (mut balances, mut fees) = (HashMap::new(), Vec::new());
        let mut chain_ends = HashMap::new();
        transfers.retain(|(_, SignedAction { sender, action, .. }, record_fee)| {
            let Some((recipient, amount)) = action.get_transfer() else { return false };
            let Some(next_total) = total.checked_add(amount) else { return false };
            let mut record_count = 0;
            if let Action::Pay(payment) = action
                && let Some((key, previous)) = payment.identity.get_chain_link()
            {
                let stored = self.payments.chains.get(&(*sender, key)).copied();
                let end = chain_ends.entry((*sender, key)).or_insert(stored);
                if end.unwrap_or(Digest::ZERO) != previous {
                    return false;
                }
                record_count += u64::from(end.replace(payment.compute_chain_digest()).is_none());
            }
            let fee = self.fees.transfer_fee.0 + record_fee + record_count * self.fees.record_fee.0;
            let amount = i128::from(amount.0);
            for (party, change) in [(*sender, -amount - i128::from(fee)), (recipient, amount)] {
                *balances.entry(party).or_insert(i128::from(self.get_account(&party).balance)) +=
                    change;
            }
            total = next_total;
            fees.push(fee);
            true
        });
        (balances, fees)
    }

    /// Pools a `fee` that has been debited from `payer`.
    pub(super) fn collect_fee(&mut self, payer: Address, fee: u64) {
        if fee > 0 {
            *self.paid_fees.entry(payer).or_default() += fee;
            self.credit_account(FEE_ACCOUNT, fee);
        }
    }

    pub(super) fn distribute_fees(&mut self) {
        let (members, total) = (self.list_seated_members(), self.get_account(&FEE_ACCOUNT).balance);
        let share = total.checked_div(members.len() as u64).unwrap_or(0);
        for member in members.into_iter().filter(|_| share > 0) {
            self.get_account_mut(FEE_ACCOUNT).balance -= share;
            self.credit_account(member, share);
        }
    }
}
