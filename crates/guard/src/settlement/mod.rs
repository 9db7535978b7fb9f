//! Settlement on this node, and the duties that keep it supplied with side data.
//!
//! | Service | Duty |
//! |---|---|
//! | `settlement` | Executes each finalized base block |
//! | `download` | Stores the data of each pending checkpoint |
//! | `demand` | Demands data that it could not download |
//! | `demand-grant` | Lets each new cosigning watcher demand at no price |
//! | `data-posting` | Posts demanded data |

mod archive;
mod demand;
mod download;
mod duty;
mod execution;
mod handle;
mod mirror;
mod posting;
mod routes;

pub use download::load_log;
pub use duty::{Duty, get_round_blocks};
pub use handle::{GenesisLoader, SettledView, SettlementHandle};

use crate::{Guard, Service};

pub(crate) fn build_services(guard: &Guard) -> Vec<Service> {
    guard.settlement.register_metrics(&guard.metrics);
    vec![
        Service::from_task("settlement", execution::run).with_routes(routes::build_routes(guard)),
        Service::from_task("download", download::run),
        Service::from_task("demand", demand::run),
        Service::from_task("demand-grant", demand::grant_free_demands),
        Service::from_task("data-posting", posting::run),
    ]
}
