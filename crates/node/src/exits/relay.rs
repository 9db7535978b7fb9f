//! Gathers what users ask the node to put on the base ledger into shared transactions.

use std::collections::{HashMap, VecDeque};
use std::slice;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tovana_api::{ApiError, ErrorCode};
use tovana_broadcaster::{Class, Post, PostHandle};
use tovana_chain::{ToBitcoin, ToProtocol};
use tovana_guard::payout::Pacer;
use tovana_ledger::{Rules, cost};
use tovana_protocol::base::{OutPoint, OutputKey, Tag, TxOut};
use tovana_protocol::{Address, Amount, BaseHeight, MAX_SEGMENT_OPERATIONS, Parameters};

use super::fee_budget::FeeBudget;
use crate::Context;
use crate::budget::BudgetedQueue;

/// A request costs one unit, and one more for each of this many bytes.
const BYTES_PER_UNIT: usize = 1_024;
const BUDGET_UNITS: u64 = 32_768;
/// One node alone carries a connector and an exit for each of 2,000,000 users in 2 days.
const UNITS_PER_BLOCK: u64 = 1_536;
const MAX_BATCH_UNITS: u64 = MAX_SEGMENT_OPERATIONS as u64;
/// How long a posted request is not posted again, in multiples of `fronting_timeout`.
const RETENTION_FACTOR: u32 = 10;
/// Spare connectors alone wait this long after the node's last post. Otherwise nearly each would take
/// a base slot, because wallets spread their requests over all nodes.
const SPARE_INTERVAL_BLOCKS: u32 = 10;
const REPLY_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) enum Request {
    Connector(OutputKey),
    Operation(Arc<[u8]>),
}

/// A request's transaction, and a connector's output index in it.
type Assignment = Option<(PostHandle, u32)>;

pub(super) struct Ticket(watch::Receiver<Assignment>);

struct State {
    queue: BudgetedQueue<Address, Request>,
    fee_budget: FeeBudget,
    /// Covers the queued and the recently posted requests.
    assignments: HashMap<Request, watch::Sender<Assignment>>,
    /// Oldest first.
    batches: VecDeque<Batch>,
    /// Whether a user waits for a request in `queue`, which then goes out with all spares.
    has_urgent_request: bool,
    next_spare_height: BaseHeight,
}

struct Batch {
    requests: Vec<Request>,
    handle: PostHandle,
    fee_cap: Amount,
    /// Whether a user waits for one of its requests.
    is_awaited: bool,
    deadline: BaseHeight,
    expiry_height: BaseHeight,
}

/// What one more post can still hold.
struct Capacity {
    unit_count: u64,
    posted_cost: u64,
}

pub(super) struct Relay {
    state: Mutex<State>,
    arrival: Notify,
}

impl Request {
    fn count_units(&self) -> u64 {
        match self {
            Self::Connector(_) => 1,
            Self::Operation(bytes) => 1 + (bytes.len() / BYTES_PER_UNIT) as u64,
        }
    }

    fn compute_posted_cost(&self) -> u64 {
        match self {
            Self::Connector(_) => 0,
            Self::Operation(bytes) => cost::compute_posted_cost(bytes),
        }
    }
}

impl Capacity {
    fn new(context: &Context) -> Self {
        let posted_cost = Rules::from_genesis(&context.genesis).get_max_posted_cost();
        Self { unit_count: MAX_BATCH_UNITS, posted_cost }
    }

    fn subtract_requests(&self, requests: &[Request]) -> Option<Self> {
        let posted_cost = requests.iter().map(Request::compute_posted_cost).sum();
        Some(Self {
            unit_count: self
                .unit_count
                .checked_sub(requests.iter().map(Request::count_units).sum())?,
            posted_cost: self.posted_cost.checked_sub(posted_cost)?,
        })
    }

    fn has_room(&self, requests: &[Request]) -> bool {
        self.subtract_requests(requests).is_some()
    }

    /// Takes all of them or none.
    fn take_requests(&mut self, requests: &[Request]) -> bool {
        self.subtract_requests(requests).map(|rest| *self = rest).is_some()
    }
}

