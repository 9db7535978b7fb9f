//! Follows the withdrawals that one command has signed, a *run*.
//!
//! In era 2, a signed withdrawal stays valid whatever takes its nonce. So before a run is resumed or
//! takes new nonces, it is compared with what other commands have withdrawn since.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};

use futures::{StreamExt as _, stream};
use serde::{Deserialize, Serialize};
use tovana_keys::format_base_address;
use tovana_protocol::Withdrawal;
use tovana_protocol::base::Txid;

use super::validity::Validity;
use super::withdrawal_history::ExecutedWithdrawals;
use super::{
    IdempotencyKey, KeyLock, PendingWithdrawal, Wallet, WithdrawalProgress, WithdrawalRow,
};
use crate::ClientError;
use crate::api::{ApiError, ErrorCode, WithdrawalState};
use crate::queries::MAX_TIME_DIFFERENCE_MS;

const CONCURRENT_READ_COUNT: usize = 16;

/// What tells a run's rows from equal withdrawals.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RunIdentity {
    /// Each command without a file or a key is a payment of its own.
    Command,
    /// Nothing does: a file without a key from the user, or any run of an older wallet.
    Unknown,
    Key(IdempotencyKey),
}

pub struct WithdrawalRun<'a> {
    /// In order of nonce.
    pub withdrawals: &'a [PendingWithdrawal],
    pub identity: RunIdentity,
    /// Whether an earlier command signed it.
    pub is_resumed: bool,
    /// The index and the error's `nonce` of each row that has ended in [`ClientError::Unrevoked`].
    pub dropped_rows: &'a [(usize, u64)],
    /// Whether the caller knows that a withdrawal outside the run replaces none of its rows.
    pub is_distinct: &'a (dyn Fn(&Withdrawal) -> bool + Sync),
}

pub enum RowOutcome {
    Followed(Result<Txid, ClientError>),
    /// Another command has withdrawn the row under the same idempotency key.
    Repeated {
        nonce: u64,
    },
    /// Another command has withdrawn what may be the row or its corrected version.
    Dropped(ClientError),
}

#[derive(Clone, Copy)]
pub(super) struct Repeat {
    /// The nonce of the other command's withdrawal.
    nonce: u64,
    /// Whether the keys show that both are one payment.
    is_certain: bool,
}

impl Wallet {
    /// Like [`Self::follow_withdrawals`], without the rows that another command has withdrawn or
    /// corrected. After an error, the run is unfinished.
    pub async fn follow_run(
        &self,
        run: &WithdrawalRun<'_>,
        mut on_progress: impl FnMut(u64, WithdrawalProgress) + Send,
    ) -> Result<Vec<RowOutcome>, ClientError> {
        let (mut outcomes, mut needs_check) =
            (HashMap::new(), run.is_resumed || !run.dropped_rows.is_empty());
        needs_check |= self.submit_keyed_exit(run).await;
        let mut results = loop {
            if needs_check {
                let (mut repeats, read_error) = match self.find_repeats(run).await {
                    Ok(repeats) => (repeats, None),
                    Err(error) => (HashMap::new(), Some(error)),
                };
                for &(index, nonce) in run.dropped_rows {
                    repeats.entry(index).or_insert(Repeat { nonce, is_certain: false });
                }
                self.end_repeats(run, repeats, &mut outcomes).await?;
                if let Some(error) = read_error {
                    self.suspend_open_rows(run, &error, &mut outcomes).await;
                }
            }
            let rows = run.withdrawals.iter().enumerate();
            let due_rows = rows.filter(|(index, _)| !outcomes.contains_key(index));
            let due_rows: Vec<_> = due_rows.map(|(_, pending)| pending.clone()).collect();
            let is_new = |index| !outcomes.contains_key(&index);
            let has_repeat = || async move {
                self.find_repeats(run).await.map_or(true, |repeats| repeats.into_keys().any(is_new))
            };
            match self.follow_withdrawals_unless(&due_rows, &mut on_progress, has_repeat).await {
                Some(results) => break results.into_iter(),
                None => needs_check = true,
            }
        };
        let take_outcome =
            |index| outcomes.remove(&index).or_else(|| results.next().map(RowOutcome::Followed));
        Ok((0..run.withdrawals.len()).filter_map(take_outcome).collect())
    }

