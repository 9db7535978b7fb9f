//! A signed transaction whose txid must not change, and its record on disk.

use bitcoin::consensus::{deserialize, serialize};
use bitcoin::{OutPoint, Transaction, TxIn, TxOut, Txid};
use borsh::{BorshDeserialize, BorshSerialize};
use tovana_protocol::BaseHeight;

use tovana_chain::{BaseKey, Confirmation, StoreError};

/// The output through which a child pays a transaction's fee.
#[derive(Clone, Copy, Debug)]
pub struct Anchor {
    pub vout: u32,
    /// `None` for a pay-to-anchor output, which anyone may spend.
    pub key: Option<BaseKey>,
}

#[derive(Clone, Debug)]
pub struct Broadcast {
    pub transaction: Transaction,
    /// Without one, the transaction relies on its own fee or on a descendant's anchor.
    pub anchor: Option<Anchor>,
    /// The height by which it must confirm. It sets the order and the fee, and is no expiry.
    pub deadline: Option<BaseHeight>,
    pub class: crate::Class,
    pub fee_cap: Option<bitcoin::Amount>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Finalized(Confirmation),
    /// A finalized transaction spent one of its inputs, or it is invalid.
    Conflicted,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Record {
    transaction: Vec<u8>,
    /// The output index and the secret key.
    anchor: Option<(u32, Option<[u8; 32]>)>,
    deadline: Option<BaseHeight>,
}

impl Broadcast {
    pub fn new(class: crate::Class, transaction: Transaction) -> Self {
        Self { transaction, anchor: None, deadline: None, class, fee_cap: None }
    }

    #[must_use]
    pub fn with_anchor(self, vout: u32, key: BaseKey) -> Self {
        Self { anchor: Some(Anchor { vout, key: Some(key) }), ..self }
    }

    #[must_use]
    pub fn with_open_anchor(self, vout: u32) -> Self {
        Self { anchor: Some(Anchor { vout, key: None }), ..self }
    }

    #[must_use]
    pub fn with_fee_cap(self, fee_cap: bitcoin::Amount) -> Self {
        Self { fee_cap: Some(fee_cap), ..self }
    }

    #[must_use]
    pub fn with_deadline(self, deadline: BaseHeight) -> Self {
        Self { deadline: Some(deadline), ..self }
    }

    /// Returns the fee child's unsigned input, the output that it spends, and the key to sign with.
    pub(super) fn build_anchor_input(
        &self,
        txid: Txid,
    ) -> Option<((TxIn, TxOut), Option<BaseKey>)> {
        let Anchor { vout, key } = self.anchor?;
        let spent = self.transaction.output.get(vout as usize)?.clone();
        Some(((TxIn { previous_output: OutPoint { txid, vout }, ..TxIn::default() }, spent), key))
    }

    pub(super) fn to_record(&self) -> Record {
        let to_secret = |key: BaseKey| key.get_keypair().secret_bytes();
        Record {
            transaction: serialize(&self.transaction),
            anchor: self.anchor.map(|anchor| (anchor.vout, anchor.key.map(to_secret))),
            deadline: self.deadline,
        }
    }

    pub(super) fn from_record(record: Record) -> Result<Self, StoreError> {
        let to_anchor = |(vout, secret): (_, Option<_>)| Anchor {
            vout,
            key: secret.as_ref().map(BaseKey::from_secret),
        };
        Ok(Self {
            transaction: deserialize(&record.transaction)
                .map_err(|_| StoreError::Corrupt("broadcast"))?,
            anchor: record.anchor.map(to_anchor),
            deadline: record.deadline,
            class: crate::Class::Routine,
            fee_cap: None,
        })
    }
}
