//! Runs the sessions that the [`ReleasePlanner`] proposes, and broadcasts their Releases.
//!
//! It stores nothing. After a restart it may sign a second Release or a Claim for a vault, but
//! all of those spend the same leaf.

use std::collections::VecDeque;

use anyhow::{Context as _, ensure};
use futures::future::join_all;
use tokio::task::{JoinSet, block_in_place};
use tovana_bridge::presign::Fault;
use tovana_chain::ToBitcoin;
use tovana_ledger::schedule::is_forced_progress_near;
use tovana_protocol::base::OutPoint;
use tovana_protocol::{BaseHeight, Member, Vault, VaultIndex};

use super::planner::{Plan, ReleasePlanner, Spend};
use super::policy::{ReleaseProposal, authorize_release};
use super::presence::Availability;
use super::probe::probe_signer;
use crate::Guard;
use crate::repayment::ClaimBatch;
use crate::settlement::SettledView;

pub(in crate::repayment) struct Releaser {
    guard: Guard,
    planner: ReleasePlanner,
    /// Each ends with the vaults of a Release, once that is final or has lost a conflict.
    submissions: JoinSet<Vec<VaultIndex>>,
    proposal: Option<ReleaseProposal>,
    /// The vaults of the signed Releases, oldest first, each with the height by which it is overdue.
    pub due_heights: VecDeque<(VaultIndex, BaseHeight)>,
}

impl Releaser {
    pub fn new(guard: &Guard) -> Self {
        let planner = ReleasePlanner::new(guard.keys.get_address());
        let (submissions, proposal, due_heights) = Default::default();
        Self { guard: guard.clone(), planner, submissions, proposal, due_heights }
    }

    /// Takes the vaults whose assignment has just settled, and returns those to claim now.
    pub fn plan_step(
        &mut self,
        view: &SettledView,
        member: &Member,
        settled_vaults: Vec<Vault>,
    ) -> anyhow::Result<Vec<Vault>> {
        let Self { guard, planner, submissions, .. } = self;
        for vault in settled_vaults {
            planner.add_vault(&view.ledger, vault, view.height);
        }
        while let Some(vault_indexes) = submissions.try_join_next() {
            planner.set_submitted(&vault_indexes?, false);
        }
        let (tip, presence) = (guard.base.get_tip_height(), guard.signer_presence.lock().clone());
        let is_suspended = is_forced_progress_near(&view.records, &guard.genesis.parameters);
        let get_availability = |signer: &_| match is_suspended {
            false => presence.get_availability(signer, tip),
            true => Availability::Refusing,
        };
        let find_spend = |vault: &_| find_spend(guard, member, vault);
        let Plan { claims, proposal } =
            planner.plan_step(&view.ledger, tip, get_availability, find_spend)?;
        self.proposal = proposal;
        Ok(claims)
    }

    /// Returns `false` if the last step, which was on `view`, proposed nothing.
    pub async fn run_session(
        &mut self,
        view: &SettledView,
        member: &Member,
    ) -> anyhow::Result<bool> {
        let Some(proposal) = self.proposal.take() else { return Ok(false) };
        let (guard, indexes) = (&self.guard, &proposal.vault_indexes);
        let release = block_in_place(|| {
            authorize_release(&view.ledger, view.progress, member.address, indexes)
        })?;
        let groups = release.get_groups().to_vec();
        let signatures = match crate::joint::collect_signatures(guard, &proposal, groups).await? {
            Ok(signatures) => signatures,
            Err(faults) => return self.record_faults(&proposal, faults).await.map(|()| true),
        };
        for signer in release.get_groups().iter().flat_map(|group| group.signers.get_members()) {
            guard.signer_presence.lock().record_signature(&signer.address);
        }
        tracing::info!(count = indexes.len(), "releasing vaults");
        let mut batch = ClaimBatch::new(guard, member);
        let txid = block_in_place(|| {
            batch.add_release(release.sign(signatures, &guard.keys.claim), indexes)
        })?;
        guard.broadcaster.submit(batch.into_broadcasts()).await;
        self.planner.set_submitted(indexes, true);
        let due_height =
            guard.base.get_tip_height().add_blocks(guard.genesis.parameters.availability_window);
        self.due_heights.extend(indexes.iter().map(|index| (*index, due_height)));
        let broadcaster = guard.broadcaster.clone();
        self.submissions.spawn(async move {
            broadcaster.wait_for_outcome(txid).await;
            proposal.vault_indexes
        });
        Ok(true)
    }

    async fn record_faults(
        &mut self,
        proposal: &ReleaseProposal,
        faults: Vec<Fault>,
    ) -> anyhow::Result<()> {
        ensure!(!faults.is_empty(), "valid partial signatures gave an invalid Release");
        let guard = &self.guard;
        let probes =
            faults.iter().map(|it| probe_signer(guard, it.signer, proposal.settled_height));
        let (results, tip) = (join_all(probes).await, guard.base.get_tip_height());
        // A proposal that this guard's own signer refuses is outdated, and shows nothing of others.
        let is_valid = faults.iter().all(|fault| fault.signer != guard.keys.get_address());
        for (fault, is_ready) in faults.iter().zip(results) {
            tracing::warn!("a Release failed: {fault}");
            self.planner.record_fault(&fault.signer, tip);
            if is_valid {
                guard.signer_presence.lock().record_failure(fault.signer, is_ready, tip);
            }
        }
        Ok(())
    }
}

fn find_spend(guard: &Guard, member: &Member, vault: &Vault) -> anyhow::Result<Option<Spend>> {
    let is_spent =
        |outpoint: OutPoint| guard.base.get_spend(&outpoint.to_bitcoin()).map(|it| it.is_some());
    let leaf = member.get_claim_tree().compute_leaf(vault.index);
    // In this order, a Release that confirms between the two reads does not look like a Claim.
    let is_leaf_spent = is_spent(leaf.context("a vault index is outside the claim tree")?)?;
    Ok(if is_spent(vault.outpoint)? {
        Some(Spend::Vault)
    } else {
        is_leaf_spent.then_some(Spend::Leaf)
    })
}
