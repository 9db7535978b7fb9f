//! Turning a claimant's side balance back into base coins.
//!
//! ```text
//! Redeem ─(availability_window)─► Claim ─(claim_timeout)─► Repay
//! ```
//!
//! Capital is idle for that whole time, so a claimant redeems as soon as it can afford a vault.

mod batch;
mod claim;
mod redeem;
pub(crate) mod sharing;

pub use self::batch::ClaimBatch;

use crate::{Guard, Service};

pub(crate) fn build_services(guard: &Guard) -> Vec<Service> {
    vec![
        Service::from_task("redeemer", redeem::redeem_vaults),
        Service::from_task("claimant", claim::claim_vaults),
        Service::from_task("shared-repays", sharing::broadcast_overdue_repays)
            .with_routes(sharing::build_routes(guard)),
    ]
}
