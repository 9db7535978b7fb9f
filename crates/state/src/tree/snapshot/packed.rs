//! A subtree as it is in memory, in pre-order. A checksum covers it, because no digest covers which
//! entries are resident, and only this node reads it.
//!
//! | Item | Fields, with their bytes |
//! |---|---|
//! | packed node | 2 (1), length (4), subtree, checksum (8) |
//! | branch | `ff` (1), left subtree, right subtree |
//! | bucket | entry count (1), block count (2), blocks: keys and shape (32 each), values |
//! | value | length (4), bytes |

use alloc::sync::Arc;
use alloc::vec::Vec;
use std::io::{self, Write};

use tovana_protocol::Digest;
use xxhash_rust::xxh3::xxh3_64;

use super::SnapshotError;
use crate::tree::bucket::Bucket;
use crate::tree::entry::Value;
use crate::tree::merge::Counts;
use crate::tree::subtree::{Content, Subtree};

const BRANCH_MARKER: u8 = u8::MAX;

pub(super) fn encode_subtree(subtree: &Subtree, bytes: &mut Vec<u8>) {
    match &subtree.content {
        Content::Branch(children) => {
            bytes.push(BRANCH_MARKER);
            children.iter().for_each(|child| encode_subtree(child, bytes));
        }
        Content::Bucket(Bucket { keys, values }) => {
            bytes.push(values.len() as u8);
            bytes.extend((keys.len() as u16).to_le_bytes());
            keys.iter().for_each(|key| bytes.extend_from_slice(&key.0));
            for value in &**values {
                value.read(|value| {
                    bytes.extend((value.len() as u32).to_le_bytes());
                    bytes.extend_from_slice(value);
                });
            }
        }
    }
}

/// Adds the subtree's entries to `counts`.
pub(super) fn decode_subtree(bytes: &mut &[u8], counts: &mut Counts) -> Option<Subtree> {
    let entry_count = *bytes.split_off_first()?;
    if entry_count == BRANCH_MARKER {
        let children = [decode_subtree(bytes, counts)?, decode_subtree(bytes, counts)?];
        return Some(Subtree::new(Content::Branch(children.into())));
    }
    let block_count = usize::from(u16::from_le_bytes(bytes.split_off(..2)?.try_into().ok()?));
    let blocks = bytes.split_off(..block_count * size_of::<Digest>())?.as_chunks().0;
    let decode_value = |_| {
        let length = u32::from_le_bytes(bytes.split_off(..4)?.try_into().ok()?);
        bytes.split_off(..length as usize).map(Value::new)
    };
    let values = (0..entry_count).map(decode_value).collect::<Option<Arc<[_]>>>()?;
    let bucket = Bucket { keys: blocks.iter().copied().map(Digest).collect(), values };
    let cold = bucket.get_shape().map_or(0, |shape| shape.count_cold_entries()) as i64;
    *counts = *counts + Counts { resident: entry_count.into(), cold };
    Some(Subtree::new(Content::Bucket(bucket)))
}

/// Writes a length, `bytes` and their checksum.
pub(super) fn write_checked(writer: &mut impl Write, bytes: &[u8]) -> io::Result<()> {
    let length = u32::try_from(bytes.len() + size_of::<u64>()).map_err(io::Error::other)?;
    let fields = [&length.to_le_bytes(), bytes, &xxh3_64(bytes).to_le_bytes()];
    fields.into_iter().try_for_each(|field| writer.write_all(field))
}

/// Takes what follows the length, and returns the bytes before the checksum.
pub(super) fn verify_checksum(bytes: &[u8]) -> Result<&[u8], SnapshotError> {
    match bytes.split_last_chunk() {
        Some((bytes, checksum)) if xxh3_64(bytes) == u64::from_le_bytes(*checksum) => Ok(bytes),
        _ => Err(SnapshotError::WrongChecksum),
    }
}
