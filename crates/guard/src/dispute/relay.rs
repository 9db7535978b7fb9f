//! Makes a claimant serve standing watchers.
//!
//! A standing watcher signs no vaults, so it cannot refuse a claimant that refuses it. It asks
//! the signers to repeat its call. A signer that gets no valid answer to a valid call leaves the
//! claimant out of new vaults, and repeats the call by itself until it does get one.

use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use tovana_dispute::FinalizedChain as _;
use tovana_dispute::graph::Graph;
use tovana_dispute::setup::{Acceptance, Offer};
use tovana_protocol::graph::FanOutTree;
use tovana_protocol::{Address, BaseHeight, Member, Parameters, encode};

use super::acceptor::{is_offer_outdated, verify_offer};
use super::calls;
use super::chain_view::ChainView;
use super::coverage::{is_unspent, list_standing_channels};
use super::fair_queue::KeyedLock;
use super::messages::{ConfirmChannel, MAX_CHANNEL_BYTES, OpenChannel, SETUP_TIMEOUT, SignRejects};
use super::prefetcher::get_last_page;
use super::priority::SetupPriority;
use super::records::{ChannelKind, REPLACEMENT_AGE_BLOCKS};
use super::roles::{get_member, is_standing_watcher};
use crate::peer::{self, PeerRequest};
use crate::{Guard, Service};
use tovana_transport::run_blocking;

