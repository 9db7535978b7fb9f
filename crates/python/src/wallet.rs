//! Passes Python's requests to the wallet engine.

use std::path::PathBuf;

use pyo3::prelude::*;
use serde_json::to_string;
use tovana_client as sdk;
use tovana_keys::{
    Keys, format_base_address, format_mnemonic, parse_base_address, parse_mnemonic, parse_recipient,
};
use tovana_protocol::Amount;
use tovana_wallet::json::{
    describe_event, describe_link_report, describe_link_status, describe_report, describe_request,
};
use tovana_wallet::{
    Engine, Kind, LinkRequest, Outcome, Payee, PaymentRequest, Request, ResumeOptions,
    SqliteEngine, SqliteStore, Store as _, Terms,
};

use crate::client::Client;
use crate::error::{Error, Result};
use crate::import::import_released_store;
use crate::runtime::{run_task, run_task_with_progress, run_uninterrupted};

#[pyclass(frozen, module = "tovana._native")]
pub struct Wallet {
    engine: SqliteEngine,
    sdk: sdk::Wallet,
    allows_local_keys: bool,
    _client: Client,
}

/// The attributes of `tovana.wallet._Request`.
#[derive(FromPyObject)]
struct RequestFields {
    kind: String,
    /// The payee, the amount and the reference.
    rows: Vec<(String, u64, String)>,
    key: String,
    is_whole_balance: bool,
    fee: Option<u64>,
    max_fee: Option<u64>,
}

#[pyfunction]
pub fn generate_mnemonic() -> String {
    format_mnemonic(&rand::random())
}

#[pyfunction]
pub fn parse_payment_request(uri: &str) -> Result<String> {
    Ok(describe_request(&uri.parse()?).to_string())
}

#[pyfunction]
pub fn render_qr_svg(text: &str) -> Result<String> {
    Ok(tovana_wallet::render_qr_svg(text)?)
}

#[pymethods]
impl Wallet {
    #[new]
    fn restore(
        py: Python,
        client: &Client,
        mnemonic: &str,
        state_directory: PathBuf,
        allows_local_keys: bool,
    ) -> Result<Self> {
        let seed = parse_mnemonic(mnemonic).map_err(|it| Error::from_argument("mnemonic", it))?;
        let sdk = sdk::Wallet::new(client.sdk.clone(), Keys::from_seed(seed)).with_descriptor_key();
        let (network_id, address) = (client.sdk.get_network_id().to_string(), sdk.get_address());
        let directory = state_directory.join(format!("{network_id:.16}-{address}"));
        let store = run_task(py, async || {
            let store = SqliteStore::open(&directory)?;
            import_released_store(&directory, address, &store).await.map(|()| store)
        })?;
        let engine = Engine::open(store, sdk.clone());
        Ok(Self { engine, sdk, allows_local_keys, _client: client.clone() })
    }

    fn get_address(&self) -> String {
        self.sdk.get_address().to_string()
    }

    fn get_base_address(&self) -> String {
        format_base_address(self.sdk.get_base_key().get_output_key())
    }

    /// Returns the confirmed amount and the unconfirmed one.
    fn read_base_balance(&self, py: Python) -> Result<(u64, u64)> {
        let balance = run_task(py, async || Ok(self.sdk.read_base_balance().await?))?;
        Ok((balance.confirmed.0, balance.unconfirmed.0))
    }

    fn quote_request(&self, py: Python, request: RequestFields) -> Result<String> {
        run_task(py, async || {
            Ok(to_string(&self.engine.prepare(self.parse_request(request)?).await?.quote)?)
        })
    }

    fn pay_request(
        &self,
        py: Python,
        request: RequestFields,
        on_progress: Option<Py<PyAny>>,
    ) -> Result<String> {
        run_task_with_progress(py, on_progress.as_ref(), async |progress| {
            let on_event = |event| progress.send_event(describe_event(event));
            Ok(describe_report(&self.engine.pay(self.parse_request(request)?, &on_event).await?)
                .to_string())
        })
    }

    /// Like a repeat of the request, it replaces a withdrawal's expired signature.
    fn resume_operation(
        &self,
        py: Python,
        key: &str,
        on_progress: Option<Py<PyAny>>,
    ) -> Result<String> {
        run_task_with_progress(py, on_progress.as_ref(), async |progress| {
            let record = self.engine.get_store().load_record(key).await?;
            let renews =
                record.is_some_and(|it| matches!(it.get_kind(), Kind::Withdrawal | Kind::Exit));
            let options = ResumeOptions { renews, ..ResumeOptions::default() };
            let on_event = |event| progress.send_event(describe_event(event));
            Ok(describe_report(&self.engine.resume(key, options, &on_event).await?).to_string())
        })
    }

