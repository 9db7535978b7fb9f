//! Repay: releases a vault to a claimant whose Claim nobody rejected.
//!
//! | Eras | Inputs | Outputs |
//! |---|---|---|
//! | 1 and 2 | the vault; the claim connector, after the timeout | the vault's amount to the payout key; pay-to-anchor |
//! | From 3 on | the vault; the claim connector; the link of the last Padding, after the timeout | The same |

use alloc::vec;

use super::CLAIM_CONNECTOR_VOUT;
use super::padding::{get_link, iterate_paddings};
use crate::base::{OutPoint, SEQUENCE_FINAL, Transaction, TxIn, TxOut, Txid};
use crate::{Era, Member, Parameters, Vault};

pub const VAULT_INPUT_INDEX: usize = 0;
pub const CONNECTOR_INPUT_INDEX: usize = 1;
pub const ANCHOR_VOUT: u32 = 1;

/// What must precede the Repay of a vault. The presigning of the vault fixes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClaimTerms {
    /// Whether `timeout` starts at the last Padding, and not at the Claim.
    pub is_padded: bool,
    /// The relative timelock of the Repay's last input.
    pub timeout: u32,
}

impl ClaimTerms {
    /// Returns the terms of the vaults of `era`.
    pub fn new(era: Era, parameters: &Parameters) -> Self {
        match era >= Era::Three {
            true => Self { is_padded: true, timeout: parameters.get_padded_claim_timeout() },
            false => Self { is_padded: false, timeout: parameters.claim_timeout },
        }
    }

    /// Returns the only terms with which `transaction` could be a Repay.
    pub fn from_repay(transaction: &Transaction) -> Option<Self> {
        let is_padded = transaction.inputs.len() > CONNECTOR_INPUT_INDEX + 1;
        Some(Self { is_padded, timeout: transaction.inputs.last()?.sequence })
    }
}

pub fn build_repay(
    vault: &Vault,
    claim_txid: Txid,
    claimant: &Member,
    terms: ClaimTerms,
) -> Transaction {
    let connector = OutPoint { txid: claim_txid, vout: CLAIM_CONNECTOR_VOUT };
    let mut inputs = vec![TxIn::new(vault.outpoint, SEQUENCE_FINAL)];
    if terms.is_padded {
        let paddings = iterate_paddings(claim_txid, claimant.claim_key);
        let last_txid = paddings.last().map_or(claim_txid, |(txid, _)| txid);
        inputs.push(TxIn::new(connector, SEQUENCE_FINAL));
        inputs.push(TxIn::new(get_link(last_txid), terms.timeout));
    } else {
        inputs.push(TxIn::new(connector, terms.timeout));
    }
    Transaction::new(
        inputs,
        vec![TxOut::to_key(claimant.payout_key, vault.amount), TxOut::to_anchor()],
    )
}