impl Ticket {
    /// The txid changes if the fee is raised.
    pub async fn wait_for_outpoint(mut self) -> Result<OutPoint, ApiError> {
        let wait = async {
            let (mut handle, vout) = self.0.wait_for(Option::is_some).await.ok()?.clone()?;
            Some(OutPoint { txid: handle.wait_for_txid().await.ok()?.to_protocol(), vout })
        };
        let outpoint = tokio::time::timeout(REPLY_TIMEOUT, wait).await.ok().flatten();
        let message = "the request is queued, but its base transaction is not sent yet";
        outpoint.ok_or_else(|| ApiError::new(ErrorCode::Timeout, message))
    }
}

impl Relay {
    pub fn new(parameters: &Parameters) -> Self {
        let state = State {
            queue: BudgetedQueue::new(BUDGET_UNITS, UNITS_PER_BLOCK),
            fee_budget: FeeBudget::new(parameters),
            assignments: HashMap::new(),
            batches: VecDeque::new(),
            has_urgent_request: false,
            next_spare_height: BaseHeight(0),
        };
        Self { state: Mutex::new(state), arrival: Notify::new() }
    }

    /// A repeated request is free, and gets the same transaction.
    pub fn submit_request(
        &self,
        request: Request,
        sender: Option<(Address, Amount)>,
        tip: BaseHeight,
    ) -> Result<Ticket, ApiError> {
        let mut state = self.state.lock();
        let ticket = state.enqueue_request(request, sender, tip)?;
        match &*ticket.0.borrow() {
            None => {
                state.has_urgent_request = true;
                self.arrival.notify_one();
            }
            // It may have been posted as a spare.
            Some((handle, _)) if handle.get_progress() == Ok(None) => {
                state.batches.iter_mut().for_each(|batch| batch.is_awaited = true);
            }
            Some(_) => {}
        }
        Ok(ticket)
    }

    /// Queues a connector for which no withdrawal waits yet.
    pub fn submit_spare(&self, key: OutputKey, tip: BaseHeight) -> Result<(), ApiError> {
        self.state.lock().enqueue_request(Request::Connector(key), None, tip)?;
        self.arrival.notify_one();
        Ok(())
    }

    pub async fn post_requests(self: Arc<Self>, context: Context) -> anyhow::Result<()> {
        let mut pacer = Pacer::new(context.base.get_tip_height());
        loop {
            let tip = context.base.get_tip_height();
            if self.state.lock().run_round(&context, tip) {
                pacer.pause(tip).await;
            }
            tokio::select! {
                () = self.arrival.notified() => {}
                () = context.base.wait_for_tip(tip.next()) => {}
                () = self.wait_for_confirmation() => {}
            }
        }
    }

    /// The broadcaster learns of a confirmation after the tip moves, and it frees a slot.
    async fn wait_for_confirmation(&self) {
        let handle = self.state.lock().list_unconfirmed().next().map(|batch| batch.handle.clone());
        match handle {
            Some(mut handle) => drop(handle.wait_for_confirmation().await),
            None => std::future::pending().await,
        }
    }
}

impl Batch {
    fn is_unconfirmed(&self) -> bool {
        self.handle.get_progress() == Ok(None)
    }

    fn raise_fee_cap(&mut self, fee_cap: Amount) {
        if std::mem::replace(&mut self.fee_cap, fee_cap) < fee_cap {
            self.handle.raise_fee_cap(fee_cap.to_bitcoin());
        }
    }
}

impl State {
    fn enqueue_request(
        &mut self,
        request: Request,
        sender: Option<(Address, Amount)>,
        tip: BaseHeight,
    ) -> Result<Ticket, ApiError> {
        if !self.assignments.contains_key(&request) {
            (self.queue.push(request.clone(), request.count_units(), sender.as_slice(), tip))
                .map_err(|error| ApiError::new(ErrorCode::RateLimited, error))?;
        }
        Ok(Ticket(self.assignments.entry(request).or_default().subscribe()))
    }

    fn list_unconfirmed(&self) -> impl Iterator<Item = &Batch> {
        self.batches.iter().filter(|batch| batch.is_unconfirmed())
    }

