//! Signatures that make every action a new operation.
//!
//! Plain Ed25519 is deterministic, so two equal actions with one nonce and no salt are one
//! operation. Each sender would take its receipt for proof that it made the payment.

use ed25519_dalek::VerifyingKey;
use ed25519_dalek::hazmat::{ExpandedSecretKey, raw_sign};
use sha2::Sha512;
use tovana_protocol::{
    Action, Address, FormatVersion, NetworkId, SecretKey, Signature, SignedAction,
};

/// It holds only the seed, because a load keeps millions.
pub struct RandomizedSigner {
    address: Address,
    seed: [u8; 32],
}

impl RandomizedSigner {
    pub fn new(key: &SecretKey) -> Self {
        Self { address: key.get_address(), seed: key.to_seed() }
    }

    pub fn get_address(&self) -> Address {
        self.address
    }

    pub fn sign_action(&self, network_id: &NetworkId, nonce: u64, action: Action) -> SignedAction {
        let mut signed = SignedAction {
            version: FormatVersion::V1,
            network_prefix: network_id.get_prefix(),
            sender: self.address,
            nonce,
            action,
            signature: Signature([0; 64]),
        };
        let mut secret_key = ExpandedSecretKey::from(&self.seed);
        // The prefix stays secret even if the random bytes do not, as in hedged Ed25519.
        for (byte, mask) in secret_key.hash_prefix.iter_mut().zip(rand::random::<[u8; 32]>()) {
            *byte ^= mask;
        }
        let public_key = VerifyingKey::from_bytes(&self.address.0).expect("a derived key is valid");
        let message = signed.build_signed_message(network_id);
        signed.signature.0 = raw_sign::<Sha512>(&secret_key, &message, &public_key).to_bytes();
        signed
    }
}

#[cfg(test)]
mod tests {
    use tovana_protocol::{Amount, Operation};

    use super::*;

    #[test]
    fn equal_transfers_with_one_nonce_are_distinct_valid_operations() {
        let signer = RandomizedSigner::new(&SecretKey::from_seed([1; 32]));
        let network_id = NetworkId([2; 32]);
        let action = Action::Transfer { recipient: signer.address, amount: Amount(1) };
        let transfers = [(); 2].map(|()| signer.sign_action(&network_id, 7, action.clone()));
        assert!(transfers.iter().all(|transfer| transfer.verify_signature(&network_id)));
        let [first_id, second_id] = transfers.map(|signed| Operation::from(signed).compute_id());
        assert_ne!(first_id, second_id);
    }
}
