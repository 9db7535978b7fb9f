//! A request to be paid on the base ledger.
//!
//! The user signs its connector input with `SINGLE|ANYONECANPAY`, so the connector can be spent
//! only by a transaction whose output at the same index is the payment. Two payouts of one
//! withdrawal therefore conflict.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use crate::base::{OutPoint, OutputKey, SEQUENCE_FINAL, TxOut, start_tagged_hash};
use crate::{Amount, BaseHeight, Signature};

/// The sighash byte of a connector signature: `SINGLE|ANYONECANPAY`.
pub const CONNECTOR_SIGHASH_TYPE: u8 = 0x83;

/// A base output that the user owns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct Connector {
    pub outpoint: OutPoint,
    pub key: OutputKey,
    pub amount: Amount,
}

#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct Withdrawal {
    pub destination: OutputKey,
    /// What the payer adds to the connector's amount.
    pub amount: Amount,
    /// What the payer earns. The account is debited by `amount + fee`.
    pub fee: Amount,
    pub connector: Connector,
    /// The withdrawal does not execute from this height on. In era 1 it is also refunded if nobody
    /// proves by then that the connector confirmed.
    pub connector_deadline: BaseHeight,
    /// The BIP 340 signature of the connector input, without the sighash byte, for version 2,
    /// locktime 0 and sequence [`SEQUENCE_FINAL`].
    pub connector_signature: Signature,
}

impl Connector {
    pub fn to_output(&self) -> TxOut {
        TxOut::to_key(self.key, self.amount)
    }
}

impl Withdrawal {
    /// Returns the output that pays this withdrawal, or `None` if its amount overflows.
    pub fn build_payment(&self) -> Option<TxOut> {
        Some(TxOut::to_key(self.destination, self.amount.checked_add(self.connector.amount)?))
    }

    /// Returns the BIP 341 key path sighash of the connector input, or `None` if the payment
    /// overflows. It does not depend on the index of the input.
    pub fn compute_sighash(&self) -> Option<[u8; 32]> {
        const EPOCH: u8 = 0;
        const KEY_PATH_WITHOUT_ANNEX: u8 = 0;
        let (mut connector, mut payment) = (Vec::new(), Vec::new());
        self.connector.to_output().encode_into(&mut connector);
        self.build_payment()?.encode_into(&mut payment);
        let (version, lock_time) = (2u32, 0u32);
        let hasher = start_tagged_hash(b"TapSighash")
            .chain_update([EPOCH, CONNECTOR_SIGHASH_TYPE])
            .chain_update(version.to_le_bytes())
            .chain_update(lock_time.to_le_bytes())
            .chain_update([KEY_PATH_WITHOUT_ANNEX])
            .chain_update(self.connector.outpoint.txid.0)
            .chain_update(self.connector.outpoint.vout.to_le_bytes())
            .chain_update(connector)
            .chain_update(SEQUENCE_FINAL.to_le_bytes())
            .chain_update(Sha256::digest(payment));
        Some(hasher.finalize().into())
    }

    /// Verifies the signature under the stated connector. The caller checks that it exists.
    pub fn verify_connector_signature(&self) -> bool {
        self.compute_sighash().is_some_and(|sighash| {
            self.connector.key.verify_signature(&sighash, &self.connector_signature)
        })
    }
}
