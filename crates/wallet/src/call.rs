//! The context of one call of the engine, and the steps that all kinds of payment share.

use std::any::Any;
use std::collections::HashSet;
use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};
use futures::{StreamExt as _, stream};
use parking_lot::Mutex;
use tovana_client::{ClientError, Wallet};
use tovana_protocol::base::Txid;
use tovana_protocol::{
    Action, Address, Amount, FormatVersion, Operation, OperationId, PaymentIdentity, Receipt,
    Signature, SignedAction,
};

use crate::{
    AccountView, Engine, Error, Event, ExecutedAction, Kind, Method, OnEvent, Outcome, Proof,
    Record, Report, Signer, State, Store, Transport,
};

/// Held from the selection of base coins until the base ledger shows their change.
pub(crate) const COIN_LOCK: &str = "coins";

pub(crate) const CONCURRENT_READ_COUNT: usize = 16;
pub(crate) const MIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// A wait polls at this fraction of its duration so far, which suits any block interval.
const POLL_INTERVAL_DIVISOR: u32 = 16;

pub(crate) struct Call<'a, S: Store, T, G> {
    pub engine: &'a Engine<S, T, G>,
    /// The engine's transport, or its restriction to the watchers for an exit.
    pub transport: T,
    pub on_event: OnEvent<'a>,
    /// Whether a user sees the fee, so that an upper bound is not enough.
    pub is_quoted: bool,
    pub progress: Mutex<Progress>,
}

#[derive(Default)]
pub(crate) struct Progress {
    /// Whether the store may have the payment. From then on no error means that it will not execute.
    pub is_stored: bool,
    /// The call then writes nothing more, because its record may lack what that write had.
    pub has_failed_first_write: bool,
    /// The operations that this call has created.
    pub own_ids: HashSet<OperationId>,
    /// The first and the last row of a payroll, if they are in its current submission.
    pub boundary_rows: Vec<Action>,
    /// The transaction that merges the coins of a deposit which is not stored yet.
    pub merge_txid: Option<Txid>,
    pub paid_count: usize,
    /// The identity of the transfer that has decided a link.
    pub link_identity: Option<PaymentIdentity>,
    pub receipt: Option<Receipt>,
    /// Shows that the call which created a payment without a key has yet to report it.
    pub origin_lock: Option<Box<dyn Any + Send + Sync>>,
}