    /// Leaves each row unfinished that could execute if it were sent, because `error` hides whether
    /// another command has withdrawn it. A row that has executed must still get its payout.
    async fn suspend_open_rows(
        &self,
        run: &WithdrawalRun<'_>,
        error: &ClientError,
        outcomes: &mut HashMap<usize, RowOutcome>,
    ) {
        let reads = Vec::from_iter(run.withdrawals.iter().map(|it| self.read_validity(it)));
        let reports: Vec<_> = stream::iter(reads).buffered(CONCURRENT_READ_COUNT).collect().await;
        for (index, report) in reports.into_iter().enumerate() {
            let mut answers = report.iter().flat_map(|report| &report.answers);
            if answers.all(|(it, _)| matches!(it, Validity::Executable | Validity::Unfunded)) {
                let Withdrawal { amount, destination, .. } = run.withdrawals[index].withdrawal;
                let error =
                    ClientError::Uncompared { amount, destination, reason: error.to_string() };
                outcomes.entry(index).or_insert(RowOutcome::Followed(Err(error)));
            }
        }
    }

    /// Adds the outcomes of `repeats`. A row that has executed meanwhile gets none.
    async fn end_repeats(
        &self,
        run: &WithdrawalRun<'_>,
        repeats: HashMap<usize, Repeat>,
        outcomes: &mut HashMap<usize, RowOutcome>,
    ) -> Result<(), ClientError> {
        let (mut signer, mut failure) = (self.clone(), None);
        for (index, Repeat { nonce, is_certain }) in repeats {
            let (Entry::Vacant(outcome), pending) =
                (outcomes.entry(index), &run.withdrawals[index])
            else {
                continue;
            };
            if is_certain {
                outcome.insert(RowOutcome::Repeated { nonce });
                continue;
            }
            if failure.is_none() {
                failure = signer.revoke_withdrawal(pending).await.err().map(|it| it.to_string());
            }
            if let Some(reason) = failure.clone() {
                let deadline = pending.withdrawal.connector_deadline;
                let error = ClientError::Unrevoked { nonce, deadline, reason };
                outcome.insert(RowOutcome::Followed(Err(error)));
            } else if self
                .client
                .find_connector_nonce(self.get_address(), &pending.withdrawal)
                .await?
                .is_none()
            {
                outcome.insert(RowOutcome::Dropped(build_drop_error(pending, nonce)));
            }
        }
        Ok(())
    }

    /// A node that has received `pending` can post it until its deadline, unless its key or its lock
    /// is taken.
    async fn revoke_withdrawal(&mut self, pending: &PendingWithdrawal) -> Result<(), ClientError> {
        // A row without a key was signed in era 1, where the loss of its nonce cancels it.
        let Some(key) = pending.label.key else { return Ok(()) };
        if let Some(lock) = pending.lock
            && let Some(record) =
                self.client.read_payment_record(self.get_address(), lock.key).await?
            && record.chain_digest != lock.owner
        {
            return Ok(());
        }
        if self.has_expired(pending).await {
            return Ok(());
        }
        match self.mark_key(key).await {
            Err(ClientError::KeyReused { .. } | ClientError::UnknownAction { .. }) => Ok(()),
            result => result,
        }
    }

