//! Reads, which need no keys.

use std::fmt::Display;
use std::path::PathBuf;
use std::pin::Pin;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{BoxStream, Peekable};
use futures::{FutureExt as _, StreamExt as _};
use pyo3::prelude::*;
use serde_json::to_string;
use tokio::sync::{Mutex, oneshot};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use tovana_client::{self as sdk, AccountRead, Network, Payment, StatementCsv, StatementFilter};
use tovana_wallet::PaymentRequest;
use tovana_wallet::json::{describe_entry, describe_payment, format_causes};

use crate::error::{Error, Result};
use crate::runtime::{run_task, run_uninterrupted};

const REGISTRY_RETRY_DELAY: Duration = Duration::from_secs(10);
const TAKE_TIMEOUT: Duration = Duration::from_millis(50);

#[pyclass(frozen, module = "tovana._native")]
#[derive(Clone)]
pub struct Client {
    pub sdk: sdk::Client,
    _registry_task: Arc<AbortOnDropHandle<()>>,
}

#[pyclass(frozen, module = "tovana._native")]
pub struct PaymentStream {
    /// A payment stays in the stream until Python has it, because a signal can discard a call's result.
    payments: Mutex<Peekable<BoxStream<'static, std::result::Result<Payment, sdk::ClientError>>>>,
    _client: Client,
}

#[pyclass(frozen, module = "tovana._native")]
pub struct Statement {
    sdk: Mutex<sdk::Statement>,
    /// The index and the text of the last page. A signal can discard the result of the call that read it.
    last_page: Mutex<Option<(u64, String)>>,
    _client: Client,
}

#[pymethods]
impl Client {
    #[new]
    fn connect(py: Python, network_file: PathBuf, timeout_seconds: f64) -> Result<Self> {
        let request_timeout = parse_timeout(timeout_seconds)?;
        let build_client =
            |network| sdk::Client::new(network).map(|it| it.with_strict_timeout(request_timeout));
        run_task(py, async || {
            let network = Network::load(&network_file)
                .map_err(|error| Error::from_argument("network_file", format_causes(&error)))?;
            let mut sdk = build_client(network)?;
            if let Some(upgraded) = sdk.find_upgraded_network().await? {
                sdk = build_client(upgraded)?;
            }
            let start_client = async |sdk: sdk::Client| {
                let (sender, first_read) = oneshot::channel();
                let task =
                    AbortOnDropHandle::new(tokio::spawn(follow_registry(sdk.clone(), sender)));
                let first_read = timeout(sdk::REGISTRY_READ_TIMEOUT, first_read);
                let _ = tokio::join!(first_read, sdk.select_near_operator());
                Self { sdk, _registry_task: Arc::new(task) }
            };
            let client = start_client(sdk).await;
            let watchers = client.sdk.find_new_watchers().await;
            if watchers.is_empty() {
                return Ok(client);
            }
            let mut network = client.sdk.get_network().clone();
            network.nodes.extend(watchers);
            Ok(start_client(build_client(network)?).await)
        })
    }

    fn get_network_id(&self) -> String {
        self.sdk.get_network_id().to_string()
    }

    fn get_era(&self) -> u8 {
        self.sdk.get_rules().get_era().get_number()
    }

    fn get_account(&self, py: Python, address: &str, allow_unproved: bool) -> Result<String> {
        let address = parse_argument("address", address)?;
        run_task(py, async || {
            let read = match allow_unproved {
                true => self.sdk.read_account(address).await?,
                false => {
                    AccountRead { account: self.sdk.get_account(address).await?, is_proved: true }
                }
            };
            Ok(to_string(&read)?)
        })
    }

    fn get_receipt(&self, py: Python, operation_id: &str) -> Result<String> {
        let id = parse_argument("operation_id", operation_id)?;
        run_task(py, async || {
            let receipt = self.sdk.get_receipt(id).await?;
            Ok(to_string(&receipt.map(|it| self.sdk.get_verifier().export_receipt(it)))?)
        })
    }

    fn quote_transfer_fee(&self, py: Python, recipients: Vec<String>) -> Result<u64> {
        let recipients = recipients.iter().map(|text| parse_argument("recipient", text));
        let recipients = recipients.collect::<Result<Vec<_>>>()?;
        run_task(py, async || Ok(self.sdk.quote_transfers(&recipients, true).await?.fee.0))
    }

    fn quote_withdrawal_fee(
        &self,
        py: Python,
        withdrawal_count: usize,
        amount: u64,
    ) -> Result<u64> {
        let amount = tovana_protocol::Amount(amount);
        let fee = run_task(py, async || {
            Ok(self.sdk.quote_withdrawal_fee(withdrawal_count, amount).await?)
        })?;
        // Each withdrawal has a key, whose record the ledger charges for.
        Ok(fee.saturating_add(self.sdk.get_rules().get_fees().record_fee).0)
    }

    fn find_request_payment(&self, py: Python, uri: &str) -> Result<String> {
        let request: PaymentRequest = uri.parse()?;
        run_task(py, async || Ok(to_string(&request.find_payment(&self.sdk).await?)?))
    }

