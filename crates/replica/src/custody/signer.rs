//! Signs the longest log that this node can settle.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use tokio::sync::{Notify, watch};
use tovana_api::CustodyStatement;
use tovana_ledger::Queries;
use tovana_ledger::schedule::{self, CheckpointRecord, Suspension};
use tovana_protocol::{BaseHeight, Header, SecretKey};

use super::{SignedStatement, check_custody_limits};
use crate::chain::Chain;
use crate::runtime::{self, Instant};
use crate::sync::stream_latest;
use crate::{Replica, StoreError, View, run_blocking};

/// Settlement and the base ledger can make a log signable with no new view.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub struct Signer {
    key: SecretKey,
    latest: watch::Sender<Option<SignedStatement>>,
    new_subscriber: Notify,
}

impl Signer {
    pub fn new(key: SecretKey) -> Self {
        Self { key, latest: watch::Sender::default(), new_subscriber: Notify::new() }
    }

    /// The node signs each new log until the receiver drops.
    pub(super) fn subscribe(&self) -> watch::Receiver<Option<SignedStatement>> {
        let receiver = self.latest.subscribe();
        self.new_subscriber.notify_one();
        receiver
    }

    /// Call it when the log is replaced.
    pub fn clear_statement(&self) {
        self.latest.send_replace(None);
    }

    fn count_signed_segments(&self) -> u64 {
        self.latest.borrow().map_or(0, |signed| signed.statement.segment_count)
    }
}

impl Chain {
    /// Whether exits wait for this node's seal, and so for the log in its custody.
    pub(super) fn is_sealing_watcher(&self, view: &View) -> bool {
        view.state.get_config().rules.requires_seals()
            && schedule::has_free_demands(&view.state, &self.custody_signer.key.get_address())
    }

    fn has_unsettled_gap(&self) -> bool {
        let settled_count =
            self.settled_position.borrow().as_ref().map(|it| it.log.get_leaf_count());
        !self.log.get_extent().has_segments_from(settled_count.unwrap_or(0))
    }

    /// Returns once this node's own statement covers the first `segment_count` segments.
    pub(super) async fn wait_for_own_statement(&self, segment_count: u64) {
        let is_covered = |signed: &Option<SignedStatement>| {
            signed.is_some_and(|signed| signed.statement.segment_count >= segment_count)
        };
        self.custody_signer.subscribe().wait_for(is_covered).await.ok();
    }
}

pub async fn stream_statements(State(replica): State<Replica>) -> Body {
    stream_latest(replica.chain.custody_signer.subscribe(), |signed| *signed)
}

/// Returns only if the disk fails. `is_operator` leaves the log free for commits half of the time.
pub async fn sign_statements(chain: Arc<Chain>, is_operator: bool) -> StoreError {
    let Err(error) = run_signer(&chain, is_operator).await;
    error
}

async fn run_signer(
    chain: &Arc<Chain>,
    is_operator: bool,
) -> Result<std::convert::Infallible, StoreError> {
    let (signer, reader) = (&chain.custody_signer, Arc::clone(chain));
    // The statement of an earlier run still holds, and a suspension would allow no new one.
    if let Some(statement) = run_blocking(move || reader.log.get_custody_statement()).await? {
        chain.sync_head(|_| Ok(())).await?;
        publish_statement(chain, statement);
    }
    let (mut views, mut limits) = (chain.watch_view(), LimitCheck::default());
    loop {
        while signer.latest.is_closed() {
            signer.new_subscriber.notified().await;
        }
        let view = Arc::clone(&views.borrow_and_update());
        let Some(statement) = select_statement(chain, view, &mut limits).await? else {
            runtime::timeout(POLL_INTERVAL, views.changed()).await.ok();
            continue;
        };
        let start = Instant::now();
        // One sync covers the log and the record, which is thus never shorter than a signed log.
        chain.sync_head(move |chain| chain.log.set_custody_statement(&statement)).await?;
        publish_statement(chain, statement);
        if is_operator {
            runtime::sleep(start.elapsed()).await;
        }
    }
}