impl<S: Store, T: Transport, G: Signer> Call<'_, S, T, G> {
    pub fn get_address(&self) -> Address {
        self.engine.address
    }

    /// Whether the ledger has salts, keys and references, which era 1 lacks.
    pub fn has_identities(&self) -> bool {
        self.engine.rules.identifies_withdrawals_by_connector()
    }

    pub fn get_coin_wallet(&self) -> Result<&Wallet, Error> {
        let wallet = self.transport.get_coin_wallet();
        wallet.ok_or_else(|| Error::InvalidRequest("this wallet has no base coins".to_owned()))
    }

    pub fn compute_fee(&self, transfer_count: usize, record_count: usize) -> Amount {
        let fees = self.engine.rules.get_fees();
        let multiply = |fee: Amount, count| Amount(fee.0.saturating_mul(count as u64));
        multiply(fees.transfer_fee, transfer_count)
            .saturating_add(multiply(fees.record_fee, record_count))
    }

    pub async fn sign_action(
        &self,
        nonce: u64,
        action: Action,
        entropy: [u8; 32],
    ) -> Result<SignedAction, Error> {
        let network_id = self.transport.get_network_id();
        let mut signed = SignedAction {
            version: FormatVersion::V1,
            network_prefix: network_id.get_prefix(),
            sender: self.get_address(),
            nonce,
            action,
            signature: Signature([0; 64]),
        };
        signed.signature = self.engine.signer.sign_action(network_id, &signed, entropy).await?;
        Ok(signed)
    }

    /// Whether `signed` has the signature that `entropy` gives.
    pub async fn has_entropy(
        &self,
        signed: &SignedAction,
        entropy: [u8; 32],
    ) -> Result<bool, Error> {
        Ok(self.sign_action(signed.nonce, signed.action.clone(), entropy).await? == *signed)
    }

    /// Remembers that this call has created `signed`, and is about to send it.
    pub fn register_action(&self, signed: SignedAction) -> ExecutedAction {
        let id = Operation::from(signed.clone()).compute_id();
        self.progress.lock().own_ids.insert(id);
        ExecutedAction { signed, id, receipt: None }
    }

    /// Returns the state of the row that `executed` has paid.
    pub fn accept_transfer(&self, executed: &ExecutedAction) -> State {
        let mut progress = self.progress.lock();
        progress.paid_count += usize::from(progress.own_ids.remove(&executed.id));
        if executed.receipt.is_some() {
            progress.receipt.clone_from(&executed.receipt);
        }
        let (nonce, operation_id) = (Some(executed.signed.nonce), Some(executed.id));
        State::Paid(Proof { nonce, operation_id, ..Proof::default() })
    }

    /// Call it before anything that `record` permits is sent.
    pub async fn save_record(&self, record: &Record) -> Result<(), Error> {
        let is_new = !self.progress.lock().is_stored;
        if is_new && !record.is_reported {
            let lock = self.acquire_lock(&format_origin_lock(&record.id)).await?;
            self.progress.lock().origin_lock = Some(Box::new(lock));
        }
        if is_new {
            // A write may take effect even if it fails, or if this future is dropped.
            self.progress.lock().is_stored = true;
            (self.on_event)(Event::Storing { id: record.id.clone() });
        }
        let result = self.engine.store.save_record(record).await;
        self.progress.lock().has_failed_first_write |= is_new && result.is_err();
        result?;
        if is_new {
            (self.on_event)(Event::Stored { id: record.id.clone() });
        }
        Ok(())
    }

    /// Excludes other calls that pay or resume the payment `id` from this store.
    pub async fn lock_payment(&self, id: &str) -> Result<S::Lock, Error> {
        self.acquire_lock(&format_payment_lock(id)).await
    }

    /// Waits without limit, because each holder either makes progress or times out.
    pub async fn acquire_lock(&self, name: &str) -> Result<S::Lock, Error> {
        let (start, mut is_reported) = (self.transport.get_time(), false);
        loop {
            if let Some(lock) = self.engine.store.try_lock(name).await? {
                return Ok(lock);
            }
            if !std::mem::replace(&mut is_reported, true) {
                (self.on_event)(Event::Waiting);
            }
            let elapsed = self.transport.get_time().saturating_sub(start);
            let interval = (elapsed / POLL_INTERVAL_DIVISOR).min(MIN_POLL_INTERVAL * 8);
            self.transport.sleep(interval.max(MIN_POLL_INTERVAL)).await;
        }
    }

    /// Returns the first nonce that is not known to be used. The store may know more than
    /// `account`, unless the network has been recreated since and has lost those payments.
    pub async fn find_next_nonce(&self, account: &AccountView) -> Result<u64, Error> {
        let stored_nonce = self.engine.store.load_next_nonce().await?;
        let is_newer = stored_nonce > account.nonce
            && self.transport.read_nonce(stored_nonce - 1).await.is_ok();
        Ok(if is_newer { stored_nonce } else { account.nonce })
    }

    /// In era 1, a new operation would end a withdrawal that waits for the same nonce.
    pub async fn check_nonce_is_free(&self, account: &AccountView) -> Result<(), Error> {
        if self.has_identities() {
            return Ok(());
        }
        for Record { id, rows, .. } in self.engine.store.list_unfinished().await? {
            for attempt in rows.iter().filter_map(|row| row.state.get_attempt()) {
                let debit = attempt.withdrawal.amount.saturating_add(attempt.withdrawal.fee);
                if attempt.nonce == account.nonce
                    && debit <= account.balance
                    && self.transport.read_base_tip().await? < attempt.withdrawal.connector_deadline
                {
                    return Err(Error::NonceHeld { id });
                }
            }
        }
        Ok(())
    }

    /// Sleeps for one poll interval of a wait that began at `start`.
    pub async fn wait_for_poll(&self, start: Duration) {
        let interval = self.transport.get_time().saturating_sub(start) / POLL_INTERVAL_DIVISOR;
        self.transport.sleep(interval.clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)).await;
    }

    /// Waits before a retry. Fails if the timeout has passed since `start`.
    pub async fn wait_for_retry(&self, start: Duration, cause: &str) -> Result<(), Error> {
        let elapsed = self.transport.get_time().saturating_sub(start);
        if elapsed >= self.transport.get_timeout() {
            return Err(ClientError::Unavailable { elapsed, last_error: cause.to_owned() }.into());
        }
        self.wait_for_poll(start).await;
        Ok(())
    }

    /// Returns `None` if `task` takes longer than `timeout`.
    pub async fn run_within<R>(
        &self,
        timeout: Duration,
        task: impl Future<Output = R>,
    ) -> Option<R> {
        match select(pin!(task), pin!(self.transport.sleep(timeout))).await {
            Either::Left((result, _)) => Some(result),
            Either::Right(_) => None,
        }
    }

    /// Brings the states of `record` up to date with the ledgers, and signs nothing new.
    pub async fn refresh_record(&self, record: &mut Record) -> Result<(), Error> {
        match record.method {
            _ if record.is_finished() => Ok(()),
            Method::Salted { .. } => self.refresh_salted(record).await.map(drop),
            Method::Chained { .. } => self.refresh_chain(record).await,
            Method::LegacyTransfers { .. } => {
                self.refresh_legacy(record, &mut Default::default()).await
            }
            Method::Withdrawal { .. } => self.refresh_withdrawals(record).await,
            Method::Deposit { .. } => self.refresh_deposit(record).await,
            Method::BasePayment { .. } => self.refresh_base_payment(record).await,
        }
    }

    /// Stores the states of a stored `record`, and reports them. `result` is that of the call's work.
    pub async fn finish_call(
        &self,
        record: Record,
        result: Result<(), Error>,
    ) -> Result<Report, Error> {
        if !self.progress.lock().is_stored {
            let merge = self.progress.lock().merge_txid.zip(record.get_base_fee());
            return match (result, merge) {
                (Ok(()), _) => Ok(self.build_report(record, None)),
                (Err(error), None) => Err(error),
                (Err(cause), Some((txid, fee))) => {
                    Err(Error::AfterMerge { txid, fee, cause: cause.into() })
                }
            };
        }
        // The ledgers have the outcome, so a later call finds it again.
        let is_writable = !self.progress.lock().has_failed_first_write;
        if is_writable && let Err(error) = self.engine.store.save_record(&record).await {
            tracing::warn!(%error, "the outcome of {record} is not stored");
        }
        Ok(self.build_report(record, result.err()))
    }

    pub fn build_report(&self, record: Record, error: Option<Error>) -> Report {
        let failure = record.list_states().find_map(|state| match state {
            State::Failed(failure) => Some(failure.clone()),
            _ => None,
        });
        let outcome = match error {
            _ if record.is_finished() => failure.map_or(Outcome::Paid, Outcome::Failed),
            Some(error) => Outcome::Open(error),
            None if record.unlisted_state.is_some()
                && (!record.rows.is_empty() || record.get_kind() == Kind::Withdrawal) =>
            {
                Outcome::Open(Error::Unlisted)
            }
            None if record.list_states().any(State::is_due) => Outcome::Open(Error::Unexecuted),
            None => Outcome::Open(Error::Pending),
        };
        let Progress { paid_count, receipt, origin_lock, .. } =
            std::mem::take(&mut *self.progress.lock());
        Report { record, outcome, paid_count, receipt, _origin_lock: origin_lock }
    }
}

pub(crate) fn format_payment_lock(id: &str) -> String {
    format!("payment {id}")
}

pub(crate) fn format_origin_lock(id: &str) -> String {
    format!("origin {id}")
}

/// Runs a limited number of `tasks` at a time, and returns their results in order.
pub(crate) async fn run_concurrently<Task: Future>(tasks: Vec<Task>) -> Vec<Task::Output> {
    stream::iter(tasks).buffered(CONCURRENT_READ_COUNT).collect().await
}
