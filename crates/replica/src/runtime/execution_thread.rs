//! The thread that runs the ledger's rules, one job at a time and in order of arrival.
//!
//! It belongs to no `rayon` pool, so the parallel parts of a job run on the global one.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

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
                job();
            }
        })?;
        Ok(Self(sender))
    }

    /// If `work` unwinds, the caller continues to unwind with the same payload.
    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (sender, receiver) = oneshot::channel();
        let job = move || {
            // Consensus cancels the work for a view that it has left.
            if !sender.is_closed() {
                sender.send(catch_unwind(AssertUnwindSafe(work))).ok();
            }
        };
        self.0.send(Box::new(job)).await.ok();
        let result = receiver.await.expect("the thread runs every job while this handle exists");
        result.unwrap_or_else(|payload| resume_unwind(payload))
    }
}
