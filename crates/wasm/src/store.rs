//! The engine's store over a JavaScript object. `clients/typescript/src/store.ts` has its contract.

use futures::channel::oneshot;
use js_sys::{Array, Function};
use send_wrapper::SendWrapper;
use tovana_wallet::{Record, Store, StoreError, get_stage};
use wasm_bindgen::prelude::*;

type Answer = Result<JsValue, JsValue>;

#[wasm_bindgen]
extern "C" {
    #[derive(Clone)]
    pub type HostStore;

    #[wasm_bindgen(method, catch, js_name = tryLock)]
    async fn try_lock(this: &HostStore, name: &str) -> Result<JsValue, JsValue>;

    #[wasm_bindgen(method, catch, js_name = loadRecord)]
    async fn load_record(this: &HostStore, id: &str) -> Result<JsValue, JsValue>;

    #[wasm_bindgen(method, catch, js_name = saveRecord)]
    async fn save_record(
        this: &HostStore,
        id: &str,
        stage: u8,
        next_nonce: u64,
        text: &str,
    ) -> Result<JsValue, JsValue>;

    #[wasm_bindgen(method, catch, js_name = listUnfinished)]
    async fn list_unfinished(this: &HostStore) -> Result<JsValue, JsValue>;

    #[wasm_bindgen(method, catch, js_name = listRecords)]
    async fn list_records(
        this: &HostStore,
        before_id: Option<&str>,
        limit: usize,
    ) -> Result<JsValue, JsValue>;

    #[wasm_bindgen(method, catch, js_name = loadNextNonce)]
    async fn load_next_nonce(this: &HostStore) -> Result<JsValue, JsValue>;

    #[wasm_bindgen(method, catch, js_name = loadValue)]
    async fn load_value(this: &HostStore, name: &str) -> Result<JsValue, JsValue>;

    #[wasm_bindgen(method, catch, js_name = saveValue)]
    async fn save_value(this: &HostStore, name: &str, value: &str) -> Result<JsValue, JsValue>;

    #[wasm_bindgen(js_name = String)]
    fn format_exception(exception: &JsValue) -> String;
}

#[derive(Clone)]
pub struct JsStore(SendWrapper<HostStore>);

/// Holds the function that releases the lock.
pub struct JsLock(SendWrapper<Function>);

impl JsStore {
    pub fn new(store: HostStore) -> Self {
        Self(SendWrapper::new(store))
    }
}

impl Drop for JsLock {
    fn drop(&mut self) {
        // After a failure, the lock ends with its process.
        self.0.call0(&JsValue::NULL).ok();
    }
}

impl Store for JsStore {
    type Lock = JsLock;

    async fn try_lock(&self, name: &str) -> Result<Option<JsLock>, StoreError> {
        let (store, name, (sender, result)) = (self.clone(), name.to_owned(), oneshot::channel());
        // JavaScript takes the lock even if the caller drops this future, so a task that cannot be
        // dropped receives it. If nobody waits for the task, it drops the lock.
        wasm_bindgen_futures::spawn_local(async move {
            let release = check_answer(store.0.try_lock(&name).await).map(|it| it.dyn_into().ok());
            sender.send(release.map(|it| it.map(SendWrapper::new).map(JsLock))).ok();
        });
        result.await.map_err(|error| StoreError(error.to_string()))?
    }

    async fn load_record(&self, id: &str) -> Result<Option<Record>, StoreError> {
        let text = check_answer(self.0.load_record(id).await)?;
        (!text.is_undefined()).then_some(text).map(decode_record).transpose()
    }

    async fn save_record(&self, record: &Record) -> Result<(), StoreError> {
        let text = serde_json::to_string(record).map_err(|it| StoreError(it.to_string()))?;
        let (stage, next_nonce) = (get_stage(record), record.get_next_nonce());
        check_answer(self.0.save_record(&record.id, stage, next_nonce, &text).await).map(drop)
    }

    async fn list_unfinished(&self) -> Result<Vec<Record>, StoreError> {
        decode_records(self.0.list_unfinished().await)
    }

    async fn list_records(
        &self,
        before_id: Option<&str>,
        limit: usize,
    ) -> Result<Vec<Record>, StoreError> {
        decode_records(self.0.list_records(before_id, limit).await)
    }

    async fn load_next_nonce(&self) -> Result<u64, StoreError> {
        u64::try_from(check_answer(self.0.load_next_nonce().await)?).map_err(|value| {
            StoreError(format!("loadNextNonce returned {value:?}; expected a bigint"))
        })
    }

    async fn load_value(&self, name: &str) -> Result<Option<String>, StoreError> {
        Ok(check_answer(self.0.load_value(name).await)?.as_string())
    }

    async fn save_value(&self, name: &str, value: &str) -> Result<(), StoreError> {
        check_answer(self.0.save_value(name, value).await).map(drop)
    }
}

fn check_answer(answer: Answer) -> Result<JsValue, StoreError> {
    answer.map_err(|exception| StoreError(format_exception(&exception)))
}

fn decode_record(text: JsValue) -> Result<Record, StoreError> {
    serde_json::from_slice(text.as_string().unwrap_or_default().as_bytes())
        .map_err(|error| StoreError(format!("a stored payment is invalid: {error}")))
}

fn decode_records(answer: Answer) -> Result<Vec<Record>, StoreError> {
    Array::from(&check_answer(answer)?).into_iter().map(decode_record).collect()
}
