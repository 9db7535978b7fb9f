//! What the services of the guard process see of the replica process.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context as _;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until};
use tovana_guard::health::{Duty, Health};
use tovana_guard::settlement::ProvedSegment;
use tovana_guard::side_chain::{HeadVaults, LedgerSummary, LogId, SegmentSource, SideChain};
use tovana_protocol::{Operation, Receipt};
use tovana_replica::{CertifiedLog, StoredLog};
use tovana_transport::link::{LinkClient, LinkRequest};

use super::log_copy::LogQuery;
use super::messages::{
    CheckArchive, ExecuteOperation, GetHead, GetHeadVaults, ReadSegments, ReplicaStatus,
    SubmitOperation,
};

/// About a minute. It counts calls and not time, so that a pause of the whole node is no hang.
const MAX_FAILED_POLLS: u32 = 12;
/// During a burst of deposits, the vaults change with every side block.
const MIN_VAULT_FETCH_INTERVAL: Duration = Duration::from_millis(250);

/// Cheap to clone. It outlives each replica process.
#[derive(Clone, Default)]
pub struct ReplicaHandle(watch::Sender<State>);

#[derive(Default)]
struct State {
    /// `None` unless the last poll succeeded.
    client: Option<LinkClient>,
    status: ReplicaStatus,
    head: Arc<LedgerSummary>,
    vaults: Arc<HeadVaults>,
    log_copy: Option<StoredLog>,
    /// Of the longest log that the replica has given up, with its segment count.
    retained_copy: Option<(StoredLog, u64)>,
}

impl ReplicaHandle {
    pub fn get_status(&self) -> ReplicaStatus {
        self.0.borrow().status
    }

    pub fn get_head(&self) -> Arc<LedgerSummary> {
        self.0.borrow().head.clone()
    }

    pub async fn wait_for_status(
        &self,
        predicate: impl Fn(&ReplicaStatus) -> bool,
    ) -> ReplicaStatus {
        self.wait_for_state(|state| predicate(&state.status)).await
    }

    pub async fn wait_until_synced(&self) {
        self.wait_for_status(|status| status.is_synced).await;
    }

    /// Checks and queues `operation`.
    pub async fn submit(&self, operation: Operation) -> anyhow::Result<()> {
        self.call(&SubmitOperation { operation }).await
    }

    /// Waits for the receipt. After an error, `operation` may still take effect.
    pub async fn execute(&self, operation: Operation) -> anyhow::Result<Receipt> {
        self.call(&ExecuteOperation { operation }).await
    }

    /// Fails at once if the replica process is known to be absent or hung.
    pub(crate) async fn call<R: LinkRequest>(&self, request: &R) -> anyhow::Result<R::Response> {
        let client = self.0.borrow().client.clone();
        client.context("the replica process is not answering")?.call(request).await
    }

    /// If the replica process does not answer, reads the copy of its log, if there is one. A retained
    /// log that is longer takes precedence over both.
    pub(crate) async fn query_log<Q: LogQuery>(&self, query: Q) -> anyhow::Result<Q::Response> {
        if let Some((copy, segment_count)) = self.get_retained_copy()
            && segment_count > self.count_own_segments().await?
        {
            return spawn_blocking(move || query.read_log(&copy)).await?;
        }
        let error = match self.call(&query).await {
            Ok(response) => return Ok(response),
            Err(error) => error,
        };
        let copy = self.get_log_copy().ok_or(error)?;
        spawn_blocking(move || query.read_log(&copy)).await?
    }

    /// Completes once [`Self::query_log`] has a source.
    pub(crate) async fn wait_for_log(&self) {
        self.wait_for_state(|state| state.client.is_some() || state.log_copy.is_some()).await;
    }

    /// Returns the length of the log that [`Self::query_log`] reads.
    pub(crate) async fn count_log_segments(&self) -> anyhow::Result<u64> {
        let retained_count = self.get_retained_copy().map_or(0, |(_, count)| count);
        Ok(self.count_own_segments().await?.max(retained_count))
    }

