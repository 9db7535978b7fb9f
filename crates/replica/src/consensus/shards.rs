//! Reed-Solomon coding of a block: one shard for each operator, of which any `f + 1` rebuild it.

use std::collections::HashMap;
use std::num::NonZeroU16;

use commonware_codec::{Decode, Encode};
use commonware_coding::{Config, ReedSolomon, Scheme};
use commonware_cryptography::Sha256;
use commonware_parallel::Sequential;

use super::block::MAX_BLOCK_BYTES;

/// A block with its length prefix.
const MAX_DATA_BYTES: usize = MAX_BLOCK_BYTES + size_of::<u32>();

type Codec = ReedSolomon<Sha256>;
pub type CheckedShard = <Codec as Scheme>::CheckedShard;
/// The Merkle root of a block's shards.
pub type Commitment = [u8; 32];

#[derive(Clone, Copy)]
pub struct Coding(Config);

/// The shards of one view. `None` stands for a block that had enough.
#[derive(Default)]
pub struct ShardSets(HashMap<Commitment, Option<Vec<CheckedShard>>>);

impl Coding {
    /// Returns `None` for a committee so small that coding saves nothing.
    pub fn new(operator_count: u16) -> Option<Self> {
        let minimum_shards = NonZeroU16::new((operator_count - 1) / 3)?.saturating_add(1);
        let extra_shards = NonZeroU16::new(operator_count - minimum_shards.get())?;
        Some(Self(Config { minimum_shards, extra_shards }))
    }

    pub fn count_required_shards(self) -> usize {
        self.0.minimum_shards.get().into()
    }

    pub fn split_block(self, block: &[u8]) -> Option<(Commitment, Vec<Vec<u8>>)> {
        let (commitment, shards) = Codec::encode(&self.0, block, &Sequential).ok()?;
        Some((commitment.0, shards.iter().map(|shard| shard.encode().into()).collect()))
    }

    pub fn check_shard(
        self,
        commitment: Commitment,
        index: u16,
        shard: Vec<u8>,
    ) -> Option<CheckedShard> {
        let parsed = Decode::decode_cfg(shard, &(self.0, MAX_DATA_BYTES)).ok()?;
        Codec::check(&self.0, &commitment.into(), index, &parsed, &Sequential).ok()
    }

    pub fn join_shards(self, commitment: Commitment, shards: &[CheckedShard]) -> Option<Vec<u8>> {
        Codec::decode(&self.0, &commitment.into(), shards.iter(), &Sequential).ok()
    }
}

impl ShardSets {
    pub fn is_complete(&self, commitment: &Commitment) -> bool {
        matches!(self.0.get(commitment), Some(None))
    }

    /// Returns the block's shards once, when `shard` is the last that it needs.
    pub fn insert(
        &mut self,
        coding: Coding,
        commitment: Commitment,
        shard: CheckedShard,
    ) -> Option<Vec<CheckedShard>> {
        let slot = self.0.entry(commitment).or_insert(Some(Vec::new()));
        let shards = slot.as_mut()?;
        if !shards.contains(&shard) {
            shards.push(shard);
        }
        slot.take_if(|shards| shards.len() >= coding.count_required_shards())
    }
}
