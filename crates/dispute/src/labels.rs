//! The part of an Assert that a reorg can take away.

use bitcoin::hashes::{Hash as _, sha256};
use bitcoin::{Transaction, Witness};
use borsh::{BorshDeserialize, BorshSerialize};
use tovana_circuit::StageId;
use tovana_protocol::{Digest, encode};

/// The preimages in the witnesses of one Assert. The channel's hashes authenticate them, so any
/// party may store them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AssertLabels {
    pub stage: StageId,
    preimages: Vec<[u8; 32]>,
}

impl AssertLabels {
    pub(crate) fn from_transaction(stage: StageId, transaction: &Transaction) -> Self {
        let elements = transaction.input.iter().flat_map(|input| input.witness.iter());
        Self { stage, preimages: elements.filter_map(|element| element.try_into().ok()).collect() }
    }

    pub(crate) fn to_witness(&self) -> Witness {
        Witness::from_slice(&self.preimages)
    }

    pub fn compute_digest(&self) -> Digest {
        Digest(sha256::Hash::hash(&encode(self)).to_byte_array())
    }
}
