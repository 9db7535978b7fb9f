//! What has settled at each base height under the rules of era 1, from the base chain alone.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use tovana_chain::ToProtocol;
use tovana_protocol::base::{self, DemandGrant, OutputKey, PostedSegments, Tag};
use tovana_protocol::merkle::Accumulator;
use tovana_protocol::{
    Address, BaseHeight, Digest, Genesis, NetworkId, Parameters, Role, Segment, Signature,
};
use tovana_signatures::verify_certificates;

use super::{Chain, ChainTransaction, Prefixes};

const MAX_PENDING_CHECKPOINTS: usize = 4_096;
const MAX_SEGMENTS_PER_HEIGHT: u64 = 65_536;
const MAX_FORCED_IMPORTS_PER_HEIGHT: u32 = 64;
const MAX_POST_BYTES: u64 = 390_000;
const MAX_POST_SEGMENTS: usize = 1_024;
const MAX_POST_OPERATIONS: usize = 8_192;
const SEGMENT_WEIGHT_BYTES: u64 = MAX_POST_BYTES / MAX_POST_SEGMENTS as u64;
/// A base block with no posted operation is forced after this many inclusion timeouts.
const IDLE_TIMEOUT_FACTOR: u32 = 4;

pub(crate) struct Schedule {
    /// By base height.
    pub steps: Vec<Step>,
    /// The log root and segment count of each settled checkpoint, oldest first.
    settled_logs: Vec<(Digest, u64)>,
}

/// What settlement executes before it judges the Claims of one base block.
#[derive(Clone, Copy, Default)]
pub(crate) struct Step {
    /// Base blocks up to this one are imported first, with or without a segment.
    pub forced_height: BaseHeight,
    pub segment_count: u64,
    /// Forced progress ends here, and replicas adopt the settled ledger.
    pub is_resumption: bool,
}

#[derive(Clone, Default)]
struct LogEnd {
    log: Accumulator,
    weight_bytes: u64,
    next_committee: Digest,
}

struct Checkpoint {
    start: LogEnd,
    end: LogEnd,
    window_end: BaseHeight,
    imported_height: BaseHeight,
    poster_key: OutputKey,
    is_demanded: bool,
    posted_segments: HashSet<u64>,
}

#[derive(Clone, Copy)]
enum Mode {
    Normal,
    Forced { since: BaseHeight },
    Resuming { until: BaseHeight },
}

struct Scanner<'a> {
    network_id: NetworkId,
    parameters: &'a Parameters,
    height: BaseHeight,
    step: Step,
    mode: Mode,
    /// The last base block that a settled checkpoint or forced progress imports.
    covered_height: BaseHeight,
    operation_heights: BTreeSet<BaseHeight>,
    admission_heights: Vec<BaseHeight>,
    /// By checkpoint index.
    pending: BTreeMap<u64, Checkpoint>,
    settled: LogEnd,
    settled_logs: Vec<(Digest, u64)>,
    free_demanders: HashSet<Address>,
}

impl Schedule {
    pub fn compute(genesis: &Genesis, chain: &Chain) -> Self {
        let watchers = genesis.list_members(Role::CosigningWatcher);
        let next_committee = genesis.get_committee().compute_digest();
        let mut scanner = Scanner {
            network_id: genesis.compute_network_id(),
            parameters: &genesis.parameters,
            height: BaseHeight(0),
            step: Step::default(),
            mode: Mode::Normal,
            covered_height: BaseHeight(0),
            operation_heights: BTreeSet::new(),
            admission_heights: Vec::new(),
            pending: BTreeMap::new(),
            settled: LogEnd { next_committee, ..LogEnd::default() },
            settled_logs: Vec::new(),
            free_demanders: watchers.map(|member| member.address).collect(),
        };
        let mut steps = vec![Step::default()];
        while scanner.height < chain.get_tip_height() {
            scanner.height = scanner.height.next();
            scanner.force_imports();
            scanner.settle_checkpoint();
            steps.push(scanner.step);
            for transaction in chain.get_block(scanner.height).iter().skip(1) {
                scanner.read_tag(transaction);
            }
        }
        scanner.settled_logs.dedup();
        Self { steps, settled_logs: scanner.settled_logs }
    }

