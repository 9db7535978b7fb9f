//! Replays the record in the model, and compares what the nodes reported with it.
//!
//! A node has two ledgers. The settled one executes forced imports and settled checkpoints, and
//! judges Claims. The head is the settled one as of the last resumption, plus the rest of the
//! certified log. A node answers from the head while a quorum extends it.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Context as _, ensure};
use rayon::prelude::*;
use tovana_protocol::base::Tag;
use tovana_protocol::{BaseHeight, Segment, decode};

use super::balances::FinalState;
use super::log::{SIDE_LOG_FILE_NAME, VerifiedLog, read_commits};
use super::model::Model;
use super::readings::Readings;
use super::{AuditedRun, Prefixes, Report, Schedule};

/// The settled segments after the last checkpoint that the certified log contains, if there are any.
pub const SETTLED_FORK_FILE_NAME: &str = "settled-fork.bin";

/// A segment, and whether the signatures of its actions are known to be valid.
type Segments<'a> = Box<dyn Iterator<Item = anyhow::Result<(Segment, bool)>> + 'a>;

struct Replay<'a> {
    run: &'a AuditedRun<'a>,
    log: &'a VerifiedLog,
    schedule: Schedule,
    fork: Option<Fork>,
}

/// The settled log, from its first segment that is not in the certified log.
struct Fork {
    first_index: u64,
    segments: Vec<Segment>,
}

/// Returns the audited ledger as the model has it, and the txids of the true Claims.
pub(super) fn replay_ledger(
    run: &AuditedRun,
    log: &VerifiedLog,
    report: &mut Report,
) -> anyhow::Result<(FinalState, HashSet<bitcoin::Txid>)> {
    let schedule = Schedule::compute(&run.network.genesis, run.chain);
    let fork = Fork::load(run, log, &schedule)?;
    let replay = Replay { run, log, schedule, fork };

    // The audit takes time, so a reading may show any state from its start on.
    let start = log.headers.iter().rfind(|header| header.height <= run.ledger.start_height);
    let (start, imported_height) = (start.unwrap_or(log.get_head()), run.ledger.totals.base_height);
    let is_head_audited =
        (start.base_height..=log.get_head().base_height).contains(&imported_height);
    let mut readings = Readings::collect(run);

    let mut true_claims = HashSet::new();
    let (settled, _) = replay.settle_until(run.chain.get_tip_height(), |model, height| {
        let claims = run
            .chain
            .get_block(height)
            .iter()
            .filter(|it| matches!(it.tag, Some(Tag::Claim { .. })));
        true_claims.extend(claims.filter(|it| model.is_true_claim(it)).map(|claim| claim.txid));
        if !is_head_audited && model.height >= imported_height {
            readings.remove_matches(model);
        }
    })?;
    let audited = if is_head_audited {
        drop(settled);
        replay.execute_head(report, |model| {
            if model.segment_count >= start.segment_count {
                readings.remove_matches(model);
            }
        })?
    } else {
        settled
    };
    readings.report_mismatches(&audited, report);
    Ok((replay.build_final_state(audited), true_claims))
}

