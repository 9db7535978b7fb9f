//! The peer calls of an upgrade, and a participant's answers.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use axum::Router;
use borsh::{BorshDeserialize, BorshSerialize};
use tovana_bridge::joint::Group;
use tovana_bridge::presign::{MAX_MESSAGE_BYTES, Request, Response};
use tovana_protocol::base::Txid;
use tovana_protocol::{Address, BaseHeight, EraParameters, Signature, Vault};
use tovana_transport::run_blocking;
use tovana_upgrade::{Consent, Inventory, Participant, Plan, SweepId, View};

use super::DECISIONS;
use super::environment::NextEra;
use super::inventory::{collect_inventory, read_view};
use super::status::{Readiness, check_watchers_included, read_readiness};
use crate::cosign::{build_config, run_job};
use crate::dispute::build_blocking_route;
use crate::peer::{self, PeerRequest};
use crate::registry::check_cosigning_allowed;
use crate::{Guard, joint};

/// A plan of the most sweeps, each with the most vaults.
pub(super) const MAX_PLAN_BYTES: usize = 80 << 20;
const SETTLEMENT_TIMEOUT: Duration = Duration::from_secs(10);

/// Any member may ask. Every other call is the coordinator's.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct GetReadiness {
    pub era_parameters: EraParameters,
}

impl PeerRequest for GetReadiness {
    const NAME: &str = "upgrade-readiness";
    type Response = Readiness;
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct GetConflictProofs {
    pub txids: BTreeSet<Txid>,
}

impl PeerRequest for GetConflictProofs {
    const NAME: &str = "upgrade-conflicts";
    const MAX_BYTES: usize = MAX_MESSAGE_BYTES;
    type Response = Vec<Vec<u8>>;
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct CancelAttempt {
    pub height: BaseHeight,
}

impl PeerRequest for CancelAttempt {
    const NAME: &str = "upgrade-cancel";
    type Response = ();
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct PauseSigning {
    pub height: BaseHeight,
}

impl PeerRequest for PauseSigning {
    const NAME: &str = "upgrade-pause";
    const MAX_BYTES: usize = MAX_MESSAGE_BYTES;
    type Response = Inventory;
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct JoinPlan {
    pub plan: Plan,
}

impl PeerRequest for JoinPlan {
    const NAME: &str = "upgrade-join";
    const MAX_BYTES: usize = MAX_PLAN_BYTES;
    type Response = Signature;
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct PrepareCommit {
    pub signatures: Vec<(Address, Signature)>,
}

impl PeerRequest for PrepareCommit {
    const NAME: &str = "upgrade-prepare";
    type Response = ();
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct PresignSweeps {
    pub request: Request,
}

impl PeerRequest for PresignSweeps {
    const NAME: &str = "upgrade-presign";
    const MAX_BYTES: usize = MAX_MESSAGE_BYTES;
    type Response = Response;
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct InsertSweeps {
    pub sweeps: Vec<SweepId>,
    pub signatures: Vec<Vec<Signature>>,
}

impl PeerRequest for InsertSweeps {
    const NAME: &str = "upgrade-sweeps";
    type Response = ();
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct SignCommit;

impl PeerRequest for SignCommit {
    const NAME: &str = "upgrade-commit";
    type Response = Signature;
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct SignSweeps(pub Vec<SweepId>);

impl joint::Policy for SignSweeps {
    const NAME: &str = "upgrade-sign";