    /// Returns the settled logs that are not among `prefixes`, and the segment count before them.
    pub fn list_forked_logs(&self, prefixes: &Prefixes) -> (u64, &[(Digest, u64)]) {
        let is_prefix = |(root, count): &(_, _)| prefixes.find_segment_count(root) == Some(*count);
        let (common, forked) =
            self.settled_logs.split_at(self.settled_logs.partition_point(is_prefix));
        (common.last().map_or(0, |(_, count)| *count), forked)
    }
}

impl Checkpoint {
    fn is_withheld(&self) -> bool {
        let segment_count = self.end.log.get_leaf_count() - self.start.log.get_leaf_count();
        self.is_demanded && (self.posted_segments.len() as u64) < segment_count
    }
}

impl Scanner<'_> {
    fn force_imports(&mut self) {
        let timeout = self.parameters.inclusion_timeout;
        let oldest_operation = self.operation_heights.range(self.covered_height.next()..).next();
        let is_overdue = oldest_operation.is_some_and(|it| self.height >= it.add_blocks(timeout))
            || self.height >= self.covered_height.add_blocks(IDLE_TIMEOUT_FACTOR * timeout);
        if is_overdue && matches!(self.mode, Mode::Normal) {
            self.mode = Mode::Forced { since: self.height };
        }
        self.covered_height = self.covered_height.max(match self.mode {
            Mode::Normal => self.covered_height,
            Mode::Forced { .. } => BaseHeight(self.height.0 - 1),
            Mode::Resuming { until } => until,
        });
        let limit = self.step.forced_height.add_blocks(MAX_FORCED_IMPORTS_PER_HEIGHT);
        self.step.forced_height = self.covered_height.min(limit);
        self.step.is_resumption =
            matches!(self.mode, Mode::Resuming { until } if until <= self.step.forced_height);
        if self.step.is_resumption {
            self.mode = Mode::Normal;
        }
    }

    fn settle_checkpoint(&mut self) {
        let Some(entry) = self.pending.first_entry() else { return };
        let oldest = entry.get();
        if oldest.is_withheld() {
            if self.height > oldest.window_end.add_blocks(self.parameters.max_availability_delay) {
                self.pending.clear();
            }
        } else if self.height >= oldest.window_end {
            let end_count = oldest.end.log.get_leaf_count();
            self.settled_logs.push((oldest.end.log.compute_root(), end_count));
            self.step.segment_count =
                end_count.min(self.step.segment_count + MAX_SEGMENTS_PER_HEIGHT);
            if self.step.segment_count == end_count {
                self.covered_height = self.covered_height.max(oldest.imported_height);
                self.settled = entry.remove().end;
            }
        }
    }

    /// Anyone can write any tag, so an invalid one is ignored, and gives `None`.
    fn read_tag(&mut self, entry: &ChainTransaction) -> Option<()> {
        match entry.tag.as_ref()? {
            Tag::Checkpoint(checkpoint) => self.admit_checkpoint(checkpoint)?,
            Tag::PostedSegments(post) => self.accept_post(post)?,
            Tag::Operations(_) => {
                self.operation_heights.insert(self.height);
            }
            Tag::DemandGrant(grant) => {
                let digest = DemandGrant::compute_signed_digest(&self.network_id, &grant.grantee);
                self.verify_demander(&grant.watcher, digest, &grant.signature)?;
                self.free_demanders.insert(grant.grantee);
            }
            Tag::WatcherDemand(demand) => {
                let digest = demand.compute_signed_digest(&self.network_id);
                self.verify_demander(&demand.watcher, digest, &demand.signature)?;
                for (index, checkpoint) in self.pending.range_mut(demand.first_index..) {
                    checkpoint.is_demanded |=
                        *index <= demand.last_index && self.height < checkpoint.window_end;
                }
            }
            Tag::PaidDemand { checkpoint_index } => {
                let checkpoint = self.pending.get_mut(checkpoint_index)?;
                let [payment, .., burn] = entry.transaction.output.as_slice() else { return None };
                let weight_bytes = checkpoint.end.weight_bytes - checkpoint.start.weight_bytes;
                let post_count = weight_bytes.div_ceil(MAX_POST_BYTES);
                let price = self.parameters.demand_price.0.saturating_mul(post_count);
                checkpoint.is_demanded |= self.height < checkpoint.window_end
                    && payment.to_protocol().get_key() == Some(checkpoint.poster_key)
                    && payment.value.min(burn.value).to_sat() >= price;
            }
            _ => {}
        }
        Some(())
    }

    fn verify_demander(
        &self,
        signer: &Address,
        digest: Digest,
        signature: &Signature,
    ) -> Option<()> {
        (self.free_demanders.contains(signer) && signer.verify_signature(&digest.0, signature))
            .then_some(())
    }

    fn admit_checkpoint(&mut self, posted: &base::Checkpoint) -> Option<()> {
        let header = &posted.certified_header.header;
        let start = self.pending.values().next_back().map_or(&self.settled, |last| &last.end);
        let segment_bytes = header.segment_count.saturating_mul(SEGMENT_WEIGHT_BYTES);
        let end = LogEnd {
            log: posted.extension.apply(&start.log, header.segment_count)?,
            weight_bytes: header.byte_count.saturating_add(segment_bytes),
            next_committee: header.next_committee,
        };
        let is_admissible = self.admission_heights.last() != Some(&self.height)
            && self.pending.len() < MAX_PENDING_CHECKPOINTS
            && posted.committee.compute_digest() == start.next_committee
            && header.base_height < self.height
            && header.log_root == end.log.compute_root()
            && header.segment_count > start.log.get_leaf_count()
            && end.weight_bytes > start.weight_bytes
            && end.weight_bytes - self.settled.weight_bytes
                <= self.parameters.get_max_unsettled_bytes();
        is_admissible.then_some(())?;
        verify_certificates([&posted.certified_header], &self.network_id, &posted.committee)
            .ok()?;
        let checkpoint = Checkpoint {
            start: start.clone(),
            end,
            window_end: self.height.add_blocks(self.parameters.availability_window),
            imported_height: header.base_height,
            poster_key: posted.poster_key,
            is_demanded: false,
            posted_segments: HashSet::new(),
        };
        self.pending.insert(self.admission_heights.len() as u64, checkpoint);
        self.admission_heights.push(self.height);
        if matches!(self.mode, Mode::Forced { since } if header.base_height >= since) {
            self.mode = Mode::Resuming { until: self.height };
        }
        Some(())
    }

    fn accept_post(&mut self, post: &PostedSegments) -> Option<()> {
        let checkpoint = self.pending.get_mut(&post.checkpoint_index)?;
        let (segments, start, log) =
            (&post.segments, post.first_segment_index, &checkpoint.end.log);
        let operation_count: usize = segments.iter().map(|it| it.get_operations().len()).sum();
        let digests: Vec<_> = segments.iter().map(Segment::compute_digest).collect();
        let is_valid = checkpoint.is_demanded
            && segments.len() <= MAX_POST_SEGMENTS
            && operation_count <= MAX_POST_OPERATIONS
            && segments.iter().all(|segment| segment.check_limits().is_ok())
            && start >= checkpoint.start.log.get_leaf_count()
            && post.proof.compute_root(start, &digests, log.get_leaf_count())?
                == log.compute_root();
        is_valid.then(|| checkpoint.posted_segments.extend((start..).take(segments.len())))
    }
}
