//! Accepts, looks up and cancels payments. A driver does the work of each open one.

mod driver;
mod links;
mod order;
mod view;

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep_until, timeout_at};
use tovana_api::ErrorCode;
use tovana_client::IdempotencyKey;
use tovana_platform::time::get_unix_time_ms;
use tovana_protocol::Amount;
use tovana_wallet::{
    Error as EngineError, Kind, Outcome, Plan, Quote, Record, State, Transport as _, is_reserved_id,
};

pub use self::driver::{Drivers, Signal};
pub use self::order::*;
pub use self::view::*;
use crate::Gateway;
use crate::error::{Code, Error, Result};
use crate::store::{Insertion, StoredPayment};
use crate::tokens::Token;

/// How long a request waits for the side ledger, before it answers `open`.
pub const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
/// The store is polled, because another process may share it.
const WAIT_POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Gateway {
    /// Accepts `order`, or finds that it has been accepted before.
    pub(crate) async fn put_payment(
        self: Arc<Self>,
        token: Token,
        id: String,
        order: Order,
    ) -> Result<Payment> {
        let deadline = Instant::now() + ATTEMPT_TIMEOUT;
        let (stored, plan) = match self.store.load_payment(&id).await? {
            Some(stored) => (stored, None),
            None => self.accept_order(token, &id, &order).await?,
        };
        if stored.order.as_ref().is_some_and(|accepted| *accepted != order) {
            return Err(EngineError::KeyReused { id }.into());
        }
        check_kind(&stored.payment, order.get_kind(), ErrorCode::IdempotencyKeyReused)?;
        let signal =
            plan.map_or(Signal::Retry, |plan| Signal::Start(Box::new((stored.clone(), plan))));
        let stored = self.wait_for_attempt(stored, signal, deadline).await;
        // The gateway has not accepted `order`, so it has no open payment with these terms to show.
        if stored.order.is_none() && stored.payment.is_open() {
            let message = format!(
                "id {id:?} was cancelled before this request, and the ledger has not executed the \
                 cancellation yet; repeat the request for the outcome"
            );
            return Err(Error::new(ErrorCode::Unavailable, message));
        }
        self.add_link_code(token, stored).await
    }

    /// Returns a plan unless a concurrent request has stored the payment first.
    async fn accept_order(
        &self,
        token: Token,
        id: &str,
        order: &Order,
    ) -> Result<(StoredPayment, Option<Plan>)> {
        self.check_joint_kind(order.get_kind())?;
        order.check_row_count()?;
        check_outflow(token, order.compute_outflow(1))?;
        self.drivers.check_room()?;
        let plan = match order.prepare(&self.engine, id).await {
            Err(error)
                if lacks_funds(&error)
                    && let Order::Batch(batch) = order =>
            {
                let row_count = batch.rows.len() as u64;
                return self.accept_begun_batch(token, id, order, row_count, error).await;
            }
            result => result?,
        };
        // An earlier release may have paid under such an identifier, and a repeat must say so.
        if !plan.get_rows().iter().all(|row| matches!(row.state, State::Paid(_))) {
            check_unreserved(id)?;
        }
        check_outflow(token, order.compute_outflow(plan.get_rows().len()))?;
        let Quote { total, max_fee, merge_fee, .. } = plan.quote;
        let cost = match order {
            Order::Deposit(_) => {
                max_fee.unwrap_or_default().saturating_add(merge_fee.unwrap_or_default())
            }
            // The answer reveals the link even if another copy of the wallet has funded it.
            Order::Link(order) => total.max(order.amount),
            _ => total,
        };
        let payment = order.apply_terms(Payment::from_record(order.get_kind(), plan.get_record()));
        let (stored, is_new) =
            self.insert_payment(token, cost, payment, Some(order.clone())).await?;
        Ok((stored, is_new.then_some(plan)))
    }

    /// A batch that lacks funds is refused with `error`, unless another copy of the wallet has paid
    /// some of its rows. Only a stored batch shows those, and can be cancelled.
    async fn accept_begun_batch(
        &self,
        token: Token,
        id: &str,
        order: &Order,
        row_count: u64,
        error: EngineError,
    ) -> Result<(StoredPayment, Option<Plan>)> {
        let key = IdempotencyKey::from_text(id)?;
        if self.engine.get_transport().read_key(key).await?.record.is_none() {
            return Err(error.into());
        }
        let mut payment = Payment::from_id(order.get_kind(), id);
        payment.summary.amount = order.compute_outflow(1);
        // Each row may add its key and its recipient to the state.
        let fees = self.get_client().get_rules().get_fees();
        let row_fee = fees.transfer_fee.0.saturating_add(fees.record_fee.0.saturating_mul(2));
        let cost =
            (payment.summary.amount).saturating_add(Amount(row_fee.saturating_mul(row_count)));
        Ok((self.insert_payment(token, cost, payment, Some(order.clone())).await?.0, None))
    }

    /// Returns the stored payment, and whether it is new.
    async fn insert_payment(
        &self,
        token: Token,
        cost: Amount,
        payment: Payment,
        order: Option<Order>,
    ) -> Result<(StoredPayment, bool)> {
        let payment = Payment { created_ms: Some(get_unix_time_ms()), ..payment };
        let stored = StoredPayment { payment, order, token_digest: token.digest };
        match self.store.insert_payment(stored.clone(), cost, token.daily_limit).await? {
            Insertion::Inserted => Ok((stored, true)),
            Insertion::Exists(stored) => Ok((*stored, false)),
            Insertion::OverLimit { remaining } => Err(Error::new(
                Code::LimitExceeded,
                format_args!(
                    "it costs up to {cost}, and the token's daily_limit leaves {remaining}"
                ),
            )),
        }
    }

    /// Waits up to `wait` for an open payment to end. If the store lacks it, the ledger answers.
    pub(crate) async fn get_payment(
        self: &Arc<Self>,
        token: Token,
        kind: PaymentKind,
        id: &str,
        wait: Duration,
    ) -> Result<Payment> {
        let deadline = Instant::now() + wait;
        // Reading a batch's rows takes the store's only reader for milliseconds, so a poll omits them.
        while Instant::now() < deadline
            && self.store.load_summary(id).await?.is_some_and(|it| it.kind == kind && it.is_open())
        {
            sleep_until(deadline.min(Instant::now() + WAIT_POLL_INTERVAL)).await;
        }
        if let Some(stored) = self.store.load_payment(id).await? {
            check_kind(&stored.payment, kind, ErrorCode::NotFound)?;
            return self.add_link_code(token, stored).await;
        }
        self.lookup_payment(kind, id).await?.ok_or_else(|| {
            let message = format!("neither this gateway nor the ledger has the {kind} {id:?}");
            Error::new(ErrorCode::NotFound, message)
        })
    }

    /// Reads a payment that the gateway's store lacks, such as one that is newer than its backup.
    async fn lookup_payment(&self, kind: PaymentKind, id: &str) -> Result<Option<Payment>> {
        let mut report = self.engine.lookup(id).await?;
        let record @ Record { rows, created_ms, .. } = &report.record;
        let found_kind = match record.get_kind() {
            Kind::Withdrawal | Kind::Exit => PaymentKind::Withdrawal,
            Kind::Deposit => PaymentKind::Deposit,
            _ if rows.len() > 1 => PaymentKind::Batch,
            _ if self.engine.get_link(record).is_some() => PaymentKind::Link,
            // A cancellation does not show what it has ended.
            _ if rows.is_empty() || kind == PaymentKind::Batch => kind,
            _ => PaymentKind::Payment,
        };
        match report.outcome {
            Outcome::Open(EngineError::Unexecuted)
                if rows.is_empty() && record.get_kind() == Kind::Transfer =>
            {
                return Ok(None);
            }
            // The ledger does not show whether a batch has more rows than the one that has executed.
            Outcome::Paid if found_kind == PaymentKind::Batch && *created_ms == 0 => {
                report.outcome = Outcome::Open(EngineError::Unlisted);
            }
            _ => {}
        }
        let payment = match found_kind {
            PaymentKind::Link => self.advance_link(report, false).await?,
            _ => Payment::from_report(found_kind, report),
        };
        check_kind(&payment, kind, ErrorCode::NotFound).map(|()| Some(payment))
    }

    /// An identifier that has no payment yet is cancelled too, so that a late request pays nothing.
    pub(crate) async fn cancel_payment(
        self: Arc<Self>,
        token: Token,
        kind: PaymentKind,
        id: String,
    ) -> Result<Payment> {
        let deadline = Instant::now() + ATTEMPT_TIMEOUT;
        let mut stored = match self.store.load_payment(&id).await? {
            Some(stored) => stored,
            None => match self.lookup_payment(kind, &id).await? {
                Some(payment) if !payment.is_open() => return Ok(payment),
                // Only a request with its terms can follow it to its end.
                Some(_) => {
                    let message = format!(
                        "another copy of the wallet has begun the {kind} {id:?}; repeat its PUT \
                         request here, and then cancel it"
                    );
                    return Err(Error::new(ErrorCode::InvalidOperation, message));
                }
                None => self.accept_cancellation(token, kind, &id).await?,
            },
        };
        check_kind(&stored.payment, kind, ErrorCode::NotFound)?;
        if stored.payment.is_open() && !stored.payment.is_cancelling {
            self.start_cancellation(token, &stored).await?;
            stored.payment.is_cancelling = true;
        }
        Ok(self.wait_for_attempt(stored, Signal::Cancel, deadline).await.payment)
    }

    /// Nothing undoes it, and the caller then sends [`Signal::Cancel`].
    pub(crate) async fn start_cancellation(
        &self,
        token: Token,
        stored: &StoredPayment,
    ) -> Result<()> {
        let id = &stored.payment.id;
        if !token.controls_payment(stored.token_digest) {
            let message = format!(
                "another token has created {id:?}, and a token with a limit cancels only its own"
            );
            return Err(Error::new(Code::Forbidden, message));
        }
        Ok(self.store.request_cancellation(id).await?)
    }

    async fn accept_cancellation(
        &self,
        token: Token,
        kind: PaymentKind,
        id: &str,
    ) -> Result<StoredPayment> {
        check_unreserved(id)?;
        self.check_joint_kind(kind)?;
        self.drivers.check_room()?;
        let fees = self.get_client().get_rules().get_fees();
        let cost = fees.transfer_fee.saturating_add(fees.record_fee);
        let payment = Payment { is_cancelling: true, ..Payment::from_id(kind, id) };
        Ok(self.insert_payment(token, cost, payment, None).await?.0)
    }

    /// Returns what the store has after the driver's next attempt. It waits for no base block.
    async fn wait_for_attempt(
        self: &Arc<Self>,
        stored: StoredPayment,
        signal: Signal,
        deadline: Instant,
    ) -> StoredPayment {
        let payment = &stored.payment;
        if !payment.is_open() {
            return stored;
        }
        let mut attempts = self.signal_driver(&payment.id, signal);
        if payment.kind.waits_for_base_blocks() && !payment.is_cancelling {
            return stored;
        }
        timeout_at(deadline, attempts.changed()).await.ok();
        self.store.load_payment(&payment.id).await.ok().flatten().unwrap_or(stored)
    }
}

