//! Statements that a node signs with its side ledger key. They need no nonce, because a replay
//! has no effect.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::OutPoint;
use crate::{Address, BaseHeight, Digest, Domain, NetworkId, SecretKey, Signature};

/// A member's statement that it was connected at `height`.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct LeaseRenewal {
    /// A cosigning watcher or, in a heartbeat, an operator.
    pub watcher: Address,
    pub height: BaseHeight,
    pub signature: Signature,
}

/// A challenger's statement that its stake or standing bond is at risk in one dispute channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct ChannelBond {
    pub challenger: Address,
    pub signature: Signature,
}

impl LeaseRenewal {
    pub fn sign(network_id: &NetworkId, key: &SecretKey, height: BaseHeight) -> Self {
        let signature = key.sign_digest(&Self::compute_signed_digest(network_id, height));
        Self { watcher: key.get_address(), height, signature }
    }

    pub fn compute_signed_digest(network_id: &NetworkId, height: BaseHeight) -> Digest {
        Digest::hash_value(Domain::LeaseRenewal, &(network_id, height))
    }

    /// Returns the height that this renewal counts for in the block at `block_height`.
    pub fn get_effective_height(
        &self,
        block_height: BaseHeight,
        confirmations: u32,
    ) -> Option<BaseHeight> {
        limit_signed_height(self.height, block_height, confirmations)
    }
}

/// A reorg may put a renewal below the tip that it names, so up to `confirmations` blocks of lead
/// count as `block_height`. Returns `None` for a larger lead.
pub(crate) fn limit_signed_height(
    signed_height: BaseHeight,
    block_height: BaseHeight,
    confirmations: u32,
) -> Option<BaseHeight> {
    (signed_height <= block_height.add_blocks(confirmations))
        .then(|| signed_height.min(block_height))
}

impl ChannelBond {
    pub fn sign(
        network_id: &NetworkId,
        key: &SecretKey,
        channel_root: OutPoint,
        claim_root: OutPoint,
    ) -> Self {
        let digest = Self::compute_signed_digest(network_id, channel_root, claim_root);
        Self { challenger: key.get_address(), signature: key.sign_digest(&digest) }
    }

    pub fn compute_signed_digest(
        network_id: &NetworkId,
        channel_root: OutPoint,
        claim_root: OutPoint,
    ) -> Digest {
        Digest::hash_value(Domain::ChannelBond, &(network_id, channel_root, claim_root))
    }

    pub fn verify_signature(
        &self,
        network_id: &NetworkId,
        channel_root: OutPoint,
        claim_root: OutPoint,
    ) -> bool {
        let digest = Self::compute_signed_digest(network_id, channel_root, claim_root);
        self.challenger.verify_signature(&digest.0, &self.signature)
    }
}
