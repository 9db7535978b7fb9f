//! Work that must not run on the async threads.

use tokio::task;

use crate::Context;

/// Runs CPU-bound or blocking `work`. A panic in it becomes an error.
pub(crate) async fn run_blocking<T: Send + 'static>(
    context: &Context,
    work: impl FnOnce(&Context) -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    let context = context.clone();
    task::spawn_blocking(move || work(&context)).await?
}