    fn stream_payments(&self, recipient: &str, after: u64) -> Result<PaymentStream> {
        let payments = self.sdk.stream_payments(parse_argument("recipient", recipient)?, after);
        Ok(PaymentStream { payments: payments.boxed().peekable().into(), _client: self.clone() })
    }

    fn open_statement(
        &self,
        py: Python,
        account: Option<&str>,
        txid: Option<&str>,
        cursor: u64,
        start_ms: Option<u64>,
        end_ms: Option<u64>,
    ) -> Result<Statement> {
        let account = account.map(|text| parse_argument("account", text)).transpose()?;
        let txid = txid.map(|text| parse_argument("txid", text)).transpose()?;
        let filter = StatementFilter { account, txid, cursor, start_ms, end_ms };
        let statement = run_task(py, async || Ok(self.sdk.open_statement(filter).await?))?;
        Ok(Statement { sdk: statement.into(), last_page: Mutex::default(), _client: self.clone() })
    }
}

#[pymethods]
impl PaymentStream {
    /// Returns the next payment, and leaves it in the stream.
    fn peek_payment(&self, py: Python, timeout_seconds: Option<f64>) -> Result<String> {
        let duration = timeout_seconds.map_or(Ok(Duration::MAX), parse_timeout)?;
        let peek = async {
            let mut payments = self.payments.lock().await;
            match Pin::new(&mut *payments).peek().await {
                Some(Ok(payment)) => Ok(describe_payment(payment).to_string()),
                _ => Err(match payments.next().await {
                    Some(Err(error)) => error.into(),
                    _ => Error::new("stream_ended", "an earlier error has ended the stream"),
                }),
            }
        };
        run_task(py, async || timeout(duration, peek).await.unwrap_or(Ok("null".to_owned())))
    }

    /// Removes the payment at `position`. Returns false if another thread has removed it.
    fn take_payment(&self, py: Python, position: u64) -> bool {
        let is_match = |it: &std::result::Result<Payment, _>| {
            it.as_ref().is_ok_and(|it| it.position == position)
        };
        let take = async {
            // A thread that holds the lock for long waits for a later payment.
            let mut payments = timeout(TAKE_TIMEOUT, self.payments.lock()).await.ok()?;
            Pin::new(&mut *payments).next_if(is_match).now_or_never()?
        };
        run_uninterrupted(py, take).is_some()
    }
}

#[pymethods]
impl Statement {
    fn get_balance(&self, py: Python) -> Result<Option<u64>> {
        run_task(py, async || Ok(self.sdk.lock().await.get_balance().map(|balance| balance.0)))
    }

    fn get_next_cursor(&self, py: Python) -> Result<u64> {
        run_task(py, async || Ok(self.sdk.lock().await.get_next_cursor()))
    }

    /// `index` counts the calls whose results Python has received.
    fn read_page(&self, py: Python, index: u64) -> Result<String> {
        run_task(py, async || {
            let mut last_page = self.last_page.lock().await;
            if let Some((_, text)) =
                last_page.as_ref().filter(|(last_index, _)| *last_index == index)
            {
                return Ok(text.clone());
            }
            let page = self.sdk.lock().await.read_page().await?;
            let text = to_string(&page.map(|it| Vec::from_iter(it.iter().map(describe_entry))))?;
            Ok(last_page.insert((index, text)).1.clone())
        })
    }

    fn wait_for_blocks(&self, py: Python) -> Result<()> {
        run_task(py, async || Ok(self.sdk.lock().await.wait_for_blocks().await?))
    }

    fn write_csv(&self, py: Python, path: PathBuf) -> Result<()> {
        run_task(py, async || {
            let mut statement = self.sdk.lock().await;
            let build_error = |error| Error::from_file(&path, error);
            let file = sdk::open_statement_file(&path);
            let mut csv = file.and_then(StatementCsv::new).map_err(build_error)?;
            while let Some(entries) = statement.read_page().await? {
                csv.write_entries(&entries).map_err(build_error)?;
            }
            Ok(())
        })
    }
}

/// Without a recent registry, the client would accept the receipts of a retired committee.
/// Drops `first_read` when the first attempt ends.
async fn follow_registry(client: sdk::Client, first_read: oneshot::Sender<()>) {
    let mut first_read = Some(first_read);
    loop {
        let is_current = client.connect_and_read_registry().await.is_ok();
        drop(first_read.take());
        sleep(if is_current { sdk::MAX_REGISTRY_AGE } else { REGISTRY_RETRY_DELAY }).await;
    }
}

fn parse_argument<T: FromStr<Err: Display>>(name: &str, text: &str) -> Result<T> {
    text.parse().map_err(|error| Error::from_argument(&format!("{name} {text:.100?}"), error))
}

fn parse_timeout(seconds: f64) -> Result<Duration> {
    Duration::try_from_secs_f64(seconds)
        .map_err(|error| Error::from_argument(&format!("timeout_seconds {seconds}"), error))
}
