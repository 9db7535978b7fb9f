//! The order in which a full mempool keeps packages.
//!
//! A rate is no evidence alone: bids with a common input or ancestor are withdrawn for one slot's
//! fee, however many they are. Independent ones need an input each, so a slot withdraws only 1,000.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet};

use bitcoin::consensus::serialize;
use bitcoin::hashes::{Hash, sha256};

use super::mempool::{Entry, EntryId};
use super::selection::{Conflicts, Rank};

/// Independent packages come first, by rate for each byte, up to `max_independent_bytes`. An opponent
/// can make a package dependent by a conflict, so those follow in an order that only `salt` decides.
pub(super) fn rank_for_retention(
    entries: &BTreeMap<EntryId, Entry>,
    max_independent_bytes: usize,
    salt: ([u8; 32], u64),
) -> Vec<Rank> {
    let count_bytes =
        |entry: &Entry| entry.package.iter().map(|id| entries[id].count_bytes()).sum::<usize>();
    let mut sorted: Vec<_> = entries.values().collect();
    sorted.sort_by_cached_key(|entry| {
        Reverse((u128::from(entry.rank.fee_rate) << u32::BITS) / count_bytes(entry) as u128)
    });
    let (mut conflicts, mut used_ids, mut byte_count) =
        (Conflicts::new(entries), HashSet::new(), 0);
    let (mut independent, mut dependent, mut excess) = (Vec::new(), Vec::new(), Vec::new());
    for entry in sorted {
        if entry.package.iter().any(|id| used_ids.contains(id) || conflicts.contains(id)) {
            dependent.push(entry);
            continue;
        }
        for id in &entry.package {
            used_ids.insert(*id);
            conflicts.spend_inputs(&entries[id]);
        }
        byte_count += count_bytes(entry);
        match byte_count <= max_independent_bytes {
            true => independent.push(entry),
            false => excess.push(entry),
        }
    }
    dependent
        .sort_by_cached_key(|entry| sha256::Hash::hash(&serialize(&(salt, entry.candidate.txid))));
    independent.into_iter().chain(dependent).chain(excess).map(|entry| entry.rank).collect()
}
