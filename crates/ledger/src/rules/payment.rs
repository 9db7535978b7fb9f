//! Transfers, idempotency keys and fees.

use tovana_protocol::{
    Address, Amount, Digest, MAX_REFERENCE_BYTES, Payment, PaymentIdentity, PaymentKind,
};
use tovana_state::{Key, Store};

use crate::ledger::{Route, subtract_balance};
use crate::storage::PAYMENT_KEYS;
use crate::{
    Account, BalanceChange, EntryKind, Host, Ledger, LedgerError, PaymentRecord, Queries, Seats,
    WithdrawalId, get_account_key,
};

/// Collects the fees of an epoch. It is not a curve point, so no signature is valid for it.
pub const FEE_ACCOUNT: Address = Address([2; 32]);

impl<S: Store, H: Host> Ledger<'_, S, H> {
    /// Pays `recipient` from `sender`, the account of `address`, which it then writes under `sender_key`.
    pub(crate) fn transfer_funds(
        &mut self,
        address: &Address,
        sender_key: Key,
        sender: Account,
        recipient: &Address,
        amount: Amount,
        extra_fee: Amount,
    ) -> Result<(), LedgerError> {
        if amount == Amount::ZERO {
            return Err(LedgerError::ZeroAmount);
        }
        let fees = self.config.rules.get_fees();
        let mut fee = fees.transfer_fee.saturating_add(extra_fee);
        if fees.record_fee != Amount::ZERO && !self.store.contains(&get_account_key(recipient)) {
            fee = fee.saturating_add(fees.record_fee);
        }
        self.debit_transfer(address, (sender_key, sender), amount, fee)?;
        self.add_balance(recipient, amount, EntryKind::Transfer);
        self.add_balance(&FEE_ACCOUNT, fee, EntryKind::Fees);
        Ok(())
    }

    /// Debits `sender`, the account of `address`, and writes it under `key`. Writes nothing on failure.
    pub(super) fn debit_transfer(
        &mut self,
        address: &Address,
        (key, mut sender): (Key, Account),
        amount: Amount,
        fee: Amount,
    ) -> Result<(), LedgerError> {
        let total = amount.checked_add(fee).ok_or(LedgerError::AmountOverflow)?;
        sender.balance = subtract_balance(sender.balance, total)?;
        self.store.set(key, &sender.to_bytes());
        let change = BalanceChange::new(*address, EntryKind::Transfer, sender.balance);
        self.host.record_change(BalanceChange { debit: amount, fee, ..change });
        Ok(())
    }

    pub(crate) fn execute_payment(
        &mut self,
        sender: Address,
        nonce: u64,
        payment: &Payment,
        route: Route,
        extra_fee: Amount,
    ) -> Result<(), LedgerError> {
        if payment.reference.len() > MAX_REFERENCE_BYTES {
            return Err(LedgerError::ReferenceTooLong(payment.reference.len()));
        }
        let id = WithdrawalId { sender, nonce };
        // The connector decides first, so that the logged copy of an exit still uses its nonce.
        if let PaymentKind::Withdraw(withdrawal) = &payment.kind
            && self.store.find_connector_use(sender, withdrawal.connector.outpoint).is_some()
        {
            return self.create_withdrawal(id, withdrawal, Some(payment), route);
        }
        let (key_result, lock_result) =
            (self.check_key(sender, payment), self.check_lock(sender, payment));
        let (has_key, has_lock) = (key_result.is_ok(), lock_result.is_ok());
        let key_fee = key_result.as_ref().copied().unwrap_or_default();
        if let Err(error) = key_result.and(lock_result)
            && !self.is_overtaken_and_paid(&id, payment, route)
        {
            return Err(error);
        }
        let account = self.store.get_account(&sender);
        match &payment.kind {
            PaymentKind::Transfer { recipient, amount } => {
                let (key, fee) = (get_account_key(&sender), key_fee.saturating_add(extra_fee));
                self.transfer_funds(&sender, key, account, recipient, *amount, fee)?;
            }
            PaymentKind::Withdraw(withdrawal) => {
                let total = Amount::checked_sum([withdrawal.amount, withdrawal.fee, key_fee]);
                subtract_balance(account.balance, total.ok_or(LedgerError::AmountOverflow)?)?;
                self.create_withdrawal(id, withdrawal, Some(payment), route)?;
                self.collect_fee(&sender, key_fee)?;
            }
        }
        if has_lock && let PaymentIdentity::Locked { lock, owner, .. } = payment.identity {
            self.record_key((sender, lock), nonce, owner);
        }
        if has_key && let Some((key, _)) = payment.identity.get_chain_link() {
            self.record_key((sender, key), nonce, payment.compute_chain_digest());
        }
        Ok(())
    }

    /// Whether `payment` is a paid withdrawal whose key or lock a forced exit may have taken. Its payer
    /// must be credited even so. A later link of a hash chain waits for the earlier ones instead.
    fn is_overtaken_and_paid(&self, id: &WithdrawalId, payment: &Payment, route: Route) -> bool {
        let PaymentKind::Withdraw(withdrawal) = &payment.kind else { return false };
        (self.is_overtaken(route) || (route == Route::Segment && self.retry_height.is_some()))
            && payment
                .identity
                .get_chain_link()
                .is_none_or(|(_, previous)| previous == Digest::ZERO)
            && matches!(self.check_withdrawal(id, withdrawal, route), Ok(Some(_)))
    }

    /// Moves `fee` from a balance to [`FEE_ACCOUNT`]. Writes nothing on failure.
    pub(crate) fn collect_fee(&mut self, payer: &Address, fee: Amount) -> Result<(), LedgerError> {
        if fee != Amount::ZERO {
            let balance = self.reduce_balance(payer, fee)?;
            let change = BalanceChange::new(*payer, EntryKind::Fees, balance);
            self.host.record_change(BalanceChange { fee, ..change });
            self.add_balance(&FEE_ACCOUNT, fee, EntryKind::Fees);
        }
        Ok(())
    }

    /// Checks that the payment continues its key's hash chain. Returns the fee for a new record.
    fn check_key(&self, sender: Address, payment: &Payment) -> Result<Amount, LedgerError> {
        let Some((key, previous)) = payment.identity.get_chain_link() else {
            return Ok(Amount::ZERO);
        };
        match self.store.get_payment_record(sender, key) {
            None if previous == Digest::ZERO => Ok(self.config.rules.get_fees().record_fee),
            None => Err(LedgerError::UnknownIdempotencyKey(key)),
            Some(record) if record.chain_digest == previous => Ok(Amount::ZERO),
            Some(record) if record.chain_digest == payment.compute_chain_digest() => {
                Err(LedgerError::DuplicatePayment { nonce: record.nonce })
            }
            Some(record) => Err(LedgerError::IdempotencyKeyReused { nonce: record.nonce }),
        }
    }

    /// A lock's record has no fee of its own, so only a withdrawal, which has a larger one, takes it.
    fn check_lock(&self, sender: Address, payment: &Payment) -> Result<(), LedgerError> {
        let PaymentIdentity::Locked { lock, owner, .. } = payment.identity else { return Ok(()) };
        if let PaymentKind::Transfer { .. } = payment.kind {
            return Err(LedgerError::LockedTransfer);
        }
        match self.store.get_payment_record(sender, lock) {
            Some(record) if record.chain_digest != owner => {
                Err(LedgerError::IdempotencyKeyReused { nonce: record.nonce })
            }
            _ => Ok(()),
        }
    }

    /// No rule removes the record, because a repeat under a key without one would pay again.
    pub(super) fn record_key(&mut self, key: (Address, Digest), nonce: u64, chain_digest: Digest) {
        let height = self.store.get_imported_height();
        PAYMENT_KEYS.set(self.store, &key, &PaymentRecord { nonce, chain_digest, height });
    }

    /// Splits the collected fees equally among the seated members, and keeps the remainder.
    pub(super) fn distribute_fees(&mut self, seats: &Seats) {
        let members = [seats.operators.as_slice(), &seats.cosigning_watchers].concat();
        let (mut account, member_count) =
            (self.store.get_account(&FEE_ACCOUNT), members.len() as u64);
        let Some(share @ 1..) = account.balance.0.checked_div(member_count) else { return };
        account.balance.0 %= member_count;
        self.store.set(get_account_key(&FEE_ACCOUNT), &account.to_bytes());
        let change = BalanceChange::new(FEE_ACCOUNT, EntryKind::Fees, account.balance);
        self.host.record_change(BalanceChange { debit: Amount(share * member_count), ..change });
        for member in &members {
            self.add_balance(member, Amount(share), EntryKind::Fees);
        }
    }
}
