//! Finds the loans that a restored lender may have forgotten, so that it lends no seed twice.
//!
//! Only the base chain then shows them, as unspent bonds with no record. A lender always lends its
//! first free spare, so it passes over one spare for each such bond. A bond that was posted while the
//! lender was down looks the same, and costs a spare until its borrower returns.

use anyhow::Context as _;
use parking_lot::Mutex;
use tovana_keys::{ToBitcoin as _, ToProtocol as _};
use tovana_protocol::BaseHeight;
use tovana_protocol::base::{OutPoint, Txid};

use super::loan::BOND_VOUT;
use crate::Guard;

/// The outputs that look like bonds and had confirmed when this process started, with their heights.
#[derive(Default)]
pub(super) struct EarlierBonds(Mutex<Option<Vec<(Txid, BaseHeight)>>>);

pub(super) async fn load_earlier_bonds(guard: &Guard) -> anyhow::Result<()> {
    let script = guard.keys.claim.build_script();
    let coins = guard.base.get_client().summarize_coins(&script).await?.coins.into_iter();
    let min_amount = guard.genesis.parameters.channel_bond.to_bitcoin();
    let bonds = coins
        .filter(|coin| coin.outpoint.vout == BOND_VOUT && coin.amount >= min_amount)
        .filter_map(|coin| Some((coin.outpoint.txid.to_protocol(), coin.height?)));
    guard.channels.earlier_bonds.0.lock().get_or_insert_with(|| bonds.collect());
    Ok(())
}

/// Returns the last height at which a spare could be lent, for each bond that may have one with no
/// record. It leaves out `requested_txid`, the bond that is getting a spare now.
pub(super) fn list_unrecorded_loans(
    guard: &Guard,
    requested_txid: Option<Txid>,
) -> anyhow::Result<Vec<BaseHeight>> {
    let bonds = guard.channels.earlier_bonds.0.lock().clone();
    let (loans, mut heights) = (guard.channels.list_loans(), Vec::new());
    for (txid, height) in bonds.context("the lender has yet to list its bonds")? {
        if Some(txid) == requested_txid || loans.iter().any(|loan| loan.bond_txid == txid) {
            continue;
        }
        let transaction = guard.base.get_transaction(&txid.to_bitcoin())?;
        let has_terms = transaction.is_some_and(|it| {
            it.output.last().is_some_and(|last| last.script_pubkey.is_op_return())
        });
        let outpoint = OutPoint { txid, vout: BOND_VOUT }.to_bitcoin();
        if has_terms && guard.base.get_spend(&outpoint)?.is_none() {
            heights.push(height.add_blocks(guard.genesis.get_claim_terms().timeout));
        }
    }
    Ok(heights)
}
