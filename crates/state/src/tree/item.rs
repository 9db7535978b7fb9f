//! The contents of a subtree as a flat list: entries in memory, and stubs for those on disk.

use alloc::vec::Vec;

use tovana_protocol::Digest;

use super::Entry;
use super::prefix::Prefix;
use super::subtree::split_by_side;
use crate::node::encode_branch;
use crate::{Key, Preimage};

/// A write below a stub reads and hashes this many entries at most.
pub(super) const MAX_STUB_ENTRIES: u8 = 64;

/// Lists of items are in ascending order of key, and no item lies below a stub.
#[derive(Clone)]
pub(super) enum Item {
    Resident(Entry),
    Stub(Stub),
}

/// Stands for all entries under `prefix`, none of which is in memory.
#[derive(Clone, Copy)]
pub(super) struct Stub {
    pub prefix: Prefix,
    pub digest: Digest,
    pub entry_count: u8,
}

impl Item {
    /// Returns a stub for `entry` alone.
    pub fn from_cold_entry(entry: &Entry) -> Self {
        Self::from_leaf(&entry.key, &entry.value.encode_leaf(&entry.key))
    }

    pub fn from_leaf(key: &Key, leaf: &Preimage) -> Self {
        Self::Stub(Stub { prefix: Prefix::from_key(key), digest: leaf.compress(), entry_count: 1 })
    }

    pub fn get_start(&self) -> &Key {
        match self {
            Self::Resident(entry) => &entry.key,
            Self::Stub(stub) => &stub.prefix.start,
        }
    }

    pub fn get_resident(&self) -> Option<&Entry> {
        match self {
            Self::Resident(entry) => Some(entry),
            Self::Stub(_) => None,
        }
    }

    pub fn count_entries(&self) -> u64 {
        match self {
            Self::Resident(_) => 1,
            Self::Stub(stub) => stub.entry_count.into(),
        }
    }
}

pub(super) fn split_items(items: &[Item], depth: usize) -> [&[Item]; 2] {
    split_by_side(items, depth, Item::get_start)
}

/// Returns the digest of the node at `depth` that holds `items`.
pub(super) fn hash_items(items: &[Item], depth: usize) -> Digest {
    match items {
        [] => Digest::ZERO,
        [Item::Resident(entry)] => entry.value.encode_leaf(&entry.key).compress(),
        [Item::Stub(stub)] if stub.entry_count == 1 || stub.prefix.depth == depth => stub.digest,
        _ => encode_branch(&split_items(items, depth).map(|half| hash_items(half, depth + 1)))
            .compress(),
    }
}

/// Appends `items` to `folded`, with one stub for each highest node that can be one.
pub(super) fn fold_stubs(items: &[Item], prefix: Prefix, folded: &mut Vec<Item>) {
    let add_stub = |count: u8, item: &Item| match item {
        Item::Stub(stub) => Some(count + stub.entry_count).filter(|sum| *sum <= MAX_STUB_ENTRIES),
        Item::Resident(_) => None,
    };
    if let [] | [Item::Resident(_)] = items {
        folded.extend_from_slice(items);
    } else if let Some(entry_count) = items.iter().try_fold(0, add_stub) {
        let digest = hash_items(items, prefix.depth);
        folded.push(Item::Stub(Stub { prefix, digest, entry_count }));
    } else {
        for (half, child) in split_items(items, prefix.depth).into_iter().zip(prefix.get_children())
        {
            fold_stubs(half, child, folded);
        }
    }
}
