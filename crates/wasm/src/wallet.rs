//! Passes JavaScript's requests to the wallet engine.

use std::io;

use send_wrapper::SendWrapper;
use serde_json::{Value, json};
use tovana_client as sdk;
use tovana_keys::{Keys, format_base_address, parse_base_address};
use tovana_protocol::Amount;
use tovana_wallet::{
    self as engine, ClientTransport, Engine, Kind, Method, Outcome, PaymentRequest, Record, Report,
    ResumeOptions, State, Store as _, json,
};
use wasm_bindgen::prelude::*;

use crate::call::Call;
use crate::client::Client;
use crate::convert::convert_value;
use crate::error::{Error, Result};
use crate::offline::parse_seed;
use crate::request::{AnyRequest, parse_request};
use crate::store::{HostStore, JsStore};

/// The certified header of the wallet's last receipt.
const HEADER_VALUE: &str = "newest_header";

#[wasm_bindgen]
pub struct Wallet {
    engine: Engine<JsStore, ClientTransport, Keys>,
    sdk: sdk::Wallet,
    allows_local_keys: bool,
}

#[wasm_bindgen]
pub struct Plan(engine::Plan);

#[wasm_bindgen]
impl Plan {
    #[wasm_bindgen(js_name = getQuote)]
    pub fn get_quote(&self) -> JsValue {
        convert_value(&json!(self.0.quote))
    }
}

#[wasm_bindgen]
impl Wallet {
    #[wasm_bindgen(constructor)]
    pub fn new(
        client: &Client,
        mnemonic: &str,
        store: HostStore,
        allows_local_keys: bool,
    ) -> Result<Wallet> {
        let (keys, store) = (Keys::from_seed(parse_seed(mnemonic)?), JsStore::new(store));
        let reader = store.clone();
        let list_reserved_coins = move || {
            let store = reader.clone();
            SendWrapper::new(async move {
                let records = store.list_unfinished().await.map_err(io::Error::other)?;
                Ok(records.iter().flat_map(Record::list_reserved_coins).collect())
            })
        };
        let sdk = sdk::Wallet::new(client.sdk.clone(), keys.clone())
            .with_descriptor_key()
            .with_reserved_coins(list_reserved_coins);
        let engine = Engine::new(store, ClientTransport::new(sdk.clone()), keys);
        Ok(Self { engine, sdk, allows_local_keys })
    }

    #[wasm_bindgen(js_name = getBaseAddress)]
    pub fn get_base_address(&self) -> String {
        format_base_address(self.sdk.get_base_key().get_output_key())
    }

    #[wasm_bindgen(js_name = readBaseBalance)]
    pub async fn read_base_balance(&self, call: Call) -> Result<JsValue> {
        call.run_query(async { Ok(json!(self.sdk.read_base_balance().await?)) }).await
    }

    pub async fn prepare(&self, request: String, call: Call) -> Result<Plan> {
        let network_id = self.sdk.get_client().get_network_id();
        let request = parse_request(&request, network_id, self.allows_local_keys)?;
        call.run_task(async {
            Ok(Plan(match request {
                AnyRequest::Link(request) => self.engine.prepare_link(request).await?,
                AnyRequest::Payment(request) => {
                    if request.kind == Kind::Exit {
                        self.offer_newest_header().await?;
                    }
                    self.engine.prepare(request).await?
                }
            }))
        })
        .await
    }

    #[wasm_bindgen(js_name = describePlan)]
    pub fn describe_plan(&self, plan: &Plan) -> JsValue {
        convert_value(&self.describe_record(plan.0.get_record()))
    }

    pub async fn execute(&self, plan: Plan, call: Call) -> Result<JsValue> {
        let on_event = call.build_listener();
        call.run_query(async {
            self.finish_call(self.engine.execute(plan.0, &on_event).await?).await
        })
        .await
    }

