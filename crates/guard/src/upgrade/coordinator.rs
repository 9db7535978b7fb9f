//! Leads the participants through an attempt. It keeps no state: after a crash it cancels.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context as _, anyhow, ensure};
use futures::future::{join_all, try_join_all};
use tokio::task::block_in_place;
use tovana_bridge::DepositTerms;
use tovana_bridge::presign::{Coordinator, Fault, MAX_BATCH_VAULTS, Progress, Reservation, Roster};
use tovana_broadcaster::{Broadcast, Class};
use tovana_protocol::{Address, BaseHeight, COMMIT_ANCHOR_VOUT, EraParameters, Role, VaultIndex};
use tovana_transport::run_blocking;
use tovana_upgrade::{Attempt, Coin, Plan, SweepId};

use super::calls::{
    CancelAttempt, InsertSweeps, JoinPlan, PauseSigning, PrepareCommit, PresignSweeps, SignCommit,
    SignSweeps,
};
use super::fetch_status;
use super::inventory::{collect_inventory, fetch_conflict_proofs, read_view};
use crate::Guard;
use crate::cosign::{build_config, run_job};
use crate::joint::{self, Policy as _};
use crate::peer::PeerRequest;

/// Every participant is needed, so a slow one is worth waiting for.
const CALL_TIMEOUT: Duration = Duration::from_secs(60);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// About 11 days. An attempt pauses deposits, so the delay doubles after each failure.
const MAX_RETRY_BLOCKS: u32 = 1 << 14;

#[derive(Debug, thiserror::Error)]
#[error(
    "too many deposits are pending, so new ones are paused until those have settled or expired"
)]
struct PendingDeposits;

pub(super) async fn coordinate_attempts(guard: Guard) -> anyhow::Result<()> {
    let mut retry_blocks = guard.genesis.parameters.confirmations;
    loop {
        let mut next_height = guard.settlement.get_view().height.next();
        let mut is_draining = false;
        if let Some(era_parameters) = guard.get_upgrade_consent()
            && guard.find_upgrade_coordinator() == Some(guard.keys.get_address())
        {
            let result = run_attempt_if_ready(&guard, era_parameters).await;
            is_draining = result.as_ref().is_err_and(anyhow::Error::is::<PendingDeposits>);
            if is_draining {
                *guard.upgrader.last_failure.lock() = Some(PendingDeposits.to_string());
            } else if let Err(error) = result {
                tracing::warn!("an attempt to upgrade has failed: {error:#}");
                *guard.upgrader.last_failure.lock() = Some(format!("{error:#}"));
                retry_blocks = MAX_RETRY_BLOCKS.min(2 * retry_blocks);
                next_height = guard.base.get_tip_height().add_blocks(retry_blocks);
            }
            tokio::time::sleep(MIN_POLL_INTERVAL).await;
        }
        guard.upgrader.is_draining_deposits.store(is_draining, Ordering::Relaxed);
        guard.settlement.wait_for_height(next_height).await;
    }
}

async fn run_attempt_if_ready(guard: &Guard, era_parameters: EraParameters) -> anyhow::Result<()> {
    let read_decision =
        |guard: &Guard| Ok(guard.upgrader.participant.lock().get_decision().cloned());
    if let Some(decision) = run_blocking(guard, read_decision).await? {
        if block_in_place(|| read_view(guard, |view| decision.find_outcome(view.find_spender)))
            .is_some()
        {
            return Ok(());
        }
        let session =
            Session { guard, coins: decision.coins.clone(), height: decision.start_height };
        return session.cancel_on_error(session.broadcast_commit().await).await;
    }
    let status = fetch_status(guard, era_parameters).await?;
    if !status.obstacles.is_empty() || !status.waiting_for.is_empty() {
        return Ok(());
    }
    // Each participant's inventory is then at least as new as this one.
    let mut inventory = run_blocking(guard, collect_inventory).await?;
    let is_over_limit =
        block_in_place(|| inventory.needs_deposit_pause(&guard.settlement.get_view().ledger));
    ensure!(!is_over_limit, PendingDeposits);
    let session =
        Session { guard, coins: status.coins, height: guard.settlement.get_view().height };
    let result = async {
        let reports = session.call_all(&PauseSigning { height: session.height }).await?;
        reports.into_iter().for_each(|report| inventory.merge_report(report));
        let coins = session.coins.clone();
        fetch_conflict_proofs(guard, &mut inventory, coins.keys().copied().collect()).await;
        let plan = run_blocking(guard, move |guard| {
            Ok(read_view(guard, |view| Plan::build(view, era_parameters, inventory, coins))?)
        });
        let attempt = session.agree_on_plan(plan.await?).await?;
        tracing::info!(sweep_count = attempt.deposits.len(), "signing an upgrade");
        session.sign_sweeps(&attempt, &session.presign_vaults(&attempt).await?).await?;
        session.broadcast_commit().await
    };
    session.cancel_on_error(result.await).await
}

struct Session<'a> {
    guard: &'a Guard,
    /// By participant.
    coins: BTreeMap<Address, Coin>,
    /// The height of the pause.
    height: BaseHeight,
}

