//! The node's own seat, and its knowledge of everyone else's.
//!
//! Joining and leaving are decisions of whoever runs the node, and arrive on the admin port. What
//! follows from them is unattended: heartbeats, the release of a leaver's stake, and the rollover
//! of vaults that are running out of claimants.

mod admin;
pub(crate) mod directory;
mod equivocations;
mod heartbeat;
pub(crate) mod messages;
mod role;
pub(crate) mod rollover;

use std::time::Duration;

pub(crate) use admin::build_admin_routes;
pub(crate) use directory::describe_network;
pub use messages::{Approval, MembershipChange, MembershipStatus};

use crate::{Context, NodeKind, Service};

/// None of these duties is urgent, so they skip heights when base blocks are faster than this.
pub(crate) const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) fn build_services(context: &Context) -> Vec<Service> {
    let mut services = vec![
        directory::build_service(context),
        Service::from_task("role", role::monitor_role),
        Service::from_task("rollover", rollover::roll_over_vaults),
    ];
    // In era 1, a fork could make a watcher sign away the nonces of its posted Redeems.
    if context.kind == NodeKind::Operator || context.genesis.era_2.is_some() {
        services.push(Service::from_task("own-endpoint", directory::announce_after_eviction));
    }
    if context.kind == NodeKind::Operator {
        services.push(Service::from_task("heartbeat", heartbeat::send_heartbeats));
        if context.genesis.era_2.is_some() {
            services.push(Service::from_task("equivocations", equivocations::report_equivocations));
        }
    }
    services
}
