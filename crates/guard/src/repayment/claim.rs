//! Claims each vault that the settled ledger has assigned to this node.
//!
//! Only the settled ledger counts: a Claim against any other is false, and forfeits the stake.
//! The broadcaster gets the Claim and its Repay together, and holds the Repay until `claim_timeout`.

use std::collections::HashSet;

use anyhow::ensure;
use tokio::task::block_in_place;
use tovana_ledger::Queries;
use tovana_protocol::{Member, Vault};

use super::AssignedVaults;
use super::batch::ClaimBatch;
use super::sharing::{SharedRepay, share_repays};
use crate::Guard;
use crate::health::Duty;

pub(super) async fn claim_vaults(guard: Guard) -> anyhow::Result<()> {
    let (mut views, address) = (guard.settlement.watch_view(), guard.keys.get_address());
    // A restart repeats the submissions, which are idempotent.
    let (mut assigned, mut unclaimed) = (AssignedVaults::new(address), Vec::<Vault>::new());
    loop {
        let view = views.borrow_and_update().clone();
        block_in_place(|| {
            unclaimed.retain(|vault| {
                let record = view.ledger.get_vault(vault.index);
                record.is_some_and(|record| record.status.get_assignee() == Some(address))
            });
            unclaimed.extend(assigned.update(&view.ledger, view.progress));
        });
        if let Some(record) = view.ledger.get_member(&address).filter(|_| !unclaimed.is_empty()) {
            let repays = submit_claims(&guard, &record.member, &unclaimed).await?;
            let claimed: HashSet<_> = repays.iter().map(|repay| repay.vault_index).collect();
            unclaimed.retain(|vault| !claimed.contains(&vault.index));
            if !repays.is_empty() {
                tracing::info!(count = repays.len(), "claiming vaults");
                tokio::spawn(share_repays(guard.clone(), repays));
            }
        }
        drop(view);
        guard.health.report(Duty::Repayment, check_all_claimed(&unclaimed));
        views.changed().await?;
    }
}

fn check_all_claimed(unclaimed: &[Vault]) -> anyhow::Result<()> {
    ensure!(
        unclaimed.is_empty(),
        "{} assigned vaults have no presigned graph on this node; a peer or the mirror must supply it",
        unclaimed.len()
    );
    Ok(())
}

/// Returns the Repay of each vault that it claimed. The others wait for their graphs.
async fn submit_claims(
    guard: &Guard,
    member: &Member,
    vaults: &[Vault],
) -> anyhow::Result<Vec<SharedRepay>> {
    let (mut batch, mut repays) = (ClaimBatch::new(guard, member), Vec::new());
    block_in_place(|| {
        for vault in vaults {
            repays
                .extend(batch.add_claim(vault)?.map(|repay| SharedRepay::new(vault.index, &repay)));
        }
        anyhow::Ok(())
    })?;
    guard.broadcaster.submit(batch.into_broadcasts()).await;
    Ok(repays)
}
