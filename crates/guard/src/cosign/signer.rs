//! Answers coordinators: runs the signer, persists, and only then responds.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Context as _;
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tovana_bridge::presign::{MAX_MESSAGE_BYTES, Refusal, Request, Response};
use tovana_protocol::Address;

use super::environment::has_operator_quorum;
use super::workers::run_job;
use crate::Guard;
use crate::peer::PeerRequest;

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
    let permit = guard.cosigner.calls.try_acquire_permit(coordinator);
    let permit = permit.context("the coordinator has too many open calls")?;
    let job = move |guard: &Guard| {
        let _permit = permit;
        let Some(signer) = guard.get_signer() else {
            return Ok(Response::Refused(Refusal::NotReady));
        };
        if let Request::Propose(proposal) = &request
            && !has_operator_quorum(guard, &proposal.signers)
        {
            return Ok(Response::Refused(Refusal::from_reason(
                "signers has no quorum of operators",
            )));
        }
        if matches!(&request, Request::Propose(proposal) if proposal.has_sweep()) {
            return Ok(Response::Refused(Refusal::from_reason("only an upgrade has sweeps")));
        }
        let (response, record) = signer.handle_request(guard, coordinator, request);
        if let Some(record) = record {
            guard.graphs.write_record(&record).inspect_err(|error| {
                tracing::error!("cannot store a presigning record: {error:#}");
            })?;
        }
        Ok(response)
    };
    run_job(&guard, job).await?
}
