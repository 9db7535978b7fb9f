//! Supplies connectors and relays forced exits, for users who own no base coin.

mod batcher;
mod routes;
mod spare_connectors;

use crate::{Context, Service};

pub(crate) fn build_services(context: &Context) -> Vec<Service> {
    vec![
        routes::build_connector_service(context),
        routes::build_relay_service(context),
        spare_connectors::build_service(),
    ]
}
