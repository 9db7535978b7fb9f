//! The locks of [`PaymentIdentity::Locked`], with which the ledger decides between two commands
//! that could not see each other's withdrawals.
//!
//! Each version of a batch with a key from the user takes that key's next unused lock, after it has
//! read what the earlier versions paid. Any other withdrawal takes the next unused lock of its
//! destination and amount.
//!
//! [`PaymentIdentity::Locked`]: tovana_protocol::PaymentIdentity::Locked

use std::collections::{BTreeMap, HashMap, HashSet};

use futures::future::{ready, try_join_all};
use futures::{StreamExt as _, TryStreamExt as _, stream};
use serde::{Deserialize, Serialize};
use tovana_protocol::base::OutputKey;
use tovana_protocol::{Action, Address, Amount, Digest, PaymentIdentity};

use super::{IdempotencyKey, PendingWithdrawal, WithdrawalRow};
use crate::api::{PaymentRecord, route};
use crate::{Client, ClientError, NodeClient};

const CONCURRENT_READ_COUNT: usize = 16;
/// A forced exit can take a lock before the earlier ones settle, so only this many unused ones in a row end the search.
const LOCK_SEARCH_DISTANCE: usize = 16;

type Terms = (OutputKey, Amount);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyLock {
    pub key: IdempotencyKey,
    pub owner: Digest,
}

/// The locks for the rows of one command.
#[derive(Default)]
pub struct WithdrawalLocks {
    batch: Option<KeyLock>,
    /// Unused keys, last first.
    rows: HashMap<Terms, Vec<IdempotencyKey>>,
}

impl KeyLock {
    pub(super) fn from_action(action: &Action) -> Option<Self> {
        let Action::Pay(payment) = action else { return None };
        let PaymentIdentity::Locked { lock, owner, .. } = payment.identity else { return None };
        Some(Self { key: IdempotencyKey(lock), owner })
    }
}

/// Whether `record` is the lock of a batch, and not that of a payment under the key itself.
pub(super) fn is_batch_lock(record: &PaymentRecord) -> bool {
    IdempotencyKey(record.chain_digest).is_generated()
}

impl IdempotencyKey {
    /// Returns the owner with which a version that has `parts`, paid ones included, takes this lock.
    pub(super) fn derive_batch_owner(self, parts: &[WithdrawalRow]) -> Digest {
        let mut terms = Vec::from_iter(parts.iter().map(|it| (get_terms(it), &it.label.reference)));
        terms.sort_unstable();
        self.derive_child(terms).mark_as_generated().0
    }

    pub(super) fn derive_batch_lock(self, index: usize) -> Self {
        if index == 0 { self } else { self.derive_child(("version", index as u64)) }
    }
}

impl WithdrawalLocks {
    pub(super) fn for_batch(key: IdempotencyKey, parts: &[WithdrawalRow]) -> Self {
        let owner = key.derive_batch_owner(parts);
        Self { batch: Some(KeyLock { key, owner }), ..Self::default() }
    }

    /// Whether the rows have the first locks of their terms. The ledger then refuses a repeat, even if
    /// the nodes have hidden the earlier withdrawal.
    pub fn has_first_row_locks(&self) -> bool {
        self.rows.iter().all(|(&terms, keys)| {
            keys.iter().rev().zip(0..).all(|(key, index)| *key == derive_row_lock(terms, index))
        })
    }

    pub fn assign_locks(mut self, withdrawals: &mut [PendingWithdrawal]) {
        for pending in withdrawals {
            let key = self.rows.get_mut(&get_terms(&pending.get_row())).and_then(Vec::pop);
            let build_lock = |key: IdempotencyKey| {
                let connector = pending.withdrawal.connector.outpoint;
                KeyLock { key, owner: pending.label.key.unwrap_or(key.derive_child(connector)).0 }
            };
            pending.lock = self.batch.or(key.map(build_lock));
        }
    }
}

impl Client {
    /// Selects locks for the `parts` of a command that has no key from the user. Search the history
    /// afterwards: an equal row of another such command is then either found, or has the same lock.
    /// `concurrent` are unfinished withdrawals that the caller knows to be other payments.
    pub async fn select_row_locks(
        &self,
        sender: Address,
        parts: &[WithdrawalRow],
        concurrent: &[PendingWithdrawal],
    ) -> Result<WithdrawalLocks, ClientError> {
        let reserved = &concurrent.iter().filter_map(|it| Some(it.lock?.key)).collect();
        let mut counts = HashMap::<_, usize>::new();
        for part in parts.iter().filter(|_| self.has_payment_identities()) {
            *counts.entry(get_terms(part)).or_default() += 1;
        }
        let reads = counts.into_iter().map(|(terms, count)| async move {
            Ok((terms, self.list_unused_locks(sender, terms, count, reserved).await?))
        });
        let rows = stream::iter(reads).buffer_unordered(CONCURRENT_READ_COUNT).try_collect();
        rows.await.map(|rows| WithdrawalLocks { batch: None, rows })
    }

