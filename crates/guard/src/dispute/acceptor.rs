//! The claimant's side of channel setup.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use parking_lot::Mutex;
use tovana_bridge::Reject;
use tovana_dispute::graph::Graph;
use tovana_dispute::setup::{Acceptance, ChannelId, Offer, derive_labels};
use tovana_dispute::{ChannelPhase, FinalizedChain as _};
use tovana_keys::ToBitcoin as _;
use tovana_ledger::Rules;
use tovana_protocol::base::TxOut;
use tovana_protocol::{Address, Member, Parameters, Signature, VaultIndex};

use super::backup::replicate_accepted;
use super::chain_view::ChainView;
use super::fair_queue::FairQueue;
use super::games::build_statement;
use super::messages::{ConfirmChannel, OpenChannel, RejectPage, SignRejects};
use super::priority::SetupPriority;
use super::records::{AcceptedChannel, ChannelKind, ChannelReceipt, REPLACEMENT_AGE_BLOCKS};
use super::roles::{
    ChallengerRole, check_channel_capacity, find_role, get_member, get_next_vault_index,
};

use crate::peer::PeerError;
use crate::settlement::joining::get_snapshot_age_blocks;
use crate::{Guard, Service, peer};
use tovana_transport::run_blocking;

/// A challenger's ledger may be ahead of the claimant's by this many pages of vaults.
const MAX_PAGES_AHEAD: u32 = 8;
/// A call waits this long for a follower that is briefly behind, since a refusal can exclude it.
const SYNC_TIMEOUT: Duration = Duration::from_secs(1);
/// A graph takes a few megabytes. A confirmation whose graph was evicted compiles it again.
const MAX_CACHED_GRAPHS: usize = 4;
const OUTDATED_OFFER_REASON: &str = "the offer starts before this node's snapshot";

/// Compiling a channel takes a core and tens of megabytes. Each challenger's setups are in one
/// queue, which also makes the check of its channel count atomic.
struct Queues {
    /// Deposits wait for these, so they never wait for an operator's.
    watcher_setups: FairQueue<Address>,
    operator_setups: FairQueue<Address>,
    pages: FairQueue<Address>,
    graphs: GraphCache,
}

/// The graphs of the offers that this node accepted last, until their confirmations arrive.
#[derive(Default)]
struct GraphCache(Mutex<VecDeque<(ChannelId, Graph)>>);

impl GraphCache {
    fn insert_graph(&self, id: ChannelId, graph: Graph) {
        let mut graphs = self.0.lock();
        graphs.push_front((id, graph));
        graphs.truncate(MAX_CACHED_GRAPHS);
    }

    fn take_graph(&self, id: ChannelId) -> Option<Graph> {
        let mut graphs = self.0.lock();
        let index = graphs.iter().position(|(cached_id, _)| *cached_id == id)?;
        graphs.remove(index).map(|(_, graph)| graph)
    }
}

pub fn build_service(guard: &Guard) -> Service {
    let queues = Arc::new(Queues {
        watcher_setups: FairQueue::new(),
        operator_setups: FairQueue::new(),
        pages: FairQueue::new(),
        graphs: GraphCache::default(),
    });
    let [open, confirm, sign] = [queues.clone(), queues.clone(), queues];
    let routes = peer::route(guard, move |guard, sender, request| {
        open_channel(guard, open.clone(), sender, request)
    })
    .merge(peer::route(guard, move |guard, sender, request| {
        confirm_channel(guard, confirm.clone(), sender, request)
    }))
    .merge(peer::route(guard, move |guard, sender, request| {
        sign_rejects(guard, sign.clone(), sender, request)
    }));
    Service::from_routes("channel-acceptor", routes)
}

impl Queues {
    fn select_setup_queue(&self, guard: &Guard, offer: &Offer) -> &FairQueue<Address> {
        match find_role(guard, &offer.terms.bond.challenger) {
            Some(ChallengerRole::Operator) | None => &self.operator_setups,
            Some(_) => &self.watcher_setups,
        }
    }
}

/// Runs `sign` in the sender's turn. It is the only way to this service's signatures, so that each
/// is made from a current view of the base chain.
async fn run_signing_job<T: Send + 'static>(
    guard: &Guard,
    queue: &FairQueue<Address>,
    sender: Address,
    sign: impl FnOnce(&Guard, &ChainView) -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    let permit = queue.acquire_permit(sender).await?;
    let _ = tokio::time::timeout(SYNC_TIMEOUT, guard.base.wait_until_synced()).await;
    run_blocking(guard, move |guard| {
        let _permit = permit;
        sign(guard, &ChainView::require_current(guard)?)
    })
    .await
}

/// Runs a job that compiles the graph of `offer`, at the priority of its setup.
fn run_compilation<T: Send>(guard: &Guard, offer: &Offer, job: impl FnOnce() -> T + Send) -> T {
    let (challenger, claimant) = (offer.terms.bond.challenger, guard.keys.get_address());
    let priority = SetupPriority::from_parties(guard, &challenger, &claimant);
    guard.channels.setup_scheduler.run_job(priority, job)
}

