//! Who holds channels against whom, and everything else that disputes read from the side ledger.
//!
//! | Challenger | Claimants | Reject signatures |
//! |---|---|---|
//! | cosigning watcher | every other member, with spares | required by itself, before it signs a vault |
//! | standing watcher | every member | required by every signer |
//! | operator | every other member | prefetched only |
//!
//! Each answer is the union of the settled ledger's and the head's. A quorum can forge the head, so
//! it can add a member or a vault to guard, and can never hide one.

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::{Context as _, ensure};
use tovana_dispute::guarding::RejectTurn;
use tovana_ledger::{MemberRecord, MemberStatus, Queries, Rules};
use tovana_protocol::base::OutPoint;
use tovana_protocol::graph::ClaimTree;
use tovana_protocol::{Address, Member, Role, Vault, VaultIndex};

use super::records::{ChannelKind, REPLACEMENT_AGE_BLOCKS};
use super::root_bonds::needs_bond;
use crate::side_chain::LedgerSummary;
use crate::{Guard, NodeKind};

const MIN_CHANNEL_CAPACITY: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChallengerRole {
    Operator,
    CosigningWatcher,
    StandingWatcher,
}

impl ChallengerRole {
    /// Returns how many unused channels a correct challenger keeps against each claimant.
    pub fn get_channel_count(self, kind: ChannelKind) -> usize {
        match (self, kind) {
            (_, ChannelKind::Primary) => 1,
            (Self::CosigningWatcher, ChannelKind::Spare) => 3,
            (_, ChannelKind::Spare) => 0,
        }
    }

    /// Returns how many channels a claimant grants, counting those in play. Each can cost it a
    /// game at the same time, and a watcher's primary channel also costs it a signature a vault.
    /// The excess is for replacements, loans and lost disks.
    pub fn get_channel_limit(self, kind: ChannelKind) -> usize {
        self.get_channel_count(kind) * if self == Self::CosigningWatcher { 4 } else { 2 }
    }

    /// A standing watcher may exceed its limit by one if its newest channel needs a replacement.
    /// Otherwise signers could not tell a claimant at the limit from one that refuses it.
    pub fn get_limit_at_age(self, kind: ChannelKind, newest_age_blocks: u32) -> usize {
        let needs_replacement = (self, kind) == (Self::StandingWatcher, ChannelKind::Primary)
            && newest_age_blocks >= REPLACEMENT_AGE_BLOCKS;
        self.get_channel_limit(kind) + usize::from(needs_replacement)
    }
}

fn iterate_ledgers(guard: &Guard) -> impl Iterator<Item = Arc<LedgerSummary>> {
    guard.list_ledgers().into_iter()
}

/// Returns `None` for an address with no stake or bond behind its Challenges.
///
/// An operator also needs a seat. One stake pays for any number of applications in turn, and
/// their channels would outlast it, to be challenged all at once.
pub fn find_role(guard: &Guard, address: &Address) -> Option<ChallengerRole> {
    iterate_ledgers(guard).find_map(|ledger| match ledger.get_member(address) {
        Some(record) if record.status == MemberStatus::Slashed => None,
        Some(record) if has_claimed_falsely(guard, &record.member) => None,
        Some(record) if record.member.role == Role::Operator => {
            let stake = record.stake.saturating_add(record.unfunded_stake);
            (record.has_seat() && stake >= guard.genesis.parameters.channel_bond)
                .then_some(ChallengerRole::Operator)
        }
        Some(_) => Some(ChallengerRole::CosigningWatcher),
        None => (ledger.get_standing_watcher(address))
            .filter(|watcher| watcher.left_height.is_none())
            .map(|_| ChallengerRole::StandingWatcher),
    })
}

/// Returns the number of open channels, of all challengers together, at which a claimant refuses
/// `challenger` another. That bounds its simultaneous games, although channels outlast seats.
///
/// Neither a fork nor the turnover of one role can use up the capacity of a higher one.
fn get_channel_capacity(settled: &LedgerSummary, challenger: &Address) -> usize {
    match settled.get_member(challenger) {
        Some(record) if record.member.role == Role::CosigningWatcher => 1_536,
        None if settled.get_standing_watcher(challenger).is_some() => 1_280,
        _ => MIN_CHANNEL_CAPACITY,
    }
}

