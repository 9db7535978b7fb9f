//! The idempotency keys of a batch of withdrawals.
//!
//! A batch's key gives each group of rows a sequence of keys, its *slots*. A row whose terms are in the
//! record of a slot keeps that slot, and the other rows take unused ones. So adding, removing or
//! sorting rows never gives a withdrawn row a second key.

use std::collections::{HashMap, HashSet};

use futures::{StreamExt as _, TryStreamExt as _, stream};
use tovana_protocol::base::OutputKey;
use tovana_protocol::{Address, Amount, Digest};

use super::keyed_payroll::is_marker;
use super::withdrawal_locks::is_batch_lock;
use super::{IdempotencyKey, WithdrawalLocks, WithdrawalRow};
use crate::api::{PaymentRecord, WithdrawalState};
use crate::{Client, ClientError};

const CONCURRENT_READ_COUNT: usize = 16;
/// [`IdempotencyKey::list_row_keys`] allows for this many slots of a group that it cannot see.
const MAX_UNSEEN_SLOTS: usize = 64;

type Slot = (IdempotencyKey, Option<PaymentRecord>);

/// The rows that share a sequence of slots.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum SlotGroup {
    /// Under a generated key, where a row's lock covers its terms.
    Destination(OutputKey),
    /// Under the user's key. An unexecuted row then has the same slot in every version of the batch.
    Terms(Digest),
}

impl IdempotencyKey {
    /// Returns the key of the batch that begins at `nonce`, for a caller that has no name for it.
    pub fn from_first_nonce(nonce: u64) -> Self {
        Self(Digest::ZERO).derive_child(("first nonce", nonce))
    }

    pub(super) fn derive_row_key(self, group: SlotGroup, index: usize) -> Self {
        match group {
            SlotGroup::Destination(destination) => self.derive_child((destination, index as u32)),
            SlotGroup::Terms(digest) => self.derive_child(("terms", digest, index as u32)),
        }
    }

    /// Returns the keys of those withdrawals in `rows` that belong to the batch with this user's key.
    pub fn list_row_keys(self, rows: &[WithdrawalRow]) -> HashSet<Self> {
        let mut counts = HashMap::new();
        for row in rows.iter().filter(|row| row.label.key.is_some()) {
            let group = SlotGroup::Terms(row.hash_terms(self, Amount(u64::MAX)));
            *counts.entry(group).or_insert(MAX_UNSEEN_SLOTS) += 1;
        }
        let used: HashSet<_> = rows.iter().filter_map(|row| row.label.key).collect();
        let list_slots =
            |(group, count)| (0..count).map(move |index| self.derive_row_key(group, index));
        let slots = counts.into_iter().flat_map(list_slots).chain([self]);
        let list_parts = |slot: Self| {
            let later_parts = (1u64..).map(move |index| slot.derive_child(index));
            std::iter::once(slot).chain(later_parts).take_while(|key| used.contains(key))
        };
        slots.flat_map(list_parts).collect()
    }
}

impl Client {
    /// Gives each of `rows`, which are not split yet, its key under the user's `key`, and returns
    /// their locks. Fails if a row is new while a withdrawal under `key` equals no row, because the
    /// new row may be its corrected version. A single withdrawal is a batch of one row.
    pub async fn assign_withdrawal_keys(
        &self,
        sender: Address,
        key: IdempotencyKey,
        rows: &mut [WithdrawalRow],
    ) -> Result<WithdrawalLocks, ClientError> {
        let limit = self.get_withdrawal_limit();
        let get_group = |row: &WithdrawalRow| SlotGroup::Terms(row.hash_terms(key, limit));
        match self.assign_grouped_slots(sender, key, rows, get_group).await? {
            true => self.select_batch_lock(sender, key, &self.split_withdrawals(rows)?).await,
            false => Ok(WithdrawalLocks::default()),
        }
    }

    /// Returns the lock for a new version of the batch with the user's `key`. Fails unless `parts`,
    /// which have their keys, include every withdrawal of the earlier versions.
    pub async fn select_batch_lock(
        &self,
        sender: Address,
        key: IdempotencyKey,
        parts: &[WithdrawalRow],
    ) -> Result<WithdrawalLocks, ClientError> {
        // In this order, a version that executes in between is either found, or has the same lock.
        let records = self.read_batch_locks(sender, key).await?;
        if let Some((&index, &last)) = records.iter().max_by_key(|(_, record)| record.height) {
            let executed = self.check_executed_rows(sender, key, parts, last.nonce).await?;
            // Nothing shows a version's unexecuted rows, and a new row may be a correction of one.
            let is_last_version = |rows: &[_]| {
                key.derive_batch_lock(index).derive_batch_owner(rows) == last.chain_digest
            };
            let deadline =
                last.height.add_blocks(self.get_parameters().inclusion_timeout.saturating_mul(3));
            if is_batch_lock(&last)
                && !is_last_version(parts)
                && !is_last_version(&executed[0])
                && !is_last_version(&executed.concat())
                && self.get_base_tip().await? < deadline
            {
                return Err(ClientError::UnfinishedVersion { nonce: last.nonce, deadline });
            }
        }
        let index = (0..).take_while(|index| records.contains_key(index)).count();
        Ok(WithdrawalLocks::for_batch(key.derive_batch_lock(index), parts))
    }