/// Checks an offer as `claimant` must.
pub async fn verify_offer(guard: &Guard, claimant: &Member, offer: &Offer) -> anyhow::Result<()> {
    let (challenger, offered) = (offer.terms.bond.challenger, &offer.terms.statement);
    let role = find_role(guard, &challenger).with_context(|| {
        format!("challenger {challenger} is neither a watcher nor a seated operator with a stake")
    })?;
    let age_blocks = guard.base.get_finalized_height().count_blocks_since(offered.start_height);
    ensure!(age_blocks < REPLACEMENT_AGE_BLOCKS, "start_height is {age_blocks} blocks old");
    // Only the channels that an upgrade requires are opened ahead of it.
    let rules = (guard.list_channel_rules())
        .find(|it| {
            role == ChallengerRole::CosigningWatcher
                && it.get_program_root() == offered.program_root
        })
        .unwrap_or(Rules::from_genesis(&guard.genesis));
    let expected = build_statement(
        guard,
        &rules,
        offered.start_height,
        offered.channel_root,
        claimant.claim_root,
    )
    .await?;
    offer.verify(&guard.network_id, &guard.genesis.parameters, &expected, claimant.claim_key)?;
    ensure!(guard.find_new_era().is_none(), "this node is entering a new era");
    offer
        .verify_root_bond(rules.get_root_amount(&guard.genesis.parameters), claimant.payout_key)?;
    let Some(bond) = offer.root_bond else { return Ok(()) };
    // Otherwise channels that can never be used would fill the claimant's capacity for free.
    let (root, output) =
        (offered.channel_root, TxOut::to_key(offer.terms.channel_key, bond.amount));
    run_blocking(guard, move |guard| {
        let transaction = guard.base.get_transaction(&root.txid.to_bitcoin())?;
        let actual = transaction.as_ref().and_then(|it| it.output.get(root.vout as usize));
        ensure!(actual == Some(&output.to_bitcoin()), "channel_root {root} does not hold the bond");
        Ok(())
    })
    .await
}

/// This node could defend such a channel only with states from its peers.
fn check_start_height(guard: &Guard, offer: &Offer) -> anyhow::Result<()> {
    let start_height = offer.terms.statement.start_height;
    ensure!(
        guard.get_snapshot_height().is_none_or(|height| height <= start_height),
        "{OUTDATED_OFFER_REASON}: start_height is {start_height}"
    );
    Ok(())
}

/// Whether `error` is the refusal of a claimant that has started from a later snapshot than `offer`.
/// That is nobody's fault, and the challenger makes a new offer. A snapshot has a least age, so no
/// claimant can refuse a fresh offer in this way.
pub(super) fn is_offer_outdated(guard: &Guard, offer: &Offer, error: &anyhow::Error) -> bool {
    // The tip, because the claimant's final height may be a few blocks ahead of this node's.
    let age_blocks =
        guard.base.get_tip_height().count_blocks_since(offer.terms.statement.start_height);
    is_valid_snapshot_refusal(&guard.genesis.parameters, age_blocks, error)
}

fn is_valid_snapshot_refusal(
    parameters: &Parameters,
    offer_age_blocks: u32,
    error: &anyhow::Error,
) -> bool {
    offer_age_blocks > get_snapshot_age_blocks(parameters)
        && matches!(error.downcast_ref(), Some(PeerError::Refused { reason, .. })
            if reason.starts_with(OUTDATED_OFFER_REASON))
}

/// A channel on a spent root counts toward no limit, and its game may be over.
fn check_root(chain: &ChainView, offer: &Offer) -> anyhow::Result<()> {
    let root = offer.terms.statement.channel_root;
    ensure!(chain.find_spender(root)?.is_none(), "channel_root {root} is spent");
    Ok(())
}

async fn open_channel(
    guard: Guard,
    queues: Arc<Queues>,
    sender: Address,
    OpenChannel { offer }: OpenChannel,
) -> anyhow::Result<Acceptance> {
    check_start_height(&guard, &offer)?;
    verify_offer(&guard, &get_member(&guard, &guard.keys.get_address())?, &offer).await?;
    let (queue, shared) = (queues.select_setup_queue(&guard, &offer), queues.clone());
    run_signing_job(&guard, queue, sender, move |guard, chain| {
        check_root(chain, &offer)?;
        let (acceptance, graph) =
            run_compilation(guard, &offer, || Acceptance::sign(&offer, &guard.keys))?;
        shared.graphs.insert_graph(offer.compute_id(), graph);
        Ok(acceptance)
    })
    .await
}

async fn confirm_channel(
    guard: Guard,
    queues: Arc<Queues>,
    sender: Address,
    request: ConfirmChannel,
) -> anyhow::Result<ChannelReceipt> {
    check_start_height(&guard, &request.offer)?;
    verify_offer(&guard, &get_member(&guard, &guard.keys.get_address())?, &request.offer).await?;
    let (queue, shared) = (queues.select_setup_queue(&guard, &request.offer), queues.clone());
    let store = move |guard: &Guard, chain: &ChainView| {
        store_channel(guard, chain, &shared.graphs, request)
    };
    let accepted = run_signing_job(&guard, queue, sender, store).await?;
    replicate_accepted(&guard, &accepted).await?;
    Ok(accepted.sign_receipt(&guard.network_id, &guard.keys))
}

