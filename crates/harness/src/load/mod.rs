//! Open-loop load: requests start at their scheduled times, whatever became of earlier ones.
//!
//! One task follows the schedule and assigns nonces. Every `batch_interval` it hands the due
//! transfers of each operator's senders to a task that signs them, submits them, verifies their
//! receipts and records the outcomes.

mod accounts;
mod bridge_workload;
pub mod devices;
mod nonces;
mod trace;
mod transfers;
mod users;
pub mod withdrawals;
mod workload;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use tovana_chain::Coin;
use tovana_client::Client;
use tovana_client::api::batch::MAX_BATCH_OPERATIONS;
use tovana_protocol::{Amount, Role};

use self::accounts::Accounts;
pub use self::bridge_workload::BridgeWorkload;
pub use self::trace::read_trace;
use self::transfers::{Transfer, TransferSender};
pub use self::users::Users;
pub use self::workload::{HotAccount, Workload};
use crate::history::{HistoryWriter, get_unix_time_us};

/// A scheduled request. Accounts are devnet account indexes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request {
    pub offset: Duration,
    pub kind: RequestKind,
    pub sender: u64,
    pub amount: Amount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestKind {
    Transfer { recipient: u64 },
    Deposit,
    Withdraw,
}

/// The ledger's limits on the amounts of requests.
#[derive(Clone, Copy, Debug)]
pub struct AmountLimits {
    min_deposit: Amount,
    max_withdrawal: Amount,
}

#[derive(Clone, Debug)]
pub struct LoadOptions {
    /// From a transfer's scheduled time.
    pub transfer_timeout: Duration,
    /// From a deposit's or a withdrawal's scheduled time.
    pub bridge_timeout: Duration,
    /// How long a due transfer may wait for others to share its request.
    pub batch_interval: Duration,
    /// Whether a transfer for which a node has no room is retried, or recorded as refused.
    pub retries_overloaded: bool,
    /// Whether each transfer is a payment under a new idempotency key. It needs era 2 or later.
    pub is_keyed: bool,
    /// The time of offset 0. By default it is as soon as the accounts are ready.
    pub start_time: Option<SystemTime>,
}

/// A running load. Dropping it abandons the requests in flight, which are recorded as unanswered.
pub struct Load {
    stop: CancellationToken,
    task: AbortOnDropHandle<anyhow::Result<()>>,
}

struct Generator {
    options: LoadOptions,
    history: HistoryWriter,
    sender: Arc<TransferSender>,
    users: Users,
    deposit_coins: VecDeque<Coin>,
    /// The due transfers of each operator.
    batches: Vec<Vec<Transfer>>,
    tasks: JoinSet<anyhow::Result<()>>,
}

impl AmountLimits {
    pub fn from_client(client: &Client) -> Self {
        let rules = client.get_rules();
        let max_withdrawal = rules.get_max_withdrawal_amount(client.get_parameters());
        Self { min_deposit: rules.get_fees().min_vault_amount, max_withdrawal }
    }

    fn clamp_amount(self, kind: RequestKind, amount: Amount) -> Amount {
        match kind {
            RequestKind::Transfer { .. } => amount,
            RequestKind::Deposit => amount.max(self.min_deposit),
            RequestKind::Withdraw => amount.min(self.max_withdrawal),
        }
    }
}

impl Default for LoadOptions {
    fn default() -> Self {
        Self {
            transfer_timeout: Duration::from_secs(10),
            bridge_timeout: Duration::from_secs(3_600),
            batch_interval: Duration::from_millis(5),
            retries_overloaded: true,
            is_keyed: false,
            start_time: None,
        }
    }
}

impl Load {
    /// Prepares the accounts, then runs `requests`, which are in order of offset, in the
    /// background. Nothing else may use the senders' nonces meanwhile. Generated amounts are clamped
    /// to the [`AmountLimits`], which [`read_trace`] has checked for a trace.
    pub async fn start(
        client: &Client,
        history: &HistoryWriter,
        requests: impl Iterator<Item = Request> + Clone + Send + 'static,
        options: LoadOptions,
    ) -> anyhow::Result<Self> {
        let limits = AmountLimits::from_client(client);
        let requests = requests.map(move |request| Request {
            amount: limits.clamp_amount(request.kind, request.amount),
            ..request
        });
        let (accounts, deposits) = Accounts::prepare(client, requests.clone()).await?;
        let sender = Arc::new(TransferSender::new(client, history, accounts, &options));
        let users = Users::new(client, history)?.with_timeout(options.bridge_timeout);
        let operator_count = client.get_network().list_nodes(Role::Operator).count();
        let generator = Generator {
            options,
            history: history.clone(),
            sender,
            deposit_coins: users.fund_deposits(&deposits).await?.into(),
            users,
            batches: (0..operator_count.max(1)).map(|_| Vec::new()).collect(),
            tasks: JoinSet::new(),
        };
        let stop = CancellationToken::new();
        let task = tokio::spawn(history.track_task(generator.run(requests, stop.clone())));
        Ok(Self { stop, task: AbortOnDropHandle::new(task) })
    }

