//! Settlement on this node, and the duties that keep it supplied with side data.
//!
//! | Service | Duty |
//! |---|---|
//! | `settlement` | Executes each finalized base block |
//! | `settlement-files` | Scrubs the files of the prover, and saves what a move needs |
//! | `download` | Stores the data of each pending checkpoint, and archives old data |
//! | `demand` | Demands data that it could not download |
//! | `demand-grant` | Lets each new cosigning watcher demand at no price |
//! | `data-posting` | Posts demanded data |
//! | `snapshot`, `snapshot-verification` | Start an empty node from a signed snapshot, and verify that |
//! | `parallel-replay` | Executes later intervals of a watcher's replay from its peers' states |
//! | `snapshot-server` | Signs and serves snapshots |
//!
//! [`sealing`], [`log_audit`] and [`prefix`] decide for services of the node, which need the replica's log.

mod archive;
pub mod custody_record;
mod data;
mod demand;
mod duty;
mod execution;
mod handle;
pub(crate) mod joining;
pub mod log_audit;
mod maintenance;
mod mirror;
mod posting;
pub mod prefix;
mod routes;
pub mod sealing;
mod snapshots;

pub use data::{CheckpointData, ProvedSegment, VerifiedSegments};
pub use duty::{Duty, get_round_blocks};
pub use handle::{GenesisLoader, SettledView, SettlementHandle};
pub use joining::DEFAULT_MAX_REPLAY_BLOCKS;
pub use posting::{
    PostingRisk, compute_posting_reserve, is_in_replica, list_solo_postable, post_prefix_data,
};

use crate::{Guard, Service};

pub(crate) fn build_services(guard: &Guard) -> Vec<Service> {
    guard.settlement.register_metrics(&guard.metrics);
    let mut services = vec![
        Service::from_task("settlement", execution::run).with_routes(routes::build_routes(guard)),
        Service::from_task("settlement-files", maintenance::run),
        data::build_service(guard),
        Service::from_task("demand", demand::run),
        Service::from_task("demand-grant", demand::grant_free_demands),
        Service::from_task("data-posting", posting::run),
    ];
    services.extend(joining::build_services(guard));
    services
}
