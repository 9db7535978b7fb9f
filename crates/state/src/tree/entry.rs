//! A key and its value. An account takes 16 bytes, with no allocation.

use alloc::boxed::Box;
use alloc::sync::Arc;

use tovana_protocol::Digest;

use crate::node::{self, MAX_INLINE_BYTES};
use crate::{Key, Preimage};

/// What fits beside the tag and the length in two words. An account has 16 bytes, and ends with
/// two zeros until its nonce reaches 2^48.
const STORED_BYTES: usize = 14;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub(super) key: Key,
    pub(super) value: Value,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Value {
    /// A value that fits in a leaf, and has only zeros after `prefix`.
    Short {
        length: u8,
        prefix: [u8; STORED_BYTES],
    },
    Long(Arc<LongValue>),
}

#[derive(Debug, PartialEq, Eq)]
pub(super) struct LongValue {
    /// `None` if the leaf holds the bytes themselves.
    digest: Option<Digest>,
    bytes: Box<[u8]>,
}

const _: () = assert!(size_of::<Value>() == 16);

impl Entry {
    pub fn new(key: Key, value: &[u8]) -> Self {
        Self { key, value: Value::new(value) }
    }
}

impl Value {
    #[inline]
    pub fn new(value: &[u8]) -> Self {
        let (start, rest) = value.split_at(value.len().min(STORED_BYTES));
        if value.len() > MAX_INLINE_BYTES || rest.iter().any(|byte| *byte != 0) {
            let digest = (value.len() > MAX_INLINE_BYTES).then(|| node::hash_value(value));
            return Self::Long(Arc::new(LongValue { digest, bytes: value.into() }));
        }
        let mut prefix = [0; STORED_BYTES];
        prefix[..start.len()].copy_from_slice(start);
        Self::Short { length: value.len() as u8, prefix }
    }

    pub fn encode_leaf(&self, key: &Key) -> Preimage {
        if let Self::Long(value) = self
            && let Some(digest) = &value.digest
        {
            return node::encode_hashed_leaf(key, digest);
        }
        self.read(|bytes| node::encode_leaf(key, bytes))
    }

    #[inline]
    pub fn read<T>(&self, read: impl FnOnce(&[u8]) -> T) -> T {
        match self {
            Self::Short { length, prefix } => {
                let mut bytes = [0; MAX_INLINE_BYTES];
                bytes[..STORED_BYTES].copy_from_slice(prefix);
                read(&bytes[..usize::from(*length)])
            }
            Self::Long(value) => read(&value.bytes),
        }
    }
}
