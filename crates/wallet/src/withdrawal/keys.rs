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

fn derive_rows(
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
        terms.check_reference().map(|()| Row { identity, ..Row::new(terms) })
    };
    parts.into_iter().map(build_row).collect()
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

fn derive_child(key: IdempotencyKey, path: impl BorshSerialize) -> IdempotencyKey {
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

pub(super) fn get_destination(terms: &Terms) -> OutputKey {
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
pub(super) fn read_row(action: &Action) -> Option<Row> {
    let (withdrawal, reference) = (action.get_withdrawal()?, action.get_reference().to_owned());
    let terms =
        Terms { payee: Payee::Base(withdrawal.destination), amount: withdrawal.amount, reference };
    let identity = if let Action::Pay(payment) = action { Some(payment.identity) } else { None };
    Some(Row { identity, ..Row::new(terms) })
}
