//! The statement that lets forced progress start.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Address, BaseHeight, Digest, Domain, NetworkId, SecretKey, Signature};

/// A member's consent to forced progress for the operations posted up to `sealed_height`.
///
/// An honest member signs it only once the log that it has acknowledged has settled. The schedule
/// keeps the highest sealed height, so a replay has no effect.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seal {
    /// A cosigning or retired watcher or, for an old `sealed_height`, an operator.
    pub signer: Address,
    pub sealed_height: BaseHeight,
    pub signature: Signature,
}

impl Seal {
    pub fn sign(network_id: &NetworkId, key: &SecretKey, sealed_height: BaseHeight) -> Self {
        let signature = key.sign_digest(&Self::compute_signed_digest(network_id, sealed_height));
        Self { signer: key.get_address(), sealed_height, signature }
    }

    pub fn compute_signed_digest(network_id: &NetworkId, sealed_height: BaseHeight) -> Digest {
        Digest::hash_value(Domain::Seal, &(network_id, sealed_height))
    }
}
