//! Chooses the connections to close when a resource is at its limit.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};

use crate::PeerId;

/// A connection, and how much of the resource it holds.
pub(super) struct Holder<Id> {
    pub id: Id,
    pub source: IpAddr,
    pub peer: Option<PeerId>,
    pub usage: usize,
    pub is_busy: bool,
    pub last_use: u64,
}

/// Returns holders without which the usage is at most `target`, each from the source that then
/// holds the most. Peers share half of `target` fairly, and lose nothing within their shares.
pub(super) fn select_victims<Id>(mut holders: Vec<Holder<Id>>, target: usize) -> Vec<Id> {
    let mut total: usize = holders.iter().map(|holder| holder.usage).sum();
    let mut peer_usages = HashMap::<PeerId, usize>::new();
    for holder in &holders {
        if let Some(peer) = holder.peer.filter(|_| holder.usage > 0) {
            *peer_usages.entry(peer).or_default() += holder.usage;
        }
    }
    let peer_share = compute_fair_share(peer_usages.values().copied().collect(), target / 2);
    holders.retain(|holder| {
        holder.usage > 0 && holder.peer.is_none_or(|peer| peer_usages[&peer] > peer_share)
    });

    // A holder's rank is what its source still holds when that holder is the next to go.
    holders.sort_by_key(|holder| (holder.usage, !holder.is_busy, Reverse(holder.last_use)));
    let mut source_usages = HashMap::<IpAddr, usize>::new();
    let rank_holder = |holder: Holder<Id>| {
        let usage = source_usages.entry(mask_address(holder.source)).or_default();
        *usage += holder.usage;
        (*usage, holder)
    };
    let mut ranked: Vec<_> = holders.into_iter().map(rank_holder).collect();
    ranked.sort_by_key(|(rank, _)| *rank);

    let mut victims = Vec::new();
    while total > target
        && let Some((_, holder)) = ranked.pop()
    {
        total -= holder.usage;
        victims.push(holder.id);
    }
    victims
}

/// Returns the max-min fair share of `capacity`: what light users leave goes to the heavier ones.
fn compute_fair_share(mut usages: Vec<usize>, mut capacity: usize) -> usize {
    usages.sort_unstable_by_key(|usage| Reverse(*usage));
    while let Some(&usage) = usages.last() {
        let share = capacity / usages.len();
        if usage > share {
            return share;
        }
        capacity -= usage;
        usages.pop();
    }
    usize::MAX
}

/// One IPv6 subscriber has a whole /64.
pub(super) fn mask_address(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_holder(id: u64, source: u8, usage: usize) -> Holder<u64> {
        let source = IpAddr::from([192, 0, 2, source]);
        Holder { id, source, peer: None, usage, is_busy: false, last_use: id }
    }

    #[test]
    fn the_heaviest_source_loses_its_oldest_idle_connections() {
        let mut holders: Vec<_> = (0..6).map(|id| build_holder(id, (id > 0).into(), 1)).collect();
        holders[1].is_busy = true;
        assert_eq!(select_victims(holders, 4), [2, 3]);
    }

    #[test]
    fn many_small_holdings_of_one_source_go_before_a_larger_one_of_another() {
        let mut holders: Vec<_> = (0..10).map(|id| build_holder(id, 1, 10)).collect();
        holders.push(build_holder(10, 2, 50));
        assert_eq!(select_victims(holders, 120), [0, 1, 2]);
    }

    #[test]
    fn a_peer_may_use_the_share_that_other_peers_leave() {
        for (usage, expected) in [(41, 1), (42, 0)] {
            let mut holders: Vec<_> = (1..=60).map(|id| build_holder(id, id as u8, 1)).collect();
            holders.insert(0, build_holder(0, 0, usage));
            holders[1].usage = 2;
            for (index, byte) in (52..=60).chain([0]).zip(0..) {
                holders[index].peer = Some([byte; 32]);
            }
            assert_eq!(select_victims(holders, 100)[0], expected);
        }
    }

    #[test]
    fn a_peer_is_exempt_only_within_its_share() {
        for (usage, expected) in [(50, vec![1]), (51, vec![0])] {
            let mut holders: Vec<_> = (1..=51).map(|id| build_holder(id, id as u8, 1)).collect();
            holders.push(Holder { peer: Some([1; 32]), ..build_holder(0, 0, usage) });
            assert_eq!(select_victims(holders, 100), expected);
        }
    }
}
