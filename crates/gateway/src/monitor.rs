//! Readiness and metrics.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tokio::time::{Instant, sleep};
use tovana_api::ErrorCode;
use tovana_platform::time::get_unix_time_ms;

use crate::Gateway;
use crate::error::{Error, Result};
use crate::payments::{Payment, PaymentKind, PaymentState};

const PROBE_INTERVAL: Duration = Duration::from_secs(2);
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// Nodes leave and return, so the nearest ones are measured again.
const NODE_SELECTION_INTERVAL: Duration = Duration::from_mins(5);
const MAX_COUNTED_EVENTS: u32 = 100_000;
/// A receiver that is down fails hundreds of deliveries a second.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

type Counters<const LABEL_COUNT: usize> = Family<[(&'static str, String); LABEL_COUNT], Counter>;

pub struct Monitor {
    registry: Registry,
    readiness: Mutex<Result<()>>,
    last_warning_time: Mutex<Option<Instant>>,
    ready: Gauge,
    balance: Gauge,
    open_payments: Gauge,
    undelivered_events: Gauge,
    responses: Counters<1>,
    payments: Counters<2>,
    payment_seconds: Histogram,
    deliveries: Counters<1>,
    sweeps: Counters<1>,
    statement_errors: Counter,
}

impl Monitor {
    pub fn new() -> Self {
        let (ready, balance, open_payments, undelivered_events) = Default::default();
        let (responses, payments, deliveries, sweeps, statement_errors) = Default::default();
        let mut monitor = Self {
            registry: Registry::with_prefix("tovana_gateway"),
            readiness: Err(Error::new(ErrorCode::Unavailable, "the gateway is starting")).into(),
            last_warning_time: Mutex::default(),
            payment_seconds: Histogram::new(exponential_buckets(0.025, 2.0, 12)),
            ready,
            balance,
            open_payments,
            undelivered_events,
            responses,
            payments,
            deliveries,
            sweeps,
            statement_errors,
        };
        macro_rules! register {
            ($($name:ident: $help:literal,)+) => {
                $(monitor.registry.register(stringify!($name), $help, monitor.$name.clone());)+
            };
        }
        register! {
            ready: "1 if /ready answers 200",
            balance: "The last proved balance of the account",
            open_payments: "Payments that are neither paid nor failed",
            undelivered_events: "Events that the webhook has not accepted, up to 100,000",
            responses: "Responses of the API",
            payments: "Payments that have ended",
            payment_seconds: "The time from the acceptance of a single transfer until it is paid",
            deliveries: "Attempts to deliver an event",
            sweeps: "Attempts to sweep a customer's balance",
            statement_errors: "Failed reads of incoming payments",
        }
        monitor
    }

    pub fn get_readiness(&self) -> Result<()> {
        self.readiness.lock().clone()
    }

    pub fn record_response(&self, status: u16) {
        self.responses.get_or_create(&[("status", status.to_string())]).inc();
    }

    pub fn record_payment(&self, payment: &Payment) {
        let Payment { kind, ref summary, created_ms, .. } = *payment;
        if !payment.is_open() {
            let labels = [("kind", kind.to_string()), ("state", summary.state.to_string())];
            self.payments.get_or_create(&labels).inc();
        }
        if let (PaymentKind::Payment, PaymentState::Paid, Some(start_ms)) =
            (kind, summary.state, created_ms)
        {
            self.payment_seconds.observe(get_unix_time_ms().saturating_sub(start_ms) as f64 / 1e3);
        }
    }

    pub fn record_delivery(&self, result: &anyhow::Result<()>) {
        count_result(&self.deliveries, result.is_ok());
        let mut last_time = self.last_warning_time.lock();
        if let Err(error) = result
            && last_time.is_none_or(|time| time.elapsed() > WARNING_INTERVAL)
        {
            *last_time = Some(Instant::now());
            tracing::warn!("a webhook will be retried: {error:#}");
        }
    }

    pub fn record_sweep(&self, is_paid: bool) {
        count_result(&self.sweeps, is_paid);
    }

    pub fn record_statement_error(&self, error: &tovana_wallet::Error) {
        tracing::warn!(%error, "cannot read the incoming payments");
        self.statement_errors.inc();
    }
}

fn count_result(counters: &Counters<1>, is_success: bool) {
    let result = if is_success { "success" } else { "failure" };
    counters.get_or_create(&[("result", result.to_owned())]).inc();
}

impl Gateway {
    pub(crate) async fn monitor_readiness(self: Arc<Self>) -> Infallible {
        let select_nodes = async {
            loop {
                self.get_client().prefer_nearby_operators().await;
                sleep(NODE_SELECTION_INTERVAL).await;
            }
        };
        let probe = async {
            loop {
                let result = self.probe_dependencies().await;
                if let (Err(error), Ok(())) = (&result, self.monitor.get_readiness()) {
                    tracing::warn!("the gateway is not ready: {}", error.message);
                }
                self.monitor.ready.set(result.is_ok().into());
                *self.monitor.readiness.lock() = result;
                sleep(PROBE_INTERVAL).await;
            }
        };
        tokio::select! {
            never = select_nodes => never,
            never = probe => never,
        }
    }

    /// A payment needs a disk that takes writes, and a side ledger that makes blocks.
    async fn probe_dependencies(&self) -> Result<()> {
        self.store.probe_disk(get_unix_time_ms()).await?;
        let client = self.get_client().clone().with_strict_timeout(PROBE_TIMEOUT);
        let account = client.get_account(self.get_address()).await.map_err(|error| {
            tracing::debug!(%error, "cannot prove the balance");
            // `/ready` needs no token, so its message does not name the account.
            Error::new(ErrorCode::Unavailable, "no node proves a recent root; the side ledger has stopped, or this machine's clock is wrong")
        })?;
        self.monitor.balance.set(account.balance.0.try_into().unwrap_or(i64::MAX));
        Ok(())
    }

    pub(crate) async fn encode_metrics(&self) -> Result<String> {
        let monitor = &self.monitor;
        monitor.open_payments.set(self.drivers.count_open_payments() as i64);
        if self.webhook.is_some() {
            let event_count = self.store.count_undelivered_events(MAX_COUNTED_EVENTS).await?;
            monitor.undelivered_events.set(event_count.cast_signed());
        }
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &monitor.registry)
            .expect("a string takes any text");
        Ok(text)
    }
}
