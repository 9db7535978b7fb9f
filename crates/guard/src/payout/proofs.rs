//! Connector proofs, for the withdrawals that stay unpaid.
//!
//! A proof of the connector's creation stops the withdrawal from expiring and starts its premium.
//! A proof of a spend that preceded the withdrawal refunds it.
//!
//! A watcher proves whatever nobody fronts in time. An operator proves only what is about to expire:
//! a Payout cannot be recalled, and one that confirmed after the refund would earn no credit.

use std::collections::HashMap;

use futures::future::join_all;
use tokio::task::JoinSet;
use tovana_chain::{StoreError, ToBitcoin};
use tovana_ledger::{PendingWithdrawal, Queries, WithdrawalId};
use tovana_protocol::base::TransactionPosition;
use tovana_protocol::{BaseHeight, MAX_SEGMENT_OPERATIONS, Operation, Parameters, Withdrawal};

use crate::{Guard, NodeKind};

/// Whether the withdrawal could be refunded before a Payout that is sent now confirms. The payer
/// would then lose the payment. `challenge_window` is how long a node may be away.
pub(super) fn may_expire(
    pending: &PendingWithdrawal,
    parameters: &Parameters,
    tip: BaseHeight,
) -> bool {
    let remaining_blocks = pending.withdrawal.connector_deadline.count_blocks_since(tip);
    pending.verified_height.is_none() && remaining_blocks < parameters.challenge_window
}

/// Whether the connector is as stated and is signed into the payment; `None` while unconfirmed.
pub(super) fn check_connector(
    guard: &Guard,
    withdrawal: &Withdrawal,
) -> Result<Option<bool>, StoreError> {
    let output = guard.base.get_output(&withdrawal.connector.outpoint.to_bitcoin())?;
    Ok(output.map(|output| {
        output == withdrawal.connector.to_output().to_bitcoin()
            && withdrawal.verify_connector_signature()
    }))
}

pub(super) async fn prove_connectors(guard: Guard) -> anyhow::Result<()> {
    let parameters = &guard.genesis.parameters;
    // The tip at which each pending withdrawal is looked at next.
    let mut due_heights = HashMap::new();
    let mut submissions = JoinSet::new();
    loop {
        let (tip, ledger) = (guard.base.get_tip_height(), guard.get_latest_ledger());
        let previous = std::mem::take(&mut due_heights);
        let mut operations = Vec::new();
        for pending in ledger.list_pending_withdrawals() {
            let delay = match (may_expire(&pending, parameters, tip), guard.kind) {
                (true, _) => 0,
                (false, NodeKind::Watcher) => parameters.fronting_timeout,
                (false, NodeKind::Operator) => continue,
            };
            let mut due_height =
                previous.get(&pending.id).copied().unwrap_or(tip.add_blocks(delay));
            if due_height <= tip && operations.len() < MAX_SEGMENT_OPERATIONS {
                due_height = tip.add_blocks(parameters.confirmations);
                if let Some(position) = find_proof(&guard, &pending, ledger.get_imported_height())?
                {
                    due_height = tip.add_blocks(match guard.kind {
                        NodeKind::Operator => parameters.fronting_timeout,
                        // By then, a proof has executed on either route.
                        NodeKind::Watcher => {
                            parameters.inclusion_timeout + parameters.challenge_window
                        }
                    });
                    let (sender, nonce) = (pending.id.sender, pending.id.nonce);
                    operations.push(Operation::ProveConnector { sender, nonce, position });
                }
            }
            due_heights.insert(pending.id, due_height);
        }
        if !operations.is_empty() {
            submissions.spawn(submit_proofs(guard.clone(), operations));
        }
        while let Some(result) = submissions.try_join_next() {
            result??;
        }
        drop(ledger);
        guard.base.wait_for_tip(tip.next()).await;
    }
}

/// Returns the imported transaction that would change the withdrawal's state, if there is one.
fn find_proof(
    guard: &Guard,
    pending: &PendingWithdrawal,
    imported_height: BaseHeight,
) -> Result<Option<TransactionPosition>, StoreError> {
    let outpoint = pending.withdrawal.connector.outpoint.to_bitcoin();
    let confirmation = match guard.base.get_spend(&outpoint)? {
        // A later spend needs no proof, because its import resolves the withdrawal.
        Some(spend) => Some(spend),
        None if pending.verified_height.is_none()
            && check_connector(guard, &pending.withdrawal)? == Some(true) =>
        {
            guard.base.get_confirmation(&outpoint.txid)?
        }
        None => None,
    };
    Ok(confirmation
        .map(|found| found.position)
        .filter(|position| position.height <= imported_height))
}

/// Tries the operators first. A watcher posts on the base ledger whatever they leave unexecuted.
async fn submit_proofs(guard: Guard, mut operations: Vec<Operation>) -> anyhow::Result<()> {
    let executions = operations.iter().map(|operation| guard.side_chain.execute(operation.clone()));
    tokio::select! {
        _ = join_all(executions) => {}
        () = guard.wait_for_side_route_timeout() => {}
    }
    // Copies from every operator would use up the ledger's limit of proofs at one height.
    if guard.kind == NodeKind::Operator {
        return Ok(());
    }
    let ledger = guard.get_latest_ledger();
    operations.retain(|operation| {
        let Operation::ProveConnector { sender, nonce, .. } = *operation else { return false };
        let pending = ledger.get_pending_withdrawal(&WithdrawalId { sender, nonce });
        pending.is_some_and(|pending| pending.verified_height.is_none())
    });
    guard.post_operations(&operations).await.map(drop)
}
