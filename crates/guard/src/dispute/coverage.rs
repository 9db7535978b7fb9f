//! What vault presigning asks about channels. A channel is named by its reject tree.

use tovana_chain::ToBitcoin;
use tovana_protocol::base::OutPoint;
use tovana_protocol::graph::FanOutTree;
use tovana_protocol::{Address, BaseHeight, Digest, Member, Role};

use super::chain_view::ChainView;
use super::prefetcher::is_prefetched;
use super::records::{ChannelKind, REPLACEMENT_AGE_BLOCKS};
use super::roles::{has_claimed_falsely, is_standing_watcher, may_require_rejects};
use crate::{Guard, NodeKind};

/// Why this node signs no vault together with a claimant.
#[derive(Debug, thiserror::Error)]
pub enum CoverageError {
    #[error("this watcher has no unused channel against claimant {0}")]
    NoChannel(Address),
    #[error("claimant {0} has made a false claim")]
    FalseClaim(Address),
    #[error("claimant {claimant} refuses standing watcher {watcher}")]
    Refusal { claimant: Address, watcher: Address },
    #[error("claimant {0} withholds a spare channel or its Reject signatures")]
    NoSpare(Address),
    #[error(transparent)]
    Unknown(#[from] anyhow::Error),
}

/// Lists the channels for which this node, as claimant, signs Reject when it presigns a vault.
/// It never signs for a tree that a peer names.
pub fn list_accepted(guard: &Guard, program_root: Digest) -> anyhow::Result<Vec<FanOutTree>> {
    let chain = ChainView::require_current(guard)?;
    let mut trees = Vec::new();
    for accepted in guard.channels.list_accepted() {
        let channel = &accepted.channel;
        if (channel.kind, channel.get_program_root()) == (ChannelKind::Primary, program_root)
            && guard.channels.backups.is_replicated(&channel.id)
            && may_require_rejects(guard, &channel.get_challenger())
            && chain.is_live(channel)?
        {
            trees.push(channel.get_reject_tree());
        }
    }
    Ok(trees)
}

/// Lists the channels for which this node, as signer, requires a valid Reject from `claimant`.
pub fn list_required(
    guard: &Guard,
    member: &Member,
    program_root: Digest,
) -> Result<Vec<FanOutTree>, CoverageError> {
    let claimant = &member.address;
    if *claimant == guard.keys.get_address() {
        return Ok(Vec::new());
    }
    if has_claimed_falsely(guard, member) {
        return Err(CoverageError::FalseClaim(*claimant));
    }
    for (&(refuser, watcher), refusal) in guard.channels.refusals.read().iter() {
        if refuser == *claimant && is_refusal_overdue(guard, member, refusal.first_height) {
            return Err(CoverageError::Refusal { claimant: refuser, watcher });
        }
    }
    if guard.channels.spare_refusals.is_overdue(guard, member) {
        return Err(CoverageError::NoSpare(*claimant));
    }
    let mut trees = list_standing_channels(guard, claimant)?;
    trees.retain(|_| program_root == guard.get_program_root());
    if guard.kind == NodeKind::Watcher {
        let own_tree = guard.channels.find_covering_channel(
            &guard.base,
            member.get_claim_tree(),
            program_root,
        )?;
        trees.push(own_tree.ok_or(CoverageError::NoChannel(*claimant))?);
    }
    Ok(trees)
}

/// A cosigning watcher may lag by `availability_window`, and cannot check an offer meanwhile.
/// Leaving it out would stop all deposits, so its refusal counts only after that.
pub(super) fn is_refusal_overdue(
    guard: &Guard,
    claimant: &Member,
    first_height: BaseHeight,
) -> bool {
    let age_blocks = guard.base.get_finalized_height().count_blocks_since(first_height);
    claimant.role == Role::Operator || age_blocks > guard.genesis.parameters.availability_window
}

/// Returns once a cosigning watcher has a channel against each of `claimants` that needs one.
pub async fn wait_until_covered(guard: &Guard, claimants: &[Member]) {
    let mut changes = guard.channels.subscribe();
    let lacks_channel = |claimant| {
        matches!(
            list_required(guard, claimant, guard.get_program_root()),
            Err(CoverageError::NoChannel(_))
        )
    };
    while claimants.iter().any(lacks_channel) && changes.changed().await.is_ok() {}
}

/// Checks that this node could guard against `claimant` with `program_root` alone: on new vaults,
/// and on an old one that is funded too late for its sweep.
pub fn check_coverage(
    guard: &Guard,
    claimant: &Member,
    program_root: Digest,
) -> Result<(), CoverageError> {
    let trees = list_required(guard, claimant, program_root)?;
    let mut required = guard
        .channels
        .list_held()
        .into_iter()
        .filter(|held| trees.contains(&held.channel.get_reject_tree()));
    required
        .all(|held| is_prefetched(guard, &held))
        .then_some(())
        .ok_or(CoverageError::NoChannel(claimant.address))
}

/// Stops requiring a channel earlier than the claimant stops signing for it: at the first
/// confirmation of a spend of its root, and at a lower age.
pub(super) fn list_standing_channels(
    guard: &Guard,
    claimant: &Address,
) -> anyhow::Result<Vec<FanOutTree>> {
    let height = guard.base.get_finalized_height();
    let program_height = guard.genesis.get_era_start().map(|start| start.program_height);
    let mut trees = Vec::new();
    for receipt in guard.channels.list_announced(claimant) {
        let terms = receipt.terms;
        if is_standing_watcher(guard, &terms.challenger)
            && Some(terms.start_height) >= program_height
            && height.count_blocks_since(terms.start_height) < REPLACEMENT_AGE_BLOCKS * 3 / 2
            && is_unspent(guard, terms.channel_root)?
        {
            trees.push(terms.reject_tree);
        }
    }
    Ok(trees)
}

pub(super) fn is_unspent(guard: &Guard, outpoint: OutPoint) -> anyhow::Result<bool> {
    Ok(guard.base.get_spend(&outpoint.to_bitcoin())?.is_none())
}
