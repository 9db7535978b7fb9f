//! The cost units of metered settlement, from era 2 on.

use tovana_protocol::Era;
use tovana_protocol::base::{MAX_TRANSACTION_BYTES, Tag};

use super::ChainTransaction;

pub(super) const MAX_POSTED_COST: u64 = 30_000;
pub(super) const MAX_LOGGED_PROOF_COST: u64 = 640_000;
pub(super) const MAX_DUE_TASKS: u64 = 2_048;
/// From era 3 on, of the failed operations that are not payments, and of applications.
pub(super) const MAX_COSTLY_OPERATION_COST: u64 = 64_000;
/// An input, a deposit output, a payment, a due task, or a posted operation beside its bytes.
pub(super) const ITEM_COST: u64 = 48;

const DISCOUNTED_SEGMENT_COST: u64 = 850;
const TAG_COST: u64 = 16_000;
const PROOF_COST: u64 = 384;
const BYTES_PER_UNIT: u64 = 32;

/// Returns the cost of a proof that reads a transaction of `byte_count` bytes.
pub(super) fn compute_proof_cost(byte_count: usize) -> u64 {
    PROOF_COST + byte_count as u64 / BYTES_PER_UNIT
}

/// Returns the cost of a part of the log, without its imports. Era 3 has a discount.
pub(super) fn compute_log_cost(is_discounted: bool, weight_bytes: u64, segment_count: u64) -> u64 {
    let discounted_cost = 2 * (weight_bytes / 5) + DISCOUNTED_SEGMENT_COST * segment_count;
    if is_discounted { discounted_cost.min(weight_bytes) } else { weight_bytes }
}

/// Counts the inputs and outputs, without witnesses.
pub(super) fn count_parsed_bytes(entry: &ChainTransaction) -> usize {
    let bitcoin::Transaction { input, output, .. } = &entry.transaction;
    input.iter().map(|input| 41 + input.script_sig.len()).sum::<usize>()
        + output.iter().map(|output| 9 + output.script_pubkey.len()).sum::<usize>()
}

/// `block` starts with its coinbase, which is not imported.
pub(super) fn compute_import_cost(block: &[ChainTransaction], era: Era) -> u64 {
    let quotas = MAX_LOGGED_PROOF_COST + MAX_DUE_TASKS * ITEM_COST;
    quotas + block.iter().skip(1).map(|entry| compute_transaction_cost(entry, era)).sum::<u64>()
}

fn compute_transaction_cost(entry: &ChainTransaction, era: Era) -> u64 {
    let bitcoin::Transaction { input, output, .. } = &entry.transaction;
    let tag_cost = entry.get_tag(era).map_or(0, |tag| match tag {
        Tag::Deposit { .. } | Tag::Payout { .. } => TAG_COST.min(output.len() as u64 * ITEM_COST),
        Tag::Operations(_) => MAX_POSTED_COST + compute_proof_cost(MAX_TRANSACTION_BYTES),
        _ => TAG_COST,
    });
    count_parsed_bytes(entry) as u64 / BYTES_PER_UNIT + input.len() as u64 * ITEM_COST + tag_cost
}
