//! Which operators each peer suspects, and which changes of the exclusions that justifies.
//!
//! A leader excludes or restores an operator once a quorum agrees. A voter accepts the change if
//! more than a third agreed recently. The honest members of that quorum tell every voter the same,
//! so an honest leader's change is accepted, and a faulty leader's needs an honest supporter.

use std::time::Duration;

use super::super::exclusions::{OperatorSet, count_tolerated_faults};
use crate::runtime::Instant;

/// A report may be withdrawn while the proposal that relies on it is on its way.
pub const SUPPORT_LIFETIME: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
struct Reporter {
    suspects: Option<OperatorSet>,
    /// By operator: when a report last lacked it, and when one last listed it.
    last_reports: Vec<[Option<Instant>; 2]>,
}

#[derive(Debug)]
pub struct Suspicions(Vec<Reporter>);

impl Suspicions {
    pub fn new(operator_count: usize) -> Self {
        let reporter = Reporter { suspects: None, last_reports: vec![[None; 2]; operator_count] };
        Self(vec![reporter; operator_count])
    }

    pub fn record_report(&mut self, reporter: usize, suspects: OperatorSet, now: Instant) {
        let reporter = &mut self.0[reporter];
        reporter.suspects = Some(suspects);
        for (operator, times) in reporter.last_reports.iter_mut().enumerate() {
            times[usize::from(suspects.contains(operator))] = Some(now);
        }
    }

    /// Returns `excluded`, changed wherever a quorum of the reporters that `is_online` disagrees.
    pub fn choose_target(
        &self,
        excluded: OperatorSet,
        is_online: impl Fn(usize) -> bool,
    ) -> OperatorSet {
        let count = self.0.len();
        let online = (0..count).filter(|reporter| is_online(*reporter));
        let reports = Vec::from_iter(online.filter_map(|reporter| self.0[reporter].suspects));
        let should_exclude = |operator: &usize| {
            let is_excluded = excluded.contains(*operator);
            let opponents = reports.iter().filter(|it| it.contains(*operator) != is_excluded);
            is_excluded ^ (opponents.count() >= count - count_tolerated_faults(count))
        };
        (0..count).filter(should_exclude).collect()
    }

    /// Whether more than a third have agreed with each change from `old` to `new`, at times that
    /// satisfy `is_recent`.
    pub fn is_supported(
        &self,
        old: OperatorSet,
        new: OperatorSet,
        is_recent: impl Fn(Instant) -> bool,
    ) -> bool {
        let count = self.0.len();
        (0..count).filter(|it| old.contains(*it) != new.contains(*it)).all(|operator| {
            let index = usize::from(new.contains(operator));
            let times = self.0.iter().filter_map(|reporter| reporter.last_reports[operator][index]);
            times.filter(|time| is_recent(*time)).count() > count_tolerated_faults(count)
        })
    }
}
