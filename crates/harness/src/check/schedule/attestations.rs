//! Watchers' attestations, which make a checkpoint due before the end of its window.

use std::collections::{BTreeMap, HashMap};

use tovana_protocol::base::Attestation;
use tovana_protocol::{Address, BaseHeight, Genesis};

use super::{Mode, Schedule};

#[derive(Clone)]
pub(super) struct Attestations {
    pub early_window: u32,
    /// The last checkpoint index to which each watcher attested.
    last_indexes: HashMap<Address, u64>,
    /// By checkpoint index: the height from which every active watcher has attested to it.
    complete_heights: BTreeMap<u64, BaseHeight>,
    is_forced_progress_near: bool,
}

impl Attestations {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            early_window: genesis.era_2.map_or(u32::MAX, |era| era.early_window),
            last_indexes: HashMap::new(),
            complete_heights: BTreeMap::new(),
            is_forced_progress_near: false,
        }
    }
}

impl Schedule {
    pub(super) fn accept_attestation(&mut self, attestation: &Attestation) -> Option<()> {
        let Attestation { watcher, checkpoint_index, log_root, signature } = *attestation;
        let (checkpoint, last_indexes) =
            (self.pending.get(&checkpoint_index)?, &mut self.attestations.last_indexes);
        let is_valid = checkpoint.height < self.height
            && checkpoint.end.log.compute_root() == log_root
            && last_indexes.get(&watcher) < Some(&checkpoint_index)
            && self.registry.watchers.contains_key(&watcher)
            && watcher.verify_signature(
                &attestation.compute_signed_digest(&self.network_id).0,
                &signature,
            );
        is_valid.then(|| {
            last_indexes.retain(|address, _| self.registry.watchers.contains_key(address));
            last_indexes.insert(watcher, checkpoint_index);
        })
    }

    /// Runs at the start of each height.
    pub(super) fn count_attestations(&mut self) {
        let window = self.parameters.availability_window;
        let margin = window + window / 4 + self.parameters.max_availability_delay;
        self.attestations.is_forced_progress_near = !matches!(self.mode, Mode::Normal)
            || (self.is_deadline_sealed()
                && self.is_import_overdue(self.height.add_blocks(margin)));

        let Attestations { last_indexes, complete_heights, .. } = &mut self.attestations;
        let watchers =
            self.registry.watchers.keys().filter(|it| self.registry.is_active(it, self.height));
        let common_index = watchers.map(|watcher| last_indexes.get(watcher)).min().flatten();
        *complete_heights = (self.pending.keys().take_while(|index| Some(*index) <= common_index))
            .map(|index| (*index, *complete_heights.get(index).unwrap_or(&self.height)))
            .collect();
    }

    pub(super) fn is_due_early(&self, index: u64) -> bool {
        let Attestations { early_window, ref complete_heights, is_forced_progress_near, .. } =
            self.attestations;
        let has_waited = |start: &BaseHeight| self.height.next() >= start.add_blocks(early_window);
        self.get_executing_index() == Some(index)
            || (!is_forced_progress_near && complete_heights.get(&index).is_some_and(has_waited))
    }

    pub(super) fn get_executing_index(&self) -> Option<u64> {
        self.pending.keys().next().copied().filter(|_| self.meter.has_partial_checkpoint())
    }
}
