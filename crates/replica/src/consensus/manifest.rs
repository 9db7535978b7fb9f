//! A block as references into the batches that its recipients already have.

use std::collections::HashMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_protocol::{
    BaseHeight, Digest, Header, MAX_OPERATION_BYTES, MAX_SEGMENT_OPERATIONS, Segment,
};

use super::Block;
use super::block::MAX_BLOCK_BYTES;
use super::exclusions::Exclusions;
use crate::mempool::Batch;
use crate::segment::{BatchPosition, HashedSegment};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    header: Header,
    epoch_height: u64,
    pub batch_digests: Vec<Digest>,
    segments: Vec<SegmentManifest>,
    exclusions: Exclusions,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
enum SegmentManifest {
    Import(BaseHeight),
    Operations(Vec<Part>),
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
enum Part {
    /// Consecutive operations of the batch at this index of `batch_digests`.
    Range {
        batch_index: u16,
        start: u16,
        count: u16,
    },
    Inline(Vec<u8>),
}

impl Manifest {
    /// Returns `None` if no operation of the block is in a batch that `may_name` accepts.
    pub fn describe_block(block: &Block, may_name: impl Fn(&Digest) -> bool) -> Option<Self> {
        let mut positions = block.segments.iter().flat_map(|hashed| &hashed.batch_positions);
        positions.find(|position| position.is_some())?;
        let (mut batch_digests, mut indexes) = (Vec::new(), HashMap::new());
        let mut get_batch_index = |digest: Digest| {
            let add_digest = || {
                batch_digests.push(may_name(&digest).then_some(digest)?);
                u16::try_from(batch_digests.len() - 1).ok()
            };
            *indexes.entry(digest).or_insert_with(add_digest)
        };
        let segments = (block.segments.iter())
            .map(|hashed| describe_segment(hashed, &mut get_batch_index))
            .collect();
        let (header, epoch_height) = (block.header.clone(), block.epoch_height);
        (!batch_digests.is_empty()).then_some(Self {
            header,
            epoch_height,
            batch_digests,
            segments,
            exclusions: block.exclusions.clone(),
        })
    }

    /// Takes the batches of `batch_digests`. Returns `None` if a reference or the block is invalid.
    pub fn rebuild_block(self, batches: &[Batch]) -> Option<Block> {
        // A few references could otherwise expand to gigabytes.
        let mut free_bytes = MAX_BLOCK_BYTES;
        let rebuild_segment = |segment| {
            let segment = match segment {
                SegmentManifest::Import(height) => Segment::Import(height),
                SegmentManifest::Operations(parts) => expand_parts(parts, batches)?,
            };
            free_bytes = free_bytes.checked_sub(segment.count_bytes())?;
            Some(segment)
        };
        let segments = self.segments.into_iter().map(rebuild_segment).collect::<Option<_>>()?;
        Block::assemble(self.header, self.epoch_height, segments, self.exclusions)
    }
}

fn describe_segment(
    hashed: &HashedSegment,
    get_batch_index: &mut impl FnMut(Digest) -> Option<u16>,
) -> SegmentManifest {
    if let Segment::Import(height) = hashed.segment {
        return SegmentManifest::Import(height);
    }
    let mut parts = Vec::new();
    for (index, operation) in hashed.segment.get_operations().iter().enumerate() {
        let position = hashed.batch_positions.get(index).copied().flatten();
        let reference = position.and_then(|BatchPosition { batch_digest, index }| {
            Some((get_batch_index(batch_digest)?, index))
        });
        match (reference, parts.last_mut()) {
            (Some(next), Some(Part::Range { batch_index, start, count }))
                if next == (*batch_index, *start + *count) =>
            {
                *count += 1;
            }
            (Some((batch_index, start)), _) => {
                parts.push(Part::Range { batch_index, start, count: 1 })
            }
            (None, _) => parts.push(Part::Inline(operation.clone())),
        }
    }
    SegmentManifest::Operations(parts)
}

fn expand_parts(parts: Vec<Part>, batches: &[Batch]) -> Option<Segment> {
    let mut operations = Vec::new();
    for part in parts {
        match part {
            Part::Range { batch_index, start, count } => {
                let batch = batches.get(usize::from(batch_index))?;
                let range = batch.get(start.into()..)?.get(..count.into())?;
                // A batch is not verified, so one entry may be as large as the whole batch.
                if range.iter().any(|operation| operation.len() > MAX_OPERATION_BYTES) {
                    return None;
                }
                operations.extend_from_slice(range);
            }
            Part::Inline(operation) => operations.push(operation),
        }
        if operations.len() > MAX_SEGMENT_OPERATIONS {
            return None;
        }
    }
    Some(Segment::Operations(operations))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rand::{RngExt, SeedableRng};
    use tovana_ledger::testkit::TestNetwork;
    use tovana_protocol::{Era, OperationId, decode, encode};

    use super::*;

    #[test]
    fn a_reference_to_an_oversized_operation_is_not_expanded() {
        let batches =
            [Arc::new(vec![vec![0; MAX_OPERATION_BYTES], vec![0; MAX_OPERATION_BYTES + 1]])];
        let expand =
            |start| expand_parts(vec![Part::Range { batch_index: 0, start, count: 1 }], &batches);
        assert_eq!([0, 1].map(|start| expand(start).is_some()), [true, false]);
    }

    #[test]
    fn a_manifest_rebuilds_its_own_block_and_a_mutated_one_no_other_body() {
        let batch: Batch = Arc::new((0..9).map(|byte| vec![byte; 20]).collect());
        let indexes = [Some(2), Some(3), Some(4), None, Some(0)];
        let get_operation =
            |index: Option<u16>| index.map_or(vec![77], |at| batch[at as usize].clone());
        let operations = indexes.map(get_operation);
        let ids = operations.iter().map(|bytes| OperationId::from_encoded(bytes)).collect();
        let mut hashed = HashedSegment::from_ids(Segment::Operations(operations.into()), ids);
        let locate = |index| BatchPosition { batch_digest: Digest::ZERO, index };
        hashed.batch_positions = indexes.map(|index| index.map(locate)).into();
        let segments = vec![HashedSegment::new(Segment::Import(BaseHeight(1))), hashed.into()];
        let header = Header::from_genesis(&TestNetwork::start(Era::NEWEST).genesis);
        let exclusions = Exclusions::default().build_child(1, [2].into_iter().collect(), 4);
        let block = Block::new(header, 5, segments, exclusions).unwrap();

        let (encoded, batches) =
            (encode(&Manifest::describe_block(&block, |_| true).unwrap()), [batch]);
        let rebuild = |bytes: &[u8]| decode::<Manifest>(bytes).ok()?.rebuild_block(&batches);
        assert_eq!(rebuild(&encoded).unwrap().get_digest(), block.get_digest());
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for _ in 0..5_000 {
            let mut mutated = encoded.clone();
            mutated[rng.random_range(0..encoded.len())] = rng.random();
            let segments = rebuild(&mutated).map(|rebuilt| rebuilt.list_segments());
            assert!(segments.is_none_or(|segments| segments == block.list_segments()));
        }
    }
}
