//! Bounds the threads that anonymous requests take, because moves and settlement need the same pool.

use tokio::sync::Semaphore;
use tovana_transport::run_blocking;

const MAX_THREAD_COUNT: usize = 2;
static PERMITS: Semaphore = Semaphore::const_new(MAX_THREAD_COUNT);

/// [`run_blocking`] for a route that anyone may call.
pub async fn run_public_read<C: Clone + Send + 'static, T: Send + 'static>(
    context: &C,
    read: impl FnOnce(&C) -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    let permit = PERMITS.acquire().await?;
    // The thread owns the permit, because it outlives a cancelled request.
    run_blocking(context, move |context| {
        let _permit = permit;
        read(context)
    })
    .await
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures::FutureExt as _;
    use parking_lot::RwLock;

    use super::*;

    #[tokio::test]
    async fn cancelled_reads_take_a_bounded_number_of_threads() {
        let lock = Arc::new(RwLock::new(()));
        let _writer = lock.write();
        for _ in 0..20 {
            let read = run_public_read(&lock, |lock| {
                drop(lock.read());
                Ok(())
            });
            assert!(read.now_or_never().is_none());
        }
        assert_eq!(Arc::strong_count(&lock) - 1, MAX_THREAD_COUNT);
    }
}
