//! Gathers what users ask the node to put on the base ledger into shared transactions.

use std::collections::{HashMap, VecDeque};
use std::hash::Hash;
use std::time::Duration;

use bitcoin::Txid;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tovana_api::{ApiError, ErrorCode};
use tovana_broadcaster::{Post, PostHandle};
use tovana_guard::payout::Pacer;
use tovana_protocol::{Address, BaseHeight};

use crate::Context;

/// Requests that are queued or remembered. A remembered request is not posted again.
const MAX_REQUEST_COUNT: usize = 65_536;
/// The node pays for each request, so an account gets this many in each `fronting_timeout`.
const MAX_REQUESTS_PER_ACCOUNT: u32 = 256;
const MAX_BATCH_LENGTH: usize = tovana_protocol::MAX_SEGMENT_OPERATIONS;
const MAX_BATCH_BYTES: usize = 300_000;
/// How long a request is remembered, in multiples of `fronting_timeout`.
const RETENTION_FACTOR: u32 = 10;
const REPLY_TIMEOUT: Duration = Duration::from_secs(8);

pub(super) trait Request: Clone + Eq + Hash {
    fn count_bytes(&self) -> usize;

    /// The request at each index gets the output, or the item of the tag, at that index.
    fn build_post(batch: Vec<Self>) -> Post;
}

/// A request's transaction and its index in it, once it has one.
type Assignment = watch::Sender<Option<(PostHandle, u32)>>;

struct State<R> {
    assignments: HashMap<R, Assignment>,
    queue: VecDeque<R>,
    /// Posted requests, oldest first, each with the height at which it is forgotten.
    expirations: VecDeque<(BaseHeight, R)>,
    request_counts: HashMap<Address, u32>,
}

pub(super) struct Batcher<R> {
    state: Mutex<State<R>>,
    arrival: Notify,
}

impl<R: Request> Batcher<R> {
    pub fn new() -> Self {
        let (assignments, queue, expirations, request_counts) = Default::default();
        Self {
            state: Mutex::new(State { assignments, queue, expirations, request_counts }),
            arrival: Notify::new(),
        }
    }

    /// Returns the current txid of the request's transaction, and the request's index in it.
    pub async fn submit(&self, account: Address, request: R) -> Result<(Txid, u32), ApiError> {
        let mut assignment = self.enqueue(account, request)?;
        self.arrival.notify_one();
        let wait_for_txid = async {
            let (mut handle, index) = assignment.wait_for(Option::is_some).await.ok()?.clone()?;
            Some((handle.wait_for_txid().await.ok()?, index))
        };
        let reply = tokio::time::timeout(REPLY_TIMEOUT, wait_for_txid).await.ok().flatten();
        reply.ok_or_else(|| {
            ApiError::new(ErrorCode::Timeout, "the base transaction is not sent yet")
        })
    }

    fn enqueue(
        &self,
        account: Address,
        request: R,
    ) -> Result<watch::Receiver<Option<(PostHandle, u32)>>, ApiError> {
        let state = &mut *self.state.lock();
        if let Some(assignment) = state.assignments.get(&request) {
            return Ok(assignment.subscribe());
        }
        if state.assignments.len() >= MAX_REQUEST_COUNT {
            let message = format_args!("{MAX_REQUEST_COUNT} requests are in progress");
            return Err(ApiError::new(ErrorCode::Overloaded, message));
        }
        let count = state.request_counts.entry(account).or_default();
        if *count >= MAX_REQUESTS_PER_ACCOUNT {
            let message = format_args!("account {account} has made {count} recent requests");
            return Err(ApiError::new(ErrorCode::RateLimited, message));
        }
        *count += 1;
        state.queue.push_back(request.clone());
        Ok(state.assignments.entry(request).or_default().subscribe())
    }

    pub async fn run(&self, context: Context) -> anyhow::Result<()> {
        let window_blocks = context.genesis.parameters.fronting_timeout;
        let mut window_end = BaseHeight(0);
        let mut pacer = Pacer::new(context.base.get_tip_height());
        loop {
            let tip = context.base.get_tip_height();
            if tip >= window_end {
                window_end = tip.add_blocks(window_blocks);
                self.state.lock().start_window(tip);
            }
            if self.state.lock().post_queue(&context, tip) {
                pacer.pause(tip).await;
            }
            tokio::select! {
                () = self.arrival.notified() => {}
                () = context.base.wait_for_tip(window_end) => {}
            }
        }
    }
}

impl<R: Request> State<R> {
    fn start_window(&mut self, tip: BaseHeight) {
        self.request_counts.clear();
        while let Some((_, request)) = self.expirations.pop_front_if(|(height, _)| *height <= tip) {
            self.assignments.remove(&request);
        }
    }

    /// Returns whether it posted anything.
    fn post_queue(&mut self, context: &Context, tip: BaseHeight) -> bool {
        let (has_requests, timeout) =
            (!self.queue.is_empty(), context.genesis.parameters.fronting_timeout);
        while !self.queue.is_empty() {
            let mut byte_count = 0;
            let fitting = self.queue.iter().take(MAX_BATCH_LENGTH).take_while(|request| {
                byte_count += request.count_bytes();
                byte_count <= MAX_BATCH_BYTES
            });
            let length = fitting.count().max(1);
            let batch: Vec<_> = self.queue.drain(..length).collect();
            let post = R::build_post(batch.clone()).with_deadline(tip.add_blocks(timeout));
            let handle = context.broadcaster.post(post);
            for (request, index) in batch.into_iter().zip(0..) {
                self.assignments[&request].send_replace(Some((handle.clone(), index)));
                self.expirations.push_back((tip.add_blocks(RETENTION_FACTOR * timeout), request));
            }
        }
        has_requests
    }
}