impl Session<'_> {
    async fn call_all<R: PeerRequest>(&self, request: &R) -> anyhow::Result<Vec<R::Response>> {
        self.call_each(self.coins.keys().copied().collect(), request).await
    }

    async fn call_each<R: PeerRequest>(
        &self,
        members: Vec<Address>,
        request: &R,
    ) -> anyhow::Result<Vec<R::Response>> {
        let calls = members.into_iter().map(|member| async move {
            let result = self.guard.peers.call(&member, request, CALL_TIMEOUT).await;
            result.with_context(|| format!("{} failed at {member}", R::NAME))
        });
        try_join_all(calls).await
    }

    /// Lets deposits resume before the attempt's timeout.
    async fn cancel_on_error(&self, result: anyhow::Result<()>) -> anyhow::Result<()> {
        if result.is_err() {
            let request = CancelAttempt { height: self.height };
            join_all(self.coins.keys().map(|it| self.guard.peers.call(it, &request, CALL_TIMEOUT)))
                .await;
        }
        result
    }

    async fn agree_on_plan(&self, plan: Plan) -> anyhow::Result<Arc<Attempt>> {
        let request = JoinPlan { plan };
        let answers = self.call_all(&request).await?;
        let mut signatures: Vec<_> = self.coins.keys().copied().zip(answers).collect();
        signatures
            .retain(|(address, _)| request.plan.signers.iter().any(|it| it.address == *address));
        self.call_all(&PrepareCommit { signatures }).await?;
        run_blocking(self.guard, |guard| {
            Ok(guard.upgrader.participant.lock().get_attempt()?.clone())
        })
        .await
    }

    async fn presign_vaults(&self, attempt: &Attempt) -> anyhow::Result<Vec<SweepId>> {
        let (mut batches, mut vault_count) = (Vec::<Vec<_>>::new(), MAX_BATCH_VAULTS);
        for terms in &attempt.deposits {
            let count = terms.count_vaults(&self.guard.genesis.parameters)?;
            vault_count += count;
            match batches.last_mut() {
                Some(batch) if vault_count <= MAX_BATCH_VAULTS => batch.push(terms.clone()),
                _ => {
                    batches.push(vec![terms.clone()]);
                    vault_count = count;
                }
            }
        }
        let mut indexes = Vec::new();
        for batch in batches {
            indexes.extend(self.presign_batch(&attempt.plan, batch).await?);
        }
        let build_id =
            |(sweep_index, first_vault_index)| SweepId { sweep_index, first_vault_index };
        Ok((0..).zip(indexes).map(build_id).collect())
    }

    /// Returns the first vault index of each of `deposits`.
    async fn presign_batch(
        &self,
        plan: &Plan,
        deposits: Vec<DepositTerms>,
    ) -> anyhow::Result<Vec<VaultIndex>> {
        let (guard, address) = (self.guard, self.guard.keys.get_address());
        let last_unusable = VaultIndex(plan.terms.first_vault_index.0.saturating_sub(1));
        let floor =
            Reservation::sign(&guard.network_id, &guard.keys.identity, address, last_unusable, 1);
        let config = build_config(guard).to_upgraded(plan.terms.era_parameters.get_era());
        let mut coordinator = Coordinator::new(config, address).with_highest_reservation(floor);
        let (operators, watchers): (Vec<_>, _) =
            plan.signers.iter().cloned().partition(|it| it.role == Role::Operator);
        let roster = Roster {
            base_height: plan.terms.roster_height,
            quorum: operators.len(),
            operators,
            watchers,
        };
        let mut round = coordinator.start_attempt(&roster, deposits, Duration::ZERO)?;
        loop {
            let recipients = round.get_recipients().iter().map(|member| member.address).collect();
            let call = PresignSweeps { request: round.get_request().clone() };
            let responses =
                self.call_each(recipients, &call).await?.into_iter().map(Some).collect();
            let finish_round = move |_: &_| {
                (coordinator.finish_round(round, responses, Duration::ZERO), coordinator)
            };
            match run_job(guard, finish_round).await? {
                (Progress::Continue(next), returned) => (round, coordinator) = (next, returned),
                (Progress::Certified(responses), _) => {
                    return Ok(responses.iter().map(|it| it.certificates[0].vault.index).collect());
                }
                (Progress::Failed(faults), _) => return Err(describe_faults(&faults)),
            }
        }
    }

    async fn sign_sweeps(&self, attempt: &Attempt, sweeps: &[SweepId]) -> anyhow::Result<()> {
        for sweeps in attempt.split_into_sessions(sweeps) {
            let proposal = SignSweeps(sweeps.to_vec());
            let groups = proposal.authorize(self.guard, self.guard.keys.get_address()).await?;
            let result = joint::collect_signatures(self.guard, &proposal, groups).await?;
            let signatures = result.map_err(|faults| describe_faults(&faults))?;
            self.call_all(&InsertSweeps { sweeps: proposal.0, signatures }).await?;
        }
        Ok(())
    }

    /// Returns once the commit or an abort is final.
    async fn broadcast_commit(&self) -> anyhow::Result<()> {
        let (guard, signatures) = (self.guard, self.call_all(&SignCommit).await?);
        let commit = run_blocking(guard, move |guard| {
            let participant = guard.upgrader.participant.lock();
            let commit = participant.get_decision().and_then(|it| it.complete_commit(&signatures));
            commit.context("a participant's signature of the commit is invalid")
        });
        let commit = commit.await?;
        let txid = commit.compute_txid();
        tracing::info!(%txid, "broadcasting the commit of an upgrade");
        let deadline =
            guard.base.get_tip_height().add_blocks(guard.genesis.parameters.select_timeout);
        let broadcast = Broadcast::new(Class::Exit, commit).with_open_anchor(COMMIT_ANCHOR_VOUT);
        guard.broadcaster.submit(vec![broadcast.with_deadline(deadline)]).await;
        guard.broadcaster.wait_for_outcome(txid).await;
        Ok(())
    }
}

fn describe_faults(faults: &[Fault]) -> anyhow::Error {
    anyhow!(faults.iter().map(Fault::to_string).collect::<Vec<_>>().join("; "))
}