    /// Returns whether it posted anything.
    fn run_round(&mut self, context: &Context, tip: BaseHeight) -> bool {
        while let Some(batch) = self.batches.pop_front_if(|batch| batch.expiry_height <= tip) {
            batch.requests.iter().for_each(|request| drop(self.assignments.remove(request)));
        }
        let base_fee = Amount(context.broadcaster.get_status().fee_rate);
        self.replace_late_batches(context, tip);
        let is_budget_left = self.raise_fee_caps(base_fee, tip);
        let batch_count = self.batches.len();
        for unconfirmed_count in self.list_unconfirmed().count().. {
            let (budget, is_full) =
                (&mut self.fee_budget, self.queue.len() as u64 >= MAX_BATCH_UNITS);
            let fee_cap = if self.has_urgent_request {
                budget.reserve_awaited_post(unconfirmed_count, is_full, base_fee, tip)
            } else if is_budget_left
                && self.queue.len() > 0
                && (is_full || tip >= self.next_spare_height)
            {
                budget.reserve_post(unconfirmed_count, is_full, base_fee, tip)
            } else {
                None
            };
            let Some(fee_cap) = fee_cap else { break };
            self.post_batch(context, (Vec::new(), Capacity::new(context)), fee_cap, tip);
        }
        self.batches.len() > batch_count
    }

    /// Older posts get the budget first. Returns whether it covered them all.
    fn raise_fee_caps(&mut self, base_fee: Amount, tip: BaseHeight) -> bool {
        self.batches.iter_mut().filter(|batch| batch.is_unconfirmed()).all(|batch| {
            let fee_cap = self.fee_budget.raise_fee_cap(batch.fee_cap, base_fee, tip);
            fee_cap.inspect(|fee_cap| batch.raise_fee_cap(*fee_cap)).is_some()
        })
    }

    /// Replaces the late posts that keep a user waiting with one that has no fee cap. The base fee may
    /// understate the market, so only a missed deadline shows that a cap is too low.
    fn replace_late_batches(&mut self, context: &Context, tip: BaseHeight) {
        let has_waiting_user = self.has_urgent_request;
        let is_blocking = |batch: &Batch| {
            (batch.is_awaited || has_waiting_user)
                && batch.is_unconfirmed()
                && tip >= batch.deadline
                && batch.fee_cap < Amount(u64::MAX)
        };
        if self.batches.iter().any(is_blocking)
            && let Some(fee_cap) = self.fee_budget.take_guarantee(tip)
        {
            let (mut requests, mut capacity) = (Vec::new(), Capacity::new(context));
            self.batches.retain_mut(|batch| {
                let is_replaced = is_blocking(batch) && capacity.take_requests(&batch.requests);
                if is_replaced {
                    requests.append(&mut batch.requests);
                }
                !is_replaced
            });
            self.post_batch(context, (requests, capacity), fee_cap, tip);
        }
    }

    /// Adds queued requests to `requests`, which come from late posts.
    fn post_batch(
        &mut self,
        context: &Context,
        (mut requests, mut capacity): (Vec<Request>, Capacity),
        fee_cap: Amount,
        tip: BaseHeight,
    ) {
        let is_awaited = self.has_urgent_request || !requests.is_empty();
        while let Some(request) = self.queue.pop_if(|it| capacity.has_room(slice::from_ref(it))) {
            capacity.take_requests(slice::from_ref(&request));
            requests.push(request);
        }
        self.has_urgent_request &= self.queue.len() > 0;
        self.next_spare_height = tip.add_blocks(SPARE_INTERVAL_BLOCKS);
        requests.sort_by_key(|request| matches!(request, Request::Operation(_)));
        let timeout_blocks = context.genesis.parameters.fronting_timeout;
        let deadline = tip.add_blocks(timeout_blocks);
        let class = if is_awaited { Class::Exit } else { Class::Routine };
        let post = build_post(class, &requests).with_deadline(deadline);
        let handle = context.broadcaster.post(post.with_fee_cap(fee_cap.to_bitcoin()));
        for (request, index) in requests.iter().zip(0..) {
            self.assignments[request].send_replace(Some((handle.clone(), index)));
        }
        let expiry_height = tip.add_blocks(RETENTION_FACTOR * timeout_blocks);
        self.batches.push_back(Batch {
            requests,
            handle,
            fee_cap,
            is_awaited,
            deadline,
            expiry_height,
        });
    }
}

/// Returns a transaction with the connectors in order, then one tag with the operations.
fn build_post(class: Class, requests: &[Request]) -> Post {
    let (mut outputs, mut operations) = (Vec::new(), Vec::new());
    for request in requests {
        match request {
            Request::Connector(key) => outputs.push(TxOut::to_key(*key, Amount::ZERO)),
            Request::Operation(bytes) => operations.push(bytes.to_vec()),
        }
    }
    outputs.extend((!operations.is_empty()).then(|| Tag::Operations(operations).to_output()));
    Post::from_outputs(class, outputs.iter().map(ToBitcoin::to_bitcoin).collect())
}
