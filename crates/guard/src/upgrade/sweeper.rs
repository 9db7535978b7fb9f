//! Broadcasts the stored sweeps once their commit is final.

use std::time::Duration;

use anyhow::ensure;
use tokio::sync::watch;
use tokio::task::block_in_place;
use tovana_broadcaster::{Broadcast, Class};
use tovana_keys::ToBitcoin;
use tovana_protocol::BaseHeight;
use tovana_upgrade::SignedSweep;

use super::DECISIONS;
use super::inventory::read_view;
use super::recovery::{count_missing_sweeps, fetch_sweeps, list_recovered_sweeps};
use crate::Guard;
use crate::completeness::DataKind;
use crate::health::Duty;

const RECOVERY_RETRY_DELAY: Duration = Duration::from_secs(2);

/// A sweep whose old vault has no final spend.
struct PendingSweep {
    sweep: SignedSweep,
    /// When this process found the vault funded.
    funded_height: Option<BaseHeight>,
    is_submitted: bool,
}

/// Sweeps only up to the era in which the node has started, which it enters at the commit.
pub(super) async fn broadcast_sweeps(guard: Guard) -> anyhow::Result<()> {
    guard.base.wait_until_synced().await;
    let missing_count = watch::Sender::new(block_in_place(|| count_missing_sweeps(&guard))?);
    // The sweeps that it has do not wait for those that it lacks.
    tokio::try_join!(recover_sweeps(&guard, &missing_count), submit_sweeps(&guard, &missing_count))
        .map(drop)
}

async fn recover_sweeps(guard: &Guard, missing_count: &watch::Sender<usize>) -> anyhow::Result<()> {
    let count_missing = || block_in_place(|| count_missing_sweeps(guard));
    while *missing_count.borrow() > 0 {
        fetch_sweeps(guard, || count_missing().map(|count| _ = missing_count.send_replace(count)))
            .await?;
        // A mirror may have returned, or a connector may have been spent.
        let count = count_missing()?;
        missing_count.send_if_modified(|it| std::mem::replace(it, count) != count);
        tokio::time::sleep(RECOVERY_RETRY_DELAY).await;
    }
    // A restored node may have started in an earlier era, whose sweeps are not the ones that count.
    guard.upgrader.has_replayed.subscribe().wait_for(|has_replayed| *has_replayed).await?;
    guard.completeness.mark_complete(DataKind::Sweeps);
    Ok(())
}

async fn submit_sweeps(guard: &Guard, missing_count: &watch::Sender<usize>) -> anyhow::Result<()> {
    let mut missing_counts = missing_count.subscribe();
    loop {
        let missing_count = *missing_counts.borrow_and_update();
        let sweeps = block_in_place(|| load_sweeps(guard))?;
        let to_pending = |sweep| PendingSweep { sweep, funded_height: None, is_submitted: false };
        let mut pending: Vec<_> = sweeps.into_iter().map(to_pending).collect();
        loop {
            guard.base.wait_until_synced().await;
            let tip = guard.base.get_tip_height();
            let broadcasts = block_in_place(|| take_due_sweeps(guard, &mut pending, tip))?;
            guard.broadcaster.submit(broadcasts).await;
            let result = check_complete(missing_count).and(check_delay(guard, &pending, tip));
            guard.health.report(Duty::Sweeps, result);
            if pending.is_empty() && missing_count == 0 {
                return Ok(());
            }
            tokio::select! {
                () = guard.base.wait_for_tip(tip.next()) => {}
                _ = missing_counts.changed() => break,
            }
        }
    }
}

fn check_complete(missing_count: usize) -> anyhow::Result<()> {
    ensure!(
        missing_count == 0,
        "this node lacks {missing_count} sweeps of the last upgrade; restore mirror_dir, or bring \
         back a member that signed it"
    );
    Ok(())
}

/// A deposit that is funded several eras late needs a sweep of each. So the decision of an earlier
/// era is deleted only once none of its sweeps can confirm.
fn load_sweeps(guard: &Guard) -> anyhow::Result<Vec<SignedSweep>> {
    let Some(start) = guard.genesis.get_era_start() else { return Ok(Vec::new()) };
    let mut sweeps = list_recovered_sweeps(guard)?;
    for (txid, decision) in guard.store.list(DECISIONS)? {
        if txid != start.commit_txid && decision.start_height >= start.height {
            continue;
        }
        if txid != start.commit_txid
            && read_view(guard, |view| decision.is_obsolete(view.find_spender))
        {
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
    let parameters = &guard.genesis.parameters;
    // A watcher never waits. Operators follow one by one, so that they do not outbid each other.
    let index = guard.find_committee_index();
    let delay_blocks =
        index.map_or(0, |it| parameters.select_timeout + it * parameters.confirmations);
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
            let value = transaction.output.iter().map(|it| it.value.to_sat()).sum::<u64>().max(1);
            let broadcast = Broadcast::new(Class::Reject, transaction)
                .with_open_anchor(anchor_vout)
                .with_value(value);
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