/// Relaying a confirmation takes two setup calls.
pub const RELAY_TIMEOUT: Duration = SETUP_TIMEOUT.saturating_mul(2);
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct RelayCall {
    pub claimant: Address,
    pub request: RelayedRequest,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum RelayedRequest {
    Open(OpenChannel),
    /// Sent by version 0.1.0. The signer checks it against the acceptance that it gets itself.
    Confirm(ConfirmChannel),
    Rejects(SignRejects),
    /// The acceptance proves which labels the claimant gave the watcher. Without it, a claimant that
    /// gives the signer other labels makes a valid confirmation look like the watcher's fault.
    ConfirmAcceptance(ConfirmChannel, Acceptance),
}

/// A call without its acceptance, which takes megabytes and is verified only once.
struct AdmittedCall {
    claimant: Address,
    request: AdmittedRequest,
}

enum AdmittedRequest {
    Open(OpenChannel),
    Confirm { request: ConfirmChannel, is_verified: bool },
    Rejects(SignRejects),
}

impl PeerRequest for RelayCall {
    const NAME: &str = "relay-channel-call";
    const MAX_BYTES: usize = MAX_CHANNEL_BYTES;
    /// The claimant's encoded answer.
    type Response = Vec<u8>;
}

/// A valid call that got no valid answer.
#[derive(Clone)]
pub struct Refusal {
    call: Arc<AdmittedCall>,
    pub first_height: BaseHeight,
}

/// Whose fault a failed call is. Only the claimant's counts as a refusal.
enum Fault {
    Watcher(anyhow::Error),
    Claimant(anyhow::Error),
}

pub fn build_service(guard: &Guard) -> Service {
    // One call at a time for each pair, so that a watcher's backlog delays only that watcher.
    let locks = Arc::new(KeyedLock::new());
    let routes = peer::route(guard, move |guard: Guard, watcher, call: RelayCall| {
        let locks = locks.clone();
        async move {
            let _lock = locks.lock((watcher, call.claimant)).await?;
            relay_call(&guard, watcher, admit_call(&guard, watcher, call).await?.into()).await
        }
    });
    Service::from_task("channel-relay", retry_refused_calls).with_routes(routes)
}

async fn retry_refused_calls(guard: Guard) -> anyhow::Result<()> {
    loop {
        tokio::time::sleep(RETRY_INTERVAL).await;
        let refusals = guard.channels.refusals.read().clone();
        let retries =
            refusals.into_iter().map(|(key, refusal)| relay_call(&guard, key.1, refusal.call));
        futures::future::join_all(retries).await;
    }
}

async fn admit_call(
    guard: &Guard,
    watcher: Address,
    RelayCall { claimant, request }: RelayCall,
) -> anyhow::Result<AdmittedCall> {
    let request = match request {
        RelayedRequest::Open(request) => AdmittedRequest::Open(request),
        RelayedRequest::Confirm(request) => {
            AdmittedRequest::Confirm { request, is_verified: false }
        }
        RelayedRequest::Rejects(request) => AdmittedRequest::Rejects(request),
        RelayedRequest::ConfirmAcceptance(request, acceptance) => {
            let member = check_parties(guard, watcher, claimant)?;
            check_offer(guard, watcher, &member, &request.offer).await?;
            let offer = request.offer.clone();
            let graph = calls::run_verification(guard, SetupPriority::Normal, move || {
                Ok(acceptance.verify(&offer)?)
            })
            .await?;
            check_confirmation(guard, claimant, &request, &graph)?;
            AdmittedRequest::Confirm { request, is_verified: true }
        }
    };
    Ok(AdmittedCall { claimant, request })
}

async fn relay_call(
    guard: &Guard,
    watcher: Address,
    call: Arc<AdmittedCall>,
) -> anyhow::Result<Vec<u8>> {
    let (claimant, result) = (call.claimant, forward_call(guard, watcher, &call).await);
    let mut refusals = guard.channels.refusals.write();
    match (refusals.entry((claimant, watcher)), &result) {
        (Entry::Vacant(entry), Err(Fault::Claimant(_))) => {
            tracing::warn!(%claimant, %watcher, "a claimant refuses a standing watcher");
            entry.insert(Refusal { call, first_height: guard.base.get_finalized_height() });
        }
        // Serving some other call does not make up for the refused one.
        (Entry::Occupied(entry), Ok(_) | Err(Fault::Watcher(_)))
            if Arc::ptr_eq(&entry.get().call, &call) =>
        {
            entry.remove();
        }
        _ => {}
    }
    result.map_err(|(Fault::Watcher(error) | Fault::Claimant(error))| error)
}

async fn forward_call(
    guard: &Guard,
    watcher: Address,
    call: &AdmittedCall,
) -> Result<Vec<u8>, Fault> {
    let claimant = check_parties(guard, watcher, call.claimant).map_err(Fault::Watcher)?;
    let assign_fault = |offer: &Offer, error| match is_offer_outdated(guard, offer, &error) {
        true => Fault::Watcher(error),
        false => Fault::Claimant(error),
    };
    let open_channel = async |offer: &Offer| {
        check_offer(guard, watcher, &claimant, offer).await.map_err(Fault::Watcher)?;
        let answer = calls::open_channel(guard, claimant.address, offer).await;
        answer.map_err(|error| assign_fault(offer, error))
    };
    match &call.request {
        AdmittedRequest::Open(request) => Ok(encode(&open_channel(&request.offer).await?.0)),
        AdmittedRequest::Confirm { request, is_verified } => {
            if *is_verified {
                // Since the verification, the watcher may have spent the root, or the offer expired.
                let result = check_offer(guard, watcher, &claimant, &request.offer).await;
                result.map_err(Fault::Watcher)?;
            } else {
                let (_, graph) = open_channel(&request.offer).await?;
                check_confirmation(guard, claimant.address, request, &graph)
                    .map_err(Fault::Watcher)?;
            }
            let receipt = calls::confirm_channel(guard, claimant.address, request.clone()).await;
            let receipt = receipt.map_err(|error| assign_fault(&request.offer, error))?;
            let (chain, terms) = (ChainView::new(guard), receipt.terms);
            let spend = chain.find_spender(terms.channel_root);
            let spend_height = spend.map_err(|it| Fault::Watcher(it.into()))?.map(|it| it.height);
            let age_blocks =
                request.offer.terms.statement.start_height.count_blocks_since(terms.start_height);
            check_receipt_channel(
                &guard.genesis.parameters,
                chain.height,
                age_blocks,
                spend_height,
            )
            .map_err(Fault::Claimant)?;
            run_blocking(guard, move |guard| guard.channels.insert_announced(&[receipt]))
                .await
                .map_err(Fault::Watcher)?;
            Ok(encode(&receipt))
        }
        AdmittedRequest::Rejects(request) => {
            let reject_tree =
                check_page(guard, &claimant.address, request).map_err(Fault::Watcher)?;
            let trees = (claimant.get_claim_tree(), reject_tree);
            let answer = calls::request_rejects(guard, claimant.address, trees, request.page);
            Ok(encode(&answer.await.map_err(Fault::Claimant)?))
        }
    }
}

/// A claimant at its limit answers with its newest open channel. If it is correct, that is never
/// one that is due for replacement, or whose game has ended. `age_blocks` is as of the offer's start.
fn check_receipt_channel(
    parameters: &Parameters,
    final_height: BaseHeight,
    age_blocks: u32,
    root_spend_height: Option<BaseHeight>,
) -> anyhow::Result<()> {
    ensure!(
        age_blocks < REPLACEMENT_AGE_BLOCKS,
        "the receipt is for a channel that is {age_blocks} blocks older than the offer"
    );
    let spent_blocks = root_spend_height.map_or(0, |it| final_height.count_blocks_since(it));
    ensure!(
        spent_blocks <= parameters.game_timeout,
        "the receipt is for a channel whose root was spent {spent_blocks} blocks ago"
    );
    Ok(())
}

fn check_parties(guard: &Guard, watcher: Address, claimant: Address) -> anyhow::Result<Member> {
    ensure!(is_standing_watcher(guard, &watcher), "{watcher} is not a standing watcher");
    get_member(guard, &claimant)
}

fn check_confirmation(
    guard: &Guard,
    claimant: Address,
    request: &ConfirmChannel,
    graph: &Graph,
) -> anyhow::Result<()> {
    let kind = request.kind;
    ensure!(kind == ChannelKind::Primary, "kind is {kind:?}; expected Primary");
    request.clone().verify(&guard.network_id, claimant, graph).map(drop)
}

async fn check_offer(
    guard: &Guard,
    watcher: Address,
    claimant: &Member,
    offer: &Offer,
) -> anyhow::Result<()> {
    let challenger = offer.terms.bond.challenger;
    ensure!(challenger == watcher, "the offer is from {challenger}; expected {watcher}");
    // The claimant refuses a spent root only at finality, so this node refuses it first.
    let root = offer.terms.statement.channel_root;
    ensure!(is_unspent(guard, root)?, "channel_root {root} is spent");
    verify_offer(guard, claimant, offer).await
}

fn check_page(
    guard: &Guard,
    claimant: &Address,
    request: &SignRejects,
) -> anyhow::Result<FanOutTree> {
    ensure!(request.page <= get_last_page(guard), "page {} has no vaults", request.page.0);
    let mut trees = list_standing_channels(guard, claimant)?.into_iter();
    trees
        .find(|tree| tree.root == request.reject_root)
        .with_context(|| format!("no announced channel has reject root {}", request.reject_root))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dispute::roles::ChallengerRole;

    #[test]
    fn receipt_of_an_old_or_closed_channel_is_a_refusal_that_a_correct_claimant_avoids() {
        let parameters = Parameters::default();
        let final_height = BaseHeight(parameters.game_timeout + 2);
        let is_accepted = |age_blocks, spend_height| {
            check_receipt_channel(&parameters, final_height, age_blocks, spend_height).is_ok()
        };
        assert_eq!([2, 1].map(|height| is_accepted(0, Some(BaseHeight(height)))), [true, false]);
        let ages = [REPLACEMENT_AGE_BLOCKS - 1, REPLACEMENT_AGE_BLOCKS];
        assert_eq!(ages.map(|age_blocks| is_accepted(age_blocks, None)), [true, false]);
        let get_limit = |age_blocks| {
            ChallengerRole::StandingWatcher.get_limit_at_age(ChannelKind::Primary, age_blocks)
        };
        assert_eq!(ages.map(get_limit), [2, 3]);
    }
}
