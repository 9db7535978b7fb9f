//! What an upgrade is waiting for. Asking changes nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context as _, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tovana_ledger::MemberStatus;
use tovana_protocol::{Address, BaseHeight, EraParameters, Role};
use tovana_transport::run_blocking;
use tovana_upgrade::{Coin, UpgradeError};

use super::calls::{GetReadiness, check_current_view};
use super::inventory::{collect_inventory, fetch_conflict_proofs};
use super::{check_era_parameters, coin};
use crate::side_chain::LedgerSummary;
use crate::{Guard, dispute};

const CALL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Readiness {
    /// With the failure of the last attempt that the member coordinated.
    Ready(Coin, Option<String>),
    Waiting(String),
    Unable(String),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UpgradeStatus {
    /// The height at which the node's era began.
    pub era_height: BaseHeight,
    pub era_parameters: Option<EraParameters>,
    /// Each needs somebody's action besides consent.
    pub obstacles: Vec<String>,
    pub waiting_for: Vec<String>,
    /// Why the coordinator's last attempt failed.
    pub last_failure: Option<String>,
    /// Whether a commit that this node has signed has no final abort.
    #[serde(default)]
    pub has_signed_commit: bool,
    /// Whether the node may have yet to enter a later era than that of `era_height`.
    #[serde(default)]
    pub is_era_stale: bool,
    /// The age of the node's era, if it has the program of the previous one.
    #[serde(default)]
    pub renewal_age_blocks: Option<u32>,
    /// Of the members that are ready.
    #[serde(skip)]
    pub(super) coins: BTreeMap<Address, Coin>,
}

pub(super) fn read_readiness(guard: &Guard, era_parameters: EraParameters) -> Readiness {
    if let Err(error) = check_era_parameters(&guard.genesis, era_parameters) {
        return Readiness::Unable(format!("{error:#}"));
    }
    match find_coin_if_ready(guard, era_parameters) {
        Ok(coin) => Readiness::Ready(coin, guard.upgrader.last_failure.lock().clone()),
        Err(error) => Readiness::Waiting(format!("{error:#}")),
    }
}

fn find_coin_if_ready(guard: &Guard, era_parameters: EraParameters) -> anyhow::Result<Coin> {
    ensure!(
        guard.get_upgrade_consent() == Some(era_parameters),
        "it has not run `tovana upgrade` for this era"
    );
    check_current_view(guard)?;
    let outpoint = (*guard.upgrader.coin.lock()).context("its input of the commit is not final")?;
    let settled = guard.settlement.get_view().get_summary();
    let is_seated = |address| settled.get_member(&address).is_some_and(|it| it.has_seat());
    check_watchers_included(&guard.side_chain.get_head(), is_seated)?;
    let record = settled.get_member(&guard.keys.get_address());
    let record = record.filter(|record| record.status != MemberStatus::Queued);
    if record.context("its seat has not settled")?.has_seat() {
        ensure!(guard.get_signer().is_some(), "it does not sign vaults now");
        for record in settled.members.iter().filter(|record| record.has_seat()) {
            dispute::check_coverage(guard, &record.member, era_parameters.program_root)?;
        }
    }
    Ok(Coin { outpoint, key: coin::derive_key(&guard.keys).get_output_key() })
}

/// A commit names a settled roster, and the one that ends era 1 unseats every other watcher.
pub(super) fn check_watchers_included(
    head: &LedgerSummary,
    is_included: impl Fn(Address) -> bool,
) -> anyhow::Result<()> {
    for record in head.members.iter().filter(|it| it.member.role == Role::CosigningWatcher) {
        let address = record.member.address;
        ensure!(
            is_included(address) || !(record.has_seat() || record.status == MemberStatus::Queued),
            "cosigning watcher {address} has joined, and the commit must wait until its seat has settled"
        );
    }
    Ok(())
}

/// Asks each signer of a live vault, and each seated member, about an upgrade to `era_parameters`.
pub async fn fetch_status(
    guard: &Guard,
    era_parameters: EraParameters,
) -> anyhow::Result<UpgradeStatus> {
    let mut status = UpgradeStatus {
        era_height: guard.genesis.get_era_height(),
        era_parameters: guard.genesis.era_2,
        has_signed_commit: guard.has_signed_commit(),
        renewal_age_blocks: (guard.genesis.get_era_start())
            .filter(|start| start.program_height < start.height)
            .map(|start| guard.base.get_tip_height().count_blocks_since(start.height)),
        ..UpgradeStatus::default()
    };
    if let Err(error) = guard.check_era_known() {
        status.waiting_for.push(error.to_string());
    } else if guard.find_new_era().is_some() {
        status.waiting_for.push("this guard's turn to restart in the new era".to_owned());
    }
    if !status.waiting_for.is_empty() {
        return Ok(UpgradeStatus { is_era_stale: true, ..status });
    }
    let [mut vault_counts, mut required_members] = match count_vaults(guard).await {
        Ok(counts) => counts,
        Err(error) => {
            match error.downcast()? {
                error @ (UpgradeError::NotOpen | UpgradeError::UnsettledUpgrade) => {
                    status.waiting_for.push(error.to_string());
                }
                error => status.obstacles.push(error.to_string()),
            }
            Default::default()
        }
    };
    let settled = guard.settlement.get_view().get_summary();
    for record in settled.members.iter().filter(|record| record.has_seat()) {
        vault_counts.entry(record.member.address).or_default();
        required_members.entry(record.member.address).or_default();
    }

    let request = GetReadiness { era_parameters };
    let calls = vault_counts.keys().map(|member| guard.peers.call(member, &request, CALL_TIMEOUT));
    for (answer, (&member, vault_count)) in join_all(calls).await.into_iter().zip(&vault_counts) {
        match answer {
            Ok(Readiness::Ready(coin, failure)) => {
                status.coins.insert(member, coin);
                status.last_failure =
                    status.last_failure.or(failure.map(|it| sanitize_reason(&it)));
            }
            Ok(Readiness::Waiting(reason)) => {
                status.waiting_for.push(format!("{member}: {}", sanitize_reason(&reason)));
            }
            Ok(Readiness::Unable(reason)) => {
                status.obstacles.push(format!("{member}: {}", sanitize_reason(&reason)));
            }
            Err(_) if !required_members.contains_key(&member) => status.waiting_for.push(format!(
                "{member}, which does not answer, if one of its {vault_count} unfunded vaults can \
                 still be funded"
            )),
            Err(error) => status.obstacles.push(format!(
                "{member} signed {vault_count} live vaults, and does not answer ({}); it must run \
                 this release, or lose its seat so that `tovana upgrade --roll-over` moves them",
                sanitize_reason(&error.to_string())
            )),
        }
    }
    Ok(status)
}

/// Returns how many vaults each member has signed, and how many of those need a sweep for certain.
async fn count_vaults(guard: &Guard) -> anyhow::Result<[BTreeMap<Address, usize>; 2]> {
    let mut inventory = run_blocking(guard, collect_inventory).await?;
    let is_coordinator = guard.find_upgrade_coordinator() == Some(guard.keys.get_address());
    if is_coordinator {
        let signers = inventory.signer_sets.values().flatten().map(|signer| signer.address);
        let signers = BTreeSet::from_iter(signers).into_iter().collect();
        fetch_conflict_proofs(guard, &mut inventory, signers).await;
    }
    run_blocking(guard, move |guard| {
        let view = guard.settlement.get_view();
        inventory.remove_unfundable_vaults();
        inventory.check_sweep_count(&view.ledger)?;
        let vault_counts = inventory.count_vaults_by_signer();
        // The coordinator may know that nobody can fund an uncredited vault.
        if !is_coordinator {
            inventory.isolated_vaults.retain(|_, old| old.is_credited(&view.ledger));
        }
        Ok([vault_counts, inventory.count_vaults_by_signer()])
    })
    .await
}

/// A peer must not choose the size or the control characters of what a terminal shows.
fn sanitize_reason(reason: &str) -> String {
    reason.chars().filter(|character| !character.is_control()).take(400).collect()
}

#[cfg(test)]
mod tests {
    use tovana_ledger::testkit::{Actor, TestNetwork};
    use tovana_protocol::Era;

    use super::*;

    #[test]
    fn commit_waits_for_a_watcher_that_only_the_head_has() {
        let (mut network, newcomer) = (TestNetwork::start(Era::One), Actor::Watcher(1));
        let is_ready = |network: &TestNetwork, signers: &[Actor]| {
            let is_signer = |address| signers.iter().any(|it| it.get_address() == address);
            check_watchers_included(&LedgerSummary::from_head(&network.state), is_signer).is_ok()
        };
        let incumbents = network.list_seated_actors();
        network.deposit(newcomer, network.config.parameters.watcher_stake);
        assert!(is_ready(&network, &incumbents));
        network.execute_action(newcomer, network.build_join(newcomer, &incumbents)).unwrap();
        assert!(!is_ready(&network, &incumbents), "the newcomer is queued");
        network.mine_blocks(1);
        assert!(!is_ready(&network, &incumbents), "the newcomer is seated");
        assert!(is_ready(&network, &network.list_seated_actors()));
    }
}