impl Replay<'_> {
    /// Calls `observe` for each base height, and returns the segments that have not settled too.
    fn settle_until(
        &self,
        last_height: BaseHeight,
        mut observe: impl FnMut(&Model, BaseHeight),
    ) -> anyhow::Result<(Model<'_>, Segments<'_>)> {
        let AuditedRun { network, chain, initial_balances, .. } = self.run;
        let mut model = Model::new(&network.genesis, initial_balances, chain, &self.schedule);
        let last_count = self.schedule.steps[last_height.0 as usize].segment_count;
        let mut segments =
            self.read_segments(self.fork.as_ref().filter(|it| it.first_index < last_count))?;
        for (height, step) in (0..=last_height.0).map(BaseHeight).zip(&self.schedule.steps) {
            model.force_imports(step.forced_height);
            while model.segment_count < step.segment_count {
                let (segment, is_verified) =
                    segments.next().context("a settled segment is missing")??;
                model.execute_segment(&segment, is_verified, height);
            }
            observe(&model, height);
        }
        Ok((model, segments))
    }

    /// Calls `observe` between segments, and reports what no honest quorum would have certified.
    fn execute_head(
        &self,
        report: &mut Report,
        mut observe: impl FnMut(&Model),
    ) -> anyhow::Result<Model<'_>> {
        let imported_steps = &self.schedule.steps[..=self.log.get_head().base_height.0 as usize];
        let resumption = imported_steps.iter().rposition(|step| step.is_resumption);
        let resumption = BaseHeight(resumption.unwrap_or(0) as u32);
        let (mut model, mut segments) = self.settle_until(resumption, |_, _| {})?;
        observe(&model);
        for [previous, header] in self.log.headers.array_windows() {
            while model.segment_count < header.segment_count {
                let (segment, is_verified) = segments.next().context("a segment is missing")??;
                model.execute_segment(&segment, is_verified, self.run.chain.get_tip_height());
                observe(&model);
            }
            // A block from before the resumption was certified for another order.
            if previous.base_height < resumption {
                continue;
            }
            let height = header.height;
            for (position, code) in model.failures.range((previous.segment_count, 0)..) {
                report.add_violation(format!(
                    "P2: side block {height} certifies the entry at {position:?}, which fails with {code}"
                ));
            }
            let expected = (model.height, model.get_committee().compute_digest());
            report.require(
                (header.base_height, header.next_committee) == expected,
                format_args!("side block {height} does not have the base_height and next_committee {expected:?}"),
            );
        }
        Ok(model)
    }

    fn read_segments<'a>(&'a self, fork: Option<&'a Fork>) -> anyhow::Result<Segments<'a>> {
        let commits = read_commits(&self.run.evidence.directory.join(SIDE_LOG_FILE_NAME))?;
        let segments = commits.flat_map(|commit| match commit {
            Ok(commit) => commit.segments.into_iter().map(Ok).collect(),
            Err(error) => vec![Err(error)],
        });
        let certified = (0..fork.map_or(u64::MAX, |fork| fork.first_index))
            .zip(segments)
            .map(|(index, segment)| Ok((segment?, !self.log.forged_segments.contains(&index))));
        let forked = fork.into_iter().flat_map(|fork| &fork.segments);
        Ok(Box::new(certified.chain(forked.map(|segment| Ok((segment.clone(), false))))))
    }

    fn build_final_state(&self, model: Model) -> FinalState {
        let evidence = self.run.evidence;
        let withdrawals = evidence.list_withdrawal_requests().filter_map(|(sender, request)| {
            Some((request.id, model.get_withdrawal_state((sender, request.nonce))?))
        });
        let accounts =
            evidence.accounts.iter().map(|it| (it.address, model.get_account(&it.address)));
        FinalState {
            base_height: model.height,
            accounts: accounts.collect(),
            withdrawals: BTreeMap::from_iter(withdrawals),
            segment_count: self.fork.as_ref().map_or(model.segment_count, |fork| fork.first_index),
            failures: model.failures,
        }
    }
}

impl Fork {
    fn load(
        run: &AuditedRun,
        log: &VerifiedLog,
        schedule: &Schedule,
    ) -> anyhow::Result<Option<Self>> {
        let (start, [.., (log_root, _)]) = schedule.list_forked_logs(&log.prefixes) else {
            return Ok(None);
        };
        let bytes = std::fs::read(run.evidence.directory.join(SETTLED_FORK_FILE_NAME)).with_context(|| {
            format!("log {log_root} has settled, but is in neither {SIDE_LOG_FILE_NAME} nor {SETTLED_FORK_FILE_NAME}")
        })?;
        let mut segments: Vec<Segment> = decode(&bytes)?;
        let digests: Vec<_> = segments.par_iter().map(Segment::compute_digest).collect();
        let (common, certified) = log.prefixes.digests.split_at(start as usize);
        let mut settled = Prefixes::default();
        common.iter().chain(&digests).for_each(|digest| settled.append(*digest));
        ensure!(
            settled.find_segment_count(log_root) == Some(settled.get_segment_count()),
            "{SETTLED_FORK_FILE_NAME} does not match the settled log {log_root}"
        );
        let equal_count =
            digests.iter().zip(certified).take_while(|(left, right)| left == right).count();
        Ok(Some(Self {
            first_index: start + equal_count as u64,
            segments: segments.split_off(equal_count),
        }))
    }
}
