//! The cost model of metered settlement.
//!
//! One unit is the work of one byte of the densest log, which holds only signatures. So the
//! `byte_count` of a header declares the cost of its operations. The cost of an import follows
//! from its base block alone, which the schedule reads. journal/metered-settlement.md has the
//! measurements behind these values.
//!
//! From era 3 on, a quota bounds every logged operation but payments, so a byte of the log costs less.

pub use tovana_protocol::MAX_HEIGHT_COST;
use tovana_protocol::base::{MAX_TRANSACTION_BYTES, Tag, Transaction};
use tovana_protocol::{Operation, encode};

/// Bounds the checkpoints that settle at one height.
pub(crate) const MIN_CHECKPOINT_COST: u64 = MAX_HEIGHT_COST / 16;

/// What the operations of one base transaction may cost. No other transaction shares this quota.
pub const MAX_POSTED_COST: u64 = 30_000;
/// What the proofs in segments may cost between two imports.
pub(crate) const MAX_LOGGED_PROOF_COST: u64 = 640_000;
/// The most refunds and other deferred tasks in one import.
pub const MAX_DUE_TASKS: u32 = 2_048;
/// An import prepays both quotas.
pub(crate) const EMPTY_BLOCK_COST: u64 = MAX_LOGGED_PROOF_COST + MAX_DUE_TASKS as u64 * ITEM_COST;

/// From era 3 on, what failed operations other than payments, and applications for a seat, may cost
/// between two imports. It adds at most a ninth to the work of an empty import.
pub const MAX_COSTLY_OPERATION_COST: u64 = 64_000;
/// With the share of its weight, it pays for the steps of a segment of empty operations.
const SEGMENT_COST: u64 = 850;

/// The cost of a proof that names a transaction of 16 KiB.
pub(crate) const SMALL_PROOF_COST: u64 = PROOF_COST + 16 * 1024 / PARSED_BYTES_PER_UNIT;

const PARSED_BYTES_PER_UNIT: u64 = 32;
/// One update of a few records: an input, a deposit output, a payment or a task.
pub(crate) const ITEM_COST: u64 = 48;
/// One BIP 340 verification.
const PROOF_COST: u64 = 384;
/// The signatures or hashes of any tag that takes one step.
const TAG_COST: u64 = 16_000;

/// Returns the cost of `segment_count` segments of `weight` bytes under that quota. It is at most
/// `weight`, so every bound that counts one unit for each byte still holds.
pub fn compute_discounted_log_cost(weight: u64, segment_count: u64) -> u64 {
    weight.min((weight / 5 * 2).saturating_add(segment_count.saturating_mul(SEGMENT_COST)))
}

/// Returns an upper bound on the work of importing `transaction`, whatever the state is.
pub(crate) fn compute_import_cost(transaction: &Transaction, tag: Option<&Tag>) -> u64 {
    let tag_cost = match tag {
        None => 0,
        Some(Tag::Deposit { .. } | Tag::Payout { .. }) => {
            TAG_COST.min(transaction.outputs.len() as u64 * ITEM_COST)
        }
        Some(Tag::Operations(_)) => {
            // The cost of the last proof is known only after it has run.
            MAX_POSTED_COST + PROOF_COST + MAX_TRANSACTION_BYTES as u64 / PARSED_BYTES_PER_UNIT
        }
        Some(_) => TAG_COST,
    };
    compute_parsing_cost(transaction) + transaction.inputs.len() as u64 * ITEM_COST + tag_cost
}

/// Returns the cost of an operation's read of `transaction`.
pub(crate) fn compute_proof_cost(transaction: &Transaction) -> u64 {
    PROOF_COST + compute_parsing_cost(transaction)
}

/// Returns the cost of a posted operation, without that of a transaction that it reads.
pub fn compute_posted_cost(operation: &[u8]) -> u64 {
    ITEM_COST + operation.len() as u64
}

pub(crate) fn estimate_posted_cost(operation: &Operation) -> u64 {
    let proof_cost = match operation {
        Operation::ProveConnector { .. } | Operation::CancelRegistration(_) => SMALL_PROOF_COST,
        _ => 0,
    };
    compute_posted_cost(&encode(operation)) + proof_cost
}

fn compute_parsing_cost(transaction: &Transaction) -> u64 {
    let inputs = transaction.inputs.iter().map(|input| 41 + input.script_sig.len());
    let outputs = transaction.outputs.iter().map(|output| 9 + output.script.len());
    inputs.chain(outputs).sum::<usize>() as u64 / PARSED_BYTES_PER_UNIT
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The golden histories do not pin this cost, because their segments are too short for it.
    #[test]
    fn discounted_log_cost_of_era_3_is_frozen() {
        let costs = [(1_000, 1), (1_000_004, 1), (1_000_000, 100), (u64::MAX, u64::MAX)]
            .map(|(weight, segment_count)| compute_discounted_log_cost(weight, segment_count));
        assert_eq!(costs, [1_000, 400_850, 485_000, u64::MAX]);
    }
}