    fn cancel_operation(&self, py: Python, key: &str) -> Result<String> {
        run_task(py, async || {
            Ok(describe_report(&self.engine.cancel(key, &|_| {}).await?).to_string())
        })
    }

    fn lookup_operation(&self, py: Python, key: &str) -> Result<String> {
        run_task(py, async || Ok(describe_report(&self.engine.lookup(key).await?).to_string()))
    }

    fn create_payment_request(&self, amount: Option<u64>, reference: String) -> Result<String> {
        let (network_id, address) =
            (self.sdk.get_client().get_network_id(), self.sdk.get_address());
        let request = PaymentRequest::generate(network_id, address, amount.map(Amount), reference)?;
        Ok(describe_request(&request).to_string())
    }

    fn pay_payment_request(&self, py: Python, uri: &str, amount: Option<u64>) -> Result<String> {
        let network_id = self.sdk.get_client().get_network_id();
        let request =
            uri.parse::<PaymentRequest>()?.build_request(network_id, amount.map(Amount))?;
        if request.key.is_none() {
            return Err(Error::from_argument("uri", "it has no id, so pay it with send_payment"));
        }
        run_task(py, async || {
            Ok(describe_report(&self.engine.pay(request, &|_| {}).await?).to_string())
        })
    }

    /// Returns the funding's report, and the link once that is paid.
    fn create_link(
        &self,
        py: Python,
        amount: u64,
        key: String,
    ) -> Result<(String, Option<String>)> {
        let request = LinkRequest { amount: Amount(amount), key: Some(key), allows_equal: false };
        run_task(py, async || {
            let report =
                self.engine.execute(self.engine.prepare_link(request).await?, &|_| {}).await?;
            let link = self.engine.get_link(&report.record).map(|link| link.to_string());
            Ok((describe_report(&report).to_string(), link))
        })
    }

    fn read_link(&self, py: Python, url: &str) -> Result<String> {
        run_task(py, async || {
            Ok(describe_link_status(&self.engine.read_link(&url.parse()?).await?).to_string())
        })
    }

    fn collect_link(&self, py: Python, url: &str) -> Result<String> {
        let link = url.parse()?;
        let report = run_task(py, async || Ok(self.engine.collect_link(&link).await?))?;
        // An interrupted call has reported nothing, so only one that returns acknowledges.
        if matches!(report.outcome, Outcome::Paid) && !report.is_repeat {
            run_uninterrupted(py, self.engine.acknowledge_link(&link))?;
        }
        Ok(describe_link_report(&report).to_string())
    }

    fn cancel_link(&self, py: Python, url: &str) -> Result<String> {
        run_task(py, async || {
            Ok(describe_link_report(&self.engine.cancel_link(&url.parse()?).await?).to_string())
        })
    }

    fn list_links(&self, py: Python) -> Result<String> {
        run_task(py, async || {
            let statuses = self.engine.list_links().await?;
            Ok(to_string(&Vec::from_iter(statuses.iter().map(describe_link_status)))?)
        })
    }

    fn list_unfinished_keys(&self, py: Python) -> Result<Vec<String>> {
        run_task(py, async || {
            let records = self.engine.get_store().list_unfinished().await?;
            Ok(records.into_iter().map(|record| record.id).collect())
        })
    }
}

impl Wallet {
    fn parse_request(&self, fields: RequestFields) -> Result<Request> {
        let kind = match fields.kind.as_str() {
            "transfer" => Kind::Transfer,
            "withdrawal" => Kind::Withdrawal,
            "deposit" => Kind::Deposit,
            other => {
                return Err(Error::from_argument("kind", format_args!("{other:?} is unknown")));
            }
        };
        let parse_row = |(index, (text, amount, reference)): (usize, (String, u64, String))| {
            let payee = match kind {
                Kind::Withdrawal => parse_base_address(&text).map(Payee::Base).map_err(|error| {
                    Error::from_argument(
                        &format!("destination {text:.100?} at index {index}"),
                        error,
                    )
                }),
                _ => parse_recipient(&text)
                    .map(Payee::Account)
                    .map_err(|it| Error::from_argument(&format!("recipient at index {index}"), it)),
            };
            Ok(Terms { payee: payee?, amount: Amount(amount), reference })
        };
        let rows = fields.rows.into_iter().enumerate().map(parse_row).collect::<Result<_>>()?;
        Ok(Request {
            key: Some(fields.key),
            is_whole_balance: fields.is_whole_balance,
            fee: fields.fee.map(Amount),
            max_fee: fields.max_fee.map(Amount),
            allows_local_key: self.allows_local_keys,
            ..Request::new(kind, rows)
        })
    }
}