    /// With `renews`, it replaces a withdrawal's expired signature, as a repeat of the request does.
    pub async fn resume(
        &self,
        key: String,
        renews: bool,
        is_forced: bool,
        call: Call,
    ) -> Result<JsValue> {
        let on_event = call.build_listener();
        call.run_query(async {
            let record = self.engine.get_store().load_record(&key).await?;
            let renews = renews
                && record.is_some_and(|it| matches!(it.get_kind(), Kind::Withdrawal | Kind::Exit));
            if is_forced {
                self.offer_newest_header().await?;
            }
            let options = ResumeOptions { renews, is_forced, ..ResumeOptions::default() };
            self.finish_call(self.engine.resume(&key, options, &on_event).await?).await
        })
        .await
    }

    pub async fn cancel(&self, key: String, call: Call) -> Result<JsValue> {
        let on_event = call.build_listener();
        call.run_query(async { self.finish_call(self.engine.cancel(&key, &on_event).await?).await })
            .await
    }

    pub async fn lookup(&self, key: String, call: Call) -> Result<JsValue> {
        call.run_query(async { Ok(self.describe_report(self.engine.lookup(&key).await?)) }).await
    }

    pub async fn acknowledge(&self, key: String) -> Result<()> {
        Ok(self.engine.acknowledge(&key).await?)
    }

    #[wasm_bindgen(js_name = listUnfinished)]
    pub async fn list_unfinished(&self) -> Result<JsValue> {
        Ok(self.describe_records(&self.engine.get_store().list_unfinished().await?))
    }

    #[wasm_bindgen(js_name = listRecords)]
    pub async fn list_records(&self, before_key: Option<String>, limit: usize) -> Result<JsValue> {
        let records = self.engine.get_store().list_records(before_key.as_deref(), limit).await?;
        Ok(self.describe_records(&records))
    }

    #[wasm_bindgen(js_name = createPaymentRequest)]
    pub fn create_payment_request(
        &self,
        amount: Option<u64>,
        reference: String,
    ) -> Result<JsValue> {
        let (network_id, address) =
            (self.sdk.get_client().get_network_id(), self.sdk.get_address());
        let request = PaymentRequest::generate(network_id, address, amount.map(Amount), reference)?;
        Ok(convert_value(&json::describe_request(&request)))
    }

    #[wasm_bindgen(js_name = readLink)]
    pub async fn read_link(&self, link: String, call: Call) -> Result<JsValue> {
        let link = link.parse()?;
        call.run_query(async {
            Ok(json::describe_link_status(&self.engine.read_unproved_link(&link).await?))
        })
        .await
    }

    #[wasm_bindgen(js_name = listLinks)]
    pub async fn list_links(&self, call: Call) -> Result<JsValue> {
        call.run_query(async {
            Ok(self.engine.list_links().await?.iter().map(json::describe_link_status).collect())
        })
        .await
    }

    #[wasm_bindgen(js_name = readFundedLink)]
    pub async fn read_funded_link(&self, nonce: u64, call: Call) -> Result<JsValue> {
        call.run_query(async {
            let link = self.engine.read_funded_link(nonce).await?;
            Ok(link.map(|it| json!({ "link": it.to_string(), "address": it.get_address(), "amount": it.get_amount() })).into())
        })
        .await
    }

    #[wasm_bindgen(js_name = collectLink)]
    pub async fn collect_link(
        &self,
        link: String,
        acknowledges: bool,
        call: Call,
    ) -> Result<JsValue> {
        let link = link.parse()?;
        let mut report =
            call.run_task(async { Ok(self.engine.collect_link(&link).await?) }).await?;
        // An abort must not end this write, because no later call would find the collection new.
        if acknowledges
            && matches!(report.outcome, Outcome::Paid)
            && !report.is_repeat
            && let Err(error) = self.engine.acknowledge_link(&link).await
        {
            report.outcome = Outcome::Open(error);
        }
        Ok(convert_value(&json::describe_link_report(&report)))
    }

