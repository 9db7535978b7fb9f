//! The keys of an account.

use ed25519_dalek::VerifyingKey;
use ed25519_dalek::hazmat::{ExpandedSecretKey, raw_sign};
use sha2::Sha512;
use tovana_keys::Keys;
use tovana_protocol::{Address, NetworkId, Signature, SignedAction};

use crate::Error;

pub trait Signer {
    fn get_address(&self) -> Address;

    /// Whether a signature takes only microseconds and no approval, so that hundreds may be tried.
    fn is_local(&self) -> bool;

    /// Returns an Ed25519 signature of `unsigned`. Each `entropy` gives another signature, and so
    /// another operation. Only era 1 and imported payments need equal arguments to give equal
    /// signatures, and zero to give that of RFC 8032.
    async fn sign_action(
        &self,
        network_id: &NetworkId,
        unsigned: &SignedAction,
        entropy: [u8; 32],
    ) -> Result<Signature, Error>;

    /// Returns a secret that every device of the account derives too, such as a connector's key.
    fn derive_secret(&self, purpose: &str, context: &[u8]) -> [u8; 32];
}

impl Signer for Keys {
    fn get_address(&self) -> Address {
        self.get_address()
    }

    fn is_local(&self) -> bool {
        true
    }

    async fn sign_action(
        &self,
        network_id: &NetworkId,
        unsigned: &SignedAction,
        entropy: [u8; 32],
    ) -> Result<Signature, Error> {
        let mut secret_key = ExpandedSecretKey::from(&self.identity.to_seed());
        // The prefix stays secret even if `entropy` is public, as in hedged Ed25519.
        for (byte, mask) in secret_key.hash_prefix.iter_mut().zip(entropy) {
            *byte ^= mask;
        }
        let message = unsigned.build_signed_message(network_id);
        let public_key =
            VerifyingKey::from_bytes(&self.get_address().0).expect("a derived key is valid");
        Ok(Signature(raw_sign::<Sha512>(&secret_key, &message, &public_key).to_bytes()))
    }

    fn derive_secret(&self, purpose: &str, context: &[u8]) -> [u8; 32] {
        self.derive_secret(purpose, context)
    }
}
