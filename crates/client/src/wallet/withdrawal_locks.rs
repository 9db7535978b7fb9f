//! The locks of [`PaymentIdentity::Locked`], with which the ledger decides between two commands
//! that could not see each other's withdrawals.
//!
//! A batch with a key from the user locks that key. The first version of the batch to execute
//! becomes the owner, and a later one names that owner only after it has read what is paid. A file
//! without such a key locks each row's destination and amount.
//!
//! [`PaymentIdentity::Locked`]: tovana_protocol::PaymentIdentity::Locked

use std::collections::HashMap;

use futures::future::ready;
use futures::{StreamExt as _, TryStreamExt as _, stream};
use serde::{Deserialize, Serialize};
use tovana_protocol::base::OutputKey;
use tovana_protocol::{Action, Address, Amount, Digest, PaymentIdentity};

use super::{IdempotencyKey, PendingWithdrawal, WithdrawalRow};
use crate::api::PaymentRecord;
use crate::{Client, ClientError};

const CONCURRENT_READ_COUNT: usize = 16;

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

impl WithdrawalLocks {
    /// `record` is that of `key`. A lock would overwrite the nonce in a payment's record.
    pub(super) fn for_batch(
        key: IdempotencyKey,
        record: Option<PaymentRecord>,
        rows: &[WithdrawalRow],
    ) -> Self {
        let mut terms = Vec::from_iter(rows.iter().map(|it| (get_terms(it), &it.label.reference)));
        terms.sort_unstable();
        let owner = match record {
            None => Some(key.derive_child(terms).mark_as_generated().0),
            Some(record) => is_batch_lock(&record).then_some(record.chain_digest),
        };
        Self { batch: owner.map(|owner| KeyLock { key, owner }), ..Self::default() }
    }

    pub fn assign_locks(mut self, withdrawals: &mut [PendingWithdrawal]) {
        for pending in withdrawals {
            let key = self.rows.get_mut(&get_terms(&pending.get_row())).and_then(Vec::pop);
            let row_lock = key.zip(pending.label.key).map(|(key, it)| KeyLock { key, owner: it.0 });
            pending.lock = self.batch.or(row_lock);
        }
    }
}

impl Client {
    /// Selects locks for the `parts` of a file that has no key from the user. Search the history
    /// afterwards: an equal row of another such file is then either found, or has the same lock.
    pub async fn select_row_locks(
        &self,
        sender: Address,
        parts: &[WithdrawalRow],
    ) -> Result<WithdrawalLocks, ClientError> {
        let mut counts = HashMap::<_, usize>::new();
        for part in parts.iter().filter(|_| self.has_payment_identities()) {
            *counts.entry(get_terms(part)).or_default() += 1;
        }
        let reads = counts.into_iter().map(|(terms, count)| async move {
            Ok((terms, self.list_unused_locks(sender, terms, count).await?))
        });
        let rows = stream::iter(reads).buffer_unordered(CONCURRENT_READ_COUNT).try_collect();
        rows.await.map(|rows| WithdrawalLocks { batch: None, rows })
    }

    async fn list_unused_locks(
        &self,
        sender: Address,
        terms: Terms,
        count: usize,
    ) -> Result<Vec<IdempotencyKey>, ClientError> {
        let read_key = |index: u32| async move {
            let key = IdempotencyKey(Digest::ZERO).derive_child(("row lock", terms, index));
            self.read_payment_record(sender, key).await.map(|it| it.is_none().then_some(key))
        };
        let keys = stream::iter(0..).map(read_key).buffered(count.min(CONCURRENT_READ_COUNT));
        let keys = keys.try_filter_map(|key| ready(Ok(key))).take(count);
        Ok(keys.try_collect::<Vec<_>>().await?.into_iter().rev().collect())
    }
}

fn get_terms(row: &WithdrawalRow) -> Terms {
    (row.destination, row.amount)
}
