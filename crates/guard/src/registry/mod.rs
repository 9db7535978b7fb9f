//! A watcher's duties in the registry of era 2.
//!
//! | Service | Duty |
//! |---|---|
//! | `registry` | Retires after its notice, and announces and passes over silent watchers |
//! | `attestation` | Attests to the checkpoints whose data it holds |

mod admission;
mod attestation;
mod plan;
mod statement;
#[cfg(test)]
mod tests;

use std::time::Duration;

use anyhow::{Context as _, bail, ensure};
use tokio::task::block_in_place;
use tovana_broadcaster::{Class, Post};
use tovana_chain::ToBitcoin;
use tovana_ledger::{Queries, Rules, schedule};
use tovana_protocol::registry::{Lease, RegistryTag, SettledCommittee};
use tovana_protocol::{Amount, BaseHeight, EraParameters};

use self::admission::wait_for_finalized_view;
pub use self::admission::{
    acquire_lease, approve_admission, enter_as_cosigning, retire_without_seat,
};
use self::plan::{LeaseStep, MembershipStep, Planner, find_missing_predecessor};
use crate::health::Duty;
use crate::lease::confirm_post;
use crate::settlement::SettledView;
use crate::{Guard, NodeKind, Service};

const RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) fn build_services(guard: &Guard) -> Vec<Service> {
    match (guard.kind, Rules::from_genesis(&guard.genesis).get_early_window()) {
        (NodeKind::Watcher, Some(early_window)) => vec![
            Service::from_task("registry", maintain_membership),
            Service::from_task("attestation", move |guard| {
                attestation::attest_checkpoints(guard, early_window)
            }),
        ],
        _ => Vec::new(),
    }
}

/// Fails until a watcher's entry is final and it holds every checkpoint that precedes the entry.
/// Without that data it could not guard a vault that it signed.
pub fn check_cosigning_allowed(guard: &Guard) -> anyhow::Result<()> {
    if guard.kind == NodeKind::Operator
        || !Rules::from_genesis(&guard.genesis).has_watcher_registry()
    {
        return Ok(());
    }
    let (view, data) = (guard.settlement.get_view(), &guard.settlement.data);
    let registry = schedule::get_registry(&view.records);
    let entry = (registry.get_entry(&guard.keys.get_address())).with_context(|| {
        format!("this watcher is not registered at base height {}", view.height)
    })?;
    match find_missing_predecessor(&view.records, entry, |it| data.is_stored(it)) {
        Some(checkpoint) => bail!("this watcher lacks the data of checkpoint {}", checkpoint.index),
        None => Ok(()),
    }
}

