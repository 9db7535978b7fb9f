//! Takes clients' requests through admission, off the async threads.
//!
//! Wallets send one operation each. Those that wait together are verified as one batch, so the cost
//! of each falls as the load rises. Small and large requests wait separately, so that a flood of
//! batches delays no wallet.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tovana_protocol::OperationId;

use super::admission::admit_owned;
use super::{Mempool, Outcome, Waiter};
use crate::chain::Chain;
use crate::{run_blocking, runtime};

/// About ten transfers, and less than any vault certificate of a large committee.
const MAX_SMALL_BYTES: usize = 1_500;
/// An empty operation costs a hash, a waiter and a refusal, as a short transfer does.
const MIN_OPERATION_BYTES: usize = 100;
/// A tenth of a second of work, if each has one transfer.
const MAX_SMALL_REQUESTS: usize = 4_096;
/// Larger batches verify no faster.
const SMALL_REQUESTS_PER_BATCH: usize = 512;
/// The other cores stay free for consensus, however much clients send.
const MAX_LARGE_JOBS: usize = 3;
/// About 100,000 transfers.
const MAX_LARGE_QUEUE_BYTES: usize = 16 * 1024 * 1024;
/// During a congestion, a large request that waits this long is refused. A client repeats an
/// unanswered request at other nodes, so late refusals would multiply the load. A burst may wait.
const CONGESTED_QUEUE_TIMEOUT: Duration = Duration::from_millis(100);

pub(super) struct Request {
    pub operations: Vec<Vec<u8>>,
    pub outcomes: mpsc::UnboundedSender<Outcome>,
}

#[derive(Default)]
struct SmallRequests {
    requests: VecDeque<(Request, oneshot::Sender<Vec<OperationId>>)>,
    has_worker: bool,
}

pub struct RequestQueue {
    small: Mutex<SmallRequests>,
    large_jobs: Arc<Semaphore>,
    large_bytes: Semaphore,
}

impl Default for RequestQueue {
    fn default() -> Self {
        Self {
            small: Mutex::default(),
            large_jobs: Semaphore::new(MAX_LARGE_JOBS).into(),
            large_bytes: Semaphore::new(MAX_LARGE_QUEUE_BYTES),
        }
    }
}

impl Mempool {
    /// Whether `operations` would share the workers, and are so short that an outcome for each would
    /// cost far more than they have cost their sender. No batch of transfers is that short.
    pub fn refuses_whole_batch(&self, operations: &[Vec<u8>]) -> bool {
        let (byte_count, charged_bytes) =
            (operations.iter().map(Vec::len).sum::<usize>(), compute_charged_bytes(operations));
        charged_bytes > MAX_SMALL_BYTES.max(2 * byte_count)
            && self.requests.large_jobs.available_permits() < MAX_LARGE_JOBS
    }
}

fn compute_charged_bytes(operations: &[Vec<u8>]) -> usize {
    operations.iter().map(|operation| operation.len().max(MIN_OPERATION_BYTES)).sum()
}

/// Returns the IDs of the operations once each is in the mempool or has an outcome. Returns `None`
/// if it refuses the whole request unread, and then sends no outcome.
pub(super) async fn admit_request(
    chain: &Arc<Chain>,
    request: Request,
) -> Option<Vec<OperationId>> {
    let (queue, chain) = (&chain.mempool.requests, Arc::clone(chain));
    let byte_count = compute_charged_bytes(&request.operations);
    if byte_count > MAX_SMALL_BYTES {
        // Decoding and hashing what has no room would take the CPU time that makes room.
        if request.operations.len() > 1 && chain.mempool.is_full() {
            return None;
        }
        let _queued = queue.large_bytes.try_acquire_many(byte_count as u32).ok()?;
        let mut permit = pin!(Arc::clone(&queue.large_jobs).acquire_owned());
        let job = loop {
            match runtime::timeout(CONGESTED_QUEUE_TIMEOUT, &mut permit).await {
                Ok(job) => break job,
                Err(_) if chain.mempool.is_congested() => return None,
                Err(_) => {}
            }
        };
        // The job keeps its permit even if the client cancels the request.
        return run_blocking(move || (admit_batch(&chain, vec![request]), job)).await.0.pop();
    }
    let (sender, ids) = oneshot::channel();
    {
        let mut small = queue.small.lock();
        if small.requests.len() >= MAX_SMALL_REQUESTS {
            return None;
        }
        small.requests.push_back((request, sender));
        if !std::mem::replace(&mut small.has_worker, true) {
            runtime::spawn_blocking(move || admit_small_requests(&chain));
        }
    }
    Some(ids.await.expect("admission panicked"))
}

/// Returns once the queue is empty.
fn admit_small_requests(chain: &Chain) {
    let queue = &chain.mempool.requests.small;
    loop {
        let mut small = queue.lock();
        let count = small.requests.len().min(SMALL_REQUESTS_PER_BATCH);
        if count == 0 {
            small.has_worker = false;
            return;
        }
        let (requests, senders): (Vec<_>, Vec<_>) = small.requests.drain(..count).unzip();
        drop(small);
        // A panic drops the senders, which their requests report.
        let ids = catch_unwind(AssertUnwindSafe(|| admit_batch(chain, requests)));
        for (sender, ids) in senders.into_iter().zip(ids.unwrap_or_default()) {
            // The client may have left.
            sender.send(ids).ok();
        }
    }
}

/// Returns the IDs of each request's operations.
fn admit_batch(chain: &Chain, requests: Vec<Request>) -> Vec<Vec<OperationId>> {
    let mut batch = Vec::new();
    let add_request = |Request { operations, outcomes }| {
        let add_operation = |(index, encoded): (u32, Vec<u8>)| {
            let id = OperationId::from_encoded(&encoded);
            batch.push((id, encoded, Waiter { index, outcomes: outcomes.clone() }));
            id
        };
        (0..).zip(operations).map(add_operation).collect()
    };
    let ids = requests.into_iter().map(add_request).collect();
    admit_owned(chain, batch);
    ids
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batch_of_short_operations_takes_only_idle_workers_and_never_the_small_queue() {
        let mempool = Mempool::new(1_000);
        let [empty, short, transfers] = [0, 9, 150].map(|length| vec![vec![0; length]; 100]);
        assert!(compute_charged_bytes(&empty) > MAX_SMALL_BYTES);
        assert!(!mempool.refuses_whole_batch(&empty));
        let _job = mempool.requests.large_jobs.try_acquire().unwrap();
        let batches = [&empty[..], &short, &short[..10], &transfers];
        assert_eq!(batches.map(|it| mempool.refuses_whole_batch(it)), [true, true, false, false]);
    }
}
