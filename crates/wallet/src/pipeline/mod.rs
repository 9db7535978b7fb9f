//! Assigns nonces to payments that have a key, so that many are in flight at once.
//!
//! The key makes such a payment execute once under any number of nonces. When one leaves its nonce
//! unused, the next payment takes that nonce. If none comes, the last one in flight signs again with
//! it. The payments in between keep their signatures.

mod account;
mod nonces;

use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::{Either, select};
use parking_lot::Mutex;
use tovana_client::ClientError;
use tovana_client::api::ErrorCode;
use tovana_protocol::{Action, Amount, Digest};

use self::account::SharedRead;
use self::nonces::{Nonces, Reservation, Standing, sum_amounts};
use crate::call::{Call, MIN_POLL_INTERVAL};
use crate::{Error, ExecutedAction, Signer, Store, Transport};

/// A submission looks for a gap below it at a quarter of its age, within these bounds. A new
/// payment has one such interval to fill the gap.
const MIN_GAP_CHECK_INTERVAL: Duration = Duration::from_millis(50);
const MAX_GAP_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// How long overlapping submissions keep the nonce lock before they let a waiting process have it.
const NONCE_TURN: Duration = Duration::from_secs(1);
/// Held while a nonce is selected and until its operation has an answer.
const NONCE_LOCK: &str = "nonces";
/// Held by the next in line for the nonce lock.
const NONCE_QUEUE_LOCK: &str = "nonce queue";

pub(crate) struct Pipeline<Lock> {
    /// The submissions of one engine share the store's nonce lock. Its turn began at this time.
    shared_lock: futures::lock::Mutex<(Weak<Lock>, Duration)>,
    nonces: Mutex<Nonces>,
    /// Each running [`Engine::prepare_unquoted`](crate::Engine::prepare_unquoted) holds a clone.
    preparations: Arc<()>,
    proved_read: SharedRead,
    latest_read: SharedRead,
}

/// Releases a reservation when it is dropped.
struct ReservationGuard<'a> {
    nonces: &'a Mutex<Nonces>,
    reservation: Reservation,
    /// The nonces from this one on count as gaps, until a read of the account shows them as used.
    first_free: u64,
}

/// The result of one submission.
pub(crate) struct Batch {
    /// The index and the operation of each action that has a receipt, in order.
    pub included: Vec<(usize, ExecutedAction)>,
    pub end: BatchEnd,
}

pub(crate) enum BatchEnd {
    Complete,
    /// An earlier nonce was left unused. Nothing is known to be wrong with these actions.
    Interrupted,
    /// Another operation of the account has interfered. Read the ledger, and retry.
    Conflict(ClientError),
    Stopped(ClientError),
}

impl<Lock> Default for Pipeline<Lock> {
    fn default() -> Self {
        let (nonces, preparations, proved_read, latest_read) = Default::default();
        Self {
            shared_lock: (Weak::new(), Duration::ZERO).into(),
            nonces,
            preparations,
            proved_read,
            latest_read,
        }
    }
}

impl<Lock> Pipeline<Lock> {
    /// Whether the engine's payments overlap. Their checks count too, because a burst would otherwise
    /// read a proof for each payment until the first one has its nonce.
    pub(crate) fn is_busy(&self) -> bool {
        let preparation_count = Arc::strong_count(&self.preparations) - 1;
        preparation_count > 1 || self.nonces.lock().is_busy()
    }

    /// The preparation counts until the result is dropped.
    pub(crate) fn start_preparation(&self) -> Arc<()> {
        self.preparations.clone()
    }
}

impl Drop for ReservationGuard<'_> {
    fn drop(&mut self) {
        self.nonces.lock().release(&self.reservation, self.first_free);
    }
}

