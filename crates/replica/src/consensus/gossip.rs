//! Carries operations from the node that owns them to the leaders.
//!
//! While blocks are small, an operation goes to the current leader and the next one. The next
//! leader verifies the signature ahead of its term, and has the operation at hand if the current
//! one is dead or censors it.
//!
//! While blocks are large, each operator *spreads* its operations to all others in batches. They
//! verify the signatures before the proposal, which then only names the batches.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_cryptography::certificate::Scheme as _;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::authenticated::lookup;
use commonware_p2p::{Recipients, Sender as _};
use futures::FutureExt;
use tokio::sync::Semaphore;
use tovana_api::batch::{MAX_BATCH_BYTES, MAX_BATCH_OPERATIONS};
use tovana_protocol::{Address, Digest, decode, encode};

use super::Interceptor;
use super::convert::to_address;
use super::inbox::Inbox;
use super::leaders::Leaders;
use super::network::Sender;
use crate::chain::Chain;
use crate::mempool::{Batch, Pending, admit_forwarded, split_batches};
use crate::runtime::{self, Instant};
use crate::segment::BatchPosition;

/// Bounds the message rate, and lets the leader verify in batches.
const SEND_INTERVAL: Duration = Duration::from_millis(5);
/// Longer, because each batch is a message to every operator.
const SPREAD_INTERVAL: Duration = Duration::from_millis(20);
/// Spreading starts once the log has outgrown the threshold by what the threshold allows in this
/// time. The backlog of a pause is thus no high rate, and spreading would only slow its draining.
const BURST_TIME: Duration = Duration::from_secs(2);
/// Spreading goes on for this long after the rate has fallen, and so through a failed term.
const SPREAD_HOLD_TIME: Duration = Duration::from_secs(2);
/// A spread operation that still waits after this time goes to each new leader too.
const RESEND_AGE: Duration = Duration::from_secs(1);
/// Spread operations wait this long for others, unless [`MIN_FAST_BATCH`] have arrived.
const COLLECTION_TIME: Duration = Duration::from_millis(20);
/// From about this size, a batch of signatures verifies twice as fast.
const MIN_FAST_BATCH: usize = 384;
const OPERATIONS_PER_JOB: usize = 1_024;
/// The most verification jobs at a time for forwarded operations.
const MAX_ADMISSION_JOBS: usize = 4;

#[derive(BorshSerialize, BorshDeserialize)]
struct Message {
    is_spread: bool,
    operations: Vec<Vec<u8>>,
}

/// A peer's operations, and the digest of their batch if they were spread.
type Received = (Address, Batch, Option<Digest>);

/// Decides from the growth of the log whether to spread, so all operators decide alike.
struct RateMeter {
    min_bytes_per_second: u64,
    /// The time and the size of the log at the last call.
    previous: (Instant, u64),
    /// The level of a leaky bucket, which the log fills and which drains at the threshold.
    excess_bytes: f64,
    spread_until: Instant,
}

impl RateMeter {
    fn new(min_bytes_per_second: u64, log_bytes: u64, now: Instant) -> Self {
        Self {
            min_bytes_per_second,
            previous: (now, log_bytes),
            excess_bytes: 0.0,
            spread_until: now,
        }
    }

    fn should_spread(&mut self, log_bytes: u64, now: Instant) -> bool {
        let (time, previous_bytes) = std::mem::replace(&mut self.previous, (now, log_bytes));
        let count_bytes = |time: Duration| self.min_bytes_per_second as f64 * time.as_secs_f64();
        let level = (self.excess_bytes - count_bytes(now - time)).max(0.0)
            + log_bytes.saturating_sub(previous_bytes) as f64;
        self.excess_bytes = level.min(count_bytes(BURST_TIME));
        if level >= count_bytes(BURST_TIME) {
            self.spread_until = now + SPREAD_HOLD_TIME;
        }
        now < self.spread_until
    }
}

impl Message {
    fn new(operations: &[Arc<Pending>], is_spread: bool) -> Self {
        let operations = operations.iter().map(|pending| pending.encoded.clone()).collect();
        Self { is_spread, operations }
    }
}

pub async fn send_operations(
    chain: &Chain,
    schedule: &Leaders,
    interceptor: &dyn Interceptor,
    mut sender: Sender,
) -> ! {
    let mut insertions = chain.mempool.watch_insertions();
    let mut current_view = schedule.current_view.subscribe();
    let min_rate = chain.tuning.min_spread_bytes_per_second;
    let mut meter = RateMeter::new(min_rate, chain.get_view().header.byte_count, Instant::now());
    let mut informed = Vec::new();
    loop {
        let leaders = schedule.list_upcoming();
        let (old, new): (Vec<_>, Vec<_>) =
            leaders.iter().cloned().partition(|leader| informed.contains(leader));
        let unsent = chain.mempool.take_unsent();
        let is_spreading = meter.should_spread(chain.get_view().header.byte_count, Instant::now());
        if is_spreading {
            spread_operations(chain, schedule, &mut sender, &unsent);
        } else if !old.is_empty() {
            forward_operations(&mut sender, interceptor, &unsent, &old);
        }
        if !new.is_empty() {
            forward_operations(
                &mut sender,
                interceptor,
                &chain.mempool.list_undelivered(RESEND_AGE),
                &new,
            );
        }
        informed = leaders;
        runtime::sleep(if is_spreading { SPREAD_INTERVAL } else { SEND_INTERVAL }).await;
        runtime::select! {
            Ok(()) = insertions.changed() => {}
            Ok(()) = current_view.changed() => {}
        }
    }
}

