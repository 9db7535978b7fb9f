//! Submits connector proofs to the operators.
//!
//! A watcher proves whatever nobody fronts in time. An operator proves only what is about to expire:
//! a Payout cannot be recalled, and one that confirmed after the refund would earn no credit.

use futures::future::join_all;
use tokio::task::block_in_place;
use tovana_chain::StoreError;
use tovana_guard::payout::{
    ConnectorCheck, MAX_PROOFS_PER_BLOCK, WithdrawalTracker, build_proof, get_last_payable_height,
};
use tovana_ledger::Queries;
use tovana_protocol::{BaseHeight, Operation};

use crate::NodeKind;
use crate::replica_process::ReplicaContext;

pub(crate) async fn prove_connectors(context: ReplicaContext) -> anyhow::Result<()> {
    let mut tracker = WithdrawalTracker::default();
    loop {
        context.replica.wait_until_synced().await;
        let tip = context.base.get_tip_height();
        let proofs = block_in_place(|| collect_proofs(&context, &mut tracker, tip))?;
        // A proof that is refused or lost is built again at its withdrawal's next visit.
        join_all(proofs.into_iter().map(|proof| context.replica.submit(proof))).await;
        context.base.wait_for_tip(tip.next()).await;
    }
}

fn collect_proofs(
    context: &ReplicaContext,
    tracker: &mut WithdrawalTracker<ConnectorCheck>,
    tip: BaseHeight,
) -> Result<Vec<Operation>, StoreError> {
    let ledger = &context.replica.get_view().state;
    let config = ledger.get_config();
    let (parameters, era) = (&config.parameters, config.rules.get_era());
    let timeout_height = tip.add_blocks(parameters.fronting_timeout);
    // A user chooses the deadline, so an operator also visits earlier, to forget what was paid.
    let latest_height = match context.kind {
        NodeKind::Watcher => timeout_height,
        NodeKind::Operator => tip.add_blocks(parameters.challenge_window),
    };
    tracker.add_new_withdrawals(ledger, |pending| {
        get_last_payable_height(pending, parameters, era).next().min(latest_height)
    });
    let (imported_height, mut proofs) = (ledger.get_imported_height(), Vec::new());
    while proofs.len() < MAX_PROOFS_PER_BLOCK
        && let Some((pending, check)) = tracker.visit_next(ledger, tip)
    {
        let expiring_height = get_last_payable_height(&pending, parameters, era).next();
        if context.kind == NodeKind::Operator && tip < expiring_height {
            tracker.schedule_visit(pending.id, expiring_height.min(latest_height));
            continue;
        }
        let connector = check.read_state(&context.base, &pending.withdrawal)?;
        if let Some(proof) = build_proof(&pending, era, connector, imported_height, imported_height)
        {
            tracker.schedule_visit(pending.id, timeout_height);
            proofs.push(proof);
        }
    }
    Ok(proofs)
}