    /// Waits until every request of the schedule is recorded. It is cancellation safe.
    pub async fn wait(&mut self) -> anyhow::Result<()> {
        (&mut self.task).await?
    }

    /// Starts no more requests, and waits until those in flight are recorded.
    pub async fn stop(mut self) -> anyhow::Result<()> {
        self.stop.cancel();
        self.wait().await
    }
}

impl Generator {
    async fn run(
        mut self,
        requests: impl Iterator<Item = Request>,
        stop: CancellationToken,
    ) -> anyhow::Result<()> {
        if let Some(start_time) = self.options.start_time {
            let delay = start_time.duration_since(SystemTime::now()).map_err(|error| {
                anyhow::anyhow!("the accounts were ready {:?} after start_time", error.duration())
            })?;
            stop.run_until_cancelled(tokio::time::sleep(delay)).await;
        }
        let _retries = self.sender.guard_retries();
        let (start, start_us) = (Instant::now(), get_unix_time_us());
        let mut ticks = tokio::time::interval(self.options.batch_interval);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut requests = requests.peekable();
        while !self.tasks.is_empty() || requests.peek().is_some() && !stop.is_cancelled() {
            ticks.tick().await;
            let elapsed = start.elapsed();
            let is_due = |request: &Request| request.offset <= elapsed && !stop.is_cancelled();
            while let Some(request) = requests.next_if(is_due) {
                self.start_request(request, start_us + request.offset.as_micros() as u64);
            }
            (0..self.batches.len()).for_each(|affinity| self.send_batch(affinity));
            self.send_fillers();
            while let Some(result) = self.tasks.try_join_next() {
                result??;
            }
        }
        Ok(())
    }

    fn spawn_task(&mut self, task: impl Future<Output = anyhow::Result<()>> + Send + 'static) {
        self.tasks.spawn(self.history.track_task(task));
    }

    fn start_request(&mut self, request: Request, scheduled_us: u64) {
        let Request { sender, amount, .. } = request;
        match request.kind {
            RequestKind::Transfer { recipient } => {
                let affinity = self.sender.get_affinity(sender) % self.batches.len();
                let transfer = self.sender.admit_transfer(sender, recipient, amount, scheduled_us);
                self.batches[affinity].push(transfer);
                if self.batches[affinity].len() == MAX_BATCH_OPERATIONS {
                    self.send_batch(affinity);
                }
            }
            RequestKind::Deposit => {
                let users = self.users.clone();
                let coin = self.deposit_coins.pop_front().expect("each deposit was funded");
                self.spawn_task(
                    async move { users.deposit_coin(sender, amount, coin).await.map(drop) },
                );
            }
            RequestKind::Withdraw => {
                let (users, nonces) = (self.users.clone(), self.sender.clone());
                self.spawn_task(async move {
                    users.withdraw_under_load(sender, amount, &nonces).await.map(drop)
                });
            }
        }
    }

    /// With a request for each sender, slow refusals would multiply the requests, and so become slower.
    fn send_fillers(&mut self) {
        for (affinity, mut fillers) in (0..).zip(self.sender.take_fillers(self.batches.len())) {
            while !fillers.is_empty() {
                let batch = fillers.drain(..fillers.len().min(MAX_BATCH_OPERATIONS)).collect();
                self.spawn_task(self.sender.clone().send_transfers(batch, affinity));
            }
        }
    }

    fn send_batch(&mut self, affinity: usize) {
        let transfers = std::mem::take(&mut self.batches[affinity]);
        if !transfers.is_empty() {
            self.spawn_task(self.sender.clone().send_transfers(transfers, affinity));
        }
    }
}