fn forward_operations(
    sender: &mut Sender,
    interceptor: &dyn Interceptor,
    operations: &[Arc<Pending>],
    leaders: &[PublicKey],
) {
    for batch in split_batches(operations) {
        let mut message = Message::new(batch, false);
        message.operations = interceptor.edit_forwarded(message.operations);
        sender.send(Recipients::Some(leaders.to_vec()), encode(&message), false);
    }
}

fn spread_operations(
    chain: &Chain,
    schedule: &Leaders,
    sender: &mut Sender,
    operations: &[Arc<Pending>],
) {
    for batch in split_batches(operations) {
        let message = Message::new(batch, true);
        let (encoded, now) = (encode(&message), Instant::now());
        let batch_digest =
            chain.mempool.batches.insert(None, &encoded, message.operations.into(), now);
        for (index, pending) in (0..).zip(batch) {
            pending.batch_position.set(BatchPosition { batch_digest, index }).ok();
        }
        let operators = schedule.scheme.participants().iter().cloned().collect();
        sender.send(Recipients::Some(operators), encoded, false);
    }
}

pub async fn receive_operations(chain: Arc<Chain>, receiver: lookup::Receiver<PublicKey>) {
    let jobs = Arc::new(Semaphore::new(MAX_ADMISSION_JOBS));
    let mut inbox = Inbox::new(receiver);
    while let Some((peer, bytes)) = inbox.receive_message().await {
        let Some(first) = accept_message(&chain, &peer, bytes.as_ref()) else { continue };
        let arrival = Instant::now();
        let deadline = first.2.map(|_| arrival + COLLECTION_TIME);
        let permit = inbox.buffer_until(Arc::clone(&jobs).acquire_owned()).await;
        let (mut operation_count, mut messages) = (first.1.len(), vec![first]);
        while operation_count < OPERATIONS_PER_JOB {
            let next = match deadline.filter(|_| operation_count < MIN_FAST_BATCH) {
                Some(deadline) => runtime::timeout_at(deadline, inbox.receive_message()).await.ok(),
                None => inbox.receive_message().now_or_never(),
            };
            let Some(Some((peer, bytes))) = next else { break };
            let message = accept_message(&chain, &peer, bytes.as_ref());
            operation_count += message.as_ref().map_or(0, |(_, batch, _)| batch.len()).max(1);
            messages.extend(message);
        }
        let chain = Arc::clone(&chain);
        runtime::spawn_blocking(move || {
            let _permit = permit;
            admit_forwarded(&chain, messages.iter().flat_map(list_operations), arrival);
        });
    }
}

/// A spread batch enters the cache before it is verified, because a proposal may already name it.
fn accept_message(chain: &Chain, peer: &PublicKey, bytes: &[u8]) -> Option<Received> {
    let (peer, now) = (to_address(peer), Instant::now());
    if bytes.len() > size_of::<bool>() + MAX_BATCH_BYTES
        || chain.mempool.budgets.is_ignored(&peer, now)
    {
        return None;
    }
    let Message { is_spread, operations } = decode(bytes).ok()?;
    let operations = Batch::new(operations);
    let cache = || chain.mempool.batches.insert(Some(peer), bytes, Arc::clone(&operations), now);
    (operations.len() <= MAX_BATCH_OPERATIONS)
        .then(|| (peer, Arc::clone(&operations), is_spread.then(cache)))
}

fn list_operations(
    (peer, batch, digest): &Received,
) -> impl Iterator<Item = (Address, &[u8], Option<BatchPosition>)> {
    batch.iter().zip(0..).map(|(encoded, index)| {
        (
            *peer,
            encoded.as_slice(),
            digest.map(|batch_digest| BatchPosition { batch_digest, index }),
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether a node spreads after each step, in which the log grows by so many bytes.
    fn list_decisions(steps: impl IntoIterator<Item = (u64, u64)>) -> Vec<bool> {
        let (mut now, mut log_bytes) = (Instant::now(), 0);
        let mut meter = RateMeter::new(1_500_000, log_bytes, now);
        let decide = |(duration_ms, byte_count)| {
            (now, log_bytes) = (now + Duration::from_millis(duration_ms), log_bytes + byte_count);
            meter.should_spread(log_bytes, now)
        };
        steps.into_iter().map(decide).collect()
    }

    #[test]
    fn backlog_of_a_pause_starts_no_spreading() {
        let steps = [(5_000, 0), (250, 2_250_000), (250, 112_500), (250, 112_500)];
        assert_eq!(list_decisions(steps), [false; 4]);
    }

    #[test]
    fn high_rate_starts_spreading_soon_and_outlasts_a_failed_term() {
        let steps = [(100, 1_600_000), (100, 1_600_000), (1_000, 0), (1_000, 0)];
        assert_eq!(list_decisions(steps), [false, true, true, false]);
    }
}
