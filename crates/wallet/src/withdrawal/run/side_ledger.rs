//! Signs and submits the attempts of a withdrawal, and reads why one has not executed.

use futures::future::join;
use tovana_client::{ClientError, WithdrawalProgress};
use tovana_protocol::{Amount, BaseHeight};

use super::{Run, Track};
use crate::call::run_concurrently;
use crate::identifier::is_generated_id;
use crate::pipeline::{Batch, BatchEnd};
use crate::withdrawal::keys::{build_action, get_lock, has_record};
use crate::withdrawal::outcome::{is_cancelled, is_file, is_locked_out};
use crate::{Attempt, Error, Event, Proof, Row, Signer, State, Store, Transport};

impl<S: Store, T: Transport, G: Signer> Run<'_, S, T, G> {
    pub(super) async fn follow_side_ledger(&self) -> Result<(), Error> {
        let (call, start) = (self.call, self.call.transport.get_time());
        let fronting_timeout = call.get_parameters().fronting_timeout;
        self.check_deadlines().await;
        while self.is_active() {
            let is_first_attempt =
                self.list_rows(|_, track| track.own_withdrawal.is_some()).is_empty();
            let nonce_lock = self.start_attempts().await?;
            let tip = self.wait_for_height(BaseHeight(0)).await;
            let mut is_refused = false;
            match self.is_forced {
                true => self.submit_exits(nonce_lock).await?,
                false => is_refused = !self.submit_rows(nonce_lock).await?,
            }
            if is_first_attempt
                && !self.list_rows(|_, track| track.own_withdrawal.is_some()).is_empty()
            {
                call.engine.request_spares(1).await;
            }
            match is_refused {
                true => call.wait_for_poll(start).await,
                false => _ = self.wait_for_height(tip.add_blocks(fronting_timeout)).await,
            }
            if let Err(error) = self.check_rows(is_refused).await {
                tracing::debug!(%error, "cannot read the withdrawal's keys");
            }
            self.check_deadlines().await;
        }
        Ok(())
    }

    /// Gives each open row an attempt, and stores it. Rows without a key return the nonce lock.
    async fn start_attempts(&self) -> Result<Option<S::Lock>, Error> {
        let (call, rows) = (self.call, self.list_rows(|row, _| row.state == State::Open));
        if rows.is_empty() {
            return Ok(None);
        }
        let terms: Vec<_> = rows.iter().map(|(_, row)| &row.terms).collect();
        let connectors = call.obtain_connectors(&terms, self.fee).await?;
        let (mut lock, mut first_nonce) = (None, 0);
        if !has_record(&rows[0].1) {
            lock = Some(call.lock_nonces().await?);
            let mut account = call.transport.read_account(true).await?;
            account.nonce = call.find_next_nonce(&account).await?;
            call.check_nonce_is_free(&account).await?;
            first_nonce = account.nonce;
        } else if let Ok(account) = call.transport.read_account(false).await {
            first_nonce = account.nonce;
        }
        let attempts = call.sign_attempts(&terms, connectors, self.fee, first_nonce).await?;
        let mut record = self.shared.lock().0.clone();
        for ((index, _), attempt) in rows.iter().zip(attempts) {
            record.rows[*index].state = State::Attempted(attempt.into());
        }
        // The other loop may post an attempt as soon as it sees it.
        call.save_record(&record).await?;
        for &(index, _) in &rows {
            self.update_row(index, |row, track| {
                row.state = record.rows[index].state.clone();
                *track = Track {
                    own_withdrawal: row.state.get_attempt().map(|it| it.withdrawal.clone()),
                    is_postable: !self.is_forced,
                    may_attempt: track.may_attempt,
                    ..Track::default()
                };
            });
        }
        (call.on_event)(Event::Signed { nonce: first_nonce });
        Ok(lock)
    }

    /// Forced imports overtake the unsettled log, so a posted exit could take the key of a logged
    /// attempt that an operator has already paid. If another attempt may exist, the log decides first.
    async fn submit_exits(&self, nonce_lock: Option<S::Lock>) -> Result<(), Error> {
        let rows = self.list_rows(|row, track| row.state.is_due() && !track.is_postable);
        let is_creator = self.call.progress.lock().origin_lock.is_some();
        let has_user_key = !is_generated_id(&self.shared.lock().0.id);
        let is_repeat =
            !is_creator && !self.list_rows(|_, track| track.own_withdrawal.is_some()).is_empty();
        if (has_user_key || is_repeat) && rows.iter().any(|(_, row)| has_record(row)) {
            let decide_key = async {
                let start = self.call.transport.get_time();
                while !self.submit_rows(None).await? {
                    self.check_rows(false).await.ok();
                    self.call.wait_for_poll(start).await;
                }
                Ok::<_, Error>(())
            };
            self.call.run_within(self.call.get_exit_delay(), decide_key).await.transpose()?;
        }
        drop(nonce_lock);
        self.shared.lock().1.iter_mut().for_each(|track| track.is_postable = true);
        Ok(())
    }

    /// Submits the attempts that have neither executed nor been posted. Returns whether each got a
    /// receipt.
    async fn submit_rows(&self, nonce_lock: Option<S::Lock>) -> Result<bool, Error> {
        let is_due = |row: &Row, track: &Track| {
            track.post_height.is_none()
                && matches!(&row.state, State::Attempted(it) if !it.is_watch_only)
        };
        // A `Pay` without a key executes once for its connector, so it too can take another nonce.
        let is_movable = |row: &Row, track: &Track| {
            get_lock(row).is_some() || row.identity.is_some() && track.is_submitted
        };
        let keyed = self.list_rows(|row, track| is_due(row, track) && is_movable(row, track));
        let unkeyed = self.list_rows(|row, track| is_due(row, track) && !is_movable(row, track));
        let call = self.call;
        self.shared.lock().1.iter_mut().for_each(|track| track.is_submitted = true);
        let mut sent = Vec::new();
        for (row, attempt) in
            unkeyed.iter().filter_map(|(_, row)| Some((row, row.state.get_attempt()?)))
        {
            let action = build_action(row, &attempt.withdrawal);
            sent.push(
                call.register_action(call.sign_action(attempt.nonce, action, [0; 32]).await?),
            );
        }
        let mut is_complete =
            unkeyed.is_empty() || self.apply_batch(&unkeyed, call.submit_signed(sent).await);
        drop(nonce_lock);
        if !keyed.is_empty() {
            let Ok(account) = call.transport.read_account(true).await else { return Ok(false) };
            let build =
                |(_, row): &(_, Row)| Some(build_action(row, &row.state.get_attempt()?.withdrawal));
            let batch =
                call.submit_keyed(keyed.iter().filter_map(build).collect(), account.nonce).await?;
            is_complete &= self.apply_batch(&keyed, batch);
        }
        if self.is_durable && !(keyed.is_empty() && unkeyed.is_empty()) {
            let record = self.shared.lock().0.clone();
            call.engine.store.save_record(&record).await.ok();
        }
        Ok(is_complete)
    }

    fn apply_batch(&self, rows: &[(usize, Row)], batch: Batch) -> bool {
        for (position, executed) in batch.included {
            let ((index, submitted), nonce) = (&rows[position], executed.signed.nonce);
            let attempt =
                submitted.state.get_attempt().map(|it| Box::new(Attempt { nonce, ..it.clone() }));
            self.update_row(*index, |row, track| {
                (row.state, track.is_postable) = (State::Executed { nonce, attempt }, true);
            });
            if let Some(receipt) = executed.receipt {
                self.call.progress.lock().receipt = Some(receipt.clone());
                self.report(
                    *index,
                    nonce,
                    WithdrawalProgress::Acknowledged { receipt: receipt.into() },
                );
            }
        }
        if let BatchEnd::Conflict(error) | BatchEnd::Stopped(error) = &batch.end {
            tracing::debug!(%error, "the operators did not accept the withdrawal");
        }
        matches!(batch.end, BatchEnd::Complete)
    }

    /// Reads the outcome of each row that has no Payout, and why one that is due has not executed.
    /// Any other refusal may be censorship, which the post overcomes.
    async fn check_rows(&self, is_refused: bool) -> Result<(), Error> {
        let transport = &self.call.transport;
        let mut rows =
            self.list_rows(|row, track| !track.has_payout && (row.state.is_due() || !is_refused));
        let has_due_row = rows.iter().any(|(_, row)| row.state.is_due());
        // These are read before the keys, so that a row's own execution is not taken for an obstacle.
        let (mut balance, mut imported, mut used_connectors) = (None, None, Vec::new());
        if has_due_row {
            let watchers = transport.restrict_to_watchers()?;
            let (account, height) =
                join(watchers.read_account(true), watchers.read_imported_height()).await;
            (balance, imported) = (account.ok().map(|it| it.balance), height.ok());
            used_connectors =
                run_concurrently(rows.iter().map(|it| self.is_connector_used(&it.1)).collect())
                    .await;
        }
        // One lying watcher can fail the reads that follow, and must not prevent a repost.
        for (index, row) in rows.iter().filter(|(_, row)| row.state.is_due()) {
            let is_unfunded = balance.is_some_and(|balance| balance < self.compute_debit(row));
            self.update_row(*index, |_, track| {
                track.unfunded_count = if is_unfunded { track.unfunded_count + 1 } else { 0 };
                track.has_failed_post = track.post_height.is_some() && track.post_height < imported;
            });
        }
        let (is_file, id) = {
            let record = &self.shared.lock().0;
            (is_file(record), record.id.clone())
        };
        let locks =
            self.call.refresh_rows(rows.iter_mut().map(|(_, row)| row).collect(), is_file).await?;
        self.shared.lock().0.is_cancelling |= rows.iter().any(|(_, row)| is_cancelled(row, &locks));
        for (position, (index, read)) in rows.iter().enumerate() {
            // The ledger may show a final Payout before the other loop has seen it.
            if let State::Paid(Proof { nonce: Some(nonce), txid: Some(txid), .. }) = read.state {
                let confirmation_count = self.call.get_parameters().confirmations;
                self.report(*index, nonce, WithdrawalProgress::Paid { txid, confirmation_count });
            }
            self.update_row(*index, |row, track| {
                row.clone_from(read);
                track.has_failed_post &= row.state.is_due();
                let State::Attempted(_) = read.state else { return };
                let (amount, required) = (read.terms.amount, self.compute_debit(read));
                // The balance may yet grow until the ledger imports the post.
                let balance =
                    balance.filter(|_| track.post_height.is_none() || track.has_failed_post);
                track.error = match balance {
                    // It was signed in era 1, which had no limit.
                    _ if amount > self.call.get_withdrawal_limit() => {
                        let limit = self.call.get_withdrawal_limit();
                        Some(ClientError::WithdrawalTooLarge { amount, limit }.into())
                    }
                    _ if is_locked_out(read, &locks) => Some(Error::KeyReused { id: id.clone() }),
                    // The watchers' balance may be newer than the key's proof, so one check is too few.
                    Some(balance) if track.unfunded_count > 1 => {
                        Some(ClientError::InsufficientBalance { balance, required }.into())
                    }
                    _ => None,
                };
            });
            if used_connectors.get(position) == Some(&true) {
                self.end_attempt(*index, Error::ConnectorUsed);
            }
        }
        Ok(())
    }

    fn compute_debit(&self, row: &Row) -> Amount {
        let payer_fee = row.state.get_attempt().map_or(self.fee, |it| it.withdrawal.fee);
        row.terms.amount.saturating_add(self.call.compute_row_fee(row, payer_fee))
    }

    pub(super) async fn is_connector_used(&self, row: &Row) -> bool {
        let State::Attempted(attempt) = &row.state else { return false };
        let read = self.call.transport.find_connector_nonce(attempt.withdrawal.connector.outpoint);
        get_lock(row).is_some() && matches!(read.await, Ok(Some(_)))
    }

    /// An expired attempt may be in the unsettled log, so its row stays open.
    async fn check_deadlines(&self) {
        let tip = self.wait_for_height(BaseHeight(0)).await;
        for (index, row) in self.list_rows(|_, _| true) {
            let deadline = row.state.get_attempt().map(|it| it.withdrawal.connector_deadline);
            if let Some(deadline) = deadline.filter(|&deadline| tip >= deadline) {
                self.end_attempt(index, Error::Expired { deadline });
            }
        }
    }
}
