//! When a guard signs a Release. It reads only its own settled ledger.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use tokio::time::{Instant, timeout_at};
use tovana_bridge::joint::Group;
use tovana_bridge::{Release, SignerSet};
use tovana_ledger::schedule::{Progress, is_forced_progress_near};
use tovana_ledger::{Queries, judge_claim};
use tovana_protocol::graph::release::MAX_RELEASE_VAULTS;
use tovana_protocol::{Address, BaseHeight, Digest, VaultIndex};

use crate::Guard;
use crate::cosign::run_job;
use crate::joint::Policy;
use crate::settlement::SettledView;

/// Each costs a signer one key aggregation.
pub(super) const MAX_SIGNER_SETS: usize = 16;
/// Guards receive and execute a block at slightly different times.
const SETTLEMENT_TIMEOUT: Duration = Duration::from_secs(5);

/// Asks for the Release of vaults to the sender. Each signer builds the transaction itself, so it
/// has no input or output of the sender's choice.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReleaseProposal {
    /// A height by which the assignments had settled.
    pub settled_height: BaseHeight,
    pub vault_indexes: Vec<VaultIndex>,
}

impl Policy for ReleaseProposal {
    const NAME: &str = "sign-release";

    async fn authorize(&self, guard: &Guard, assignee: Address) -> anyhow::Result<Vec<Group>> {
        let view = wait_until_ready(guard, self.settled_height).await?;
        let (indexes, first_index) =
            (self.vault_indexes.clone(), guard.genesis.get_first_vault_index());
        // The settled ledger imports an upgrade's commit later than the guard sees it.
        ensure!(
            indexes.iter().all(|index| *index >= first_index),
            "vaults below {first_index} belong to an earlier era"
        );
        let job =
            move |_: &Guard| authorize_release(&view.ledger, view.progress, assignee, &indexes);
        Ok(run_job(guard, job).await??.get_groups().to_vec())
    }
}

/// Returns a view at `settled_height` or later in which this guard signs Releases.
pub(super) async fn wait_until_ready(
    guard: &Guard,
    settled_height: BaseHeight,
) -> anyhow::Result<Arc<SettledView>> {
    let deadline = Instant::now() + SETTLEMENT_TIMEOUT;
    (timeout_at(deadline, guard.base.wait_until_synced()).await)
        .context("the view of the base chain is not current")?;
    let view = (timeout_at(deadline, guard.settlement.wait_for_height(settled_height)).await)
        .with_context(|| format!("settlement has not reached height {settled_height}"))?;
    ensure!(
        !is_forced_progress_near(&view.records, &guard.genesis.parameters),
        "forced progress is near or under way"
    );
    // After reading the view, so that an upgrade's list of assigned vaults covers what it shows.
    ensure!(!run_job(guard, Guard::is_paused_by_upgrade).await?, "an upgrade is under way");
    Ok(view)
}

/// Builds the Release, if a Claim by `assignee` on each of the vaults would be true.
pub(super) fn authorize_release(
    settled_ledger: &impl Queries,
    progress: Progress,
    assignee: Address,
    vault_indexes: &[VaultIndex],
) -> anyhow::Result<Release> {
    ensure!(settled_ledger.get_config().rules.allows_releases(), "era 1 slashes for a Release");
    ensure!(
        (1..=MAX_RELEASE_VAULTS).contains(&vault_indexes.len()),
        "vault_indexes has {} entries; expected 1 to {MAX_RELEASE_VAULTS}",
        vault_indexes.len()
    );
    let record = settled_ledger.get_member(&assignee);
    let member = record.with_context(|| format!("{assignee} is not a member"))?.member;
    let (mut seen_indexes, mut signer_sets) = (HashSet::new(), HashMap::new());
    let authorize_vault = |&index: &VaultIndex| {
        ensure!(seen_indexes.insert(index), "vault_indexes has vault {index} twice");
        let is_settled = |origin| progress.has_settled(origin);
        let record = (settled_ledger.get_vault(index))
            .filter(|record| record.status.get_assignee() == Some(assignee))
            .filter(|_| judge_claim(settled_ledger, &member.get_claim_tree(), index, is_settled))
            .with_context(|| {
                format!("vault {index} has no settled, unclaimed assignment to {assignee}")
            })?;
        let signers = match signer_sets.entry(record.signer_set) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(load_signers(settled_ledger, &record.signer_set)?),
        };
        let signers = Arc::clone(signers);
        ensure!(
            signer_sets.len() <= MAX_SIGNER_SETS,
            "the vaults have over {MAX_SIGNER_SETS} signer sets"
        );
        Ok((record.vault, signers))
    };
    let vaults = vault_indexes.iter().map(authorize_vault).collect::<anyhow::Result<_>>()?;
    Release::new(vaults, &member).context("a vault index is outside the claim tree")
}

fn load_signers(ledger: &impl Queries, signer_set: &Digest) -> anyhow::Result<Arc<SignerSet>> {
    let records =
        ledger.get_signers(signer_set).into_iter().filter_map(|it| ledger.get_member(&it));
    Ok(Arc::new(SignerSet::new(records.map(|record| record.member).collect())?))
}
