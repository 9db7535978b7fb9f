//! Turning a claimant's side balance back into base coins.
//!
//! ```text
//! Redeem ─(availability_window)─► Claim ─(claim_timeout)─► Repay
//! ```
//!
//! Capital is idle for that whole time, so a claimant redeems as soon as it can afford a vault.
//! All of it runs on the settled ledger. An operator's replica can only bring a Redeem forward.

mod assigned_vaults;
mod batch;
mod claim;
mod free_vaults;
mod incoming;
mod redeem;
pub(crate) mod redeemer;
pub(crate) mod sharing;
#[cfg(test)]
mod tests;

pub(crate) use self::assigned_vaults::AssignedVaults;
pub use self::batch::ClaimBatch;
pub use self::free_vaults::{Criteria, FreeVault, FreeVaults};
pub(crate) use self::incoming::IncomingRepayments;
pub(crate) use self::redeem::build_criteria;
pub use self::redeem::{accept_redeem_offer, has_repay};
use crate::{Guard, Service};

pub(crate) fn build_services(guard: &Guard) -> Vec<Service> {
    vec![
        Service::from_task("redeemer", redeem::redeem_vaults),
        Service::from_task("claimant", claim::claim_vaults),
        Service::from_task("shared-repays", sharing::broadcast_overdue_repays)
            .with_routes(sharing::build_routes(guard)),
    ]
}
