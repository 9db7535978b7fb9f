//! A watcher's lease. While a cosigning watcher's is live, no vault is registered without it.
//!
//! Renewal needs only the base ledger, so a watcher that lags behind the side ledger keeps its lease.

use std::sync::Arc;

use anyhow::anyhow;
use tovana_broadcaster::{Class, Post, PostHandle};
use tovana_ledger::{MemberRecord, Rules};
use tovana_protocol::base::{LeaseRenewal, Tag};
use tovana_protocol::registry::Lease;
use tovana_protocol::{Address, BaseHeight, Parameters, Role};

use crate::health::Duty;
use crate::side_chain::LedgerSummary;
use crate::{Guard, NodeKind, Service, registry};

pub(crate) fn build_services(guard: &Guard) -> Vec<Service> {
    match guard.kind {
        NodeKind::Watcher => vec![Service::from_task("lease", renew_lease)],
        NodeKind::Operator => Vec::new(),
    }
}

/// Returns the last base height of the lease, or `None` for an operator.
pub fn get_lease_end(record: &MemberRecord, parameters: &Parameters) -> Option<BaseHeight> {
    let is_watcher = record.member.role == Role::CosigningWatcher;
    is_watcher.then(|| record.last_seen.add_blocks(parameters.cosigner_lease))
}

/// Returns `None` for a node that has no lease to renew.
pub fn count_remaining_lease_blocks(guard: &Guard) -> Option<u32> {
    if Rules::from_genesis(&guard.genesis).has_watcher_registry() {
        let view = guard.settlement.get_view();
        return Some(registry::find_lease_end(guard, &view)?.count_blocks_since(view.height));
    }
    let head = guard.side_chain.get_head();
    let record = head.get_member(&guard.keys.get_address()).filter(MemberRecord::has_seat)?;
    Some(
        get_lease_end(&record, &guard.genesis.parameters)?.count_blocks_since(head.imported_height),
    )
}

async fn renew_lease(guard: Guard) -> anyhow::Result<()> {
    let interval = guard.genesis.parameters.lease_renewal_interval;
    let mut last_lease = registry::recover_lease(&guard).await;
    loop {
        guard.base.wait_until_synced().await;
        let tip = guard.base.get_tip_height();
        let next_height = tip.add_blocks(interval);

        // The handle is dropped at the end of the iteration, when the next renewal supersedes it.
        let _handle = match build_renewal(&guard, tip, last_lease) {
            Some((post, lease)) => {
                let handle = confirm_post(&guard, Duty::Lease, post, next_height).await;
                handle.inspect(|_| last_lease = lease)
            }
            None => {
                guard.health.report(Duty::Lease, anyhow::Ok(()));
                None
            }
        };
        guard.base.wait_for_tip(next_height).await;
    }
}

/// Only a renewal in the registry has a [`Lease`]. So `last_lease` proves to a restored watcher
/// that era 1 has ended, long before its replay reaches the commit.
fn build_renewal(
    guard: &Guard,
    tip: BaseHeight,
    last_lease: Option<Lease>,
) -> Option<(Post, Option<Lease>)> {
    if guard.genesis.era_2.is_some() || last_lease.is_some() || guard.find_new_era().is_some() {
        return registry::build_renewal(guard, last_lease).map(|(post, lease)| (post, Some(lease)));
    }
    is_seated_in_any(guard.list_ledgers(), &guard.keys.get_address()).then(|| {
        let renewal = LeaseRenewal::sign(&guard.network_id, &guard.keys.identity, tip);
        (Post::from_tag(Class::Move, &Tag::LeaseRenewal(renewal)), None)
    })
}

/// Returns the handle once `post` has confirmed. Otherwise it reports that `duty` is failing, and
/// returns at `deadline`.
pub(crate) async fn confirm_post(
    guard: &Guard,
    duty: Duty,
    post: Post,
    deadline: BaseHeight,
) -> Option<PostHandle> {
    let mut handle = guard.broadcaster.post(post.with_deadline(deadline));
    let result = tokio::select! {
        result = handle.wait_for_confirmation() => result.map(drop).map_err(anyhow::Error::from),
        () = guard.base.wait_for_tip(deadline) => Err(anyhow!(
            "the {duty} transaction is unconfirmed at height {deadline}; check the base coins"
        )),
    };
    guard.health.report(duty, result.as_ref().copied());
    if result.is_err() {
        guard.base.wait_for_tip(deadline).await;
    }
    result.ok().map(|()| handle)
}

/// The replica's ledger shows a new seat first. But a colluding quorum can feed it a fork in which
/// the seat is lost, and only the settled ledger is proof against that.
pub(crate) fn is_seated_in_any(ledgers: [Arc<LedgerSummary>; 2], address: &Address) -> bool {
    ledgers.iter().filter_map(|ledger| ledger.get_member(address)).any(|member| member.has_seat())
}

#[cfg(test)]
mod tests {
    use tovana_ledger::testkit::{Actor, TestNetwork};
    use tovana_protocol::{Era, VaultIndex};

    use super::*;

    #[test]
    fn watcher_that_only_a_fork_has_slashed_keeps_renewing() {
        let (mut fork, watcher) = (TestNetwork::start(Era::NEWEST), Actor::Watcher(0));
        let settled = Arc::new(LedgerSummary::from_ledger(&fork.state));
        fork.mine_block(vec![fork.build_claim(watcher, VaultIndex(0))]);
        let head = Arc::new(LedgerSummary::from_head(&fork.state));
        assert!(is_seated_in_any([settled, head.clone()], &watcher.get_address()));
        assert!(!is_seated_in_any([head.clone(), head], &watcher.get_address()));
    }
}
