//! The binary block stream: `GET /tovana/stream/{height}`.
//!
//! A frame is a kind byte, a height and a payload length (both `u32`, little-endian), and the
//! payload. Blocks and finality signatures each arrive in order, from the requested height. A block
//! at a height that was already sent is a reorg: it replaces that block and all later ones.

use bytes::{Buf, BufMut, Bytes, BytesMut};

use crate::{BLOCK_SLOT_COUNT, MAX_TRANSACTION_BYTES};

/// An idle stream repeats its [`Frame::Tip`] this often, so that a follower detects a dead link.
pub const HEARTBEAT_INTERVAL: std::time::Duration = std::time::Duration::from_secs(2);

const HEADER_BYTES: usize = 9;
const MAX_PAYLOAD_BYTES: usize = (BLOCK_SLOT_COUNT + 1) * MAX_TRANSACTION_BYTES;
const BLOCK_KIND: u8 = 0;
const FINALITY_KIND: u8 = 1;
const TIP_KIND: u8 = 2;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Frame {
    /// A Bitcoin-serialized block, with witnesses.
    Block { height: u32, bytes: Bytes },
    /// The finality signature of a block that was sent earlier.
    Finality { height: u32, signature: [u8; 64] },
    /// The stream has caught up with the chain, whose tip is at `height`.
    Tip { height: u32 },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("block stream has an invalid frame of kind {kind} with {payload_length} payload bytes")]
pub struct FrameError {
    kind: u8,
    payload_length: usize,
}

impl Frame {
    pub fn encode_into(&self, buffer: &mut BytesMut) {
        let (kind, height, payload): (_, _, &[u8]) = match self {
            Self::Block { height, bytes } => (BLOCK_KIND, height, bytes),
            Self::Finality { height, signature } => (FINALITY_KIND, height, signature),
            Self::Tip { height } => (TIP_KIND, height, &[]),
        };
        encode_header(kind, *height, payload.len() as u32, buffer);
        buffer.put_slice(payload);
    }

    /// Starts a [`Frame::Block`], whose `byte_count` bytes the caller appends.
    pub fn encode_block_header(height: u32, byte_count: u32, buffer: &mut BytesMut) {
        encode_header(BLOCK_KIND, height, byte_count, buffer);
    }

    /// Removes the first frame from `buffer`. Returns `None` while that frame is incomplete.
    pub fn decode_from(buffer: &mut BytesMut) -> Result<Option<Self>, FrameError> {
        let Some(mut header) = buffer.get(..HEADER_BYTES) else { return Ok(None) };
        let (kind, height) = (header.get_u8(), header.get_u32_le());
        let payload_length = header.get_u32_le() as usize;
        let error = FrameError { kind, payload_length };
        if payload_length > MAX_PAYLOAD_BYTES {
            return Err(error);
        }
        if buffer.len() < HEADER_BYTES + payload_length {
            return Ok(None);
        }
        buffer.advance(HEADER_BYTES);
        let bytes = buffer.split_to(payload_length).freeze();
        match (kind, <[u8; 64]>::try_from(&bytes[..])) {
            (BLOCK_KIND, _) => Ok(Some(Self::Block { height, bytes })),
            (FINALITY_KIND, Ok(signature)) => Ok(Some(Self::Finality { height, signature })),
            (TIP_KIND, _) if bytes.is_empty() => Ok(Some(Self::Tip { height })),
            _ => Err(error),
        }
    }
}

fn encode_header(kind: u8, height: u32, payload_length: u32, buffer: &mut BytesMut) {
    buffer.put_u8(kind);
    buffer.put_u32_le(height);
    buffer.put_u32_le(payload_length);
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn encode_frames() -> (Vec<Frame>, BytesMut) {
        let frames = vec![
            Frame::Block { height: 7, bytes: Bytes::from_static(b"block") },
            Frame::Finality { height: 2, signature: [9; 64] },
            Frame::Tip { height: 7 },
        ];
        let mut encoded = BytesMut::new();
        frames.iter().for_each(|frame| frame.encode_into(&mut encoded));
        (frames, encoded)
    }

    #[test]
    fn frames_decode_when_they_arrive_byte_by_byte() {
        let (expected, encoded) = encode_frames();
        let (mut buffer, mut decoded) = (BytesMut::new(), Vec::new());
        for byte in encoded {
            buffer.put_u8(byte);
            decoded.extend(Frame::decode_from(&mut buffer).unwrap());
        }
        assert_eq!(decoded, expected);
    }

    #[test]
    fn mutated_frames_never_panic() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for _ in 0..10_000 {
            let (_, mut buffer) = encode_frames();
            let index = random.random_range(0..buffer.len());
            buffer[index] = random.random();
            while let Ok(Some(_)) = Frame::decode_from(&mut buffer) {}
        }
    }
}
