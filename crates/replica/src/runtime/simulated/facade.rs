//! The counterpart of each item of [`system`].

use std::io;
use std::num::NonZeroUsize;
use std::path::Path;
use std::sync::mpsc::{self, TryRecvError};
use std::time::Duration;

pub use commonware_runtime::deterministic::Context;
use commonware_runtime::{Handle, Spawner, Supervisor};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Process;
pub use super::network::{Listener, PageReader, bind, dial, send_request};
pub use super::time::{
    Instant, read_system_time, sleep, sleep as sleep_blocking, sleep_until, timeout, timeout_at,
};
use crate::runtime::system;

const POLL_INTERVAL: Duration = Duration::from_millis(2);
const MAX_JOB_DURATION: Duration = Duration::from_millis(1);

/// Tokio's choice among the branches cannot be seeded.
macro_rules! select {
    (biased; $($branches:tt)*) => { tokio::select! { biased; $($branches)* } };
    ($($branches:tt)*) => { tokio::select! { biased; $($branches)* } };
}
pub(crate) use select;

pub struct Thread(Option<system::Thread>);

pub struct ExecutionThread(tokio::sync::Mutex<()>);

impl Thread {
    pub fn join(self) -> std::thread::Result<()> {
        self.0.map_or(Ok(()), system::Thread::join)
    }
}

impl ExecutionThread {
    pub fn spawn() -> io::Result<Self> {
        Ok(Self(().into()))
    }

    pub async fn run<T>(&self, work: impl FnOnce() -> T) -> T {
        let _exclusive = self.0.lock().await;
        let max_delay = Process::find_current().map(|it| *it.max_execution_delay.lock());
        if let Some(max_delay) = max_delay.filter(|delay| !delay.is_zero()) {
            sleep(max_delay.mul_f64(get_rng().random())).await;
        }
        run_blocking(work).await
    }
}

pub fn get_rng() -> ChaCha8Rng {
    let seed = Process::find_current().map(|process| process.context.child("rng").random());
    ChaCha8Rng::seed_from_u64(seed.unwrap_or_else(rand::random))
}

pub fn spawn(task: impl Future<Output: Send> + Send + 'static) {
    Process::get_current().spawn(task);
}

pub fn spawn_blocking(work: impl FnOnce() + Send + 'static) {
    spawn(run_blocking(work));
}

pub async fn run_blocking<T>(work: impl FnOnce() -> T) -> T {
    sleep(MAX_JOB_DURATION.mul_f64(get_rng().random())).await;
    work()
}

pub fn spawn_thread(
    name: &str,
    task: impl Future<Output = ()> + Send + 'static,
) -> io::Result<Thread> {
    let Some(process) = Process::find_current() else {
        return system::spawn_thread(name, task).map(Some).map(Thread);
    };
    process.spawn(task);
    Ok(Thread(None))
}

pub async fn receive_blocking<T>(receiver: &mut mpsc::Receiver<T>) -> Option<T> {
    while Process::find_current().is_some() {
        match receiver.try_recv() {
            Err(TryRecvError::Empty) => sleep(POLL_INTERVAL).await,
            result => return result.ok(),
        }
    }
    system::receive_blocking(receiver).await
}

/// Buffered data reaches the file only when the sync completes.
pub async fn sync_disk(sync: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    if let Some(process) = Process::find_current() {
        sleep(process.max_sync_duration.mul_f64(get_rng().random())).await;
    }
    sync()
}

pub async fn run_with_context<F: Future<Output = ()>>(
    _: NonZeroUsize,
    _: &Path,
    run: impl FnOnce(Context) -> F,
) {
    run(Process::get_current().context.child("consensus")).await;
}

pub fn spawn_actor<F: Future<Output: Send> + Send + 'static>(
    context: Context,
    run: impl FnOnce(Context) -> F + Send + 'static,
) -> Handle<F::Output> {
    let process = Process::get_current();
    context.spawn(move |context| process.enter(async { run(context).await }))
}
