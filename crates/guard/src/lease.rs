//! A cosigning watcher's lease. While it is live, the ledger registers no vault without the watcher.
//!
//! Renewal needs only the base ledger, so a watcher that lags behind the side ledger keeps its lease.

use std::sync::Arc;

use anyhow::bail;
use tovana_broadcaster::{Class, Post, PostHandle};
use tovana_ledger::MemberRecord;
use tovana_protocol::base::{LeaseRenewal, Tag};
use tovana_protocol::{Address, BaseHeight, Parameters, Role};

use crate::health::Duty;
use crate::side_chain::LedgerSummary;
use crate::{Guard, NodeKind, Service};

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

async fn renew_lease(guard: Guard) -> anyhow::Result<()> {
    let interval = guard.genesis.parameters.lease_renewal_interval;
    loop {
        guard.base.wait_until_synced().await;
        let tip = guard.base.get_tip_height();
        let next_height = tip.add_blocks(interval);

        let is_seated = is_seated_in_any(guard.list_ledgers(), &guard.keys.get_address());
        // The next renewal supersedes one that is still unconfirmed, so the handle ends with it.
        let mut handle = is_seated.then(|| {
            let renewal = LeaseRenewal::sign(&guard.network_id, &guard.keys.identity, tip);
            guard.broadcaster.post(
                Post::from_tag(Class::Move, &Tag::LeaseRenewal(renewal)).with_deadline(next_height),
            )
        });
        guard
            .health
            .report(Duty::Lease, confirm_renewal(&guard, handle.as_mut(), next_height).await);
        guard.base.wait_for_tip(next_height).await;
    }
}

async fn confirm_renewal(
    guard: &Guard,
    handle: Option<&mut PostHandle>,
    deadline: BaseHeight,
) -> anyhow::Result<()> {
    let Some(handle) = handle else { return Ok(()) };
    tokio::select! {
        result = handle.wait_for_confirmation() => Ok(result.map(drop)?),
        () = guard.base.wait_for_tip(deadline) => {
            bail!("the lease renewal is unconfirmed at height {deadline}; check the base coins")
        }
    }
}

/// The replica's ledger shows a new seat first. But a colluding quorum can feed it a fork in which
/// the seat is lost, and only the settled ledger is proof against that.
fn is_seated_in_any(ledgers: [Arc<LedgerSummary>; 2], address: &Address) -> bool {
    ledgers.iter().filter_map(|ledger| ledger.get_member(address)).any(|member| member.has_seat())
}

#[cfg(test)]
mod tests {
    use tovana_ledger::testkit::{Actor, TestNetwork};
    use tovana_protocol::VaultIndex;

    use super::*;

    #[test]
    fn watcher_that_only_a_fork_has_slashed_keeps_renewing() {
        let (mut fork, watcher) = (TestNetwork::start(), Actor::Watcher(0));
        let settled = Arc::new(LedgerSummary::from_ledger(&fork.state));
        fork.mine_block(vec![fork.build_claim(watcher, VaultIndex(0))]);
        let head = Arc::new(LedgerSummary::from_head(&fork.state));
        assert!(is_seated_in_any([settled, head.clone()], &watcher.get_address()));
        assert!(!is_seated_in_any([head.clone(), head], &watcher.get_address()));
    }
}
