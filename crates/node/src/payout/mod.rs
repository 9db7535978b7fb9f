//! Paying withdrawals, and what a user needs in order to be paid.
//!
//! Operators front acknowledged withdrawals in turns. A cosigning watcher pays whatever is still
//! pending once it has settled, which needs no operator. Every node supplies connectors and relays
//! forced exits for users who own no base coin.

mod batcher;
mod exit_routes;
pub(crate) mod handover;
mod pacer;
mod payer;
mod proofs;
mod selection;
mod spare_connectors;
mod transaction;
mod turns;

pub use self::transaction::build_payout;
pub(crate) use self::turns::list_successors;
use crate::{Context, Service};

pub(crate) fn build_services(context: &Context) -> Vec<Service> {
    vec![
        payer::build_service(context),
        exit_routes::build_connector_service(context),
        exit_routes::build_relay_service(context),
        spare_connectors::build_service(),
        Service::from_task("connector-proofs", proofs::prove_connectors),
    ]
}
