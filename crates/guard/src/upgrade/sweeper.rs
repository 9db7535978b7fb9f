//! Broadcasts the stored sweeps once their commit is final.

use anyhow::ensure;
use tokio::task::block_in_place;
use tovana_broadcaster::{Broadcast, Class};
use tovana_keys::ToBitcoin;
use tovana_ledger::Queries;
use tovana_protocol::BaseHeight;
use tovana_upgrade::SignedSweep;

use super::DECISIONS;
use super::inventory::read_view;
use crate::Guard;
use crate::health::Duty;

/// A sweep whose old vault has no final spend.
struct PendingSweep {
    sweep: SignedSweep,
    /// When this process found the vault funded.
    funded_height: Option<BaseHeight>,
    is_submitted: bool,
}

/// Sweeps only up to the era in which the node has started, which it enters at the commit.
pub(super) async fn broadcast_sweeps(guard: Guard) -> anyhow::Result<()> {
    let sweeps = block_in_place(|| load_sweeps(&guard))?;
    let to_pending = |sweep| PendingSweep { sweep, funded_height: None, is_submitted: false };
    let mut pending: Vec<_> = sweeps.into_iter().map(to_pending).collect();
    while !pending.is_empty() {
        guard.base.wait_until_synced().await;
        let tip = guard.base.get_tip_height();
        let broadcasts = block_in_place(|| take_due_sweeps(&guard, &mut pending, tip))?;
        guard.broadcaster.submit(broadcasts).await;
        guard.health.report(Duty::Sweeps, check_delay(&guard, &pending, tip));
        guard.base.wait_for_tip(tip.next()).await;
    }
    Ok(())
}

/// A deposit that is funded several eras late needs a sweep of each. So the decision of an earlier
/// era is deleted only once none of its sweeps can confirm.
fn load_sweeps(guard: &Guard) -> anyhow::Result<Vec<SignedSweep>> {
    let Some(start) = guard.genesis.get_era_start() else { return Ok(Vec::new()) };
    // Unlike `list`, this fails if the record is lost, so the service tries again.
    let current = guard.store.get(DECISIONS, &start.commit_txid)?;
    let mut sweeps = current.map_or_else(Vec::new, |decision| decision.sweeps);
    for (txid, decision) in guard.store.list(DECISIONS)? {
        if txid == start.commit_txid || decision.start_height >= start.height {
            continue;
        }
        if read_view(guard, |view| decision.is_obsolete(view.find_spender)) {
            guard.store.remove(DECISIONS, &txid)?;
        } else {
            sweeps.extend(decision.sweeps);
        }
    }
    Ok(sweeps)
}

fn take_due_sweeps(
    guard: &Guard,
    pending: &mut Vec<PendingSweep>,
    tip: BaseHeight,
) -> anyhow::Result<Vec<Broadcast>> {
    read_view(guard, |view| {
        pending.retain(|it| (view.find_spender)(it.sweep.first_old_vault).is_none())
    });
    let (parameters, committee) =
        (&guard.genesis.parameters, guard.settlement.get_view().ledger.get_committee());
    // A watcher never waits. Operators follow one by one, so that they do not outbid each other.
    let index = committee.get_operators().iter().position(|it| *it == guard.keys.get_address());
    let delay_blocks =
        index.map_or(0, |it| parameters.select_timeout + it as u32 * parameters.confirmations);
    let mut broadcasts = Vec::new();
    for PendingSweep { sweep, funded_height, is_submitted } in pending {
        if !*is_submitted
            && guard
                .base
                .get_confirmation(&sweep.first_old_vault.txid.to_bitcoin())?
                .is_some_and(|it| it.is_final)
            && tip.count_blocks_since(*funded_height.get_or_insert(tip)) >= delay_blocks
        {
            let transaction = sweep.to_transaction()?;
            let anchor_vout = transaction.output.len() as u32 - 2;
            let broadcast =
                Broadcast::new(Class::Reject, transaction).with_open_anchor(anchor_vout);
            broadcasts.push(broadcast.with_deadline(tip.add_blocks(parameters.challenge_window)));
            *is_submitted = true;
        }
    }
    Ok(broadcasts)
}

fn check_delay(guard: &Guard, pending: &[PendingSweep], tip: BaseHeight) -> anyhow::Result<()> {
    let window_blocks = guard.genesis.parameters.challenge_window;
    let heights = pending.iter().filter_map(|it| it.funded_height);
    let count = heights.filter(|height| tip.count_blocks_since(*height) > window_blocks).count();
    ensure!(
        count == 0,
        "{count} sweeps are overdue; send coins for the base fees to the node's payout address"
    );
    Ok(())
}
