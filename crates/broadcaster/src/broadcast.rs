//! A signed transaction whose txid must not change.

use bitcoin::{Amount, OutPoint, Transaction, TxIn, TxOut, Txid};
use tovana_chain::{BaseKey, Confirmation};
use tovana_protocol::BaseHeight;

use crate::Class;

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
    pub class: Class,
    /// The most that it may cost, with its share of a fee child.
    pub fee_cap: Option<Amount>,
    /// The fees of a dispute class are divided in proportion to it. Among equal deadlines, the
    /// highest goes first. It is not stored, so after a restart it is 1 until the next submission.
    pub weight: u8,
    /// What a Reject protects. It multiplies `weight` for half of the fees, and decides which Rejects
    /// are offered once some are outbid. It is at least 1, and like `weight` it is not stored.
    pub value: u64,
    /// Marks a move that defends a watcher's own Claims. Anyone can start such a game for a bond, and
    /// its loss takes no vault, so it leaves the coins for the watcher's challenges. It is not stored.
    pub is_defence: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Finalized(Confirmation),
    /// A finalized transaction spent one of its inputs, or it is invalid.
    Conflicted,
}

impl Broadcast {
    pub fn new(class: Class, transaction: Transaction) -> Self {
        Self {
            transaction,
            anchor: None,
            deadline: None,
            class,
            fee_cap: None,
            weight: 1,
            value: 1,
            is_defence: false,
        }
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
    pub fn with_fee_cap(self, fee_cap: Amount) -> Self {
        Self { fee_cap: Some(fee_cap), ..self }
    }

    #[must_use]
    pub fn with_deadline(self, deadline: BaseHeight) -> Self {
        Self { deadline: Some(deadline), ..self }
    }

    #[must_use]
    pub fn with_weight(self, weight: u8) -> Self {
        Self { weight, ..self }
    }

    #[must_use]
    pub fn with_value(self, value: u64) -> Self {
        Self { value, ..self }
    }

    /// Returns the fee child's unsigned input, the output that it spends, and the key to sign with.
    pub(crate) fn build_anchor_input(
        &self,
        txid: Txid,
    ) -> Option<((TxIn, TxOut), Option<BaseKey>)> {
        let Anchor { vout, key } = self.anchor?;
        let spent = self.transaction.output.get(vout as usize)?.clone();
        Some(((TxIn { previous_output: OutPoint { txid, vout }, ..TxIn::default() }, spent), key))
    }
}
