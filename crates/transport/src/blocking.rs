//! Work that must not run on the async threads.

use tokio::task;

/// Runs CPU-bound or blocking `work`. A panic in it becomes an error.
pub async fn run_blocking<C: Clone + Send + 'static, T: Send + 'static>(
    context: &C,
    work: impl FnOnce(&C) -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    let context = context.clone();
    task::spawn_blocking(move || work(&context)).await?
}
