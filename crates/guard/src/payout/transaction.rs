//! Payout: one base transaction that pays several withdrawals.
//!
//! | Inputs | Outputs |
//! |---|---|
//! | the connectors, signed by their users; the payer's coins | one payment a connector; change; tag |

use bitcoin::TapSighashType;
use tovana_broadcaster::{Class, Post};
use tovana_chain::ToBitcoin;
use tovana_keys::key_path::build_witness;
use tovana_protocol::base::{SEQUENCE_FINAL, Tag, TxIn};
use tovana_protocol::{Address, Withdrawal};

/// Returns the Payout before its funding. A withdrawal whose payment overflows is left out.
pub fn build_payout<'a>(
    payer: Address,
    withdrawals: impl IntoIterator<Item = &'a Withdrawal>,
) -> Post {
    let payments = withdrawals.into_iter().filter_map(|withdrawal| {
        let mut input = TxIn::new(withdrawal.connector.outpoint, SEQUENCE_FINAL).to_bitcoin();
        let sighash_type = TapSighashType::SinglePlusAnyoneCanPay;
        input.witness = build_witness(&withdrawal.connector_signature, sighash_type);
        let spent = withdrawal.connector.to_output().to_bitcoin();
        Some(((input, spent), withdrawal.build_payment()?.to_bitcoin()))
    });
    let (inputs, mut outputs): (Vec<_>, Vec<_>) = payments.unzip();
    // The base ledger's input limit is far below `u16::MAX`.
    let tag = Tag::Payout { payer, payment_count: inputs.len() as u16 };
    outputs.push(tag.to_output().to_bitcoin());
    Post::new(Class::Exit, inputs, outputs)
}