    /// Returns the records of the used locks of the batch with `key`, by index.
    pub(super) async fn read_batch_locks(
        &self,
        sender: Address,
        key: IdempotencyKey,
    ) -> Result<BTreeMap<usize, PaymentRecord>, ClientError> {
        let (mut records, mut indexes) = (BTreeMap::new(), 0..LOCK_SEARCH_DISTANCE);
        while !indexes.is_empty() {
            let read_lock = |index| self.read_payment_record(sender, key.derive_batch_lock(index));
            let found = try_join_all(indexes.clone().map(read_lock)).await?;
            records.extend(indexes.clone().zip(found).filter_map(|(index, it)| Some((index, it?))));
            let next_index = records.last_key_value().map_or(0, |(index, _)| index + 1);
            indexes = indexes.end..next_index + LOCK_SEARCH_DISTANCE;
        }
        Ok(records)
    }

    async fn list_unused_locks(
        &self,
        sender: Address,
        terms: Terms,
        count: usize,
        reserved: &HashSet<IdempotencyKey>,
    ) -> Result<Vec<IdempotencyKey>, ClientError> {
        let is_used = |index| self.is_lock_used(sender, derive_row_lock(terms, index));
        let first_index = find_unused_index(is_used).await?;
        let read_key = |index| async move {
            let key = derive_row_lock(terms, index);
            let is_taken =
                reserved.contains(&key) || (index > first_index && is_used(index).await?);
            Ok::<_, ClientError>((!is_taken).then_some(key))
        };
        let keys = stream::iter(first_index..=u32::MAX).map(read_key);
        let keys = keys.buffered(count.min(CONCURRENT_READ_COUNT));
        let keys = keys.try_filter_map(|key| ready(Ok(key))).take(count);
        Ok(keys.try_collect::<Vec<_>>().await?.into_iter().rev().collect())
    }

    /// An exit must not wait for the watchers' agreement. Taking a used lock for an unused one pays
    /// nothing twice, so one watcher's word is enough for that answer.
    async fn is_lock_used(
        &self,
        sender: Address,
        key: IdempotencyKey,
    ) -> Result<bool, ClientError> {
        let ask = |node: NodeClient| async move {
            Ok(node.call(&route::GET_PAYMENT_RECORD, &[&sender, &key.0], &()).await?.is_some())
        };
        let answers = if self.trusts_quorum { Vec::new() } else { self.ask_watchers(ask).await? };
        if answers.is_empty() {
            return Ok(self.read_payment_record(sender, key).await?.is_some());
        }
        if answers.contains(&true) && answers.contains(&false) {
            tracing::warn!(
                "the watchers disagree on an earlier equal withdrawal; if this exit is not paid, \
                 exit another amount"
            );
        }
        Ok(!answers.contains(&false))
    }
}

/// Returns 0 if it is unused, or else an unused index that follows a used one. An account can make
/// thousands of equal withdrawals, so this is an exponential search.
async fn find_unused_index<Answer: Future<Output = Result<bool, ClientError>>>(
    is_used: impl Fn(u32) -> Answer,
) -> Result<u32, ClientError> {
    let (mut start, mut end) = (0, 0);
    while end < u32::MAX && is_used(end).await? {
        (start, end) = (end + 1, 2 * end + 1);
    }
    while start < end {
        let middle = start.midpoint(end);
        (start, end) = if is_used(middle).await? { (middle + 1, end) } else { (start, middle) };
    }
    Ok(end)
}

fn derive_row_lock(terms: Terms, index: u32) -> IdempotencyKey {
    IdempotencyKey(Digest::ZERO).derive_child(("row lock", terms, index))
}

fn get_terms(row: &WithdrawalRow) -> Terms {
    (row.destination, row.amount)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn first_unused_lock_takes_a_logarithmic_number_of_reads() {
        for used_count in (0..70).chain([100_000, u32::MAX]) {
            let read_count = Cell::new(0);
            let is_used = |index| {
                read_count.set(read_count.get() + 1);
                ready(Ok(index < used_count))
            };
            assert_eq!(find_unused_index(is_used).await.unwrap(), used_count);
            assert!(read_count.get() <= 2 * used_count.max(1).ilog2() + 2);
        }
    }
}
