//! Tag contents by which side blocks reach settlement: checkpoints, demands and posted data.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};

use super::OutputKey;
use crate::merkle::{Extension, RangeProof};
use crate::{
    Address, CertifiedHeader, Committee, Digest, Domain, NetworkId, SecretKey, Segment, Signature,
};

/// Commits to the segments between the previous checkpoint and a certified header.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    pub certified_header: CertifiedHeader,
    /// The committee that the previous checkpoint named.
    pub committee: Committee,
    /// Shows that the header's log extends the previous checkpoint's or, in era 2, the empty log.
    pub extension: Extension,
    /// Receives the price of a paid demand.
    pub poster_key: OutputKey,
}

/// A cosigning watcher's demand for the data of a run of checkpoints.
///
/// Checkpoint indexes are never reused, so a replay has no effect.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WatcherDemand {
    pub watcher: Address,
    pub first_index: u64,
    pub last_index: u64,
    pub signature: Signature,
}

/// A cosigning watcher's statement that `grantee` has become one too, and may demand at no price.
///
/// The schedule reads only the base chain, so it cannot learn that from the side ledger.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DemandGrant {
    pub watcher: Address,
    pub grantee: Address,
    pub signature: Signature,
}

/// A watcher's statement that it holds the data of a final checkpoint and of all earlier ones.
///
/// It names the index too, because a void checkpoint's log can be admitted again.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attestation {
    pub watcher: Address,
    pub checkpoint_index: u64,
    pub log_root: Digest,
    pub signature: Signature,
}

/// Consecutive segments of a demanded checkpoint. Posts may confirm in any order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PostedSegments {
    pub checkpoint_index: u64,
    pub first_segment_index: u64,
    pub segments: Vec<Segment>,
    /// Against the checkpoint's log root.
    pub proof: RangeProof,
}

/// Names a shorter log that settles if a demanded checkpoint becomes void, once its data is posted.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Prefix {
    /// The demanded checkpoint.
    pub checkpoint_index: u64,
    /// It must be admissible at the start of the demanded one.
    pub checkpoint: Checkpoint,
}

/// Consecutive segments of a [`Prefix`] that an earlier transaction has named.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PrefixSegments {
    /// The digest of the prefix's header.
    pub header_digest: Digest,
    /// It names the demanded checkpoint, and its proof is against the prefix's log root.
    pub post: PostedSegments,
}

impl WatcherDemand {
    pub fn sign(
        network_id: &NetworkId,
        key: &SecretKey,
        first_index: u64,
        last_index: u64,
    ) -> Self {
        let signature = Signature([0; 64]);
        let demand = Self { watcher: key.get_address(), first_index, last_index, signature };
        Self { signature: key.sign_digest(&demand.compute_signed_digest(network_id)), ..demand }
    }

    pub fn compute_signed_digest(&self, network_id: &NetworkId) -> Digest {
        let message = (network_id, self.first_index, self.last_index);
        Digest::hash_value(Domain::AvailabilityDemand, &message)
    }
}

impl DemandGrant {
    pub fn sign(network_id: &NetworkId, key: &SecretKey, grantee: Address) -> Self {
        let signature = key.sign_digest(&Self::compute_signed_digest(network_id, &grantee));
        Self { watcher: key.get_address(), grantee, signature }
    }

    pub fn compute_signed_digest(network_id: &NetworkId, grantee: &Address) -> Digest {
        Digest::hash_value(Domain::DemandGrant, &(network_id, grantee))
    }
}

impl Attestation {
    pub fn sign(
        network_id: &NetworkId,
        key: &SecretKey,
        checkpoint_index: u64,
        log_root: Digest,
    ) -> Self {
        let signature = Signature([0; 64]);
        let unsigned = Self { watcher: key.get_address(), checkpoint_index, log_root, signature };
        Self { signature: key.sign_digest(&unsigned.compute_signed_digest(network_id)), ..unsigned }
    }

    pub fn compute_signed_digest(&self, network_id: &NetworkId) -> Digest {
        let message = (network_id, self.checkpoint_index, self.log_root);
        Digest::hash_value(Domain::CheckpointAttestation, &message)
    }
}
