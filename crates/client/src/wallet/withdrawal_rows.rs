//! From what a user asks to withdraw to withdrawals that the ledger accepts.
//!
//! Each has its own idempotency key. A hash chain, as for a payroll, would make an exit depend on
//! which earlier rows have settled.

use tovana_protocol::base::OutputKey;
use tovana_protocol::{Action, Address, Amount, Digest, PaymentIdentity, Withdrawal};

use super::{IdempotencyKey, PaymentLabel};
use crate::api::batch::MAX_BATCH_OPERATIONS;
use crate::{Client, ClientError};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WithdrawalRow {
    pub destination: OutputKey,
    pub amount: Amount,
    pub label: PaymentLabel,
}

impl WithdrawalRow {
    /// Returns a key that depends on the destinations and amounts of `rows`, but not on their order.
    pub fn hash_rows(rows: &[Self]) -> IdempotencyKey {
        let mut terms: Vec<_> = rows.iter().map(|row| (row.destination, row.amount)).collect();
        terms.sort_unstable();
        IdempotencyKey(Digest::ZERO).derive_child(terms)
    }

    /// Returns `None` unless `action` is a withdrawal.
    pub fn from_action(action: &Action) -> Option<Self> {
        let &Withdrawal { destination, amount, .. } = action.get_withdrawal()?;
        Some(Self { destination, amount, label: PaymentLabel::from_action(action) })
    }

    /// Returns the digest in the record of `key` once this row is withdrawn under it. `limit` is the
    /// largest amount of one part.
    pub(super) fn hash_terms(&self, key: IdempotencyKey, limit: Amount) -> Digest {
        let count = self.amount.0.div_ceil(limit.0);
        let part = if count > 1 { &self.build_part(0, count) } else { self };
        let identity = PaymentIdentity::from_key(key.0);
        identity.hash_withdrawal(part.destination, part.amount, &part.label.reference)
    }

    /// The reference names the part, so the same key with more or fewer parts is an error.
    fn build_part(&self, index: u64, count: u64) -> Self {
        let PaymentLabel { reference, key } = &self.label;
        let label = PaymentLabel {
            reference: format!("{reference} ({}/{count})", index + 1).trim_start().to_owned(),
            key: key.map(|key| if index == 0 { key } else { key.derive_child(index) }),
        };
        let amount = Amount(self.amount.0 / count + u64::from(index < self.amount.0 % count));
        Self { destination: self.destination, amount, label }
    }
}

impl Client {
    /// Splits each row above the ledger's limit into equal parts, and checks the labels.
    pub fn split_withdrawals(
        &self,
        rows: &[WithdrawalRow],
    ) -> Result<Vec<WithdrawalRow>, ClientError> {
        let parts = split_rows(rows, self.get_withdrawal_limit())?;
        parts.iter().try_for_each(|part| self.check_label(&part.label)).map(|()| parts)
    }

    /// Returns the sorted parts of `rows`, without keys. They are the same for a request and for its
    /// withdrawals, even if those were signed under era 1, which splits nothing.
    pub fn list_withdrawal_terms(&self, rows: &[WithdrawalRow]) -> Vec<WithdrawalRow> {
        let parts = split_rows(rows, self.get_withdrawal_limit());
        let mut terms = parts.unwrap_or_else(|_| rows.to_vec());
        terms.iter_mut().for_each(|part| part.label.key = None);
        terms.sort_unstable();
        terms
    }

    pub(super) fn get_withdrawal_limit(&self) -> Amount {
        self.get_rules().get_max_withdrawal_amount(self.get_parameters())
    }

    /// Returns what one withdrawal is debited on top of its amount.
    pub fn compute_withdrawal_fee(&self, payer_fee: Amount, label: &PaymentLabel) -> Amount {
        payer_fee.saturating_add(self.compute_fee(0, label.key.iter().len()))
    }

