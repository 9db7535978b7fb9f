//! Which segments have settled, computed from the table in docs/settlement.md and from nothing in
//! the code under test. In era 2 the caller supplies how many checkpoints the budget covers.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use tovana_protocol::base::{Checkpoint, Tag};
use tovana_protocol::merkle::Accumulator;
use tovana_protocol::{BaseHeight, Era, Parameters, Segment};
use tovana_simulation::Coverage;

pub struct PendingCheckpoint {
    index: u64,
    pub height: BaseHeight,
    pub segments: Range<u64>,
    imported_height: BaseHeight,
    /// `None` until there is a demand.
    missing_segments: Option<BTreeSet<u64>>,
}

#[derive(Default)]
pub struct ScheduleModel {
    pub era: Era,
    pub settled_count: u64,
    pub pending: VecDeque<PendingCheckpoint>,
    next_index: u64,
}

impl ScheduleModel {
    /// Settles or voids the first checkpoint if it is due.
    pub fn advance_first_checkpoint(
        &mut self,
        parameters: &Parameters,
        height: BaseHeight,
        coverage: &Coverage,
    ) {
        let Some(first) = self.pending.front() else { return };
        let (window, age) =
            (parameters.availability_window, height.count_blocks_since(first.height));
        if first.missing_segments.as_ref().is_some_and(|missing| !missing.is_empty()) {
            if age > window + parameters.max_availability_delay {
                coverage.record_case("void checkpoint");
                self.pending.clear();
            }
        } else if age >= window {
            coverage.record_case_if(first.missing_segments.is_some(), "posted data settles");
            self.settled_count = first.segments.end;
            self.pending.pop_front();
        }
    }

    pub fn observe_tag(
        &mut self,
        parameters: &Parameters,
        height: BaseHeight,
        log: &[Segment],
        tag: &Tag,
    ) {
        match tag {
            Tag::Checkpoint(checkpoint) => self.admit_checkpoint(height, log, checkpoint),
            Tag::WatcherDemand(demand) => {
                for pending in &mut self.pending {
                    if (demand.first_index..=demand.last_index).contains(&pending.index)
                        && (self.era == Era::One || pending.height < height)
                        && height.count_blocks_since(pending.height)
                            < parameters.availability_window
                    {
                        pending
                            .missing_segments
                            .get_or_insert_with(|| pending.segments.clone().collect());
                    }
                }
            }
            Tag::PostedSegments(post) => {
                let pending = self.pending.iter_mut().find(|it| it.index == post.checkpoint_index);
                let posted =
                    post.first_segment_index..post.first_segment_index + post.segments.len() as u64;
                if let Some(missing) = pending.and_then(|it| it.missing_segments.as_mut()) {
                    missing.retain(|index| !posted.contains(index));
                }
            }
            _ => {}
        }
    }

    fn admit_checkpoint(&mut self, height: BaseHeight, log: &[Segment], checkpoint: &Checkpoint) {
        let (header, last) = (&checkpoint.certified_header.header, self.pending.back());
        let segments =
            last.map_or(self.settled_count, |last| last.segments.end)..header.segment_count;
        let is_extension = || {
            let mut prefix = Accumulator::default();
            let prefix_length = if self.era == Era::One { segments.start as usize } else { 0 };
            log[..prefix_length].iter().for_each(|it| prefix.append(it.compute_digest()));
            let extended = checkpoint.extension.apply(&prefix, segments.end);
            extended.is_some_and(|extended| extended.compute_root() == header.log_root)
        };
        let is_stale = self.era == Era::Two
            && last.is_some_and(|last| last.imported_height > header.base_height);
        if header.base_height >= height || is_stale || segments.is_empty() || !is_extension() {
            return;
        }
        if let Some(last) = self.pending.back_mut().filter(|last| last.height == height) {
            if self.era == Era::Two {
                (last.segments.end, last.imported_height) = (segments.end, header.base_height);
            }
        } else {
            let index = self.next_index;
            self.pending.push_back(PendingCheckpoint {
                index,
                height,
                segments,
                imported_height: header.base_height,
                missing_segments: None,
            });
            self.next_index += 1;
        }
    }
}