    async fn authorize(&self, guard: &Guard, coordinator: Address) -> anyhow::Result<Vec<Group>> {
        run_step(guard.clone(), coordinator, self.clone(), |guard, participant, _, Self(sweeps)| {
            let mut certified = Vec::new();
            let has_graph = |vault: &Vault| {
                if !certified.contains(vault)
                    && let Ok(Some(graph)) = guard.graphs.get_graph(vault.index)
                {
                    certified =
                        graph.proposal.build_vaults(&build_config(guard)).unwrap_or_default();
                }
                certified.contains(vault)
            };
            Ok(participant.authorize_sweeps(&sweeps, has_graph)?)
        })
        .await
    }
}

type Step<R, T> = fn(&Guard, &mut Participant, View, R) -> anyhow::Result<T>;

pub(super) fn build_routes(guard: &Guard) -> Router {
    let routes = [
        build_blocking_route(guard, |guard, _, GetReadiness { era_parameters }| {
            Ok(read_readiness(guard, era_parameters))
        }),
        peer::route(guard, pause_signing),
        peer::route(guard, presign_sweeps),
        joint::build_routes::<SignSweeps>(guard),
        route_step(guard, |guard, _, _, GetConflictProofs { txids }| {
            Ok(collect_inventory(guard)?.encode_conflict_proofs(&txids))
        }),
        route_step(guard, |_, participant, _, CancelAttempt { height }| {
            participant.cancel_attempt(height);
            Ok(())
        }),
        route_step(guard, |_, participant, view, JoinPlan { plan }| {
            Ok(participant.join_plan(view, plan)?)
        }),
        route_step(guard, |_, participant, view, PrepareCommit { signatures }| {
            Ok(participant.prepare_commit(view, signatures)?)
        }),
        route_step(guard, |_, participant, _, InsertSweeps { sweeps, signatures }| {
            Ok(participant.insert_sweeps(&sweeps, signatures)?)
        }),
        route_step(guard, |guard, participant, view, SignCommit| {
            check_current_view(guard)?;
            if let Ok(attempt) = participant.get_attempt() {
                let is_signer =
                    |address| attempt.plan.signers.iter().any(|it| it.address == address);
                check_watchers_included(&guard.side_chain.get_head(), is_signer)?;
            }
            participant.sign_commit(view, guard.base.get_tip_height(), |decision| {
                *guard.upgrader.decided_era.lock() = Some(decision.terms.era_parameters);
                Ok(guard.store.insert(DECISIONS, &decision.commit_txid, decision)?)
            })
        }),
    ];
    routes.into_iter().fold(Router::new(), Router::merge)
}

fn route_step<R: PeerRequest>(guard: &Guard, step: Step<R, R::Response>) -> Router {
    peer::route(guard, move |guard, sender, request| run_step(guard, sender, request, step))
}

async fn run_step<R: Send + 'static, T: Send + 'static>(
    guard: Guard,
    sender: Address,
    request: R,
    step: Step<R, T>,
) -> anyhow::Result<T> {
    ensure!(guard.find_upgrade_coordinator() == Some(sender), "{sender} is not the coordinator");
    let permit = guard.upgrader.step_permit.clone().acquire_owned().await?;
    // The thread owns the permit, because it outlives a cancelled request.
    run_blocking(&guard, move |guard| {
        let _permit = permit;
        let mut participant = guard.upgrader.participant.lock();
        read_view(guard, |view| step(guard, &mut participant, view, request))
    })
    .await
}

/// In a stale view, a vault could look free although its Claim has aged.
pub(super) fn check_current_view(guard: &Guard) -> anyhow::Result<()> {
    let settled_height = guard.settlement.get_view().height;
    let lag_blocks = guard.base.get_finalized_height().count_blocks_since(settled_height);
    let is_current =
        guard.base.is_synced() && lag_blocks <= guard.genesis.parameters.select_timeout;
    ensure!(is_current, "its settlement or its base chain is catching up");
    Ok(())
}

async fn pause_signing(
    guard: Guard,
    sender: Address,
    request: PauseSigning,
) -> anyhow::Result<Inventory> {
    let wait =
        tokio::time::timeout(SETTLEMENT_TIMEOUT, guard.settlement.wait_for_height(request.height));
    wait.await.with_context(|| format!("settlement is below height {}", request.height))?;
    run_step(guard, sender, request, |guard, participant, _, PauseSigning { height }| {
        check_current_view(guard)?;
        let coin = *guard.upgrader.coin.lock();
        let (era_parameters, coin) =
            guard.get_upgrade_consent().zip(coin).context("it has not consented")?;
        let consent = Consent { era_parameters, coin };
        Ok(participant.pause_signing(consent, height, collect_inventory(guard)?)?)
    })
    .await
}

async fn presign_sweeps(
    guard: Guard,
    sender: Address,
    call: PresignSweeps,
) -> anyhow::Result<Response> {
    let authorize = run_step(guard.clone(), sender, call.request, |_, participant, _, request| {
        participant.authorize_presigning(&request)?;
        Ok((request, participant.get_attempt()?.plan.terms.era_parameters))
    });
    let (request, era_parameters) = authorize.await?;
    let job = move |guard: &Guard| {
        check_cosigning_allowed(guard)?;
        let signer = guard.get_signer().context("it does not sign vaults now")?;
        let (response, record) =
            signer.handle_request(&NextEra { guard, era_parameters }, sender, request);
        record.map(|record| guard.graphs.write_record(&record)).transpose()?;
        Ok(response)
    };
    run_job(&guard, job).await?
}