/// `roots` has the root of each open channel. Those that share one have one bond and one game, so
/// they count once against a watcher. Otherwise each counts, since a fork has unlimited challengers.
pub fn check_channel_capacity(
    settled: &LedgerSummary,
    challenger: &Address,
    roots: Vec<OutPoint>,
) -> anyhow::Result<()> {
    let capacity = get_channel_capacity(settled, challenger);
    let count = match capacity {
        MIN_CHANNEL_CAPACITY => roots.len(),
        _ => roots.into_iter().collect::<HashSet<_>>().len(),
    };
    ensure!(count < capacity, "this node has {count} channels; {challenger} may fill {capacity}");
    Ok(())
}

pub fn is_standing_watcher(guard: &Guard, address: &Address) -> bool {
    find_role(guard, address) == Some(ChallengerRole::StandingWatcher)
}

pub fn is_watcher(guard: &Guard, address: &Address) -> bool {
    find_role(guard, address).is_some_and(|role| role != ChallengerRole::Operator)
}

pub fn is_claimant(guard: &Guard, address: &Address) -> bool {
    iterate_ledgers(guard).any(|ledger| ledger.get_member(address).as_ref().is_some_and(can_claim))
}

/// Whether the member signs vaults, or a live vault names it. Anyone can apply as an operator, but
/// a queued watcher has the signers' approval, and no vault is signed without it once it is seated.
fn can_claim(record: &MemberRecord) -> bool {
    record.has_seat()
        || record.live_signer_set_count > 0
        || (record.status, record.member.role) == (MemberStatus::Queued, Role::CosigningWatcher)
}

/// Whether a signer may require Rejects for this challenger. A signer that lags still does so for
/// a standing watcher that has given notice.
pub fn may_require_rejects(guard: &Guard, address: &Address) -> bool {
    find_role(guard, address) == Some(ChallengerRole::CosigningWatcher)
        || iterate_ledgers(guard).any(|ledger| ledger.get_standing_watcher(address).is_some())
}

pub fn count_standing_watchers(guard: &Guard) -> usize {
    iterate_ledgers(guard).map(|ledger| ledger.standing_watchers.len()).max().unwrap_or(0)
}

pub fn get_member(guard: &Guard, address: &Address) -> anyhow::Result<Member> {
    let record = iterate_ledgers(guard).find_map(|ledger| ledger.get_member(address));
    Ok(record.with_context(|| format!("{address} is not a member"))?.member)
}

/// For display only. A claimant's identity is its claim tree, which a fork can give two addresses.
pub fn find_claimant(guard: &Guard, claim_root: &OutPoint) -> Option<Address> {
    iterate_ledgers(guard).find_map(|ledger| ledger.find_claimant(claim_root))
}

/// Lists the other members that sign vaults or soon will.
pub fn list_signers(guard: &Guard) -> Vec<Member> {
    list_other_members(guard, |record| {
        !matches!(record.status, MemberStatus::Slashed | MemberStatus::Left { .. })
    })
}

/// Lists the claimants against which this node keeps a channel. Each can cost it a game.
pub fn list_targets(guard: &Guard) -> Vec<Member> {
    let (settled, rules) = (guard.settlement.get_view(), Rules::from_genesis(&guard.genesis));
    list_other_members(guard, |record| {
        can_claim(record)
            && !has_claimed_falsely(guard, &record.member)
            && (!rules.has_root_bonds() || needs_bond(&settled.ledger, &record.member.claim_root))
    })
}

/// Lists each claim tree once.
pub fn list_other_members(guard: &Guard, filter: impl Fn(&MemberRecord) -> bool) -> Vec<Member> {
    let mut claim_trees = HashSet::new();
    iterate_ledgers(guard)
        .flat_map(|ledger| {
            ledger.members.iter().filter(|it| filter(it)).cloned().collect::<Vec<_>>()
        })
        .map(|record| record.member)
        .filter(|member| member.address != guard.keys.get_address())
        .filter(|member| claim_trees.insert(member.get_claim_tree()))
        .collect()
}

/// Reads this node's own settlement, which no quorum can influence.
pub fn has_claimed_falsely(guard: &Guard, member: &Member) -> bool {
    guard.settlement.get_view().get_first_false_claim(&member.claim_root).is_some()
}

/// Operators without a settled seat share the last turn.
pub fn get_reject_turn(guard: &Guard) -> Option<RejectTurn> {
    (guard.kind == NodeKind::Operator).then(|| {
        let committee = guard.settlement.get_view().ledger.get_committee();
        let operators = committee.get_operators();
        let index = operators.iter().position(|operator| *operator == guard.keys.get_address());
        let index = index.unwrap_or(operators.len());
        RejectTurn { index: index as u32, count: operators.len() as u32 + 1 }
    })
}

