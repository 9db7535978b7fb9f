//! Turning a claimant's side balance back into base coins.
//!
//! ```text
//! Redeem ─(settlement)─┬─► Claim and Paddings ─(timeout)─► Repay
//!                      └─► Release, from era 2 on
//! ```
//!
//! Capital is idle for that whole time, so a claimant redeems as soon as it can afford a vault.
//! All of it runs on the settled ledger. An operator's replica can only bring a Redeem forward.

mod assigned_vaults;
mod batch;
mod cancellation;
mod claim;
mod drain;
mod free_vaults;
mod incoming;
mod own_transfers;
mod redeem;
pub(crate) mod redeemer;
pub(crate) mod release;
pub(crate) mod sharing;
#[cfg(test)]
mod tests;

use tovana_ledger::Rules;

pub(crate) use self::assigned_vaults::AssignedVaults;
pub use self::batch::ClaimBatch;
pub use self::drain::DrainPlan;
pub use self::free_vaults::{Criteria, FreeVault, FreeVaults};
pub(crate) use self::incoming::IncomingRepayments;
pub use self::own_transfers::record_transfer_debit;
pub(crate) use self::redeem::build_criteria;
pub use self::redeem::{accept_redeem_offer, has_repay};
pub(crate) use self::release::SignerPresence;
use crate::{Guard, Service};

pub(crate) fn build_services(guard: &Guard) -> Vec<Service> {
    let allows_releases = Rules::from_genesis(&guard.genesis).allows_releases();
    let mut services = vec![
        Service::from_task("redeemer", redeem::redeem_vaults),
        build_claimant_service(allows_releases),
        Service::from_task("shared-repays", sharing::broadcast_overdue_repays)
            .with_routes(sharing::build_routes(guard)),
    ];
    services.extend(release::build_services(guard, allows_releases));
    services
}

/// Returns the service that collects this node's assigned vaults.
pub fn build_claimant_service(requests_releases: bool) -> Service {
    Service::from_task("claimant", move |guard: Guard| {
        let releaser = requests_releases.then(|| release::Releaser::new(&guard));
        claim::collect_vaults(guard, releaser)
    })
}
