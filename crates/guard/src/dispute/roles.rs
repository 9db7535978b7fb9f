//! Who holds channels against whom.
//!
//! | Challenger | Claimants | Reject signatures |
//! |---|---|---|
//! | cosigning watcher | every other member, with spares | required by itself, before it signs a vault |
//! | standing watcher | every member | required by every signer |
//! | operator | cosigning watchers, so that a sole watcher is watched too | prefetched only |

use anyhow::Context as _;
use tovana_ledger::{MemberStatus, Queries};
use tovana_protocol::{Address, Member, Role};

use super::records::ChannelKind;
use crate::Guard;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChallengerRole {
    Operator,
    CosigningWatcher,
    StandingWatcher,
}

impl ChallengerRole {
    /// Returns how many channels a claimant grants, counting those in play. Each can cost it a
    /// game at the same time, and a watcher's primary channel also costs it a signature a vault.
    /// A correct challenger has two primary channels only around a replacement.
    pub fn get_channel_limit(self, claimant: Role, kind: ChannelKind) -> usize {
        match (self, claimant, kind) {
            (Self::CosigningWatcher, _, ChannelKind::Primary) => 4,
            (Self::CosigningWatcher, _, ChannelKind::Spare) => 8,
            (_, _, ChannelKind::Spare) | (Self::Operator, Role::Operator, _) => 0,
            (Self::Operator | Self::StandingWatcher, _, ChannelKind::Primary) => 2,
        }
    }
}

/// Returns `None` for an address with no stake or bond behind its Challenges.
pub fn find_role(guard: &Guard, address: &Address) -> Option<ChallengerRole> {
    let state = &guard.side_chain.get_head().ledger;
    match state.get_member(address) {
        Some(record) if record.status == MemberStatus::Slashed => None,
        Some(record) if record.member.role == Role::Operator => {
            let stake = record.stake.saturating_add(record.unfunded_stake);
            (stake >= guard.genesis.parameters.channel_bond).then_some(ChallengerRole::Operator)
        }
        Some(_) => Some(ChallengerRole::CosigningWatcher),
        None => state
            .list_standing_watchers()
            .iter()
            .any(|watcher| watcher.address == *address && watcher.left_height.is_none())
            .then_some(ChallengerRole::StandingWatcher),
    }
}

pub fn is_standing_watcher(guard: &Guard, address: &Address) -> bool {
    find_role(guard, address) == Some(ChallengerRole::StandingWatcher)
}

pub fn get_member(guard: &Guard, address: &Address) -> anyhow::Result<Member> {
    let record = guard.side_chain.get_head().ledger.get_member(address);
    Ok(record.with_context(|| format!("{address} is not a member"))?.member)
}

/// Lists the other members that sign vaults or soon will.
pub fn list_signers(guard: &Guard) -> Vec<Member> {
    let head = guard.side_chain.get_head();
    let records = head.ledger.list_members();
    records
        .filter(|record| {
            !matches!(record.status, MemberStatus::Slashed | MemberStatus::Left { .. })
        })
        .map(|record| record.member)
        .filter(|member| member.address != guard.keys.get_address())
        .collect()
}

/// Lists the claimants against which this node keeps a channel. A member that has left stays on
/// the list while a live vault names it, which is as long as a part of its stake is locked.
pub fn list_targets(guard: &Guard, role: ChallengerRole) -> Vec<Member> {
    let head = guard.side_chain.get_head();
    let records = head.ledger.list_members();
    records
        .filter(|record| !matches!(record.status, MemberStatus::Left { .. }) || record.stake.0 > 0)
        .map(|record| record.member)
        .filter(|member| role != ChallengerRole::Operator || member.role != Role::Operator)
        .filter(|member| member.address != guard.keys.get_address())
        .filter(|member| !has_claimed_falsely(guard, member))
        .collect()
}

/// Reads this node's own settlement, which no quorum can influence.
pub fn has_claimed_falsely(guard: &Guard, member: &Member) -> bool {
    guard.settlement.get_view().get_first_false_claim(&member.claim_root).is_some()
}

#[cfg(test)]
mod tests {
    use tovana_bridge::presign::MAX_CLAIMANT_CHANNELS;
    use tovana_ledger::MAX_STANDING_WATCHERS;
    use tovana_protocol::MAX_COSIGNING_WATCHERS;

    use super::*;

    /// Otherwise bonded watchers could make every claimant's presigning response too large.
    #[test]
    fn presigning_has_room_for_every_primary_channel_of_every_watcher() {
        for claimant in [Role::Operator, Role::CosigningWatcher] {
            let get_limit =
                |role: ChallengerRole| role.get_channel_limit(claimant, ChannelKind::Primary);
            let channel_count = MAX_COSIGNING_WATCHERS
                * get_limit(ChallengerRole::CosigningWatcher)
                + MAX_STANDING_WATCHERS * get_limit(ChallengerRole::StandingWatcher);
            assert!(channel_count <= MAX_CLAIMANT_CHANNELS);
        }
    }
}
