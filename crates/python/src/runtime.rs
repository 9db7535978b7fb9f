//! Runs the SDK's futures for a blocking Python call.

use std::panic::{AssertUnwindSafe, resume_unwind};
use std::pin::pin;
use std::sync::{LazyLock, mpsc};
use std::thread;
use std::time::Duration;

use futures::FutureExt as _;
use futures::channel::oneshot;
use futures::future::select;
use pyo3::prelude::*;
use serde_json::Value;
use tokio::runtime::Runtime;
use tokio::time::timeout;

use crate::error::{Error, Result};

const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// The runtime, and the identifier of the process that has its threads.
static RUNTIME: LazyLock<(Runtime, u32)> =
    LazyLock::new(|| (Runtime::new().expect("cannot start the runtime"), std::process::id()));

pub struct ProgressSender(mpsc::Sender<Value>);

impl ProgressSender {
    pub fn send_event(&self, event: Value) {
        self.0.send(event).expect("the receiver outlives the task");
    }
}

/// Runs `task` without the GIL. An exception from a signal handler cancels it.
pub fn run_task<T: Send, Task: Future<Output = Result<T>> + Send>(
    py: Python,
    task: impl FnOnce() -> Task,
) -> Result<T> {
    run_task_with_progress(py, None, |_| task())
}

/// Runs a short `task` to its end without the GIL, after a [`run_task`] of the same call.
pub fn run_uninterrupted<T: Send>(py: Python, task: impl Future<Output = T> + Send) -> T {
    py.detach(|| RUNTIME.0.block_on(task))
}

/// Like [`run_task`], and passes each event to `on_progress`, whose exception also cancels `task`.
pub fn run_task_with_progress<T: Send, Task: Future<Output = Result<T>> + Send>(
    py: Python,
    on_progress: Option<&Py<PyAny>>,
    task: impl FnOnce(ProgressSender) -> Task,
) -> Result<T> {
    let (runtime, process_id) = &*RUNTIME;
    if *process_id != std::process::id() {
        let message = "this process was forked after its parent used tovana; create the first \
                       Client after the fork, or use the start method \"spawn\"";
        return Err(Error::new("forked_process", message));
    }
    // Dropping a cancelled task may spawn another.
    let _context = runtime.enter();
    let (sender, events) = mpsc::channel();
    // PyO3's `PanicException` would pass through a server's `except Exception`.
    let task = AssertUnwindSafe(task(ProgressSender(sender))).catch_unwind();
    let report_panic = |_| Err(Error::new("internal", "the SDK panicked; stderr has the cause"));
    let mut task = pin!(task.map(|result| result.unwrap_or_else(report_panic)));
    let mut result = None;
    loop {
        // Each wait detaches by itself. `Python::attach` inside one long wait would initialize the
        // interpreter again in a daemon thread that outlives it, which crashes the process.
        let wait = async { timeout(SIGNAL_CHECK_INTERVAL, &mut task).await };
        result = result.or_else(|| py.detach(|| runtime.block_on(wait)).ok());
        // Outside `block_on`, callbacks and signal handlers can call the SDK themselves.
        let events = Vec::from_iter(events.try_iter());
        if let Some(callback) = on_progress.filter(|_| !events.is_empty()) {
            let report_event = |event: &Value| callback.call1(py, (event.to_string(),)).map(drop);
            // The task may hold the client's locks, which a callback or another thread needs.
            let poll_task = async {
                if result.is_none() {
                    result = Some((&mut task).await);
                }
            };
            poll_during(py, runtime, poll_task, || events.iter().try_for_each(report_event))?;
        }
        py.check_signals()?;
        // The task may have sent further events during a callback.
        if let Some(result) = result.take_if(|_| events.is_empty()) {
            return result;
        }
    }
}

/// Polls `future` on another thread until `call` returns.
fn poll_during<T>(
    py: Python,
    runtime: &Runtime,
    future: impl Future<Output = ()> + Send,
    call: impl FnOnce() -> T,
) -> T {
    let (stop_sender, stop) = oneshot::channel::<()>();
    thread::scope(|scope| {
        let poller = scope.spawn(|| drop(runtime.block_on(select(pin!(future), stop))));
        let output = call();
        drop(stop_sender);
        py.detach(|| poller.join()).unwrap_or_else(|panic| resume_unwind(panic));
        output
    })
}
