//! The keys and the lock of a withdrawal's rows. Released wallets derive the same ones for the first
//! version of a file, so a file that one of them has partly paid is not paid again.

use std::collections::HashMap;

use borsh::BorshSerialize;
use tovana_client::api::batch::MAX_BATCH_OPERATIONS;
use tovana_client::{ClientError, IdempotencyKey};
use tovana_protocol::base::OutputKey;
use tovana_protocol::{
    Action, Amount, Digest, Domain, Payment, PaymentIdentity, PaymentKind, Withdrawal,
};

use crate::call::Call;
use crate::request::check_reference;
use crate::{Payee, Row, Signer, Store, Terms, Transport};

impl<S: Store, T: Transport, G: Signer> Call<'_, S, T, G> {
    /// Splits each of `rows` above the ledger's limit into equal parts, and gives each part its key.
    pub(crate) fn split_withdrawals(
        &self,
        key: IdempotencyKey,
        rows: &[Terms],
    ) -> Result<Vec<Row>, ClientError> {
        derive_rows(key, rows, self.get_withdrawal_limit())
    }
}

pub(crate) fn derive_rows(
    key: IdempotencyKey,
    rows: &[Terms],
    limit: Amount,
) -> Result<Vec<Row>, ClientError> {
    let count_parts = |terms: &Terms| terms.amount.0.div_ceil(limit.0);
    let count = rows.iter().map(count_parts).fold(0, u64::saturating_add);
    if count > MAX_BATCH_OPERATIONS as u64 {
        return Err(ClientError::TooManyWithdrawals { count, limit });
    }
    let (mut parts, mut equal_counts) = (Vec::new(), HashMap::<_, u32>::new());
    for terms in rows {
        let count = count_parts(terms);
        // The key of a row depends on its terms, and not on its position in the file.
        let digest = hash_terms(key, &build_part(terms, 0, count));
        let equal_count = equal_counts.entry(digest).or_default();
        let row_key = derive_child(key, ("terms", digest, *equal_count));
        *equal_count += 1;
        for index in 0..count {
            let part_key = if index == 0 { row_key } else { derive_child(row_key, index) };
            parts.push((build_part(terms, index, count), part_key));
        }
    }
    let owner = derive_owner(key, parts.iter().map(|(terms, _)| terms));
    let build_row = |(terms, part_key): (Terms, IdempotencyKey)| {
        let identity = Some(PaymentIdentity::Locked { key: part_key.0, lock: key.0, owner });
        check_reference(&terms.reference).map(|()| Row { identity, ..Row::new(terms) })
    };
    parts.into_iter().map(build_row).collect()
}

/// Returns the amount of the withdrawal with the payee and the reference of `terms`, of which `parts`
/// are some. The parts differ by at most 1, and their lock's owner is a digest of all of them.
pub(crate) fn find_split_amount(terms: &Terms, parts: &[Row], limit: Amount) -> Option<Amount> {
    let part = parts.first()?;
    let PaymentIdentity::Locked { lock, .. } = part.identity? else { return None };
    let count: u64 = part.terms.reference.rsplit_once('/')?.1.strip_suffix(')')?.parse().ok()?;
    let middle =
        part.terms.amount.0.checked_mul(count).filter(|_| count <= MAX_BATCH_OPERATIONS as u64)?;
    (middle.saturating_sub(count)..middle.saturating_add(count)).map(Amount).find(|&amount| {
        let rows = derive_rows(IdempotencyKey(lock), &[Terms { amount, ..terms.clone() }], limit);
        rows.is_ok_and(|rows| rows.iter().any(|row| row.identity == part.identity))
    })
}

/// The reference names the part, so the same key with more or fewer parts is another payment.
fn build_part(terms: &Terms, index: u64, count: u64) -> Terms {
    if count == 1 {
        return terms.clone();
    }
    Terms {
        payee: terms.payee,
        amount: Amount(terms.amount.0 / count + u64::from(index < terms.amount.0 % count)),
        reference: format!("{} ({}/{count})", terms.reference, index + 1).trim_start().to_owned(),
    }
}

/// Returns the digest with which a file of `parts`, in any order, takes the lock `key`.
pub(super) fn derive_owner<'a>(
    key: IdempotencyKey,
    parts: impl Iterator<Item = &'a Terms>,
) -> Digest {
    let mut terms =
        Vec::from_iter(parts.map(|it| ((get_destination(it), it.amount), &it.reference)));
    terms.sort_unstable();
    derive_child(key, terms).mark_as_generated().0
}

pub(crate) fn derive_child(key: IdempotencyKey, path: impl BorshSerialize) -> IdempotencyKey {
    IdempotencyKey(Digest::hash_value(Domain::IdempotencyKey, &(1u8, key.0, path)))
}

