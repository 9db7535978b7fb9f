//! Decides when this node seals, which lets forced progress start. It performs no I/O.
//!
//! Forced imports overtake every receipt that has not settled. So a node seals only once:
//!
//! 1. the inclusion deadline is so near that no receipt can be issued;
//! 2. the log in its custody has settled, or a faulty quorum provably keeps it from settling, or the
//!    node has tried for so long that any operator could seal;
//! 3. it has been up for `inclusion_timeout`, in which nodes that returned later settle their logs.
//!
//! `journal/seal.md` has the reasons.

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_ledger::schedule;
use tovana_protocol::{Address, BaseHeight, Parameters};
use tovana_settlement::LogId;
use tovana_state::ReadStore;

/// What a [`Sealer`] keeps across restarts. An older copy only delays the seal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealerRecord {
    /// The base tip since which no absence of this node has outlasted `cosigner_lease`.
    uptime_start: BaseHeight,
    last_tip: BaseHeight,
    /// A log in custody that a faulty quorum keeps from settling.
    abandoned_log: Option<LogId>,
}

/// The state of the longest log for which this node has signed custody.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CustodyReport {
    /// The replica does not answer and its files cannot be read, but the guard's
    /// [record](super::custody_record) has no unsettled log.
    Unavailable,
    /// The guard has recorded this unsettled log, and the replica's is shorter or cannot be read.
    Missing(LogId),
    /// Settlement has executed it, or a takeover or a rollback has removed it, or there is none.
    Settled,
    Unsettled {
        log: LogId,
        /// Whether a header [misstates](super::log_audit) a part of `log`, or settlement refuses
        /// a certified header that would let `log` settle.
        has_fault_proof: bool,
    },
}

/// Why a node does not seal although a seal is due.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SealDelay {
    #[error("only a cosigning or retired watcher can seal now; start one")]
    NotAWatcher,
    #[error(
        "this node was away, and waits until base height {0} so that the other nodes can settle \
         their receipts; start them"
    )]
    Uptime(BaseHeight),
    #[error(
        "the log of {0} segments in this node's custody has not settled; check the node's \
         checkpoints, data posts and base coins"
    )]
    Custody(u64),
    #[error(
        "the replica does not answer and its log cannot be read, but it may hold receipts that have \
         not settled; repair the files under data_dir/replica"
    )]
    Replica,
    #[error(
        "this node signed custody of a log of {0} segments that has not settled, and the log under \
         data_dir/replica is shorter or unreadable; restore it, or start a node that has it"
    )]
    MissingLog(u64),
}

pub struct Sealer {
    address: Address,
    record: SealerRecord,
    /// The settled height of the last report, while the inclusion deadline is near.
    report_height: Option<BaseHeight>,
    /// The blocks near the inclusion deadline in which the log could not be read.
    unavailable_blocks: u32,
}

/// Returns the inclusion deadline, if it needs a seal and is at most `margin_blocks` away.
fn find_near_deadline(
    records: &impl ReadStore,
    parameters: &Parameters,
    margin_blocks: u32,
) -> Option<BaseHeight> {
    let unsealed_height = schedule::find_unsealed_height(records, parameters)?;
    let deadline = unsealed_height.add_blocks(parameters.inclusion_timeout);
    (deadline.count_blocks_since(schedule::get_progress(records).height) <= margin_blocks)
        .then_some(deadline)
}

/// Returns the inclusion deadline, while a seal is due for it and settlement has none.
pub fn find_due_deadline(records: &impl ReadStore, parameters: &Parameters) -> Option<BaseHeight> {
    find_near_deadline(records, parameters, parameters.get_seal_margin())
}

impl SealerRecord {
    /// Whether a crash may bring back the `stored` record in place of this one. The lease covers an
    /// absence of `challenge_window` and one renewal interval.
    pub fn is_covered_by(&self, stored: &Self, parameters: &Parameters) -> bool {
        *stored == Self { last_tip: stored.last_tip, ..*self }
            && self.last_tip.count_blocks_since(stored.last_tip) < parameters.lease_renewal_interval
    }
}

impl Sealer {
    /// A node with no `record` counts as having returned at `tip`.
    pub fn new(address: Address, record: Option<SealerRecord>, tip: BaseHeight) -> Self {
        let record = record.unwrap_or(SealerRecord {
            uptime_start: tip,
            last_tip: tip,
            abandoned_log: None,
        });
        Self { address, record, report_height: None, unavailable_blocks: 0 }
    }

    pub fn get_record(&self) -> SealerRecord {
        self.record
    }

    /// Takes each tip that the node sees while it is synced with the base ledger.
    pub fn process_tip(&mut self, parameters: &Parameters, tip: BaseHeight) {
        if tip.count_blocks_since(self.record.last_tip) > parameters.cosigner_lease {
            self.record.uptime_start = tip;
            self.reset_reports();
        }
        self.record.last_tip = self.record.last_tip.max(tip);
    }

    /// Takes each state of settlement, and returns whether it needs [`Self::process_report`]. That
    /// starts when receipts stop, because the proof of a fault may be void before the seal is due.
    pub fn process_schedule(&mut self, records: &impl ReadStore, parameters: &Parameters) -> bool {
        let margin_blocks = parameters.get_settlement_delay();
        let is_near = find_near_deadline(records, parameters, margin_blocks).is_some();
        if !is_near {
            self.reset_reports();
        }
        // A later block may follow an absence that the record does not show yet.
        is_near && schedule::get_progress(records).height <= self.record.last_tip
    }

