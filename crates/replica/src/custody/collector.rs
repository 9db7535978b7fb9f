//! Follows the statements of the live cosigning watchers, and of other signers on demand.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{StreamExt as _, TryStreamExt as _};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio_util::sync::{CancellationToken, DropGuard};
use tovana_api::CustodyStatement;
use tovana_protocol::Address;

use super::{STATEMENTS_PATH, SignedStatement};
use crate::StoreError;
use crate::chain::Chain;
use crate::runtime::{self, Instant};
use crate::sync::{Peers, RECONNECT_DELAY};

/// The operators are asked once the watchers have taken this long. A shorter delay would make
/// networks that span continents pay for a second sync and for the operators' statements, which
/// cost a replica a seventh of its CPU time with 40 operators.
pub(super) const WATCHER_TIMEOUT: Duration = Duration::from_millis(200);
/// How long a signer is followed after the last receipt that may need it. Watchers are late when
/// processors are busy, so a long time would prolong the overload.
pub(super) const DEMAND_LIFETIME: Duration = Duration::from_secs(2);
const ROSTER_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A statement beyond the head blocks its signer's stream for this long at most.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);

/// By signer, the longest prefix of this node's log that it has signed.
pub(super) type Statements = BTreeMap<Address, SignedStatement>;

#[derive(Default)]
pub struct Collector {
    pub(super) statements: watch::Sender<Statements>,
    /// When each signer was last needed.
    demand_times: Mutex<BTreeMap<Address, Instant>>,
    new_demand: Notify,
    /// Whether the watchers exceeded [`WATCHER_TIMEOUT`] for the last block that was measured.
    are_watchers_late: AtomicBool,
}

impl Collector {
    /// Call it when the log is replaced.
    pub fn clear_statements(&self) {
        self.statements.send_replace(Statements::new());
    }

    pub(super) fn are_watchers_late(&self) -> bool {
        self.are_watchers_late.load(Ordering::Relaxed)
    }

    pub(super) fn request_statements<'a>(&self, signers: impl IntoIterator<Item = &'a Address>) {
        let (now, mut demand_times) = (Instant::now(), self.demand_times.lock());
        for &signer in signers {
            if demand_times.insert(signer, now).is_none() {
                self.new_demand.notify_one();
            }
        }
    }

    fn list_demanded_signers(&self) -> BTreeSet<Address> {
        let mut demand_times = self.demand_times.lock();
        demand_times.retain(|_, time| time.elapsed() < DEMAND_LIFETIME);
        demand_times.keys().copied().collect()
    }
}

pub(super) fn has_signed(statements: &Statements, signer: &Address, segment_count: u64) -> bool {
    statements.get(signer).is_some_and(|signed| signed.statement.segment_count >= segment_count)
}

/// Never returns.
pub async fn collect_statements(chain: Arc<Chain>, peers: Peers) -> StoreError {
    runtime::select! {
        never = follow_signers(&chain, &peers) => never,
        never = measure_watchers(&chain) => never,
    }
}

/// A receipt that the operators complete first says nothing about the watchers, so this measures
/// them apart from any receipt.
async fn measure_watchers(chain: &Chain) -> ! {
    let (collector, mut segment_count) = (&chain.custody_collector, 0);
    let mut statements = collector.statements.subscribe();
    loop {
        let view = chain.wait_for_view(|view| view.header.segment_count > segment_count).await;
        let watchers = view.get_live_watchers().clone();
        segment_count = view.header.segment_count;
        drop(view);
        let signatures = statements.wait_for(|statements| {
            watchers.iter().all(|watcher| has_signed(statements, watcher, segment_count))
        });
        let is_late = runtime::timeout(WATCHER_TIMEOUT, signatures).await.is_err();
        collector.are_watchers_late.store(is_late || watchers.is_empty(), Ordering::Relaxed);
    }
}

async fn follow_signers(chain: &Arc<Chain>, peers: &Peers) -> ! {
    let collector = &chain.custody_collector;
    let (mut guards, mut tasks) = (BTreeMap::<Address, DropGuard>::new(), FuturesUnordered::new());
    loop {
        let mut signers = collector.list_demanded_signers();
        signers.extend(chain.get_view().get_live_watchers());
        guards.retain(|signer, _| signers.contains(signer));
        for signer in signers {
            guards.entry(signer).or_insert_with(|| {
                let (token, task) = (CancellationToken::new(), follow_signer(chain, peers, signer));
                tasks.push(token.clone().run_until_cancelled_owned(task));
                token.drop_guard()
            });
        }
        runtime::select! {
            () = collector.new_demand.notified() => {}
            () = runtime::sleep(ROSTER_POLL_INTERVAL) => {}
            Some(_) = tasks.next() => {}
        }
    }
}

async fn follow_signer(chain: &Arc<Chain>, peers: &Peers, signer: Address) {
    loop {
        if let Err(error) = read_statements(chain, peers, signer).await {
            tracing::debug!(%signer, %error, "cannot read a node's custody statements");
        }
        runtime::sleep(RECONNECT_DELAY).await;
    }
}

async fn read_statements(chain: &Arc<Chain>, peers: &Peers, signer: Address) -> io::Result<()> {
    let mut stream = match signer == peers.get_own_address() {
        true => stream_own_statements(chain),
        false => peers.subscribe_to_latest(signer, STATEMENTS_PATH).await?.boxed(),
    };
    let statements = &chain.custody_collector.statements;
    while let Some(signed) = stream.try_next().await? {
        // A signer that has restarted or rolled back may repeat a statement.
        if has_signed(&statements.borrow(), &signer, signed.statement.segment_count) {
            continue;
        }
        verify_statement(chain, signer, &signed).await?;
        statements.send_modify(|statements| statements.extend([(signer, signed)]));
    }
    Ok(())
}

fn stream_own_statements(chain: &Chain) -> BoxStream<'static, io::Result<SignedStatement>> {
    let mut receiver = chain.custody_signer.subscribe();
    receiver.mark_changed();
    let statements = stream::unfold(receiver, async |mut receiver| {
        receiver.changed().await.ok()?;
        let signed = *receiver.borrow_and_update();
        Some((stream::iter(signed.map(Ok)), receiver))
    });
    statements.flatten().boxed()
}

/// Waits for the statement's segments, because only a prefix of this node's log can be proved.
async fn verify_statement(
    chain: &Arc<Chain>,
    signer: Address,
    SignedStatement { statement, signature }: &SignedStatement,
) -> io::Result<()> {
    let CustodyStatement { segment_count, log_root } = *statement;
    let catch_up = chain.wait_for_view(|view| view.header.segment_count >= segment_count);
    let has_segments = runtime::timeout(CATCH_UP_TIMEOUT, catch_up).await.is_ok();
    let is_followed = has_segments
        && chain.follows_prefix(segment_count, log_root).await.map_err(io::Error::other)?;
    let reason = if !is_followed {
        "is not a prefix of this node's log"
    } else if !signer.verify_signature(&statement.build_message(&chain.network_id), signature) {
        "has an invalid signature"
    } else {
        return Ok(());
    };
    Err(io::Error::other(format!("the statement of {segment_count} segments {reason}")))
}
