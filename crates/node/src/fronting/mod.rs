//! What the head ledger lets a node do before settlement: front withdrawals, prove connectors and
//! redeem vaults. All of it saves time, and the guard does each again from the settled ledger.

pub(crate) mod handover;
mod proofs;
mod vaults;
mod withdrawals;

use std::sync::Arc;

use self::handover::Inbox;
use crate::{Context, NodeKind, Service};

pub(crate) fn build_services(context: &Context) -> Vec<Service> {
    let inbox = Arc::new(Inbox::default());
    let mut services = vec![
        Service::from_routes("handover", Arc::clone(&inbox).build_routes(context)),
        Service::from_task("connector-proofs", proofs::prove_connectors),
    ];
    if context.kind == NodeKind::Operator {
        let offer = move |context| withdrawals::offer_withdrawals(context, Arc::clone(&inbox));
        services.push(Service::from_task("withdrawal-offers", offer));
        services.push(Service::from_task("vault-offers", vaults::offer_vaults));
    }
    services
}
