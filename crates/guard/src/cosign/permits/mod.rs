//! A cosigning watcher's control over the funding of the vaults that it signs, in era 2.
//!
//! ```text
//! issued ─► assigned to a coordinator ─► signed ─► spent by the deposit ─► vault registered
//!                    └─────────────────────┴─► expired ─► revoked ─► registration cancelled
//! ```

mod cancellation;
mod pool;
mod registrar;
mod registration;
mod signing;
mod supply;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
pub use pool::MAX_UNFUNDED_VAULTS;
pub use registration::check_admission_delay;
pub(super) use signing::charge_proposal;
pub use signing::{AssignPermits, AssignedPermits, SignPermits};
use tovana_ledger::Rules;
use tovana_protocol::base::Txid;
use tovana_protocol::{BaseHeight, Signature, VaultIndex};
use tovana_storage::RecordTable;

use self::pool::PermitPool;
use self::registration::SignedDeposit;
use crate::{Guard, NodeKind, Service};

/// The final transactions that created permits, with their heights.
const ISSUANCES: RecordTable<(BaseHeight, Txid), ()> = RecordTable::new("permit-issuances");
/// By a batch's first index: its deposits, and the signatures that make certificates of its graph.
const SIGNED_BATCHES: RecordTable<VaultIndex, (Vec<SignedDeposit>, Vec<Signature>)> =
    RecordTable::new("permit-batches");

#[derive(Default)]
pub(super) struct Permits {
    pool: Mutex<PermitPool>,
    /// The deposits of [`SIGNED_BATCHES`].
    batches: Mutex<BTreeMap<VaultIndex, Arc<[SignedDeposit]>>>,
}

fn issues_permits(guard: &Guard) -> bool {
    guard.kind == NodeKind::Watcher && Rules::from_genesis(&guard.genesis).requires_permits()
}

pub(super) fn build_services(guard: &Guard) -> Vec<Service> {
    // Every guard has the routes. One with no permits refuses each call.
    let mut services = vec![Service::from_routes("permit-signer", signing::build_routes(guard))];
    if issues_permits(guard) {
        services.extend([
            Service::from_task("permit-supply", supply::maintain_permits),
            Service::from_task("vault-registration", registrar::register_vaults),
            Service::from_task("vault-cancellation", registrar::cancel_registrations),
        ]);
    }
    services
}
