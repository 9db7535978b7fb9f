//! The threads that sign and aggregate. They are a pool of their own, so that a burst of deposits
//! does not queue ahead of state hashing.

use anyhow::Context as _;
use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};
use tokio::sync::oneshot;

use crate::Guard;

const MAX_THREAD_COUNT: usize = 8;

pub(super) fn build_pool() -> Result<ThreadPool, ThreadPoolBuildError> {
    ThreadPoolBuilder::new()
        .num_threads(rayon::current_num_threads().min(MAX_THREAD_COUNT))
        .thread_name(|index| format!("presign-{index}"))
        // The default aborts the process. The caller of `run_job` gets an error instead.
        .panic_handler(drop)
        .build()
}

/// Skips `job` if the caller is gone before a thread is free.
pub async fn run_job<T: Send + 'static>(
    guard: &Guard,
    job: impl FnOnce(&Guard) -> T + Send + 'static,
) -> anyhow::Result<T> {
    let (sender, receiver) = oneshot::channel();
    let job_guard = guard.clone();
    guard.cosigner.workers.spawn_fifo(move || {
        if !sender.is_closed() {
            let _ = sender.send(job(&job_guard));
        }
    });
    receiver.await.context("a presigning job panicked")
}