/// Whether the genesis deposits are complete.
pub fn is_ledger_open(guard: &Guard) -> bool {
    iterate_ledgers(guard).any(|ledger| ledger.is_open)
}

/// Returns the index after the highest registered one. Indexes that this node has merely signed
/// do not count, because no other node need know them.
pub fn get_next_vault_index(guard: &Guard) -> VaultIndex {
    // This era's channels must get no Reject for a vault of the next.
    let first_index = guard.genesis.get_first_vault_index();
    let ledgers = iterate_ledgers(guard).filter(|ledger| ledger.first_vault_index <= first_index);
    let indexes = ledgers.map(|ledger| ledger.next_vault_index);
    indexes.max().unwrap_or(VaultIndex(0))
}

/// Lists the registered vaults with this index that the owner of `claim_tree` signed.
pub fn iterate_registered_vaults(
    guard: &Guard,
    claim_tree: ClaimTree,
    index: VaultIndex,
) -> impl Iterator<Item = Vault> {
    let ledger = &guard.settlement.get_view().ledger;
    let settled = ledger.get_vault(index).filter(|record| {
        (ledger.find_claimant(&claim_tree.root))
            .is_some_and(|claimant| ledger.get_signers(&record.signer_set).contains(&claimant))
    });
    let unsettled =
        guard.side_chain.get_head().find_claimant(&claim_tree.root).and_then(|claimant| {
            guard.side_chain.get_head_vaults().find_signed_vault(&claimant, index).cloned()
        });
    settled.map(|record| record.vault).into_iter().chain(unsettled)
}

#[cfg(test)]
mod tests {
    use tovana_bridge::presign::MAX_CLAIMANT_CHANNELS;
    use tovana_ledger::MAX_STANDING_WATCHERS;
    use tovana_ledger::testkit::{Actor, TestNetwork};
    use tovana_protocol::base::Txid;
    use tovana_protocol::{Action, Era, MAX_COSIGNING_WATCHERS};

    use super::*;

    /// Otherwise bonded watchers could make every claimant's presigning response too large.
    #[test]
    fn presigning_has_room_for_every_primary_channel_of_every_watcher() {
        let get_limit =
            |role: ChallengerRole| role.get_limit_at_age(ChannelKind::Primary, u32::MAX);
        let channel_count = MAX_COSIGNING_WATCHERS * get_limit(ChallengerRole::CosigningWatcher)
            + MAX_STANDING_WATCHERS * get_limit(ChallengerRole::StandingWatcher);
        assert!(channel_count <= MAX_CLAIMANT_CHANNELS);
    }

    #[test]
    fn turnover_of_a_lower_role_leaves_capacity_for_every_watcher() {
        let mut network = TestNetwork::start(Era::One);
        let endpoint = Actor::User(0).build_endpoint();
        network.execute_action(Actor::User(0), Action::BondWatcher { endpoint }).unwrap();
        let settled = LedgerSummary::from_ledger(&network.state);
        let [unsettled, operator, standing, cosigning] =
            [Actor::Watcher(1), Actor::Operator(0), Actor::User(0), Actor::Watcher(0)]
                .map(|actor| get_channel_capacity(&settled, &actor.get_address()));
        let get_limit = |role: ChallengerRole| {
            role.get_channel_limit(ChannelKind::Primary)
                + role.get_channel_limit(ChannelKind::Spare)
        };
        let has_capacity = |actor: Actor, root_count| {
            let build_root = |index| OutPoint { txid: Txid([0; 32]), vout: index % root_count };
            let roots = (0..standing as u32).map(build_root).collect();
            check_channel_capacity(&settled, &actor.get_address(), roots).is_ok()
        };
        assert!(has_capacity(Actor::User(0), 1), "one bond excludes every standing watcher");
        assert!(!has_capacity(Actor::User(0), u32::MAX) && !has_capacity(Actor::Operator(0), 1));
        assert_eq!(unsettled, operator);
        assert!(
            standing - operator
                >= MAX_STANDING_WATCHERS * get_limit(ChallengerRole::StandingWatcher)
        );
        assert!(
            cosigning - standing
                >= MAX_COSIGNING_WATCHERS * get_limit(ChallengerRole::CosigningWatcher)
        );
    }
}
