//! A side block as consensus carries it.
//!
//! Votes name the digest of the header. The header's `body_digest` covers the rest, and decoding
//! checks it, so no peer can pair a header with another body.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{BufMut, Bytes};
use commonware_codec::{Buf, EncodeSize, Error as CodecError, RangeCfg, Read, Write};
use commonware_consensus::simplex::types::Context;
use commonware_consensus::types::{Epoch, Round, View as ConsensusView};
use commonware_cryptography::{ed25519, sha256};
use tovana_protocol::{Address, Digest, Domain, Header, Segment, decode, encode, merkle};

use super::convert::{to_consensus_digest, to_public_key};
use super::exclusions::Exclusions;
use crate::View;
use crate::segment::HashedSegment;

pub const MAX_BLOCK_BYTES: usize = 8 * 1024 * 1024;
/// Bounds the imports of a block, which are small but costly to execute.
const MAX_BLOCK_SEGMENTS: usize = 512;

pub type ConsensusContext = Context<sha256::Digest, ed25519::PublicKey>;

#[derive(Clone, Debug)]
pub struct Block {
    pub(super) header: Header,
    /// The height above the epoch's anchor. It is part of the stored encoding, but nothing relies on it.
    pub(super) epoch_height: u64,
    pub(super) segments: Vec<Arc<HashedSegment>>,
    pub(super) exclusions: Exclusions,
    digest: Digest,
    leader: ed25519::PublicKey,
    encoded: Bytes,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct EncodedBlock<S> {
    header: Header,
    epoch_height: u64,
    segments: Vec<S>,
    exclusions: Exclusions,
}

impl Block {
    /// Sets the header's `body_digest`. Returns `None` if its leader is not a curve point.
    pub(super) fn new(
        header: Header,
        epoch_height: u64,
        segments: Vec<Arc<HashedSegment>>,
        exclusions: Exclusions,
    ) -> Option<Self> {
        let header =
            Header { body_digest: hash_body(epoch_height, &segments, &exclusions), ..header };
        let plain_segments = segments.iter().map(|hashed| &hashed.segment).collect();
        let encoded = encode(&EncodedBlock {
            header: header.clone(),
            epoch_height,
            segments: plain_segments,
            exclusions: exclusions.clone(),
        });
        let (digest, leader) = (header.compute_digest(), to_public_key(&header.leader)?);
        Some(Self {
            header,
            epoch_height,
            segments,
            exclusions,
            digest,
            leader,
            encoded: encoded.into(),
        })
    }

    /// Returns the parent of an epoch's first block. Several headers may end the previous epoch,
    /// so it depends only on what they have in common.
    pub(super) fn build_anchor(view: &View, epoch_end: &Header) -> Self {
        let header = Header {
            epoch: view.epoch,
            parent: Digest::ZERO,
            view: 0,
            parent_view: 0,
            leader: Address([0; 32]),
            timestamp_ms: 0,
            parent_state_root: Digest::ZERO,
            ..epoch_end.clone()
        };
        Self::new(header, 0, Vec::new(), Exclusions::default())
            .expect("32 zero bytes encode a curve point")
    }

    pub fn get_header(&self) -> &Header {
        &self.header
    }

    pub(super) fn count_operations(&self) -> usize {
        self.segments.iter().map(|hashed| hashed.operation_ids.len()).sum()
    }

    pub(crate) fn get_hashed_segments(&self) -> &[Arc<HashedSegment>] {
        &self.segments
    }

    pub fn list_segments(&self) -> Vec<Segment> {
        self.segments.iter().map(|hashed| hashed.segment.clone()).collect()
    }

    /// Returns the block with another header, or `None` if its leader is not a curve point.
    pub fn replace_header(self, header: Header) -> Option<Self> {
        Self::new(header, self.epoch_height, self.segments, self.exclusions)
    }

    /// Returns the block with other segments, and a header that commits to them.
    #[must_use]
    pub fn replace_segments(
        self,
        parent_log: &merkle::Accumulator,
        segments: Vec<Segment>,
    ) -> Self {
        let sum_bytes = |segments: &[Arc<HashedSegment>]| -> u64 {
            segments.iter().map(|hashed| hashed.segment.count_bytes() as u64).sum()
        };
        let segments: Vec<_> = segments.into_iter().map(HashedSegment::new).collect();
        let mut log = parent_log.clone();
        segments.iter().for_each(|hashed| log.append(hashed.digest));
        let header = Header {
            segment_count: log.get_leaf_count(),
            log_root: log.compute_root(),
            byte_count: self.header.byte_count + sum_bytes(&segments) - sum_bytes(&self.segments),
            ..self.header
        };
        Self::new(header, self.epoch_height, segments, self.exclusions)
            .expect("the leader is unchanged")
    }

