//! Cursors and stream positions that stay unambiguous across takeovers.
//!
//! A takeover cuts the log at its settled end, and later blocks reuse the segment indexes of the
//! dropped tail. A reader that stored such an index would skip new payments, and read the dropped
//! ones again where they execute anew. So the numbers that callers see skip [`SKIPPED_SEGMENTS`] at
//! each takeover, and a number in that gap identifies a dropped block. Nodes use the log's own
//! numbers, which are equal to the callers' until the first takeover.

use tovana_protocol::{MAX_SEGMENT_OPERATIONS, SideHeight};

use crate::api::{CURSORS_PER_SEGMENT, CommitteeQuery, route};
use crate::poll::Poll;
use crate::{Client, ClientError, NodeClient, NodeError};

/// This count exceeds any unsettled tail of the log: two days at 3,000 transfers a second are under
/// 2^22 segments. Stored cursors depend on the value, so it must never change.
const SKIPPED_SEGMENTS: u64 = 1 << 26;

/// The takeovers of a log, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Takeovers(Vec<Takeover>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Takeover {
    height: SideHeight,
    /// The length of the log that it kept.
    segment_count: u64,
}

/// The takeovers among the committee changes below `next_height`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct TakeoverScan {
    pub takeovers: Takeovers,
    next_height: SideHeight,
    /// The epoch that the last change starts.
    epoch: u64,
}

/// A way to number the contents of the log.
#[derive(Clone, Copy)]
pub(crate) enum Numbering {
    Cursors,
    Positions,
}

impl Numbering {
    fn count_per_segment(self) -> u64 {
        match self {
            Self::Cursors => CURSORS_PER_SEGMENT,
            Self::Positions => MAX_SEGMENT_OPERATIONS as u64,
        }
    }
}

impl Takeovers {
    /// Returns the statement cursor at the end of the log's first `segment_count` segments.
    pub fn get_cursor(&self, segment_count: u64) -> u64 {
        self.add_gaps(Numbering::Cursors, segment_count.saturating_mul(CURSORS_PER_SEGMENT))
    }

    /// Converts a number of the log to the one that callers see.
    pub(crate) fn add_gaps(&self, numbering: Numbering, log_number: u64) -> u64 {
        let unit = numbering.count_per_segment();
        let gap_count = self.0.iter().filter(|it| it.segment_count <= log_number / unit).count();
        log_number.saturating_add((gap_count as u64).saturating_mul(SKIPPED_SEGMENTS * unit))
    }

    /// Converts `start`, the next number that a caller wants to read, to a number of the log. If the
    /// caller has read a dropped block, it fails with the first dropped number, which is a valid `start`.
    pub(crate) fn remove_gaps(&self, numbering: Numbering, start: u64) -> Result<u64, u64> {
        let (unit, mut offset) = (numbering.count_per_segment(), 0);
        for takeover in &self.0 {
            let gap_start = takeover.segment_count.saturating_mul(unit).saturating_add(offset);
            match start.checked_sub(gap_start) {
                None | Some(0) => break,
                Some(distance) if distance < SKIPPED_SEGMENTS * unit => return Err(gap_start),
                Some(_) => offset += SKIPPED_SEGMENTS * unit,
            }
        }
        Ok(start - offset)
    }
}

impl TakeoverScan {
    /// A takeover starts an epoch, so a scan that ends in an earlier one may lack it.
    fn require_epoch(self, epoch: u64) -> Result<Self, NodeError> {
        if self.epoch < epoch {
            let reason =
                format_args!("the committee changes end in epoch {}, before {epoch}", self.epoch);
            return Err(NodeError::from_invalid(reason));
        }
        Ok(self)
    }
}

impl Client {
    /// Lists the takeovers on which `f + 1` nodes agree. The verifier's list would not do, because
    /// it learns of a committee only when a certificate needs it.
    pub async fn list_takeovers(&self) -> Result<Takeovers, ClientError> {
        self.list_takeovers_up_to(0).await
    }

