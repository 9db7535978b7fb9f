//! Seals: from era 3 on, a deadline starts forced progress only once a member has consented.
//!
//! Nobody can pay an exit while every node is down, so the deadline loses nothing by waiting for a
//! watcher. The watcher first lets its log settle, and forced imports then overtake no receipt.

use tovana_protocol::base::Seal;
use tovana_protocol::{Address, BaseHeight, Parameters, Signature};
use tovana_state::{ReadStore, Store};

use super::records::{RecordKey, Schedule};
use super::{BlockContext, Mode, ScheduleError, get_era_start, has_free_demands};

/// Returns the highest sealed height. Nobody can seal before the commit of era 3, so the heights up
/// to it count as sealed, and their operations keep their deadlines.
pub fn get_sealed_height(store: &impl ReadStore) -> BaseHeight {
    let commit_height = get_era_start(store).map(|start| start.program_height);
    store.get(&RecordKey::SealedHeight.to_key()).max(commit_height).unwrap_or_default()
}

/// Returns the height that the next start of forced progress needs a seal of: `inclusion_timeout`
/// before its deadline, which may be in the future. Returns `None` if it needs no further seal.
pub fn find_unsealed_height(store: &impl ReadStore, parameters: &Parameters) -> Option<BaseHeight> {
    Schedule::load(store).find_unsealed_height(store, parameters)
}

impl Schedule {
    pub(super) fn find_unsealed_height(
        &self,
        store: &impl ReadStore,
        parameters: &Parameters,
    ) -> Option<BaseHeight> {
        if !self.rules.requires_seals() || matches!(self.progress.mode, Mode::Forced { .. }) {
            return None;
        }
        let deadline = self.get_inclusion_deadline(store, parameters);
        Some(BaseHeight(deadline.0 - parameters.inclusion_timeout))
            .filter(|height| *height > get_sealed_height(store))
    }
}

pub(super) fn accept_seal(
    store: &mut impl Store,
    block: &BlockContext,
    &Seal { signer, sealed_height, ref signature }: &Seal,
    mut verify_signature: impl FnMut(&Address, &[u8], &Signature) -> bool,
) -> Result<(), ScheduleError> {
    let age_blocks = block.height.count_blocks_since(sealed_height);
    if age_blocks == 0 || sealed_height <= get_sealed_height(store) {
        return Err(ScheduleError::NotSealable(sealed_height));
    }
    let is_operator = block.ledger_committee.is_some_and(|it| it.get_operators().contains(&signer));
    let is_authorized = has_free_demands(store, &signer)
        || (is_operator && age_blocks >= block.parameters.get_operator_seal_age());
    let digest = Seal::compute_signed_digest(block.network_id, sealed_height);
    if !is_authorized || !verify_signature(&signer, &digest.0, signature) {
        return Err(ScheduleError::UnauthorizedSeal { signer, sealed_height });
    }
    store.put(RecordKey::SealedHeight.to_key(), &sealed_height);
    Ok(())
}