    /// Lists the withdrawals under `key`: those of `parts`, and the refunded others. Fails if there is any
    /// further one, or if one of `parts` has no record. `last_nonce` is known to be under `key`.
    async fn check_executed_rows(
        &self,
        sender: Address,
        key: IdempotencyKey,
        parts: &[WithdrawalRow],
        last_nonce: u64,
    ) -> Result<[Vec<WithdrawalRow>; 2], ClientError> {
        // No record lists a batch's rows, or says when it began.
        let mut executed = self.list_logged_withdrawals(sender, 0, 0).await?;
        executed.extend(self.list_force_imported_exits(sender, 0).await?);
        executed.extend(self.list_signed_exits(sender, 0, 0).await?);
        let (nonces, rows): (Vec<_>, Vec<_>) = executed
            .iter()
            .filter_map(|(&nonce, it)| Some((nonce, WithdrawalRow::from_action(&it.action)?)))
            .unzip();
        let own_keys: HashSet<_> = parts.iter().filter_map(|part| part.label.key).collect();
        let (batch_keys, mut batch_rows, mut refunded_rows) =
            (key.list_row_keys(&rows), Vec::new(), Vec::new());
        let reads = Vec::from_iter(parts.iter().map(|it| self.find_keyed_withdrawal(sender, it)));
        let recorded_nonces: HashSet<_> =
            stream::iter(reads).buffer_unordered(CONCURRENT_READ_COUNT).try_collect().await?;
        for (nonce, row) in nonces.into_iter().zip(rows) {
            let Some(key) = row.label.key else { continue };
            if own_keys.contains(&key) {
                if !recorded_nonces.contains(&Some(nonce)) {
                    return Err(ClientError::MissingRecord { nonce });
                }
                batch_rows.push(row);
            } else if batch_keys.contains(&key) {
                self.require_refund(sender, nonce).await?;
                refunded_rows.push(row);
            }
        }
        // The statement may be behind the record.
        if !executed.contains_key(&last_nonce) && !recorded_nonces.contains(&Some(last_nonce)) {
            self.require_refund(sender, last_nonce).await?;
        }
        Ok([batch_rows, refunded_rows])
    }

    /// Like [`Self::assign_withdrawal_keys`], for a generated `key`. It ignores what that has paid to
    /// other destinations. The rows need the locks of [`Self::select_row_locks`].
    pub async fn assign_slots(
        &self,
        sender: Address,
        key: IdempotencyKey,
        rows: &mut [WithdrawalRow],
    ) -> Result<(), ClientError> {
        let get_group = |row: &WithdrawalRow| SlotGroup::Destination(row.destination);
        self.assign_grouped_slots(sender, key, rows, get_group).await.map(drop)
    }

    /// Returns whether any row is new.
    async fn assign_grouped_slots(
        &self,
        sender: Address,
        key: IdempotencyKey,
        rows: &mut [WithdrawalRow],
        get_group: impl Fn(&WithdrawalRow) -> SlotGroup,
    ) -> Result<bool, ClientError> {
        let limit = self.get_withdrawal_limit();
        // An older wallet's single withdrawal has the key itself.
        let mut single =
            self.read_payment_record(sender, key).await?.filter(|record| !is_batch_lock(record));
        let mut groups = HashMap::<_, Vec<_>>::new();
        for row in rows {
            match single.take_if(|record| record.chain_digest == row.hash_terms(key, limit)) {
                Some(_) => row.label.key = Some(key),
                None => groups.entry(get_group(row)).or_default().push(row),
            }
        }
        let (groups, mut reads) = (Vec::from_iter(groups), Vec::new());
        for (group, rows) in &groups {
            for index in 0..=rows.len() {
                reads.push(self.read_slot(sender, key.derive_row_key(*group, index)));
            }
        }
        let slots: Vec<_> =
            stream::iter(reads).buffered(CONCURRENT_READ_COUNT).try_collect().await?;
        let (mut unread_slots, mut has_new_row) = (slots.into_iter(), false);
        for (group, rows) in groups {
            let mut slots: Vec<_> = unread_slots.by_ref().take(rows.len() + 1).collect();
            while slots.last().is_some_and(|(_, record)| record.is_some())
                || slots.iter().filter(|(_, record)| record.is_none()).count() < rows.len()
            {
                let slot = key.derive_row_key(group, slots.len());
                slots.push(self.read_slot(sender, slot).await?);
            }
            slots.retain(|(key, record)| record.is_none_or(|it| !is_marker(sender, *key, &it)));
            if let Some(omitted) = match_slots(rows, &slots, limit) {
                has_new_row = true;
                for record in omitted.into_iter().chain(single.take()) {
                    self.require_refund(sender, record.nonce).await?;
                }
            }
        }
        Ok(has_new_row)
    }

