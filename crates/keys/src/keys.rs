//! Every key of a party, derived from one seed.

use std::fmt;

use bitcoin::key::TapTweak as _;
use bitcoin::secp256k1::{Keypair, Message, Parity, XOnlyPublicKey, ecdh};
use bitcoin::{NetworkKind, PrivateKey, ScriptBuf, TapSighashType, Transaction};
use tovana_protocol::base::{OutPoint, OutputKey};
use tovana_protocol::{Address, Digest, Domain, Member, MusigKey, Role, SecretKey, Signature};

use crate::key_path::{CONTEXT, build_script, build_witness, compute_sighash};

/// A secp256k1 key that serves as a taproot output key, with no tweak and so no script path.
#[derive(Clone, Copy)]
pub struct BaseKey(Keypair);

impl BaseKey {
    /// `secret` must be a hash output, which is a valid scalar except with probability 2^-128.
    pub fn from_secret(secret: &[u8; 32]) -> Self {
        Self(Keypair::from_seckey_slice(&CONTEXT, secret).expect("a hash is a valid scalar"))
    }

    pub fn get_keypair(&self) -> &Keypair {
        &self.0
    }

    pub fn get_output_key(&self) -> OutputKey {
        OutputKey(self.0.x_only_public_key().0.serialize())
    }

    pub fn build_script(&self) -> ScriptBuf {
        build_script(self.get_output_key())
    }

    /// Signs deterministically under BIP 340, so a restarted party repeats its signatures.
    pub fn sign_sighash(&self, sighash: [u8; 32]) -> Signature {
        let message = Message::from_digest(sighash);
        Signature(CONTEXT.sign_schnorr_no_aux_rand(&message, &self.0).serialize())
    }

    /// Like [`Self::sign_sighash`], but each `entropy` gives another signature.
    pub fn sign_sighash_with_entropy(&self, sighash: [u8; 32], entropy: [u8; 32]) -> Signature {
        let message = Message::from_digest(sighash);
        Signature(CONTEXT.sign_schnorr_with_aux_rand(&message, &self.0, &entropy).serialize())
    }

    /// Derives a secret that the owner of `other` derives too, by Diffie-Hellman. Returns `None` if
    /// `other` is not on the curve.
    pub fn derive_shared_secret(
        &self,
        other: OutputKey,
        purpose: &str,
        context: &[u8],
    ) -> Option<[u8; 32]> {
        // An output key has no parity, and the shared point's x coordinate does not depend on it.
        let other = XOnlyPublicKey::from_slice(&other.0).ok()?.public_key(Parity::Even);
        let point = ecdh::shared_secret_point(&other, &self.0.secret_key());
        Some(derive_secret(point.first_chunk()?, purpose, context))
    }

    /// Sets the witness of one input, with `SIGHASH_DEFAULT`. `spent` has one output per input.
    pub fn sign_input(
        &self,
        transaction: &mut Transaction,
        input_index: usize,
        spent: &[bitcoin::TxOut],
    ) {
        let sighash = compute_sighash(transaction, input_index, spent, TapSighashType::Default);
        transaction.input[input_index].witness =
            build_witness(&self.sign_sighash(sighash), TapSighashType::Default);
    }
}

impl fmt::Debug for BaseKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "BaseKey({})", self.get_output_key())
    }
}

/// The keys of a node or a wallet. The seed is the only thing that needs a backup.
#[derive(Clone)]
pub struct Keys {
    seed: [u8; 32],
    address: Address,
    /// Signs side ledger actions, votes, vault certificates and peer requests.
    pub identity: SecretKey,
    /// Takes part in the MuSig2 key of vaults.
    pub musig: BaseKey,
    /// Owns the claim tree.
    pub claim: BaseKey,
    /// Owns the party's base coins, and receives repayments.
    pub payout: BaseKey,
}

impl Keys {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let derive_base_key = |purpose| BaseKey::from_secret(&derive_secret(&seed, purpose, &[]));
        let identity = Self::derive_identity(&seed);
        Self {
            seed,
            address: identity.get_address(),
            identity,
            musig: derive_base_key("musig"),
            claim: derive_base_key("claim"),
            payout: derive_base_key("payout"),
        }
    }

    /// Derives the identity key alone, for callers that handle millions of accounts.
    pub fn derive_identity(seed: &[u8; 32]) -> SecretKey {
        SecretKey::from_seed(derive_secret(seed, "identity", &[]))
    }

    pub fn get_address(&self) -> Address {
        self.address
    }

    /// Returns `payout` with the BIP 86 tweak. A `tr()` descriptor always applies that tweak, so
    /// other wallets can spend the coins under this key, and not those under `payout` itself.
    pub fn get_descriptor_key(&self) -> BaseKey {
        BaseKey(self.payout.0.tap_tweak(&CONTEXT, None).to_keypair())
    }

    /// Returns the BIP 386 descriptor of [`Self::get_descriptor_key`]. It contains the secret key.
    pub fn format_descriptor(&self) -> String {
        format!("tr({})", PrivateKey::new(self.payout.0.secret_key(), NetworkKind::Test))
    }

    /// Derives an independent secret for each `(purpose, context)`, such as a channel's seed.
    pub fn derive_secret(&self, purpose: &str, context: &[u8]) -> [u8; 32] {
        derive_secret(&self.seed, purpose, context)
    }

    pub fn build_member(&self, role: Role, claim_root: OutPoint) -> Member {
        Member {
            address: self.address,
            role,
            musig_key: MusigKey(self.musig.0.public_key().serialize()),
            claim_key: self.claim.get_output_key(),
            payout_key: self.payout.get_output_key(),
            claim_root,
        }
    }
}

impl fmt::Debug for Keys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Keys({})", self.address)
    }
}

fn derive_secret(seed: &[u8; 32], purpose: &str, context: &[u8]) -> [u8; 32] {
    Digest::hash_value(Domain::KeyDerivation, &(seed, purpose, context)).0
}

#[cfg(test)]
mod tests {
    use miniscript::Descriptor;

    use super::*;
    use crate::key_path::tweak_key;

    #[test]
    fn descriptor_holds_the_secret_of_the_descriptor_key() {
        for keys in (0..8).map(|byte| Keys::from_seed([byte; 32])) {
            let (descriptor, secrets) =
                Descriptor::parse_descriptor(&CONTEXT, &keys.format_descriptor()).unwrap();
            let script = descriptor.at_derivation_index(0).unwrap().script_pubkey();
            let key = keys.get_descriptor_key();
            assert_eq!((script, secrets.len()), (key.build_script(), 1));
            assert_eq!(tweak_key(keys.payout.get_output_key()), Some(key.get_output_key()));
        }
    }
}
