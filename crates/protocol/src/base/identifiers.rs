//! Names of base blocks, transactions, outputs and keys.

use core::fmt;
use core::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use k256::schnorr;
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use crate::encoding::decode_hex;
use crate::{BaseHeight, DecodeError, Signature};

/// Declares a double SHA-256 hash, which Bitcoin prints in reverse byte order.
macro_rules! reversed_hash {
    ($name:ident) => {
        /// Held in internal byte order, and printed in reverse, as Bitcoin does.
        #[derive(
            Clone,
            Copy,
            PartialEq,
            Eq,
            PartialOrd,
            Ord,
            Hash,
            BorshSerialize,
            BorshDeserialize
        )]
        pub struct $name(pub [u8; 32]);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.iter().rev().try_for_each(|byte| write!(formatter, "{byte:02x}"))
            }
        }

        impl FromStr for $name {
            type Err = DecodeError;

            fn from_str(text: &str) -> Result<Self, DecodeError> {
                let mut bytes = decode_hex(stringify!($name), text)?;
                bytes.reverse();
                Ok(Self(bytes))
            }
        }

        text_format!($name, "^[0-9a-fA-F]{64}$");
    };
}

reversed_hash!(Txid);
reversed_hash!(BlockHash);

hex_newtype! {
    /// An x-only secp256k1 key, used as a taproot output key.
    OutputKey, 32
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct OutPoint {
    pub txid: Txid,
    pub vout: u32,
}

/// The position of a transaction in the finalized chain. The coinbase has index 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct TransactionPosition {
    pub height: BaseHeight,
    pub index: u32,
}

pub fn hash_twice(bytes: &[u8]) -> [u8; 32] {
    Sha256::digest(Sha256::digest(bytes)).into()
}

/// Returns a hasher that has absorbed the BIP 340 prefix of `tag`.
pub(crate) fn start_tagged_hash(tag: &[u8]) -> Sha256 {
    let tag = Sha256::digest(tag);
    Sha256::new_with_prefix(tag).chain_update(tag)
}

impl OutputKey {
    /// Verifies a BIP 340 signature.
    pub fn verify_signature(&self, message: &[u8; 32], signature: &Signature) -> bool {
        let key = schnorr::VerifyingKey::from_slice(&self.0);
        let signature = schnorr::Signature::try_from(signature.0.as_slice());
        matches!((key, signature), (Ok(key), Ok(signature)) if key.verify_raw(message, &signature).is_ok())
    }
}

impl fmt::Display for OutPoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.txid, self.vout)
    }
}