    #[wasm_bindgen(js_name = acknowledgeLink)]
    pub async fn acknowledge_link(&self, link: String) -> Result<()> {
        Ok(self.engine.acknowledge_link(&link.parse()?).await?)
    }

    #[wasm_bindgen(js_name = cancelLink)]
    pub async fn cancel_link(&self, link: String, call: Call) -> Result<JsValue> {
        let link = link.parse()?;
        call.run_query(async {
            Ok(json::describe_link_report(&self.engine.cancel_link(&link).await?))
        })
        .await
    }

    /// `store` is that of the link's account. With `is_dry_run`, it returns only the quote.
    #[wasm_bindgen(js_name = exitLink)]
    pub async fn exit_link(
        &self,
        link: String,
        destination: String,
        store: HostStore,
        is_dry_run: bool,
        call: Call,
    ) -> Result<JsValue> {
        let destination = parse_base_address(&destination)
            .map_err(|it| Error::from_argument("destination", it))?;
        let (link, on_event) = (link.parse()?, call.build_listener());
        let (engine, request) =
            self.engine.open_link_exit(&link, destination, JsStore::new(store))?;
        call.run_query(async {
            let plan = engine.prepare(request).await?;
            Ok(match is_dry_run {
                true => json!(plan.quote),
                false => self.describe_report(engine.execute(plan, &on_event).await?),
            })
        })
        .await
    }
}

impl Wallet {
    async fn finish_call(&self, report: Report) -> Result<Value> {
        if let Some(receipt) = &report.receipt {
            let header = json!(receipt.certified_header).to_string();
            // The payment has its outcome, whether or not this write succeeds.
            self.engine.get_store().save_value(HEADER_VALUE, &header).await.ok();
        }
        Ok(self.describe_report(report))
    }

    fn describe_report(&self, report: Report) -> Value {
        let link = self.engine.get_link(&report.record).map(|link| link.to_string());
        let is_repeat = report.is_repeat();
        let mut value = json::describe_report(&report);
        (value["link"], value["is_repeat"]) = (link.into(), is_repeat.into());
        value
    }

    /// If the operators died just after the wallet's last receipt, a watcher needs its header to
    /// settle their last blocks.
    async fn offer_newest_header(&self) -> Result<()> {
        let text = self.engine.get_store().load_value(HEADER_VALUE).await?;
        if let Some(header) = text.and_then(|text| serde_json::from_slice(text.as_bytes()).ok()) {
            self.sdk.get_client().restrict_to_watchers()?.offer_certificate(&header).await;
        }
        Ok(())
    }

    fn describe_records(&self, records: &[Record]) -> JsValue {
        convert_value(&records.iter().map(|record| self.describe_record(record)).collect())
    }

    /// Returns what the store knows, which may be older than the ledgers.
    fn describe_record(&self, record: &Record) -> Value {
        let has_transaction = matches!(
            record.method,
            Method::Deposit { certified: Some(_), .. }
                | Method::BasePayment { funding: Some(_), .. }
        );
        let rows = record.rows.iter().map(|row| {
            let engine::Terms { payee, amount, reference } = &row.terms;
            let (state, nonce, txid) = match row.state {
                State::Paid(proof) => ("paid", proof.nonce, proof.txid),
                State::Failed(_) => ("failed", None, None),
                State::Executed { nonce, .. } => ("debited", Some(nonce), None),
                State::Open if !has_transaction => ("stored", None, None),
                _ => ("signed", None, None),
            };
            json!({
                "payee": payee.to_string(),
                "amount": amount,
                "reference": reference,
                "state": state,
                "nonce": nonce,
                "txid": txid,
            })
        });
        json!({
            "idempotency_key": record.id,
            "kind": record.get_kind(),
            "created_ms": record.created_ms,
            "is_finished": record.is_finished(),
            "is_cancelling": record.is_cancelling,
            "link_amount": self.engine.get_link_amount(record),
            "rows": Value::from_iter(rows),
        })
    }
}
