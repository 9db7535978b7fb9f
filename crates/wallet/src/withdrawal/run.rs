//! Follows the rows of a withdrawal until each is paid, has failed, or cannot continue.
//!
//! Two loops share the rows. One submits them to the side ledger and reads their keys. The other
//! watches the base ledger for Payouts, and posts each row that has none after `fronting_timeout`.
//! It never waits for the first, so no operator can delay an exit.

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, join, select};
use parking_lot::Mutex;
use tovana_client::{ClientError, WithdrawalProgress};
use tovana_protocol::base::Txid;
use tovana_protocol::{Amount, BaseHeight, Withdrawal};

use super::keys::{build_action, get_lock, has_record};
use super::outcome::{is_file, is_locked_out};
use crate::call::{Call, NONCE_LOCK, run_concurrently};
use crate::identifier::is_generated_id;
use crate::pipeline::{Batch, BatchEnd};
use crate::{Attempt, Error, Event, Method, Proof, Record, Row, Signer, State, Store, Transport};

/// An exit waits for any one answer of the side ledger for the timeout divided by this, and at
/// most for [`MAX_EXIT_DELAY`].
const EXIT_DELAY_DIVISOR: u32 = 4;
const MAX_EXIT_DELAY: Duration = Duration::from_secs(30);

struct Run<'a, S: Store, T, G> {
    call: &'a Call<'a, S, T, G>,
    fee: Amount,
    is_forced: bool,
    /// Whether the record belongs in the store, which one from the nodes' lists does not.
    is_durable: bool,
    shared: Mutex<(Record, Vec<Track>)>,
}

/// What only this call knows about a row.
#[derive(Default)]
struct Track {
    /// Why the call has stopped following it.
    error: Option<Error>,
    /// Whether the call may give it a new attempt.
    may_attempt: bool,
    /// The attempt that this call has signed, until the call sees its final Payout.
    own_withdrawal: Option<Withdrawal>,
    /// Whether it may be posted. An exit waits until the log has had the chance to decide its key.
    is_postable: bool,
    /// Whether a confirmed transaction pays its attempt.
    has_payout: bool,
    /// The block that holds its post.
    post_height: Option<BaseHeight>,
    /// Whether the ledger has imported that block, and has not executed the row.
    has_failed_post: bool,
    /// The consecutive checks at which the balance did not cover it.
    unfunded_count: u32,
}

/// The base ledger's view of one attempt.
struct Watch<Posting> {
    attempt: Option<Attempt>,
    payout: Option<(Txid, u32)>,
    posting: Option<Posting>,
    is_post_final: bool,
    /// It doubles with each repost, because a lying watcher can deny every post, and each has a fee.
    repost_delay_blocks: u32,
}

impl<S: Store, T: Transport, G: Signer> Call<'_, S, T, G> {
    /// With `renews`, a row gets a new attempt if its last one can no longer execute.
    pub(crate) async fn pay_withdrawals(
        &self,
        record: &mut Record,
        renews: bool,
        is_durable: bool,
    ) -> Result<(), Error> {
        let Method::Withdrawal { fee, is_forced } = record.method else { return Ok(()) };
        // A row without a key is stored only with its attempt, or two copies could each make one.
        if is_durable && record.rows.iter().all(|row| has_record(row) || row.state != State::Open) {
            self.save_record(record).await?;
        }
        let build_track = |row: &Row| Track {
            may_attempt: row.state == State::Open || renews && has_record(row),
            is_postable: !is_forced || !row.state.is_due(),
            ..Track::default()
        };
        let shared = Mutex::new((record.clone(), record.rows.iter().map(build_track).collect()));
        let run = Run { call: self, fee, is_forced, is_durable, shared };
        let result =
            match select(pin!(run.follow_side_ledger()), pin!(run.follow_base_ledger())).await {
                Either::Left((result, _)) | Either::Right((result, _)) => result,
            };
        let tracks;
        (*record, tracks) = run.shared.into_inner();
        for (row, track) in record.rows.iter().zip(&tracks) {
            if let (State::Paid(_), Some(own)) = (&row.state, &track.own_withdrawal)
                && let Ok(Some(payout)) = self.transport.find_payout(own, BaseHeight(0)).await
            {
                self.progress.lock().paid_count += usize::from(payout.has_signature);
            }
        }
        let mut errors = record.rows.iter().zip(tracks).filter(|(row, _)| row.state.is_open());
        result.and(errors.find_map(|(_, track)| track.error).map_or(Ok(()), Err))
    }

    pub(super) fn get_exit_delay(&self) -> Duration {
        MAX_EXIT_DELAY.min(self.transport.get_timeout() / EXIT_DELAY_DIVISOR)
    }
}

