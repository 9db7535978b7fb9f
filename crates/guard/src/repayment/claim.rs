//! Claims each vault that the settled ledger has assigned to this node, unless it is released.
//!
//! Only the settled ledger counts: a Claim against any other is false, and forfeits the stake.
//! The broadcaster gets the Claim and its Repay together, and holds the Repay until its timelock ends.

use std::collections::{HashSet, VecDeque};

use anyhow::ensure;
use tokio::task::block_in_place;
use tovana_ledger::{MemberRecord, Queries};
use tovana_protocol::{Address, BaseHeight, Member, Vault, VaultIndex};

use super::AssignedVaults;
use super::batch::ClaimBatch;
use super::cancellation::build_cancellation;
use super::release::Releaser;
use super::sharing::{SharedRepay, share_repays};
use crate::Guard;
use crate::dispute::ChainView;
use crate::health::Duty;

pub(super) async fn collect_vaults(
    guard: Guard,
    mut releaser: Option<Releaser>,
) -> anyhow::Result<()> {
    let (mut views, address) = (guard.settlement.watch_view(), guard.keys.get_address());
    // A restart repeats the submissions, which are idempotent.
    let (mut assigned, mut unclaimed) = (AssignedVaults::new(address), Vec::<Vault>::new());
    let terms = guard.genesis.get_claim_terms();
    let max_delay_blocks = terms.timeout + guard.genesis.parameters.availability_window;
    let mut due_heights = VecDeque::new();
    // A replay passes assignments that have ended, and may reveal that the rules have changed.
    guard.base.wait_until_synced().await;
    guard.settlement.wait_for_height(guard.base.get_finalized_height()).await;
    loop {
        guard.base.wait_until_synced().await;
        let view = views.borrow_and_update().clone();
        if guard.find_new_era().is_some() {
            // The node restarts in that era.
            drop(view);
            return std::future::pending().await;
        }
        let Some(MemberRecord { member, .. }) = view.ledger.get_member(&address) else {
            drop(view);
            views.changed().await?;
            continue;
        };
        block_in_place(|| {
            unclaimed.retain(|vault| view.ledger.is_owed_vault(address, vault.index));
            let mut settled_vaults = assigned.update(&view.ledger, view.progress);
            let mut expired_vaults = assigned.update_expired(&view.ledger, view.progress, &member);
            // The sweep of an earlier era's vault returns its amount.
            for vaults in [&mut settled_vaults, &mut expired_vaults] {
                vaults.retain(|vault| vault.index >= guard.genesis.get_first_vault_index());
            }
            expired_vaults.retain(|vault| !unclaimed.contains(vault));
            unclaimed.extend(expired_vaults);
            unclaimed.extend(match &mut releaser {
                Some(releaser) => releaser.plan_step(&view, &member, settled_vaults)?,
                None => settled_vaults,
            });
            anyhow::Ok(())
        })?;
        if !unclaimed.is_empty() {
            let repays = submit_claims(&guard, &member, &unclaimed).await?;
            let claimed: HashSet<_> = repays.iter().map(|repay| repay.vault_index).collect();
            unclaimed.retain(|vault| !claimed.contains(&vault.index));
            let due_height = guard.base.get_tip_height().add_blocks(max_delay_blocks);
            due_heights.extend(repays.iter().map(|repay| (repay.vault_index, due_height)));
            if !repays.is_empty() {
                tracing::info!(count = repays.len(), "claiming vaults");
                tokio::spawn(share_repays(guard.clone(), repays));
            }
        }
        let result = check_all_claimed(&unclaimed)
            .and(check_delay(&mut due_heights, &view.ledger, address))
            .and(
                releaser
                    .iter_mut()
                    .try_for_each(|it| check_delay(&mut it.due_heights, &view.ledger, address)),
            );
        guard.health.report(Duty::Repayment, result);
        if terms.is_padded {
            let overdue = due_heights.iter().take_while(|(_, height)| *height < view.height);
            cancel_broken_claims(&guard, &member, overdue.map(|(index, _)| *index).collect())
                .await?;
        }
        if let Some(releaser) = &mut releaser
            && releaser.run_session(&view, &member).await?
        {
            continue;
        }
        drop(view);
        views.changed().await?;
    }
}

/// `due_heights` has the claimed vaults, oldest first. The repaid ones are removed from its front.
fn check_delay(
    due_heights: &mut VecDeque<(VaultIndex, BaseHeight)>,
    ledger: &impl Queries,
    claimant: Address,
) -> anyhow::Result<()> {
    while due_heights.pop_front_if(|(index, _)| !ledger.is_owed_vault(claimant, *index)).is_some() {
    }
    let Some((index, due_height)) = due_heights.front() else { return Ok(()) };
    ensure!(
        ledger.get_imported_height() <= *due_height,
        "vault {index} was to be repaid by height {due_height}; \
         send coins for the base fees to the node's payout address"
    );
    Ok(())
}

async fn cancel_broken_claims(
    guard: &Guard,
    member: &Member,
    indexes: Vec<VaultIndex>,
) -> anyhow::Result<()> {
    if indexes.is_empty() {
        return Ok(());
    }
    let (chain, tree) = (ChainView::new(guard), member.get_claim_tree());
    let build = |index| build_cancellation(&chain, (&tree, guard.keys.claim), index).transpose();
    let cancellations: Result<_, _> =
        block_in_place(|| indexes.into_iter().filter_map(build).collect());
    guard.broadcaster.submit(cancellations?).await;
    Ok(())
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

#[cfg(test)]
mod tests {
    use tovana_ledger::testkit::{Actor, TestNetwork};
    use tovana_protocol::{Action, Amount, Era};

    use super::*;

    #[test]
    fn overdue_repay_is_reported_until_it_is_imported() {
        let (mut network, claimant) = (TestNetwork::start(Era::One), Actor::Watcher(0));
        let vault = network.deposit(claimant, Amount(1));
        network
            .execute_action(claimant, Action::Redeem { vault_indexes: vec![vault.index] })
            .unwrap();
        let mut due_heights = VecDeque::from([(vault.index, network.get_height())]);
        let mut is_overdue = |network: &TestNetwork| {
            check_delay(&mut due_heights, &network.state, claimant.get_address()).is_err()
        };
        assert!(!is_overdue(&network));
        network.settle_log();
        network.mine_block(vec![network.build_claim(claimant, vault.index)]);
        assert!(is_overdue(&network));
        network.mine_block(vec![network.build_repay(claimant, &vault)]);
        assert!(!is_overdue(&network));
    }
}
