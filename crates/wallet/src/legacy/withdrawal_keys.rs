//! The withdrawals that earlier releases made under a user's key, and whose identities differ from ours.
//!
//! `2ed60bf` derived the key of a file's row from its destination, and took no lock. `c4f46e39` gave
//! each later version of a file a lock of its own. Both stored only digests, so their imported work has
//! a generated identifier, and only its rows show which key it belongs to.

use std::collections::HashSet;

use tovana_client::{ClientError, IdempotencyKey};
use tovana_protocol::{Amount, PaymentIdentity};

use super::KEYED_PREFIX;
use crate::call::{Call, run_concurrently};
use crate::withdrawal::{derive_child, get_destination, read_row};
use crate::{Error, Method, Payee, Record, Row, Signer, State, Store, Terms, Transport};

/// The most versions of one file of `c4f46e39` that are recognized.
const MAX_VERSION_COUNT: u64 = 64;
/// Bounds the search for paid rows. A page has up to 500 of the account's sent and received operations.
const MAX_PAGE_COUNT: usize = 8;

impl<S: Store, T: Transport, G: Signer> Call<'_, S, T, G> {
    /// Lists the unfinished imported withdrawals that an earlier release signed under the key `id`.
    pub(crate) async fn list_earlier_records(&self, id: &str) -> Result<Vec<Record>, Error> {
        let mut records = self.engine.store.list_unfinished().await?;
        let Ok(key) = IdempotencyKey::from_text(id) else { return Ok(Vec::new()) };
        records.retain(|record| {
            record.id.starts_with(KEYED_PREFIX)
                && record.id != id
                && !select_earlier_rows(key, record.rows.clone()).is_empty()
        });
        Ok(records)
    }

    /// Gives each row of the new `record` the key that `2ed60bf` derived for it, if the ledger or an
    /// imported withdrawal has that key. `rows` are those of the request, which are not split.
    pub(crate) async fn adopt_earlier_keys(
        &self,
        record: &mut Record,
        rows: &[Terms],
    ) -> Result<(), Error> {
        let key = IdempotencyKey::from_text(&record.id)?;
        let imported = self.list_earlier_records(&record.id).await?;
        let identities = imported.iter().flat_map(|it| &it.rows).filter_map(|row| row.identity);
        let identities = Vec::from_iter(identities);
        let keys = derive_destination_keys(key, rows, self.get_withdrawal_limit());
        let reads = run_concurrently(keys.iter().map(|&it| self.transport.read_key(it)).collect());
        for ((row, key), read) in record.rows.iter_mut().zip(&keys).zip(reads.await) {
            let identity = PaymentIdentity::from_key(key.0);
            if identities.contains(&identity) || read?.record.is_some() {
                row.identity = Some(identity);
            }
        }
        Ok(())
    }

    /// Lists the rows that `2ed60bf` has withdrawn under the key `id` in the account's recent operations.
    pub(crate) async fn list_earlier_paid_rows(&self, id: &str) -> Result<Vec<Row>, Error> {
        let (mut end, mut rows) = (self.transport.read_account(true).await?.nonce, Vec::new());
        for _ in 0..MAX_PAGE_COUNT {
            let Some(nonce) = end.checked_sub(1) else { break };
            let page = match self.transport.list_actions(nonce).await {
                Err(ClientError::UnknownAction { .. }) => vec![None],
                result => result?,
            };
            end = end.saturating_sub(page.len() as u64);
            rows.extend(page.iter().flatten().filter_map(|it| read_row(&it.signed.action)));
        }
        rows.retain(|row| matches!(row.identity, Some(PaymentIdentity::Key { .. })));
        Ok(select_earlier_rows(IdempotencyKey::from_text(id)?, rows.into_iter().rev().collect()))
    }
}

impl Record {
    /// Adds those of `rows`, which are withdrawals under the same key, that it lacks. It is then only
    /// fit for a report.
    pub(crate) fn add_earlier_rows(&mut self, mut rows: Vec<Row>) {
        let get_key = |row: &Row| Some(row.identity?.get_chain_link()?.0);
        let mut keys: HashSet<_> = self.rows.iter().filter_map(get_key).collect();
        rows.retain(|row| get_key(row).is_none_or(|key| keys.insert(key)));
        if !rows.is_empty() && self.rows.is_empty() {
            self.method = Method::Withdrawal { fee: Amount::ZERO, is_forced: false };
            // The marker on the key has ended no row of theirs.
            self.unlisted_state.take_if(|state| matches!(state, State::Failed(_)));
        }
        self.rows.extend(rows);
    }
}

/// Returns the key that `2ed60bf` gave each part of `rows`, in the order of the parts.
fn derive_destination_keys(
    key: IdempotencyKey,
    rows: &[Terms],
    limit: Amount,
) -> Vec<IdempotencyKey> {
    let mut sorted = Vec::from_iter(rows.iter().zip(0..));
    sorted.sort_by_key(|&(terms, _)| terms);
    let mut row_keys = vec![key; rows.len()];
    for group in sorted.chunk_by(|left, right| left.0.payee == right.0.payee) {
        for (&(terms, index), rank) in group.iter().zip(0_u32..) {
            row_keys[index] = derive_child(key, (get_destination(terms), rank));
        }
    }
    let list_parts = |(terms, row_key): (&Terms, IdempotencyKey)| {
        let later_parts =
            (1..terms.amount.0.div_ceil(limit.0)).map(move |it| derive_child(row_key, it));
        std::iter::once(row_key).chain(later_parts)
    };
    rows.iter().zip(row_keys).flat_map(list_parts).collect()
}

/// Returns those of `rows` that an earlier release has derived from `key`.
fn select_earlier_rows(key: IdempotencyKey, mut rows: Vec<Row>) -> Vec<Row> {
    rows.retain(|row| row.identity.is_some() && matches!(row.terms.payee, Payee::Base(_)));
    let used: HashSet<_> =
        rows.iter().filter_map(|row| Some(row.identity?.get_chain_link()?.0)).collect();
    let mut destinations = Vec::from_iter(rows.iter().map(|row| get_destination(&row.terms)));
    destinations.sort_unstable();
    let mut row_keys = vec![key];
    for group in destinations.chunk_by(PartialEq::eq) {
        row_keys.extend((0..group.len() as u32).map(|rank| derive_child(key, (group[0], rank))));
    }
    let list_parts = |row_key| {
        let later_parts = (1_u64..).map(move |index| derive_child(row_key, index));
        std::iter::once(row_key).chain(later_parts.take_while(|it| used.contains(&it.0)))
    };
    let versions = (1..MAX_VERSION_COUNT).map(|index| derive_child(key, ("version", index)));
    let own: HashSet<_> =
        row_keys.into_iter().flat_map(list_parts).chain(versions).map(|it| it.0).collect();
    rows.retain(|row| match row.identity {
        Some(PaymentIdentity::Locked { lock: key, .. } | PaymentIdentity::Key { key, .. }) => {
            own.contains(&key)
        }
        _ => false,
    });
    rows
}
