//! Decides whether every copy that this node should hold is complete.
//!
//! Whoever runs a node takes its readiness as permission to erase the next node, the old mirror or an
//! old archive. So each kind of data counts as incomplete from the start of the process until its
//! task reports otherwise. Only readiness depends on this: the node disputes and votes meanwhile.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::Guard;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum DataKind {
    Graphs,
    Sweeps,
    /// The node's own, their copies on peers, and the copies that it holds for peers.
    Channels,
    ColdRecords,
    ArchivedLog,
    ArchivedSnapshots,
}

const UNREADY_REASONS: [(DataKind, &str); 6] = [
    (DataKind::Graphs, RESTORING_GRAPHS),
    (DataKind::Sweeps, "restoring the sweeps of an upgrade"),
    (DataKind::Channels, "exchanging channel backups with its peers"),
    (DataKind::ColdRecords, FILLING_MIRROR),
    (DataKind::ArchivedLog, VERIFYING_ARCHIVE),
    (DataKind::ArchivedSnapshots, VERIFYING_ARCHIVE),
];
const FILL_POLL_INTERVAL: Duration = Duration::from_millis(100);
const RESTORING_GRAPHS: &str = "restoring its presigned transactions";
const FILLING_MIRROR: &str = "comparing its records with the mirror";
const VERIFYING_ARCHIVE: &str = "verifying the copies of its archive";

/// The complete kinds, each with the store's count of mirror fills before it was checked.
#[derive(Default)]
pub(crate) struct Completeness(Mutex<BTreeMap<DataKind, u64>>);

impl DataKind {
    fn may_be_on_mirror(self) -> bool {
        matches!(self, Self::ColdRecords | Self::ArchivedLog | Self::ArchivedSnapshots)
    }
}

impl Completeness {
    /// For a kind of which the mirror's volume holds only records of the store.
    pub fn mark_complete(&self, kind: DataKind) {
        self.report_check(kind, 0, true);
    }

    /// `fill_count` is from before the check, so that a mirror that was replaced during it counts as
    /// unchecked.
    pub fn report_check(&self, kind: DataKind, fill_count: u64, is_complete: bool) {
        match is_complete {
            true => self.0.lock().insert(kind, fill_count),
            false => self.0.lock().remove(&kind),
        };
    }

    fn find_unready_reason(&self, fill_count: u64) -> Option<&'static str> {
        let checks = self.0.lock();
        let is_complete = |kind: &DataKind| {
            checks.get(kind).is_some_and(|count| !kind.may_be_on_mirror() || *count == fill_count)
        };
        UNREADY_REASONS.iter().find(|(kind, _)| !is_complete(kind)).map(|(_, reason)| *reason)
    }
}

impl Guard {
    /// Sleeps for `delay`, or until a fill of the mirror has outdated the check at `fill_count`.
    pub(crate) async fn wait_for_next_check(&self, fill_count: u64, delay: Duration) {
        let wait_for_fill = async {
            while self.store.count_mirror_fills() == fill_count {
                sleep(if self.store.has_mirror() { FILL_POLL_INTERVAL } else { delay }).await;
            }
        };
        timeout(delay, wait_for_fill).await.ok();
    }

    /// Returns `None` if the guard holds every copy that it should, in full.
    pub fn find_incomplete_copy(&self) -> Option<&'static str> {
        // A standing watcher or a stranger may leave at any time, so nobody relies on its history.
        let is_member =
            || self.side_chain.get_head().get_member(&self.keys.get_address()).is_some();
        if self.count_skipped_blocks() > 0 && is_member() {
            Some("replaying the history before its snapshot")
        } else if self.count_missing_graphs() > 0 {
            Some(RESTORING_GRAPHS)
        } else if self.store.check_redundancy().is_err() {
            Some(FILLING_MIRROR)
        } else {
            self.completeness.find_unready_reason(self.store.count_mirror_fills())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_kind_is_incomplete_until_checked_and_a_new_mirror_needs_a_new_check() {
        let completeness = Completeness::default();
        for (kind, reason) in UNREADY_REASONS {
            assert_eq!(completeness.find_unready_reason(1), Some(reason));
            completeness.report_check(kind, 1, true);
        }
        assert_eq!(completeness.find_unready_reason(1), None);
        for (kind, reason) in UNREADY_REASONS.into_iter().filter(|it| it.0.may_be_on_mirror()) {
            assert_eq!(completeness.find_unready_reason(2), Some(reason));
            completeness.report_check(kind, 2, true);
        }
        assert_eq!(completeness.find_unready_reason(2), None);
    }
}