    async fn read_slot(&self, sender: Address, key: IdempotencyKey) -> Result<Slot, ClientError> {
        Ok((key, self.read_payment_record(sender, key).await?))
    }

    /// A batch may omit a row that was refunded, and no other that was withdrawn.
    async fn require_refund(&self, sender: Address, nonce: u64) -> Result<(), ClientError> {
        match self.get_withdrawal_state(sender, nonce).await {
            Ok(WithdrawalState::Refunded) => Ok(()),
            Err(error) if error.is_transient() => Err(error),
            _ => Err(ClientError::KeyReused { nonce }),
        }
    }
}

/// Gives each of one group's `rows` one of its `slots`, of which enough are unused. If any row
/// is new, returns the records that equal no row.
pub(super) fn match_slots(
    mut rows: Vec<&mut WithdrawalRow>,
    slots: &[Slot],
    limit: Amount,
) -> Option<Vec<PaymentRecord>> {
    // Devices with the same rows must select the same slots, whatever their order.
    rows.iter_mut().for_each(|row| row.label.key = None);
    rows.sort_unstable();
    let (mut unused_keys, mut omitted) = (Vec::new(), Vec::new());
    for &(key, record) in slots {
        let Some(record) = record else {
            unused_keys.push(key);
            continue;
        };
        match rows.iter().position(|row| row.hash_terms(key, limit) == record.chain_digest) {
            Some(index) => rows.remove(index).label.key = Some(key),
            None => omitted.push(record),
        }
    }
    rows.iter_mut().zip(unused_keys).for_each(|(row, key)| row.label.key = Some(key));
    (!rows.is_empty()).then_some(omitted)
}

#[cfg(test)]
mod tests {
    use tovana_protocol::BaseHeight;

    use super::*;
    use crate::PaymentLabel;

    const DESTINATION: OutputKey = OutputKey([1; 32]);
    const LIMIT: Amount = Amount(10);

    fn build_row(amount: u64) -> WithdrawalRow {
        let label = PaymentLabel::default();
        WithdrawalRow { destination: DESTINATION, amount: Amount(amount), label }
    }

    /// Returns each row's slot index, and the nonces of the omitted records. `withdrawn` has the
    /// amount of each slot, or 0 if it is unused.
    fn assign_amounts(amounts: &[u64], withdrawn: [u64; 4]) -> (Vec<usize>, Option<Vec<u64>>) {
        let batch_key = IdempotencyKey::from_text("may").unwrap();
        let build_slot = |(index, amount)| {
            let key = batch_key.derive_row_key(SlotGroup::Destination(DESTINATION), index);
            let (chain_digest, height) = (build_row(amount).hash_terms(key, LIMIT), BaseHeight(0));
            (
                key,
                (amount > 0).then_some(PaymentRecord { nonce: index as u64, chain_digest, height }),
            )
        };
        let slots: Vec<_> = withdrawn.into_iter().enumerate().map(build_slot).collect();
        let mut rows: Vec<_> = amounts.iter().copied().map(build_row).collect();
        let omitted = match_slots(rows.iter_mut().collect(), &slots, LIMIT);
        let find_index =
            |row: &WithdrawalRow| slots.iter().position(|it| Some(it.0) == row.label.key).unwrap();
        let list_nonces = |records: Vec<PaymentRecord>| records.iter().map(|it| it.nonce).collect();
        (rows.iter().map(find_index).collect(), omitted.map(list_nonces))
    }

    #[test]
    fn withdrawn_row_keeps_its_key_when_other_rows_change() {
        assert_eq!(assign_amounts(&[5, 3], [0; 4]), (vec![1, 0], Some(vec![])));
        assert_eq!(assign_amounts(&[5], [3, 5, 0, 0]), (vec![1], None));
        assert_eq!(assign_amounts(&[5], [0, 5, 0, 0]), (vec![1], None));
        assert_eq!(assign_amounts(&[25, 3], [25, 0, 0, 0]), (vec![0, 1], Some(vec![])));
        assert_eq!(assign_amounts(&[5, 5], [0, 5, 0, 0]), (vec![1, 0], Some(vec![])));
        assert_eq!(assign_amounts(&[6], [5, 0, 0, 0]), (vec![1], Some(vec![0])));
    }
}
