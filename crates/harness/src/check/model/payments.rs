//! Transfers, idempotency keys and fees.

use std::collections::{BTreeMap, HashMap};

use tovana_protocol::{
    Address, Amount, BaseHeight, Digest, MAX_REFERENCE_BYTES, Payment, PaymentIdentity, PaymentKind,
};

use super::{Model, RuleResult, require};

pub(super) const FEE_ACCOUNT: Address = Address([2; 32]);
const KEY_LIFETIME_BLOCKS: u32 = 91 * 1_440;
const MAX_EXPIRED_KEYS_PER_PAYMENT: usize = 2;

/// A sender and an idempotency key.
type Key = (Address, Digest);
/// The height of a key's last use, and its order among the keys of that height.
type LastUse = (BaseHeight, u64);

#[derive(Default)]
pub(super) struct Payments {
    /// The end of each key's hash chain.
    chains: HashMap<Key, (Digest, LastUse)>,
    keys_by_use: BTreeMap<LastUse, Key>,
    use_count: u64,
}

impl Payments {
    fn extend_chain(
        &mut self,
        key: Key,
        digest: Digest,
        height: BaseHeight,
        logged_height: BaseHeight,
    ) {
        if let Some((end, last_use)) = self.chains.get_mut(&key) {
            *end = digest;
            if last_use.0 == height {
                return;
            }
            self.keys_by_use.remove(last_use);
        }
        self.use_count += 1;
        self.chains.insert(key, (digest, (height, self.use_count)));
        self.keys_by_use.insert((height, self.use_count), key);
        let oldest_kept = (BaseHeight(logged_height.0.saturating_sub(KEY_LIFETIME_BLOCKS)), 0);
        let expired = self.keys_by_use.extract_if(..oldest_kept, |_, _| true);
        for (_, key) in expired.take(MAX_EXPIRED_KEYS_PER_PAYMENT) {
            self.chains.remove(&key);
        }
    }
}

impl Model<'_> {
    pub(super) fn transfer_funds(
        &mut self,
        sender: Address,
        recipient: Address,
        amount: Amount,
        key_fee: u64,
    ) -> RuleResult {
        require(amount.0 > 0, "zero_amount")?;
        let is_new = !self.changed_accounts.contains_key(&recipient)
            && !self.initial_balances.contains_key(&recipient);
        let fee = self.fees.transfer_fee.0 + key_fee + u64::from(is_new) * self.fees.record_fee.0;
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
    ) -> RuleResult {
        require(payment.reference.len() <= MAX_REFERENCE_BYTES, "reference_too_long")?;
        if let PaymentKind::Withdraw(withdrawal) = &payment.kind
            && self.has_used_connector(sender, withdrawal)
        {
            return self.create_withdrawal((sender, nonce), (**withdrawal).clone(), Some(&payment));
        }
        let mut key_fee = 0;
        if let PaymentIdentity::Locked { lock, owner, .. } = payment.identity {
            require(matches!(payment.kind, PaymentKind::Withdraw(_)), "locked_transfer")?;
            let record = self.payments.chains.get(&(sender, lock));
            require(record.is_none_or(|(end, _)| *end == owner), "idempotency_key_reused")?;
        }
        if let Some((key, previous)) = payment.identity.get_chain_link() {
            let end = self.payments.chains.get(&(sender, key)).map(|(end, _)| *end);
            require(end.unwrap_or(Digest::ZERO) == previous, "idempotency_key_reused")?;
            key_fee = u64::from(end.is_none()) * self.fees.record_fee.0;
        }
        match payment.kind.clone() {
            PaymentKind::Transfer { recipient, amount } => {
                self.transfer_funds(sender, recipient, amount, key_fee)?
            }
            PaymentKind::Withdraw(withdrawal) => {
                let total =
                    Amount::checked_sum([withdrawal.amount, withdrawal.fee, Amount(key_fee)]);
                let balance = self.get_account(&sender).balance;
                require(total.is_some_and(|total| total.0 <= balance), "insufficient_balance")?;
                self.create_withdrawal((sender, nonce), *withdrawal, Some(&payment))?;
                self.debit_account(sender, key_fee)?;
                self.collect_fee(sender, key_fee);
            }
        }
        if let PaymentIdentity::Locked { lock, owner, .. } = payment.identity {
            self.payments.extend_chain((sender, lock), owner, self.height, self.logged_height);
        }
        if let Some((key, _)) = payment.identity.get_chain_link() {
            let digest = payment.compute_chain_digest();
            self.payments.extend_chain((sender, key), digest, self.height, self.logged_height);
        }
        Ok(())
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