    /// Returns what the header claims about its place in consensus.
    pub(super) fn get_context(&self) -> ConsensusContext {
        let header = &self.header;
        Context {
            round: Round::new(Epoch::new(header.epoch), ConsensusView::new(header.view)),
            leader: self.leader.clone(),
            parent: (ConsensusView::new(header.parent_view), to_consensus_digest(header.parent)),
        }
    }

    pub(super) fn get_digest(&self) -> Digest {
        self.digest
    }

    /// Builds a peer's block from its parts, with the checks of decoding.
    pub(super) fn assemble(
        header: Header,
        epoch_height: u64,
        segments: Vec<Segment>,
        exclusions: Exclusions,
    ) -> Option<Self> {
        let body_digest = header.body_digest;
        let block = Self::new(header, epoch_height, hash_segments(segments).ok()?, exclusions)?;
        (block.header.body_digest == body_digest && block.encoded.len() <= MAX_BLOCK_BYTES)
            .then_some(block)
    }

    fn parse(encoded: Bytes) -> Result<Self, &'static str> {
        let EncodedBlock { header, epoch_height, segments, exclusions } =
            decode(&encoded).map_err(|_| "malformed encoding")?;
        let segments = hash_segments(segments)?;
        if hash_body(epoch_height, &segments, &exclusions) != header.body_digest {
            return Err("body does not match body_digest");
        }
        let leader = to_public_key(&header.leader).ok_or("leader is not a curve point")?;
        let digest = header.compute_digest();
        Ok(Self { header, epoch_height, segments, exclusions, digest, leader, encoded })
    }
}

fn hash_segments(segments: Vec<Segment>) -> Result<Vec<Arc<HashedSegment>>, &'static str> {
    if segments.len() > MAX_BLOCK_SEGMENTS {
        return Err("too many segments");
    }
    HashedSegment::hash_all(segments).map_err(|_| "segment over a limit")
}

fn hash_body(
    epoch_height: u64,
    segments: &[Arc<HashedSegment>],
    exclusions: &Exclusions,
) -> Digest {
    let digests: Vec<Digest> = segments.iter().map(|hashed| hashed.digest).collect();
    Digest::hash_value(Domain::BlockBody, &(epoch_height, digests, exclusions))
}

impl Write for Block {
    fn write(&self, buffer: &mut impl BufMut) {
        self.encoded.write(buffer);
    }
}

impl EncodeSize for Block {
    fn encode_size(&self) -> usize {
        self.encoded.encode_size()
    }
}

impl Read for Block {
    type Cfg = ();

    fn read_cfg(buffer: &mut impl Buf, (): &()) -> Result<Self, CodecError> {
        let encoded = Bytes::read_cfg(buffer, &RangeCfg::from(..=MAX_BLOCK_BYTES))?;
        Self::parse(encoded).map_err(|reason| CodecError::Invalid("Block", reason))
    }
}

#[cfg(test)]
mod tests {
    use commonware_codec::{DecodeExt, Encode};
    use rand::{RngExt, SeedableRng};
    use tovana_ledger::testkit::TestNetwork;
    use tovana_protocol::{BaseHeight, Era};

    use super::*;

    /// Operators cache blocks by digest, so a second body for a digest could displace the first.
    #[test]
    fn a_mutated_block_fails_to_decode_or_has_another_digest() {
        let header = Header::from_genesis(&TestNetwork::start(Era::NEWEST).genesis);
        let segments = [Segment::Import(BaseHeight(1)), Segment::Operations(vec![vec![1; 9]; 3])];
        let exclusions = Exclusions::default().build_child(1, [2].into_iter().collect(), 4);
        let block =
            Block::new(header, 5, segments.map(HashedSegment::new).into(), exclusions).unwrap();
        let encoded = block.encode().to_vec();
        assert_eq!(Block::decode(encoded.clone()).unwrap().digest, block.digest);

        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for _ in 0..5_000 {
            let mut mutated = encoded.clone();
            for _ in 0..rng.random_range(1..4) {
                let index = rng.random_range(0..mutated.len());
                match rng.random_range(0..8) {
                    0 => drop(mutated.remove(index)),
                    1 => mutated.insert(index, rng.random()),
                    _ => mutated[index] = rng.random(),
                }
            }
            if let Ok(decoded) = Block::decode(mutated.clone()) {
                assert_eq!(decoded.encode(), mutated);
                assert_eq!(decoded.digest == block.digest, mutated == encoded);
            }
        }
    }
}
