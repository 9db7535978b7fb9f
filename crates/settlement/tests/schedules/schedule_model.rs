//! Which segments have settled, computed from journal/design-settlement.md and from nothing in
//! the code under test. In era 2 the caller supplies how many checkpoints the budget covers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use tovana_protocol::base::{Checkpoint, PrefixSegments, Tag};
use tovana_protocol::merkle::Accumulator;
use tovana_protocol::registry::RegistryTag;
use tovana_protocol::{Address, BaseHeight, Digest, Era, Header, Parameters, Segment};
use tovana_simulation::Coverage;

use crate::watchers::COSIGNING_WATCHER;

const EARLY_WINDOW: u32 = 20;

#[derive(Default)]
struct Watcher {
    lease_height: BaseHeight,
    is_terminated: bool,
    attested_index: Option<u64>,
}

#[derive(Default)]
pub struct PendingCheckpoint {
    pub index: u64,
    log_root: Digest,
    /// For how many consecutive heights every active watcher has attested to it.
    attested_blocks: u32,
    has_started: bool,
    pub height: BaseHeight,
    pub segments: Range<u64>,
    imported_height: BaseHeight,
    /// `None` until there is a demand.
    missing_segments: Option<BTreeSet<u64>>,
    /// Each header that was named, with the segments that have not been posted for it.
    prefixes: Vec<(Header, BTreeSet<u64>)>,
    pub is_prefix: bool,
}

#[derive(Default)]
pub struct ScheduleModel {
    pub era: Era,
    pub settled_count: u64,
    pub sealed_height: BaseHeight,
    pub pending: VecDeque<PendingCheckpoint>,
    next_index: u64,
    watchers: BTreeMap<Address, Watcher>,
}

impl PendingCheckpoint {
    fn lacks_data(&self) -> bool {
        self.missing_segments.as_ref().is_some_and(|missing| !missing.is_empty())
    }

    pub fn is_due_early(&self) -> bool {
        self.has_started || (self.attested_blocks >= EARLY_WINDOW && !self.lacks_data())
    }
}

impl Watcher {
    fn is_active(&self, parameters: &Parameters, height: BaseHeight) -> bool {
        let max_age = parameters.cosigner_lease + parameters.availability_window;
        !self.is_terminated && height.count_blocks_since(self.lease_height) <= max_age
    }
}

impl ScheduleModel {
    pub fn count_attested_height(
        &mut self,
        parameters: &Parameters,
        height: BaseHeight,
        coverage: &Coverage,
    ) {
        if self.watchers.is_empty() {
            self.watchers.insert(COSIGNING_WATCHER.get_address(), Watcher::default());
        }
        let active = self.watchers.values().filter(|watcher| watcher.is_active(parameters, height));
        let common_index = active.map(|watcher| watcher.attested_index).min().flatten();
        for pending in &mut self.pending {
            let is_attested = Some(pending.index) <= common_index;
            pending.attested_blocks = if is_attested { pending.attested_blocks + 1 } else { 0 };
            let is_stopped = pending.attested_blocks == EARLY_WINDOW && pending.lacks_data();
            coverage.record_case_if(is_stopped, "demand stops an attested checkpoint");
        }
    }

