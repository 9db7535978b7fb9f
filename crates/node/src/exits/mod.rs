//! Supplies connectors and relays forced exits, for users who own no base coin.

mod fee_budget;
mod ledger_check;
mod posts;
mod relay;
mod routes;

use std::sync::Arc;

pub(crate) use self::ledger_check::LedgerCheck;
use self::relay::Relay;
use crate::{Context, Service};

pub(crate) fn build_services(context: &Context) -> Vec<Service> {
    let relay = Arc::new(Relay::new(&context.genesis.parameters));
    let routes = routes::build_routes(context.clone(), Arc::clone(&relay));
    let run = move |context| Arc::clone(&relay).post_requests(context);
    vec![Service::from_task("exit-relay", run).with_routes(routes), posts::build_service(context)]
}
