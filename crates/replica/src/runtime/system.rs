//! Tokio, threads and the operating system.

use std::io;
use std::num::NonZeroUsize;
use std::path::Path;
use std::sync::mpsc;
pub use std::time::Instant;
use std::time::{Duration, SystemTime};

pub use commonware_runtime::tokio::Context;
use commonware_runtime::tokio::{Config, Runner};
use commonware_runtime::{Handle, Runner as _, Spawner};
pub use rand::rng as get_rng;
pub use tokio::task::spawn_blocking;
use tokio::time::{Sleep, Timeout};
pub use tokio::time::{sleep, timeout};
pub use tokio::{select, spawn};
pub use tovana_chain::run_blocking;
pub use tovana_transport::PageReader;

pub use super::sockets::{Listener, bind, dial};

pub type Thread = std::thread::JoinHandle<()>;

pub fn read_system_time() -> SystemTime {
    SystemTime::now()
}

pub fn sleep_until(deadline: Instant) -> Sleep {
    tokio::time::sleep_until(deadline.into())
}

pub fn timeout_at<F: Future>(deadline: Instant, future: F) -> Timeout<F> {
    tokio::time::timeout_at(deadline.into(), future)
}

/// `task` may block, and may call the four functions below.
pub fn spawn_thread(
    name: &str,
    task: impl Future<Output = ()> + Send + 'static,
) -> io::Result<Thread> {
    std::thread::Builder::new().name(name.to_owned()).spawn(|| futures::executor::block_on(task))
}

pub async fn receive_blocking<T>(receiver: &mut mpsc::Receiver<T>) -> Option<T> {
    receiver.recv().ok()
}

pub async fn sleep_blocking(duration: Duration) {
    std::thread::sleep(duration);
}

pub async fn sync_disk(sync: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    sync()
}

/// Runs the consensus library's own runtime until `run` completes.
pub async fn run_with_context<F: Future<Output = ()>>(
    thread_count: NonZeroUsize,
    fallback_directory: &Path,
    run: impl FnOnce(Context) -> F,
) {
    // The runtime syncs the whole file system of its storage directory when it starts, which can
    // take minutes. Nothing uses that storage, so it gets a directory in memory.
    let placeholder = tempfile::tempdir_in("/dev/shm").ok();
    let config = Config::new()
        .with_worker_threads(thread_count.get())
        .with_storage_directory(placeholder.as_ref().map_or(fallback_directory, |it| it.path()));
    Runner::new(config).start(async move |context| {
        drop(placeholder);
        run(context).await;
    });
}

pub fn spawn_actor<F: Future<Output: Send> + Send + 'static>(
    context: Context,
    run: impl FnOnce(Context) -> F + Send + 'static,
) -> Handle<F::Output> {
    context.spawn(run)
}

pub async fn send_request(request: reqwest::RequestBuilder) -> reqwest::Result<reqwest::Response> {
    request.send().await
}