impl<S: Store, T: Transport, G: Signer> Call<'_, S, T, G> {
    /// Signs `actions`, each of which has a key, with the next nonces from `min_nonce` on, and
    /// submits them.
    pub(crate) async fn submit_keyed(
        &self,
        actions: Vec<Action>,
        min_nonce: u64,
    ) -> Result<Batch, Error> {
        let _lock = self.share_nonce_lock().await?;
        let mut guard = match self.reserve_nonces(&actions, min_nonce).await {
            Ok(guard) => guard,
            Err(error) => return Ok(Batch { included: Vec::new(), end: BatchEnd::Stopped(error) }),
        };
        let (reservation, mut sent) = (guard.reservation.clone(), Vec::new());
        for (action, nonce) in actions.into_iter().zip(reservation.nonces.start..) {
            let signed = self.sign_keyed(nonce, action).await?;
            sent.push(self.register_action(signed));
        }
        let (submission, interruption) =
            (pin!(self.submit_signed(sent)), pin!(self.wait_for_interruption(&reservation)));
        let batch = match select(submission, interruption).await {
            Either::Left((batch, _)) => batch,
            Either::Right(_) => Batch { included: Vec::new(), end: BatchEnd::Interrupted },
        };
        let mut nonces = self.engine.pipeline.nonces.lock();
        if let Some((_, last)) = batch.included.last() {
            guard.first_free = last.signed.nonce.saturating_add(1);
            nonces.mark_used(guard.first_free);
        }
        if let BatchEnd::Stopped(ClientError::Unacknowledged { .. }) = batch.end {
            nonces.forget_ledger();
        }
        drop(nonces);
        Ok(batch)
    }

    /// Refuses transfers that the balance cannot cover after the actions in flight. The ledger's
    /// refusal would hold up every later nonce until enough nodes had confirmed it.
    async fn reserve_nonces(
        &self,
        actions: &[Action],
        min_nonce: u64,
    ) -> Result<ReservationGuard<'_>, ClientError> {
        let debits: Vec<_> = actions.iter().map(|action| self.compute_min_debit(action)).collect();
        let required = Amount(sum_amounts(&debits).try_into().unwrap_or(u64::MAX));
        let is_checked = actions.iter().all(|action| action.get_transfer().is_some());
        let try_reserve = || {
            let nonces = &self.engine.pipeline.nonces;
            let mut locked = nonces.lock();
            let balance = locked.get_available().map(|(account, _)| account.balance);
            let reservation = match balance {
                Some(balance) if balance >= required => locked.reserve(min_nonce, &debits),
                Some(balance) if is_checked => {
                    return Err(ClientError::InsufficientBalance { balance, required });
                }
                None if is_checked => locked.reserve(min_nonce, &debits),
                // A signed withdrawal may have executed unseen, so it is sent without known funds.
                // The balance then stays available to others.
                _ => locked.reserve(min_nonce, &vec![Amount::ZERO; debits.len()]),
            };
            Ok(ReservationGuard { nonces, first_free: reservation.nonces.start, reservation })
        };
        if let Ok(guard) = try_reserve() {
            return Ok(guard);
        }
        self.read_shared_account(true).await?;
        try_reserve()
    }

    /// Omits the fee for a new recipient, which only the ledger knows.
    fn compute_min_debit(&self, action: &Action) -> Amount {
        let Some((recipient, amount)) = action.get_transfer() else {
            let withdrawal = action.get_withdrawal();
            return withdrawal.map_or(Amount::ZERO, |it| it.amount.saturating_add(it.fee));
        };
        let has_new_key = matches!(action, Action::Pay(payment)
            if payment.identity.get_chain_link().is_some_and(|(_, previous)| previous == Digest::ZERO));
        let fee = self.compute_fee(1, has_new_key.into());
        if recipient == self.get_address() { fee } else { fee.saturating_add(amount) }
    }

    /// Returns once `reservation` must be given up, so that its actions sign again with lower nonces.
    async fn wait_for_interruption(&self, reservation: &Reservation) {
        let (start, mut previous) = (self.transport.get_time(), Standing::Valid);
        loop {
            let interval = self.transport.get_time().saturating_sub(start) / 4;
            self.transport
                .sleep(interval.clamp(MIN_GAP_CHECK_INTERVAL, MAX_GAP_CHECK_INTERVAL))
                .await;
            match self.engine.pipeline.nonces.lock().get_standing(reservation) {
                Standing::Evicted => return,
                Standing::Behind if previous == Standing::Behind => return,
                standing => previous = standing,
            }
        }
    }

    /// Submits actions that have consecutive nonces.
    pub(crate) async fn submit_signed(&self, sent: Vec<ExecutedAction>) -> Batch {
        let actions: Vec<_> = sent.iter().map(|it| it.signed.clone()).collect();
        let mut submitted = self.transport.submit_actions(&actions).await;
        submitted.included_indexes.sort_unstable();
        let mut included: Vec<_> =
            submitted.included_indexes.iter().map(|&index| (index, sent[index].clone())).collect();
        if let Some((_, last)) = included.last_mut() {
            last.receipt = submitted.receipt;
        }
        let end = match submitted.error {
            None => BatchEnd::Complete,
            Some(error) if is_conflict(&error) => BatchEnd::Conflict(error),
            Some(error) => BatchEnd::Stopped(error),
        };
        Batch { included, end }
    }

    /// Excludes every other submission from this store.
    pub(crate) async fn lock_nonces(&self) -> Result<S::Lock, Error> {
        let _queue = self.acquire_lock(NONCE_QUEUE_LOCK).await?;
        self.acquire_lock(NONCE_LOCK).await
    }

    async fn share_nonce_lock(&self) -> Result<Arc<S::Lock>, Error> {
        let (store, time) = (&self.engine.store, self.transport.get_time());
        let (shared, turn_start) = &mut *self.engine.pipeline.shared_lock.lock().await;
        if let Some(lock) = shared.upgrade() {
            if time.saturating_sub(*turn_start) < NONCE_TURN {
                return Ok(lock);
            }
            if store.try_lock(NONCE_QUEUE_LOCK).await?.is_some() {
                *turn_start = time;
                return Ok(lock);
            }
        }
        let wait_start = self.transport.get_time();
        let lock = Arc::new(self.lock_nonces().await?);
        // After a wait, the previous holder has used the nonces that the submissions have read.
        if self.transport.get_time().saturating_sub(wait_start) >= MIN_POLL_INTERVAL {
            self.read_shared_account(true).await.ok();
        }
        (*shared, *turn_start) = (Arc::downgrade(&lock), self.transport.get_time());
        Ok(lock)
    }
}

/// Whether another operation of the account may have caused `error`.
fn is_conflict(error: &ClientError) -> bool {
    use ErrorCode::{DuplicatePayment, IdempotencyKeyReused, InvalidOperation};
    error.get_code().is_some_and(|code| {
        code.is_nonce_used()
            || matches!(code, DuplicatePayment | IdempotencyKeyReused | InvalidOperation)
    })
}