    async fn count_own_segments(&self) -> anyhow::Result<u64> {
        let reported_count = self.get_status().log.segment_count;
        let Some(copy) = self.get_log_copy() else { return Ok(reported_count) };
        let head = spawn_blocking(move || copy.get_head()).await??;
        Ok(head.map_or(0, |head| head.header.segment_count).max(reported_count))
    }

    fn get_log_copy(&self) -> Option<StoredLog> {
        self.0.borrow().log_copy.clone()
    }

    fn get_retained_copy(&self) -> Option<(StoredLog, u64)> {
        self.0.borrow().retained_copy.clone()
    }

    pub(super) fn replace_retained_copy(
        &self,
        mut copy: Option<(StoredLog, u64)>,
    ) -> Option<(StoredLog, u64)> {
        self.0.send_modify(|state| std::mem::swap(&mut state.retained_copy, &mut copy));
        copy
    }

    /// Fails if neither the replica nor the copy of its log can be read.
    async fn try_read_segments(
        &self,
        log: LogId,
        start: u64,
    ) -> anyhow::Result<Vec<ProvedSegment>> {
        let read_copy = async |copy: StoredLog| {
            anyhow::Ok(copy.read_segments(log.root, log.segment_count, start).await?)
        };
        if let Some((copy, _)) = self.get_retained_copy()
            && let Ok(segments) = read_copy(copy).await
            && !segments.is_empty()
        {
            return Ok(segments);
        }
        match (self.call(&ReadSegments { log, start }).await, self.get_log_copy()) {
            (Err(_), Some(copy)) => read_copy(copy).await,
            (result, _) => result,
        }
    }

    pub(super) fn replace_log_copy(&self, mut copy: Option<StoredLog>) -> Option<StoredLog> {
        self.0.send_modify(|state| std::mem::swap(&mut state.log_copy, &mut copy));
        copy
    }

    /// Keeps the head current, and completes once the process counts as hung. Its recovery from
    /// disk, which precedes its first answer, has no time limit.
    pub(super) async fn poll_process(&self, client: LinkClient, health: &Health) -> anyhow::Error {
        let (mut vault_fetch, mut failure_count) = (None, 0);
        loop {
            let start = Instant::now();
            let Err(error) = self.poll_head(&client, &mut vault_fetch).await else {
                failure_count = 0;
                health.report(Duty::Replica, anyhow::Ok(()));
                if !self.get_status().has_archive_fault {
                    health.report(Duty::ReplicaArchive, anyhow::Ok(()));
                } else if let Ok(result) = client.call(&CheckArchive {}).await {
                    health.report(Duty::ReplicaArchive, result);
                }
                continue;
            };
            self.mark_absent();
            if vault_fetch.is_some() {
                failure_count += 1;
                health.report(Duty::Replica, Err(format!("the replica process hangs: {error}")));
            } else {
                health.report(Duty::Replica, Err("the replica process is still starting"));
            }
            if failure_count == MAX_FAILED_POLLS {
                return error;
            }
            sleep_until(start + GetHead::TIMEOUT).await;
        }
    }

    /// Keeps the last head, which is no less true than before.
    pub(super) fn mark_absent(&self) {
        self.0.send_modify(|State { client, status, .. }| {
            *client = None;
            (status.is_synced, status.is_current, status.is_voting) = (false, false, false);
            status.has_recovered_journal = false;
        });
    }

    /// `vault_fetch` has the time and the status of the last fetch of the vaults.
    async fn poll_head(
        &self,
        client: &LinkClient,
        vault_fetch: &mut Option<(Instant, ReplicaStatus)>,
    ) -> anyhow::Result<()> {
        let known = vault_fetch.map(|_| self.get_status());
        let (status, head) = client.call(&GetHead { known }).await?;
        let mut vaults = self.get_head_vaults();
        if vault_fetch.is_none_or(|(time, old)| {
            get_vault_version(&old) != get_vault_version(&status)
                && time.elapsed() >= MIN_VAULT_FETCH_INTERVAL
                || old.is_synced != status.is_synced
        }) {
            vaults = Arc::new(client.call(&GetHeadVaults {}).await?);
            *vault_fetch = Some((Instant::now(), status));
        }
        self.0.send_modify(|state| {
            (state.client, state.status) = (Some(client.clone()), status);
            (state.head, state.vaults) = (head.into(), vaults);
        });
        Ok(())
    }

