//! The Redeem that a claimant posts on the base ledger in era 2.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Address, Amount, Digest, Domain, NetworkId, SecretKey, Signature, VaultIndex};

/// The most vaults that one [`AmountRedeem`] names or assigns.
pub const MAX_AMOUNT_REDEEM_VAULTS: usize = 32;

/// Exchanges up to `amount` of a claimant's balance for vaults. Its signer knows only the settled
/// ledger, so it depends neither on the account's nonce nor on any one vault being free.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct AmountRedeem {
    /// The number of these that the claimant executed before this one.
    pub counter: u64,
    pub amount: Amount,
    /// The preferred vaults. The ledger substitutes others for what remains of `amount`.
    pub vault_indexes: Vec<VaultIndex>,
    pub min_substitute_amount: Amount,
}

#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct SignedRedeem {
    pub claimant: Address,
    pub redeem: AmountRedeem,
    pub signature: Signature,
}

impl AmountRedeem {
    pub fn sign(self, network_id: &NetworkId, key: &SecretKey) -> SignedRedeem {
        let signature = key.sign_digest(&self.compute_signed_digest(network_id));
        SignedRedeem { claimant: key.get_address(), redeem: self, signature }
    }

    pub fn compute_signed_digest(&self, network_id: &NetworkId) -> Digest {
        Digest::hash_value(Domain::AmountRedeem, &(network_id, self))
    }
}