/// A challenger at its limit gets one of its existing channels. To a signer that relays the call,
/// that is proof that the claimant has not refused.
fn store_channel(
    guard: &Guard,
    chain: &ChainView,
    graphs: &GraphCache,
    request: ConfirmChannel,
) -> anyhow::Result<Arc<AcceptedChannel>> {
    let (kind, offer) = (request.kind, &request.offer);
    check_root(chain, offer)?;
    let id = offer.compute_id();
    if let Some(accepted) = guard.channels.get_accepted(&id) {
        return Ok(accepted);
    }
    let challenger = offer.terms.bond.challenger;
    let mut siblings = Vec::new();
    for accepted in guard.channels.list_accepted() {
        let channel = &accepted.channel;
        if (channel.get_challenger(), channel.kind) == (challenger, kind)
            && channel.get_program_root() == offer.terms.statement.program_root
            && (chain.is_live(channel)? || chain.read_phase(channel)? == ChannelPhase::InPlay)
        {
            siblings.push(accepted);
        }
    }
    siblings.sort_by_key(|accepted| accepted.channel.get_start_height());
    let age_blocks = siblings.last().map_or(0, |it| {
        offer.terms.statement.start_height.count_blocks_since(it.channel.get_start_height())
    });
    let limit = find_role(guard, &challenger).map_or(0, |it| it.get_limit_at_age(kind, age_blocks));
    if siblings.len() >= limit {
        // Signers need the newest primary channel. The oldest spare shows a lender what it has lost.
        let sibling = if kind == ChannelKind::Primary { siblings.last() } else { siblings.first() };
        return sibling.cloned().with_context(|| {
            format!("challenger {challenger} may hold no {kind:?} channel against this node")
        });
    }
    if offer.root_bond.is_some() {
        let roots = guard.channels.list_accepted().into_iter().map(|it| it.channel.get_root());
        check_channel_capacity(
            &guard.settlement.get_view().get_summary(),
            &challenger,
            chain.select_confirmed(roots)?,
        )?;
    }
    let compile = || Graph::compile(offer, derive_labels(&guard.keys, offer).compute_hashes());
    let graph = graphs.take_graph(id).map_or_else(|| run_compilation(guard, offer, compile), Ok)?;
    let accepted = Arc::new(request.verify(&guard.network_id, guard.keys.get_address(), &graph)?);
    guard.channels.backups.mark_unreplicated(accepted.channel.id);
    guard.channels.insert_accepted(accepted.clone())?;
    tracing::debug!(channel = %accepted.channel.id, %challenger, ?kind, "accepted a channel");
    Ok(accepted)
}

/// Returns the first index that gets no Reject signature while all vaults are below `next_index`.
pub fn get_unsigned_reject_index(next_index: VaultIndex) -> VaultIndex {
    VaultIndex(RejectPage(RejectPage::from_index(next_index).0 + MAX_PAGES_AHEAD).get_indexes().end)
}

/// Signs only for a channel that this node verified. A Reject for any other tree would let that
/// tree's owner void a true claim without winning a game.
async fn sign_rejects(
    guard: Guard,
    queues: Arc<Queues>,
    sender: Address,
    SignRejects { reject_root, page }: SignRejects,
) -> anyhow::Result<Vec<Signature>> {
    let mut channels = guard.channels.list_accepted().into_iter();
    let accepted = channels
        .find(|accepted| accepted.channel.reject_root == reject_root)
        .with_context(|| format!("no channel has reject root {reject_root}"))?;
    replicate_accepted(&guard, &accepted).await?;
    let end_index = get_unsigned_reject_index(get_next_vault_index(&guard));
    let last_page = RejectPage::from_index(end_index).0 - 1;
    ensure!(page.0 <= last_page, "page {} is beyond page {last_page}", page.0);
    run_signing_job(&guard, &queues.pages, sender, move |guard, chain| {
        ensure!(chain.is_live(&accepted.channel)?, "the channel is used or too old");
        let claim_tree = accepted.channel.get_claim_tree();
        let reject_tree = accepted.channel.get_reject_tree();
        let build_reject = |index| Reject::new(&claim_tree, &reject_tree, VaultIndex(index));
        let rejects = page.get_indexes().map_while(build_reject);
        Ok(rejects.map(|reject| reject.presign(&guard.keys.claim)).collect())
    })
    .await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn claimant_cannot_use_its_snapshot_to_refuse_a_fresh_offer() {
        let parameters = Parameters::default();
        let is_valid = |age_blocks, reason: &str| {
            let error = PeerError::Refused { status: 409, reason: format!("{reason}: details") };
            is_valid_snapshot_refusal(&parameters, age_blocks, &error.into())
        };
        assert_eq!([1_440, 1_441].map(|age| is_valid(age, OUTDATED_OFFER_REASON)), [false, true]);
        assert!(!is_valid(1_441, "another reason"));
    }
}