/// Returns the digest in the record of `key` once a withdrawal with `terms` has executed under it.
pub(super) fn hash_terms(key: IdempotencyKey, terms: &Terms) -> Digest {
    PaymentIdentity::from_key(key.0).hash_withdrawal(
        get_destination(terms),
        terms.amount,
        &terms.reference,
    )
}

pub(crate) fn get_destination(terms: &Terms) -> OutputKey {
    let Payee::Base(destination) = terms.payee else {
        unreachable!("the payee of a withdrawal is a base key");
    };
    destination
}

/// An imported row may have only a lock, or neither.
pub(super) fn get_row_key(row: &Row) -> Option<IdempotencyKey> {
    Some(IdempotencyKey(row.identity?.get_chain_link()?.0))
}

/// Returns the key whose record stops `row` unless it has the digest, or is absent.
pub(super) fn get_lock(row: &Row) -> Option<(IdempotencyKey, Digest)> {
    match row.identity? {
        PaymentIdentity::Locked { lock, owner, .. } => Some((IdempotencyKey(lock), owner)),
        _ => get_row_key(row).map(|key| (key, hash_terms(key, &row.terms))),
    }
}

/// Whether the ledger executes only one attempt of `row`, so that it may have several.
pub(super) fn has_record(row: &Row) -> bool {
    get_row_key(row).is_some()
}

pub(super) fn build_action(row: &Row, withdrawal: &Withdrawal) -> Action {
    let (withdrawal, reference) = (Box::new(withdrawal.clone()), row.terms.reference.clone());
    match row.identity {
        Some(identity) => Action::Pay(
            Payment { identity, reference, kind: PaymentKind::Withdraw(withdrawal) }.into(),
        ),
        None => Action::Withdraw(withdrawal),
    }
}

/// Returns the open row that `action` withdraws.
pub(crate) fn read_row(action: &Action) -> Option<Row> {
    let (withdrawal, reference) = (action.get_withdrawal()?, action.get_reference().to_owned());
    let terms =
        Terms { payee: Payee::Base(withdrawal.destination), amount: withdrawal.amount, reference };
    let identity = if let Action::Pay(payment) = action { Some(payment.identity) } else { None };
    Some(Row { identity, ..Row::new(terms) })
}

#[cfg(test)]
mod tests {
    use tovana_keys::BaseKey;

    use super::*;

    /// The wallet of c4f46e39 derived the expected values.
    #[test]
    fn rows_have_the_keys_and_the_lock_of_released_wallets_in_any_order() {
        let (key, limit) = (IdempotencyKey::from_text("may").unwrap(), Amount(10_000_000_000));
        let payee = Payee::Base(BaseKey::from_secret(&[1; 32]).get_output_key());
        let build_terms = |(amount, reference): (u64, &str)| Terms {
            payee,
            amount: Amount(amount),
            reference: reference.to_owned(),
        };
        let mut rows = [(5, "a"), (5, "a"), (limit.0 + 1, "b")].map(build_terms);
        let owner =
            "00000000000000009e058e1cc1cb40ce9e91914aad712dcadac32a026db770e6".parse().unwrap();
        let expected = [
            (5, "a", "89b19c34ef623b28c74d7b1786f76e18de58e18a415e7f0d12238d74f565c38e"),
            (5, "a", "299f2d7cc07d6c6547ae4d0a89d9ea6aa88103ab8eb30664f9aee2b02991f89f"),
            (
                5_000_000_001,
                "b (1/2)",
                "4067d5defbb8d1096672f6d53945502095f15842cb0dba0dfe5f0b2fa83e33fc",
            ),
            (
                5_000_000_000,
                "b (2/2)",
                "f5d9a95e63217abb0e066f2876a3d2fb2f6e2af9e0847b3f556fef9a42abf55f",
            ),
        ];
        let expected = expected.map(|(amount, reference, row_key)| Row {
            identity: Some(PaymentIdentity::Locked {
                key: row_key.parse().unwrap(),
                lock: key.0,
                owner,
            }),
            ..Row::new(build_terms((amount, reference)))
        });
        assert_eq!(derive_rows(key, &rows, limit).unwrap(), expected);
        rows.reverse();
        let reordered = derive_rows(key, &rows, limit).unwrap();
        assert!(expected.iter().all(|row| reordered.contains(row)));
    }

    #[test]
    fn parts_fit_the_limit_and_sum_to_the_amount() {
        let (key, payee) =
            (IdempotencyKey::from_text("may").unwrap(), Payee::Base(OutputKey([1; 32])));
        let split_amount =
            |amount| derive_rows(key, &[Terms::new(payee, Amount(amount))], Amount(10));
        for amount in 1..50 {
            let amounts =
                Vec::from_iter(split_amount(amount).unwrap().iter().map(|row| row.terms.amount.0));
            assert!(amounts.iter().all(|part| (1..=10).contains(part)));
            assert_eq!(amounts.iter().sum::<u64>(), amount);
        }
        assert!(matches!(split_amount(u64::MAX), Err(ClientError::TooManyWithdrawals { .. })));
    }
}
