//! Signs the longest log that this node can settle.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use tokio::sync::{Notify, watch};
use tovana_api::CustodyStatement;
use tovana_ledger::Queries;
use tovana_ledger::schedule::Suspension;
use tovana_protocol::SecretKey;

use super::SignedStatement;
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
    if let Some(statement) = run_blocking(move || load_statement(&reader)).await? {
        chain.sync_head(|_| Ok(())).await?;
        publish_statement(chain, statement);
    }
    let mut views = chain.watch_view();
    loop {
        while signer.latest.is_closed() {
            signer.new_subscriber.notified().await;
        }
        let view = Arc::clone(&views.borrow_and_update());
        let Some(statement) = select_statement(chain, view).await? else {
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

/// Returns the stored statement, unless a rollback has removed its log.
fn load_statement(chain: &Chain) -> Result<Option<CustodyStatement>, StoreError> {
    let Some(statement) = chain.log.get_custody_statement()? else { return Ok(None) };
    let is_held = chain.log.has_prefix(statement.segment_count, statement.log_root)?;
    Ok(is_held.then_some(statement))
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
) -> Result<Option<CustodyStatement>, StoreError> {
    let signed_count = chain.custody_signer.count_signed_segments();
    let (segment_count, log_root) = (view.header.segment_count, view.header.log_root);
    // A node that has skipped segments for a snapshot can post neither them nor a checkpoint.
    if segment_count <= signed_count || chain.log.get_extent().gap.is_some() {
        return Ok(None);
    }
    if can_settle_in_time(chain, &view) {
        return Ok(Some(CustodyStatement { segment_count, log_root }));
    }
    drop(view);
    let chain = Arc::clone(chain);
    run_blocking(move || {
        let segment_count = chain.log.get_settled_count()?.min(segment_count);
        let log_root =
            (segment_count > signed_count).then(|| chain.log.compute_root(segment_count));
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
