//! Claims each vault that the settled ledger has assigned to this node.
//!
//! Only the settled ledger counts: a Claim against any other is false, and forfeits the stake.
//! The broadcaster gets the Claim and its Repay together, and holds the Repay until `claim_timeout`.

use std::collections::HashSet;

use tovana_ledger::Queries;
use tovana_protocol::{Member, Vault};

use super::batch::ClaimBatch;
use super::sharing::{SharedRepay, share_repays};
use crate::Guard;

pub(super) async fn claim_vaults(guard: Guard) -> anyhow::Result<()> {
    let (mut views, address) = (guard.settlement.watch_view(), guard.keys.get_address());
    // A restart repeats the submissions, which are idempotent.
    let mut submitted = HashSet::new();
    let mut complete_amounts = None;
    loop {
        let (ledger, progress) = {
            let view = views.borrow_and_update();
            (view.ledger.clone(), view.progress)
        };
        // Assignments change only with these, and listing them reads those of every claimant.
        let totals = ledger.get_totals();
        let amounts = Some((
            totals.vaults,
            totals.assigned_vaults,
            ledger.get_account(&address),
            progress.segment_count,
        ));
        if let Some(record) = ledger.get_member(&address).filter(|_| amounts != complete_amounts) {
            let mut vaults: Vec<_> = ledger
                .list_assignments(&address)
                .filter(|assigned| assigned.status.is_claimable(&progress))
                .map(|assigned| assigned.vault)
                .collect();
            submitted = vaults
                .iter()
                .map(|vault| vault.index)
                .filter(|index| submitted.contains(index))
                .collect();
            vaults.retain(|vault| !submitted.contains(&vault.index));

            let repays = submit_claims(&guard, &record.member, &vaults).await?;
            complete_amounts = amounts.filter(|_| repays.len() == vaults.len());
            submitted.extend(repays.iter().map(|repay| repay.vault_index));
            if !repays.is_empty() {
                tracing::info!(count = repays.len(), "claiming vaults");
                tokio::spawn(share_repays(guard.clone(), repays));
            }
        }
        drop(ledger);
        views.changed().await?;
    }
}

/// Returns the Repay of each vault that it claimed. The others wait for their graphs.
async fn submit_claims(
    guard: &Guard,
    member: &Member,
    vaults: &[Vault],
) -> anyhow::Result<Vec<SharedRepay>> {
    let (mut batch, mut repays) = (ClaimBatch::new(guard, member), Vec::new());
    for vault in vaults {
        repays.extend(batch.add_claim(vault)?.map(|repay| SharedRepay::new(vault.index, &repay)));
    }
    guard.broadcaster.submit(batch.into_broadcasts()).await;
    Ok(repays)
}
