//! Assigns nonces to payments that have a key, so that many are in flight at once.
//!
//! The key makes such a payment execute once under any number of nonces. So when one leaves its
//! nonce unused, those behind it are interrupted, and sign again with lower nonces.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::{Arc, Weak};

use futures::channel::oneshot;
use futures::future::{Either, select};
use parking_lot::Mutex;
use tovana_client::ClientError;
use tovana_client::api::ErrorCode;
use tovana_protocol::Action;

use crate::call::{Call, NONCE_LOCK};
use crate::{Error, ExecutedAction, Signer, Store, Transport};

pub(crate) struct Pipeline<Lock> {
    /// The submissions of one engine share the store's nonce lock.
    shared_lock: futures::lock::Mutex<Weak<Lock>>,
    nonces: Mutex<Nonces>,
}

#[derive(Default)]
struct Nonces {
    /// The nonce after the highest one that has a receipt.
    used_end: u64,
    /// By first nonce: the end of each submission, and a sender whose drop interrupts it.
    in_flight: BTreeMap<u64, (u64, oneshot::Sender<()>)>,
}

/// The nonces of one submission. Dropping it frees those that are not used.
struct Reservation<'a> {
    nonces: &'a Mutex<Nonces>,
    first_nonce: u64,
    interruption: oneshot::Receiver<()>,
    is_used: bool,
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
        Self { shared_lock: Weak::new().into(), nonces: Mutex::default() }
    }
}

impl<Lock> Pipeline<Lock> {
    fn reserve_nonces(&self, min_nonce: u64, count: usize) -> Reservation<'_> {
        let mut nonces = self.nonces.lock();
        let reserved_end = nonces.in_flight.last_key_value().map_or(0, |(_, (end, _))| *end);
        let first_nonce = min_nonce.max(nonces.used_end).max(reserved_end);
        let (sender, interruption) = oneshot::channel();
        nonces.in_flight.insert(first_nonce, (first_nonce.saturating_add(count as u64), sender));
        Reservation { nonces: &self.nonces, first_nonce, interruption, is_used: false }
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        let mut nonces = self.nonces.lock();
        // After an interruption, another submission may have the same first nonce.
        let entry = nonces.in_flight.get(&self.first_nonce);
        if !entry.is_some_and(|(_, sender)| sender.is_connected_to(&self.interruption)) {
            return;
        }
        if self.is_used {
            nonces.in_flight.remove(&self.first_nonce);
        } else {
            nonces.in_flight.split_off(&self.first_nonce);
        }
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
        let (pipeline, _lock) = (&self.engine.pipeline, self.share_nonce_lock().await?);
        let mut reservation = pipeline.reserve_nonces(min_nonce, actions.len());
        let mut sent = Vec::new();
        for (action, nonce) in actions.into_iter().zip(reservation.first_nonce..) {
            let signed = self.sign_action(nonce, action, self.transport.generate_entropy()).await?;
            sent.push(self.register_action(signed));
        }
        let submission = pin!(self.submit_signed(sent));
        let batch = match select(submission, &mut reservation.interruption).await {
            Either::Left((batch, _)) => batch,
            Either::Right(_) => Batch { included: Vec::new(), end: BatchEnd::Interrupted },
        };
        reservation.is_used = matches!(batch.end, BatchEnd::Complete);
        let used_end = batch.included.last().map_or(0, |(_, it)| it.signed.nonce.saturating_add(1));
        let nonces = &mut *pipeline.nonces.lock();
        nonces.used_end = match batch.end {
            // The ledger may have lost its last blocks, so only the next read of the account counts.
            BatchEnd::Stopped(ClientError::Unacknowledged { .. }) => 0,
            _ => nonces.used_end.max(used_end),
        };
        Ok(batch)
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

    async fn share_nonce_lock(&self) -> Result<Arc<S::Lock>, Error> {
        let mut shared = self.engine.pipeline.shared_lock.lock().await;
        if let Some(lock) = shared.upgrade() {
            return Ok(lock);
        }
        let lock = Arc::new(self.acquire_lock(NONCE_LOCK).await?);
        *shared = Arc::downgrade(&lock);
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
