//! Runs [`tovana_bridge::joint`] between guards. A [`Policy`] decides what is signed.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context as _;
use axum::Router;
use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use parking_lot::Mutex;
use tovana_bridge::joint::{Coordinator, Group, Progress, Request, Response, Signer};
use tovana_bridge::presign::{Fault, Refusal};
use tovana_protocol::{Address, Signature};

use crate::Guard;
use crate::cosign::{CallLimiter, run_job};
use crate::peer::{self, PeerRequest};

/// A signer needs under a second of CPU for the largest session.
pub const ROUND_TIMEOUT: Duration = Duration::from_secs(20);

/// A proposal to spend vaults, with the rule by which each signer judges it.
pub trait Policy: Clone + BorshSerialize + BorshDeserialize + Send + Sync + 'static {
    /// The name of the peer route.
    const NAME: &str;

    /// Returns the sighashes that `coordinator` may have signed, from this guard's own view. It
    /// runs before both rounds, so a guard that changes its decision between them signs nothing.
    fn authorize(
        &self,
        guard: &Guard,
        coordinator: Address,
    ) -> impl Future<Output = anyhow::Result<Vec<Group>>> + Send;
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct JointCall<P> {
    pub proposal: P,
    pub request: Request,
}

impl<P: Policy> PeerRequest for JointCall<P> {
    const NAME: &str = P::NAME;
    type Response = Response;
}

/// Returns the signer's route.
pub fn build_routes<P: Policy>(guard: &Guard) -> Router {
    let signer = Arc::new(Mutex::new(Signer::new(guard.keys.get_address(), &guard.keys.musig)));
    let calls = Arc::new(CallLimiter::default());
    peer::route(guard, move |guard: Guard, coordinator, call: JointCall<P>| {
        let (signer, permit) = (signer.clone(), calls.try_acquire_permit(coordinator));
        async move {
            let _permit = permit.context("the coordinator has too many open calls")?;
            let groups = match call.proposal.authorize(&guard, coordinator).await {
                Ok(groups) => groups,
                Err(error) => {
                    return Ok(Response::Refused(Refusal::InvalidRequest(format!("{error:#}"))));
                }
            };
            run_job(&guard, move |_| {
                signer.lock().handle_request(coordinator, groups, call.request, rand::random())
            })
            .await
        }
    })
}

/// Runs one session. Returns the signatures by group and sighash, or the signers that failed.
pub async fn collect_signatures<P: Policy>(
    guard: &Guard,
    proposal: &P,
    groups: Vec<Group>,
) -> anyhow::Result<Result<Vec<Vec<Signature>>, Vec<Fault>>> {
    let mut coordinator = Coordinator::new(groups);
    loop {
        let calls = (coordinator.get_requests().iter())
            .map(|(signer, request)| call_signer(guard, *signer, proposal, request));
        let responses = join_all(calls).await.into_iter().flatten().collect();
        match run_job(guard, move |_| coordinator.process_responses(responses)).await? {
            Ok(Progress::Continue(next)) => coordinator = next,
            Ok(Progress::Signed(signatures)) => return Ok(Ok(signatures)),
            Err(faults) => return Ok(Err(faults)),
        }
    }
}

async fn call_signer<P: Policy>(
    guard: &Guard,
    signer: Address,
    proposal: &P,
    request: &Request,
) -> Option<(Address, Response)> {
    let call = JointCall { proposal: proposal.clone(), request: request.clone() };
    let result = guard.peers.call(&signer, &call, ROUND_TIMEOUT).await;
    let result = result.inspect_err(|error| tracing::debug!(%signer, "no response: {error}"));
    Some((signer, result.ok()?))
}
