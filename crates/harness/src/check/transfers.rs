//! P2: acknowledged operations survive, in one total order.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use tovana_client::api::ErrorCode;
use tovana_protocol::{Address, OperationId};

use super::{Evidence, Report};
use crate::history::{Acknowledgement, Outcome, TransferRecord};

/// A connected watcher holds every block but the last few.
const MAX_STRANDED_AGE_US: u64 = 10_000_000;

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
    if let Some(ledger) = &evidence.ledger {
        if !ledger.stranded_operations.is_empty() {
            report.add_measurement("stranded_operation_count", ledger.stranded_operations.len());
            check_stranded_age(evidence, &ledger.stranded_operations, report);
        }
        check_used_nonces(evidence, &ledger.unacknowledged_operations, report);
        for Acknowledged { id, .. } in &operations {
            report.require(
                !ledger.unproven_operations.contains(id),
                format_args!("P2: acknowledged operation {id} is not at its position under the newest state root"),
            );
        }
    }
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
        let Acknowledgement { height, log_root, segment_index, operation_index } = *acknowledgement;
        let position = (segment_index, operation_index);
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
        .map(|operation| {
            let Acknowledgement { segment_index, operation_index, .. } = operation.acknowledgement;
            ((segment_index, operation_index), operation)
        })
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
            let position = (acknowledgement.segment_index, acknowledgement.operation_index);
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
fn check_used_nonces(evidence: &Evidence, executed: &BTreeSet<OperationId>, report: &mut Report) {
    for TransferRecord { id, outcome, .. } in &evidence.transfers {
        if matches!(outcome, Outcome::Refused(error) if error.code == ErrorCode::NonceUsed) {
            report.require(
                !executed.contains(id),
                format_args!("transfer {id} executed, although it was refused with nonce_used"),
            );
        }
    }
}

/// The boundary of P2 excuses only the receipts from just before the operators stopped.
fn check_stranded_age(evidence: &Evidence, stranded: &BTreeSet<OperationId>, report: &mut Report) {
    let acknowledged = evidence
        .transfers
        .iter()
        .filter(|transfer| matches!(transfer.outcome, Outcome::Acknowledged(_)));
    let last_receipt_us =
        acknowledged.clone().map(|transfer| transfer.completed_us).max().unwrap_or(0);
    for transfer in acknowledged.filter(|transfer| stranded.contains(&transfer.id)) {
        let age_us = last_receipt_us - transfer.completed_us;
        report.require(
            age_us <= MAX_STRANDED_AGE_US,
            format_args!(
                "P2: transfer {} is lost, although its receipt came {age_us} µs before the last",
                transfer.id
            ),
        );
    }
}