impl<S: Store, T: Transport, G: Signer> Run<'_, S, T, G> {
    async fn follow_side_ledger(&self) -> Result<(), Error> {
        let (call, start) = (self.call, self.call.transport.get_time());
        let fronting_timeout = call.get_parameters().fronting_timeout;
        if let Ok(tip) = call.transport.read_base_tip().await {
            self.list_rows(|row, _| row.state.is_due())
                .iter()
                .for_each(|it| self.check_deadline(it, tip));
        }
        let mut submission_end = None;
        while self.is_active() {
            let is_first_attempt = submission_end.is_none();
            let nonce_lock = self.start_attempts().await?;
            let tip = self.wait_for_height(BaseHeight(0)).await;
            // Past this height the rows are posted, and the operators are not asked again.
            let end = *submission_end.get_or_insert(tip.add_blocks(fronting_timeout));
            let mut is_refused = false;
            if self.is_forced {
                self.submit_exits(nonce_lock).await?;
            } else if tip < end
                || !self
                    .list_rows(|_, track| {
                        track.post_height.is_none() && track.own_withdrawal.is_some()
                    })
                    .is_empty()
            {
                is_refused = !self.submit_rows(nonce_lock).await?;
            }
            if is_first_attempt && self.is_durable {
                call.engine.request_spares(1).await;
            }
            if is_refused {
                call.wait_for_poll(start).await;
            } else {
                self.wait_for_height(tip.add_blocks(fronting_timeout)).await;
            }
            if let Err(error) = self.check_rows(is_refused).await {
                tracing::debug!(%error, "cannot read the withdrawal's keys");
                let tip = self.wait_for_height(BaseHeight(0)).await;
                self.list_rows(|row, _| row.state.is_due())
                    .iter()
                    .for_each(|it| self.check_deadline(it, tip));
            }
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
            lock = Some(call.acquire_lock(NONCE_LOCK).await?);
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
        let is_only_attempt =
            is_generated_id(&self.shared.lock().0.id) && !self.shared.lock().0.is_reported;
        if !is_only_attempt && rows.iter().any(|(_, row)| has_record(row)) {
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

    /// Submits the attempts that have not executed. Returns whether each got a receipt.
    async fn submit_rows(&self, nonce_lock: Option<S::Lock>) -> Result<bool, Error> {
        let is_due =
            |row: &Row, _: &Track| matches!(&row.state, State::Attempted(it) if !it.is_watch_only);
        let (call, rows) = (self.call, self.list_rows(is_due));
        let (keyed, unkeyed): (Vec<_>, Vec<_>) =
            rows.into_iter().partition(|it| get_lock(&it.1).is_some());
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
        let tip = transport.read_base_tip().await?;
        let is_file = is_file(&self.shared.lock().0);
        let locks =
            self.call.refresh_rows(rows.iter_mut().map(|(_, row)| row).collect(), is_file).await?;
        for (position, entry @ (index, read)) in rows.iter().enumerate() {
            self.update_row(*index, |row, _| row.clone_from(read));
            let State::Attempted(attempt) = &read.state else { continue };
            let required = read
                .terms
                .amount
                .saturating_add(self.call.compute_row_fee(read, attempt.withdrawal.fee));

            let id = self.shared.lock().0.id.clone();
            self.update_row(*index, |_, track| {
                track.has_failed_post = track.post_height.is_some() && track.post_height < imported;
                let balance = balance.filter(|&balance| balance < required);
                track.unfunded_count = if balance.is_some() { track.unfunded_count + 1 } else { 0 };
                // The watchers' balance may be newer than the key's proof, so one check is too few.
                if let Some(balance) = balance.filter(|_| track.unfunded_count > 1) {
                    track.error =
                        Some(ClientError::InsufficientBalance { balance, required }.into());
                } else if is_locked_out(read, &locks) {
                    track.error = Some(Error::KeyReused { id });
                }
            });
            if used_connectors[position] {
                self.end_attempt(*index, Error::ConnectorUsed);
            } else {
                self.check_deadline(entry, tip);
            }
        }
        Ok(())
    }

    async fn is_connector_used(&self, row: &Row) -> bool {
        let State::Attempted(attempt) = &row.state else { return false };
        let read = self.call.transport.find_connector_nonce(attempt.withdrawal.connector.outpoint);
        get_lock(row).is_some() && matches!(read.await, Ok(Some(_)))
    }

    /// An expired attempt may be in the unsettled log, so its row stays open.
    fn check_deadline(&self, (index, row): &(usize, Row), tip: BaseHeight) {
        if let State::Attempted(attempt) = &row.state
            && let deadline = attempt.withdrawal.connector_deadline
            && tip >= deadline
        {
            self.end_attempt(*index, Error::Expired { deadline });
        }
    }

    /// Replaces the attempt of a row, at most once in each call, or else stops following it.
    fn end_attempt(&self, index: usize, error: Error) {
        self.update_row(index, |row, track| {
            if track.has_payout || track.error.is_some() {
            } else if std::mem::take(&mut track.may_attempt) && has_record(row) {
                row.state = State::Open;
            } else {
                track.error = Some(error);
            }
        });
    }

    async fn follow_base_ledger(&self) -> Result<(), Error> {
        let (call, start) = (self.call, self.call.transport.get_time());
        let build_watch = |_| Watch {
            attempt: None,
            payout: None,
            posting: None,
            is_post_final: false,
            repost_delay_blocks: 0,
        };
        let mut watches: Vec<_> = (0..self.shared.lock().1.len()).map(build_watch).collect();
        let mut last_pass = None;
        while self.is_active() {
            let tip = self.wait_for_height(BaseHeight(0)).await;
            let rows = self.list_rows(|row, _| row.state.get_attempt().is_some());
            let postable_count = self.list_rows(|_, track| track.is_postable).len();
            // A file is read once in each block. A single row also shows its Payout in the mempool.
            if last_pass.replace((tip, rows.len(), postable_count))
                != Some((tip, rows.len(), postable_count))
                || rows.len() == 1
            {
                let (mut remaining, mut tasks) = (watches.iter_mut().enumerate(), Vec::new());
                for (index, row) in &rows {
                    let Some((_, watch)) = remaining.find(|(other, _)| other == index) else {
                        break;
                    };
                    tasks.push(self.watch_row(*index, row, watch, tip));
                }
                for result in run_concurrently(tasks).await {
                    match result {
                        Err(Error::Client(error)) if error.is_transient() => last_pass = None,
                        result => result?,
                    }
                }
            }
            if self.is_active() {
                call.wait_for_poll(start).await;
            }
        }
        Ok(())
    }

    async fn watch_row(
        &self,
        index: usize,
        row: &Row,
        watch: &mut Watch<T::Posting>,
        tip: BaseHeight,
    ) -> Result<(), Error> {
        let (Some(attempt), parameters) = (row.state.get_attempt(), self.call.get_parameters())
        else {
            return Ok(());
        };
        if watch
            .attempt
            .replace(attempt.clone())
            .is_some_and(|it| it.withdrawal != attempt.withdrawal)
        {
            (watch.posting, watch.is_post_final) = (None, false);
        }
        let nonce =
            if let State::Executed { nonce, .. } = row.state { nonce } else { attempt.nonce };
        let payout = self.call.transport.find_payout(&attempt.withdrawal, tip).await?;
        let payout = payout.filter(|it| it.has_signature);
        let payout =
            payout.map(|it| (it.txid, it.confirmation_count.min(parameters.confirmations)));
        if let Some((txid, confirmation_count)) = payout.filter(|_| watch.payout != payout) {
            self.report(index, nonce, WithdrawalProgress::Paid { txid, confirmation_count });
        }
        watch.payout = payout;
        let confirmation_count = payout.map_or(0, |(_, count)| count);
        self.update_row(index, |_, track| track.has_payout = confirmation_count > 0);
        if confirmation_count == parameters.confirmations {
            let (txid, fee) = (payout.map(|(txid, _)| txid), Some(attempt.withdrawal.fee));
            let proof = Proof { nonce: Some(nonce), operation_id: None, txid, fee };
            self.accept_payout(index, row, proof).await;
        } else if confirmation_count == 0
            && !attempt.is_watch_only
            && (self.is_forced || tip >= attempt.height.add_blocks(parameters.fronting_timeout))
        {
            self.post_row(index, row, attempt, watch, tip).await?;
        }
        Ok(())
    }

    /// A payer could use this attempt's signature to pay an equal withdrawal of a copy of the store,
    /// which has the same spare. So a row that is not known to have executed is read once more.
    async fn accept_payout(&self, index: usize, row: &Row, mut proof: Proof) {
        if row.state.is_due() {
            let (mut read, timeout) = (row.clone(), self.call.get_exit_delay());
            let check = async {
                (
                    self.is_connector_used(row).await,
                    self.call.refresh_rows(vec![&mut read], true).await,
                )
            };
            let is_shared =
                matches!(self.call.run_within(timeout, check).await, Some((true, Ok(_))));
            match read.state {
                State::Paid(recorded) => proof.nonce = recorded.nonce,
                State::Executed { .. } => {}
                _ if is_shared => {
                    self.update_row(index, |row, track| (*row, track.has_payout) = (read, false));
                    return self.end_attempt(index, Error::ConnectorUsed);
                }
                _ => {}
            }
        }
        self.update_row(index, |row, track| {
            let paid = row.state.get_attempt().map(|it| &it.withdrawal);
            let is_own = track.own_withdrawal.take_if(|own| Some(&*own) == paid).is_some();
            self.call.progress.lock().paid_count += usize::from(is_own);
            row.state = State::Paid(proof);
        });
    }

    async fn post_row(
        &self,
        index: usize,
        row: &Row,
        attempt: &Attempt,
        watch: &mut Watch<T::Posting>,
        tip: BaseHeight,
    ) -> Result<(), Error> {
        let (call, parameters) = (self.call, self.call.get_parameters());
        {
            let (record, tracks) = &mut *self.shared.lock();
            // A post of era 1 fails unless the previous nonce is before it on the base ledger.
            if let Some(previous) = index.checked_sub(1).filter(|_| row.identity.is_none())
                && record.rows[previous].state.is_due()
            {
                if tracks[previous].error.is_some() {
                    tracks[index].error =
                        Some(ClientError::Blocked { nonce: attempt.nonce }.into());
                }
                if tracks[previous].post_height.is_none() {
                    return Ok(());
                }
            }
            let track = &mut tracks[index];
            if !track.is_postable {
                return Ok(());
            }
            if track.has_failed_post
                && track.unfunded_count == 0
                && track
                    .post_height
                    .is_some_and(|it| tip >= it.add_blocks(watch.repost_delay_blocks))
            {
                watch.repost_delay_blocks = watch
                    .repost_delay_blocks
                    .saturating_mul(2)
                    .saturating_add(parameters.fronting_timeout);
                (watch.posting, watch.is_post_final, track.has_failed_post) = (None, false, false);
            }
        }
        let posting = match &mut watch.posting {
            Some(_) if watch.is_post_final => return Ok(()),
            Some(posting) => posting,
            posting => {
                self.report(index, attempt.nonce, WithdrawalProgress::Escalating { tip });
                // Every call posts the same bytes, so a relay pays for them once.
                let signed = call.sign_action(
                    attempt.nonce,
                    build_action(row, &attempt.withdrawal),
                    [0; 32],
                );
                posting.insert(call.transport.start_posting(signed.await?))
            }
        };
        let post = call.transport.advance_posting(posting, tip).await?;
        self.update_row(index, |_, track| track.post_height = post.map(|(_, height)| height));
        if let Some((txid, height)) = post
            && tip.count_blocks_since(height) + 1 >= parameters.confirmations
        {
            watch.is_post_final = true;
            self.report(index, attempt.nonce, WithdrawalProgress::Posted { txid });
        }
        Ok(())
    }

    /// Returns the base tip once it is at least `height`. An unreachable base ledger only delays it.
    async fn wait_for_height(&self, height: BaseHeight) -> BaseHeight {
        let start = self.call.transport.get_time();
        loop {
            match self.call.transport.read_base_tip().await {
                Ok(tip) if tip >= height => return tip,
                _ => self.call.wait_for_poll(start).await,
            }
        }
    }

    fn is_active(&self) -> bool {
        let (record, tracks) = &*self.shared.lock();
        record
            .rows
            .iter()
            .zip(tracks)
            .any(|(row, track)| row.state.is_open() && track.error.is_none())
    }

    /// Copies the rows that the call still follows, and for which `is_selected` holds.
    fn list_rows(&self, is_selected: impl Fn(&Row, &Track) -> bool) -> Vec<(usize, Row)> {
        let (record, tracks) = &*self.shared.lock();
        let rows = record.rows.iter().zip(tracks).enumerate();
        rows.filter(|(_, (row, track))| {
            row.state.is_open() && track.error.is_none() && is_selected(row, track)
        })
        .map(|(index, (row, _))| (index, row.clone()))
        .collect()
    }

    /// Leaves a row alone that the other loop has finished in the meantime.
    fn update_row(&self, index: usize, update: impl FnOnce(&mut Row, &mut Track)) {
        let (record, tracks) = &mut *self.shared.lock();
        if record.rows[index].state.is_open() {
            update(&mut record.rows[index], &mut tracks[index]);
        }
    }

    fn report(&self, index: usize, nonce: u64, progress: WithdrawalProgress) {
        (self.call.on_event)(Event::Withdrawal { index, nonce, progress });
    }
}
