//! No honest operator signs two conflicting votes in one view.

use std::collections::BTreeSet;

use tovana_protocol::{Equivocation, NetworkId};

use super::{AuditedRun, Report};

pub(super) fn check_votes(&AuditedRun { network, ledger, .. }: &AuditedRun, report: &mut Report) {
    let network_id = network.genesis.compute_network_id();
    let conflicts: BTreeSet<_> = ledger
        .equivocations
        .iter()
        .filter(|evidence| verify_equivocation(&network_id, evidence))
        .map(|it| (it.operator, it.epoch, it.view))
        .collect();
    report.add_measurement("conflicting_vote_count", conflicts.len());
    for (operator, epoch, view) in conflicts {
        report.require(
            ledger.faulty_members.contains(&operator),
            format_args!("honest operator {operator} voted twice in view {view} of epoch {epoch}"),
        );
    }
}

pub(super) fn verify_equivocation(network_id: &NetworkId, evidence: &Equivocation) -> bool {
    let &Equivocation { operator, epoch, view, ref votes } = evidence;
    votes[0].0.conflicts_with(&votes[1].0)
        && votes.iter().all(|(vote, signature)| {
            operator.verify_signature(&vote.build_message(network_id, epoch, view), signature)
        })
}
