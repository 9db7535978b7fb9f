//! Taproot key path spends (BIP 341).

use std::sync::LazyLock;

use bitcoin::hashes::Hash;
use bitcoin::key::TapTweak as _;
use bitcoin::secp256k1::{All, Message, Secp256k1, XOnlyPublicKey, schnorr};
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::{ScriptBuf, TapSighashType, Transaction, TxOut, Witness};
use tovana_protocol::base::{self, OutputKey};
use tovana_protocol::{Amount, Signature};

pub(crate) static CONTEXT: LazyLock<Secp256k1<All>> = LazyLock::new(Secp256k1::new);

/// Returns the script of an output that `key` owns.
pub fn build_script(key: OutputKey) -> ScriptBuf {
    ScriptBuf::from_bytes(base::TxOut::to_key(key, Amount::ZERO).script)
}

/// Applies the BIP 86 tweak. Returns `None` if `key` is not on the curve.
pub fn tweak_key(key: OutputKey) -> Option<OutputKey> {
    let (tweaked, _) = XOnlyPublicKey::from_slice(&key.0).ok()?.tap_tweak(&CONTEXT, None);
    Some(OutputKey(tweaked.serialize()))
}

/// # Panics
/// Unless `input_index` is an input and `spent` holds the output that each input spends.
pub fn compute_sighash(
    transaction: &Transaction,
    input_index: usize,
    spent: &[TxOut],
    sighash_type: TapSighashType,
) -> [u8; 32] {
    SighashCache::new(transaction)
        .taproot_key_spend_signature_hash(input_index, &Prevouts::All(spent), sighash_type)
        .expect("the caller passes one spent output for each input")
        .to_byte_array()
}

/// Returns each input's sighash over all inputs and outputs, in linear time.
///
/// # Panics
/// Unless `spent` holds the output that each input spends.
pub fn compute_sighashes(transaction: &Transaction, spent: &[TxOut]) -> Vec<[u8; 32]> {
    let (mut cache, prevouts) = (SighashCache::new(transaction), Prevouts::All(spent));
    (0..transaction.input.len())
        .map(|input_index| {
            cache
                .taproot_key_spend_signature_hash(input_index, &prevouts, TapSighashType::Default)
                .expect("the caller passes one spent output for each input")
                .to_byte_array()
        })
        .collect()
}

pub fn build_witness(signature: &Signature, sighash_type: TapSighashType) -> Witness {
    match sighash_type {
        TapSighashType::Default => Witness::from_slice(&[signature.0]),
        _ => Witness::from_slice(&[[signature.0.as_slice(), &[sighash_type as u8]].concat()]),
    }
}

/// Verifies a BIP 340 signature with libsecp256k1. [`OutputKey::verify_signature`] is the slower
/// equivalent that also builds for the guest.
pub fn verify_signature(key: OutputKey, message: [u8; 32], signature: &Signature) -> bool {
    let verify = || {
        let signature = schnorr::Signature::from_slice(&signature.0)?;
        let key = XOnlyPublicKey::from_slice(&key.0)?;
        CONTEXT.verify_schnorr(&signature, &Message::from_digest(message), &key)
    };
    verify().is_ok()
}
