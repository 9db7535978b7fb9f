//! The guard's own record of the log in this node's custody. It performs no I/O.
//!
//! A replica that has lost its log reports no custody, like one that never signed any. The record
//! tells the two apart, so that the node does not seal over its own receipts.

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_ledger::schedule;
use tovana_settlement::{LogId, Records as _};
use tovana_state::Tree;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CustodyRecord {
    /// It is empty if the node has signed no custody.
    pub log: LogId,
    /// Of the header that ends `log`.
    pub epoch: u64,
    /// How often a fork or a takeover has shortened the replica's log.
    pub rollback_count: u64,
}

/// What settlement knows about the fate of a log.
#[derive(Clone, Copy, Default)]
pub struct SettledEnd {
    pub executed_count: u64,
    /// The epoch that the last takeover ended.
    pub takeover_epoch: Option<u64>,
}

impl SettledEnd {
    pub fn from_records(records: &Tree) -> Self {
        let takeovers = schedule::list_takeovers(records);
        let takeover_epoch = takeovers.map(|it| it.takeover.certified_header.header.epoch).max();
        Self { executed_count: records.count_executed_segments(), takeover_epoch }
    }
}

impl CustodyRecord {
    /// Whether the log has receipts that a seal would let forced imports overtake.
    pub fn is_unsettled(&self, settled: SettledEnd) -> bool {
        self.log.segment_count > settled.executed_count && settled.takeover_epoch < Some(self.epoch)
    }

    /// Takes what the replica's log states. Returns `false`, and keeps the record, if that log has lost
    /// unsettled segments.
    pub fn update_from(&mut self, reported: Self, settled: SettledEnd) -> bool {
        let is_complete = reported.log.segment_count >= self.log.segment_count
            || reported.rollback_count > self.rollback_count
            || !self.is_unsettled(settled);
        if is_complete {
            *self = reported;
        }
        is_complete
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_record(segment_count: u64, rollback_count: u64) -> CustodyRecord {
        CustodyRecord { log: LogId { segment_count, ..LogId::default() }, epoch: 3, rollback_count }
    }

    #[test]
    fn only_settlement_a_takeover_or_a_rollback_lets_the_record_shrink() {
        for (reported, executed_count, takeover_epoch, is_replaced) in [
            (build_record(10, 0), 0, None, true),
            (CustodyRecord::default(), 0, None, false),
            (build_record(9, 1), 9, Some(2), false),
            (build_record(9, 1), 10, None, true),
            (build_record(9, 1), 0, Some(3), true),
            (build_record(0, 2), 0, None, true),
        ] {
            let (mut record, settled) =
                (build_record(10, 1), SettledEnd { executed_count, takeover_epoch });
            assert_eq!(record.update_from(reported, settled), is_replaced);
            assert_eq!(record, if is_replaced { reported } else { build_record(10, 1) });
        }
    }
}
