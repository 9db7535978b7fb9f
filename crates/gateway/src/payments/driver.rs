//! One task for each open payment, which repeats it through the engine until it is paid or failed.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use backon::{BackoffBuilder as _, ExponentialBuilder};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tovana_api::ErrorCode;
use tovana_client::IdempotencyKey;
use tovana_wallet::{Error as EngineError, Outcome, Plan, Transport as _};

use super::{Order, Payment, PaymentKind, PaymentState, lacks_funds};
use crate::Gateway;
use crate::error::{Error, Result};
use crate::store::StoredPayment;

/// Past this many open payments, a new one is refused. It is 10 s of the design load.
const MAX_OPEN_PAYMENTS: usize = 20_000;
/// Each running attempt holds a lock file open. Those that wait for base blocks have permits of
/// their own, so that they cannot hold up transfers.
const MAX_TRANSFER_ATTEMPTS: usize = 4_096;
const MAX_BRIDGE_ATTEMPTS: usize = 2_048;
const BACKOFF: ExponentialBuilder = ExponentialBuilder::new()
    .with_min_delay(Duration::from_secs(1))
    .with_max_delay(Duration::from_secs(30))
    .without_max_times()
    .with_jitter();
/// Another process with the same directory may end, and leave its payments open.
const RESUME_INTERVAL: Duration = Duration::from_secs(30);

pub struct Drivers {
    handles: Mutex<HashMap<String, Arc<Handle>>>,
    transfer_permits: Semaphore,
    bridge_permits: Semaphore,
}

#[derive(Default)]
struct Handle {
    /// Ends the delay before the next attempt.
    retry: Notify,
    /// Interrupts an attempt to pay.
    cancellation: CancellationToken,
    /// Changes after each attempt, and closes when the driver ends.
    attempts: watch::Sender<()>,
}

/// Each signal first starts the driver if none runs.
pub enum Signal {
    /// The payment has just been stored, and its first attempt can use this plan.
    Start(Box<(StoredPayment, Plan)>),
    Resume,
    Retry,
    /// The request to cancel is durable.
    Cancel,
}

impl Drivers {
    pub fn new() -> Self {
        Self {
            handles: Mutex::default(),
            transfer_permits: Semaphore::new(MAX_TRANSFER_ATTEMPTS),
            bridge_permits: Semaphore::new(MAX_BRIDGE_ATTEMPTS),
        }
    }

    pub fn count_open_payments(&self) -> usize {
        self.handles.lock().len()
    }

    pub fn check_room(&self) -> Result<()> {
        if self.count_open_payments() >= MAX_OPEN_PAYMENTS {
            let message = format!("{MAX_OPEN_PAYMENTS} payments are open, which is the limit");
            return Err(Error::new(ErrorCode::Overloaded, message));
        }
        Ok(())
    }
}

impl Gateway {
    pub(crate) async fn resume_open_payments(self: Arc<Self>) -> Infallible {
        loop {
            match self.store.list_open_ids().await {
                Ok(ids) => ids.iter().for_each(|id| drop(self.signal_driver(id, Signal::Resume))),
                Err(error) => tracing::error!(%error, "cannot list the open payments"),
            }
            sleep(RESUME_INTERVAL).await;
        }
    }

    /// Returns a receiver that wakes when the driver's current or next attempt has ended.
    pub(crate) fn signal_driver(self: &Arc<Self>, id: &str, signal: Signal) -> watch::Receiver<()> {
        let mut handles = self.drivers.handles.lock();
        let is_running = handles.contains_key(id);
        let handle = handles.entry(id.to_owned()).or_default().clone();
        let attempts = handle.attempts.subscribe();
        if let Signal::Cancel = signal {
            handle.cancellation.cancel();
        }
        if is_running {
            if let Signal::Retry | Signal::Cancel = signal {
                handle.retry.notify_waiters();
            }
            return attempts;
        }
        let (gateway, id) = (self.clone(), id.to_owned());
        let first = if let Signal::Start(first) = signal { Some(*first) } else { None };
        tokio::spawn(async move { gateway.drive_payment(&id, &handle, first).await });
        attempts
    }

    async fn drive_payment(
        &self,
        id: &str,
        handle: &Handle,
        mut first: Option<(StoredPayment, Plan)>,
    ) {
        for delay in BACKOFF.build() {
            let was_cancelled = handle.cancellation.is_cancelled();
            let first = first.take().filter(|_| !was_cancelled);
            let needs_retry = tokio::select! {
                result = Box::pin(self.advance_payment(id, first)) => result.unwrap_or_else(|error| {
                    tracing::debug!(id, error = error.message, "cannot update a payment");
                    true
                }),
                () = handle.cancellation.cancelled(), if !was_cancelled => continue,
            };
            let retry = {
                // Signals are sent under this lock, so none is lost.
                let mut handles = self.drivers.handles.lock();
                if was_cancelled != handle.cancellation.is_cancelled() {
                    continue;
                }
                if !needs_retry {
                    handles.remove(id);
                    return;
                }
                handle.attempts.send_replace(());
                handle.retry.notified()
            };
            timeout(delay, retry).await.ok();
        }
    }

