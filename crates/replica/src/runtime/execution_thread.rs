//! The thread that runs the ledger's rules, one job at a time and in order of arrival.
//!
//! It belongs to no `rayon` pool, so the parallel parts of a job run on the global one.

use std::panic::{AssertUnwindSafe, catch_unwind};

use tokio::sync::{mpsc, oneshot};

/// Further callers wait for room.
const MAX_QUEUED_JOBS: usize = 64;

type Job = Box<dyn FnOnce() + Send>;

/// The thread ends when this handle drops.
pub struct ExecutionThread(mpsc::Sender<Job>);

impl ExecutionThread {
    pub fn spawn() -> std::io::Result<Self> {
        let (sender, mut jobs) = mpsc::channel::<Job>(MAX_QUEUED_JOBS);
        std::thread::Builder::new().name("execution".to_owned()).spawn(move || {
            while let Some(job) = jobs.blocking_recv() {
                // A panic drops the job's result sender, which the caller reports.
                catch_unwind(AssertUnwindSafe(job)).ok();
            }
        })?;
        Ok(Self(sender))
    }

    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (sender, receiver) = oneshot::channel();
        let job = move || {
            // Consensus cancels the work for a view that it has left.
            if !sender.is_closed() {
                sender.send(work()).ok();
            }
        };
        self.0.send(Box::new(job)).await.ok();
        receiver.await.expect("execution panicked")
    }
}
