//! Executes in the model what its schedule settles: forced imports, and checkpoints of the
//! certified log or of a fork.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use anyhow::{Context as _, ensure};
use rayon::prelude::*;
use tovana_protocol::{BaseHeight, Digest, Segment};

use super::cost::compute_log_cost;
use super::log::{SIDE_LOG_FILE_NAME, VerifiedLog, read_commits};
use super::model::Model;
use super::schedule::{Grant, Limits, SEGMENT_WEIGHT_BYTES};
use super::{AuditedRun, Prefixes};

/// Returns a range of the segments of the log with this root, which the certified log lacks.
pub(super) type ForkSource<'a> =
    Box<dyn FnMut(Digest, Range<u64>) -> anyhow::Result<Vec<Segment>> + 'a>;

pub(super) struct Settlement<'a> {
    pub model: Model<'a>,
    /// The indexes of the segments that were skipped, or that a forced import overtook.
    pub displaced_segments: BTreeSet<u64>,
    /// The highest import among the segments that were read.
    logged_height: BaseHeight,
    log: &'a VerifiedLog,
    certified_segments: Box<dyn Iterator<Item = anyhow::Result<Segment>>>,
    fork_source: ForkSource<'a>,
    fork: Option<Fork>,
    /// What the executed part of the oldest pending checkpoint has used, if it is metered.
    used_bytes: u64,
    used_segment_count: u64,
    used_import_cost: u64,
}

/// A settled log that is not a prefix of the certified one.
#[derive(Default)]
struct Fork {
    prefixes: Prefixes,
    unread_segments: VecDeque<Segment>,
}

impl<'a> Settlement<'a> {
    pub fn new(
        run: &'a AuditedRun,
        log: &'a VerifiedLog,
        fork_source: ForkSource<'a>,
    ) -> anyhow::Result<Self> {
        let commits = read_commits(&run.evidence.directory.join(SIDE_LOG_FILE_NAME))?;
        let segments = commits.flat_map(|commit| match commit {
            Ok(commit) => commit.segments.into_iter().map(Ok).collect(),
            Err(error) => vec![Err(error)],
        });
        Ok(Self {
            model: Model::new(&run.network.genesis, &run.initial_balances, run.chain),
            displaced_segments: BTreeSet::new(),
            logged_height: BaseHeight(0),
            log,
            certified_segments: Box::new(segments),
            fork_source,
            fork: None,
            used_bytes: 0,
            used_segment_count: 0,
            used_import_cost: 0,
        })
    }

    pub fn settle_next_height(&mut self) -> anyhow::Result<()> {
        let (forced_height, grants) = self.model.schedule.begin_height();
        self.model.force_imports(forced_height);
        for grant in grants {
            self.load_log(&grant)?;
            self.execute_grant(&grant)?;
        }
        self.model.scan_block();
        Ok(())
    }

    /// Returns the model's next segment, and whether its actions' signatures are known to be valid.
    pub fn read_segment(&mut self) -> anyhow::Result<(Segment, bool)> {
        let index = self.model.segment_count;
        let segment = match &mut self.fork {
            Some(fork) => fork.unread_segments.pop_front(),
            None => self.certified_segments.next().transpose()?,
        };
        let is_verified = self.fork.is_none() && !self.log.forged_segments.contains(&index);
        let segment = segment.with_context(|| format!("segment {index} is missing"))?;
        if let Segment::Import(height) = segment {
            self.logged_height = self.logged_height.max(height);
        } else if self.model.height > self.logged_height {
            self.displaced_segments.insert(index);
        }
        Ok((segment, is_verified))
    }

    /// Returns the index of the first settled segment that is not in the certified log.
    pub fn find_fork_index(&self) -> Option<u64> {
        let pairs = self.fork.as_ref()?.prefixes.digests.iter().zip(&self.log.prefixes.digests);
        Some(pairs.take_while(|(settled, certified)| settled == certified).count() as u64)
    }

    fn load_log(&mut self, &Grant { log_root, segment_count, .. }: &Grant) -> anyhow::Result<()> {
        let contains_log = |it: &Prefixes| it.find_segment_count(&log_root) == Some(segment_count);
        if contains_log(self.fork.as_ref().map_or(&self.log.prefixes, |fork| &fork.prefixes)) {
            return Ok(());
        }
        let fork = self.fork.get_or_insert_with(|| {
            let mut fork = Fork::default();
            let common = &self.log.prefixes.digests[..self.model.segment_count as usize];
            common.iter().for_each(|digest| fork.prefixes.append(*digest));
            fork
        });
        let segments =
            (self.fork_source)(log_root, fork.prefixes.get_segment_count()..segment_count)?;
        let digests: Vec<_> = segments.par_iter().map(Segment::compute_digest).collect();
        digests.into_iter().for_each(|digest| fork.prefixes.append(digest));
        ensure!(contains_log(&fork.prefixes), "the fork does not match the settled log {log_root}");
        fork.unread_segments.extend(segments);
        Ok(())
    }

    fn execute_grant(&mut self, grant: &Grant) -> anyhow::Result<()> {
        let (weight_bytes, imported_height, is_discounted, max_cost) = match grant.limits {
            Limits::Unmetered { end_index } => return self.execute_unmetered(end_index),
            Limits::Metered { weight_bytes, imported_height, is_discounted, max_cost } => {
                (weight_bytes, imported_height, is_discounted, max_cost)
            }
        };
        while max_cost.is_none_or(|limit| {
            compute_log_cost(is_discounted, self.used_bytes, self.used_segment_count)
                + self.used_import_cost
                < limit
        }) {
            let next_height = self.model.height.next();
            if self.model.segment_count < grant.segment_count {
                let (segment, is_verified) = self.read_segment()?;
                if self.used_bytes < weight_bytes {
                    self.used_bytes += SEGMENT_WEIGHT_BYTES + segment.count_bytes() as u64;
                    self.used_segment_count += 1;
                    self.model.execute_segment(&segment, is_verified, imported_height.next());
                } else {
                    self.displaced_segments.insert(self.model.segment_count);
                    self.model.skip_segment(&segment);
                }
            } else if next_height <= imported_height {
                self.model.force_imports(next_height);
            } else {
                break;
            }
            if self.model.height == next_height {
                self.used_import_cost += self.model.schedule.get_import_cost(next_height);
            }
        }
        if max_cost.is_none() {
            (self.used_bytes, self.used_segment_count, self.used_import_cost) = (0, 0, 0);
        }
        Ok(())
    }

    fn execute_unmetered(&mut self, end_index: u64) -> anyhow::Result<()> {
        while self.model.segment_count < end_index {
            let (segment, is_verified) = self.read_segment()?;
            self.model.execute_segment(&segment, is_verified, self.model.schedule.height);
        }
        Ok(())
    }
}
