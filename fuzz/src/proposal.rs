//! The three forms in which a leader sends a block.

use std::sync::Arc;

use bytes::Bytes;
use commonware_codec::{DecodeExt, Encode};
use tovana_protocol::{Digest, Domain, Header, Segment, decode, encode};
use tovana_replica::Block;
use tovana_replica::fuzzing::{Coding, Commitment, Manifest, ShardSets};

use crate::Target;
use crate::fixture::FIXTURE;

const EPOCH_HEIGHT: u64 = 1;
const OPERATOR_COUNT: u16 = 7;

/// A block that decodes has no second encoding.
pub const BLOCK: Target = Target {
    name: "block",
    check_input: |input| {
        Block::decode(input.to_vec()).map(|block| assert_eq!(block.encode(), input)).is_ok()
    },
    list_seeds: || vec![encode_block(&FIXTURE.network.quorum.segments)],
};

/// The input is some batches, and then a manifest that names them and extends to the input's end.
/// Whatever block they give also decodes.
pub const MANIFEST: Target = Target {
    name: "manifest",
    check_input: |input| {
        let Ok((batches, manifest)) = decode::<(Vec<_>, Manifest)>(input) else { return false };
        let batches: Vec<_> = batches.into_iter().map(Arc::new).collect();
        let Some(block) = manifest.rebuild_block(&batches) else { return false };
        let decoded = Block::decode(block.encode()).expect("a rebuilt block does not decode");
        assert_eq!(decoded.list_segments(), block.list_segments());
        true
    },
    list_seeds: || {
        let operations: Vec<_> = FIXTURE.operations.iter().map(encode).collect();
        let header = build_header(&[Segment::Operations(operations.clone())]);
        // The variants are private: a segment of operations, whose one part is a range of batch 0.
        let range = (0_u8, 0_u16, 0_u16, operations.len() as u16);
        let manifest = (header, EPOCH_HEIGHT, vec![Digest::ZERO], vec![(1_u8, vec![range])]);
        vec![encode(&(vec![operations], manifest))]
    },
};

/// The input is a commitment and indexed shards. Whatever data they give has that commitment.
pub const SHARDS: Target = Target {
    name: "shards",
    check_input: |input| {
        let Ok((commitment, shards)) = decode(input) else { return false };
        let Some(data) = join_shards(commitment, shards) else { return false };
        assert_eq!(build_coding().split_block(&data).map(|split| split.0), Some(commitment));
        true
    },
    list_seeds: || {
        let (commitment, shards) =
            build_coding().split_block(&encode_block(&[])).expect("the block is small");
        let shards: Vec<_> = (0_u16..).zip(shards).collect();
        shards.windows(3).map(|window| encode(&(commitment, window))).collect()
    },
};

fn build_header(segments: &[Segment]) -> Header {
    let digests: Vec<_> = segments.iter().map(Segment::compute_digest).collect();
    let body_digest = Digest::hash_value(Domain::BlockBody, &(EPOCH_HEIGHT, digests));
    Header { body_digest, ..FIXTURE.network.quorum.header.clone() }
}

fn encode_block(segments: &[Segment]) -> Vec<u8> {
    Bytes::from(encode(&(build_header(segments), EPOCH_HEIGHT, segments))).encode().to_vec()
}

fn build_coding() -> Coding {
    Coding::new(OPERATOR_COUNT).expect("the committee is large enough")
}

fn join_shards(commitment: Commitment, shards: Vec<(u16, Vec<u8>)>) -> Option<Vec<u8>> {
    let (coding, mut sets) = (build_coding(), ShardSets::default());
    let complete_set = shards.into_iter().find_map(|(index, shard)| {
        sets.insert(coding, commitment, coding.check_shard(commitment, index, shard)?)
    })?;
    coding.join_shards(commitment, &complete_set)
}
