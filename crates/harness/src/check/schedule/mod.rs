//! What settles at each base height.
//!
//! It follows from the base chain alone, except that in era 2 the settled ledger's committee may
//! take over.

mod admission;
mod attestations;
mod demands;
mod grants;
mod prefixes;
mod seals;
mod takeover;
mod upgrades;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use tovana_protocol::base::Tag;
use tovana_protocol::{Address, BaseHeight, Committee, Era, Genesis, NetworkId, Parameters, Role};

use self::admission::{Checkpoint, LogEnd};
pub(super) use self::demands::SEGMENT_WEIGHT_BYTES;
pub(super) use self::grants::{Grant, Limits};
pub(super) use self::upgrades::ValidCommit;
use super::ChainTransaction;
use super::registry::Registry;

const MAX_FORCED_IMPORTS_PER_HEIGHT: u32 = 64;
/// A base block with no posted operation is forced after this many inclusion timeouts.
const IDLE_TIMEOUT_FACTOR: u32 = 4;

#[derive(Clone)]
pub(super) struct Schedule {
    network_id: NetworkId,
    pub era: Era,
    pub parameters: Parameters,
    pub height: BaseHeight,
    /// By base height.
    pub steps: Vec<Step>,
    /// By base height, each with the registry after its block.
    pub commits: BTreeMap<BaseHeight, (ValidCommit, Registry)>,
    step: Step,
    mode: Mode,
    /// The last base block that a settled checkpoint or forced progress imports.
    covered_height: BaseHeight,
    /// The blocks that must be imported within `inclusion_timeout`.
    urgent_heights: BTreeSet<BaseHeight>,
    /// The highest height that a seal names, or that precedes era 3.
    pub sealed_height: BaseHeight,
    /// The last block that follows the rules of era 2 after an upgrade to era 3.
    transition_end: BaseHeight,
    /// By checkpoint index.
    pending: BTreeMap<u64, Checkpoint>,
    checkpoint_count: u64,
    settled: LogEnd,
    free_demanders: HashSet<Address>,
    meter: grants::Meter,
    pub registry: Registry,
    attestations: attestations::Attestations,
    /// The ledger's committee from each epoch boundary of era 2 on.
    pub elected_committees: BTreeMap<BaseHeight, Committee>,
    takeover_epoch: Option<u64>,
    pub takeover_heights: Vec<BaseHeight>,
    /// What each post earns from a paid demand.
    pub post_repayments: HashMap<bitcoin::Txid, u64>,
}

/// What has settled when the Claims of one base block are judged.
#[derive(Clone, Copy, Default)]
pub(super) struct Step {
    /// Base blocks up to this one are imported, with or without a segment.
    pub forced_height: BaseHeight,
    pub segment_count: u64,
    /// Forced progress ends here, and replicas adopt the settled ledger.
    pub is_resumption: bool,
}

#[derive(Clone, Copy)]
enum Mode {
    Normal,
    Forced { since: BaseHeight },
    Resuming { until: BaseHeight },
}

impl Schedule {
    pub fn new(genesis: &Genesis) -> Self {
        let watchers = genesis.list_members(Role::CosigningWatcher);
        let next_committee = genesis.get_committee().compute_digest();
        Self {
            network_id: genesis.compute_network_id(),
            era: genesis.get_era(),
            parameters: genesis.parameters.clone(),
            height: BaseHeight(0),
            steps: vec![Step::default()],
            commits: BTreeMap::new(),
            step: Step::default(),
            mode: Mode::Normal,
            covered_height: BaseHeight(0),
            urgent_heights: BTreeSet::new(),
            sealed_height: BaseHeight(0),
            transition_end: BaseHeight(0),
            pending: BTreeMap::new(),
            checkpoint_count: 0,
            settled: LogEnd { next_committee, ..LogEnd::default() },
            free_demanders: watchers.map(|member| member.address).collect(),
            meter: grants::Meter::default(),
            registry: Registry::new(genesis),
            attestations: attestations::Attestations::new(genesis),
            elected_committees: BTreeMap::new(),
            takeover_epoch: None,
            takeover_heights: Vec::new(),
            post_repayments: HashMap::new(),
        }
    }

    /// Starts the next height. Returns the last block to import by force, and what executes then.
    pub fn begin_height(&mut self) -> (BaseHeight, Vec<Grant>) {
        self.height = self.height.next();
        self.update_covered_height();
        self.count_attestations();
        let limit = self.step.forced_height.add_blocks(MAX_FORCED_IMPORTS_PER_HEIGHT);
        let workload = match self.era {
            Era::One => self.grant_unmetered(self.covered_height.min(limit)),
            _ => self.grant_metered(self.covered_height.min(limit)),
        };
        self.step.is_resumption = !self.meter.has_partial_checkpoint()
            && matches!(self.mode, Mode::Resuming { until } if until <= self.step.forced_height);
        if self.step.is_resumption {
            self.mode = Mode::Normal;
        }
        self.steps.push(self.step);
        workload
    }

    /// Ends the height. `block` starts with its coinbase, and `operators` have a seat in the settled
    /// ledger.
    pub fn scan_block(&mut self, block: &[ChainTransaction], operators: &[Address]) {
        self.meter_block(block);
        for entry in block.iter().skip(1) {
            self.read_tag(entry, operators);
        }
    }

    fn is_import_overdue(&self, height: BaseHeight) -> bool {
        let timeout = self.parameters.inclusion_timeout;
        let oldest_urgent = self.urgent_heights.range(self.covered_height.next()..).next();
        oldest_urgent.is_some_and(|it| height >= it.add_blocks(timeout))
            || height >= self.covered_height.add_blocks(IDLE_TIMEOUT_FACTOR * timeout)
    }

    fn update_covered_height(&mut self) {
        if self.is_import_overdue(self.height)
            && self.is_deadline_sealed()
            && !matches!(self.mode, Mode::Forced { .. })
        {
            self.mode = Mode::Forced { since: self.height };
        }
        self.covered_height = self.covered_height.max(match self.mode {
            Mode::Normal => self.covered_height,
            Mode::Forced { .. } => BaseHeight(self.height.0 - 1),
            Mode::Resuming { until } => until,
        });
    }

    /// Anyone can write any tag, so an invalid one is ignored, and gives `None`.
    fn read_tag(&mut self, entry: &ChainTransaction, operators: &[Address]) -> Option<()> {
        match entry.get_tag(self.get_active_era(self.era, self.height))? {
            Tag::Checkpoint(checkpoint) => self.admit_checkpoint(checkpoint),
            Tag::Takeover(takeover) => self.admit_takeover(takeover),
            Tag::Operations(_) => self.urgent_heights.insert(self.height).then_some(()),
            Tag::DemandGrant(grant) => self.accept_demand_grant(grant),
            Tag::WatcherDemand(demand) => self.accept_watcher_demand(demand),
            Tag::PaidDemand { checkpoint_index } => {
                self.accept_paid_demand(entry, *checkpoint_index)
            }
            Tag::Registry(tag) => self.registry.read_tag(entry, tag),
            Tag::Attestation(attestation) => self.accept_attestation(attestation),
            Tag::PostedSegments(post) => self.accept_post(entry, post),
            Tag::Prefix(prefix) => self.accept_prefix(prefix),
            Tag::PrefixSegments(post) => self.accept_prefix_post(post),
            Tag::Seal(seal) => self.accept_seal(seal, operators),
            _ => None,
        }
    }
}
