//! Entering the registry, and approving another node's entry.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, bail, ensure};
use tovana_broadcaster::machine::compute_fixed_reserve;
use tovana_ledger::{Queries, Rules, schedule};
use tovana_protocol::registry::{
    Change, Registry, RegistryError, RegistryTag, SignedChange, TagContext,
};
use tovana_protocol::{Address, Amount, BaseHeight, Committee, Signature};

use super::plan::{LeaseStep, list_announceable};
use super::{build_post, draft_lease};
use crate::Guard;
use crate::dispute::list_signers;
use crate::settlement::SettledView;

const REPLAY_TIMEOUT: Duration = Duration::from_secs(600);

/// Signs the admission of `entrant`. The signature is void after any change of the cosigning set.
pub async fn approve_admission(guard: &Guard, entrant: Address) -> Signature {
    let revision =
        schedule::get_registry(&wait_for_finalized_view(guard).await.records).get_revision();
    let digest = Change::Admit(entrant).compute_signed_digest(&guard.network_id, revision);
    guard.keys.identity.sign_digest(&digest)
}

/// Registers this node as a cosigning watcher. Returns a final height at which it is one.
pub async fn enter_as_cosigning(
    guard: &Guard,
    approvals: Vec<(Address, Signature)>,
) -> anyhow::Result<BaseHeight> {
    let (view, address) = (wait_for_finalized_view(guard).await, guard.keys.get_address());
    let registry = schedule::get_registry(&view.records);
    if registry.is_cosigning(&address) {
        return acquire_lease(guard).await;
    }
    ensure!(
        guard.get_snapshot_height().is_none(),
        "this node started from a snapshot, and a cosigning watcher must verify that first; repeat \
         the command once it has replayed the remaining {} base blocks",
        guard.count_skipped_blocks()
    );
    let own_keys = [&guard.keys.identity];
    let mut signed = SignedChange {
        committee: find_appointing_committee(guard, &view, &registry).await,
        ..Change::Admit(address).sign(&guard.network_id, registry.get_revision(), own_keys)
    };
    signed.signatures.extend(approvals);
    let tag = RegistryTag::Change(signed);
    if let Err(RegistryError::MissingSignature(watcher)) = try_tag(guard, &view, &tag, Amount::ZERO)
    {
        let remedy = announce_silent_watchers(guard, &view, &watcher).await?.map_or_else(
            || "an approval is void after any change of the cosigning watchers".into(),
            |height| format!("it is silent, and is passed over from base height {height} on"),
        );
        bail!("cosigning watcher {watcher} has not approved this node; {remedy}");
    }
    check_bond_coins(guard).await?;
    finalize_tag(guard, &view, tag, Amount::ZERO).await?;
    let view = guard.settlement.get_view();
    ensure!(
        schedule::get_registry(&view.records).is_cosigning(&address),
        "the cosigning watchers changed before the admission confirmed; collect new approvals"
    );
    Ok(view.height)
}

/// No deposit is signed while a cosigning watcher lacks a channel against a member.
async fn check_bond_coins(guard: &Guard) -> anyhow::Result<()> {
    let status = guard.broadcaster.fetch_status().await;
    let bond = Rules::from_genesis(&guard.genesis).get_root_amount(&guard.genesis.parameters);
    let bond_total = bond.0.saturating_mul(list_signers(guard).len() as u64);
    let required = bond_total.saturating_add(status.required_fee_reserve.to_sat());
    let balance = status.balance.to_sat();
    ensure!(
        balance > required,
        "the node holds {balance} in base coins, and a cosigning watcher needs more than \
         {required} for its channel bonds and fee reserve; send more to the base address that \
         `tovana key show` prints"
    );
    Ok(())
}

/// Ends the admission of a node whose Join has not executed. Returns false if it has none.
pub async fn retire_without_seat(guard: &Guard) -> anyhow::Result<bool> {
    let (view, address) = (wait_for_finalized_view(guard).await, guard.keys.get_address());
    let registry = schedule::get_registry(&view.records);
    if !registry.is_cosigning(&address) || view.ledger.get_member(&address).is_some() {
        return Ok(false);
    }
    let keys = [&guard.keys.identity];
    let change = Change::Retire(address).sign(&guard.network_id, registry.get_revision(), keys);
    finalize_tag(guard, &view, RegistryTag::Change(change), Amount::ZERO).await?;
    ensure!(
        !schedule::get_registry(&guard.settlement.get_view().records).is_cosigning(&address),
        "the cosigning watchers changed before the retirement confirmed; repeat the command"
    );
    Ok(true)
}