/// All kinds share one set of identifiers, as they do on the ledger.
fn check_kind(payment: &Payment, expected: PaymentKind, code: ErrorCode) -> Result<()> {
    let Payment { id, kind, .. } = payment;
    match *kind == expected {
        true => Ok(()),
        false => Err(Error::new(code, format_args!("{id:?} is a {kind}; expected a {expected}"))),
    }
}

/// The engine takes such an identifier for one that it has generated, and not for a key.
fn check_unreserved(id: &str) -> Result<()> {
    match is_reserved_id(id) {
        false => Ok(()),
        true => Err(Error::from_malformed(format_args!(
            "id is {id:?}; the form transfer-NUMBER-HEX, with 32 hexadecimal digits, is reserved"
        ))),
    }
}

fn lacks_funds(error: &EngineError) -> bool {
    error.get_code() == Some(ErrorCode::InsufficientBalance)
}

/// It needs no ledger, so a request above a limit gets this error whatever the balance is.
fn check_outflow(token: Token, outflow: Amount) -> Result<()> {
    for (name, limit) in [("max_amount", token.max_amount), ("daily_limit", token.daily_limit)] {
        if let Some(limit) = limit.filter(|&limit| outflow > limit) {
            let message = format!("the request spends {outflow}; the token's {name} is {limit}");
            return Err(Error::new(Code::LimitExceeded, message));
        }
    }
    Ok(())
}