async fn fetch_last_lease(guard: &Guard) -> Option<Lease> {
    let (base, address) = (guard.base.get_client(), guard.keys.get_address());
    loop {
        match statement::fetch_last_lease(base, &guard.network_id, address).await {
            Ok(lease) => return lease,
            Err(error) => tracing::warn!(%error, "cannot read this watcher's last lease"),
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

/// Whether this watcher has renewed its lease since the state that its disk holds.
pub(crate) async fn is_disk_stale(guard: &Guard) -> bool {
    (fetch_last_lease(guard).await)
        .is_some_and(|lease| block_in_place(|| statement::precedes_lease(&guard.database, &lease)))
}

/// Returns this watcher's newest confirmed lease, or `None` if there is none or settlement catches
/// up first. A replay gets one base block to do so.
pub(crate) async fn recover_lease(guard: &Guard) -> Option<Lease> {
    guard.base.wait_until_synced().await;
    let fetch_lease = async {
        guard.base.wait_for_tip(guard.base.get_tip_height().next()).await;
        fetch_last_lease(guard).await
    };
    tokio::select! {
        _ = guard.settlement.wait_for_height(guard.base.get_finalized_height()) => None,
        lease = fetch_lease => lease,
    }
}

/// Returns the renewal to post at the current tip, if the watcher has a reason to. It names no older
/// committee than `last_lease`, which is the newest confirmed one.
pub(crate) fn build_renewal(guard: &Guard, last_lease: Option<Lease>) -> Option<(Post, Lease)> {
    let (view, head) = (guard.settlement.get_view(), guard.side_chain.get_head());
    let mut step = run_planner(guard, &view, |planner| planner.plan_lease(&head))?;
    // A current view decides alone, in case the registry has refused `last_lease`.
    let lag_blocks = guard.base.get_finalized_height().count_blocks_since(view.height);
    let unread_lease = last_lease.filter(|it| {
        it.height >= view.height && lag_blocks > guard.genesis.parameters.confirmations
    });
    if let Some(unread_lease) = unread_lease {
        step = (!unread_lease.is_terminated).then_some(LeaseStep::Renew)?;
    }
    let (lease, mut fee) = draft_lease(guard, &view, step, last_lease.map(|it| it.settled));
    if let Some(unread_lease) = unread_lease {
        let fee_per_block = get_standing_fee_per_block(guard);
        let block_count = lease.height.count_blocks_since(unread_lease.height);
        fee = fee.min(Amount(fee_per_block.0.saturating_mul(block_count.into())));
    }
    let tag = lease.sign(&guard.network_id, &guard.keys.identity);
    // A member that is replaying settlement may not see its entry yet, and must not buy another.
    let address = guard.keys.get_address();
    let is_member = head.get_member(&address).or(view.ledger.get_member(&address)).is_some()
        && view.ledger.get_standing_watcher(&address).is_none();
    Some((build_post(guard, tag, if is_member { Amount::ZERO } else { fee }), lease))
}

/// Returns the last height of the lease, if the watcher has a reason to renew it.
pub(crate) fn find_lease_end(guard: &Guard, view: &SettledView) -> Option<BaseHeight> {
    run_planner(guard, view, |planner| planner.find_lease_end(&guard.side_chain.get_head()))
}

async fn maintain_membership(guard: Guard) -> anyhow::Result<()> {
    loop {
        let view = wait_for_finalized_view(&guard).await;
        let Some(step) = run_planner(&guard, &view, |planner| planner.plan_membership()) else {
            guard.health.report(Duty::Registry, check_join(&guard, &view));
            guard.settlement.wait_for_height(view.height.next()).await;
            continue;
        };
        tracing::warn!(?step, "updating the watcher registry");
        let tag = match step {
            MembershipStep::Announce(watchers) => RegistryTag::Announcement(watchers),
            MembershipStep::Change(change) => {
                let revision = schedule::get_registry(&view.records).get_revision();
                RegistryTag::Change(change.sign(
                    &guard.network_id,
                    revision,
                    [&guard.keys.identity],
                ))
            }
        };
        let timeout_blocks = guard.genesis.parameters.lease_renewal_interval;
        let deadline = guard.base.get_tip_height().add_blocks(timeout_blocks);
        let post = build_post(&guard, tag, Amount::ZERO);
        if let Some(mut handle) = confirm_post(&guard, Duty::Registry, post, deadline).await {
            let height = handle.wait_for_finality().await?.position.height;
            guard.settlement.wait_for_height(height).await;
        }
    }
}

fn check_join(guard: &Guard, view: &SettledView) -> anyhow::Result<()> {
    let is_idle = guard.membership_lock.try_lock().is_ok();
    let head = guard.side_chain.get_head();
    let lacks_join = |it: &Planner| it.is_join_overdue() || (is_idle && it.is_join_missing(&head));
    ensure!(
        !run_planner(guard, view, lacks_join),
        "this watcher is admitted and has no seat, which stops deposits; repeat `member join`, or \
         run `member leave`"
    );
    Ok(())
}

fn run_planner<T>(guard: &Guard, view: &SettledView, plan: impl FnOnce(&Planner) -> T) -> T {
    plan(&Planner {
        address: guard.keys.get_address(),
        parameters: &guard.genesis.parameters,
        height: view.height,
        registry: &schedule::get_registry(&view.records),
        settled: &view.get_summary(),
    })
}

/// Returns a lease for the current tip, and its fee according to `view`.
fn draft_lease(
    guard: &Guard,
    view: &SettledView,
    step: LeaseStep,
    last_statement: Option<SettledCommittee>,
) -> (Lease, Amount) {
    let current = schedule::get_settled_committee(&view.records);
    let lease = Lease {
        height: guard.base.get_tip_height(),
        settled: last_statement
            .filter(|it| it.side_height > current.side_height)
            .unwrap_or(current),
        is_terminated: step == LeaseStep::Terminate,
    };
    if guard.get_signer().is_some() {
        block_in_place(|| statement::mark_disk_current(&guard.database, lease.height));
    }
    let fee = schedule::get_registry(&view.records).compute_lease_fee(
        &guard.genesis.parameters,
        get_standing_fee_per_block(guard),
        &guard.keys.get_address(),
        lease.height,
    );
    (lease, fee)
}

/// Until a replay of era 1 reaches the commit, this is the fee to which `tovana upgrade` consents.
fn get_standing_fee_per_block(guard: &Guard) -> Amount {
    let era = guard.genesis.era_2.or_else(|| Some(guard.find_new_era()?.terms.era_parameters));
    era.unwrap_or(EraParameters::new(guard.get_program_root())).fees.standing_fee_per_block
}

fn build_post(guard: &Guard, tag: RegistryTag, fee: Amount) -> Post {
    let outputs = tag.into_outputs(&guard.network_id, fee);
    Post::from_outputs(Class::Move, outputs.iter().map(ToBitcoin::to_bitcoin).collect())
}