    /// Like [`Self::list_takeovers`], but skips the nodes that have not reached `epoch`.
    pub(crate) async fn list_takeovers_up_to(&self, epoch: u64) -> Result<Takeovers, ClientError> {
        if !self.get_rules().lets_ledger_committee_resume() {
            return Ok(Takeovers::default());
        }
        let ask = |node| async move { self.scan_takeovers(&node).await?.require_epoch(epoch) };
        let poll = Poll::for_read(self, self.get_honest_threshold());
        Ok(self.accept_scan(poll.run(self, ask, TakeoverScan::eq).await?))
    }

    /// Takes a `scan` on which `f + 1` nodes agree, so that later scans start at its end.
    pub(crate) fn accept_scan(&self, scan: TakeoverScan) -> Takeovers {
        let mut known = self.takeover_scan.lock();
        if scan.next_height > known.next_height {
            *known = scan;
        }
        known.takeovers.clone()
    }

    /// Returns what `node` lists, unverified. It fails if `node` lacks a known takeover, or the
    /// epoch of a verified header.
    pub(crate) async fn scan_takeovers(
        &self,
        node: &NodeClient,
    ) -> Result<TakeoverScan, NodeError> {
        let known = self.takeover_scan.lock().clone();
        if !self.get_rules().lets_ledger_committee_resume() {
            return Ok(known);
        }
        let min_epoch = self.get_verifier().get_newest_header().map_or(0, |it| it.header.epoch);
        let mut scan = known.clone();
        // Reading the last takeover again shows that the node has left the dropped log.
        if let Some(last) = scan.takeovers.0.pop() {
            scan.next_height = last.height;
        }
        loop {
            let query = CommitteeQuery { from_height: scan.next_height };
            let changes = node.call(&route::LIST_COMMITTEE_CHANGES, &[], &query).await?;
            for certified in changes.iter().map(|change| &change.certified_header) {
                let (height, segment_count) =
                    (certified.header.height, certified.header.segment_count);
                if height < scan.next_height || height.0 == u64::MAX {
                    let reason =
                        format_args!("the committee change at height {height} is out of order");
                    return Err(NodeError::from_invalid(reason));
                }
                scan.next_height = height.next();
                scan.epoch = certified.header.epoch.saturating_add(1);
                if certified.is_takeover() {
                    scan.takeovers.0.push(Takeover { height, segment_count });
                }
            }
            if changes.is_empty() {
                let is_current = scan.takeovers.0.starts_with(&known.takeovers.0);
                let error = || NodeError::from_invalid("the node lacks the last takeover");
                return is_current.then_some(scan).ok_or_else(error)?.require_epoch(min_epoch);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Numbering::Positions;
    use super::*;

    const GAP: u64 = SKIPPED_SEGMENTS * 256;

    fn build_takeovers(segment_counts: &[u64]) -> Takeovers {
        let build = |&segment_count| Takeover { height: SideHeight(0), segment_count };
        Takeovers(segment_counts.iter().map(build).collect())
    }

    #[test]
    fn number_stays_valid_exactly_while_no_takeover_drops_what_precedes_it() {
        // The third takeover follows the second with no block settled between them.
        let segment_counts = [2, 5, 5, 9];
        let last = build_takeovers(&segment_counts);
        for known_count in 0..=segment_counts.len() {
            let known = build_takeovers(&segment_counts[..known_count]);
            for log_number in 0..12 * 256 {
                let expected = match segment_counts.get(known_count) {
                    Some(kept_count) if log_number > kept_count * 256 => {
                        Err(kept_count * 256 + known_count as u64 * GAP)
                    }
                    _ => Ok(log_number),
                };
                let actual = last.remove_gaps(Positions, known.add_gaps(Positions, log_number));
                assert_eq!(actual, expected, "{log_number} after {known_count} takeovers");
            }
        }
    }

    #[test]
    fn first_dropped_number_resumes_at_the_takeover() {
        let takeovers = build_takeovers(&[2, 5]);
        let first_dropped = takeovers.remove_gaps(Positions, GAP + 6 * 256).unwrap_err();
        assert_eq!(takeovers.remove_gaps(Positions, first_dropped), Ok(5 * 256));
    }
}