fn publish_statement(chain: &Chain, statement: CustodyStatement) {
    let signer = &chain.custody_signer;
    let signature = signer.key.sign_message(&statement.build_message(&chain.network_id));
    signer.latest.send_replace(Some(SignedStatement { statement, signature }));
}

/// Returns the head if it can settle in time, and else the settled log. Returns `None` if that adds
/// nothing to the last statement.
async fn select_statement(
    chain: &Arc<Chain>,
    view: Arc<View>,
    limits: &mut LimitCheck,
) -> Result<Option<CustodyStatement>, StoreError> {
    let signed_count = chain.custody_signer.count_signed_segments();
    let (segment_count, log_root) = (view.header.segment_count, view.header.log_root);
    // A node that has skipped unsettled segments for a snapshot can post neither them nor a checkpoint.
    if segment_count <= signed_count || chain.has_unsettled_gap() {
        return Ok(None);
    }
    if can_settle_in_time(chain, &view) && limits.allows_view(chain, &view).await? {
        return Ok(Some(CustodyStatement { segment_count, log_root }));
    }
    drop(view);
    let chain = Arc::clone(chain);
    run_blocking(move || {
        let segment_count = chain.log.get_settled_count()?.min(segment_count);
        let is_new = segment_count > signed_count && chain.log.get_extent().has_root(segment_count);
        let log_root = is_new.then(|| chain.log.compute_root(segment_count));
        Ok(log_root.transpose()?.map(|log_root| CustodyStatement { segment_count, log_root }))
    })
    .await
}

/// Whether a checkpoint of `view` that this node posts now settles before any forced import or
/// takeover. The limit of unsettled data is not checked: the block that reaches it has receipts,
/// and neither voters nor followers go further than can be posted.
fn can_settle_in_time(chain: &Chain, view: &View) -> bool {
    matches!(view.check_receipts_allowed(), Ok(()) | Err(Suspension::UnsettledData { .. }))
        && chain.estimate_base_lag(view.state.get_imported_height()) <= chain.get_max_base_lag()
        && !chain.is_forked()
        && chain.check_view_irrevocable(view).is_ok()
}

/// Applies [`check_custody_limits`] to the schedule of the head, which is at most
/// [`Chain::get_max_base_lag`] blocks old.
#[derive(Default)]
struct LimitCheck {
    /// The pending checkpoints below this index are known to be in the followed log.
    verified_end: u64,
    /// The imported height at which that held for all of them.
    verified_height: Option<BaseHeight>,
}

impl LimitCheck {
    async fn allows_view(&mut self, chain: &Arc<Chain>, view: &View) -> Result<bool, StoreError> {
        if !chain.is_sealing_watcher(view) {
            return Ok(true);
        }
        let imported_height = view.state.get_imported_height();
        let height = imported_height.add_blocks(chain.estimate_base_lag(imported_height));
        // A certified header may misstate its bytes, and so may the settled one.
        let byte_count = view.log.byte_count.max(view.header.byte_count);
        let weight = schedule::weigh_log(&Header { byte_count, ..view.header.clone() });
        let epoch_start = chain.read_committee_changes(|changes| {
            let mut headers = changes.iter().rev().map(|change| &change.certified_header.header);
            headers.find(|it| it.epoch < view.header.epoch).map_or(0, |it| it.segment_count)
        });
        let parameters = view.state.get_config().parameters;
        if check_custody_limits(&view.state, &parameters, height, weight, epoch_start).is_err() {
            return Ok(false);
        }
        if self.verified_height == Some(imported_height) {
            return Ok(true);
        }
        let pending = schedule::list_pending_checkpoints(&view.state);
        let unverified = Vec::from_iter(pending.filter(|it| it.index >= self.verified_end));
        for CheckpointRecord { index, segment_count, log_root, .. } in unverified {
            if !chain.follows_prefix(segment_count, log_root).await? {
                return Ok(false);
            }
            self.verified_end = index + 1;
        }
        self.verified_height = Some(imported_height);
        Ok(true)
    }
}
