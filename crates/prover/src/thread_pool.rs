//! The threads that execute, hash and load settled states.
//!
//! One such job can fill a pool for seconds, and `rayon` has no priorities. On the global pool it
//! would hold up the signatures and the state root of every block meanwhile.

use std::cell::Cell;
use std::sync::LazyLock;

use rayon::{ThreadPool, ThreadPoolBuilder};

/// More gain little, because the rules run on one thread.
const MAX_THREAD_COUNT: usize = 8;

static POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
    ThreadPoolBuilder::new()
        .num_threads(count_pool_threads())
        .thread_name(|_| "settlement".to_owned())
        .build()
        .expect("cannot start the threads of settlement")
});

pub fn count_pool_threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREAD_COUNT)
}

thread_local! {
    /// Set on the threads of [`run_on_own_threads`].
    static IS_SEPARATE: Cell<bool> = const { Cell::new(false) };
}

/// Runs `work`, and whatever it executes or loads, on `thread_count` new threads. So a long job that
/// another node chooses cannot take the threads of settlement and of moves.
pub fn run_on_own_threads<T: Send>(thread_count: usize, work: impl FnOnce() -> T + Send) -> T {
    let builder = ThreadPoolBuilder::new().num_threads(thread_count);
    let builder =
        builder.thread_name(|_| "replay".to_owned()).start_handler(|_| IS_SEPARATE.set(true));
    builder.build().expect("cannot start the threads of a replay").install(work)
}

/// Blocks until `work` returns. It must take no lock that is held around another such call.
pub(crate) fn run_on_pool<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    if IS_SEPARATE.get() {
        return work();
    } else if rayon::current_thread_index().is_none() {
        return POOL.install(work);
    }
    // A worker of another pool would run that pool's jobs meanwhile, under its caller's locks.
    std::thread::scope(|scope| scope.spawn(|| POOL.install(work)).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
