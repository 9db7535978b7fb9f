//! Exchanges the node's side balance for vaults.

use anyhow::ensure;
use tokio::task::block_in_place;
use tovana_broadcaster::{Class, Post};
use tovana_protocol::base::Tag;
use tovana_protocol::{Action, Amount, MAX_REDEEM_VAULTS, VaultIndex, encode};

use super::Criteria;
use super::own_transfers::{read_settled_nonce, sum_unsettled_debits};
use super::redeemer::Redeemer;
use crate::health::Duty;
use crate::{Guard, NodeKind};

/// Redeems on the base ledger whatever the settled ledger leaves unredeemed.
pub(super) async fn redeem_vaults(guard: Guard) -> anyhow::Result<()> {
    let grace_blocks = match guard.kind {
        NodeKind::Operator => 4 * guard.genesis.parameters.fronting_timeout,
        NodeKind::Watcher => 0,
    };
    let mut redeemer = Redeemer::new(guard.keys.get_address(), grace_blocks);
    loop {
        // While settlement catches up, its nonces and vaults are long gone.
        guard.base.wait_until_synced().await;
        let view = guard.settlement.wait_for_height(guard.base.get_finalized_height()).await;
        let next_height = view.height.next();
        let nonce = read_settled_nonce(&view.ledger, &guard.keys.get_address());
        redeemer
            .set_reserved_amount(block_in_place(|| sum_unsettled_debits(&guard.database, nonce))?);
        let operations = block_in_place(|| {
            redeemer.set_drain_plan(guard.get_drain_plan());
            let post =
                redeemer.process_ledger(&view.ledger, view.progress, &build_criteria(&guard))?;
            Some(post.sign(&guard.network_id, &guard.keys.identity).iter().map(encode).collect())
        });
        drop(view);
        if let Some(operations) = operations {
            // The deadline puts it ahead of a backlog of Repays.
            let deadline = next_height.add_blocks(guard.genesis.parameters.availability_window);
            let post = Post::from_tag(Class::Exit, &Tag::Operations(operations));
            let mut post = guard.broadcaster.post(post.with_deadline(deadline));
            let confirmation = guard.wait_for_post(Duty::Redeem, post.wait_for_finality()).await?;
            redeemer.record_post(confirmation.position.height);
        }
        guard.health.report(Duty::Redeem, anyhow::Ok(()));
        guard.settlement.wait_for_height(next_height).await;
    }
}

/// Returns the Redeem of the vaults that the replica offers, for the operators to order.
pub fn accept_redeem_offer(
    guard: &Guard,
    vault_indexes: Vec<VaultIndex>,
) -> anyhow::Result<Action> {
    // A quorum could collect such signatures on a fork, and use up the nonce of each posted Redeem.
    ensure!(guard.kind == NodeKind::Operator, "a watcher redeems only from its settled ledger");
    let count = vault_indexes.len();
    ensure!(count <= MAX_REDEEM_VAULTS, "{count} vault_indexes exceed {MAX_REDEEM_VAULTS}");
    for index in &vault_indexes {
        ensure!(has_repay(guard, *index), "vault {index} has no presigned Repay on this node");
    }
    Ok(Action::Redeem { vault_indexes })
}

pub(crate) fn build_criteria(guard: &Guard) -> Criteria<'_> {
    Criteria {
        parameters: &guard.genesis.parameters,
        base_fee: Amount(guard.broadcaster.get_status().fee_rate),
        has_repay: Box::new(|index| has_repay(guard, index)),
    }
}

pub fn has_repay(guard: &Guard, index: VaultIndex) -> bool {
    index >= guard.genesis.get_first_vault_index()
        && matches!(guard.graphs.get_repay_signature(&guard.keys.get_address(), index), Ok(Some(_)))
}
