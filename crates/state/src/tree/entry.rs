//! A key and its value, in 56 bytes.

use alloc::boxed::Box;
use alloc::sync::Arc;

use tovana_protocol::Digest;

use crate::node::{self, MAX_INLINE_BYTES};
use crate::{Key, Preimage};

/// What fits beside the tag and the length in three words. An account has 16 bytes.
const MAX_SHORT_BYTES: usize = 22;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub(super) key: Key,
    pub(super) value: Value,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Value {
    Short { length: u8, bytes: [u8; MAX_SHORT_BYTES] },
    Long(Arc<LongValue>),
}

#[derive(Debug, PartialEq, Eq)]
pub(super) struct LongValue {
    /// `None` if the leaf holds the bytes themselves.
    digest: Option<Digest>,
    bytes: Box<[u8]>,
}

const _: () = assert!(size_of::<Entry>() == 56);

impl Entry {
    pub fn new(key: Key, value: &[u8]) -> Self {
        Self { key, value: Value::new(value) }
    }

    pub(super) fn encode_leaf(&self) -> Preimage {
        if let Value::Long(value) = &self.value
            && let Some(digest) = &value.digest
        {
            return node::encode_hashed_leaf(&self.key, digest);
        }
        node::encode_leaf(&self.key, self.value.as_bytes())
    }
}

impl Value {
    #[inline]
    pub fn new(value: &[u8]) -> Self {
        if value.len() > MAX_SHORT_BYTES {
            let digest = (value.len() > MAX_INLINE_BYTES).then(|| node::hash_value(value));
            return Self::Long(Arc::new(LongValue { digest, bytes: value.into() }));
        }
        let mut bytes = [0; MAX_SHORT_BYTES];
        bytes[..value.len()].copy_from_slice(value);
        Self::Short { length: value.len() as u8, bytes }
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Short { length, bytes } => &bytes[..usize::from(*length)],
            Self::Long(value) => &value.bytes,
        }
    }
}
