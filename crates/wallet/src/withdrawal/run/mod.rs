//! Follows the rows of a withdrawal until each is paid, has failed, or cannot continue.
//!
//! Two loops share the rows. One submits them to the side ledger and reads their keys. The other
//! watches the base ledger for Payouts, and posts each row that has none after `fronting_timeout`.
//! It never waits for the first, so no operator can delay an exit.

mod base_ledger;
mod side_ledger;

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};
use parking_lot::Mutex;
use tovana_client::WithdrawalProgress;
use tovana_protocol::{Amount, BaseHeight, Withdrawal};

use super::keys::has_record;
use crate::call::Call;
use crate::{Error, Event, Method, Record, Row, Signer, State, Store, Transport};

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
    is_submitted: bool,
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

    pub(crate) fn get_exit_delay(&self) -> Duration {
        MAX_EXIT_DELAY.min(self.transport.get_timeout() / EXIT_DELAY_DIVISOR)
    }
}

impl<S: Store, T: Transport, G: Signer> Run<'_, S, T, G> {
    /// Replaces the attempt of a row that has not executed, at most once in each call, or else stops
    /// following it.
    fn end_attempt(&self, index: usize, error: Error) {
        self.update_row(index, |row, track| {
            if row.state.is_due() && !track.has_payout && track.error.is_none() {
                match std::mem::take(&mut track.may_attempt) && has_record(row) {
                    true => row.state = State::Open,
                    false => track.error = Some(error),
                }
            }
        });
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
