//! Background tasks, and blocking work.

use std::panic::AssertUnwindSafe;
use std::process::abort;

use futures::{FutureExt as _, TryFutureExt as _};
use tokio_util::task::AbortOnDropHandle;

/// Spawns `task`, whose panic aborts the process. A node that continued without the task would
/// report itself as healthy, but would never detect a Claim or send a move again.
pub fn spawn_critical_task(
    task: impl Future<Output = ()> + Send + 'static,
) -> AbortOnDropHandle<()> {
    let task = AssertUnwindSafe(task).catch_unwind().unwrap_or_else(|_| abort());
    AbortOnDropHandle::new(tokio::spawn(task))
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