    /// Records that the first checkpoint has executed in part, which it may only if it is due.
    pub fn start_first_checkpoint(&mut self, parameters: &Parameters, height: BaseHeight) {
        let first = self.pending.front_mut().unwrap();
        let is_window_over =
            height.count_blocks_since(first.height) >= parameters.availability_window;
        assert!(is_window_over || first.is_due_early(), "checkpoint {} is not due", first.index);
        first.has_started = true;
    }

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
        if first.lacks_data() {
            if age > window + parameters.max_availability_delay {
                coverage.record_case("void checkpoint");
                let void_checkpoint = std::mem::take(&mut self.pending).pop_front().unwrap();
                self.admit_longest_prefix(void_checkpoint, coverage);
            }
        } else if age >= window || first.is_due_early() {
            if age < window {
                let has_ended = self.watchers.values().any(|it| !it.is_active(parameters, height));
                coverage.record_case("early settlement");
                coverage.record_case_if(first.has_started, "early settlement over several heights");
                coverage.record_case_if(has_ended, "early settlement after a lease has ended");
            }
            coverage.record_case_if(first.missing_segments.is_some(), "posted data settles");
            coverage.record_case_if(first.is_prefix, "posted prefix settles");
            self.settled_count = first.segments.end;
            self.pending.pop_front();
        }
    }

    fn admit_longest_prefix(&mut self, checkpoint: PendingCheckpoint, coverage: &Coverage) {
        let (posted, missing): (Vec<_>, Vec<_>) =
            checkpoint.prefixes.iter().partition(|(_, missing)| missing.is_empty());
        coverage.record_case_if(!missing.is_empty(), "prefix lacks data");
        if let Some((header, _)) = posted.iter().max_by_key(|(header, _)| header.segment_count) {
            self.pending.push_back(PendingCheckpoint {
                index: self.next_index,
                log_root: header.log_root,
                height: checkpoint.height,
                segments: checkpoint.segments.start..header.segment_count,
                imported_height: header.base_height,
                is_prefix: true,
                ..PendingCheckpoint::default()
            });
            self.next_index += 1;
        }
    }

    fn find_withheld(&mut self, index: u64) -> Option<&mut PendingCheckpoint> {
        self.pending.iter_mut().find(|pending| pending.index == index && pending.lacks_data())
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
                        && !pending.has_started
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
            Tag::Prefix(prefix) => {
                let header = &prefix.checkpoint.certified_header.header;
                if let Some(pending) = self.find_withheld(prefix.checkpoint_index)
                    && header.segment_count < pending.segments.end
                    && pending.prefixes.iter().all(|(named, _)| named != header)
                {
                    let missing = (pending.segments.start..header.segment_count).collect();
                    pending.prefixes.push((header.clone(), missing));
                }
            }
            Tag::PrefixSegments(PrefixSegments { header_digest, post }) => {
                let Some(pending) = self.find_withheld(post.checkpoint_index) else { return };
                let posted =
                    post.first_segment_index..post.first_segment_index + post.segments.len() as u64;
                for (header, missing) in &mut pending.prefixes {
                    if header.compute_digest() == *header_digest {
                        missing.retain(|index| !posted.contains(index));
                    }
                }
            }
            Tag::Seal(seal)
                if seal.signer == COSIGNING_WATCHER.get_address()
                    && seal.sealed_height < height =>
            {
                self.sealed_height = self.sealed_height.max(seal.sealed_height);
            }
            Tag::Registry(tag) => {
                let RegistryTag::Renewal(renewal) = &**tag else { return };
                if renewal.lease.is_terminated && !self.watchers.contains_key(&renewal.watcher) {
                    return;
                }
                let watcher = self.watchers.entry(renewal.watcher).or_default();
                if renewal.lease.height > watcher.lease_height {
                    watcher.lease_height = renewal.lease.height;
                    watcher.is_terminated = renewal.lease.is_terminated
                        && renewal.watcher != COSIGNING_WATCHER.get_address();
                }
            }
            Tag::Attestation(attestation) => {
                let named = (attestation.checkpoint_index, attestation.log_root);
                if self
                    .pending
                    .iter()
                    .any(|it| (it.index, it.log_root) == named && it.height < height)
                    && let Some(watcher) = self.watchers.get_mut(&attestation.watcher)
                {
                    watcher.attested_index = watcher.attested_index.max(Some(named.0));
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
        let is_stale = self.era >= Era::Two
            && last.is_some_and(|last| last.imported_height > header.base_height);
        if header.base_height >= height || is_stale || segments.is_empty() || !is_extension() {
            return;
        }
        if let Some(last) = self.pending.back_mut().filter(|last| last.height == height) {
            if self.era >= Era::Two {
                (last.segments.end, last.imported_height) = (segments.end, header.base_height);
                last.log_root = header.log_root;
            }
        } else {
            let index = self.next_index;
            self.pending.push_back(PendingCheckpoint {
                index,
                log_root: header.log_root,
                height,
                segments,
                imported_height: header.base_height,
                ..PendingCheckpoint::default()
            });
            self.next_index += 1;
        }
    }
}
