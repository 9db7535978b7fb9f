//! Runs one asynchronous call for JavaScript.

use std::pin::{Pin, pin};

use futures::future::{Either, select};
use js_sys::{Function, Promise};
use send_wrapper::SendWrapper;
use serde_json::Value;
use tovana_wallet::{Event, json};
use wasm_bindgen::prelude::*;
use wasm_bindgen_futures::JsFuture;

use crate::convert::convert_value;
use crate::error::{Error, Result};

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(
        typescript_type = "{ aborted: Promise<unknown>; onEvent: (event: never) => void }"
    )]
    pub type Call;

    /// It resolves with the exception that ends the call.
    #[wasm_bindgen(method, getter)]
    fn aborted(this: &Call) -> Promise;

    #[wasm_bindgen(method, getter, js_name = onEvent)]
    fn on_event(this: &Call) -> Function;
}

impl Call {
    /// Drops `task` if the caller aborts. That is safe at any step of the engine.
    pub async fn run_task<T>(&self, task: impl Future<Output = Result<T>>) -> Result<T> {
        self.run_pinned(pin!(task)).await
    }

    pub async fn run_query(&self, task: impl Future<Output = Result<Value>>) -> Result<JsValue> {
        Ok(convert_value(&self.run_pinned(pin!(task)).await?))
    }

    /// All tasks with one type of result share its code.
    async fn run_pinned<T>(
        &self,
        task: Pin<&mut (dyn Future<Output = Result<T>> + '_)>,
    ) -> Result<T> {
        match select(JsFuture::from(self.aborted()), task).await {
            Either::Left((Ok(reason) | Err(reason), _)) => Err(Error::Thrown(reason)),
            Either::Right((result, _)) => result,
        }
    }

    pub fn build_listener(&self) -> impl Fn(Event) + Sync + use<> {
        let on_event = SendWrapper::new(self.on_event());
        // The package catches an exception of the user's callback, and aborts the call with it.
        move |event| {
            drop(on_event.call1(&JsValue::NULL, &convert_value(&json::describe_event(event))))
        }
    }
}