    /// Returns the amount that withdraws all of `balance`, at `fee` for each part.
    pub fn compute_withdrawable_amount(&self, balance: Amount, fee: Amount) -> Amount {
        let limit = self.get_withdrawal_limit();
        let part_debit = limit.saturating_add(fee).0;
        Amount(balance.0 / part_debit * limit.0 + (balance.0 % part_debit).saturating_sub(fee.0))
    }

    /// Returns the nonce of the withdrawal that has used the key of `row`. Fails if its terms differ.
    pub async fn find_keyed_withdrawal(
        &self,
        sender: Address,
        row: &WithdrawalRow,
    ) -> Result<Option<u64>, ClientError> {
        let Some(key) = row.label.key else { return Ok(None) };
        let digest = row.hash_terms(key, self.get_withdrawal_limit());
        match self.read_payment_record(sender, key).await? {
            Some(record) if record.chain_digest != digest => {
                Err(ClientError::KeyReused { nonce: record.nonce })
            }
            record => Ok(record.map(|record| record.nonce)),
        }
    }
}

fn split_rows(rows: &[WithdrawalRow], limit: Amount) -> Result<Vec<WithdrawalRow>, ClientError> {
    let count_parts = |row: &WithdrawalRow| row.amount.0.div_ceil(limit.0);
    let count = rows.iter().map(count_parts).fold(0, u64::saturating_add);
    if count > MAX_BATCH_OPERATIONS as u64 {
        return Err(ClientError::TooManyWithdrawals { count, limit });
    }
    let split_row = |row: &WithdrawalRow| match count_parts(row) {
        0 | 1 => vec![row.clone()],
        count => (0..count).map(|index| row.build_part(index, count)).collect(),
    };
    Ok(rows.iter().flat_map(split_row).collect())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::wallet::withdrawal_keys::{SlotGroup, match_slots};

    fn plan_rows(amounts: &[u64]) -> Result<BTreeSet<WithdrawalRow>, ClientError> {
        let build_row = |&amount| WithdrawalRow {
            destination: OutputKey([1; 32]),
            amount: Amount(amount),
            label: PaymentLabel::default(),
        };
        let mut rows: Vec<_> = amounts.iter().map(build_row).collect();
        let key = IdempotencyKey::from_text("may")?;
        let hash_terms = |row: &WithdrawalRow| row.hash_terms(key, Amount(10));
        rows.sort_by_key(hash_terms);
        for rows in rows.chunk_by_mut(|left, right| hash_terms(left) == hash_terms(right)) {
            let group = SlotGroup::Terms(hash_terms(&rows[0]));
            let build_slot = |index| (key.derive_row_key(group, index), None);
            let slots: Vec<_> = (0..rows.len()).map(build_slot).collect();
            match_slots(rows.iter_mut().collect(), &slots, Amount(10));
        }
        split_rows(&rows, Amount(10)).map(BTreeSet::from_iter)
    }

    #[test]
    fn parts_fit_the_limit_sum_to_the_amounts_and_keep_distinct_keys_in_any_order() {
        for amount in 1..50 {
            let parts = plan_rows(&[amount, 20, 20]).unwrap();
            assert_eq!(parts, plan_rows(&[20, amount, 20]).unwrap());
            assert!(parts.iter().all(|part| (1..=10).contains(&part.amount.0)));
            assert_eq!(parts.iter().map(|part| part.amount.0).sum::<u64>(), amount + 40);
            assert_eq!(
                BTreeSet::from_iter(parts.iter().map(|part| part.label.key)).len(),
                parts.len()
            );
        }
        let parts = Vec::from_iter(plan_rows(&[5, 25]).unwrap());
        assert_eq!(IdempotencyKey::from_text("may").unwrap().list_row_keys(&parts).len(), 4);
        assert!(matches!(plan_rows(&[u64::MAX]), Err(ClientError::TooManyWithdrawals { .. })));
    }
}
