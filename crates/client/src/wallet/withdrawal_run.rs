//! Follows the withdrawals that one command has signed, a *run*.
//!
//! In era 2, a signed withdrawal stays valid whatever takes its nonce. So before a run is resumed or
//! takes new nonces, it is compared with what other commands have withdrawn since.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};

use serde::{Deserialize, Serialize};
use tovana_keys::format_base_address;
use tovana_protocol::base::Txid;
use tovana_protocol::{SignedAction, Withdrawal};

use super::{IdempotencyKey, PendingWithdrawal, Wallet, WithdrawalProgress, WithdrawalRow};
use crate::ClientError;
use crate::api::{ApiError, ErrorCode, WithdrawalState};
use crate::queries::MAX_TIME_DIFFERENCE_MS;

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
struct Repeat {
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
        let mut results = loop {
            if needs_check {
                let mut repeats = match self.find_repeats(run).await {
                    // An exit must not depend on a node's answer.
                    Err(error) if run.withdrawals.iter().any(|pending| pending.is_forced) => {
                        tracing::warn!(%error, "cannot read what other devices have withdrawn");
                        HashMap::new()
                    }
                    result => result?,
                };
                for &(index, nonce) in run.dropped_rows {
                    repeats.entry(index).or_insert(Repeat { nonce, is_certain: false });
                }
                self.end_repeats(run, repeats, &mut outcomes).await?;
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
                outcome.insert(RowOutcome::Followed(Err(ClientError::Unrevoked { nonce, reason })));
            } else if self.find_connector_nonce(&pending.withdrawal).await?.is_none() {
                outcome.insert(RowOutcome::Dropped(build_drop_error(pending, nonce)));
            }
        }
        Ok(())
    }

    /// A node that has received `pending` can post it, unless its key or its lock is taken.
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
        match self.mark_key(key).await {
            Err(ClientError::KeyReused { .. } | ClientError::UnknownAction { .. }) => Ok(()),
            result => result,
        }
    }

    /// Maps the index of each unexecuted row that another command has withdrawn or corrected.
    async fn find_repeats(
        &self,
        run: &WithdrawalRun<'_>,
    ) -> Result<HashMap<usize, Repeat>, ClientError> {
        if run.identity == RunIdentity::Command
            || run.withdrawals.is_empty()
            || !self.client.get_rules().identifies_withdrawals_by_connector()
        {
            return Ok(HashMap::new());
        }
        let Some(key) = run.get_locked_key() else { return self.compare_rows(run).await };
        let record = self.client.read_payment_record(self.get_address(), key).await?;
        let Some(record) = record.filter(|record| record.nonce >= run.withdrawals[0].nonce) else {
            return Ok(HashMap::new());
        };
        let result = self.compare_rows(run).await;
        // In an outage the history may be unreadable, and the run may be the last user of its key.
        for pending in if result.is_err() { run.withdrawals } else { &[] } {
            if self.find_connector_nonce(&pending.withdrawal).await? == Some(record.nonce) {
                return Ok(HashMap::new());
            }
        }
        result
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
                && self.find_connector_nonce(&pending.withdrawal).await?.is_none()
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

    /// Lists the withdrawals and exits that were signed with `first_nonce` or more, each with its
    /// nonce in the ledger.
    async fn list_executed_withdrawals(
        &self,
        first_nonce: u64,
    ) -> Result<Vec<(u64, SignedAction)>, ClientError> {
        let (client, sender) = (&self.client, self.get_address());
        let mut executed = Vec::new();
        for signed in client.list_sent_withdrawals(sender, first_nonce, 0).await? {
            if signed.verify_signature(client.get_network_id()) {
                executed.push((signed.nonce, signed));
            }
        }
        match self.list_signed_exits(first_nonce).await {
            // No node may be left that serves the statement, and the run must still become an exit.
            Err(error) if !client.read_account(sender).await?.is_proved => {
                tracing::warn!(%error, "cannot read the exits of other devices");
            }
            result => executed.extend(result?),
        }
        Ok(executed)
    }

    async fn list_signed_exits(
        &self,
        first_nonce: u64,
    ) -> Result<Vec<(u64, SignedAction)>, ClientError> {
        let (client, sender) = (&self.client, self.get_address());
        let (mut executed, mut start_ms) = (Vec::new(), 0);
        if let Some(nonce) = first_nonce.checked_sub(1)
            && let Some(receipt) = client.get_receipt_by_nonce(sender, nonce).await?
        {
            let timestamp_ms = receipt.certified_header.header.timestamp_ms;
            start_ms = timestamp_ms.saturating_sub(MAX_TIME_DIFFERENCE_MS);
        }
        let exits = client.list_executed_exits(sender, first_nonce, start_ms).await?;
        let txids: HashSet<_> = exits.iter().filter_map(|entry| entry.cause.txid).collect();
        for txid in txids {
            for signed in client.read_posted_withdrawals(sender, txid).await? {
                if let Some(withdrawal) = signed.action.get_withdrawal()
                    && signed.nonce >= first_nonce
                    && let Some(nonce) = self.find_connector_nonce(withdrawal).await?
                {
                    executed.push((nonce, signed));
                }
            }
        }
        Ok(executed)
    }
}

impl WithdrawalRun<'_> {
    /// Returns the user's key, if its record shows the last withdrawal under it.
    fn get_locked_key(&self) -> Option<IdempotencyKey> {
        let key = self.withdrawals.first()?.lock?.key;
        (self.identity == RunIdentity::Key(key)).then_some(key)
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
            let is_certain = has_user_key || has_same_key(&other);
            let position = match has_same_key(&other) {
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