/// Returns a final height at which this node has a live lease. That makes an unregistered node a
/// standing watcher.
pub async fn acquire_lease(guard: &Guard) -> anyhow::Result<BaseHeight> {
    let (view, parameters) = (wait_for_finalized_view(guard).await, &guard.genesis.parameters);
    let next_renewal = guard.base.get_tip_height().add_blocks(parameters.lease_renewal_interval);
    let registry = schedule::get_registry(&view.records);
    let entry = registry.get_entry(&guard.keys.get_address());
    if entry.is_some_and(|entry| entry.has_live_lease(parameters, next_renewal)) {
        return Ok(view.height);
    }
    let (lease, fee) = draft_lease(guard, &view, LeaseStep::Renew, None);
    let tag = lease.sign(&guard.network_id, &guard.keys.identity);
    finalize_tag(guard, &view, tag, fee).await
}

/// Returns the height from which `watcher` can be passed over, if it is one of them.
async fn announce_silent_watchers(
    guard: &Guard,
    view: &SettledView,
    watcher: &Address,
) -> anyhow::Result<Option<BaseHeight>> {
    let (registry, parameters) = (schedule::get_registry(&view.records), &guard.genesis.parameters);
    let silent = list_announceable(registry.list_cosigning(), parameters, view.height);
    if !silent.is_empty() {
        finalize_tag(guard, view, RegistryTag::Announcement(silent), Amount::ZERO).await?;
    }
    let registry = schedule::get_registry(&guard.settlement.get_view().records);
    Ok(registry.get_entry(watcher).and_then(|entry| entry.get_pass_over_height(parameters)))
}

/// Returns the last committee that a watcher signed, if no watcher remains to approve an entrant.
async fn find_appointing_committee(
    guard: &Guard,
    view: &SettledView,
    registry: &Registry,
) -> Option<Committee> {
    let (parameters, next_height) = (&guard.genesis.parameters, guard.base.get_tip_height().next());
    if !registry.list_cosigning().all(|entry| entry.is_overdue(parameters, next_height)) {
        return None;
    }
    let expected = registry.get_last_committee()?.committee;
    let mut known = [view.ledger.get_committee(), guard.genesis.get_committee()].into_iter();
    if let Some(committee) = known.find(|committee| committee.compute_digest() == expected) {
        return Some(committee);
    }
    let last_tip = registry.list_cosigning().map(|entry| entry.lease.height).max()?;
    let height = BaseHeight(last_tip.0.saturating_sub(parameters.get_finality_depth()));
    let replay = guard.settlement.build_ledger_reader()(height);
    Some(tokio::time::timeout(REPLAY_TIMEOUT, replay).await.ok()?.get_committee())
}

/// Posts `tag`, unless the registry would refuse it, and waits until settlement has read it.
async fn finalize_tag(
    guard: &Guard,
    view: &SettledView,
    tag: RegistryTag,
    fee: Amount,
) -> anyhow::Result<BaseHeight> {
    try_tag(guard, view, &tag, fee).context("the watcher registry would refuse this node")?;
    let script = guard.keys.payout.build_script();
    let balance = Amount(guard.base.get_client().summarize_coins(&script).await?.balance.to_sat());
    let min_reserve = guard.genesis.parameters.challenge_reward;
    let reserve = Amount(compute_fixed_reserve(min_reserve.0, balance.0));
    ensure!(
        balance > fee && balance >= fee.saturating_add(reserve),
        "the node holds {balance} in base coins, and its registry entry costs {fee} plus a base \
         fee, beside a fee reserve of {reserve}; send more to the base address that \
         `tovana key show` prints"
    );
    let mut handle = guard.broadcaster.post(build_post(guard, tag, fee));
    // The reserve is larger if the node has held more coins.
    let timeout_blocks = guard.genesis.parameters.lease_renewal_interval;
    let deadline = guard.base.get_client().get_tip_height().await?.add_blocks(timeout_blocks);
    tokio::select! {
        biased;
        result = handle.wait_for_txid() => result.map(drop)?,
        () = guard.base.wait_for_tip(deadline), if fee > Amount::ZERO => bail!(
            "the node could not pay {fee} for its registry entry in {timeout_blocks} blocks, beside \
             a fee reserve of up to {min_reserve}; send more to its base address"
        ),
    }
    let height = handle.wait_for_finality().await?.position.height;
    guard.settlement.wait_for_height(height).await;
    Ok(height)
}

fn try_tag(
    guard: &Guard,
    view: &SettledView,
    tag: &RegistryTag,
    fee: Amount,
) -> Result<(), RegistryError> {
    let context = TagContext {
        network_id: &guard.network_id,
        parameters: &guard.genesis.parameters,
        standing_fee_per_block: Rules::from_genesis(&guard.genesis)
            .get_fees()
            .standing_fee_per_block,
        height: guard.base.get_tip_height().next(),
    };
    let outputs = tag.clone().into_outputs(&guard.network_id, fee);
    schedule::get_registry(&view.records).apply_tag(
        &context,
        tag,
        &outputs,
        Address::verify_signature,
    )
}

pub(super) async fn wait_for_finalized_view(guard: &Guard) -> Arc<SettledView> {
    guard.base.wait_until_synced().await;
    guard.settlement.wait_for_height(guard.base.get_finalized_height()).await
}
