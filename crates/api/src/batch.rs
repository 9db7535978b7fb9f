//! The binary route for load: many operations in, one certificate for each block out.
//!
//! The request body is the Borsh encoding of a `Vec<Vec<u8>>` of encoded operations. The response
//! is a stream of frames, each a little-endian `u32` length and a Borsh [`BatchEvent`]. It ends
//! once every operation has a result.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, Bytes, BytesMut};
use tovana_protocol::{CertifiedHeader, DecodeError, decode, encode, merkle};

use super::{ApiError, Custody, MAX_RESPONSE_BYTES};

pub const MAX_BATCH_OPERATIONS: usize = 4_096;
pub const MAX_BATCH_BYTES: usize = 2 * 1024 * 1024;
const LENGTH_BYTES: usize = size_of::<u32>();

/// Returns how many of the first encoded `operations` fit in one request.
pub fn count_batch_prefix<'a>(operations: impl Iterator<Item = &'a [u8]>) -> usize {
    let mut byte_count = LENGTH_BYTES;
    let is_within_limit = |operation: &&[u8]| {
        byte_count += LENGTH_BYTES + operation.len();
        byte_count <= MAX_BATCH_BYTES
    };
    operations.take(MAX_BATCH_OPERATIONS).take_while(is_within_limit).count()
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BatchEvent {
    Included(Box<BlockReceipts>),
    /// The indexes in the request of operations that the node refuses, each with the reason.
    Refused(Vec<(u32, ApiError)>),
    /// Replaces `Included` if the request has the header `Tovana-Custody`. The custody is that of
    /// the last segment.
    IncludedWithCustody(Box<BlockReceipts>, Custody),
}

/// The receipts of several operations under one header.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockReceipts {
    pub certified_header: CertifiedHeader,
    pub segments: Vec<SegmentReceipts>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SegmentReceipts {
    /// The path from the segment to the header's log root.
    pub segment_proof: merkle::Proof,
    /// Each operation's index in the request, and its path to the segment's root.
    pub operation_proofs: Vec<(u32, merkle::Proof)>,
}

impl BatchEvent {
    pub fn encode_frame(&self) -> Bytes {
        encode(&encode(self)).into()
    }

    /// Removes the first frame from `buffer`. Returns `None` if it is still incomplete.
    pub fn decode_frame(buffer: &mut BytesMut) -> Result<Option<Self>, DecodeError> {
        let Some(length) = buffer.first_chunk() else { return Ok(None) };
        let length = u32::from_le_bytes(*length) as usize;
        if length > MAX_RESPONSE_BYTES {
            let reason = format_args!("{length} bytes exceed the limit of {MAX_RESPONSE_BYTES}");
            return Err(DecodeError::new("BatchEvent", reason));
        }
        if buffer.len() < LENGTH_BYTES + length {
            return Ok(None);
        }
        buffer.advance(LENGTH_BYTES);
        decode(&buffer.split_to(length)).map(Some)
    }
}
