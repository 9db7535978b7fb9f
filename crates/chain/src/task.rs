//! Background tasks, and blocking work.

use std::panic::AssertUnwindSafe;
use std::process::abort;

use futures::{FutureExt as _, TryFutureExt as _};
use tokio::task::JoinHandle;

/// Aborts its task when it is dropped.
pub struct TaskGuard(JoinHandle<()>);

impl TaskGuard {
    /// A panic of `task` aborts the process. A node that carried on would look healthy, and never
    /// see a Claim or send a move again.
    pub fn spawn(task: impl Future<Output = ()> + Send + 'static) -> Self {
        Self(tokio::spawn(AssertUnwindSafe(task).catch_unwind().unwrap_or_else(|_| abort())))
    }
}

impl Drop for TaskGuard {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// Runs `work` on a blocking thread, and propagates its panic.
pub async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await.map_err(|error| error.try_into_panic()) {
        Ok(value) => value,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and will drop the caller.
        Err(Err(_)) => std::future::pending().await,
    }
}
