//! Which checkpoints are admitted.

use std::collections::HashSet;

use tovana_protocol::base::{self, OutputKey};
use tovana_protocol::merkle::Accumulator;
use tovana_protocol::{BaseHeight, Digest, Era};
use tovana_signatures::verify_certificates;

use super::prefixes::Prefixes;
use super::{Mode, SEGMENT_WEIGHT_BYTES, Schedule};

const MAX_PENDING_CHECKPOINTS: usize = 4_096;

#[derive(Clone, Default)]
pub(super) struct LogEnd {
    pub log: Accumulator,
    pub weight_bytes: u64,
    pub next_committee: Digest,
}

#[derive(Clone)]
pub(super) struct Checkpoint {
    pub start: LogEnd,
    pub end: LogEnd,
    pub height: BaseHeight,
    /// The first height at which it can settle, and cannot be demanded.
    pub window_end: BaseHeight,
    pub imported_height: BaseHeight,
    /// Of the imports that no earlier checkpoint or forced import has paid for.
    pub import_cost: u64,
    /// Whether the settled imports had reached the rules of era 3 at its admission.
    pub is_discounted: bool,
    pub poster_key: OutputKey,
    pub is_demanded: bool,
    /// What a paid demand has left to repay.
    pub posting_budget: u64,
    pub posted_segments: HashSet<u64>,
    pub prefixes: Prefixes,
}

impl Checkpoint {
    pub fn get_weight_bytes(&self) -> u64 {
        self.end.weight_bytes - self.start.weight_bytes
    }

    pub fn count_missing_segments(&self) -> u64 {
        let segment_count = self.end.log.get_leaf_count() - self.start.log.get_leaf_count();
        segment_count - self.posted_segments.len() as u64
    }

    pub fn is_withheld(&self) -> bool {
        self.is_demanded && self.count_missing_segments() > 0
    }
}

impl Schedule {
    pub(super) fn admit_checkpoint(&mut self, posted: &base::Checkpoint) -> Option<()> {
        let header = &posted.certified_header.header;
        let previous = self.pending.values().next_back();
        let is_in_order = previous.is_none_or(|previous| match self.era {
            Era::One => previous.height < self.height,
            _ => previous.imported_height <= header.base_height,
        });
        (is_in_order && self.pending.len() < MAX_PENDING_CHECKPOINTS).then_some(())?;
        let start = previous.map_or(&self.settled, |previous| &previous.end);
        let mut checkpoint = self.verify_checkpoint(start, posted)?;
        checkpoint.import_cost = self.charge_imports(header.base_height);
        match self.pending.values().next_back().filter(|it| it.height == self.height) {
            Some(replaced) => {
                checkpoint.start = replaced.start.clone();
                checkpoint.import_cost += replaced.import_cost;
            }
            None => self.checkpoint_count += 1,
        }
        self.pending.insert(self.checkpoint_count - 1, checkpoint);
        if matches!(self.mode, Mode::Forced { since } if header.base_height >= since) {
            self.mode = Mode::Resuming { until: self.height };
        }
        Some(())
    }

    /// Returns the checkpoint that `posted` would be after `start`, with no cost for its imports.
    pub(super) fn verify_checkpoint(
        &self,
        start: &LogEnd,
        posted: &base::Checkpoint,
    ) -> Option<Checkpoint> {
        let header = &posted.certified_header.header;
        let proved_start = if self.era == Era::One { &start.log } else { &Accumulator::default() };
        let segment_bytes = header.segment_count.saturating_mul(SEGMENT_WEIGHT_BYTES);
        let end = LogEnd {
            log: posted.extension.apply(proved_start, header.segment_count)?,
            weight_bytes: header.byte_count.saturating_add(segment_bytes),
            next_committee: header.next_committee,
        };
        let is_admissible = self.is_authorized(posted, start.next_committee)
            && header.base_height < self.height
            && header.log_root == end.log.compute_root()
            && header.segment_count > start.log.get_leaf_count()
            && end.weight_bytes > start.weight_bytes
            && end.weight_bytes - self.settled.weight_bytes
                <= self.parameters.get_max_unsettled_bytes();
        is_admissible.then_some(())?;
        verify_certificates([&posted.certified_header], &self.network_id, &posted.committee)
            .ok()?;
        Some(Checkpoint {
            start: start.clone(),
            end,
            height: self.height,
            window_end: self.height.add_blocks(self.parameters.availability_window),
            imported_height: header.base_height,
            import_cost: 0,
            is_discounted: self.has_discount(),
            poster_key: posted.poster_key,
            is_demanded: false,
            posting_budget: 0,
            posted_segments: HashSet::new(),
            prefixes: Prefixes::default(),
        })
    }
}
