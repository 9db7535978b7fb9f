//! Settlement on this node, and the duties that keep it supplied with side data.
//!
//! | Service | Duty |
//! |---|---|
//! | `settlement` | Executes each finalized base block |
//! | `checkpoint` | Posts the next checkpoint, in turn with the other nodes |
//! | `download` | Stores the data of each pending checkpoint |
//! | `demand` | Demands data that it could not download |
//! | `demand-grant` | Lets each new cosigning watcher demand at no price |
//! | `data-posting` | Posts demanded data |

mod archive;
mod checkpoint;
mod demand;
mod download;
mod duty;
mod execution;
mod handle;
mod mirror;
mod posting;
mod routes;

pub use handle::{SettledView, SettlementHandle};

use crate::{Context, Service};

pub(crate) fn build_services(context: &Context) -> Vec<Service> {
    context.settlement.register_metrics(&context.metrics);
    vec![
        Service::from_task("settlement", execution::run).with_routes(routes::build_routes(context)),
        Service::from_task("checkpoint", checkpoint::run),
        Service::from_task("download", download::run),
        Service::from_task("demand", demand::run),
        Service::from_task("demand-grant", demand::grant_free_demands),
        Service::from_task("data-posting", posting::run),
    ]
}