    /// Maps the index of each unexecuted row that another command has withdrawn or corrected.
    pub(super) async fn find_repeats(
        &self,
        run: &WithdrawalRun<'_>,
    ) -> Result<HashMap<usize, Repeat>, ClientError> {
        if run.identity == RunIdentity::Command
            || run.withdrawals.is_empty()
            || !self.client.get_rules().identifies_withdrawals_by_connector()
        {
            return Ok(HashMap::new());
        }
        let Some((key, own_lock)) = run.get_batch_lock() else {
            return self.compare_rows(run).await;
        };
        let mut records = self.client.read_batch_locks(self.get_address(), key).await?;
        records.retain(|_, record| record.nonce >= run.withdrawals[0].nonce);
        if records.is_empty() {
            return Ok(HashMap::new());
        }
        let has_other_version = records.into_iter().any(|(index, record)| {
            own_lock != KeyLock { key: key.derive_batch_lock(index), owner: record.chain_digest }
        });
        match self.compare_rows(run).await {
            // Within one version the rows' keys decide, so the history only saves a futile post.
            Err(_) if !has_other_version => Ok(HashMap::new()),
            result => result,
        }
    }

    async fn compare_rows(
        &self,
        run: &WithdrawalRun<'_>,
    ) -> Result<HashMap<usize, Repeat>, ClientError> {
        // In this order, an exit that executes in between is not missed.
        let posted = self.client.list_posted_exits(self.get_address()).await?;
        let others = self.read_other_rows(run, &posted).await?;
        if others.is_empty() {
            return Ok(HashMap::new());
        }
        let mut open_rows = Vec::new();
        for (index, pending) in run.withdrawals.iter().enumerate() {
            if posted.iter().all(|exit| exit.withdrawal.connector != pending.withdrawal.connector)
                && self
                    .client
                    .find_connector_nonce(self.get_address(), &pending.withdrawal)
                    .await?
                    .is_none()
            {
                open_rows.push((index, pending.get_row()));
            }
        }
        Ok(run.match_other_rows(open_rows, others))
    }

    /// Lists the nonces and rows of later withdrawals that may belong to the file of `run`.
    async fn read_other_rows(
        &self,
        run: &WithdrawalRun<'_>,
        posted: &[PendingWithdrawal],
    ) -> Result<Vec<(u64, WithdrawalRow)>, ClientError> {
        let (first_nonce, own_rows) = (run.withdrawals[0].nonce, run.list_rows());
        let mut connectors: HashSet<_> =
            run.withdrawals.iter().map(|it| it.withdrawal.connector.outpoint).collect();
        let mut is_foreign =
            |it: &Withdrawal| connectors.insert(it.connector.outpoint) && !(run.is_distinct)(it);
        let mut others = Vec::new();
        for (nonce, signed) in self.list_executed_withdrawals(first_nonce).await? {
            if signed.action.get_withdrawal().is_some_and(&mut is_foreign) {
                others.extend(WithdrawalRow::from_action(&signed.action).map(|row| (nonce, row)));
            }
        }
        let mut rows = Vec::new();
        if let RunIdentity::Key(key) = run.identity {
            // The ledger's keys decide between this run and an exit that has not executed.
            let mut keys = key.list_row_keys(&Vec::from_iter(others.iter().map(|it| it.1.clone())));
            keys.extend(own_rows.iter().filter_map(|row| row.label.key));
            others.retain(|(_, row)| row.label.key.is_some_and(|key| keys.contains(&key)));
        } else {
            let destinations: HashSet<_> = own_rows.iter().map(|row| row.destination).collect();
            others.retain(|(_, row)| destinations.contains(&row.destination));
            for exit in posted.iter().filter(|exit| exit.nonce >= first_nonce) {
                let row = exit.get_row();
                let has_same_key = row.label.key.is_some() && own_rows.contains(&row);
                if destinations.contains(&row.destination)
                    && !has_same_key
                    && is_foreign(&exit.withdrawal)
                {
                    rows.push((exit.nonce, row));
                }
            }
        }
        for (nonce, row) in others {
            let state = self.client.get_withdrawal_state(self.get_address(), nonce).await?;
            rows.extend((state != WithdrawalState::Refunded).then_some((nonce, row)));
        }
        Ok(rows)
    }

