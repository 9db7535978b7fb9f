//! Transfers, idempotency keys and fees.

use tovana_protocol::{Address, Amount, MAX_REFERENCE_BYTES, Payment, PaymentKind};
use tovana_state::{Key, Store};

use crate::ledger::{Route, subtract_balance};
use crate::storage::{PAYMENT_KEY_LIST, PAYMENT_KEYS};
use crate::{
    Account, Host, Ledger, LedgerError, PaymentRecord, Queries, Seats, WithdrawalId,
    get_account_key,
};

/// Collects the fees of an epoch. It is not a curve point, so no signature is valid for it.
pub const FEE_ACCOUNT: Address = Address([2; 32]);

/// An idempotency key is remembered for at least 91 days.
pub const IDEMPOTENCY_KEY_LIFETIME_BLOCKS: u32 = 91 * 1_440;
/// More than a payment adds, so that expired keys do not accumulate.
const REMOVED_KEYS_PER_PAYMENT: usize = 2;

impl<S: Store, H: Host> Ledger<'_, S, H> {
    /// Pays `recipient` from `sender`, which it then writes under `sender_key`.
    pub(crate) fn transfer_funds(
        &mut self,
        sender_key: Key,
        mut sender: Account,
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
        let total = amount.checked_add(fee).ok_or(LedgerError::AmountOverflow)?;
        sender.balance = subtract_balance(sender.balance, total)?;
        self.store.set(sender_key, &sender.to_bytes());
        Account::add_balance(self.store, recipient, amount);
        if fee != Amount::ZERO {
            Account::add_balance(self.store, &FEE_ACCOUNT, fee);
        }
        Ok(())
    }

    pub(crate) fn execute_payment(
        &mut self,
        sender: Address,
        nonce: u64,
        payment: &Payment,
        route: Route,
    ) -> Result<(), LedgerError> {
        if payment.reference.len() > MAX_REFERENCE_BYTES {
            return Err(LedgerError::ReferenceTooLong(payment.reference.len()));
        }
        let (key, terms_digest) =
            ((sender, payment.idempotency_key), payment.compute_terms_digest());
        if let Some(PaymentRecord { nonce, terms_digest: recorded, .. }) =
            PAYMENT_KEYS.get(self.store, &key)
        {
            return Err(match recorded == terms_digest {
                true => LedgerError::DuplicatePayment { nonce },
                false => LedgerError::IdempotencyKeyReused { nonce },
            });
        }
        match &payment.kind {
            PaymentKind::Transfer { recipient, amount } => {
                let (account, fee) =
                    (self.store.get_account(&sender), self.config.rules.get_fees().record_fee);
                self.transfer_funds(get_account_key(&sender), account, recipient, *amount, fee)?;
            }
            PaymentKind::Withdraw(withdrawal) => {
                self.create_withdrawal(WithdrawalId { sender, nonce }, withdrawal, route)?;
            }
        }
        self.remove_expired_keys();
        let height = self.store.get_imported_height();
        PAYMENT_KEYS.set(self.store, &key, &PaymentRecord { nonce, terms_digest, height });
        PAYMENT_KEY_LIST.push_back(self.store, (), key);
        Ok(())
    }

    fn remove_expired_keys(&mut self) {
        let height = self.store.get_imported_height();
        for _ in 0..REMOVED_KEYS_PER_PAYMENT {
            let Some(key) = PAYMENT_KEY_LIST.get_first(self.store, ()) else { return };
            let age_blocks =
                PAYMENT_KEYS.get(self.store, &key).map(|it| height.count_blocks_since(it.height));
            if age_blocks <= Some(IDEMPOTENCY_KEY_LIFETIME_BLOCKS) {
                return;
            }
            PAYMENT_KEYS.remove(self.store, &key);
            PAYMENT_KEY_LIST.remove(self.store, (), key);
        }
    }

    /// Splits the collected fees equally among the seated members, and keeps the remainder.
    pub(super) fn distribute_fees(&mut self, seats: &Seats) {
        let members = [seats.operators.as_slice(), &seats.cosigning_watchers].concat();
        let (mut account, member_count) =
            (self.store.get_account(&FEE_ACCOUNT), members.len() as u64);
        let Some(share @ 1..) = account.balance.0.checked_div(member_count) else { return };
        account.balance.0 %= member_count;
        self.store.set(get_account_key(&FEE_ACCOUNT), &account.to_bytes());
        for member in &members {
            Account::add_balance(self.store, member, Amount(share));
        }
    }
}
