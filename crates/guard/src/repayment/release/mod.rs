//! Repayment without a Claim's timeout: the vaults' signers pay their assignee directly.
//!
//! All keys of a vault could always spend it, so this adds no trust. Any signer can refuse, and
//! the assignee then files its Claim.

mod driver;
mod planner;
mod policy;
mod presence;
mod probe;
#[cfg(test)]
mod tests;

pub(super) use self::driver::Releaser;
pub use self::policy::ReleaseProposal;
pub(crate) use self::presence::SignerPresence;
pub use self::probe::ProbeRelease;
use crate::{Guard, Service, joint};

/// In era 1, the signer refuses every proposal.
pub(super) fn build_services(
    guard: &Guard,
    allows_releases: bool,
) -> impl Iterator<Item = Service> {
    let routes = [
        Service::from_routes("release-signer", joint::build_routes::<ReleaseProposal>(guard)),
        Service::from_routes("release-readiness", probe::build_routes(guard)),
    ];
    let prober =
        allows_releases.then(|| Service::from_task("release-prober", probe::probe_signers));
    routes.into_iter().chain(prober)
}
