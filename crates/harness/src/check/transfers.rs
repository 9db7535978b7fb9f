//! P2: acknowledged operations survive, in one total order.

use std::collections::{BTreeMap, HashMap, HashSet};

use rayon::prelude::*;
use tovana_client::api::ErrorCode;
use tovana_protocol::{Address, OperationId};

use super::balances::FinalState;
use super::log::VerifiedLog;
use super::{AuditedRun, Evidence, Report};
use crate::history::{Acknowledgement, Outcome, TransferRecord};

struct Acknowledged {
    id: OperationId,
    sender: Address,
    nonce: u64,
    acknowledgement: Acknowledgement,
}

pub(super) fn check_order(evidence: &Evidence, report: &mut Report) {
    let operations = list_acknowledged(evidence);
    check_forks(&operations, report);
    check_nonce_order(&operations, report);
    check_real_time_order(evidence, report);
}

/// Returns the ids of the recorded operations that took effect, with or without a receipt.
pub(super) fn check_inclusion(
    run: &AuditedRun,
    log: &VerifiedLog,
    state: &FinalState,
    report: &mut Report,
) -> HashSet<OperationId> {
    let mut executed = find_unacknowledged_executions(run.evidence, log, state);
    check_used_nonces(run.evidence, &executed, report);
    let mut reordered_count = 0;
    for Acknowledged { id, acknowledgement, .. } in list_acknowledged(run.evidence) {
        let position @ (segment_index, _) = acknowledgement.get_position();
        let is_logged = log.get_operation_id(position) == Some(id)
            && log.prefixes.find_segment_count(&acknowledgement.log_root) > Some(segment_index);
        reordered_count += usize::from(
            !is_logged
                || segment_index >= state.segment_count
                || state.displaced_segments.contains(&segment_index),
        );
        let fault = if !is_logged {
            "is not at its position in the certified log".into()
        } else if segment_index >= state.segment_count {
            "is not in the settled log".into()
        } else if let Some(code) = state.failures.get(&position) {
            format!("fails with {code}")
        } else if run.ledger.unproven_operations.contains(&id) {
            "is not at its position under a node's newest state root".into()
        } else {
            executed.insert(id);
            continue;
        };
        report.add_violation(format!("P2: acknowledged operation {id} {fault}"));
    }
    report.reordered_receipt_count = Some(reordered_count);
    executed
}

fn find_unacknowledged_executions(
    evidence: &Evidence,
    log: &VerifiedLog,
    state: &FinalState,
) -> HashSet<OperationId> {
    let unacknowledged: HashSet<_> = (evidence.transfers.iter())
        .filter(|transfer| !matches!(transfer.outcome, Outcome::Acknowledged(_)))
        .map(|transfer| transfer.id)
        .collect();
    let segments = log.operation_ids.par_iter().take(state.segment_count as usize).enumerate();
    let successful = segments.flat_map_iter(|(segment_index, ids)| {
        let has_succeeded =
            move |index| !state.failures.contains_key(&(segment_index as u64, index));
        (0..)
            .zip(ids)
            .filter(move |(index, _)| has_succeeded(*index))
            .map(|(_, id)| OperationId(id.0))
    });
    successful.filter(|id| unacknowledged.contains(id)).collect()
}

fn list_acknowledged(evidence: &Evidence) -> Vec<Acknowledged> {
    let transfers = evidence.transfers.iter().filter_map(|transfer| {
        let Outcome::Acknowledged(acknowledgement) = transfer.outcome else { return None };
        Some(Acknowledged {
            id: transfer.id,
            sender: transfer.sender,
            nonce: transfer.nonce,
            acknowledgement,
        })
    });
    let withdrawals = evidence.withdrawals.iter().filter_map(|record| {
        let (request, acknowledgement) = (record.request.as_ref()?, record.acknowledgement?);
        Some(Acknowledged {
            id: request.id,
            sender: record.sender,
            nonce: request.nonce,
            acknowledgement,
        })
    });
    transfers.chain(withdrawals).collect()
}

/// No height has two logs, no position two operations, and no operation two positions.
fn check_forks(operations: &[Acknowledged], report: &mut Report) {
    let (mut log_roots, mut ids, mut positions) = (HashMap::new(), HashMap::new(), HashMap::new());
    for Acknowledged { id, acknowledgement, .. } in operations {
        let Acknowledgement { height, log_root, .. } = *acknowledgement;
        let position = acknowledgement.get_position();
        let first_root = *log_roots.entry(height).or_insert(log_root);
        report.require(
            first_root == log_root,
            format_args!("P2: fork at side height {height}: {first_root} and {log_root}"),
        );
        let first_id = *ids.entry(position).or_insert(id);
        report.require(
            first_id == id,
            format_args!("P2: fork at position {position:?}: {first_id} and {id}"),
        );
        let first_position = *positions.entry(id).or_insert(position);
        report.require(
            first_position == position,
            format_args!("P2: operation {id} executed at {first_position:?} and at {position:?}"),
        );
    }
}

/// The total order agrees with each sender's nonces.
fn check_nonce_order(operations: &[Acknowledged], report: &mut Report) {
    let by_position: BTreeMap<_, _> = (operations.iter())
        .map(|operation| (operation.acknowledgement.get_position(), operation))
        .collect();
    let mut last_nonces = HashMap::new();
    for Acknowledged { id, sender, nonce, .. } in by_position.into_values() {
        if let Some(last_nonce) = last_nonces.insert(sender, nonce) {
            report.require(
                last_nonce < nonce,
                format_args!(
                    "P2: operation {id} of {sender} has nonce {nonce} after nonce {last_nonce}"
                ),
            );
        }
    }
}

/// A transfer that was scheduled after another's receipt comes after it in the total order.
fn check_real_time_order(evidence: &Evidence, report: &mut Report) {
    // Each transfer's time, whether that is its completion, and its position.
    let mut events = Vec::new();
    for transfer in &evidence.transfers {
        if let Outcome::Acknowledged(acknowledgement) = transfer.outcome {
            let position = acknowledgement.get_position();
            events.extend([
                (transfer.scheduled_us, false, position),
                (transfer.completed_us, true, position),
            ]);
        }
    }
    events.sort_unstable();
    let mut newest_completed = None;
    for (_, is_completion, position) in events {
        if is_completion {
            newest_completed = newest_completed.max(Some(position));
        } else if let Some(newest) = newest_completed.filter(|newest| position < *newest) {
            report.add_violation(format!(
                "P2: the transfer at {position:?} was sent after the receipt for {newest:?}"
            ));
        }
    }
}

/// After `nonce_used` a client may sign the payment again, so the refused one must never execute.
fn check_used_nonces(evidence: &Evidence, executed: &HashSet<OperationId>, report: &mut Report) {
    for TransferRecord { id, outcome, .. } in &evidence.transfers {
        if matches!(outcome, Outcome::Refused(error) if error.code == ErrorCode::NonceUsed) {
            report.require(
                !executed.contains(id),
                format_args!("transfer {id} executed, although it was refused with nonce_used"),
            );
        }
    }
}
