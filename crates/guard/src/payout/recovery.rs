//! Finds this node's unsettled Payouts on the base chain, if it has no stored list of them.
//!
//! The chain does not say which withdrawals they paid. So they count toward the fronting cap until
//! the settled ledger imports them, and a missing credit for one is not detected.

use bitcoin::{OutPoint, Script, Transaction, TxOut};
use tovana_chain::{StoreError, ToProtocol};
use tovana_ledger::Queries;
use tovana_protocol::base::Tag;
use tovana_protocol::{Address, Amount, BaseHeight};

use crate::Guard;

/// While a watcher is up to seal, settlement imports every block within this many
/// `inclusion_timeout`s. A node that replays from genesis therefore searches no further back.
const MAX_AGE_FACTOR: u32 = 4;
/// Above the tag of a Payout. It saves decoding posted data.
const MAX_TAG_BYTES: usize = 128;

/// Returns the height and the amount of each Payout that the settled ledger has yet to import.
pub(super) fn find_unsettled_payouts(
    guard: &Guard,
) -> Result<Vec<(BaseHeight, Amount)>, StoreError> {
    let (address, script) = (guard.keys.get_address(), guard.keys.payout.build_script());
    let (tip, parameters) = (guard.base.get_tip_height(), &guard.genesis.parameters);
    let imported_height = (guard.settlement.get_view().ledger.get_imported_height().0)
        .max(tip.0.saturating_sub(MAX_AGE_FACTOR * parameters.inclusion_timeout));
    let mut payouts = Vec::new();
    for height in (imported_height + 1..=tip.0).map(BaseHeight) {
        let Some(block) = guard.base.get_block(height)? else { break };
        for transaction in &block.block.txdata {
            let get_output = |outpoint: &OutPoint| guard.base.get_output(outpoint);
            let amount = sum_paid_coins(transaction, address, &script, get_output)?;
            payouts.extend((amount > Amount::ZERO).then_some((height, amount)));
        }
    }
    Ok(payouts)
}

/// Returns what `transaction` took from the coins under `script`, if it is a Payout of `address`.
/// Anyone can name a payer in a tag, so the tag alone proves nothing.
pub(super) fn sum_paid_coins(
    transaction: &Transaction,
    address: Address,
    script: &Script,
    get_output: impl Fn(&OutPoint) -> Result<Option<TxOut>, StoreError>,
) -> Result<Amount, StoreError> {
    let tag_script = transaction.output.last().map(|output| output.script_pubkey.as_bytes());
    let tag = tag_script.filter(|bytes| bytes.len() <= MAX_TAG_BYTES).and_then(Tag::from_script);
    let payment_count = match tag {
        Some(Tag::Payout { payer, payment_count }) if payer == address => payment_count.into(),
        _ => return Ok(Amount::ZERO),
    };
    let add_own = |total: Amount, output: &TxOut| match output.script_pubkey == *script {
        true => total.saturating_add(output.value.to_protocol()),
        false => total,
    };
    let mut spent = Amount::ZERO;
    for input in transaction.input.iter().skip(payment_count) {
        spent = get_output(&input.previous_output)?.iter().fold(spent, add_own);
    }
    let change = transaction.output.iter().skip(payment_count).fold(Amount::ZERO, add_own);
    Ok(spent.saturating_sub(change))
}
