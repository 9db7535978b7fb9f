//! The calling side of [`messages`](super::messages). Each call verifies the claimant's answer.

use std::sync::Arc;

use anyhow::ensure;
use tokio::sync::Semaphore;
use tokio::task::{self, JoinSet};
use tovana_dispute::graph::Graph;
use tovana_dispute::setup::{Acceptance, Offer};
use tovana_dispute::verify_reject_signature;
use tovana_protocol::graph::{ClaimTree, FanOutTree};
use tovana_protocol::{Address, Signature, VaultIndex, decode};
use tovana_transport::run_blocking;

use super::fair_queue::KeyedLock;
use super::messages::{ConfirmChannel, OpenChannel, RejectPage, SETUP_TIMEOUT, SignRejects};
use super::priority::SetupPriority;
use super::records::ChannelReceipt;
use super::relay::{RELAY_TIMEOUT, RelayCall, RelayedRequest};
use super::roles::{count_standing_watchers, is_standing_watcher, list_signers};
use crate::Guard;
use crate::peer::PeerRequest;

/// Verifying an acceptance takes a core and tens of megabytes.
const MAX_CONCURRENT_VERIFICATIONS: usize = 8;

pub struct CallLimits {
    /// A claimant serves its senders in turn. With one call open to each, a timeout is therefore
    /// the claimant's fault, and never that of this node's other calls.
    claimants: KeyedLock<Address>,
    verifications: Semaphore,
}

impl CallLimits {
    pub fn new() -> Self {
        let verifications = Semaphore::new(MAX_CONCURRENT_VERIFICATIONS);
        Self { claimants: KeyedLock::new(), verifications }
    }
}

pub async fn open_channel(
    guard: &Guard,
    claimant: Address,
    offer: &Offer,
) -> anyhow::Result<(Acceptance, Graph)> {
    let (request, offer) = (OpenChannel { offer: offer.clone() }, offer.clone());
    let to_relayed = |_: &_, request| Ok(RelayedRequest::Open(request));
    let priority = SetupPriority::from_parties(guard, &offer.terms.bond.challenger, &claimant);
    let scheduler = guard.channels.setup_scheduler.clone();
    call_claimant(guard, claimant, priority, request, to_relayed, move |acceptance| {
        let graph = scheduler.run_job(priority, || acceptance.verify(&offer))?;
        Ok((acceptance, graph))
    })
    .await
}

/// The receipt names the same parties and kind, but at the claimant's limit not the same channel.
pub async fn confirm_channel(
    guard: &Guard,
    claimant: Address,
    request: ConfirmChannel,
) -> anyhow::Result<ChannelReceipt> {
    let network_id = guard.network_id;
    let expected = (claimant, request.offer.terms.bond.challenger, request.kind);
    let to_relayed = |guard: &Guard, request: ConfirmChannel| {
        let acceptance = guard.channels.read_acceptance(&request.offer.compute_id())?;
        Ok(RelayedRequest::ConfirmAcceptance(request, acceptance))
    };
    let priority = SetupPriority::from_parties(guard, &expected.1, &claimant);
    call_claimant(guard, claimant, priority, request, to_relayed, move |receipt| {
        let actual = (receipt.terms.claimant, receipt.terms.challenger, receipt.terms.kind);
        ensure!(actual == expected, "the receipt is for {actual:?}; expected {expected:?}");
        receipt.verify_signatures(&network_id)?;
        Ok(receipt)
    })
    .await
}

pub async fn request_rejects(
    guard: &Guard,
    claimant: Address,
    trees @ (_, reject_tree): (ClaimTree, FanOutTree),
    page: RejectPage,
) -> anyhow::Result<Vec<Signature>> {
    let request = SignRejects { reject_root: reject_tree.root, page };
    let to_relayed = |_: &_, request| Ok(RelayedRequest::Rejects(request));
    call_claimant(guard, claimant, SetupPriority::Normal, request, to_relayed, move |signatures| {
        let (actual, expected) = (signatures.len(), page.get_indexes().len());
        ensure!(actual == expected, "got {actual} Reject signatures; expected {expected}");
        for (index, signature) in page.get_indexes().zip(&signatures) {
            let is_valid = verify_reject_signature(trees, VaultIndex(index), signature);
            ensure!(is_valid, "the Reject signature of vault {index} is invalid");
        }
        Ok(signatures)
    })
    .await
}

pub async fn run_verification<T: Send + 'static>(
    guard: &Guard,
    priority: SetupPriority,
    verify: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    let _permit = guard.channels.call_limits[priority as usize].verifications.acquire().await?;
    task::spawn_blocking(verify).await?
}

/// A standing watcher that gets no valid answer repeats the call through every signer.
async fn call_claimant<R: PeerRequest, T: Send + 'static>(
    guard: &Guard,
    claimant: Address,
    priority: SetupPriority,
    request: R,
    to_relayed: fn(&Guard, R) -> anyhow::Result<RelayedRequest>,
    verify: impl FnOnce(R::Response) -> anyhow::Result<T> + Clone + Send + Sync + 'static,
) -> anyhow::Result<T> {
    let limits = &guard.channels.call_limits[priority as usize];
    let check_answer = |answer: anyhow::Result<R::Response>| {
        let verify = verify.clone();
        async move {
            let answer = answer?;
            run_verification(guard, priority, move || verify(answer)).await
        }
    };
    let lock = limits.claimants.lock(claimant).await?;
    let answer = guard.peers.call(&claimant, &request, SETUP_TIMEOUT).await;
    let result = check_answer(answer.map_err(Into::into)).await;
    drop(lock);
    if result.is_ok() || !is_standing_watcher(guard, &guard.keys.get_address()) {
        return result;
    }

    let request = run_blocking(guard, move |guard| to_relayed(guard, request)).await?;
    let call = Arc::new(RelayCall { claimant, request });
    // At a signer, the call can wait for one call of each other standing watcher.
    let timeout = RELAY_TIMEOUT * count_standing_watchers(guard).max(1) as u32;
    let mut relays = JoinSet::new();
    for signer in list_signers(guard).into_iter().filter(|signer| signer.address != claimant) {
        let (guard, call) = (guard.clone(), call.clone());
        relays.spawn(async move {
            Ok(decode(&guard.peers.call(&signer.address, &*call, timeout).await?)?)
        });
    }
    while let Some(answer) = relays.join_next().await {
        if let Ok(value) = check_answer(answer?).await {
            return Ok(value);
        }
    }
    result
}