    /// Returns the height to seal, or `None` if no seal is due. It is the newest that is old enough,
    /// so that a quorum cannot make each exit wait for its own seal.
    pub fn process_report(
        &mut self,
        records: &impl ReadStore,
        parameters: &Parameters,
        report: CustodyReport,
    ) -> Result<Option<BaseHeight>, SealDelay> {
        let height = schedule::get_progress(records).height;
        let custody_result = self.check_custody(parameters, height, report);
        let Some(deadline) = find_due_deadline(records, parameters) else { return Ok(None) };
        let age_blocks = match schedule::has_free_demands(records, &self.address) {
            true => parameters.inclusion_timeout - parameters.get_seal_margin(),
            false => parameters.get_operator_seal_age(),
        };
        let sealed_height = (height.0.checked_sub(age_blocks).map(BaseHeight))
            .filter(|sealed| sealed.add_blocks(parameters.inclusion_timeout) >= deadline)
            .ok_or(SealDelay::NotAWatcher)?;
        let first_height = self.record.uptime_start.add_blocks(parameters.inclusion_timeout);
        if height < first_height {
            return Err(SealDelay::Uptime(first_height));
        }
        // A faulty operator could seal by now, so no attack on the log can block exits for longer.
        let posted_height = BaseHeight(deadline.0 - parameters.inclusion_timeout);
        let waited_blocks = height.count_blocks_since(posted_height.max(self.record.uptime_start));
        if waited_blocks < parameters.get_operator_seal_age() {
            custody_result?;
        }
        Ok(Some(sealed_height))
    }

    fn reset_reports(&mut self) {
        (self.report_height, self.unavailable_blocks) = (None, 0);
    }

    fn check_custody(
        &mut self,
        parameters: &Parameters,
        height: BaseHeight,
        report: CustodyReport,
    ) -> Result<(), SealDelay> {
        let previous_height = self.report_height.replace(height).unwrap_or(height);
        match report {
            CustodyReport::Settled => Ok(()),
            CustodyReport::Unsettled { log, has_fault_proof } => {
                if has_fault_proof {
                    self.record.abandoned_log = Some(log);
                }
                let is_abandoned = self.record.abandoned_log == Some(log);
                is_abandoned.then_some(()).ok_or(SealDelay::Custody(log.segment_count))
            }
            CustodyReport::Missing(log) => {
                let is_abandoned = self.record.abandoned_log == Some(log);
                is_abandoned.then_some(()).ok_or(SealDelay::MissingLog(log.segment_count))
            }
            // The log is lost unless the files are repaired, and then no wait lets it settle.
            CustodyReport::Unavailable => {
                self.unavailable_blocks += height.count_blocks_since(previous_height);
                let has_timed_out = self.unavailable_blocks >= parameters.challenge_window;
                has_timed_out.then_some(()).ok_or(SealDelay::Replica)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tovana_ledger::schedule::BlockContext;
    use tovana_ledger::testkit::{Actor, TestNetwork};
    use tovana_protocol::Era;
    use tovana_protocol::base::{Tag, Transaction};
    use tovana_state::Tree;

    use super::*;

    /// Runs a node that is up from genesis, and returns the height at which it seals and the height
    /// that it seals. An operation is posted at `posted_height`.
    fn find_first_seal(actor: Actor, posted_height: u32, report: CustodyReport) -> (u32, u32) {
        let genesis = TestNetwork::start(Era::NEWEST).genesis;
        let (parameters, network_id) = (&genesis.parameters, &genesis.compute_network_id());
        let mut records = Tree::default();
        schedule::initialize(&mut records, &genesis);
        let mut sealer = Sealer::new(actor.get_address(), None, BaseHeight(0));
        for height in (1..50_000).map(BaseHeight) {
            schedule::begin_block(&mut records, parameters, height);
            if height.0 == posted_height {
                let block = BlockContext { network_id, parameters, height, ledger_committee: None };
                let (transaction, tag) =
                    (Transaction::new(vec![], vec![]), Tag::Operations(vec![]));
                schedule::observe_tag(&mut records, &block, &transaction, &tag, |_, _, _| true)
                    .unwrap();
            }
            sealer.process_tip(parameters, height);
            if sealer.process_schedule(&records, parameters)
                && let Ok(Some(sealed)) = sealer.process_report(&records, parameters, report)
            {
                return (height.0, sealed.0);
            }
        }
        panic!("{actor:?} never seals");
    }

    #[test]
    fn watcher_seals_540_blocks_before_a_deadline_and_an_operator_after_30_days() {
        let (watcher, report) = (Actor::Watcher(0), CustodyReport::Settled);
        assert_eq!(find_first_seal(watcher, 1_000, report), (3_100, 1_000));
        assert_eq!(find_first_seal(Actor::Operator(0), 1_000, report), (44_200, 1_000));
        let idle_deadline = 4 * Parameters::default().inclusion_timeout;
        assert_eq!(find_first_seal(watcher, 0, report).0, idle_deadline - 540);
    }

    /// The node has no proof, as when a quorum gives an operator more data than it can post.
    #[test]
    fn log_that_never_settles_delays_a_seal_by_30_days_at_most() {
        let report = CustodyReport::Unsettled { log: LogId::default(), has_fault_proof: false };
        for actor in [Actor::Watcher(0), Actor::Operator(0)] {
            assert_eq!(find_first_seal(actor, 1_000, report).0, 44_200);
        }
    }

    #[test]
    fn missing_log_delays_a_seal_as_long_as_one_that_never_settles() {
        let report = CustodyReport::Missing(LogId::default());
        assert_eq!(find_first_seal(Actor::Watcher(0), 1_000, report).0, 44_200);
    }

    #[test]
    fn replica_that_never_answers_delays_no_exit() {
        assert_eq!(find_first_seal(Actor::Watcher(0), 1_000, CustodyReport::Unavailable).0, 3_100);
    }
}
