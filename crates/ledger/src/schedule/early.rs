//! Early settlement: a checkpoint is due once every active watcher in the registry has attested
//! to it, or to a later one, at each of the last `early_window` heights.
//!
//! It reads no vault state, because the two instances of the schedule have different ledgers.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_protocol::base::Attestation;
use tovana_protocol::{Address, BaseHeight, Parameters, Signature};
use tovana_state::{ReadStore, Store};

use super::records::{RecordKey, Schedule};
use super::{BlockContext, Mode, ScheduleError, get_checkpoint, get_registry};

/// Each end is the index after the last checkpoint that is attested.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Attestations {
    watcher_ends: BTreeMap<Address, u64>,
    /// The lowest end among the active watchers at the last `early_window` heights, newest first.
    common_ends: Vec<u64>,
}

impl Attestations {
    fn load(store: &impl ReadStore) -> Self {
        store.get(&RecordKey::Attestations.to_key()).unwrap_or_default()
    }

    fn save(&self, store: &mut impl Store) {
        store.put(RecordKey::Attestations.to_key(), self);
    }

    fn get_end(&self, watcher: &Address) -> u64 {
        self.watcher_ends.get(watcher).copied().unwrap_or(0)
    }

    /// Returns 0 if no watcher is active.
    fn compute_common_end(
        &self,
        store: &impl ReadStore,
        parameters: &Parameters,
        height: BaseHeight,
    ) -> u64 {
        let registry = get_registry(store);
        let watchers = registry.list_entries().filter(|entry| entry.is_active(parameters, height));
        watchers.map(|entry| self.get_end(&entry.address)).min().unwrap_or(0)
    }
}

/// Records a new height, and returns the index after the last checkpoint that is due early.
pub(super) fn advance_window(
    schedule: &Schedule,
    store: &mut impl Store,
    parameters: &Parameters,
) -> u64 {
    let Some(early_window) = schedule.rules.get_early_window() else { return 0 };
    let mut attestations = Attestations::load(store);
    let common_end = attestations.compute_common_end(store, parameters, schedule.progress.height);
    attestations.common_ends.insert(0, common_end);
    attestations.common_ends.resize(early_window as usize, 0);
    attestations.save(store);
    match schedule.can_settle_early(store, parameters) {
        true => attestations.common_ends.into_iter().min().unwrap_or(0),
        false => 0,
    }
}

/// Whether attestations can make a checkpoint due at the current height.
pub fn can_settle_early(store: &impl ReadStore, parameters: &Parameters) -> bool {
    Schedule::load(store).can_settle_early(store, parameters)
}

impl Schedule {
    fn can_settle_early(&self, store: &impl ReadStore, parameters: &Parameters) -> bool {
        // After an outage the deadline has passed, and receipts wait for a checkpoint that moves it.
        self.check_forced_progress_margin(store, parameters, 0).is_ok()
            || (self.progress.mode == Mode::Normal
                && self.find_unsealed_height(store, parameters).is_some())
    }
}

pub(super) fn accept_attestation(
    store: &mut impl Store,
    block: &BlockContext,
    attestation: &Attestation,
    mut verify_signature: impl FnMut(&Address, &[u8], &Signature) -> bool,
) -> Result<(), ScheduleError> {
    let &Attestation { watcher, checkpoint_index, log_root, ref signature } = attestation;
    let mut attestations = Attestations::load(store);
    let is_attestable = get_checkpoint(store, checkpoint_index).is_some_and(|checkpoint| {
        checkpoint.log_root == log_root
            && block.height.count_blocks_since(checkpoint.height) > 0
            && checkpoint_index >= attestations.get_end(&watcher)
    });
    if !is_attestable {
        return Err(ScheduleError::NotAttestable { index: checkpoint_index, log_root });
    }
    let registry = get_registry(store);
    let digest = attestation.compute_signed_digest(block.network_id);
    if registry.get_entry(&watcher).is_none() || !verify_signature(&watcher, &digest.0, signature) {
        return Err(ScheduleError::NotRegistered(watcher));
    }
    attestations.watcher_ends.retain(|address, _| registry.get_entry(address).is_some());
    attestations.watcher_ends.insert(watcher, checkpoint_index + 1);
    attestations.save(store);
    Ok(())
}

/// Returns the index after the last checkpoint to which `watcher` has attested.
pub fn get_attested_end(store: &impl ReadStore, watcher: &Address) -> u64 {
    Attestations::load(store).get_end(watcher)
}

/// Returns the first future height at which checkpoint `index` can start to execute early, or
/// `None` while an attestation is missing. A demand must confirm below that height.
pub fn get_early_height(
    store: &impl ReadStore,
    parameters: &Parameters,
    index: u64,
) -> Option<BaseHeight> {
    let (schedule, attestations) = (Schedule::load(store), Attestations::load(store));
    let (early_window, height) = (schedule.rules.get_early_window()?, schedule.progress.height);
    let elapsed_blocks = attestations.common_ends.iter().take_while(|end| index < **end).count();
    (index < attestations.compute_common_end(store, parameters, height.next()))
        .then(|| height.add_blocks(early_window.saturating_sub(elapsed_blocks as u32).max(1)))
}
