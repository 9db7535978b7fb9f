//! Allocation of vault indexes.
//!
//! Every vault needs a cosigning watcher's signature, so letting that watcher hand out the
//! indexes adds no assumption. Concurrent coordinators get consecutive ranges, and a faulty one
//! cannot make a signer use up another's range. A reservation is also a transferable proof of how
//! far allocation has come, from which a signer with an old or empty disk recovers.

use std::collections::BTreeMap;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_protocol::graph::VAULT_INDEX_COUNT;
use tovana_protocol::{
    Address, BaseHeight, Digest, Domain, MAX_VAULT_SIGNERS, NetworkId, SecretKey, Signature,
    VaultIndex,
};

use super::MAX_BATCH_VAULTS;

/// Each coordinator's token bucket of indexes: 46,080 a day with 60-second blocks.
pub const COORDINATOR_BURST: u32 = 16_384;
pub const COORDINATOR_INDEXES_PER_BLOCK: u32 = 32;
/// More than 13 faulty coordinators can use up, and little enough to last 2^21 blocks.
const NETWORK_INDEXES_PER_BLOCK: u32 = 512;
/// Older ranges than these are merged into the floor.
const MAX_USED_RANGES: usize = 4_096;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reservation {
    pub allocator: Address,
    pub coordinator: Address,
    pub first_index: VaultIndex,
    pub vault_count: u32,
    pub signature: Signature,
}

impl Reservation {
    pub fn sign(
        network_id: &NetworkId,
        key: &SecretKey,
        coordinator: Address,
        first_index: VaultIndex,
        vault_count: u32,
    ) -> Self {
        let (allocator, signature) = (key.get_address(), Signature([0; 64]));
        let unsigned = Self { allocator, coordinator, first_index, vault_count, signature };
        Self { signature: key.sign_digest(&unsigned.compute_signed_digest(network_id)), ..unsigned }
    }

    pub fn get_indexes(&self) -> Range<u32> {
        self.first_index.0..self.first_index.0.saturating_add(self.vault_count)
    }

    /// The caller checks that the allocator is a cosigning watcher. The bound by `base_height`
    /// keeps a faulty one from using up the index space for good.
    pub fn verify(&self, network_id: &NetworkId, base_height: BaseHeight) -> bool {
        let digest = self.compute_signed_digest(network_id);
        (1..=MAX_BATCH_VAULTS).contains(&self.vault_count)
            && self.get_indexes().end <= get_index_limit(base_height)
            && self.allocator.verify_signature(&digest.0, &self.signature)
    }

    /// Replaces `highest` with `self` if that ends higher, and returns whether it did.
    pub fn replace_if_higher(&self, highest: &mut Option<Self>) -> bool {
        let is_higher = self.get_indexes().end > get_end_index(highest.as_ref());
        if is_higher {
            *highest = Some(self.clone());
        }
        is_higher
    }

    fn compute_signed_digest(&self, network_id: &NetworkId) -> Digest {
        let fields = (network_id, self.coordinator, self.first_index, self.vault_count);
        Digest::hash_value(Domain::IndexReservation, &fields)
    }
}

pub(super) fn get_end_index(reservation: Option<&Reservation>) -> u32 {
    reservation.map_or(0, |reservation| reservation.get_indexes().end)
}

pub(super) fn get_index_limit(base_height: BaseHeight) -> u32 {
    let burst = COORDINATOR_BURST * MAX_VAULT_SIGNERS as u32;
    let growth = base_height.0.saturating_mul(NETWORK_INDEXES_PER_BLOCK);
    burst.saturating_add(growth).min(VAULT_INDEX_COUNT)
}

/// How many indexes one coordinator has used of its burst, as of a base height.
#[derive(Default)]
pub(super) struct Allowance {
    used_count: u32,
    height: BaseHeight,
}

impl Allowance {
    pub fn try_consume(&mut self, vault_count: u32, height: BaseHeight) -> bool {
        let block_count = height.count_blocks_since(self.height);
        let refill = block_count.saturating_mul(COORDINATOR_INDEXES_PER_BLOCK);
        self.used_count = self.used_count.saturating_sub(refill);
        self.height = self.height.max(height);
        let is_allowed = vault_count <= COORDINATOR_BURST - self.used_count;
        if is_allowed {
            self.used_count += vault_count;
        }
        is_allowed
    }
}

/// A superset of the indexes that a signer has signed.
pub(super) struct UsedIndexes {
    /// Every index below this counts as used.
    floor: u32,
    /// Disjoint ranges, as start and end.
    ranges: BTreeMap<u32, u32>,
}

impl UsedIndexes {
    pub fn from_floor(floor: u32) -> Self {
        Self { floor, ranges: BTreeMap::new() }
    }

    pub fn overlaps(&self, indexes: &Range<u32>) -> bool {
        let previous = self.ranges.range(..indexes.end).next_back();
        indexes.start < self.floor || previous.is_some_and(|(_, &end)| end > indexes.start)
    }

    /// `indexes` must not overlap.
    pub fn insert(&mut self, indexes: Range<u32>) {
        self.ranges.insert(indexes.start, indexes.end);
        if self.ranges.len() > MAX_USED_RANGES
            && let Some((_, end)) = self.ranges.pop_first()
        {
            self.floor = end;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn used_indexes_stay_used_after_old_ranges_are_merged() {
        let mut used = UsedIndexes::from_floor(10);
        let list_ranges = || (0..2 * MAX_USED_RANGES as u32).map(|n| 10 + 3 * n..12 + 3 * n);
        for range in list_ranges() {
            assert!(!used.overlaps(&range));
            used.insert(range);
        }
        assert_eq!(used.ranges.len(), MAX_USED_RANGES);
        assert!(used.overlaps(&(9..10)));
        assert!(list_ranges().flatten().all(|index| used.overlaps(&(index..index + 1))));
        let last = list_ranges().next_back().unwrap();
        assert!(!used.overlaps(&(last.start - 1..last.start)), "a recent hole is still free");
    }

    #[test]
    fn allowance_refills_with_base_height() {
        let mut allowance = Allowance::default();
        assert!(allowance.try_consume(COORDINATOR_BURST, BaseHeight(7)));
        assert!(!allowance.try_consume(1, BaseHeight(7)));
        assert!(!allowance.try_consume(1, BaseHeight(6)));
        assert!(!allowance.try_consume(COORDINATOR_INDEXES_PER_BLOCK + 1, BaseHeight(8)));
        assert!(allowance.try_consume(COORDINATOR_INDEXES_PER_BLOCK, BaseHeight(8)));
    }
}
