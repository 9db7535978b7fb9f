//! Watches the connectors of a withdrawal, and posts each attempt that has no Payout in time.

use std::time::Duration;

use tovana_client::{ClientError, WithdrawalProgress};
use tovana_protocol::BaseHeight;
use tovana_protocol::base::Txid;

use super::Run;
use crate::call::run_concurrently;
use crate::withdrawal::keys::build_action;
use crate::{Attempt, Error, Proof, Row, Signer, State, Store, Transport};

const MEMPOOL_READ_INTERVAL: Duration = Duration::from_millis(500);

/// The base ledger's view of one attempt.
struct Watch<Posting> {
    attempt: Option<Attempt>,
    payout: Option<(Txid, u32)>,
    posting: Option<Posting>,
    is_post_final: bool,
    /// It doubles with each repost, because a lying watcher can deny every post, and each has a fee.
    repost_delay_blocks: u32,
}

impl<S: Store, T: Transport, G: Signer> Run<'_, S, T, G> {
    pub(super) async fn follow_base_ledger(&self) -> Result<(), Error> {
        let (call, start) = (self.call, self.call.transport.get_time());
        let build_watch = |_| Watch {
            attempt: None,
            payout: None,
            posting: None,
            is_post_final: false,
            repost_delay_blocks: 0,
        };
        let mut watches: Vec<_> = (0..self.shared.lock().1.len()).map(build_watch).collect();
        let (mut last_view, mut last_time) = (None, start);
        while self.is_active() {
            let tip = self.wait_for_height(BaseHeight(0)).await;
            let rows = self.list_rows(|row, _| row.state.get_attempt().is_some());
            let postable_count = self.list_rows(|_, track| track.is_postable).len();
            let (view, time) = (Some((tip, rows.len(), postable_count)), call.transport.get_time());
            // A file is read once in each block. A single row also shows its Payout in the mempool.
            if view != last_view || rows.len() == 1 && time >= last_time + MEMPOOL_READ_INTERVAL {
                (last_view, last_time) = (view, time);
                let (mut remaining, mut tasks) = (watches.iter_mut().enumerate(), Vec::new());
                for (index, row) in &rows {
                    let Some((_, watch)) = remaining.find(|(other, _)| other == index) else {
                        break;
                    };
                    tasks.push(self.watch_row(*index, row, watch, tip));
                }
                for result in run_concurrently(tasks).await {
                    match result {
                        Err(Error::Client(error)) if error.is_transient() => last_view = None,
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
        if payout.is_some_and(|it| {
            !it.has_signature && it.confirmation_count >= parameters.confirmations
        }) {
            // The side ledger shows whether another attempt of the row has spent the connector.
            if row.state.is_due() {
                let read = self.read_row(row).await.unwrap_or_else(|| row.clone());
                self.update_row(index, |row, _| *row = read);
                self.end_attempt(index, Error::ConnectorUsed);
            }
            return Ok(());
        }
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
            let is_used =
                self.call.run_within(self.call.get_exit_delay(), self.is_connector_used(row)).await;
            match self.read_row(row).await.map(|read| read.state) {
                Some(State::Paid(recorded)) => proof.nonce = recorded.nonce,
                Some(state @ (State::Attempted(_) | State::Failed(_))) if is_used == Some(true) => {
                    self.update_row(index, |row, track| {
                        (row.state, track.has_payout) = (state, false)
                    });
                    return self.end_attempt(index, Error::ConnectorUsed);
                }
                _ => {}
            }
        } else if let Some(attempt) = row.state.get_attempt() {
            // The row's receipt may be for the logged copy of an exit, which has only used a nonce.
            let read =
                self.call.transport.find_connector_nonce(attempt.withdrawal.connector.outpoint);
            if let Some(Ok(Some(nonce))) =
                self.call.run_within(self.call.get_exit_delay(), read).await
            {
                proof.nonce = Some(nonce);
            }
        }
        self.update_row(index, |row, track| {
            let paid = row.state.get_attempt().map(|it| &it.withdrawal);
            let is_own = track.own_withdrawal.take_if(|own| Some(&*own) == paid).is_some();
            self.call.progress.lock().paid_count += usize::from(is_own);
            row.state = State::Paid(proof);
        });
    }

    /// Returns a refreshed copy of `row`, unless the nodes give no answer soon.
    async fn read_row(&self, row: &Row) -> Option<Row> {
        let (call, mut read) = (self.call, row.clone());
        call.run_within(call.get_exit_delay(), call.refresh_rows(vec![&mut read], true))
            .await?
            .ok()?;
        Some(read)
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
        // An operator may relay an exit too, and the base ledger shows whether it did.
        let post = call.engine.transport.advance_posting(posting, tip).await?;
        self.update_row(index, |_, track| track.post_height = post.map(|(_, height)| height));
        if let Some((txid, height)) = post
            && tip.count_blocks_since(height) + 1 >= parameters.confirmations
        {
            watch.is_post_final = true;
            self.report(index, attempt.nonce, WithdrawalProgress::Posted { txid });
        }
        Ok(())
    }
}
