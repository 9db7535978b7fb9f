//! The services of an honest replica process.

use super::{ReplicaContext, ReplicaService, ledger_routes, stake_release};
use crate::fronting::{coverage, handover, proofs, samples, vaults, withdrawals};
use crate::{NodeKind, base_query, explorer};

type BuildService = fn(&'static str, &ReplicaContext) -> ReplicaService;

const SERVICES: &[(&str, BuildService)] = &[
    ("side-ledger", |name, context| {
        ReplicaService::from_routes(name, ledger_routes::build_routes(context))
    }),
    ("guard-status", |name, _| ReplicaService::from_task(name, ReplicaContext::follow_guard)),
    ("explorer", |name, _| ReplicaService::from_routes(name, explorer::build_routes())),
    ("base-query", |name, context| {
        ReplicaService::from_routes(name, base_query::build_routes(context))
    }),
    ("handover", |name, context| {
        ReplicaService::from_routes(name, handover::build_routes(context))
    }),
    ("connector-proofs", |name, _| ReplicaService::from_task(name, proofs::prove_connectors)),
    ("stake-release", |name, _| ReplicaService::from_task(name, stake_release::release_stake)),
];
const OPERATOR_SERVICES: &[(&str, BuildService)] = &[
    ("state-samples", |name, _| ReplicaService::from_task(name, samples::record_samples)),
    ("checkpoint-audit", |name, _| ReplicaService::from_task(name, coverage::audit_checkpoints)),
    ("withdrawal-offers", |name, _| {
        ReplicaService::from_task(name, withdrawals::offer_withdrawals)
    }),
    ("vault-offers", |name, _| ReplicaService::from_task(name, vaults::offer_vaults)),
];

pub(crate) fn list_service_names(kind: NodeKind) -> Vec<String> {
    let operator_services = OPERATOR_SERVICES.iter().filter(|_| kind == NodeKind::Operator);
    SERVICES.iter().chain(operator_services).map(|(name, _)| (*name).to_owned()).collect()
}

pub(super) fn build_services(context: &ReplicaContext, names: &[String]) -> Vec<ReplicaService> {
    (SERVICES.iter().chain(OPERATOR_SERVICES))
        .filter(|(name, _)| names.iter().any(|selected| selected == name))
        .map(|(name, build_service)| build_service(name, context))
        .collect()
}
