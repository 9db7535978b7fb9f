//! The schedule's copy of the watcher registry.

use tovana_protocol::base::Transaction;
use tovana_protocol::registry::{Registry, RegistryTag, TagContext};
use tovana_protocol::{Address, Signature};
use tovana_state::{ReadStore, Store};

use super::records::{RecordKey, Schedule};
use super::{BlockContext, ScheduleError};

/// Returns the registry as of the last observed tag. It is empty in era 1.
pub fn get_registry(store: &impl ReadStore) -> Registry {
    store.get(&RecordKey::Registry.to_key()).unwrap_or_default()
}

pub(super) fn save_registry(store: &mut impl Store, registry: &Registry) {
    store.put(RecordKey::Registry.to_key(), registry);
}

pub(super) fn accept_tag(
    store: &mut impl Store,
    &BlockContext { network_id, parameters, height, .. }: &BlockContext,
    transaction: &Transaction,
    tag: &RegistryTag,
    verify_signature: impl FnMut(&Address, &[u8], &Signature) -> bool,
) -> Result<(), ScheduleError> {
    let standing_fee_per_block = Schedule::load(store).rules.get_fees().standing_fee_per_block;
    let context = TagContext { network_id, parameters, standing_fee_per_block, height };
    let mut registry = get_registry(store);
    registry.apply_tag(&context, tag, &transaction.outputs, verify_signature)?;
    save_registry(store, &registry);
    Ok(())
}
