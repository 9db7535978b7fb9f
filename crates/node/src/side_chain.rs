//! Offers the replica to the guard, and the guard's settled ledger to the replica.

use futures::FutureExt;
use futures::future::BoxFuture;
use tovana_guard::settlement::ProvedSegment;
use tovana_guard::side_chain::{ExecuteError, Head, LogId, SegmentSource, SideChain};
use tovana_protocol::{Operation, Receipt, SideHeight};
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
    fn read_segments(&self, log: LogId, start: u64) -> BoxFuture<'_, Vec<ProvedSegment>> {
        let segments = self.0.read_segments(log.root, log.segment_count, start);
        segments.map(Result::unwrap_or_default).boxed()
    }
}
