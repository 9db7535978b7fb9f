//! The authenticated key-value store: a compact sparse Merkle tree.
//!
//! A key's bits, most significant first, are its path. A subtree with no entry has the zero
//! digest, a subtree with one entry has that entry's leaf digest, and any other subtree is one
//! SHA-256 compression of its two halves. So the root depends only on the set of entries.
//!
//! Two backends implement [`Store`]. `Tree` (feature `std`) holds all entries, in memory or on disk.
//! [`PartialTree`] starts from a root and opens nodes through an [`Oracle`], as the guest must.

#![no_std]

extern crate alloc;
#[cfg(feature = "std")]
extern crate std;

mod node;
mod partial_tree;
mod preimage;
mod proof;
#[cfg(feature = "std")]
mod tree;

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_protocol::{Digest, decode, encode};

pub use node::MAX_INLINE_BYTES;
pub use partial_tree::PartialTree;
pub use preimage::{Oracle, PreimageMap};
pub use proof::{Proof, ProofError};
pub use tovana_protocol::game::Preimage;
#[cfg(feature = "std")]
pub use tree::{
    ColdError, ColdPolicy, ColdStore, Entry, MAX_VALUE_BYTES, Overlay, SnapshotError, SnapshotForm,
    Tree, catch_cold_error,
};

/// Keys are digests, so that the tree stays balanced.
pub type Key = Digest;

pub trait ReadStore {
    /// Passes the value under `key` to `read`, which saves a copy.
    fn read<T>(&self, key: &Key, read: impl FnOnce(&[u8]) -> T) -> Option<T>;

    /// As [`Self::read`], but may return `None` for a value that the store's policy calls cold. So it
    /// never reads the disk.
    fn read_hot<T>(&self, key: &Key, read: impl FnOnce(&[u8]) -> T) -> Option<T> {
        self.read(key, read)
    }

    /// A hint that `keys` are about to be used. It has no observable effect.
    fn prefetch(&self, _keys: &[Key]) {}

    fn contains(&self, key: &Key) -> bool {
        self.read(key, |_| ()).is_some()
    }

    /// Decodes the value under `key`.
    ///
    /// # Panics
    ///
    /// If [`Store::put`] wrote the value with another type, which is a bug in the key layout.
    fn get<T: BorshDeserialize>(&self, key: &Key) -> Option<T> {
        self.read(key, |bytes| decode(bytes).expect("each key has one value type"))
    }
}

pub trait Store: ReadStore {
    fn set(&mut self, key: Key, value: &[u8]);
    fn remove(&mut self, key: &Key);

    fn put<T: BorshSerialize + ?Sized>(&mut self, key: Key, value: &T) {
        self.set(key, &encode(value));
    }
}