    /// Makes one attempt, stores its result, and returns whether the payment needs another.
    async fn advance_payment(
        &self,
        id: &str,
        first: Option<(StoredPayment, Plan)>,
    ) -> Result<bool> {
        let (stored, plan) = match first {
            Some((stored, plan)) => (Some(stored), Some(plan)),
            None => (self.store.load_payment(id).await?, None),
        };
        let Some(StoredPayment { payment: last, order, .. }) =
            stored.filter(|it| it.payment.is_open())
        else {
            return Ok(false);
        };
        let _permit = match last.kind.waits_for_base_blocks() {
            true => self.drivers.bridge_permits.acquire().await,
            false => self.drivers.transfer_permits.acquire().await,
        };
        let result = match &order {
            Some(order) if !last.is_cancelling => self.pay_order(&last, order, plan).await,
            order => Box::pin(self.cancel_order(&last, order.as_ref())).await,
        };
        let payment = match result {
            Ok(payment) => payment,
            // Another version of a batch may yet pay a row of this one, until it is cancelled.
            Err(error @ EngineError::KeyReused { .. })
                if last.kind != PaymentKind::Batch || last.is_cancelling =>
            {
                last.clone().into_failed(Some(error.into()))
            }
            // The checks have not reported the rows that an interrupted attempt has paid.
            Err(error) if last.kind == PaymentKind::Batch && lacks_funds(&error) => {
                Payment { error: Some(error.into()), ..self.refresh_batch_rows(&last).await }
            }
            Err(error) => Payment { error: Some(error.into()), ..last.clone() },
        };
        let (is_open, created_ms) = (payment.is_open(), last.created_ms);
        let payment =
            Payment { created_ms, is_cancelling: is_open && last.is_cancelling, ..payment };
        if payment != last {
            let last_nonce = self.find_last_nonce(&payment).await;
            let event = (!is_open).then(|| self.build_payment_event(&payment));
            self.store.update_payment(payment.clone(), last_nonce, event).await?;
            self.monitor.record_payment(&payment);
        }
        Ok(is_open && !payment.is_collectable())
    }

    /// Returns `last` unchanged unless the engine knows all of its rows.
    async fn refresh_batch_rows(&self, last: &Payment) -> Payment {
        let report = Box::pin(self.engine.lookup(&last.id)).await;
        let found = report.map(|report| Payment::from_record(last.kind, &report.record));
        found.ok().filter(|it| it.summary.amount == last.summary.amount).unwrap_or(last.clone())
    }

    async fn pay_order(
        &self,
        last: &Payment,
        order: &Order,
        plan: Option<Plan>,
    ) -> std::result::Result<Payment, EngineError> {
        let plan = match plan {
            Some(plan) => plan,
            None => Box::pin(order.prepare(&self.engine, &last.id)).await?,
        };
        self.check_first_approval(&plan).await?;
        let report = self.engine.execute(plan, &|_| {}).await?;
        Ok(order.apply_terms(match order {
            Order::Link(_) => Box::pin(self.advance_link(report, last.is_cancelling)).await?,
            _ => Payment::from_report(last.kind, report),
        }))
    }

    async fn cancel_order(
        &self,
        last: &Payment,
        order: Option<&Order>,
    ) -> std::result::Result<Payment, EngineError> {
        let report = self.engine.cancel(&last.id, &|_| {}).await?;
        let has_no_rows = report.record.rows.is_empty();
        match (report.outcome, order) {
            (Outcome::Failed(failure), _) if has_no_rows => {
                Ok(last.clone().into_failed(Some(Error::from(&failure))))
            }
            (Outcome::Open(error), _)
                if !matches!(error, EngineError::Pending | EngineError::Unlisted) =>
            {
                Err(error)
            }
            // No row can execute any more. A repeat matches the rows that have, and follows them.
            (_, Some(order)) => self.pay_order(last, order, None).await,
            // Another copy of the wallet has paid it since the request to cancel.
            (_, None) => {
                let report = self.engine.lookup(&last.id).await?;
                match last.kind {
                    PaymentKind::Link => self.advance_link(report, true).await,
                    kind => Ok(Payment::from_report(kind, report)),
                }
            }
        }
    }

    /// Returns the nonce of the cancellation or the refunded withdrawal that has ended `payment`,
    /// for the reconciliation.
    async fn find_last_nonce(&self, payment: &Payment) -> Option<u64> {
        let key = IdempotencyKey::from_text(&payment.id).ok();
        let key = key.filter(|_| payment.summary.state == PaymentState::Failed)?;
        Some(self.engine.get_transport().read_key(key).await.ok()?.record?.nonce)
    }
}
