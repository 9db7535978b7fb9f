//! Answers coordinators: runs the signer, persists, and only then responds.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Context as _;
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tovana_bridge::check_last_vault;
use tovana_bridge::presign::{MAX_MESSAGE_BYTES, Proposal, Record, Refusal, Request, Response};
use tovana_ledger::Rules;
use tovana_protocol::Address;

use super::checks::can_reserve_indexes;
use super::environment::has_operator_quorum;
use super::permits::charge_proposal;
use super::workers::run_job;
use crate::Guard;
use crate::peer::PeerRequest;
use crate::registry::check_cosigning_allowed;

/// The service whose only route is [`answer_call`].
pub const SIGNER_SERVICE: &str = "presign-signer";

/// A correct coordinator has one call open. A faulty one cannot crowd out the others.
const MAX_CALLS_PER_COORDINATOR: usize = 3;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PresignCall(pub Request);

impl PeerRequest for PresignCall {
    const NAME: &str = "presign";
    const MAX_BYTES: usize = MAX_MESSAGE_BYTES;
    type Response = Response;
}

#[derive(Default)]
pub(crate) struct CallLimiter(Mutex<BTreeMap<Address, Arc<Semaphore>>>);

impl CallLimiter {
    pub fn try_acquire_permit(&self, coordinator: Address) -> Option<OwnedSemaphorePermit> {
        let create_semaphore = || Arc::new(Semaphore::new(MAX_CALLS_PER_COORDINATOR));
        let semaphore = self.0.lock().entry(coordinator).or_insert_with(create_semaphore).clone();
        semaphore.try_acquire_owned().ok()
    }
}

pub async fn answer_call(
    guard: Guard,
    coordinator: Address,
    PresignCall(request): PresignCall,
) -> anyhow::Result<Response> {
    let job = move |guard: &Guard| {
        let (response, record) = match sign_request(guard, coordinator, request) {
            Ok(answer) => answer,
            Err(refusal) => return Ok(Response::Refused(refusal)),
        };
        if let Some(record) = record {
            guard.graphs.write_record(&record).inspect_err(|error| {
                tracing::error!("cannot store a presigning record: {error:#}");
            })?;
        }
        Ok(if guard.is_paused_by_upgrade() {
            Response::Refused(Refusal::NotReady)
        } else {
            response
        })
    };
    run_call(&guard, coordinator, job).await
}

/// Runs `job` on a presigning worker, within the coordinator's limit of open calls.
pub(super) async fn run_call<T: Send + 'static>(
    guard: &Guard,
    coordinator: Address,
    job: impl FnOnce(&Guard) -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    let permit = guard.cosigner.calls.try_acquire_permit(coordinator);
    let permit = permit.context("the coordinator has too many open calls")?;
    run_job(guard, move |guard| {
        let _permit = permit;
        job(guard)
    })
    .await?
}

fn sign_request(
    guard: &Guard,
    coordinator: Address,
    request: Request,
) -> Result<(Response, Option<Record>), Refusal> {
    let signer =
        guard.get_signer().filter(|_| !guard.is_paused_by_upgrade()).ok_or(Refusal::NotReady)?;
    // In era 1, a member with no seat may coordinate.
    if matches!(request, Request::Reserve { .. })
        && Rules::from_genesis(&guard.genesis).requires_permits()
        && !can_reserve_indexes(&guard.list_ledgers().map(|it| it.get_member(&coordinator)))
    {
        return Err(Refusal::from_reason("the coordinator has no seat"));
    }
    let mut reservation = None;
    if let Request::Propose(proposal) = &request {
        check_proposal(guard, proposal)?;
        reservation = Some(proposal.reservation.clone());
    }
    let (response, record) = signer.handle_request(guard, coordinator, request);
    if let Some(Record::Graph(graph)) = &record {
        charge_proposal(guard, &graph.proposal)?;
    }
    // The answer has Rejects, and an upgrade must know how far they reach.
    let reservation = reservation.filter(|it| {
        matches!(response, Response::Nonces { .. })
            && it.get_indexes().end > guard.find_unused_index().0
    });
    Ok((response, record.or(reservation.map(Record::Reservation))))
}

fn check_proposal(guard: &Guard, proposal: &Proposal) -> Result<(), Refusal> {
    if !has_operator_quorum(guard, &proposal.signers) {
        return Err(Refusal::from_reason("signers has no quorum of operators"));
    }
    check_cosigning_allowed(guard).map_err(Refusal::from_reason)?;
    if proposal.has_sweep() {
        return Err(Refusal::from_reason("only an upgrade has sweeps"));
    }
    let (parameters, minimum) = (&guard.genesis.parameters, guard.genesis.get_min_vault_amount());
    (proposal.deposits.iter())
        .try_for_each(|terms| check_last_vault(terms.amount, parameters, minimum))
        .map_err(Refusal::from_reason)
}
