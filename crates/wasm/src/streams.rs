//! Incoming payments and statements, which JavaScript reads one step at a time.

use futures::lock::Mutex;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt as _};
use serde_json::{Value, json};
use tovana_client::{self as sdk, ClientError, Payment, StatementCsv};
use tovana_wallet::json;
use wasm_bindgen::prelude::*;

use crate::call::Call;
use crate::convert::convert_value;
use crate::error::{Error, Result};

type StreamItem = std::result::Result<Payment, ClientError>;

#[wasm_bindgen]
pub struct PaymentStream(Mutex<BoxStream<'static, StreamItem>>);

#[wasm_bindgen]
pub struct Statement(Mutex<sdk::Statement>);

impl PaymentStream {
    pub fn new(payments: impl Stream<Item = StreamItem> + Send + 'static) -> Self {
        Self(payments.fuse().boxed().into())
    }
}

#[wasm_bindgen]
impl PaymentStream {
    #[wasm_bindgen(js_name = receivePayment)]
    pub async fn receive_payment(&self, call: Call) -> Result<JsValue> {
        call.run_query(async {
            let payment = self.0.lock().await.next().await;
            let error = || Error::new("stream_ended", "an earlier error has ended the stream");
            Ok(json::describe_payment(&payment.ok_or_else(error)??))
        })
        .await
    }
}

impl Statement {
    pub fn new(statement: sdk::Statement) -> Self {
        Self(statement.into())
    }
}

#[wasm_bindgen]
impl Statement {
    /// Returns the balance and the cursor after the pages that were read.
    #[wasm_bindgen(js_name = getPosition)]
    pub async fn get_position(&self) -> JsValue {
        let statement = self.0.lock().await;
        let (balance, cursor) = (statement.get_balance(), statement.get_next_cursor());
        convert_value(&json!({ "balance": balance, "next_cursor": cursor }))
    }

    /// Returns `null` at the end, which never comes if the statement `follows_blocks`.
    #[wasm_bindgen(js_name = readPage)]
    pub async fn read_page(&self, follows_blocks: bool, call: Call) -> Result<JsValue> {
        call.run_query(async {
            let mut statement = self.0.lock().await;
            if follows_blocks {
                statement.wait_for_blocks().await?;
            }
            let page = statement.read_page().await?;
            Ok(page.map(|it| Value::from_iter(it.iter().map(json::describe_entry))).into())
        })
        .await
    }

    #[wasm_bindgen(js_name = readCsv)]
    pub async fn read_csv(&self, call: Call) -> Result<Vec<u8>> {
        call.run_task(async {
            let (mut statement, mut bytes) = (self.0.lock().await, Vec::new());
            let mut csv = StatementCsv::new(&mut bytes).expect("a vector accepts every write");
            while let Some(entries) = statement.read_page().await? {
                csv.write_entries(&entries).expect("a vector accepts every write");
            }
            drop(csv);
            Ok(bytes)
        })
        .await
    }
}
