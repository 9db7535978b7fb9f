//! The seals that forced progress needs from era 3 on.

use tovana_protocol::base::Seal;
use tovana_protocol::registry::WatcherKind;
use tovana_protocol::{Address, Era};

use super::Schedule;

/// An operator's seal needs 43,200 blocks at the default `inclusion_timeout` of 2,640.
const OPERATOR_AGE_RATIO: (u64, u64) = (43_200, 2_640);

impl Schedule {
    /// Whether the earliest deadline of an import starts forced progress once it has passed.
    pub(super) fn is_deadline_sealed(&self) -> bool {
        let timeout = self.parameters.inclusion_timeout;
        self.era < Era::Three || self.is_import_overdue(self.sealed_height.add_blocks(timeout))
    }

    /// `operators` have a seat in the settled ledger.
    pub(super) fn accept_seal(&mut self, seal: &Seal, operators: &[Address]) -> Option<()> {
        let Seal { signer, sealed_height, signature } = *seal;
        let (numerator, denominator) = OPERATOR_AGE_RATIO;
        let min_age_blocks = match self.registry.watchers.get(&signer) {
            Some(watcher) if watcher.kind != WatcherKind::Standing => 1,
            _ if operators.contains(&signer) => {
                u64::from(self.parameters.inclusion_timeout) * numerator / denominator
            }
            _ => return None,
        };
        let digest = Seal::compute_signed_digest(&self.network_id, sealed_height);
        let is_valid = u64::from(sealed_height.0) + min_age_blocks <= u64::from(self.height.0)
            && signer.verify_signature(&digest.0, &signature);
        is_valid.then(|| self.sealed_height = self.sealed_height.max(sealed_height))
    }
}
