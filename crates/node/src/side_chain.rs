//! Offers the replica to the guard, and the guard's settled ledger to the replica.

use std::ops::Range;

use futures::FutureExt;
use futures::future::BoxFuture;
use tovana_guard::side_chain::{ExecuteError, Head, SegmentSource, SideChain};
use tovana_protocol::{Digest, Operation, Receipt, Segment, SideHeight, merkle};
use tovana_replica::{Replica, SubmitError};

pub(crate) struct LocalReplica(pub Replica);

impl SideChain for LocalReplica {
    fn get_head(&self) -> Head {
        let view = self.0.get_view();
        Head {
            header: view.header.clone(),
            ledger: view.state.clone(),
            committee: view.committee.clone(),
        }
    }

    fn is_synced(&self) -> bool {
        self.0.is_synced()
    }

    fn wait_until_synced(&self) -> BoxFuture<'_, ()> {
        self.0.wait_until_synced().boxed()
    }

    fn wait_for_change(&self, height: SideHeight) -> BoxFuture<'_, ()> {
        self.0.wait_for_view(move |view| view.header.height != height).map(drop).boxed()
    }

    fn execute(&self, operation: Operation) -> BoxFuture<'_, Result<Receipt, ExecuteError>> {
        let classify_error = |error| match error {
            SubmitError::Rejected(_) | SubmitError::Evicted(_) => {
                ExecuteError::Refused(error.into())
            }
            _ => ExecuteError::Unresolved(error.into()),
        };
        self.0.execute(operation).map(move |result| result.map_err(classify_error)).boxed()
    }
}

impl SegmentSource for LocalReplica {
    fn follows_log(&self, log_root: Digest, segment_count: u64) -> anyhow::Result<bool> {
        Ok(self.0.follows_log(log_root, segment_count)?)
    }

    fn get_segment(&self, index: u64) -> anyhow::Result<Option<Segment>> {
        Ok(self.0.get_segment(index)?)
    }

    fn has_valid_signatures(&self, index: u64) -> anyhow::Result<bool> {
        Ok(self.0.has_valid_signatures(index)?)
    }

    fn get_checkpoint_segment(
        &self,
        log_root: Digest,
        segment_count: u64,
        index: u64,
    ) -> anyhow::Result<Option<(Segment, merkle::Proof)>> {
        Ok(self.0.get_checkpoint_segment(log_root, segment_count, index)?)
    }

    fn get_segment_digests(
        &self,
        log_root: Digest,
        segment_count: u64,
        range: Range<u64>,
    ) -> anyhow::Result<Option<Vec<Digest>>> {
        Ok(self.0.get_segment_digests(log_root, segment_count, range)?)
    }

    fn insert_checkpoint_segments(
        &self,
        log_root: Digest,
        segments: &[(Segment, merkle::Proof)],
    ) -> anyhow::Result<()> {
        Ok(self.0.insert_checkpoint_segments(log_root, segments)?)
    }

    fn fetch_segments(
        &self,
        log_root: Digest,
        segment_count: u64,
        start: u64,
        max_byte_count: u64,
    ) -> BoxFuture<'_, anyhow::Result<()>> {
        let fetch = self.0.fetch_segments(log_root, segment_count, start, max_byte_count);
        fetch.map(|result| Ok(result?)).boxed()
    }
}
