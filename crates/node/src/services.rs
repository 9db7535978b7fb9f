//! The services of an honest node.

use std::sync::Arc;

use axum::Extension;
use tovana_ledger::schedule::get_settled_position;
use tovana_replica::LedgerWithoutQuorum;

use crate::{Context, Service};

/// Each topic decides from [`Context::kind`](crate::Shared::kind) which services it needs.
const TOPICS: &[fn(&Context) -> Vec<Service>] = &[
    build_replica_services,
    crate::deposit::build_services,
    crate::membership::build_services,
    crate::admin::build_services,
    crate::exits::build_services,
    crate::fronting::build_services,
    crate::query::build_services,
    crate::explorer::build_services,
    crate::checkpoint::build_services,
];

pub(crate) fn build_default_services(context: &Context) -> Vec<Service> {
    TOPICS.iter().flat_map(|build_services| build_services(context)).collect()
}

fn build_replica_services(context: &Context) -> Vec<Service> {
    context.metrics.register_with(|registry| context.replica.register_metrics(registry));
    let (router, context) =
        (tovana_replica::build_router(context.replica.clone()), context.clone());
    let fallback = LedgerWithoutQuorum(Arc::new(move || context.get_ledger_without_quorum()));
    vec![
        Service::from_routes("side-ledger", router.layer(Extension(fallback))),
        Service::from_task("settled-log", report_settled_positions),
    ]
}

async fn report_settled_positions(context: Context) -> anyhow::Result<()> {
    let mut views = context.settlement.watch_view();
    loop {
        let position = get_settled_position(&views.borrow_and_update().records);
        context.replica.set_settled_position(position);
        views.changed().await?;
    }
}