    async fn wait_for_state(&self, predicate: impl FnMut(&State) -> bool) -> ReplicaStatus {
        self.0.subscribe().wait_for(predicate).await.expect("`self` owns the sender").status
    }
}

/// The vaults are fetched again when this changes. Some changes, such as a cancelled registration,
/// move neither `next_vault_index` nor `vault_total`, so `imported_height` bounds the copy's age.
fn get_vault_version(status: &ReplicaStatus) -> impl PartialEq + use<> {
    (status.imported_height, status.next_vault_index, status.vault_total)
}

impl SideChain for ReplicaHandle {
    fn get_head(&self) -> Arc<LedgerSummary> {
        self.get_head()
    }

    fn get_head_vaults(&self) -> Arc<HeadVaults> {
        self.0.borrow().vaults.clone()
    }

    fn offer_operations(&self, operations: Vec<Operation>) {
        let replica = self.clone();
        tokio::spawn(async move {
            for operation in operations {
                if let Err(error) = replica.submit(operation).await {
                    tracing::debug!("cannot submit an operation of the guard: {error}");
                }
            }
        });
    }

    fn wait_until_synced(&self) -> BoxFuture<'_, ()> {
        self.wait_until_synced().boxed()
    }

    fn wait_for_head(&self) -> BoxFuture<'_, ()> {
        self.wait_for_state(|state| state.client.is_some()).map(drop).boxed()
    }
}

impl SegmentSource for ReplicaHandle {
    fn read_segments(&self, log: LogId, start: u64) -> BoxFuture<'_, Vec<ProvedSegment>> {
        self.try_read_segments(log, start).map(Result::unwrap_or_default).boxed()
    }

    fn lacks_segment(&self, log: LogId, index: u64) -> BoxFuture<'_, bool> {
        let is_empty = |segments: Vec<_>| segments.is_empty();
        self.try_read_segments(log, index).map(move |result| result.is_ok_and(is_empty)).boxed()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering};

    use tokio::net::UnixStream;
    use tovana_protocol::BaseHeight;
    use tovana_transport::link::route;
    use tovana_transport::serve_link;

    use super::*;

    #[tokio::test]
    async fn a_failed_call_does_not_show_that_the_replica_lacks_a_segment() {
        assert!(!ReplicaHandle::default().lacks_segment(LogId::default(), 0).await);
    }

    #[tokio::test]
    async fn vaults_are_fetched_after_each_import_although_no_total_changes() {
        let (height, fetch_count) = <(Arc<AtomicU32>, Arc<AtomicU32>)>::default();
        let get_head = async |height: Arc<AtomicU32>, _: GetHead| {
            let imported_height = BaseHeight(height.load(Ordering::SeqCst));
            Ok((ReplicaStatus { imported_height, ..Default::default() }, LedgerSummary::default()))
        };
        let get_vaults = async |fetch_count: Arc<AtomicU32>, _: GetHeadVaults| {
            fetch_count.fetch_add(1, Ordering::SeqCst);
            Ok(HeadVaults::default())
        };
        let (client, server) = UnixStream::pair().unwrap();
        let routes = route(&height, get_head).merge(route(&fetch_count, get_vaults));
        tokio::spawn(serve_link(server, routes));
        let (client, connection) = LinkClient::connect(client).await.unwrap();
        tokio::spawn(connection);

        let (handle, mut vault_fetch) = (ReplicaHandle::default(), None);
        for (imported_height, expected_count) in [(7, 1), (7, 1), (8, 2)] {
            height.store(imported_height, Ordering::SeqCst);
            tokio::time::sleep(MIN_VAULT_FETCH_INTERVAL).await;
            handle.poll_head(&client, &mut vault_fetch).await.unwrap();
            assert_eq!(fetch_count.load(Ordering::SeqCst), expected_count);
        }
    }
}