    /// Lists the withdrawals and exits that were signed with `first_nonce` or more.
    pub(super) async fn list_executed_withdrawals(
        &self,
        first_nonce: u64,
    ) -> Result<ExecutedWithdrawals, ClientError> {
        let (client, sender) = (&self.client, self.get_address());
        let mut executed = client.list_logged_withdrawals(sender, first_nonce, 0).await?;
        executed.extend(client.list_force_imported_exits(sender, first_nonce).await?);
        match self.list_later_exits(first_nonce).await {
            // No node may be left that serves the statement. The first exit in it would have used
            // `first_nonce`.
            Err(error) => {
                let read = client.read_account(sender).await?;
                if read.is_proved || read.account.nonce > first_nonce {
                    return Err(error);
                }
            }
            Ok(exits) => executed.extend(exits),
        }
        Ok(executed)
    }

    async fn list_later_exits(&self, first_nonce: u64) -> Result<ExecutedWithdrawals, ClientError> {
        let (client, sender, mut start_ms) = (&self.client, self.get_address(), 0);
        if let Some(nonce) = first_nonce.checked_sub(1)
            && let Some(receipt) = client.find_certified_action(sender, nonce).await?
        {
            let timestamp_ms = receipt.certified_header.header.timestamp_ms;
            start_ms = timestamp_ms.saturating_sub(MAX_TIME_DIFFERENCE_MS);
        }
        client.list_signed_exits(sender, first_nonce, start_ms).await
    }
}

impl WithdrawalRun<'_> {
    /// Returns the user's key, and the lock that all rows have under it.
    fn get_batch_lock(&self) -> Option<(IdempotencyKey, KeyLock)> {
        let (RunIdentity::Key(key), lock) = (self.identity, self.withdrawals.first()?.lock?) else {
            return None;
        };
        self.withdrawals.iter().all(|it| it.lock == Some(lock)).then_some((key, lock))
    }

    fn list_rows(&self) -> Vec<WithdrawalRow> {
        self.withdrawals.iter().map(PendingWithdrawal::get_row).collect()
    }

    /// `open_rows` are the run's rows that have not executed, with their indexes.
    fn match_other_rows(
        &self,
        mut open_rows: Vec<(usize, WithdrawalRow)>,
        mut others: Vec<(u64, WithdrawalRow)>,
    ) -> HashMap<usize, Repeat> {
        let (own_rows, has_user_key) = (self.list_rows(), self.identity != RunIdentity::Unknown);
        let has_same_key = |row: &WithdrawalRow| row.label.key.is_some() && own_rows.contains(row);
        let get_terms = |row: &WithdrawalRow| (row.destination, row.amount);
        others.sort_by_cached_key(|(_, row)| !has_same_key(row));
        let (mut repeats, mut corrections) = (HashMap::new(), Vec::new());
        for (nonce, other) in others {
            let is_certain = has_same_key(&other);
            let position = match is_certain {
                true => open_rows.iter().position(|(_, row)| *row == other),
                false => open_rows.iter().position(|(_, row)| get_terms(row) == get_terms(&other)),
            };
            if let Some((index, _)) = position.map(|position| open_rows.remove(position)) {
                repeats.insert(index, Repeat { nonce, is_certain });
            } else if own_rows.iter().all(|row| get_terms(row) != get_terms(&other)) {
                corrections.push((nonce, other.destination));
            }
        }
        for (index, row) in open_rows {
            let is_correction = |it: &&(u64, _)| has_user_key || it.1 == row.destination;
            if let Some(&(nonce, _)) = corrections.iter().find(is_correction) {
                repeats.insert(index, Repeat { nonce, is_certain: false });
            }
        }
        repeats
    }
}

fn build_drop_error(pending: &PendingWithdrawal, nonce: u64) -> ClientError {
    let Withdrawal { amount, destination, .. } = pending.withdrawal;
    let message = format!(
        "the withdrawal of {amount} to {} was dropped, because another command has withdrawn the \
         same row or a corrected one with nonce {nonce}; if it is a further payment, withdraw it by \
         itself",
        format_base_address(destination)
    );
    ClientError::Refused(ApiError::new(ErrorCode::DuplicatePayment, message))
}
