//! The node's key, and the finality signature that stands in for proof of work.
//!
//! The BIP 340 message is the tagged hash `tovana/base-finality/v1` of the height, the block hash
//! and the transaction count, which includes the coinbase. Both numbers are little-endian `u32`s.

use bitcoin::hashes::{Hash, HashEngine, sha256};
use bitcoin::key::TweakedPublicKey;
use bitcoin::secp256k1::{self, Keypair, Message};
use bitcoin::{Amount, BlockHash, ScriptBuf, TxOut, XOnlyPublicKey};

use crate::FinalityRecord;
use crate::script::CONTEXT;

const FINALITY_TAG: &str = "tovana/base-finality/v1";
const FAUCET_TAG: &str = "tovana/base-faucet/v1";
const TRAFFIC_TAG: &str = "tovana/base-traffic/v1";

#[derive(Clone, Debug)]
pub struct FinalityKey(Keypair);

impl FinalityKey {
    pub fn from_secret(secret: [u8; 32]) -> Result<Self, secp256k1::Error> {
        Keypair::from_seckey_slice(&CONTEXT, &secret).map(Self)
    }

    pub fn get_public_key(&self) -> XOnlyPublicKey {
        self.0.x_only_public_key().0
    }

    /// Returns the genesis output that funds the admin port's faucet and background traffic.
    pub fn build_faucet_output(&self, value: Amount) -> TxOut {
        TxOut { value, script_pubkey: build_key_script(&self.derive_faucet_keypair()) }
    }

    pub(crate) fn sign_block(
        &self,
        height: u32,
        hash: BlockHash,
        transaction_count: u32,
    ) -> FinalityRecord {
        let parts: [&[u8]; 3] =
            [&height.to_le_bytes(), hash.as_byte_array(), &transaction_count.to_le_bytes()];
        let message = Message::from_digest(hash_tagged(FINALITY_TAG, &parts));
        let signature = CONTEXT.sign_schnorr_no_aux_rand(&message, &self.0);
        FinalityRecord { height, hash, transaction_count, signature }
    }

    /// `digest` has a prefix of its own, so the signature finalizes no block.
    pub(crate) fn endorse_tls_key(&self, digest: [u8; 32]) -> [u8; 64] {
        CONTEXT.sign_schnorr_no_aux_rand(&Message::from_digest(digest), &self.0).serialize()
    }

    pub(crate) fn derive_faucet_keypair(&self) -> Keypair {
        self.derive_keypair(FAUCET_TAG)
    }

    pub(crate) fn derive_traffic_keypair(&self) -> Keypair {
        self.derive_keypair(TRAFFIC_TAG)
    }

    fn derive_keypair(&self, tag: &str) -> Keypair {
        let secret = hash_tagged(tag, &[&self.0.secret_bytes()]);
        Keypair::from_seckey_slice(&CONTEXT, &secret).expect("a hash is a valid scalar")
    }
}

pub(crate) fn build_key_script(keypair: &Keypair) -> ScriptBuf {
    let output_key = TweakedPublicKey::dangerous_assume_tweaked(keypair.x_only_public_key().0);
    ScriptBuf::new_p2tr_tweaked(output_key)
}

fn hash_tagged(tag: &str, parts: &[&[u8]]) -> [u8; 32] {
    let tag = sha256::Hash::hash(tag.as_bytes());
    let mut engine = sha256::Hash::engine();
    [&tag[..], &tag[..]].iter().chain(parts).for_each(|part| engine.input(part));
    sha256::Hash::from_engine(engine).to_byte_array()
}
